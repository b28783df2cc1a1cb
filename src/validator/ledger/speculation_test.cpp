// Speculative execution. TestValidator compares every certified result with the chain's.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "ledger/cluster_testing.hpp"
#include "ledger/suspect_lanes.hpp"

namespace tuvalo::ledger {
namespace {

using namespace protocol;

class SpeculationTest : public testing::Test {
 protected:
  uint64_t get_confirmed_count() const { return validator.get_counters().confirmed_speculation_count; }

  // One wrong guess at height 30 costs no result, and speculation resumes with the next block.
  void expect_recovery_from_wrong_guess() {
    cluster.run_to_height(29);
    const uint64_t confirmed_count = get_confirmed_count();
    EXPECT_GT(confirmed_count, 20);
    cluster.run_to_height(50);
    EXPECT_TRUE(validator.is_current());
    EXPECT_EQ(get_confirmed_count(), confirmed_count + 20);
    EXPECT_EQ(validator.get_counters().discarded_speculation_count, 1);
    EXPECT_EQ(validator.get_counters().result_mismatch_count, 0);
  }

  TestCluster cluster;
  TestValidator& validator = cluster.validators[3];
};

TEST_F(SpeculationTest, GivesNearlyEveryResultAcrossEpochsAndTheSnapshotsLoad) {
  cluster.run_to_height(250);
  EXPECT_GE(get_confirmed_count(), 245);
  EXPECT_EQ(validator.get_counters().discarded_speculation_count, 0);
  validator.kill();
  validator.start();
  cluster.run_to_height(280);
  EXPECT_TRUE(validator.is_current());
  EXPECT_GE(get_confirmed_count(), 10);
  EXPECT_EQ(validator.get_counters().downloaded_snapshot_count, 0);
}

TEST_F(SpeculationTest, ResultIsDiscardedWhenAVerdictRejectsAnOrder) {
  cluster.chain.invalid_order_height = Height(30);
  expect_recovery_from_wrong_guess();
}

// The invalid order moves from lane to lane, and its verdict comes between the proposal and finality.
TEST_F(SpeculationTest, InvalidOrderInEveryBlockCostsOneWrongGuessPerLane) {
  validator.verdict_delay = 5ms;
  validator.log_runner.delay = 10ms;
  cluster.run_to_height(29);
  const uint64_t confirmed_count = get_confirmed_count();
  for (uint64_t height = 30; height < 230; ++height) {
    cluster.chain.invalid_order_height = Height(height);
    cluster.run_to_height(height);
  }
  EXPECT_TRUE(validator.is_current());
  EXPECT_EQ(validator.get_counters().discarded_speculation_count, TradingChain::validator_count);
  EXPECT_EQ(get_confirmed_count(), confirmed_count + 200 - TradingChain::validator_count);

  // Afterwards, speculation stops waiting for verdicts.
  cluster.run_to_height(230 + SuspectLanes::expiry_block_count);
  validator.verdict_delay = 1h;
  const uint64_t later_count = get_confirmed_count();
  cluster.run_to_height(240 + SuspectLanes::expiry_block_count);
  EXPECT_EQ(get_confirmed_count(), later_count + 10);
}

TEST_F(SpeculationTest, LaterBlocksAreAppliedWhileASlowSpeculationSettles) {
  cluster.run_to_height(30);
  // Settling block 31 takes until the execution runner has been given two later blocks.
  const size_t first_task_count = validator.execution_runner.task_count;
  const auto get_applied_count = [&] { return validator.execution_runner.task_count - first_task_count; };
  bool is_waiting = false;
  Height executed_height;
  validator.on_parallel_step = [&] {
    if (get_applied_count() == 0 || validator.execution_runner.is_running_task || std::exchange(is_waiting, true))
      return;
    EXPECT_TRUE(cluster.run_until([&] { return get_applied_count() >= 3; }));
    executed_height = validator.ledger->get_status().executed_height;
  };
  cluster.run_to_height(55);
  EXPECT_EQ(executed_height, Height(30));
  EXPECT_TRUE(validator.is_current());
  EXPECT_EQ(validator.get_counters().result_mismatch_count, 0);
}

TEST_F(SpeculationTest, NextBlockMayArriveWhileTheTaskThatOpenedASettledBlockIsPreempted) {
  cluster.run_to_height(30);
  validator.make_proposal = [&](const FullBlock& block) {
    return block.block->height == Height(31) ? cluster.chain.get_block(Height(1)) : block;
  };
  validator.execution_runner.on_next_post = [&] {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.chain.get_height() == Height(32); }));
    EXPECT_EQ(validator.ledger->get_status().executed_height, Height(31));
    validator.ledger->on_block_finalized(cluster.chain.last_block);
  };
  cluster.run_to_height(40);
  EXPECT_TRUE(validator.is_current());
}

