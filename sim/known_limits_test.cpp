// Open bugs at the limits of links and processors. Every time is virtual.
#include <gtest/gtest-spi.h>

#include "sim/cluster_testing.hpp"
#include "sim/load_generator.hpp"
#include "sim/processor_time.hpp"

namespace tuvalo::sim {
namespace {

class KnownLimitsTest : public ClusterTest {
 protected:
  void start_validators(size_t validator_count) {
    start({.stakes_usd = std::vector<uint64_t>(validator_count, 10'000),
           .epoch_blocks = 10'000,
           .snapshot_blocks = 10'000});
    for (Trader& trader : traders) trader.stop_trading();
  }

  LoadGenerator& add_generator(protocol::ValidatorIndex lane) {
    LoadGenerator& generator = generators.emplace_back(*cluster, first_generator_host + generators.size(), lane);
    EXPECT_TRUE(wait_until([&] { return generator.is_registered(); }));
    return generator;
  }

  void set_rates(double orders_per_second) {
    for (LoadGenerator& generator : generators) generator.set_rate(orders_per_second);
  }

  void resolve_orders() {
    set_rates(0);
    EXPECT_TRUE(wait_until([&] { return std::ranges::none_of(generators, &LoadGenerator::get_unresolved_count); }));
    EXPECT_EQ(cluster->checker.get_violation(), "");
  }

  size_t count_orders(const std::function<bool(const LoadRecord&)>& is_counted) const {
    size_t order_count = 0;
    for (const LoadGenerator& generator : generators)
      order_count += std::ranges::count_if(generator.get_records(), is_counted);
    return order_count;
  }

  Instant get_now() const { return cluster->scheduler.get_now(); }

  static constexpr HostId first_generator_host = 40;
  std::deque<LoadGenerator> generators;
};

TEST_F(KnownLimitsTest, KnownIssueK57ALongerPathWithJitterCausesRefusals) {
  constexpr HostId distant_host = 3;
  start_validators(4);
  add_generator(0).enable_bundles(4);
  add_generator(1).enable_bundles(4);
  const auto run_with_jitter = [&](Duration duration) {
    for (const Instant end_time = get_now() + duration; get_now() < end_time; run_for(20ms))
      cluster->fabric.edit_conditions(distant_host).extra_delay = 150ms + cluster->scheduler.draw(0ms, 60ms);
  };
  set_rates(1'500);
  run_with_jitter(2s);
  cluster->kill(get_host(2));
  run_with_jitter(5s);
  const Instant start_time = get_now();
  run_with_jitter(2s);
  resolve_orders();
  const size_t refused_count =
      count_orders([&](const LoadRecord& record) { return record.is_refused && record.send_time >= start_time; });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count, 0) << "K57: refused 5 s after the path grew", "K57: ");
}

TEST_F(KnownLimitsTest, KnownIssueK40StarvedLeadersCostMoreThanOneSlotEach) {
  start_validators(10);
  for (const Host& host : cluster->hosts) cluster->fabric.edit_conditions(host.id).extra_delay = 12'500us;
  // One slot for each starved leader, the block's own slot, and one of tolerance.
  constexpr uint64_t allowed_gap_ms = 250;
  run_for(1s);
  protocol::Round round(1);
  const auto find_max_gap_ms = [&] {
    uint64_t max_gap_ms = 0;
    for (protocol::BlockPtr previous; !previous || previous->height < cluster->checker.get_finalized_height();
         ++round) {
      const protocol::BlockPtr block = cluster->checker.find_block(get_epoch(), round);
      if (!block) continue;
      if (previous) max_gap_ms = std::max(max_gap_ms, block->time_ms - previous->time_ms);
      previous = block;
    }
    return max_gap_ms;
  };
  find_max_gap_ms();
  uint64_t max_gap_ms = 0;
  for (HostId first_host = 0; first_host < 8 && max_gap_ms <= allowed_gap_ms; ++first_host) {
    run_for(300ms);
    for (int pause_index = 0; pause_index < 16; ++pause_index) {
      for (HostId host = first_host; host < first_host + 3; ++host)
        get_host(host).conditions.paused_until = get_now() + 120ms;
      run_for(125ms);
    }
    EXPECT_TRUE(wait_until_all_vote());
    max_gap_ms = find_max_gap_ms();
  }
  EXPECT_EQ(cluster->checker.get_violation(), "");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_gap_ms, allowed_gap_ms) << "K40: blocks stopped", "K40: ");
}

// A process that waits for a processor is a pause on a validator, and a delay on a client's links.
TEST_F(KnownLimitsTest, KnownIssueK43StarvedProcessesDropOrdersThatWereNotRefused) {
  constexpr size_t validator_count = 4;
  start_validators(validator_count);
  for (protocol::ValidatorIndex lane = 0; lane < validator_count; ++lane) add_generator(lane).enable_bundles(4);
  set_rates(200);
  for (const Instant end_time = get_now() + 4s; get_now() < end_time;) {
    for (HostId host = first_generator_host; host < first_generator_host + generators.size(); ++host)
      cluster->fabric.edit_conditions(host).extra_delay = cluster->scheduler.draw(0ms, 400ms);
    const Duration pause = cluster->scheduler.draw(1ms, 100ms);
    get_host(cluster->scheduler.draw(validator_count)).conditions.paused_until = get_now() + pause;
    run_for(pause + 10ms);
  }
  resolve_orders();
  const size_t dropped_count =
      count_orders([](const LoadRecord& record) { return !record.is_refused && !record.finality_delay; });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(dropped_count, 0) << "K43: dropped without a refusal", "K43: ");
}

TEST_F(KnownLimitsTest, KnownIssueK53OneTakersCostlyOrdersDelayABystander) {
  start_validators(4);
  ProcessorTime processor_time(cluster->scheduler);
  LoadGenerator& taker = add_generator(0);
  LoadGenerator& bystander = add_generator(1);
  processor_time.extra_execution_durations[taker.get_signer()] = 100ms;
  taker.set_rate(20);
  bystander.set_rate(10);
  run_for(5s);
  resolve_orders();
  const auto failed_count = std::ranges::count_if(
      bystander.get_records(), [](const LoadRecord& record) { return record.finality_delay.value_or(1h) > 1s; });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed_count, 0) << "K53: not saved within 1 s", "K53: ");
}

}  // namespace
}  // namespace tuvalo::sim
