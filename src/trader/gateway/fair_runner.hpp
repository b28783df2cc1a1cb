// One account's share of a thread. Its tasks run in the order posted, and after each time slice the rest wait behind
// the thread's other work, so a long queue here delays the other accounts by one slice at most.
#pragma once

#include <deque>
#include <mutex>

#include "util/task_runner.hpp"

namespace tuvalo::gateway {

class FairRunner final : public TaskRunner {
 public:
  static constexpr Duration time_slice = 500us;

  FairRunner(TaskRunner& thread, const Clock& clock) : thread_(thread), clock_(clock) {}

  void post(Task task) override;
  void post_after(Duration delay, Task task) override;

 private:
  void run_slice();

  TaskRunner& thread_;
  const Clock& clock_;
  std::mutex mutex_;  // Guards the rest.
  std::deque<Task> tasks_;
  bool is_scheduled_ = false;
};

}  // namespace tuvalo::gateway
