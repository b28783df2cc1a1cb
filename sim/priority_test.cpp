// A sequenced order executes in no later block than an order that is sent after it was reported as sequenced.
#include "sim/cluster_testing.hpp"
#include "sim/load_generator.hpp"

namespace tuvalo::sim {
namespace {

using PriorityTest = ClusterTest;

TEST_F(PriorityTest, HoldsUnderLoadWhileOneLeaderLacksTheOrders) {
  constexpr HostId unreachable_host = 2;
  start({.stakes_usd = std::vector<uint64_t>(7, 10'000), .epoch_blocks = 10'000});
  LoadGenerator direct_maker(*cluster, 40, 0);
  LoadGenerator light_maker(*cluster, 41, 0);
  LoadGenerator taker(*cluster, 42, unreachable_host);
  const std::array generators{&direct_maker, &light_maker, &taker};
  ASSERT_TRUE(wait_until([&] { return std::ranges::all_of(generators, &LoadGenerator::is_registered); }));
  for (const HostId host : {0, 40}) cluster->fabric.cut_link(host, unreachable_host);
  direct_maker.set_rate(200);
  light_maker.set_rate(17);
  taker.set_rate(2'000);
  run_for(4s);
  for (LoadGenerator* generator : generators) generator->set_rate(0);
  ASSERT_TRUE(wait_until([&] { return std::ranges::none_of(generators, &LoadGenerator::get_unresolved_count); }));

  for (const LoadGenerator* maker : {&direct_maker, &light_maker}) {
    size_t promised_count = 0;
    size_t overtaken_count = 0;
    for (const LoadRecord& promised : maker->get_records()) {
      if (!cluster->checker.find_block(protocol::Epoch(1), promised.sequenced_round)) continue;
      ++promised_count;
      overtaken_count += std::ranges::any_of(taker.get_records(), [&](const LoadRecord& later) {
        return later.send_time - promised.send_time > promised.sequencing_delay && later.finality_delay &&
               later.saved_height < promised.saved_height;
      });
    }
    EXPECT_GT(promised_count, maker->get_records().size() * 3 / 4);
    EXPECT_EQ(overtaken_count, 0) << "of " << promised_count;
  }
}

// Leaders that were down or abstained return after each halt. See journal/bugs/c84-open-round-moves-back.md.
TEST_F(PriorityTest, HoldsWhenLeadersReturnFromAHalt) {
  start({.stakes_usd = std::vector<uint64_t>(7, 10'000), .epoch_blocks = 10'000, .max_network_delay = 20ms});
  std::deque<LoadGenerator> generators;
  for (HostId host = 0; host < 4; ++host) generators.emplace_back(*cluster, 40 + host, 2 * host);
  ASSERT_TRUE(wait_until([&] { return std::ranges::all_of(generators, &LoadGenerator::is_registered); }));
  for (LoadGenerator& generator : generators) generator.set_rate(100);
  for (HostId first_host = 0; first_host < 14; ++first_host) {
    for (const HostId offset : {0, 1, 3})
      get_host((first_host + offset) % 7).conditions.paused_until = cluster->scheduler.get_now() + 1300ms;
    run_for(2500ms);
  }
  for (LoadGenerator& generator : generators) generator.set_rate(0);
  ASSERT_TRUE(wait_until([&] { return std::ranges::none_of(generators, &LoadGenerator::get_unresolved_count); }));

  std::vector<LoadRecord> records;
  for (const LoadGenerator& generator : generators) std::ranges::copy(generator.get_records(), back_inserter(records));
  size_t sequenced_count = 0;
  size_t overtaken_count = 0;
  for (const LoadRecord& order : records) {
    if (!order.finality_delay || !cluster->checker.find_block(protocol::Epoch(1), order.sequenced_round)) continue;
    ++sequenced_count;
    overtaken_count += std::ranges::any_of(records, [&](const LoadRecord& later) {
      return later.send_time - order.send_time > order.sequencing_delay && later.finality_delay &&
             later.saved_height < order.saved_height;
    });
  }
  EXPECT_GT(sequenced_count, 1'000);
  EXPECT_EQ(overtaken_count, 0) << "of " << sequenced_count;
}

// Short pauses queue a leader's tasks, so a batch of its own lane can arrive directly before it builds its block. See
// journal/bugs/c82-newest-batch-executes-first.md.
TEST_F(PriorityTest, ALeadersNewestBatchDoesNotPrecedeSequencedOrdersOfItsBlock) {
  constexpr Duration tie_duration = 500us;
  start({.epoch_blocks = 10'000});
  std::deque<LoadGenerator> generators;
  for (const Host& host : cluster->hosts) generators.emplace_back(*cluster, 40 + host.id, host.validator_index);
  ASSERT_TRUE(wait_until([&] { return std::ranges::all_of(generators, &LoadGenerator::is_registered); }));
  for (LoadGenerator& generator : generators) generator.set_rate(1'000);
  for (int pause_index = 0; pause_index < 4'000; ++pause_index) {
    for (Host& host : cluster->hosts) host.conditions.paused_until = cluster->scheduler.get_now() + 1ms;
    run_for(2ms);
  }
  for (LoadGenerator& generator : generators) generator.set_rate(0);
  ASSERT_TRUE(wait_until([&] { return std::ranges::none_of(generators, &LoadGenerator::get_unresolved_count); }));

  std::vector<LoadRecord> records;
  for (const LoadGenerator& generator : generators) std::ranges::copy(generator.get_records(), back_inserter(records));
  size_t sequenced_count = 0;
  size_t overtaken_count = 0;
  // A cancel does not wait for its stream.
  for (const LoadRecord& cancel : records) {
    if (!cancel.is_cancel || !cluster->checker.find_block(protocol::Epoch(1), cancel.sequenced_round)) continue;
    ++sequenced_count;
    overtaken_count += std::ranges::any_of(records, [&](const LoadRecord& later) {
      return later.send_time - cancel.send_time - tie_duration > cancel.sequencing_delay && later.finality_delay &&
             std::tie(later.saved_height, later.saved_position) < std::tie(cancel.saved_height, cancel.saved_position);
    });
  }
  EXPECT_GT(sequenced_count, records.size() / 5);
  EXPECT_EQ(overtaken_count, 0) << "of " << sequenced_count;
}

}  // namespace
}  // namespace tuvalo::sim
