#include "gateway/fair_runner.hpp"

#include <gtest/gtest.h>

namespace tuvalo::gateway {
namespace {

struct QueueRunner final : TaskRunner {
  void post(Task task) override { tasks.push_back(std::move(task)); }
  void post_after(Duration /*delay*/, Task task) override { post(std::move(task)); }

  std::deque<Task> tasks;
};

struct SteppedClock final : Clock {
  Instant get_now() const override { return now; }
  uint64_t get_wall_time_ms() const override { return 0; }

  Instant now;
};

TEST(FairRunnerTest, ALongQueueDelaysAnotherRunnerByOneSlice) {
  QueueRunner thread;
  SteppedClock clock;
  FairRunner busy(thread, clock);
  FairRunner quiet(thread, clock);
  std::string order;
  for (const char name : std::string_view("abcde")) {
    busy.post([&, name] {
      order += name;
      clock.now += FairRunner::time_slice / 2;
    });
  }
  quiet.post([&] { order += '!'; });
  for (; !thread.tasks.empty(); thread.tasks.pop_front()) thread.tasks.front()();
  EXPECT_EQ(order, "ab!cde");
}

}  // namespace
}  // namespace tuvalo::gateway
