// The gateway under the faults of its host, checked against the record of the chain. --gtest_random_seed with
// --gtest_shuffle runs other seeds.
#include "exchange/decimal.hpp"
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
    host.emplace(*cluster, owner_host + 1, keys, row_limits).start();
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

  using Request = std::pair<std::string, net::HttpFields>;

  void expect_errors(const std::vector<Request>& requests, gateway::ErrorCode code) {
    const auto reply_count = std::make_shared<size_t>();
    for (const auto& [route_name, fields] : requests) {
      host->send_request(route_name, fields, [=, name = route_name](const GatewayResult& result) {
        EXPECT_TRUE(!result && result.error().code == code) << name << ": " << gateway::format_body(result);
        ++*reply_count;
      });
    }
    ASSERT_TRUE(wait_until([&] { return *reply_count == requests.size(); }));
  }

  gateway::RowLimits row_limits = small_row_limits;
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

class GatewayScenario : public GatewaySimulation {
 protected:
  // The order ends without a fill, and so adds one row.
  void send_order() {
    const protocol::MarketParameters& market = cluster->genesis.markets.front();
    const net::HttpFields fields{{"symbol", market.name},
                                 {"type", "LIMIT"},
                                 {"side", "BUY"},
                                 {"timeInForce", "IOC"},
                                 {"price", exchange::format_price(oracle_price - 3, market)},
                                 {"quantity", exchange::format_size(protocol::Size(1), market)}};
    host->send_request("POST /fapi/v1/order", fields, [this](const GatewayResult& result) {
      if (result) ++accepted_count;
      if (!result && result.error().code == gateway::ErrorCode::overloaded) ++overloaded_count;
    });
    run_for(25ms);
  }

  size_t accepted_count = 0;
  size_t overloaded_count = 0;
};

// As with 25,000 accounts, whose minimum shares exceed `shared_count`.
TEST_P(GatewayScenario, RowsWithinTheMinimumShareAreNoOverload) {
  row_limits.shared_count = 16;
  row_limits.min_batch_count = row_limits.max_batch_count = 48;
  start_gateway();
  host->archive_delay = 100ms;
  for (int count = 0; count < 120; ++count) send_order();
  EXPECT_GT(host->get_store().get_archived_batch_count(), 0);
  EXPECT_EQ(overloaded_count, 0);
}

TEST_P(GatewayScenario, RowsInMemoryStayBoundedWhileTheArchiveLags) {
  row_limits.shared_count = 64;
  start_gateway();
  host->archive_delay = 20s;
  for (int count = 0; count < 400; ++count) send_order();
  // The orders of a second can be without an outcome when the refusals start.
  EXPECT_LE(host->get_store().get_orders().size(), row_limits.get_overload_count() + 40);
  EXPECT_GT(accepted_count, row_limits.get_overload_count());
  EXPECT_EQ(accepted_count + overloaded_count, 400);

  host->archive_delay = {};
  ASSERT_TRUE(wait_until([&] { return host->get_store().get_longest_list_size() < row_limits.shared_count; }));
  const size_t earlier_count = accepted_count;
  send_order();
  EXPECT_TRUE(wait_until([&] { return accepted_count > earlier_count; }));
}

// The order is in the network while a gateway without its record starts and synchronizes. With a delay of 500 ms it
// no longer executes.
TEST_P(GatewayScenario, AQueryWaitsForAnOrderWhoseRecordWasLost) {
  start_gateway();
  size_t late_order_count = 0;
  for (const Duration delay : {150ms, 200ms, 250ms, 300ms, 350ms}) {
    const std::string name = fmt::format("lost-{}", delay / 1ms);
    GatewayDisk earlier_disk = host->disk.copy();
    cluster->fabric.edit_conditions(owner_host + 1).extra_delay = delay;
    bot->place_order(name);
    run_for(10ms);
    host->kill();
    cluster->fabric.edit_conditions(owner_host + 1).extra_delay = {};
    host->disk = std::move(earlier_disk);
    host->start();
    for (const Instant end_time = cluster->scheduler.get_now() + delay; cluster->scheduler.get_now() < end_time;) {
      bot->send_order_request("GET /fapi/v1/order", name);
      run_for(20ms);
    }
    bot->check_answers();
    const size_t earlier_count = bot->get_accepted_count();
    run_for(5s);
    bot->check_answers();
    late_order_count += bot->get_accepted_count() - earlier_count;
  }
  EXPECT_EQ(cluster->checker.get_violation(), "");
  EXPECT_GT(late_order_count, 0);
}

TEST_P(GatewayScenario, RowsThatTheArchiveRemovedAreNotReportedAsAbsent) {
  row_limits.max_archived_count = 10;
  start_gateway();
  bot->trade_for(1s);
  const auto& orders = host->get_store().get_orders();
  const auto ended = std::ranges::find_if(orders, [](const auto& entry) { return entry.second.has_ended(); });
  ASSERT_NE(ended, orders.end());
  const std::string order_id = std::to_string(ended->first);
  bot->trade_for(15s);
  run_for(5s);
  expect_errors({{"GET /fapi/v1/order", {{"orderId", order_id}}},
                 {"GET /fapi/v1/allOrders", {{"startTime", "1"}}},
                 {"GET /fapi/v1/userTrades", {{"fromId", "1"}}},
                 {"GET /fapi/v1/income", {{"startTime", "1"}}}},
                gateway::ErrorCode::outcome_unknown);
}

// K13. The gateway loses its validators at each stage of its first start.
TEST_P(GatewayScenario, AnAccountThatIsNotLoadedGivesNoAnswer) {
  start_gateway();
  const std::string symbol = cluster->genesis.markets.front().name;
  const net::HttpFields named{{"symbol", symbol}, {"origClientOrderId", "earlier"}};
  const std::vector<Request> requests{
      {"GET /fapi/v1/openOrders", {}},
      {"GET /fapi/v1/allOrders", {}},
      {"GET /fapi/v1/userTrades", {}},
      {"GET /fapi/v2/balance", {}},
      {"GET /fapi/v1/order", named},
      {"DELETE /fapi/v1/order", named},
      {"POST /fapi/v1/order", {{"symbol", symbol}, {"side", "BUY"}, {"type", "MARKET"}, {"quantity", "1"}}}};
  cluster->fabric.edit_conditions(owner_host + 1).extra_delay = 20ms;
  for (Duration delay = 0ms;; delay += 40ms) {
    host->kill();
    host->disk = {};
    cluster->fabric.heal_links();
    host->start();
    run_for(delay);
    for (const Host& validator : cluster->hosts) cluster->fabric.cut_link(owner_host + 1, validator.id);
    run_for(6s);
    if (host->get_store().get_delivered_height()) {
      EXPECT_GT(delay, 0ms);
      return;
    }
    ASSERT_LT(delay, 2s);
    expect_errors(requests, gateway::ErrorCode::unavailable);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, GatewayScenario, testing::Range<uint64_t>(0, 2));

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
