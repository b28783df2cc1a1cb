#include "node/congestion_control.hpp"

#include <gtest/gtest.h>

namespace tuvalo::node {
namespace {

using ingress::BatchToken;

// A lane whose batches pass two queues in turn, the first before their promise and the second before finality.
class CongestionControlTest : public testing::Test {
 protected:
  static constexpr Duration tick_interval = 4ms;

  struct Stage {
    Duration delay;
    double orders_per_second = 1e9;
    Instant busy_end_time;
    std::deque<std::pair<Instant, BatchToken>> departures;

    Instant enqueue(Instant time, BatchToken token, uint64_t order_count) {
      busy_end_time =
          std::max(busy_end_time, time) + std::chrono::round<Duration>(order_count / orders_per_second * 1s);
      return departures.emplace_back(busy_end_time + delay, token).first;
    }
    BatchToken take_departures(Instant now) {
      BatchToken token;
      for (; !departures.empty() && departures.front().first <= now; departures.pop_front()) {
        token = departures.front().second;
      }
      return token;
    }
  };

  // Returns the rate sent. What does not fit the window is refused.
  double offer_load(uint64_t orders_per_second, Duration duration) {
    const BatchToken start_token = token;
    for (const Instant end_time = now + duration; now < end_time; now += tick_interval) {
      const BatchToken promised = promise.take_departures(now);
      if (has_promises && promised != BatchToken()) control.on_promised(now, promised);
      control.on_finalized(now, finality.take_departures(now));
      if (now >= next_block_time) {
        pace.finalized_height = pace.finalized_height + 1;
        next_block_time += block_gap;
      }
      const BatchToken end =
          std::min(control.advance_window(now, pace), token + orders_per_second * tick_interval / 1s);
      if (end <= token) continue;
      const uint64_t order_count = (end - std::exchange(token, end)).value;
      control.on_batch_sent(now, token);
      finality_delay = finality.enqueue(promise.enqueue(now, token, order_count), token, order_count) - now;
    }
    return static_cast<double>((token - start_token).value) / std::chrono::duration<double>(duration).count();
  }

  CongestionControl control;
  ChainPace pace{.block_interval = 50ms, .batch_interval = tick_interval, .quorum_round_trip = 2ms};
  Stage promise{4ms};
  Stage finality{50ms};
  bool has_promises = true;
  Duration block_gap = 50ms;
  Instant now{1h};
  Instant next_block_time = now;
  BatchToken token;
  Duration finality_delay{};  // of the last batch
};

TEST_F(CongestionControlTest, QueueBeforeThePromiseIsShorterWhileBlocksLag) {
  promise.orders_per_second = 10'000;
  offer_load(20'000, 2s);
  EXPECT_NEAR(offer_load(20'000, 2s), 10'000, 200);
  EXPECT_LT(finality_delay, 120ms);
  block_gap = 100ms;
  offer_load(20'000, 2s);
  EXPECT_NEAR(offer_load(20'000, 2s), 10'000, 200);
  EXPECT_LT(finality_delay, 75ms);
  offer_load(5'000, 2s);
  EXPECT_FALSE(control.is_congested(now));
}

TEST_F(CongestionControlTest, QueueAfterThePromiseIsBounded) {
  finality.orders_per_second = 10'000;
  offer_load(20'000, 3s);
  EXPECT_NEAR(offer_load(20'000, 5s), 10'000, 200);
  EXPECT_LT(finality_delay, 500ms);
}

TEST_F(CongestionControlTest, SlowPromisesDoNotLimitALaneWhileBlocksAreOnTime) {
  promise.delay = 24ms;
  offer_load(40'000, 1s);
  EXPECT_EQ(offer_load(40'000, 5s), 40'000);
}

// A hot lane's large batches take 12 to 24 ms to be promised, and twice that while its host is starved.
TEST_F(CongestionControlTest, HotLaneIsNotLimitedAfterAGapBetweenBlocks) {
  promise.delay = 24ms;
  offer_load(40'000, 1s);
  next_block_time += 200ms;
  EXPECT_EQ(offer_load(40'000, 5s), 40'000);
  promise.delay = 48ms;
  EXPECT_EQ(offer_load(40'000, 5s), 40'000);
}

// As with 100 validators, whose blocks lag at any load.
TEST_F(CongestionControlTest, SlowPromisesOfALargeCommitteeDoNotLimitALane) {
  pace.batch_interval = 19ms;
  promise.delay = 50ms;
  block_gap = 70ms;
  offer_load(5'000, 3s);
  EXPECT_EQ(offer_load(5'000, 5s), 5'000);
}

TEST_F(CongestionControlTest, QuietLaneIsNotLimitedByTheQueuesOfOthers) {
  promise.delay = 25ms;
  block_gap = 100ms;
  offer_load(750, 1s);
  EXPECT_EQ(offer_load(750, 2s), 750);
  EXPECT_TRUE(control.is_congested(now));
}

TEST_F(CongestionControlTest, StallDoesNotLimitASteadyLane) {
  offer_load(40'000, 2s);
  promise.busy_end_time = now + 400ms;
  EXPECT_EQ(offer_load(40'000, 400ms), 40'000);
}

TEST_F(CongestionControlTest, LongerPathDoesNotLimitALane) {
  offer_load(10'000, 1s);
  promise.delay = pace.quorum_round_trip = block_gap = 200ms;
  finality.delay = 500ms;
  offer_load(10'000, 4s);
  EXPECT_EQ(offer_load(10'000, 5s), 10'000);
}

TEST_F(CongestionControlTest, LaneWithoutPromisesFollowsFinality) {
  has_promises = false;
  offer_load(40'000, 1s);
  EXPECT_EQ(offer_load(40'000, 2s), 40'000);
}

}  // namespace
}  // namespace tuvalo::node
