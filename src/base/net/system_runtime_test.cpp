#include "net/system_runtime.hpp"

#include <gtest/gtest.h>

#include <csignal>
#include <latch>
#include <numeric>
#include <thread>

namespace tuvalo::net {
namespace {

TEST(SystemRuntimeTest, LoopKeepsEachProducersOrder) {
  constexpr size_t producer_count = 4;
  constexpr size_t task_count = 20'000;
  std::array<size_t, producer_count> next_indexes{};
  std::latch unfinished(producer_count * task_count);
  SystemRuntime runtime;
  Loop& loop = runtime.create_loop("test", Priority::latency_critical);
  std::vector<std::jthread> producers;
  producers.reserve(producer_count);
  for (size_t& next_index : next_indexes) {
    producers.emplace_back([&] {
      for (size_t index = 0; index < task_count; ++index) {
        loop.post([&, index] {
          EXPECT_EQ(next_index++, index);
          unfinished.count_down();
        });
      }
    });
  }
  unfinished.wait();
}

// Each post races with the other loop's decision to block, and a lost wake-up would never end.
TEST(SystemRuntimeTest, TaskPassedBetweenTwoLoopsWakesEach) {
  std::latch unfinished(1);
  std::function<void(size_t)> pass_task;
  SystemRuntime runtime;
  const std::array loops{&runtime.create_loop("a", Priority::latency_critical),
                         &runtime.create_loop("b", Priority::latency_critical)};
  pass_task = [&](size_t remaining_count) {
    if (remaining_count == 0) return unfinished.count_down();
    loops[remaining_count % 2]->post([&, remaining_count] { pass_task(remaining_count - 1); });
  };
  pass_task(2000);
  unfinished.wait();
}

TEST(SystemRuntimeTest, DeferredTasksOvertakeTasksPostedMeanwhile) {
  std::vector<int> order;
  std::latch unfinished(1);
  SystemRuntime runtime;
  Loop& loop = runtime.create_loop("test", Priority::normal);
  loop.post([&] {
    loop.post([&] {
      order.push_back(4);
      unfinished.count_down();
    });
    loop.defer([&] {
      loop.defer([&] { order.push_back(3); });
      order.push_back(2);
    });
    order.push_back(1);
  });
  unfinished.wait();
  EXPECT_EQ(order, (std::vector{1, 2, 3, 4}));
}

TEST(SystemRuntimeTest, TimerFiresAfterItsDelayWhileTasksRepostThemselves) {
  std::latch unfinished(1);
  Task repost;
  SystemRuntime runtime;
  Loop& loop = runtime.create_loop("test", Priority::normal);
  repost = [&] { loop.post(repost); };
  loop.post(repost);
  const Instant start = runtime.get_clock().get_now();
  loop.post_after(Duration::max(), [] { ADD_FAILURE(); });
  loop.post_after(5ms, [&] { unfinished.count_down(); });
  unfinished.wait();
  EXPECT_GE(runtime.get_clock().get_now(), start + 5ms);
}

TEST(SystemRuntimeTest, RunParallelCoversEachIndexOnceEvenIfThePoolIsBusy) {
  std::latch release(1);
  SystemRuntime runtime;
  WorkerPool& pool = runtime.create_pool("test", 2, Priority::normal);
  for (const bool is_busy : {false, true}) {
    for (size_t index = 0; is_busy && index < pool.get_thread_count(); ++index) pool.post([&] { release.wait(); });
    std::vector<int> visit_counts(1001);
    pool.run_parallel(visit_counts.size(), 10, [&](size_t begin, size_t end) {
      for (size_t index = begin; index < end; ++index) ++visit_counts[index];
    });
    EXPECT_EQ(visit_counts, std::vector(1001, 1));
  }
  release.count_down();
}

TEST(SystemRuntimeTest, DestroysTasksThatNeverRan) {
  const auto token = std::make_shared<int>();
  {
    SystemRuntime runtime;
    Loop& loop = runtime.create_loop("test", Priority::normal);
    WorkerPool& pool = runtime.create_pool("test", 1, Priority::normal);
    loop.post_after(1h, [token] { ADD_FAILURE(); });
    runtime.stop();
    loop.post([token] { ADD_FAILURE(); });
    pool.post([token] { ADD_FAILURE(); });
  }
  EXPECT_EQ(token.use_count(), 1);
}

TEST(ShutdownSignalTest, RemembersSignalThatArrivedBeforeTheWait) {
  ShutdownSignal signal;
  EXPECT_FALSE(signal.wait_for(1ms));
  std::raise(SIGTERM);
  signal.wait();
  EXPECT_TRUE(signal.wait_for(0ms));
}

}  // namespace
}  // namespace tuvalo::net
