#include "sim/scheduler.hpp"

namespace tuvalo::sim {

void TaskQueue::add(Instant time, Task task) {
  if (is_stopped_) return;
  const uint64_t sequence = ++scheduler_.sequence_;
  tasks_.push_back({time, sequence, std::move(task)});
  std::push_heap(tasks_.begin(), tasks_.end());
  scheduler_.wake_ups_.push({time, sequence, this});
}

void TaskQueue::run_first_task() {
  std::pop_heap(tasks_.begin(), tasks_.end());
  const Task task = std::move(tasks_.back().task);
  tasks_.pop_back();
  scheduler_.running_host_ = host_;
  scheduler_.running_queue_ = this;
  task();
  scheduler_.running_queue_ = nullptr;
  scheduler_.running_host_.reset();
}

void Scheduler::run_for(Duration duration) {
  const Instant end = now_ + duration;
  while (!wake_ups_.empty() && wake_ups_.top().time <= end) {
    const auto [time, sequence, queue] = wake_ups_.top();
    wake_ups_.pop();
    now_ = std::max(now_, time);
    if (queue->is_stopped_) continue;
    if (const Instant ready_time = std::max(queue->paused_until_, queue->busy_until_); now_ < ready_time) {
      wake_ups_.push({ready_time, sequence, queue});
    } else {
      queue->run_first_task();
    }
  }
  now_ = end;
}

bool Scheduler::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const Instant end = now_ + timeout; !condition(); run_for(5ms)) {
    if (now_ >= end) return false;
  }
  return true;
}

}  // namespace tuvalo::sim
