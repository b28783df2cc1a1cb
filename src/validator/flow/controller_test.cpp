#include "flow/controller.hpp"

#include <gtest/gtest.h>

#include "flow/unfinalized_orders.hpp"

namespace tuvalo::flow {
namespace {

using FreeCounts = AdmissionLimits;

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

  // Returns the rate admitted.
  double offer_load(int64_t orders_per_second, Duration duration, Priority priority = Priority::excess_order) {
    const int64_t start_count = lane.admitted_count;
    for (const Instant end_time = now + duration; now < end_time; now += tick_interval) {
      for (size_t stage = 0; stage < stage_count; ++stage) {
        for (auto& due = queues.at(stage).departures; !due.empty() && due.front().first <= now; due.pop_front())
          lane.complete_orders(static_cast<Stage>(stage), due.front().second);
      }
      const int64_t offered_count = orders_per_second * tick_interval / 1s;
      const int64_t order_count = std::min(compute_free_counts().at(static_cast<size_t>(priority)), offered_count);
      refused_count += offered_count - order_count;
      had_pressure |= grant.bottleneck.has_value();
      if (order_count <= 0) continue;
      lane.admitted_count += order_count;
      lane.received_count += order_count * busy_lane_count;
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
  int64_t refused_count = 0;
  int64_t busy_lane_count = 1;  // with the same admissions as this one
  Instant now{1h};
  Duration total_delay{};  // of the last order
};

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

TEST_F(ControllerTest, ADrainLeavesALaneAPartOfItsProvenRateAndKeepsTheEstimateOfTheCapacity) {
  busy_lane_count = 10;
  network.orders_per_second = 10'000;
  offer_load(20'000, 4s);
  queues[1].busy_end_time = now + 700ms;
  offer_load(20'000, 200ms);
  EXPECT_NEAR(offer_load(20'000, 500ms), 3'250, 750);
  const int64_t finalized_count = lane.get_completed_count(Stage::consensus);
  while (lane.get_completed_count(Stage::consensus) == finalized_count) offer_load(20'000, tick_interval);
  EXPECT_GT(offer_load(20'000, 200ms), 9'000);
}

TEST_F(ControllerTest, ADrainRefusesNothingOnAQuietLane) {
  backlog.direct_entries_per_second = 9'000;
  busy_lane_count = 10;
  network.orders_per_second = 2'500;
  offer_load(4'000, 3s);
  ASSERT_EQ(grant.bottleneck, Stage::network);
  queues[1].busy_end_time = now + 1s;
  offer_load(4'000, 200ms);
  offer_load(750, 48ms);
  EXPECT_GE(offer_load(750, 200ms), 750);
}

// Pressure of the network would stop the promises of rationed accounts.
TEST_F(ControllerTest, AnOverloadOfALaterStageIsNotTakenForTheLinksWhileLeadersAcknowledgeLate) {
  backlog.direct_entries_per_second = 120'000;
  queues[1].orders_per_second = 5'000;
  offer_load(4'000, 1s);
  for (int step = 0; step < 20; ++step) {
    network.busy_end_time = now + 50ms;
    offer_load(10'000, 200ms);
    ASSERT_NE(grant.bottleneck, Stage::network);
  }
  EXPECT_EQ(grant.bottleneck, Stage::consensus);
}

TEST_F(ControllerTest, AnOverdraftEndsWhenItsOrdersHaveLeftTheQueue) {
  queues[2].orders_per_second = 10'000;
  offer_load(20'000, 4s);
  ASSERT_EQ(grant.bottleneck, Stage::verification);
  lane.admitted_count = grant.admission_limits.back();
  for (ModelQueue& queue : queues) queue.departures.clear();
  lane.complete_orders(Stage::execution, lane.admitted_count);
  compute_free_counts();
  EXPECT_GE(grant.admission_limits.front(), lane.admitted_count);
}

// Leaders carry the promised orders of such a lane.
TEST_F(ControllerTest, ALaneThatBlocksLeaveOutHasNoPressureUnlessItsLinkHasAQueue) {
  const auto run_blocks = [&](int block_count) {
    for (int index = 0; index < block_count; ++index, ++backlog.finalized_height) offer_load(500, 48ms);
  };
  backlog.quorum_round_trip = 2ms;
  run_blocks(40);
  for (const size_t stage : {1, 0}) {
    queues.at(stage).busy_end_time = now + 9s;
    run_blocks(200);
    EXPECT_FALSE(had_pressure) << stage;
  }
  network.busy_end_time = now + 9s;
  backlog.quorum_round_trip = 200ms;
  run_blocks(40);
  EXPECT_EQ(grant.bottleneck, Stage::network);
}

// See K38 in journal/bugs/k37-k38-faults-prolong-pressure.md.
TEST_F(ControllerTest, PressureEndsWithTheLoadAlthoughThePathGrewUnderIt) {
  Duration block_interval = 50ms;
  const auto run_blocks = [&](int64_t orders_per_second, Duration duration) {
    for (const Instant end_time = now + duration; now < end_time;) {
      backlog.finalized_block_age = now.time_since_epoch() % block_interval;
      offer_load(orders_per_second, tick_interval);
    }
  };
  backlog.quorum_round_trip = 2ms;
  queues[2].orders_per_second = 3'000;
  run_blocks(6'000, 4s);
  ASSERT_TRUE(grant.bottleneck);
  backlog.quorum_round_trip = network.delay = 120ms;
  block_interval = queues[1].delay = 320ms;
  run_blocks(6'000, 3s);
  run_blocks(1'500, 2s);
  refused_count = 0;
  run_blocks(1'500, 2s);
  EXPECT_EQ(refused_count, 0);
}

TEST_F(ControllerTest, ALeaderPromisesNoMoreThanItsLinkCarriesInASecond) {
  backlog.direct_entries_per_second = 5'000;
  compute_free_counts();
  EXPECT_EQ(grant.promise_limit, 5'000);
}

TEST_F(ControllerTest, PressureEndsAlthoughOrdinaryDelaysOfFinalityKeepDraining) {
  network.orders_per_second = 10'000;
  offer_load(20'000, 4s);
  queues[1].delay = 200ms;
  offer_load(5'000, 30s);
  EXPECT_EQ(grant.bottleneck, std::nullopt);
}

TEST_F(ControllerTest, BurstsOnAnIdlePathDoNotProlongThePressureOfAHalt) {
  const auto offer_bursts = [&](Duration duration) {
    for (const Instant end_time = now + duration; now < end_time;) {
      offer_load(5'000, 12ms);
      offer_load(0, 88ms);
    }
  };
  offer_bursts(2s);
  network.busy_end_time = now + 2s;
  offer_bursts(2s);
  ASSERT_EQ(grant.bottleneck, Stage::network);
  offer_bursts(2s);
  refused_count = 0;
  had_pressure = false;
  offer_bursts(5s);
  EXPECT_EQ(refused_count, 0);
  EXPECT_FALSE(had_pressure);
}

TEST_F(ControllerTest, AnOverdraftDoesNotProlongThePressure) {
  queues[2].orders_per_second = 10'000;
  offer_load(20'000, 4s);
  offer_load(20'000, 500ms, Priority::fair_order);
  ASSERT_EQ(compute_free_counts()[0], 0);
  offer_load(5'000, 2s);
  EXPECT_EQ(grant.bottleneck, std::nullopt);
}

TEST_F(ControllerTest, AFullVerificationBacklogRefusesNoFairOrderOfAQuietLane) {
  backlog.verifications_per_second = 10'000;
  offer_load(1'000, 2s);
  backlog.unverified_order_count = 1'000'000;
  EXPECT_EQ(compute_free_counts()[0], 0);
  EXPECT_TRUE(grant.bottleneck);
  offer_load(1'000, 2s, Priority::fair_order);
  EXPECT_EQ(refused_count, 0);
}

// The lane has proven a high rate and is empty, so the windows have more room than the bounds.
class BacklogBoundsTest : public ControllerTest {
 protected:
  BacklogBoundsTest() {
    busy_lane_count = 0;
    offer_load(150'000, 1s);
    offer_load(0, 200ms);
  }
};

TEST_F(BacklogBoundsTest, VerificationBacklogRefusesByPriority) {
  backlog.verifications_per_second = 10'000;
  lane.admitted_count += 1'000;
  backlog.unverified_order_count = 1'000;
  EXPECT_EQ(compute_free_counts(), FreeCounts({3'200, 3'800, 4'400, 5'000}));
  backlog.unverified_order_count = 5'000;
  EXPECT_EQ(compute_free_counts(), FreeCounts({0, 0, 400, 1'000}));
  EXPECT_EQ(grant.bottleneck, Stage::verification);
  backlog.unverified_order_count = 9'000;
  lane.admitted_count += 300;
  EXPECT_EQ(compute_free_counts(), FreeCounts());
}

TEST_F(BacklogBoundsTest, UnfinalizedOrdersOfAllLanesAreBoundedAboveAMicroburst) {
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

TEST_F(BacklogBoundsTest, QuietLaneKeepsHalfOfAnEqualPartOfTheBacklog) {
  backlog.verifications_per_second = 10'000;
  backlog.unverified_order_count = 1'000'000;
  lane.admitted_count += 50;
  EXPECT_EQ(compute_free_counts(), FreeCounts({0, 0, 220, 250}));
}

TEST_F(BacklogBoundsTest, DuringAPartitionALaneSharesTheBoundWithTheHiddenLanes) {
  backlog.verifications_per_second = 10'000;
  backlog.suspected_lane_count = 9;
  EXPECT_EQ(compute_free_counts().back(), 6'000);
  backlog.finalized_block_age = 250ms;
  lane.admitted_count += 300;
  EXPECT_EQ(compute_free_counts(), FreeCounts({0, 20, 60, 100}));
}

// As in a partition, a halt, and a stall of execution.
TEST_F(ControllerTest, AStageThatCompletesNothingBoundsTheBacklogAndRefusesCancelsLast) {
  for (size_t stage = 0; stage < stage_count; ++stage) {
    SCOPED_TRACE(stage);
    offer_load(10'000, 20s);
    ASSERT_EQ(grant.bottleneck, std::nullopt);
    queues.at(stage).busy_end_time = now + 30s;
    const int64_t start_count = lane.admitted_count;
    offer_load(10'000, 2s);
    EXPECT_LT(lane.admitted_count - start_count, stage == 0 ? 5'000 : 15'000);
    EXPECT_GT(offer_load(10'000, 100ms, Priority::fair_cancel), 5'000);
    offer_load(10'000, 27s, Priority::fair_cancel);
    EXPECT_LT(lane.admitted_count - start_count, stage == 0 ? 10'000 : 25'000);
    EXPECT_EQ(grant.bottleneck, static_cast<Stage>(stage));
  }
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
  EXPECT_EQ(grant.bottleneck, Stage::consensus);
}

// The links are far slower than configured. Leaders are 2 ms and `GetParam()` away in turn, and a quorum needs the far
// ones. No block is final while the link has a queue of 100 ms.
class SlowLinkTest : public ControllerTest, public testing::WithParamInterface<Duration> {
 protected:
  // Offers 1,000 orders a second, and returns the count of refusals.
  int64_t run_link(double capacity_per_second, Duration duration) {
    backlog.direct_entries_per_second = 125'000;
    busy_lane_count = 10;
    network.orders_per_second = capacity_per_second;
    queues[1].delay = 50ms + GetParam();
    refused_count = 0;
    for (const Instant end_time = now + duration; now < end_time;) {
      network.delay = now.time_since_epoch() / 300ms % 2 == 0 ? 2ms : GetParam();
      const Duration queue_delay = std::max(network.busy_end_time - now, 0us);
      max_block_age = std::max(max_block_age, now - block_time);
      backlog.finalized_block_age = now - block_time;
      if (queue_delay < 100ms && now - block_time >= queues[1].delay) block_time = now;
      backlog.quorum_round_trip = GetParam() + queue_delay;
      if (queue_delay >= 100ms) queues[1].busy_end_time = std::max(queues[1].busy_end_time, network.busy_end_time);
      offer_load(1'000, tick_interval);
    }
    return refused_count;
  }

  // The queued orders leave at once.
  void empty_link_queue() {
    for (ModelQueue& queue : queues) {
      queue.busy_end_time = now;
      for (auto& [time, end_count] : queue.departures) time = std::min(time, now + 2 * GetParam());
    }
  }

  Instant block_time = now;
  Duration max_block_age{};
};
INSTANTIATE_TEST_SUITE_P(, SlowLinkTest, testing::Values(2ms, 160ms, 200ms, 400ms));

TEST_P(SlowLinkTest, RefusesNothingSoonAfterTheLinkRecovers) {
  ASSERT_EQ(run_link(100'000, 10s), 0);
  ASSERT_GT(run_link(100, 3s), 0);
  ASSERT_EQ(grant.bottleneck, Stage::network);
  empty_link_queue();
  run_link(100'000, 7s);
  EXPECT_EQ(run_link(100'000, 2s), 0);
  EXPECT_EQ(grant.bottleneck, std::nullopt);
}

// Acknowledgements wait in the peers' queues too, so a slow link can look like one that delivers nothing.
TEST_F(ControllerTest, ALinkThatDeliversNothingBoundsTheBacklogAndRefusesNothingOnceItRecovers) {
  network.delay = 2ms;
  queues[1].delay = 0ms;
  offer_load(1'000, 1s);
  network.busy_end_time = now + 5s;
  offer_load(1'000, 5s);
  EXPECT_LT(lane.admitted_count - lane.get_completed_count(Stage::network), 500);
  offer_load(1'000, 20ms);
  refused_count = 0;
  offer_load(1'000, 1s);
  EXPECT_EQ(refused_count, 0);
}

TEST_P(SlowLinkTest, PressureLastsWhileTheLinkStaysSlow) {
  run_link(100'000, 10s);
  run_link(100, 10s);
  ASSERT_GT(std::exchange(max_block_age, 0us), 3s);
  const int64_t start_count = lane.admitted_count;
  for (Duration duration{}; duration < 120s; duration += 100ms) {
    run_link(100, 100ms);
    ASSERT_EQ(grant.bottleneck, Stage::network);
  }
  EXPECT_LT(max_block_age / 1ms, 3'000);
  EXPECT_GT(lane.admitted_count - start_count, 120 * 100 / 2);
}

}  // namespace
}  // namespace tuvalo::flow
