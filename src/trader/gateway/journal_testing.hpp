// Runs a Journal's syncs and compactions on the test's own thread.
#pragma once

#include "util/task_runner.hpp"

namespace tuvalo::gateway {

struct InlineRunner final : TaskRunner {
  void post(Task task) override { task(); }
  void post_after(Duration /*delay*/, Task task) override { task(); }
};

}  // namespace tuvalo::gateway
