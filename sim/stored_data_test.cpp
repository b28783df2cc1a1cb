// Directed scenarios on whole validators: what was stored survives damage, changes of the set and forks.
#include "sim/cluster_testing.hpp"
#include "sim/operators.hpp"
#include "storage/damage_testing.hpp"

namespace tuvalo::sim {
namespace {

using protocol::Height;

class StoredData : public ClusterTest {
 protected:
  node::ValidatorStatus get_status(HostId host) { return get_host(host).validator->get_status(); }

  bool has_all_history(HostId host, Height last_height) {
    const ledger::HistoryStatus history = get_status(host).history;
    if (history.is_backfilling || history.missing_block_count > 0) return false;
    const storage::ResultStore& store = get_host(host).validator->get_result_store();
    for (Height height(1); height <= last_height; ++height) {
      if (!store.get_block(height) || !store.get_certificate(height) || !store.get_outputs(height) ||
          !store.get_updates(height))
        return false;
    }
    return store.get_epoch_proof(protocol::Epoch(1)).has_value();
  }

  execution::DepositQueueStatus send_deposits(HostId host, std::vector<protocol::Deposit> deposits) {
    std::optional<execution::DepositQueueStatus> reply;
    get_host(host).validator->apply_deposit_request({std::move(deposits)},
                                                    [&](const auto& status) { reply = status.value(); });
    EXPECT_TRUE(wait_until([&] { return reply.has_value(); }));
    return reply.value_or(execution::DepositQueueStatus());
  }

