#include "flow/controller.hpp"

#include <gtest/gtest.h>

#include "flow/unfinalized_orders.hpp"

namespace tuvalo::flow {
namespace {

using FreeCounts = std::array<int64_t, priority_count>;

// A lane whose orders pass one queue per stage, in turn.
class ControllerTest : public testing::Test {
 protected:
  static constexpr Duration tick_interval = 4ms;

  struct ModelQueue {
    Duration delay{};
    double orders_per_second = 1e9;
    Instant busy_end_time;
    std::deque<std::pair<Instant, int64_t>> departures;

    Instant enqueue(Instant time, int64_t end_count, int64_t order_count) {
      busy_end_time = std::max(busy_end_time, time) +
                      std::chrono::round<Duration>(static_cast<double>(order_count) / orders_per_second * 1s);
      return departures.emplace_back(busy_end_time + delay, end_count).first;
    }
  };

  // Returns the rate admitted, with the lowest priority.
  double offer_load(int64_t orders_per_second, Duration duration) {
    const int64_t start_count = lane.admitted_count;
    for (const Instant end_time = now + duration; now < end_time; now += tick_interval) {
      for (size_t stage = 0; stage < stage_count; ++stage) {
        for (auto& due = queues.at(stage).departures; !due.empty() && due.front().first <= now; due.pop_front())
          lane.complete_orders(static_cast<Stage>(stage), due.front().second);
      }
      int64_t order_count = std::min(compute_free_counts()[0], orders_per_second * tick_interval / 1s);
      if (grant.pace) order_count = std::min(order_count, grant.pace->admission_limit - lane.admitted_count);
      had_pressure |= grant.bottleneck.has_value();
      if (order_count <= 0) continue;
      lane.admitted_count += order_count;
      Instant time = now;
      for (ModelQueue& queue : queues) time = queue.enqueue(time, lane.admitted_count, order_count);
      total_delay = time - now;
    }
    return static_cast<double>(lane.admitted_count - start_count) / std::chrono::duration<double>(duration).count();
  }

  FreeCounts compute_free_counts() {
    grant = controller.compute_grant(now, lane, backlog);
    FreeCounts counts = grant.admission_limits;
    for (int64_t& count : counts) count = std::max<int64_t>(count - lane.admitted_count, 0);
    return counts;
  }

