#include "gateway/fair_runner.hpp"

#include <utility>

namespace tuvalo::gateway {

void FairRunner::post(Task task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (std::exchange(is_scheduled_, true)) return;
  lock.unlock();
  thread_.post([this] { run_slice(); });
}

void FairRunner::post_after(Duration delay, Task task) {
  thread_.post_after(delay, [this, task = std::move(task)] { post(task); });
}

void FairRunner::run_slice() {
  const Instant end_time = clock_.get_now() + time_slice;
  do {
    std::unique_lock lock(mutex_);
    if (tasks_.empty()) {
      is_scheduled_ = false;
      return;
    }
    const Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  } while (clock_.get_now() < end_time);
  thread_.post([this] { run_slice(); });
}

}  // namespace tuvalo::gateway
