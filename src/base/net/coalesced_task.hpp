// Runs a function once after the tasks that its loop is running now, however often they request it.
#pragma once

#include <utility>

#include "net/runtime.hpp"

namespace tuvalo::net {

class CoalescedTask {
 public:
  CoalescedTask(Loop& loop, Task task) : loop_(loop), task_(std::move(task)) {}

  void request() {
    if (std::exchange(is_requested_, true)) return;
    loop_.defer([this] {
      is_requested_ = false;
      task_();
    });
  }

 private:
  Loop& loop_;
  Task task_;
  bool is_requested_ = false;
};

}  // namespace tuvalo::net
