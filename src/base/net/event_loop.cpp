#include "net/event_loop.hpp"

#include "net/tcp_network.hpp"
#include "net/thread.hpp"

namespace tuvalo::net {

using std::chrono::steady_clock;

EventLoop::EventLoop(std::string_view name, Priority priority, WorkerPool& handshake_pool, Resolver& resolver)
    : network_(std::make_unique<TcpNetwork>(*this, handshake_pool, resolver)),
      thread_(start_thread(std::string(name), priority, [this] { run_thread(); })) {}

EventLoop::~EventLoop() = default;

void EventLoop::post(Task task) {
  if (is_stopping_) return;
  queue_.push(std::move(task));
  const uint64_t wait_number = wait_number_;
  if (wait_number % 2 == 0 || interrupted_wait_number_ == wait_number) return;
  // The wait is marked only after the interrupt, so no thread relies on one that was preempted before its own.
  poller_.interrupt();
  interrupted_wait_number_ = wait_number;
}

void EventLoop::post_after(Duration delay, Task task) {
  if (delay <= Duration::zero()) return post(std::move(task));
  constexpr Duration max_delay = std::chrono::years(100);  // The deadline must not overflow in nanoseconds.
  const TimePoint deadline = steady_clock::now() + std::min(delay, max_delay);
  if (is_current()) {
    timers_.emplace(deadline, std::move(task));
  } else {
    post([this, deadline, task = std::move(task)]() mutable { timers_.emplace(deadline, std::move(task)); });
  }
}

Network& EventLoop::get_network() { return *network_; }

void EventLoop::defer(Task task) {
  if (is_stopping_ || !is_current()) return post(std::move(task));
  deferred_tasks_.push_back(std::move(task));
}

void EventLoop::defer_flush(Task flush) {
  if (is_stopping_) return;
  if (flushes_.empty()) flush_deadline_ = steady_clock::now() + max_flush_delay;
  flushes_.push_back(std::move(flush));
}

void EventLoop::request_stop() {
  is_stopping_ = true;
  poller_.interrupt();
}

void EventLoop::join() {
  if (thread_.joinable()) thread_.join();
  is_joined_ = true;
}

void EventLoop::discard_tasks() {
  network_->abort_connections();
  queue_.clear();
  timers_.clear();
  deferred_tasks_.clear();
  flushes_.clear();
  poller_.discard_handlers();
}

void EventLoop::run_thread() {
  current_loop = this;
  while (!is_stopping_) {
    for (Task& handler : wait_for_events()) run_task(std::move(handler));
    run_due_timers();
    run_posted_tasks();
    run_flushes();
  }
}

// A producer pushes and then reads wait_number_, and this does the reverse, so at least one sees the other.
std::vector<Task> EventLoop::wait_for_events() {
  if (!queue_.is_empty() || !deferred_tasks_.empty() || !flushes_.empty()) return poller_.wait(TimePoint::min());
  const TimePoint deadline = timers_.empty() ? TimePoint::max() : timers_.begin()->first;
  ++wait_number_;
  std::vector<Task> handlers = poller_.wait(queue_.is_empty() ? deadline : TimePoint::min());
  ++wait_number_;
  return handlers;
}

void EventLoop::run_due_timers() {
  if (timers_.empty()) return;
  const TimePoint now = steady_clock::now();
  while (!timers_.empty() && timers_.begin()->first <= now) {
    run_task(std::move(timers_.extract(timers_.begin()).mapped()));
  }
}

// Deferred tasks follow the whole group, so that one of them can serve many tasks.
void EventLoop::run_posted_tasks() {
  queue_.collect();
  while (!is_stopping_) {
    const Task task = queue_.pop();
    if (!task) break;
    task();
    run_overdue_flushes();
  }
  run_deferred_tasks();
}

void EventLoop::run_task(Task task) {
  if (is_stopping_) return;
  std::exchange(task, {})();
  run_deferred_tasks();
  run_overdue_flushes();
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
