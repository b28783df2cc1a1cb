#include "net/poller.hpp"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

#include "util/assert.hpp"

namespace tuvalo::net {
namespace {

constexpr size_t max_events_per_wait = 128;
// The key of a registration holds its descriptor in the low half, and is never zero.
constexpr uint64_t no_registration_key = 0;

}  // namespace

Poller::Poller()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)),
      interrupter_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) {
  TUVALO_ASSERT(try_watch(interrupter_.get(), EPOLLIN, no_registration_key) &&
                try_watch(timer_.get(), EPOLLIN, no_registration_key));
}

bool Poller::try_watch(int descriptor, uint32_t events, uint64_t key) {
  epoll_event event{.events = events | EPOLLET, .data = {.u64 = key}};
  return epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void Poller::add_descriptor(int descriptor) {
  const uint64_t key = ++registration_count_ << 32 | static_cast<uint32_t>(descriptor);
  const bool is_watched = try_watch(descriptor, EPOLLIN | EPOLLOUT | EPOLLRDHUP, key);
  registrations_[descriptor] = {.key = key};
  if (is_watched) return;
  shutdown(descriptor, SHUT_RDWR);
  dispatch_event(key, EPOLLHUP);
}

void Poller::remove_descriptor(int descriptor) {
  const auto found = registrations_.find(descriptor);
  if (found == registrations_.end()) return;
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  for (Waiter& waiter : found->second.waiters) notify_waiter(waiter);
  registrations_.erase(found);
}

void Poller::set_handler(int descriptor, Direction direction, bool is_ready, Task handler) {
  Registration& registration = registrations_.at(descriptor);
  Waiter& waiter = registration.waiters[static_cast<size_t>(direction)];
  TUVALO_ASSERT(!waiter.handler);
  waiter.handler = std::move(handler);
  const bool is_at_end = direction == Direction::read && registration.is_input_ended;
  if (is_ready || waiter.has_missed_edge || is_at_end) notify_waiter(waiter);
}

std::vector<Task> Poller::wait(TimePoint deadline) {
  const bool may_block = ready_handlers_.empty() && deadline > std::chrono::steady_clock::now();
  if (may_block) set_timer(deadline);
  std::array<epoll_event, max_events_per_wait> events;
  const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(), may_block ? -1 : 0);
  for (int index = 0; index < event_count; ++index) dispatch_event(events[index].data.u64, events[index].events);
  return std::exchange(ready_handlers_, {});
}

void Poller::interrupt() { eventfd_write(interrupter_.get(), 1); }

void Poller::discard_handlers() {
  // Destroying a handler may close its socket, which calls remove_descriptor().
  while (!registrations_.empty() || !ready_handlers_.empty()) {
    const auto registrations = std::exchange(registrations_, {});
    const auto handlers = std::exchange(ready_handlers_, {});
  }
}

void Poller::dispatch_event(uint64_t key, uint32_t events) {
  const auto found = registrations_.find(static_cast<int>(key));
  if (found == registrations_.end() || found->second.key != key) return;
  auto& [reader, writer] = found->second.waiters;
  if (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) found->second.is_input_ended = true;
  if (events & (EPOLLIN | EPOLLRDHUP | EPOLLHUP | EPOLLERR)) notify_waiter(reader);
  if (events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) notify_waiter(writer);
}

void Poller::notify_waiter(Waiter& waiter) {
  waiter.has_missed_edge = !waiter.handler;
  if (waiter.handler) ready_handlers_.push_back(std::exchange(waiter.handler, {}));
}

// `deadline` is in the future, so a timer that is set to it has not expired yet.
void Poller::set_timer(TimePoint deadline) {
  if (std::exchange(timer_deadline_, deadline) == deadline) return;
  const std::chrono::nanoseconds time = deadline.time_since_epoch();
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace tuvalo::net
