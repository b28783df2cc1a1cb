// Starts, restarts and catch-up. The ShippedFault tests each reproduce a fault that another chain released.
#include <gtest/gtest.h>

#include "consensus/swarm_testing.hpp"

namespace tuvalo::consensus {
namespace {

template <class... Types>
Swarm::LinkFilter drop_types() {
  return [](size_t, size_t, const Message& message) {
    return (std::holds_alternative<Types>(message) || ...) ? std::nullopt : std::optional(Duration());
  };
}

Swarm::LinkFilter split_at(size_t first_of_second_side) {
  return [=](size_t from, size_t to, const Message&) {
    return (from < first_of_second_side) == (to < first_of_second_side) ? std::optional(Duration()) : std::nullopt;
  };
}

class SwarmTest : public testing::Test {
 protected:
  Swarm& start_swarm(SwarmOptions options = {}) {
    swarm_.emplace(std::move(options)).start_and_settle();
    return *swarm_;
  }

  void restart_all() {
    for (size_t i = 0; i < swarm_->nodes.size(); ++i) swarm_->crash(i);
    swarm_->start_all();
  }

  Consensus& get_consensus(size_t node_index) { return *swarm_->nodes[node_index].consensus; }

  void TearDown() override { EXPECT_EQ(swarm_->auditor.get_violation(), ""); }

