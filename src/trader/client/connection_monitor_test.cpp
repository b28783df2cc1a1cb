#include "client/connection_monitor.hpp"

#include <gtest/gtest.h>

namespace tuvalo::client {
namespace {

// One order stays unanswered from `start_time` on.
class ConnectionMonitorTest : public testing::Test {
 protected:
  ConnectionMonitorTest() { monitor.on_connected(0ms, start_time); }

  // Calls `on_tick` every millisecond, and returns when the monitor decides to leave.
  Duration measure_time_to_leave(const std::function<void(Instant)>& on_tick) {
    for (Instant now = start_time;; now += 1ms) {
      on_tick(now);
      const Demand demand{.oldest_unanswered_send_time = start_time, .has_unresolved_work = true, .head_time = now};
      if (monitor.poll(demand, now) > MonitorAction::send_probe) return now - start_time;
    }
  }

  const Instant start_time{1h};
  ConnectionMonitor monitor{Timeouts()};
};

TEST_F(ConnectionMonitorTest, LeavesAValidatorThatAnswersNoOrder) {
  EXPECT_EQ(measure_time_to_leave([this](Instant now) { monitor.on_frame(now); }), 202ms);
}

TEST_F(ConnectionMonitorTest, OnlyAnOrderThatFollowsTheFirstDropProlongsItsStreak) {
  const auto poll_after_drop = [this](Duration send_time, Duration time) {
    monitor.on_frame(start_time + time);
    monitor.on_drop(start_time + send_time, start_time + time);
    monitor.poll({.head_time = start_time + time}, start_time + time);
    return monitor.poll({.head_time = start_time + time}, start_time + time + 2ms);
  };
  EXPECT_EQ(poll_after_drop(0ms, 400ms), MonitorAction::none);
  EXPECT_EQ(poll_after_drop(399ms, 1300ms), MonitorAction::none);
  EXPECT_EQ(poll_after_drop(400ms, 1400ms), MonitorAction::leave_dropping);
}

TEST_F(ConnectionMonitorTest, WaitsTwiceAsLongWhileEarlierOrdersArePreconfirmed) {
  const auto preconfirm_order = [this](Instant now) {
    monitor.on_frame(now);
    monitor.on_preconfirmation(now);
  };
  EXPECT_EQ(measure_time_to_leave(preconfirm_order), 402ms);
}

// See journal/bugs/c65-late-outcomes-keep-a-refusing-validator.md.
TEST_F(ConnectionMonitorTest, LeavesAfterASecondOfRefusalsAlthoughOutcomesOfPreconfirmedOrdersArrive) {
  const auto refuse_order = [this](Instant now) {
    monitor.on_frame(now);
    if (now <= start_time + 2s) monitor.on_saved(true);
    monitor.on_refusal(now);
  };
  EXPECT_EQ(measure_time_to_leave(refuse_order), 1002ms);
}

TEST_F(ConnectionMonitorTest, StaysWhileAnOverloadedValidatorRefusesOtherOrders) {
  const auto refuse_order = [this](Instant now) {
    monitor.on_frame(now);
    if (now <= start_time + 700ms) monitor.on_refusal(now);
  };
  EXPECT_EQ(measure_time_to_leave(refuse_order), 902ms);
}

TEST_F(ConnectionMonitorTest, WaitsLongerForTheRepliesOfAnOverloadedValidator) {
  const auto refuse_order = [this](Instant now) {
    if (now > start_time + 300ms) return;
    monitor.on_frame(now);
    monitor.on_refusal(now);
  };
  EXPECT_EQ(measure_time_to_leave(refuse_order), 502ms);
}

TEST_F(ConnectionMonitorTest, WaitsLongerOnlyWhilePreconfirmationsAreQueued) {
  for (int count = 0; count < 20; ++count) monitor.add_latency_sample(100ms, start_time);
  EXPECT_EQ(measure_time_to_leave([](Instant /*now*/) {}), 262ms);
  monitor.on_frame(start_time + 1100ms);
  EXPECT_EQ(monitor.get_queue_allowance(), 0ms);
}

TEST_F(ConnectionMonitorTest, UnreadInputPostponesADeadlineForAtMostTheConnectTimeout) {
  const Demand demand{.oldest_unanswered_send_time = start_time, .has_unresolved_work = true, .head_time = start_time};
  Instant now = monitor.get_next_deadline(demand);
  for (; monitor.try_postpone_deadline(demand, now); now = monitor.get_next_deadline(demand))
    ASSERT_EQ(monitor.poll(demand, now), MonitorAction::none);
  EXPECT_EQ(now - start_time, 525ms);
  EXPECT_EQ(monitor.poll(demand, now), MonitorAction::send_probe);
}

TEST_F(ConnectionMonitorTest, LeavesASilentValidatorAfterOneProbe) {
  monitor.on_refusal(start_time);
  EXPECT_EQ(measure_time_to_leave([](Instant /*now*/) {}), 62ms);
}

}  // namespace
}  // namespace tuvalo::client
