#include "flow/controller.hpp"

#include <gtest/gtest.h>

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
  offer_load(20'000, 60ms);
  EXPECT_GT(offer_load(20'000, 200ms), 9'000);
}

TEST_F(ControllerTest, AnOverdraftDoesNotProlongThePressure) {
  queues[2].orders_per_second = 10'000;
  offer_load(20'000, 4s);
  offer_load(20'000, 500ms, Priority::fair_order);
  ASSERT_EQ(compute_free_counts()[0], 0);
  offer_load(5'000, 2s);
  EXPECT_EQ(grant.bottleneck, std::nullopt);
}

TEST_F(ControllerTest, AFullVerificationBacklogRefusesByPriorityAndLeavesAQuietLaneItsRoom) {
  backlog.verifications_per_second = 10'000;
  offer_load(1'000, 2s);
  backlog.unverified_order_count = 1'000;
  EXPECT_EQ(compute_free_counts()[0], 4'000);
  backlog.unverified_order_count = 1'000'000;
  const FreeCounts counts = compute_free_counts();
  EXPECT_EQ(counts[0], 0);
  EXPECT_TRUE(std::ranges::is_sorted(counts, std::less_equal()));
  EXPECT_TRUE(grant.bottleneck);
  offer_load(1'000, 2s, Priority::fair_order);
  EXPECT_EQ(refused_count, 0);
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
      max_queue_delay = std::max(max_queue_delay, queue_delay);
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

  Duration max_queue_delay{};
};
INSTANTIATE_TEST_SUITE_P(, SlowLinkTest, testing::Values(2ms, 160ms, 200ms, 400ms));

TEST_P(SlowLinkTest, RefusesNothingSoonAfterTheLinkRecovers) {
  ASSERT_EQ(run_link(100'000, 10s), 0);
  ASSERT_GT(run_link(100, 3s), 0);
  empty_link_queue();
  run_link(100'000, 7s);
  EXPECT_EQ(run_link(100'000, 2s), 0);
  EXPECT_EQ(grant.bottleneck, std::nullopt);
}

TEST_P(SlowLinkTest, PressureLastsWhileTheLinkStaysSlow) {
  run_link(100'000, 10s);
  run_link(100, 20s);
  max_queue_delay = {};
  const int64_t start_count = lane.admitted_count;
  for (Duration duration{}; duration < 120s; duration += 100ms) {
    run_link(100, 100ms);
    ASSERT_EQ(grant.bottleneck, Stage::network);
  }
  EXPECT_LT(max_queue_delay / 1ms, 3'000);
  EXPECT_GT(lane.admitted_count - start_count, 120 * 100 / 2);
}

}  // namespace
}  // namespace tuvalo::flow
