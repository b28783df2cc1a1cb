// A trader whose validator's disk stalls loses no order.
#include "sim/cluster_testing.hpp"
#include "sim/load_generator.hpp"

namespace tuvalo::sim {
namespace {

using StalledDiskTest = ClusterTest;

TEST_F(StalledDiskTest, DirectAndLightClientsMoveBeforeAnOrderExpires) {
  start({.stakes_usd = std::vector<uint64_t>(7, 10'000), .epoch_blocks = 10'000});
  LoadGenerator direct_trader(*cluster, 40, 0);
  LoadGenerator light_trader(*cluster, 41, 0);
  const std::array generators{&direct_trader, &light_trader};
  ASSERT_TRUE(wait_until([&] { return std::ranges::all_of(generators, &LoadGenerator::is_registered); }));
  direct_trader.set_rate(500);
  light_trader.set_rate(17);
  run_for(1s);
  get_host(0).conditions.disk_latency = 10s;
  run_for(3s);
  for (LoadGenerator* generator : generators) generator->set_rate(0);
  ASSERT_TRUE(wait_until([&] { return std::ranges::none_of(generators, &LoadGenerator::get_unresolved_count); }));

  for (const LoadGenerator* generator : generators) {
    const std::vector<LoadRecord>& records = generator->get_records();
    EXPECT_EQ(std::ranges::count(records, std::optional<Duration>(), &LoadRecord::finality_delay), 0)
        << "of " << records.size();
    const Duration max_delay = std::ranges::max(records, {}, &LoadRecord::finality_delay).finality_delay.value();
    EXPECT_LT(max_delay / 1ms, 700);
    fmt::print("longest wait for finality: {} ms\n", max_delay / 1ms);
  }
}

// C64: see journal/bugs/c64-only-reachable-validator-lags.md.
TEST_F(StalledDiskTest, LaggingValidatorKeepsTheDirectClientThatReachesNoOther) {
  constexpr HostId connected_host = 40;
  constexpr HostId restricted_host = 41;
  start({.stakes_usd = std::vector<uint64_t>(7, 10'000), .epoch_blocks = 10'000});
  for (HostId validator = 1; validator < cluster->hosts.size(); ++validator)
    cluster->fabric.cut_link(restricted_host, validator);
  LoadGenerator connected_trader(*cluster, connected_host, 0);
  LoadGenerator restricted_trader(*cluster, restricted_host, 0);
  const std::array generators{&connected_trader, &restricted_trader};
  ASSERT_TRUE(wait_until([&] { return std::ranges::all_of(generators, &LoadGenerator::is_registered); }));
  for (LoadGenerator* generator : generators) generator->set_rate(200);
  run_for(2s);
  std::set<HostId> disconnected_hosts;
  cluster->fabric.edit_conditions(0).filter = [&](HostId receiver, uint16_t /*server_port*/, net::SharedFrame frame) {
    if (receiver >= connected_host &&
        std::holds_alternative<protocol::Disconnect>(decode<protocol::ValidatorMessage>(*frame).value()))
      disconnected_hosts.insert(receiver);
    return frame;
  };
  get_host(0).conditions.disk_latency = 200ms;
  run_for(3s);
  for (LoadGenerator* generator : generators) generator->set_rate(0);
  ASSERT_TRUE(wait_until([&] { return std::ranges::none_of(generators, &LoadGenerator::get_unresolved_count); }));

  EXPECT_THAT(disconnected_hosts, testing::ElementsAre(connected_host));
  // With no other source of heights, a few expiries are estimated too low.
  const std::vector<LoadRecord>& records = restricted_trader.get_records();
  const auto saved_count =
      std::ranges::count_if(records, [](auto& record) { return record.finality_delay.has_value(); });
  EXPECT_GT(saved_count, 0.99 * records.size());
}

// C65: see journal/bugs/c65-late-outcomes-keep-a-refusing-validator.md.
TEST_F(StalledDiskTest, LightClientLeavesARefusingValidatorWhoseOutcomesStillArrive) {
  start({.stakes_usd = std::vector<uint64_t>(7, 10'000), .epoch_blocks = 10'000});
  LoadGenerator light_trader(*cluster, 40, 0);
  ASSERT_TRUE(wait_until([&] { return light_trader.is_registered(); }));
  light_trader.set_rate(15);
  run_for(1s);
  get_host(0).conditions.compute_latency = 150ms;
  run_for(7s);
  light_trader.set_rate(0);
  ASSERT_TRUE(wait_until([&] { return light_trader.get_unresolved_count() == 0; }));

  Duration max_streak{};
  std::optional<Instant> streak_start_time;
  for (const LoadRecord& record : light_trader.get_records()) {
    streak_start_time = record.is_refused ? std::optional(streak_start_time.value_or(record.send_time)) : std::nullopt;
    if (streak_start_time) max_streak = std::max(max_streak, record.send_time - *streak_start_time);
  }
  // In virtual time. docs/sdk.md promises a move after 1 s of refusals. The age of the results can cause it sooner.
  EXPECT_GT(max_streak / 1ms, 0);
  EXPECT_LT(max_streak / 1ms, 1200);
  EXPECT_LT(light_trader.get_records().back().finality_delay.value_or(1h) / 1ms, 200);
}

}  // namespace
}  // namespace tuvalo::sim