  static protocol::Deposit make_deposit(uint64_t id, int64_t amount) {
    return {id, protocol::DepositTarget::insurance_fund, {}, protocol::Money(amount)};
  }
};

TEST_F(StoredData, HistoryComesFromAValidatorThatLeftEpochsAgo) {
  start({.stakes_usd = {10'000, 10'000, 10'000, 10'000, 10'000}});
  Operators operators(*cluster);
  operators.enqueue(4, protocol::Leave{});
  ASSERT_TRUE(wait_until([&] { return !cluster->is_member(get_host(4)); }));
  ASSERT_TRUE(wait_for_epochs(2));
  for (const HostId host : {0, 1, 2, 3}) {
    storage::flip_bit(*get_host(host).disk, "/data/results/outputs/000000000000.heights", 64);
    ASSERT_FALSE(get_host(host).validator->get_result_store().get_outputs(Height(1)));
  }
  EXPECT_TRUE(wait_until([&] { return has_all_history(0, Height(1)); }));
  expect_clean_history();
}

TEST_F(StoredData, ValidatorThatWasDownWhenItLeftFetchesItsLastEpoch) {
  start({.stakes_usd = {10'000, 10'000, 10'000, 10'000, 10'000}, .max_body_bytes = 64 << 20});
  Operators operators(*cluster);
  operators.enqueue(4, protocol::Leave{});
  bool is_departure_pending = false;
  ASSERT_TRUE(wait_until([&] {
    get_host(4).validator->read_state([&](const execution::State* state) {
      const auto pending = state->get_pending_epoch();
      if (pending && pending->validators.size() == 4) is_departure_pending = true;
    });
    run_for(20ms);
    return is_departure_pending;
  }));
  cluster->kill(get_host(4));
  ASSERT_TRUE(wait_until([&] { return !cluster->is_member(get_host(4)); }));
  const Height last_height = cluster->checker.get_finalized_height();
  run_for(2s);
  cluster->start(get_host(4));
  EXPECT_TRUE(wait_until([&] { return get_status(4).finalized_height >= last_height; }));
  expect_clean_history();
  EXPECT_EQ(get_status(4).finalized_height, last_height);
}

TEST_F(StoredData, DepositConflictSurvivesARestart) {
  start();
  for (const HostId host : {3, 0, 1, 2}) send_deposits(host, {make_deposit(1000, host == 3 ? 9 : 1)});
  run_for(5s);
  ASSERT_THAT(send_deposits(3, {make_deposit(1001, 1)}).conflicting_ids, testing::ElementsAre(1000));
  cluster->cut_power(get_host(3));
  cluster->start_all();
  ASSERT_TRUE(wait_until_all_vote());
  run_for(1s);
  EXPECT_THAT(send_deposits(3, {}).conflicting_ids, testing::ElementsAre(1000));
}

TEST_F(StoredData, PricesAndDepositsContinueInAPartialPartition) {
  start({.epoch_blocks = 10'000});
  cluster->kill(get_host(1));
  cluster->fabric.cut_link(0, 2);
  cluster->fabric.cut_link(2, 0);
  run_for(15s);
  for (const HostId host : {0, 2, 3}) send_deposits(host, {make_deposit(1000, 1)});
  const auto read_price_time_ms = [&] {
    std::optional<uint64_t> time_ms;
    get_host(3).validator->read_state(
        [&](const execution::State* state) { time_ms = state->get_markets().at(0).status.oracle_time_ms; });
    EXPECT_TRUE(wait_until([&] { return time_ms.has_value(); }));
    return time_ms;
  };
  const auto price_time_ms = read_price_time_ms();
  const Height height = get_status(3).finalized_height;
  run_for(15s);
  ASSERT_GT(get_status(3).finalized_height, height + 10);
  EXPECT_GT(read_price_time_ms(), price_time_ms);
  EXPECT_EQ(send_deposits(3, {}).queued_count, 0);
}

// The parameter is whether the sync ports are blocked.
class SilentPeers : public StoredData, public testing::WithParamInterface<bool> {};

TEST_P(SilentPeers, AreNotTrustedUntilTheyAnswerTheForkCheck) {
  start({.epoch_blocks = 10'000});
  const auto are_replies_lost = std::make_shared<bool>(true);
  for (Host& host : cluster->hosts) {
    cluster->fabric.edit_conditions(host.id).filter = [are_replies_lost, is_sync_blocked = GetParam()](
                                                          HostId, uint16_t server_port,
                                                          const net::SharedFrame& frame) -> net::SharedFrame {
      if (is_sync_blocked && server_port == sync_port) return nullptr;
      const bool is_reply = holds_message<catch_up::Message, catch_up::ForkCheckReply>(*frame, server_port);
      return is_reply && *are_replies_lost ? nullptr : frame;
    };
    cluster->kill(host);
  }
  const Height height = cluster->checker.get_finalized_height();
  const auto has_resumed = [&] { return cluster->checker.get_finalized_height() > height + 10; };
  cluster->start_all();
  EXPECT_FALSE(wait_until(has_resumed));
  *are_replies_lost = false;
  EXPECT_TRUE(wait_until(has_resumed));
}

INSTANTIATE_TEST_SUITE_P(StoredData, SilentPeers, testing::Bool());

// The parameter is a file, or a directory whose files are all damaged.
class DamagedFile : public StoredData, public testing::WithParamInterface<std::string> {};

TEST_P(DamagedFile, IsRepaired) {
  start();
  run_for(2s);
  Host& host = get_host(3);
  size_t queued_count = 0;
  for (const storage::Damage damage : storage::all_damage_kinds) {
    SCOPED_TRACE(get_name(damage));
    const auto older_disk = host.disk->copy_disk();
    send_deposits(3, {make_deposit(1000 + ++queued_count, 1)});
    run_for(2s);
    const Height last_height = get_status(3).finalized_height;
    cluster->kill(host);
    size_t damaged_count = 0;
    for (const storage::Path& path : host.disk->get_paths()) {
      if (path != "/data/" + GetParam() && path.parent_path() != "/data/" + GetParam()) continue;
      storage::damage_file(*host.disk, path, damage, older_disk->read_file(path).value_or(Bytes()));
      ++damaged_count;
    }
    ASSERT_GT(damaged_count, 0);
    cluster->start(host);
    ASSERT_TRUE(wait_until_all_vote());
    run_for(3s);
    ASSERT_TRUE(wait_until([&] {
      run_for(100ms);
      return has_all_history(3, last_height);
    }));
    EXPECT_EQ(send_deposits(3, {}).queued_count, queued_count);
  }
  expect_clean_history();
}

INSTANTIATE_TEST_SUITE_P(StoredData, DamagedFile,
                         testing::Values("safety", "signed-results", "fetched-blocks", "deposits", "deposits-copy",
                                         "snapshot-hashes", "snapshot-votes", "bodies", "results/manifest",
                                         "results/blocks", "results/certificates", "results/outputs", "results/updates",
                                         "results/epochs", "secrets", "snapshots"));

class ForkedChain : public StoredData {
 protected:
  static constexpr Height copy_height{65};
  std::unique_ptr<storage::MemoryFileSystem> old_disk;  // of validator 0 at that height

  bool wait_for_height(HostId host, Height height) {
    return wait_until([&] { return get_host(host).validator && get_status(host).finalized_height >= height; });
  }

  // Validator 0 is killed `branch_blocks` after `copy_height`. The others go on from their disks of that height.
  void fork_chain(uint64_t branch_blocks, uint64_t epoch_blocks) {
    cluster.emplace(ClusterOptions{.epoch_blocks = epoch_blocks, .snapshot_blocks = 200}).start_all();
    ASSERT_TRUE(wait_for_height(0, copy_height));
    std::map<HostId, std::unique_ptr<storage::MemoryFileSystem>> old_disks;
    for (const HostId peer : {1, 2, 3}) old_disks[peer] = get_host(peer).disk->copy_disk();
    old_disk = get_host(0).disk->copy_disk();
    ASSERT_TRUE(wait_for_height(0, copy_height + branch_blocks));
    cluster->kill(get_host(0));
    for (auto& [peer, disk] : old_disks) cluster->replace_disk(get_host(peer), std::move(disk));
    for (const HostId peer : {1, 2, 3}) cluster->start(get_host(peer));
    ASSERT_TRUE(wait_for_height(1, copy_height + 30));
  }

  bool wait_for_evidence() {
    return wait_until([&] { return get_host(0).disk->read_file("/data/fork-evidence").has_value(); });
  }
};

TEST_F(ForkedChain, APowerLossDoesNotHideAForkOfOneBlock) {
  ASSERT_NO_FATAL_FAILURE(fork_chain(1, 10'000));
  ASSERT_THAT(cluster->checker.get_violation(), testing::HasSubstr("66"));
  // The power loss takes the last certificate, which is not synced.
  for (const storage::Path& path : old_disk->get_paths()) {
    if (path.parent_path() != "/data/results/certificates") continue;
    ASSERT_TRUE(get_host(0).disk->replace_file(path, old_disk->read_file(path).value()));
  }
  cluster->start(get_host(0));
  EXPECT_TRUE(wait_for_evidence());
}

// The parameters are the length of the branch that validator 0 holds, the length of an epoch, and whether
// the sync ports are blocked when it returns.
class Fork : public ForkedChain, public testing::WithParamInterface<std::tuple<uint64_t, uint64_t, bool>> {};

TEST_P(Fork, StopsOnlyTheReturningValidator) {
  const auto [branch_blocks, epoch_blocks, is_sync_port_blocked] = GetParam();
  ASSERT_NO_FATAL_FAILURE(fork_chain(branch_blocks, epoch_blocks));
  const auto set_sync_ports_blocked = [&](bool is_blocked) {
    for (const Host& host : cluster->hosts) {
      cluster->fabric.edit_conditions(host.id).filter = [is_blocked](HostId, uint16_t server_port,
                                                                     const net::SharedFrame& frame) {
        return is_blocked && server_port == sync_port ? nullptr : frame;
      };
    }
  };
  set_sync_ports_blocked(is_sync_port_blocked);
  cluster->start(get_host(0));
  ASSERT_TRUE(wait_for_evidence());
  set_sync_ports_blocked(false);
  run_for(2s);
  empty_disk(0);
  for (Host& host : cluster->hosts) cluster->kill(host);
  cluster->start_all();
  for (const Host& host : cluster->hosts) EXPECT_TRUE(wait_for_height(host.id, copy_height + 250));
}

INSTANTIATE_TEST_SUITE_P(StoredData, Fork,
                         testing::Values(std::tuple(6, 10'000, false), std::tuple(120, 10'000, false),
                                         std::tuple(200, 50, false), std::tuple(120, 10'000, true)));

}  // namespace
}  // namespace tuvalo::sim