  std::optional<Swarm> swarm_;
};

using Recovery = SwarmTest;
using ShippedFault = SwarmTest;

TEST_F(Recovery, FreshChainStartsOnceAQuorumIsUp) {
  Swarm& swarm = swarm_.emplace(SwarmOptions{});
  for (size_t i = 0; i < 2; ++i) {
    swarm.start(i);
    swarm.run_for(3s);
  }
  EXPECT_EQ(swarm.get_height(0), Height());
  swarm.start(2);
  EXPECT_TRUE(swarm.wait_for_blocks(1, 700ms));
  swarm.run_for(3s);
  swarm.start(3);
  EXPECT_TRUE(swarm.run_until([&] { return get_consensus(3).is_voting(); }, 500ms));
}

TEST_F(Recovery, WholeClusterRestartsAtAnyMomentWithinASecond) {
  Swarm& swarm = start_swarm({.epoch_length_blocks = 7});
  for (int i = 0; i < 100; ++i) {
    swarm.run_for(swarm.draw(0ms, 400ms));
    restart_all();
    ASSERT_TRUE(swarm.wait_for_blocks(3, 1200ms)) << "restart " << i;
  }
}

TEST_F(Recovery, LostRecordNeverMeansNewValidator) {
  Swarm& swarm = start_swarm();
  swarm.crash(3);
  swarm.crash(0);
  swarm.nodes[0].disk.safety_record.reset();
  swarm.start(0);
  swarm.run_for(5s);
  EXPECT_FALSE(get_consensus(0).is_voting());
  EXPECT_FALSE(swarm.nodes[0].disk.safety_record);
  swarm.start(3);
  EXPECT_TRUE(swarm.run_until([&] { return get_consensus(0).is_voting(); }, 2s));
}

TEST_F(Recovery, RestartedValidatorWaitsForExecutionOfAFreshBlock) {
  Swarm& swarm = start_swarm();
  swarm.crash(0);
  swarm.nodes[0].execution_latency = 700ms;
  swarm.start(0);
  swarm.run_for(700ms);
  EXPECT_FALSE(get_consensus(0).is_voting());
  EXPECT_TRUE(swarm.run_until([&] { return get_consensus(0).is_voting(); }, 500ms));
}

TEST_F(Recovery, SmallGapIsFilledAndLargeGapIsJumped) {
  Swarm& swarm = start_swarm();
  for (const auto& [downtime, is_jump_expected] : {std::pair(2s, false), std::pair(20s, true)}) {
    swarm.crash(0);
    const Height height = swarm.get_height(0);
    swarm.run_for(downtime);
    swarm.nodes[0].finalized.clear();
    swarm.start(0);
    ASSERT_TRUE(swarm.wait_for_blocks(1, 200ms));
    EXPECT_EQ(swarm.nodes[0].finalized.front().second->height > height + 1, is_jump_expected);
  }
}

TEST_F(Recovery, ValidatorDownForSeveralEpochsVotesAgain) {
  Swarm& swarm = start_swarm({.stakes = {{1, 1, 1, 1}, {2, 3, 3, 4}}, .epoch_length_blocks = 25});
  swarm.crash(0);
  swarm.run_for(10s);
  swarm.start(0);
  EXPECT_TRUE(swarm.run_until([&] { return get_consensus(0).is_voting(); }, 1s));
  EXPECT_GE(get_consensus(0).get_committee()->get_epoch(), Epoch(9));
}

TEST_F(Recovery, EpochProofAloneDoesNotEndTheEpoch) {
  Swarm& swarm = start_swarm();
  for (size_t i = 0; i < 4; ++i) get_consensus(i).add_committee(swarm.get_now(), swarm.get_committee(Epoch(1)));
  EXPECT_TRUE(swarm.wait_for_blocks(5, 300ms));
  EXPECT_EQ(get_consensus(0).get_committee()->get_epoch(), Epoch());
}

TEST_F(Recovery, EpochEndsThroughTailBlocksWithoutCommitVotes) {
  Swarm& swarm = start_swarm({.epoch_length_blocks = 10});
  swarm.filter = drop_types<CommitVote>();
  EXPECT_TRUE(swarm.wait_for_blocks(40, 3s));
}

TEST_F(Recovery, VotesWaitForLaggingExecution) {
  Swarm& swarm = start_swarm();
  for (Swarm::Node& node : swarm.nodes) node.execution_latency = 1h;
  swarm.run_for(5s);
  EXPECT_FALSE(get_consensus(0).is_voting());
  EXPECT_LE(get_consensus(0).get_finalized_block()->height, swarm.get_height(0) + 32);
}

TEST_F(Recovery, ValidatorThatCannotExecuteYetStillCompletesAQuorum) {
  Swarm& swarm = start_swarm();
  swarm.nodes[0].execution_latency = 1h;
  swarm.crash(1);
  const Height height = swarm.get_height(2);
  swarm.run_for(4s);
  EXPECT_GT(swarm.get_height(2), height + 70);
}

TEST_F(Recovery, TwinLeadersYieldEvidence) {
  Swarm& swarm = start_swarm({.twins = {0}});
  std::set<EquivocationFound::Type> types;
  for (const EquivocationFound& evidence : swarm.nodes[1].evidence) {
    EXPECT_EQ(evidence.first.round, evidence.second.round);
    EXPECT_NE(evidence.first.block_hash, evidence.second.block_hash);
    types.insert(evidence.type);
  }
  EXPECT_EQ(types.size(), 2U);
}

TEST_F(Recovery, LeaderAddsLateVotesToTheParentCertificate) {
  Swarm& swarm = start_swarm();
  swarm.filter = [](size_t from, size_t, const Message&) { return from == 3 ? 15ms : 0ms; };
  ASSERT_TRUE(swarm.wait_for_blocks(3, 1s));
  for (int i = 0; i < 8; ++i) {
    ASSERT_TRUE(swarm.wait_for_blocks(1, 1s));
    EXPECT_EQ(get_consensus(0).get_finalized_block()->parent.signatures.size(), 4U);
  }
}

TEST_F(Recovery, HeartbeatsCarryTheVerificationBacklog) {
  Swarm& swarm = start_swarm();
  swarm.nodes[1].peers->set_own_verification_backlog_ms(77);
  swarm.run_for(70ms);
  EXPECT_EQ(swarm.nodes[0].peers->get_health(1).report.verification_backlog_ms, 77U);
}

// radixdlt/babylon-node PR 243
TEST_F(ShippedFault, RestartRightAfterATimeoutCertificate) {
  Swarm& swarm = start_swarm();
  swarm.filter = drop_types<Proposal>();
  const Round round = get_consensus(0).get_current_slot().round;
  ASSERT_TRUE(swarm.run_until([&] { return get_consensus(0).get_current_slot().round > round + 1; }, 2s));
  swarm.filter = {};
  restart_all();
  EXPECT_TRUE(swarm.wait_for_blocks(1, 1s));
}

// Concordium/concordium-node 1197
TEST_F(ShippedFault, TimeoutsWhileStakesChange) {
  Swarm& swarm = start_swarm({.stakes = {{1, 1, 1, 1}, {300, 100, 200, 900}, {2, 9, 3, 1}}, .epoch_length_blocks = 2});
  swarm.crash(0);
  EXPECT_TRUE(swarm.wait_for_blocks(60, 5s));
}

// 0xPolygon/polygon-edge 261
TEST_F(ShippedFault, BlocksResumeWithinASecondAfterALongPartition) {
  Swarm& swarm = start_swarm();
  for (const Duration duration : {5s, 600s}) {
    swarm.filter = split_at(2);
    swarm.run_for(100ms);
    const Height height = std::max(swarm.get_height(0), swarm.get_height(2));
    swarm.run_for(duration);
    EXPECT_EQ(std::max(swarm.get_height(0), swarm.get_height(2)), height);
    swarm.filter = {};
    EXPECT_TRUE(swarm.wait_for_blocks(1, 500ms));
  }
}

// Consensys/quorum 1664
TEST_F(ShippedFault, ThousandsOfFailedRounds) {
  Swarm& swarm = start_swarm();
  swarm.filter = drop_types<Proposal, BlockRequest>();
  const Round round = get_consensus(0).get_current_slot().round;
  ASSERT_TRUE(swarm.run_until([&] { return get_consensus(0).get_current_slot().round > round + 2000; }, 2000s));
  swarm.filter = {};
  EXPECT_TRUE(swarm.wait_for_blocks(1, 1s));
}

// category-labs/monad-bft ca4b40a
TEST_F(ShippedFault, EveryFirstTimeoutIsLost) {
  Swarm& swarm = start_swarm();
  std::set<std::tuple<size_t, size_t, Round>> sent;
  swarm.filter = [&](size_t from, size_t to, const Message& message) {
    const auto* timeout = std::get_if<Timeout>(&message);
    const bool is_first = timeout != nullptr && sent.emplace(from, to, timeout->timeout.statement.round).second;
    return is_first ? std::nullopt : std::optional(Duration());
  };
  swarm.crash(0);
  EXPECT_TRUE(swarm.wait_for_blocks(20, 3s));
  EXPECT_FALSE(sent.empty());
}

// MystenLabs/sui PR 19774
TEST_F(ShippedFault, OldCopyOfTheDiskDoesNotSignWhileTheChainIsHalted) {
  Swarm& swarm = start_swarm();
  const Swarm::Disk old_disk = swarm.nodes[0].disk;
  swarm.run_for(1s);
  swarm.crash(3);
  swarm.crash(0);
  swarm.nodes[0].disk = old_disk;
  size_t signature_count = 0;
  swarm.on_broadcast = [&](size_t from, const Message&) { signature_count += from == 0 ? 1 : 0; };
  swarm.start(0);
  swarm.run_for(5s);
  EXPECT_EQ(signature_count, 0U);
  swarm.start(3);
  EXPECT_TRUE(swarm.run_until([&] { return signature_count > 0; }, 2s));
}

// commonwarexyz/monorepo PR 4328
TEST_F(ShippedFault, OwnVoteForAnAbandonedBlockDoesNotHideTheFinalOne) {
  Swarm& swarm = start_swarm();
  std::optional<BlockRef> abandoned;
  swarm.filter = [](size_t, size_t to, const Message& message) {
    const bool is_dropped =
        (std::holds_alternative<Proposal>(message) && to != 0) || std::holds_alternative<Vote>(message);
    return is_dropped ? std::nullopt : std::optional(Duration());
  };
  swarm.on_broadcast = [&](size_t from, const Message& message) {
    if (from == 0 && std::holds_alternative<Vote>(message)) abandoned = std::get<Vote>(message).statement;
  };
  ASSERT_TRUE(swarm.run_until([&] { return abandoned.has_value(); }, 1s));
  const BlockPtr voted_block = swarm.auditor.find_block(abandoned->block_hash);
  swarm.crash(0);
  swarm.run_for(500ms);
  swarm.filter = {};
  swarm.start(0);
  ASSERT_TRUE(swarm.wait_for_blocks(3, 3s));
  const auto get_height = [](const auto& entry) { return entry.second->height; };
  const auto entry = std::ranges::find(swarm.nodes[0].finalized, voted_block->height, get_height);
  ASSERT_NE(entry, swarm.nodes[0].finalized.end());
  EXPECT_NE(entry->second->hash, voted_block->hash);
}

// aptos-labs/aptos-core PR 13986
TEST_F(ShippedFault, SyncToABlockThatIsFinalByCommitVotesAlone) {
  Swarm& swarm = start_swarm();
  swarm.crash(3);
  ASSERT_TRUE(swarm.wait_for_blocks(5, 1s));
  const Height height = swarm.get_height(0);
  swarm.filter = drop_types<Proposal, BlockRequest>();
  swarm.run_for(300ms);
  for (size_t i = 0; i < 3; ++i) swarm.crash(i);
  swarm.filter = {};
  swarm.start(0);
  swarm.start(3);
  swarm.run_for(1s);
  EXPECT_EQ(swarm.get_height(3), height);
}

// cometbft GHSA-22qq-3xwm-r5x4
TEST_F(ShippedFault, PeerThatLiesAboutItsProgressDelaysNoCatchUp) {
  Swarm& swarm = start_swarm({.stakes = {{1, 1, 1, 1, 1, 1, 1}}});
  swarm.crash(0);
  swarm.crash(1);
  swarm.run_for(2s);
  swarm.start(0);
  for (uint64_t i = 0; i < 50; ++i) {
    const uint64_t claim = i % 2 == 0 ? UINT64_MAX : 0;
    swarm.deliver(1, 0, Heartbeat{.progress = {Epoch(), Round(claim), Round(claim), Height(claim)}});
    swarm.deliver(1, 0, StatusResponse{.certificates = {{{{Epoch(), Round(claim)}}}}});
    swarm.run_for(10ms);
  }
  EXPECT_TRUE(get_consensus(0).is_voting());
  EXPECT_GT(get_consensus(0).get_counters().invalid_message_count, 0U);
}

TEST_F(Recovery, ValidatorWithAStuckSyncReportsThatItDoesNotVote) {
  Swarm& swarm = start_swarm();
  swarm.nodes[3].extra_sync_latency = 8s;
  swarm.run_for(5s);
  EXPECT_FALSE(get_consensus(3).is_voting());
  swarm.nodes[3].extra_sync_latency = {};
  EXPECT_TRUE(swarm.run_until([&] { return get_consensus(3).is_voting(); }, 5s));
}

}  // namespace
}  // namespace tuvalo::consensus
