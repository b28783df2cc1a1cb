// Directed scenarios on whole validators. The ShippedFault tests each reproduce a fault that another chain released;
// those of consensus alone are in src/validator/consensus/recovery_test.cpp.
#include "sim/byzantine.hpp"
#include "sim/cluster_testing.hpp"
#include "sim/operators.hpp"

namespace tuvalo::sim {
namespace {

using Byzantine = ClusterTest;
using CatchUp = ClusterTest;
using Partition = ClusterTest;
using Retention = ClusterTest;
using ShippedFault = ClusterTest;
using Verification = ClusterTest;

// The epoch is long, because a lane signs its batches again once they are two epochs old.
TEST_F(Partition, LaneOfAnIsolatedValidatorResumes) {
  start({.epoch_blocks = 10'000});
  for (const Duration duration : {2s, 3s, 5s, 8s}) {
    for (const HostId peer : {0, 1, 3}) {
      cluster->fabric.cut_link(2, peer);
      cluster->fabric.cut_link(peer, 2);
    }
    run_for(duration);
    cluster->fabric.heal_links();
    ASSERT_TRUE(wait_until_all_vote());
    const protocol::LaneTips tips = cluster->checker.get_finalized_tips();
    ASSERT_TRUE(wait_until([&] { return cluster->have_lanes_advanced(tips); })) << duration / 1s;
  }
  expect_clean_history();
}

// The halts outlast consensus::lease_duration, and start at ten heights around an epoch's end.
TEST_F(Partition, BlocksResumeWithinASecondOfAHaltNearAnEpochEnd) {
  start();
  for (uint64_t step = 0; step < 30; ++step) {
    ASSERT_TRUE(wait_for_epochs(1));
    const protocol::Height halt_height = cluster->checker.get_finalized_height() + 43 + step % 10;
    ASSERT_TRUE(wait_until([&] { return cluster->checker.get_finalized_height() >= halt_height; }));
    const Duration duration = cluster->scheduler.draw(1'200ms, 2s);
    for (HostId host = 0; host < (step % 3 == 0 ? 4 : 2); ++host) {
      if (step % 3 < 2) {
        get_host(host).conditions.paused_until = cluster->scheduler.get_now() + duration;
        continue;
      }
      for (const HostId peer : {2, 3}) {
        cluster->fabric.cut_link(host, peer);
        cluster->fabric.cut_link(peer, host);
      }
    }
    run_for(duration);
    cluster->fabric.heal_links();
    const protocol::Height height = cluster->checker.get_finalized_height() + 2;
    EXPECT_TRUE(cluster->scheduler.run_until([&] { return cluster->checker.get_finalized_height() >= height; }, 1s))
        << "step " << step;
  }
  EXPECT_EQ(cluster->checker.get_slashed_count(), 0U);
  expect_clean_history();
}

TEST_F(CatchUp, PeersDoNotWaitForTheVerdictsOfAValidatorThatDoesNotVoteYet) {
  start({.epoch_blocks = 10'000});
  run_for(2s);
  cluster->kill(get_host(3));
  get_host(3).conditions.compute_latency = 1000s;
  cluster->start(get_host(3));
  run_for(5s);
  const int hedged_count = read_counter(0, "hedged_orders_total");
  run_for(10s);
  ASSERT_FALSE(get_host(3).validator->get_status().is_voting);
  EXPECT_EQ(read_counter(0, "hedged_orders_total"), hedged_count);
}

TEST_F(CatchUp, PausedValidatorIsStalledBeforeItsNextTick) {
  start();
  get_host(3).conditions.paused_until = cluster->scheduler.get_now() + 4s;
  run_for(1s);
  EXPECT_EQ(get_host(3).validator->get_status().state, protocol::ChainState::live);
  run_for(2s);
  EXPECT_EQ(get_host(3).validator->get_status().state, protocol::ChainState::stalled);
}

TEST_F(Verification, DistantValidatorChecksNothing) {
  start({.epoch_blocks = 10'000});
  cluster->fabric.edit_conditions(3).extra_delay = 100ms;
  run_for(3s);
  const int near_count = read_counter(0, "checked_orders_total");
  const int distant_count = read_counter(3, "checked_orders_total");
  run_for(5s);
  EXPECT_GT(read_counter(0, "checked_orders_total"), near_count);
  EXPECT_EQ(read_counter(3, "checked_orders_total"), distant_count);
}

TEST_F(Verification, StalledVerifierDelaysOnlyTheJobThatItHolds) {
  cluster.emplace(ClusterOptions{});
  const net::TlsIdentity identity = net::make_tls_identity({1});
  std::array<MachineConditions, 3> conditions;
  std::vector<node::VerifierEndpoint> endpoints;
  std::vector<std::unique_ptr<node::Verifier>> verifiers;
  for (const HostId host : {0, 1}) {
    const net::Address address{fmt::format("verifier-{}", host), 1};
    Process& process = cluster->create_process(host, conditions[host]);
    verifiers.push_back(
        node::Verifier::start({address, identity, {{.tls_key = identity.certificate.public_key}}}, process).value());
    endpoints.push_back({address, identity.certificate.public_key});
  }
  Process& process = cluster->create_process(2, conditions[2]);
  node::CheckDispatcher dispatcher(process.create_loop("dispatch", net::Priority::normal),
                                   process.create_pool("verification", 1, net::Priority::background), process, identity,
                                   endpoints, 0);
  ASSERT_TRUE(wait_until([&] { return dispatcher.get_connected_verifier_count() == 2; }));

  conditions[0].paused_until = cluster->scheduler.get_now() + 1s;
  int finished_count = 0;
  for (int i = 0; i < 20; ++i) {
    dispatcher.check_items(std::vector<crypto::VerificationItem>(4), [&](const Bytes&) { ++finished_count; });
    run_for(10ms);
  }
  EXPECT_EQ(finished_count, 19);
  EXPECT_TRUE(wait_until([&] { return finished_count == 20; }));
}

// No validator has executed the last blocks, so none can serve them with a certificate.
TEST_F(Retention, FullPoolsDoNotHaltTheChainWhileExecutionIsBehind) {
  start({.epoch_blocks = 10'000, .max_pool_bytes = 0});
  for (const bool is_power_cut : {false, true}) {
    for (Host& host : cluster->hosts) host.conditions.compute_latency = 400ms;
    ASSERT_TRUE(wait_until(
        [&] { return cluster->checker.get_finalized_height() > cluster->checker.get_executed_height() + 25; }));
    for (Host& host : cluster->hosts) {
      host.conditions.compute_latency = {};
      if (is_power_cut) cluster->cut_power(host);
    }
    cluster->start_all();
    ASSERT_TRUE(wait_until_all_vote()) << is_power_cut;
  }
  expect_clean_history();
}

class EachMisbehavior : public ClusterTest, public testing::WithParamInterface<int> {};

TEST_P(EachMisbehavior, BreaksNoPromiseThroughFourEpochs) {
  start();
  const auto misbehavior = static_cast<Misbehavior>(GetParam());
  set_misbehavior(*cluster, get_host(0), {misbehavior});
  ASSERT_TRUE(wait_for_epochs(4));
  for (const Trader& trader : traders) EXPECT_GT(trader.get_saved_count(), 4 * trader.get_dropped_count());
  const bool is_provable = misbehavior == Misbehavior::break_promises || misbehavior == Misbehavior::equivocate ||
                           misbehavior == Misbehavior::sign_false_results;
  if (misbehavior == Misbehavior::break_promises) {
    EXPECT_EQ(cluster->checker.get_slashed_count(), 1U);
  }
  EXPECT_LE(cluster->checker.get_slashed_count(), is_provable ? 1U : 0U);
  expect_clean_history();
}

INSTANTIATE_TEST_SUITE_P(All, EachMisbehavior, testing::Range(0, static_cast<int>(get_last_value(Misbehavior{})) + 1),
                         [](const auto& info) { return std::string(get_name(static_cast<Misbehavior>(info.param))); });

TEST_F(Byzantine, ALeaderThatBreaksAPromiseIsSlashed) {
  start({.stakes_usd = std::vector<uint64_t>(5, 10'000)});
  set_misbehavior(*cluster, get_host(0), {Misbehavior::break_promises});
  EXPECT_TRUE(wait_until([&] { return cluster->promises.get_broken_count() > 0 && cluster->promises.is_settled(); }));
  EXPECT_TRUE(cluster->checker.is_slashed(0));
  expect_clean_history();
}

TEST_F(Byzantine, TwinsWithHalfTheStakeFork) {
  Cluster& forked = cluster.emplace(ClusterOptions{});
  const HostId first_twin = forked.add_host(0).id;
  const HostId second_twin = forked.add_host(1).id;
  const std::array<HostId, 3> left{0, 1, 2};
  const std::array<HostId, 3> right{first_twin, second_twin, 3};
  for (size_t i = 0; i < left.size(); ++i) {
    for (size_t j = 0; j < right.size(); ++j) forked.fabric.choose_twin(left[i], left[j], right[j]);
  }
  forked.start_all();
  ASSERT_TRUE(wait_until([&] { return !forked.checker.get_violation().empty(); }));
  EXPECT_THAT(forked.checker.get_violation(), testing::StartsWith("P1"));
}

// tendermint/tendermint 3089
TEST_F(ShippedFault, TornWritesNeverContradictASignature) {
  start();
  for (int repetition = 0; repetition < 60; ++repetition) {
    Host& host = get_host(repetition % 4);
    cluster->tear_next_write(host);
    ASSERT_TRUE(wait_until([&] { return !host.validator; }));
    cluster->start(host);
    ASSERT_TRUE(wait_until_all_vote());
  }
  expect_clean_history();
}

// Jepsen's analysis of Radix DLT
TEST_F(ShippedFault, PowerLossEverywhereLosesNoSavedOrder) {
  start();
  for (int repetition = 0; repetition < 15; ++repetition) {
    run_for(cluster->scheduler.draw(0s, 700ms));
    for (Host& host : cluster->hosts) cluster->cut_power(host);
    cluster->start_all();
    ASSERT_TRUE(wait_until_all_vote());
  }
  expect_clean_history();
}

// MystenLabs/sui PR 19774
TEST_F(ShippedFault, OldCopyOfTheDiskSignsNothingTwice) {
  start();
  for (const Duration age : {60ms, 400ms, 6000ms}) {
    auto backup = get_host(1).disk->copy_disk();
    run_for(age);
    cluster->replace_disk(get_host(1), std::move(backup));
    cluster->start(get_host(1));
    ASSERT_TRUE(wait_until_all_vote());
  }
  expect_clean_history();
}

// cosmos/cosmos-sdk 16868
TEST_F(ShippedFault, SnapshotTransferSurvivesTheDeathOfEitherSide) {
  start({.stakes_usd = std::vector<uint64_t>(7, 10'000)});
  // While peers hold the first epoch's key, an empty node can replay every block and request no snapshot.
  ASSERT_TRUE(wait_for_epochs(2));
  for (const bool is_receiver_killed : {true, false}) {
    ASSERT_TRUE(wait_for_epochs(2));
    empty_disk(6);
    bool has_killed = false;
    for (HostId server = 0; server < 6; ++server) {
      run_after_first<catch_up::Message, catch_up::ChunkReply>(server, [&, server] {
        if (!std::exchange(has_killed, true)) cluster->cut_power(get_host(is_receiver_killed ? 6 : server));
      });
    }
    cluster->start(get_host(6));
    ASSERT_TRUE(wait_until([&] { return has_killed; }));
    for (Host& host : cluster->hosts) set_misbehavior(*cluster, host, {});
    cluster->start(get_host(6));
    ASSERT_TRUE(wait_until_all_vote());
    cluster->start_all();
  }
  expect_clean_history();
}

// cometbft GHSA-22qq-3xwm-r5x4
TEST_F(ShippedFault, LyingSyncPeerDoesNotStopCatchUp) {
  start();
  set_misbehavior(*cluster, get_host(0), {Misbehavior::lie_about_progress, Misbehavior::corrupt_sync});
  for (int repetition = 0; repetition < 3; ++repetition) {
    ASSERT_TRUE(wait_for_epochs(1));
    empty_disk(3);
    cluster->start(get_host(3));
    ASSERT_TRUE(wait_until_all_vote());
  }
  expect_clean_history();
}

// The stall of Sui's mainnet
TEST_F(ShippedFault, DifferentPruneAndRestartTimesGiveTheSameRoots) {
  start({.snapshot_blocks = 7});
  for (int repetition = 0; repetition < 12; ++repetition) {
    Host& host = get_host(1 + repetition % 3);
    cluster->kill(host);
    run_for(repetition * 300ms);
    cluster->start(host);
    ASSERT_TRUE(wait_until_all_vote());
  }
  expect_clean_history();
}

}  // namespace
}  // namespace tuvalo::sim