  Controller controller;
  LaneProgress lane;
  Backlog backlog{
      .lane_order_capacity = 100'000, .free_order_count = 100'000, .verifications_per_second = 1e6, .lane_count = 10};
  std::array<ModelQueue, stage_count> queues{{{4ms}, {50ms}, {}, {4ms}}};
  ModelQueue& network = queues[0];
  Grant grant;
  bool had_pressure = false;
  Instant now{1h};
  Duration total_delay{};  // of the last order
};

TEST_F(ControllerTest, AQueueFarBelowTheLinksBoundIsLeftToTheSlowerStages) {
  backlog.direct_entries_per_second = 120'000;
  queues[0].orders_per_second = 5'000;
  offer_load(4'000, 1s);
  offer_load(10'000, 1s);
  EXPECT_EQ(grant.bottleneck, Stage::consensus);
}

TEST_F(ControllerTest, DrainingTheLinksLeavesALaneItsUnrelayedRate) {
  backlog.direct_entries_per_second = 9'000;
  network.orders_per_second = 400;
  offer_load(300, 1s);
  while (!grant.bottleneck) offer_load(4'000, tick_interval);
  ASSERT_EQ(grant.bottleneck, Stage::network);
  backlog.finalized_block_age = 200ms;
  offer_load(750, 48ms);
  EXPECT_GE(offer_load(750, 200ms), 750);
}

TEST_F(ControllerTest, ADrainOfEmptyLinksKeepsTheEstimateOfTheirCapacity) {
  network.orders_per_second = 10'000;
  offer_load(20'000, 4s);
  backlog.finalized_block_age = 200ms;
  EXPECT_LT(offer_load(20'000, 500ms), 4'000);
  backlog.finalized_block_age = 0ms;
  EXPECT_GT(offer_load(20'000, 200ms), 9'000);
}

TEST_F(ControllerTest, EachOverloadedStageRunsAtItsCapacityWithAShortQueueAndIsNamed) {
  const std::array<Duration, stage_count> max_delays{90ms, 200ms, 220ms, 250ms};
  for (size_t stage = 0; stage < stage_count; ++stage) {
    SCOPED_TRACE(stage);
    queues.at(stage).orders_per_second = 10'000;
    offer_load(20'000, 4s);
    EXPECT_NEAR(offer_load(20'000, 60s), 10'000, 100);
    EXPECT_LT(total_delay, max_delays.at(stage));
    EXPECT_EQ(grant.bottleneck, static_cast<Stage>(stage));
    offer_load(5'000, 500ms);
    EXPECT_EQ(grant.bottleneck, std::nullopt);
    queues.at(stage).orders_per_second = 1e9;
  }
}

TEST_F(ControllerTest, AnOverdraftEndsWhenItsOrdersHaveLeftTheQueue) {
  queues[2].orders_per_second = 10'000;
  offer_load(20'000, 4s);
  ASSERT_EQ(grant.bottleneck, Stage::verification);
  lane.admitted_count += 4 * grant.pace->reserve_count;
  for (ModelQueue& queue : queues) queue.departures.clear();
  lane.complete_orders(Stage::execution, lane.admitted_count);
  compute_free_counts();
  EXPECT_GE(grant.pace.value().admission_limit, lane.admitted_count);
}

TEST_F(ControllerTest, SlightOverloadIsFoundBeforeTheQueueIsLong) {
  network.orders_per_second = 10'000;
  for (int step = 0; step < 300; ++step) {
    offer_load(10'250, 100ms);
    ASSERT_LT(total_delay, 200ms);
  }
}

TEST_F(ControllerTest, StallsAndBurstsCauseNoPressure) {
  network.orders_per_second = 225'000;
  offer_load(60'000, 1s);
  for (ModelQueue& queue : queues) {
    queue.busy_end_time = now + 400ms;
    offer_load(150'000, 2s);
  }
  offer_load(1'260'000, 52ms);
  offer_load(150'000, 2s);
  EXPECT_FALSE(had_pressure);
}

// As on a hot lane, a starved host, a committee of 100, and a distant validator.
TEST_F(ControllerTest, LongerPathCausesNoPressure) {
  for (const Duration delay : {4ms, 24ms, 48ms, 65ms, 200ms, 4ms, 200ms}) {
    network.delay = delay;
    queues[1].delay = 50ms + 2 * delay;
    offer_load(40'000, 5s);
  }
  EXPECT_FALSE(had_pressure);
}

TEST_F(ControllerTest, PathThatGrowsUnderPressureIsLearned) {
  network.orders_per_second = 10'000;
  offer_load(20'000, 2s);
  network.delay = 60ms;
  offer_load(20'000, 20s);
  EXPECT_NEAR(offer_load(20'000, 2s), 10'000, 200);
}

TEST_F(ControllerTest, BatchIntervalGrowsWithTheQueue) {
  offer_load(10'000, 1s);
  EXPECT_LE(grant.min_batch_interval, 1ms);
  network.busy_end_time = now + 1s;
  offer_load(10'000, 200ms);
  EXPECT_EQ(grant.min_batch_interval, 8ms);
}

TEST_F(ControllerTest, VerificationBacklogRefusesByPriority) {
  backlog.verifications_per_second = 10'000;
  lane.admitted_count = 1'000;
  backlog.unverified_order_count = 1'000;
  EXPECT_EQ(compute_free_counts(), FreeCounts({3'200, 3'800, 4'400, 5'000}));
  backlog.unverified_order_count = 5'000;
  EXPECT_EQ(compute_free_counts(), FreeCounts({0, 0, 400, 1'000}));
  EXPECT_EQ(grant.bottleneck, Stage::verification);
  backlog.unverified_order_count = 9'000;
  lane.admitted_count += 300;
  EXPECT_EQ(compute_free_counts(), FreeCounts());
}

TEST_F(ControllerTest, UnfinalizedOrdersOfAllLanesAreBoundedAboveAMicroburst) {
  backlog.unfinalized_order_count = 70'000;
  EXPECT_EQ(compute_free_counts(), FreeCounts({7'000, 18'000, 29'000, 40'000}));
  EXPECT_EQ(grant.bottleneck, std::nullopt);
  backlog.unfinalized_order_count = 200'000;
  EXPECT_EQ(compute_free_counts(), FreeCounts({0, 0, 4'950, 5'500}));
  EXPECT_EQ(grant.bottleneck, Stage::consensus);
}

TEST(UnfinalizedOrdersTest, FinalBatchesRivalsAndAFaultyLaneAddNothing) {
  UnfinalizedOrders orders;
  for (const uint64_t sequence : {1, 2, 2}) {
    for (protocol::ValidatorIndex lane = 0; lane < 4; ++lane) orders.add_batch(lane, sequence, lane == 3 ? 2'000 : 10);
  }
  EXPECT_EQ(orders.count_orders({}, 4), 80);
  EXPECT_EQ(orders.count_orders({{.lane = 0, .sequence = 1}}, 4), 70);
}

TEST_F(ControllerTest, QuietLaneKeepsHalfOfAnEqualPartOfTheBacklog) {
  backlog.verifications_per_second = 10'000;
  backlog.unverified_order_count = 1'000'000;
  lane.admitted_count = 50;
  EXPECT_EQ(compute_free_counts(), FreeCounts({0, 0, 220, 250}));
}

TEST_F(ControllerTest, DuringAPartitionALaneSharesTheBoundWithTheHiddenLanes) {
  backlog.verifications_per_second = 10'000;
  backlog.suspected_lane_count = 9;
  EXPECT_EQ(compute_free_counts().back(), 6'000);
  backlog.finalized_block_age = 250ms;
  lane.admitted_count = 300;
  EXPECT_EQ(compute_free_counts(), FreeCounts({0, 20, 60, 100}));
}

TEST_F(ControllerTest, ExecutionBacklogAndAFullLaneRefuseCancelsLast) {
  backlog.unexecuted_block_count = 25;
  EXPECT_EQ(compute_free_counts(), FreeCounts({0, 0, 0, 100'000}));
  backlog.unexecuted_block_count = 28;
  EXPECT_EQ(compute_free_counts(), FreeCounts());
  backlog.unexecuted_block_count = 0;
  backlog.free_order_count = 10'007;
  EXPECT_EQ(compute_free_counts(), FreeCounts({0, 0, 7, 10'007}));
  EXPECT_EQ(grant.promise_limit, 10'007);
}

}  // namespace
}  // namespace tuvalo::flow
