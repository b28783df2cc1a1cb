// The gateway under the faults of its host, checked against the record of the chain. --gtest_random_seed with
// --gtest_shuffle runs other seeds.
#include "sim/cluster_testing.hpp"
#include "sim/gateway_bot.hpp"

namespace tuvalo::sim {
namespace {

constexpr HostId owner_host = 34;
constexpr gateway::RowLimits small_row_limits{
    .retained_count = 4, .min_batch_count = 8, .max_batch_count = 20, .page_count = 3};

enum class Fault : uint8_t { clean_stop, kill, power_loss, long_outage, restored_backup, lost_disk };

class GatewaySimulation : public ClusterTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void start_gateway() {
    const uint64_t seed = GetParam() + (GTEST_FLAG_GET(shuffle) ? 100 * GTEST_FLAG_GET(random_seed) : 0);
    start({.seed = seed, .epoch_blocks = 300});
    // It registers the account, and places a few orders that the gateway knows only from the chain.
    Trader& owner = traders.emplace_back(*cluster, owner_host);
    ASSERT_TRUE(wait_until([&] { return owner.get_saved_count() > 0; }));
    owner.stop_trading();
    const auto keys = crypto::TraderKeys::from_seed(crypto::hash_encoded("sim/trader", owner_host));
    host.emplace(*cluster, owner_host + 1, keys, small_row_limits).start();
    bot.emplace(*cluster, *host, keys.get_account_id());
    run_for(1s);
  }

  // Validators prune by files of 4,096 heights, so this removes their files. They replay the blocks since their last
  // snapshot, which the other traders still need.
  void prune_updates() {
    run_for(6s);
    const uint64_t snapshot_blocks = ClusterOptions().snapshot_blocks;
    ASSERT_TRUE(wait_until(
        [&] { return cluster->checker.get_finalized_height().value % snapshot_blocks == snapshot_blocks / 2; }));
    for (Host& validator : cluster->hosts) {
      cluster->kill(validator);
      for (const storage::Path& path : validator.disk->get_paths()) {
        if (path.parent_path().filename() != "updates") continue;
        ASSERT_TRUE(validator.disk->remove_file(path));
      }
    }
    cluster->start_all();
    ASSERT_TRUE(wait_until_all_vote());
  }

  void inject_fault(Fault fault) {
    Scheduler& scheduler = cluster->scheduler;
    if (fault == Fault::restored_backup || scheduler.draw_chance(30)) backups.push_back(host->disk.copy());
    host->conditions.disk_latency = scheduler.draw_chance(50) ? 500us : 50ms;
    host->is_observer_reachable = scheduler.draw_chance(70);
    bot->trade_for(scheduler.draw(100ms, 4s));
    if (fault == Fault::clean_stop) host->stop_cleanly();
    fault == Fault::kill ? host->kill() : host->cut_power();
    if (fault == Fault::restored_backup) host->disk = backups[scheduler.draw(backups.size())].copy();
    if (fault == Fault::lost_disk) host->disk = {};
    fault == Fault::long_outage ? prune_updates() : run_for(scheduler.draw(1ms, 500ms));
    host->start();
    if (fault != Fault::long_outage) return;
    // The client asks every validator for the updates, for some seconds, before it reports the gap.
    host->is_observer_reachable = false;
    bot->trade_for(scheduler.draw(6s, 9s));
  }

  void run_faults(const std::vector<Fault>& faults, bool has_missed_updates) {
    for (int count = 0; count < 8; ++count) inject_fault(faults[cluster->scheduler.draw(faults.size())]);
    host->is_observer_reachable = true;
    bot->trade_for(5s);
    for (Trader& trader : traders) trader.stop_trading();
    run_for(12s);
    bot->check_answers();
    bot->check_lists(has_missed_updates);
    EXPECT_EQ(cluster->checker.get_violation(), "");
    EXPECT_GT(bot->get_accepted_count(), 50);
    EXPECT_GT(bot->get_trade_count(), 20);
    const gateway::OrderStore& store = host->get_store();
    EXPECT_EQ(store.get_actions().get_action_count(), 0);
    EXPECT_LT(store.get_trades().size(), small_row_limits.retained_count + small_row_limits.min_batch_count);
  }

  std::optional<GatewayHost> host;
  std::optional<GatewayBot> bot;
  std::vector<GatewayDisk> backups;
};

TEST_P(GatewaySimulation, KeepsEveryOrderThroughKillsPowerLossAndRestoredBackups) {
  start_gateway();
  run_faults({Fault::clean_stop, Fault::kill, Fault::power_loss, Fault::restored_backup}, false);
}

TEST_P(GatewaySimulation, GivesNoWrongAnswerAfterGapsInTheUpdates) {
  start_gateway();
  inject_fault(Fault::long_outage);
  run_faults({Fault::kill, Fault::long_outage, Fault::long_outage, Fault::restored_backup, Fault::lost_disk}, true);
  EXPECT_GT(host->gap_request_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GatewaySimulation, testing::Range<uint64_t>(0, 6));

class GatewayDeterminism : public GatewaySimulation {};

TEST_P(GatewayDeterminism, OneSeedGivesTheSameReplies) {
  std::set<crypto::Hash> digests;
  for (int count = 0; count < 2; ++count) {
    host.reset();
    traders.clear();
    start_gateway();
    inject_fault(Fault::power_loss);
    bot->trade_for(4s);
    digests.insert(bot->get_digest());
  }
  EXPECT_EQ(digests.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GatewayDeterminism, testing::Values(0));

}  // namespace
}  // namespace tuvalo::sim
