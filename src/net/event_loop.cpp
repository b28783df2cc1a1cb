#include "net/event_loop.hpp"

#include <sys/eventfd.h>

#include "net/tcp_network.hpp"
#include "net/thread.hpp"

namespace tuvalo::net {

using std::chrono::steady_clock;

EventLoop::EventLoop(std::string_view name, Priority priority, WorkerPool& handshake_pool)
    : wakeup_(context_, eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      wakeup_descriptor_(wakeup_.native_handle()),
      network_(std::make_unique<TcpNetwork>(*this, handshake_pool)),
      thread_(start_thread(std::string(name), priority, [this] { run_thread(); })) {}

EventLoop::~EventLoop() = default;

void EventLoop::post(Task task) {
  if (is_stopping_) return;
  queue_.push(std::move(task));
  // Asio's own post takes the loop's lock, so other threads use the eventfd.
  if (is_current()) {
    if (std::exchange(is_round_posted_, true)) return;
    asio::post(context_, [this] {
      is_round_posted_ = false;
      run_posted_tasks();
    });
  } else if (const uint64_t round = round_; signaled_round_ != round) {
    // The round is marked only after the write, so no thread relies on one that was preempted before its own.
    eventfd_write(wakeup_descriptor_, 1);
    signaled_round_ = round;
  }
}

void EventLoop::post_after(Duration delay, Task task) {
  if (delay <= Duration::zero()) return post(std::move(task));
  constexpr Duration max_delay = std::chrono::years(100);  // The deadline must not overflow in nanoseconds.
  const auto deadline = steady_clock::now() + std::min(delay, max_delay);
  post([this, deadline, task = std::move(task)]() mutable {
    // Asio waits on a timerfd, to which the kernel applies no timer slack.
    auto timer = std::make_unique<asio::steady_timer>(context_, deadline);
    asio::steady_timer& waiting_timer = *timer;
    waiting_timer.async_wait([timer = std::move(timer), task = std::move(task)](ErrorCode) { task(); });
  });
}

Network& EventLoop::get_network() { return *network_; }

void EventLoop::defer(Task task) {
  if (is_stopping_ || !is_current()) return post(std::move(task));
  deferred_tasks_.push_back(std::move(task));
}

void EventLoop::defer_flush(Task flush) {
  if (is_stopping_) return;
  if (flushes_.empty()) {
    flush_deadline_ = steady_clock::now() + max_flush_delay;
    asio::post(context_, [this] { run_flushes(); });
  }
  flushes_.push_back(std::move(flush));
}

void EventLoop::request_stop() {
  is_stopping_ = true;
  context_.stop();
}

void EventLoop::join() {
  if (thread_.joinable()) thread_.join();
  is_joined_ = true;
}

void EventLoop::discard_tasks() {
  network_->abort_connections();
  queue_.clear();
  deferred_tasks_.clear();
  flushes_.clear();
  context_.shutdown();
}

void EventLoop::run_thread() {
  current_loop = this;
  wait_for_wakeup();
  while (context_.run_one() > 0) {
    run_deferred_tasks();
    run_overdue_flushes();
  }
}

void EventLoop::wait_for_wakeup() {
  wakeup_.async_read_some(asio::buffer(&wakeup_count_, sizeof wakeup_count_), [this](ErrorCode, size_t) {
    run_posted_tasks();
    wait_for_wakeup();
  });
}

// Tasks posted meanwhile wait for the next round, so a task that posts itself cannot starve the sockets.
void EventLoop::run_posted_tasks() {
  ++round_;
  queue_.collect();
  while (!is_stopping_) {
    const Task task = queue_.pop();
    if (!task) return;
    task();
    run_overdue_flushes();
  }
}

void EventLoop::run_deferred_tasks() {
  while (!deferred_tasks_.empty()) {
    for (const Task& task : std::exchange(deferred_tasks_, {})) task();
  }
}

void EventLoop::run_flushes() {
  for (const Task& flush : std::exchange(flushes_, {})) flush();
}

void EventLoop::run_overdue_flushes() {
  if (!flushes_.empty() && steady_clock::now() >= flush_deadline_) run_flushes();
}

}  // namespace tuvalo::net