TEST_F(SpeculationTest, ResultIsDiscardedWhenARivalBlockBecomesFinal) {
  validator.make_proposal = [](FullBlock block) {
    Block rival = *block.block;
    ++rival.time_ms;
    if (rival.height == Height(30)) block.block = std::make_shared<Hashed<Block>>(rival);
    return block;
  };
  expect_recovery_from_wrong_guess();
}

TEST_F(SpeculationTest, RollbackAppliesTheBlocksThatTheReplicaLacks) {
  cluster.run_to_height(28);
  // Results are certified a block interval late, so block 29 is executed and not certified when block 30 is final.
  for (TestValidator& each : cluster.validators) each.execution_runner.delay = &each == &validator ? 100us : 70ms;
  cluster.chain.invalid_order_height = Height(30);
  ASSERT_TRUE(cluster.run_until([&] { return validator.get_counters().discarded_speculation_count == 1; }));
  EXPECT_EQ(validator.ledger->get_status().executed_height, Height(29));
  EXPECT_EQ(validator.ledger->get_status().certified_height, Height(28));
  EXPECT_TRUE(cluster.run_until([&] { return validator.ledger->get_status().certified_height >= Height(50); }));
  EXPECT_EQ(validator.get_counters().result_mismatch_count, 0);
}

TEST_F(SpeculationTest, FaultyLeadersCauseOneRollbackPerPause) {
  validator.replica_runner.delay = 20ms;  // the duration of a rollback, so a pause is 20 blocks
  validator.make_proposal = [](FullBlock block) {
    Block conflicting = *block.block;
    ++conflicting.time_ms;
    block.block = std::make_shared<Hashed<Block>>(conflicting);
    return block;
  };
  cluster.run_to_height(100);
  EXPECT_GE(validator.get_counters().discarded_speculation_count, 4);
  EXPECT_LE(validator.get_counters().discarded_speculation_count, 5);
  EXPECT_TRUE(cluster.run_until([&] { return validator.is_current(); }));
  EXPECT_EQ(validator.get_counters().result_mismatch_count, 0);
}

// The replica's runner copies the state, so its delay stands for the state's size.
TEST_F(SpeculationTest, KnownIssueK52AnInvalidOrderMakesItsBlockWaitForACopyOfTheState) {
  const auto is_executed_before_a_copy = [&](uint64_t height) {
    cluster.run_to_height(height - 1);
    EXPECT_TRUE(validator.is_current());
    const Duration delay = std::exchange(validator.replica_runner.delay, 500ms);
    const bool is_executed =
        cluster.run_until([&] { return validator.ledger->get_status().executed_height >= Height(height); }, 250ms);
    validator.replica_runner.delay = delay;
    return is_executed;
  };
  cluster.chain.invalid_order_height = Height(60);
  EXPECT_TRUE(is_executed_before_a_copy(20));
  const bool is_executed = is_executed_before_a_copy(60);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_executed) << "K52: the block waits for the copy", "K52: ");
}

TEST_F(SpeculationTest, NoneStartsWhileTheReplicaLags) {
  cluster.run_to_height(20);
  validator.replica_runner.delay = 1s;
  cluster.run_to_height(25);
  const uint64_t confirmed_count = get_confirmed_count();
  cluster.run_to_height(60);
  EXPECT_EQ(get_confirmed_count(), confirmed_count);
  EXPECT_TRUE(validator.is_current());
}

TEST_F(SpeculationTest, StateFollowsBlocksWhoseProposalWasNotSeen) {
  validator.make_proposal = [&](const FullBlock& block) {
    return block.block->height.value % 3 == 0 ? block : cluster.chain.get_block(Height(1));
  };
  cluster.run_to_height(150);
  EXPECT_TRUE(validator.is_current());
  EXPECT_EQ(get_confirmed_count(), 51);  // every third block, and block 1
  EXPECT_EQ(validator.get_counters().result_mismatch_count, 0);
}

TEST_F(SpeculationTest, NothingShowsAProposedBlockUntilItIsFinal) {
  cluster.run_to_height(30);
  cluster.is_halted = true;
  cluster.chain.add_block();
  const FullBlock& block = cluster.chain.get_block(Height(31));
  const size_t sent_vote_count = validator.sent_vote_count;
  const uint64_t confirmed_count = get_confirmed_count();
  validator.ledger->on_block_proposed(block.block, {block.batches[0].batch});
  cluster.run_for(1s);

  std::optional<Height> read_height;
  validator.ledger->read_certified_state([&](const execution::State* state) { read_height = state->get_height(); });
  ASSERT_TRUE(cluster.run_until([&] { return read_height.has_value(); }));
  EXPECT_EQ(read_height, Height(30));
  EXPECT_EQ(validator.ledger->get_status().executed_height, Height(30));
  EXPECT_EQ(validator.sent_vote_count, sent_vote_count);

  for (TestValidator& each : cluster.validators) each.receive_block(block);
  EXPECT_TRUE(cluster.run_until([&] { return validator.is_current(); }));
  EXPECT_EQ(get_confirmed_count(), confirmed_count + 1);
}

}  // namespace
}  // namespace tuvalo::ledger
