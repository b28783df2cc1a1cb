// What an order costs each of 21 validators of unequal stake, in good times and when validators stall or die.
#include <gmock/gmock.h>

#include <numeric>

#include "sim/load_generator.hpp"

namespace tuvalo::sim {
namespace {

// A batch's fixed costs are shared by its orders, so each loaded lane has the rate of a lane at 250,000 orders/s.
constexpr double lane_orders_per_second = 12'000;
constexpr size_t loaded_lane_count = 2;

struct Measurement {
  double received_bytes_per_order = 0;
  double stored_bytes_per_order = 0;
  Duration median_finality_delay{};
  Duration p99_finality_delay{};
  Duration max_block_gap{};
  size_t unsaved_count = 0;
};

ClusterOptions make_options(bool pushes_to_guards) {
  ClusterOptions options{.stakes_usd = {10, 9, 8, 7, 7, 6, 6, 5, 5, 5, 4, 4, 4, 3, 3, 3, 3, 2, 2, 2, 2},
                         .epoch_blocks = 10'000,
                         .snapshot_blocks = 10'000,
                         .max_body_bytes = node::ValidatorConfig().max_body_bytes};
  if (!pushes_to_guards) options.max_guard_push_orders_per_second = 0;
  for (uint64_t& stake_usd : options.stakes_usd) stake_usd *= 10'000;
  return options;
}

// The parameter: whether witnesses go to a batch's guards too, as they do by default.
class Traffic : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    cluster.start_all();
    ASSERT_TRUE(scheduler.run_until([&] { return cluster.has_caught_up(protocol::Height(10)); }, 30s));
    for (size_t index = 0; index < loaded_lane_count; ++index) generators.emplace_back(cluster, 32 + index, 20 - index);
    ASSERT_TRUE(
        scheduler.run_until([&] { return std::ranges::all_of(generators, &LoadGenerator::is_registered); }, 30s));
    scheduler.run_for(200ms);  // for the deposits
  }

  // The mean over the running validators.
  double read_metric(std::string_view name) {
    const std::string prefix = fmt::format("\ntuvalo_{} ", name);
    std::vector<double> values;
    size_t running_count = 0;
    for (const Host& host : cluster.hosts) {
      if (!host.validator) continue;
      ++running_count;
      host.validator->format_metrics(node::Audience::operator_only, [&](const std::string& text) {
        values.push_back(std::stod(text.substr(text.find(prefix) + prefix.size())));
      });
    }
    EXPECT_TRUE(scheduler.run_until([&] { return values.size() == running_count; }, 10s));
    return std::reduce(values.begin(), values.end()) / static_cast<double>(running_count);
  }

  // Calls `inject_faults` every millisecond, with the time since the load started.
  Measurement run_load(Duration duration, const std::function<void(Duration)>& inject_faults) {
    Measurement measurement;
    const double received_bytes = read_metric("peer_received_bytes_total");
    const double stored_bytes = read_metric("body_log_written_bytes_total");
    for (LoadGenerator& generator : generators) generator.set_rate(lane_orders_per_second);
    Duration gap{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      const protocol::Height height = cluster.checker.get_executed_height();
      inject_faults(elapsed);
      scheduler.run_for(1ms);
      measurement.max_block_gap = std::max(measurement.max_block_gap, gap += 1ms);
      if (cluster.checker.get_executed_height() > height) gap = {};
    }
    for (LoadGenerator& generator : generators) generator.set_rate(0);
    const auto is_resolved = [](const LoadGenerator& generator) { return generator.get_unresolved_count() == 0; };
    EXPECT_TRUE(scheduler.run_until([&] { return std::ranges::all_of(generators, is_resolved); }, 30s));
    EXPECT_EQ(cluster.checker.get_violation(), "");

    std::vector<Duration> delays;
    for (const LoadGenerator& generator : generators) {
      for (const LoadRecord& record : generator.get_records()) {
        delays.push_back(record.finality_delay.value_or(1h));
        measurement.unsaved_count += record.finality_delay ? 0 : 1;
      }
    }
    std::ranges::sort(delays);
    const auto order_count = static_cast<double>(delays.size());
    measurement.received_bytes_per_order = (read_metric("peer_received_bytes_total") - received_bytes) / order_count;
    measurement.stored_bytes_per_order = (read_metric("body_log_written_bytes_total") - stored_bytes) / order_count;
    measurement.median_finality_delay = delays[delays.size() / 2];
    measurement.p99_finality_delay = delays[delays.size() * 99 / 100];
    fmt::print("bytes per order: {:.1f} received, {:.1f} stored; finality p50 {:.1f} ms, p99 {:.1f} ms; gap {} ms\n",
               measurement.received_bytes_per_order, measurement.stored_bytes_per_order,
               measurement.median_finality_delay / 1.0ms, measurement.p99_finality_delay / 1.0ms,
               measurement.max_block_gap / 1ms);
    return measurement;
  }

  Cluster cluster{make_options(GetParam())};
  Scheduler& scheduler = cluster.scheduler;
  std::deque<LoadGenerator> generators;
};

INSTANTIATE_TEST_SUITE_P(, Traffic, testing::Bool(),
                         [](const auto& test) { return test.param ? "guards" : "checkers"; });

TEST_P(Traffic, AValidatorReceivesAndStoresFewBytesPerOrder) {
  const double max_bytes_per_order = GetParam() ? 330 : 250;
  const Measurement measurement = run_load(1s, [](Duration) {});
  EXPECT_LE(measurement.received_bytes_per_order, max_bytes_per_order);
  EXPECT_LE(measurement.stored_bytes_per_order, max_bytes_per_order);
  EXPECT_LT(measurement.p99_finality_delay, 75ms);
  EXPECT_EQ(measurement.unsaved_count, 0);
}

TEST_P(Traffic, FinalityStaysUnder100MsWhileSomeHostStallsInEveryBlock) {
  const Measurement measurement = run_load(2s, [&](Duration) {
    if (scheduler.draw(25) > 0) return;
    cluster.hosts[scheduler.draw(cluster.hosts.size())].conditions.paused_until =
        scheduler.get_now() + scheduler.draw(10ms, 20ms);
  });
  EXPECT_LT(measurement.p99_finality_delay, 100ms);
  EXPECT_EQ(measurement.unsaved_count, 0);
}

TEST_P(Traffic, PowerLossOf29PercentOfStakeCausesNoLongGap) {
  const Measurement measurement = run_load(1s, [&](Duration elapsed) {
    if (elapsed != 300ms) return;
    for (const HostId host : {1, 3, 10, 11, 13, 20}) cluster.cut_power(cluster.hosts[host]);
  });
  EXPECT_LE(measurement.max_block_gap, 120ms);
  EXPECT_EQ(measurement.unsaved_count, 0);
}

}  // namespace
}  // namespace tuvalo::sim
