#include "load/order_tracker.hpp"

#include <gtest/gtest.h>

namespace tuvalo::load {
namespace {

using protocol::AdmissionRefusal;
using protocol::Height;

struct ManualClock final : Clock {
  Instant get_now() const override { return now; }
  uint64_t get_wall_time_ms() const override { return 0; }
  Instant now;
};

struct ManualRunner final : TaskRunner {
  void post(Task task) override { tasks.push_back(std::move(task)); }
  void post_after(Duration /*delay*/, Task task) override { post(std::move(task)); }
  void run_next_task() {
    const Task task = std::move(tasks.front());
    tasks.pop_front();
    task();
  }
  std::deque<Task> tasks;
};

struct Tracker : testing::Test {
  client::OrderRef send_order() { return {.tag = tracker.add_order({})}; }
  void preconfirm_order(const client::OrderRef& order) {
    tracker.on_preconfirmed(order, std::make_shared<client::Preconfirmed>());
  }
  void save_order(const client::OrderRef& order) { tracker.on_saved(order, {{}, {}, {}}); }

  ManualRunner runner;
  ManualClock clock;
  BlockMonitor monitor;
  PriorityMonitor priority;
  OrderTracker tracker{runner, clock, monitor, priority, nullptr};
};

TEST_F(Tracker, MeasuresFromIntendedTimeNotFromLateSend) {
  clock.now += 30ms;
  const auto order = send_order();
  clock.now += 2ms;
  preconfirm_order(order);
  clock.now += 10ms;
  tracker.on_sequenced(order, std::make_shared<client::Preconfirmed>());
  clock.now += 90ms;
  save_order(order);
  const Statistics statistics = tracker.finish();
  EXPECT_EQ(statistics.send_lag.compute_quantile(1000, 1), 30ms);
  EXPECT_EQ(statistics.intervals[0].preconfirmation.compute_quantile(1000, 1), 32ms);
  EXPECT_EQ(statistics.intervals[0].sequencing.compute_quantile(1000, 1), 42ms);
  EXPECT_EQ(statistics.intervals[0].finality.compute_quantile(1000, 1), 132ms);
}

TEST_F(Tracker, MeasuresDirectAndLightClientsSeparately) {
  const client::OrderRef direct = send_order();
  const client::OrderRef light{.tag = tracker.add_order({}, {.is_light = true})};
  for (const client::OrderRef& order : {direct, light}) {
    clock.now += 2ms;
    preconfirm_order(order);
    save_order(order);
  }
  const Statistics statistics = tracker.finish();
  EXPECT_EQ(statistics.groups[0].orders.preconfirmation.compute_quantile(1000, 1), 2ms);
  EXPECT_EQ(statistics.groups[1].orders.preconfirmation.compute_quantile(1000, 1), 4ms);
}

TEST_F(Tracker, IgnoresTheRegistrationOnlyAsATradersFirstUpdate) {
  const protocol::AccountUpdate registration{.height = Height(5), .events = {protocol::DepositEvent{}}};
  tracker.add_trader(registration.account, 0);
  tracker.on_update({}, registration);
  EXPECT_EQ(tracker.get_progress().deposit_count, 0);
  tracker.on_update({}, registration);
  EXPECT_EQ(tracker.get_progress().deposit_count, 1);

  protocol::AccountUpdate deposit = registration;
  deposit.account[0] = 1;
  deposit.previous_height = Height(4);
  tracker.add_trader(deposit.account, 1);
  tracker.on_update({}, deposit);
  EXPECT_EQ(tracker.get_progress().deposit_count, 2);
}

TEST_F(Tracker, RecordsManyOutcomesInSeveralTasksWithTheirTimesOfArrival) {
  clock.now += 100ms;
  for (int i = 0; i < 1000; ++i) save_order(send_order());
  clock.now += 100ms;
  runner.run_next_task();
  EXPECT_LT(tracker.get_progress().finalized_count, 100);
  while (!runner.tasks.empty()) runner.run_next_task();
  EXPECT_EQ(tracker.get_progress().finalized_count, 1000);
  EXPECT_EQ(tracker.finish().intervals[0].finality.compute_quantile(1000, 1000), 100ms);
}

TEST_F(Tracker, OneUnresolvedOrderDoesNotMakeTheSlotsGrow) {
  const auto unresolved = send_order();
  for (int step = 0; step < 1000; ++step) {
    const auto order = send_order();
    ASSERT_NE(order.tag, unresolved.tag);
    ASSERT_LT(order.tag, 4);
    tracker.on_dropped(order);
  }
  EXPECT_EQ(tracker.get_unresolved_count(), 1);
}

TEST_F(Tracker, CountsEachOrderOnceAndOnlyFinalizedOrdersAsFinite) {
  const auto refused_then_saved = send_order();
  const auto refused_then_dropped = send_order();
  const auto preconfirmed_then_dropped = send_order();
  preconfirm_order(send_order());
  tracker.reject_order(send_order().tag, "not_ready");
  tracker.on_refused(refused_then_saved, AdmissionRefusal::overloaded);
  tracker.on_refused(refused_then_dropped, AdmissionRefusal::overloaded);
  preconfirm_order(preconfirmed_then_dropped);
  save_order(refused_then_saved);
  tracker.on_dropped(refused_then_dropped);
  tracker.on_dropped(preconfirmed_then_dropped);
  EXPECT_EQ(tracker.get_unresolved_count(), 1);

  const Statistics statistics = tracker.finish();
  const Interval total = statistics.sum_intervals();
  EXPECT_EQ(total.sent_count, 5);
  EXPECT_EQ(total.refused_count, 2);
  EXPECT_EQ(total.dropped_count, 1);
  EXPECT_EQ(total.preconfirmation.get_count(), 1);
  EXPECT_EQ(statistics.preconfirmed_count, 2);
  EXPECT_EQ(statistics.preconfirmed_finalized_count, 0);
  EXPECT_EQ(statistics.refusal_counts, (std::map<std::string, uint64_t>{{"client_not_ready", 1}, {"overloaded", 1}}));
}

TEST_F(Tracker, CountsCancelsAndTheirRefusalsSeparately) {
  const auto refuse_order = [this](const protocol::TradingAction& action) {
    const client::OrderRef order{.tag = tracker.add_order({.action = action})};
    tracker.on_refused(order, AdmissionRefusal::overloaded);
    tracker.on_dropped(order);
  };
  refuse_order(protocol::PlaceOrder{});
  refuse_order(protocol::CancelOrder{});
  save_order({.tag = tracker.add_order({.action = protocol::CancelAll{}})});

  const Statistics statistics = tracker.finish();
  EXPECT_EQ(statistics.sum_intervals().refused_count, 2);
  EXPECT_EQ(statistics.sent_cancel_count, 2);
  EXPECT_EQ(statistics.refused_cancel_count, 1);
}

TEST(BlockMonitor, CountsBlocksAndGapsIncludingOpenOne) {
  BlockMonitor monitor;
  const Instant start = Instant() + 100s;
  monitor.record_height(Height(10), start - 1s);
  monitor.start_measurement(start);
  monitor.record_height(Height(11), start + 50ms);
  monitor.record_stall_report();
  monitor.record_height(Height(11), start + 1s);
  monitor.record_height(Height(13), start + 2050ms);
  EXPECT_EQ(monitor.get_measurement(start + 3s).block_count, 3);
  EXPECT_EQ(monitor.get_measurement(start + 3s).max_gap, 2s);
  EXPECT_EQ(monitor.get_measurement(start + 7050ms).max_gap, 5s);
  EXPECT_EQ(encode(monitor.get_stalls(start + 7050ms)),
            encode(std::vector<StallRecord>{{Height(11), 2s, true}, {Height(13), 5s, false}}));
}

}  // namespace
}  // namespace tuvalo::load
