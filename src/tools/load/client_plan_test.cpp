#include "load/client_plan.hpp"

#include <gmock/gmock.h>

namespace tuvalo::load {
namespace {

// The last 50 of 1,000 traders are busy, and the very last sends a third of the actions.
std::vector<uint64_t> make_action_counts() {
  std::vector<uint64_t> counts(950, 1);
  counts.resize(999, 100);
  counts.push_back(3'000);
  return counts;
}

TEST(ClientPlan, BusiestTradersHaveTheirOwnOfAtLeast64ClientsWithAnyShardCount) {
  for (const uint32_t shard_count : {1, 3, 6, 20}) {
    size_t client_count = 0;
    std::vector<int> assignment_counts(1'000);
    for (uint32_t shard = 0; shard < shard_count; ++shard) {
      for (const PlannedClient& client :
           plan_clients({.shard_index = shard, .shard_count = shard_count}, make_action_counts(), 4)) {
        ++client_count;
        EXPECT_FALSE(client.is_light);
        for (const uint32_t trader : client.traders) {
          ++assignment_counts[trader];
          EXPECT_EQ(client.traders.size() == 1, trader >= 950);
        }
      }
    }
    EXPECT_GE(client_count, 64);
    EXPECT_THAT(assignment_counts, testing::Each(1));
  }
}

TEST(ClientPlan, DominantTraderHasAThreadOfItsOwn) {
  const auto clients = plan_clients({}, make_action_counts(), 4);
  EXPECT_THAT(clients[0].traders, testing::ElementsAre(999));
  EXPECT_EQ(std::ranges::count(clients, clients[0].thread_index, &PlannedClient::thread_index), 1);
}

TEST(ClientPlan, GeneratedTraderThatOneThreadCannotCarryGetsSeveralClients) {
  const auto count_clients = [](const Options& options) {
    return std::ranges::count(plan_clients(options, make_action_counts(), 4), std::vector<uint32_t>{999},
                              &PlannedClient::traders);
  };
  EXPECT_EQ(count_clients({.rate_schedule = {{0, 1'000}, {5, 200'000}}}), 3);
  EXPECT_EQ(count_clients({.rate_schedule = {{0, 200'000}}, .max_client_rate = 0}), 1);
  EXPECT_EQ(count_clients({.bursts = {{1s, 60'000, 50ms}}}), 4);
  EXPECT_EQ(count_clients({.trace_path = "trace", .rate_schedule = {{0, 200'000}}}), 1);
}

TEST(ClientPlan, WithOneClientPerTraderAllButTheBusiestAreLight) {
  const auto clients = plan_clients({.connection_count = 5'000}, make_action_counts(), 4);
  EXPECT_EQ(clients.size(), 1'000);
  EXPECT_EQ(std::ranges::count(clients, true, &PlannedClient::is_light), 950);
  EXPECT_EQ(count_threads(clients), 8);
  for (const PlannedClient& client : clients) EXPECT_EQ(client.is_light, client.thread_index >= 4);
  EXPECT_EQ(plan_clients({.connection_count = 4}, make_action_counts(), 4).size(), 4);
}

}  // namespace
}  // namespace tuvalo::load
