// Validator 3 finalizes one branch and its peers another. On every path it must stop, and keep its branch on its disk.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "ledger/cluster_testing.hpp"

namespace tuvalo::ledger {
namespace {

using namespace catch_up;
using namespace protocol;
using testing::HasSubstr;

constexpr Height fork_height{20};
constexpr Height branch_height{25};

class ForkTest : public testing::Test {
 protected:
  ForkTest() {
    branch.late_block_height = fork_height;
    while (branch.get_height() < branch_height) branch.add_block();
    cluster.run_to_height(fork_height.value - 1);
    validator.chain = &branch;
    validator.has_consensus = false;
    cluster.filter_message = [](ValidatorIndex sender, ValidatorIndex recipient, Message&) {
      return sender == 3 || recipient == 3 ? std::nullopt : std::optional<Duration>(1ms);
    };
  }

  void finalize_branch(bool is_certified) {
    cluster.is_halted = true;
    for (Height height = fork_height; height <= branch.get_height(); ++height) {
      validator.receive_block(branch.get_block(height));
      cluster.run_for(20ms);
      if (is_certified) validator.ledger->on_message(0, CertificateReply{branch.make_certificate(height, 3)});
    }
    cluster.run_for(3s);
    cluster.is_halted = false;
  }

  template <class... Lost>
  void reconnect_without() {
    cluster.filter_message = [](ValidatorIndex sender, ValidatorIndex, Message& message) {
      // The peers would otherwise stop too.
      const bool is_lost = (sender == 3 && std::holds_alternative<ForkCheckReply>(message)) ||
                           (std::holds_alternative<Lost>(message) || ...);
      return is_lost ? std::nullopt : std::optional<Duration>(1ms);
    };
  }

  void expect_permanent_stop(std::string_view source) {
    const Height certified_height = validator.ledger->get_status().certified_height;
    ASSERT_TRUE(cluster.run_until([&] { return validator.fatal_error.has_value(); }, 5s));
    EXPECT_THAT(validator.fatal_error->message, HasSubstr("FORK at height"));
    cluster.run_for(2s);
    EXPECT_FALSE(validator.ledger->get_status().is_caught_up);
    EXPECT_EQ(validator.get_counters().downloaded_snapshot_count, 0);
    const storage::ResultStore& store = validator.ledger->get_result_store();
    EXPECT_EQ(store.get_heights(storage::ResultPart::certificate).get_last(), certified_height.value);
    EXPECT_EQ(store.get_certificate(certified_height).value().header.hash,
              branch.get_result(certified_height).header.hash);

    validator.kill();
    validator.disk->lose_power(1);
    const Bytes evidence = validator.disk->read_file("/data/fork-evidence").value();
    EXPECT_THAT(std::string(evidence.begin(), evidence.end()), HasSubstr(source));
    EXPECT_THAT([&] { validator.start(); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("/data/fork-evidence")));
  }

  static EpochProof find_newest_epoch_proof(const TradingChain& chain) {
    for (Height height = chain.get_height();; height = height - 1) {
      if (auto proof = chain.get_block(height).block->get_epoch_proof()) return *proof;
    }
  }

  TradingChain branch;
  TestCluster cluster;
  TestValidator& validator = cluster.validators[3];
};

TEST_F(ForkTest, SnapshotOfAnotherBranchIsNotDownloaded) {
  finalize_branch(true);
  cluster.run_to_height(190);
  reconnect_without<BlockReply>();
  expect_permanent_stop("result certificate");
}

TEST_F(ForkTest, SnapshotDoesNotReplaceFinalBlocksThatHaveNoCertificate) {
  finalize_branch(false);
  cluster.run_to_height(190);
  reconnect_without<BlockReply, CertificateReply>();
  expect_permanent_stop("result certificate");
}

TEST_F(ForkTest, FetchedBlockWithAnotherParentStopsTheValidator) {
  finalize_branch(true);
  cluster.run_to_height(35);
  reconnect_without<ForkCheckReply>();
  expect_permanent_stop("final block");
}

TEST_F(ForkTest, FinalityProofOfAnotherBlockStopsTheValidator) {
  finalize_branch(true);
  cluster.run_to_height(35);
  validator.ledger->on_block_finalized(cluster.chain.get_block(fork_height + 2).block);
  expect_permanent_stop("final block");
}

TEST_F(ForkTest, ResultVotesOnAnotherBlockStopTheValidator) {
  finalize_branch(false);
  reconnect_without<ForkCheckReply, BlockReply>();
  expect_permanent_stop("signed result");
}

TEST_F(ForkTest, EpochProofOfAnotherBranchStopsTheValidator) {
  while (branch.get_height() < Height(130)) branch.add_block();
  finalize_branch(true);
  cluster.run_to_height(130);
  validator.ledger->on_message(0, EpochProofReply{{find_newest_epoch_proof(branch)}});
  cluster.run_for(100ms);
  ASSERT_FALSE(validator.fatal_error);
  validator.ledger->on_message(0, EpochProofReply{{find_newest_epoch_proof(cluster.chain)}});
  expect_permanent_stop("signed result");
}

TEST_F(ForkTest, ShorterBranchOfPeersStopsTheValidator) {
  finalize_branch(true);
  cluster.run_to_height(fork_height.value + 1);
  cluster.is_halted = true;
  reconnect_without<BlockReply>();
  expect_permanent_stop("result certificate");
}

TEST_F(ForkTest, BackfillFindsTheForkIfNoPeerAnsweredBeforeTheSnapshot) {
  finalize_branch(true);
  cluster.run_to_height(190);
  validator.chain = &cluster.chain;
  validator.has_consensus = true;
  cluster.filter_message = [](ValidatorIndex, ValidatorIndex, Message& message) -> std::optional<Duration> {
    if (auto* reply = std::get_if<ForkCheckReply>(&message)) reply->certificate.reset();
    const auto* block = std::get_if<BlockReply>(&message);
    if (std::holds_alternative<AncestorReply>(message) || (block != nullptr && block->request.height < Height(100)))
      return std::nullopt;
    return 1ms;
  };
  ASSERT_TRUE(cluster.run_until([&] { return validator.fatal_error.has_value(); }));
  EXPECT_THAT(validator.fatal_error->message, HasSubstr("FORK at height 25"));
}

TEST_F(ForkTest, OnePeerCannotStopAValidatorWithoutACertificateOfCurrentStake) {
  validator.kill();
  cluster.run_to_height(330);
  size_t forged_count = 0;
  cluster.filter_message = [&](ValidatorIndex sender, ValidatorIndex, Message& message) {
    if (sender != 0) return 1ms;
    auto* status = std::get_if<PeerStatus>(&message);
    if (status != nullptr && forged_count < 4) status->stored_height = branch_height;
    if (auto* reply = std::get_if<ForkCheckReply>(&message)) {
      ++forged_count;
      // It is valid at `branch_height`, where former keys signed it, and invalid at any other.
      reply->certificate = branch.make_certificate(branch_height, 3);
      ResultHeader header = reply->certificate->header;
      if (std::exchange(header.height, reply->height) != reply->height)
        header.epoch = cluster.validators[0].newest_epoch;
      reply->certificate->header = Hashed(header);
    }
    return 1ms;
  };
  ASSERT_TRUE(cluster.run_until([&] { return forged_count > 10; }));
  EXPECT_FALSE(cluster.validators[1].fatal_error);
  EXPECT_FALSE(cluster.validators[2].fatal_error);
}

TEST_F(ForkTest, UnsyncedResultsOfAKilledValidatorAreCompared) {
  cluster.is_halted = true;
  cluster.run_for(2s);
  const Bytes manifest = validator.disk->read_file("/data/results/manifest").value();
  finalize_branch(true);
  // Consensus then repeats only this block after the restart.
  validator.receive_block(branch.get_block(fork_height - 1));
  cluster.run_to_height(35);
  validator.kill();
  ASSERT_TRUE(validator.disk->replace_file("/data/results/manifest", manifest));
  validator.start();
  reconnect_without<>();
  ASSERT_TRUE(cluster.run_until([&] { return validator.fatal_error.has_value(); }, 5s));
  EXPECT_THAT(validator.fatal_error->message, HasSubstr("FORK at height"));
}

// The parameter selects the unsynced writes that survive.
class PowerLossForkTest : public ForkTest, public testing::WithParamInterface<int> {};

TEST_P(PowerLossForkTest, AFetchedBlockIsComparedAfterTheRestart) {
  cluster.is_halted = true;
  cluster.filter_message = nullptr;
  cluster.run_for(2s);
  validator.chain = &cluster.chain;
  cluster.add_block();
  ASSERT_TRUE(cluster.run_until([&] { return validator.ledger->get_status().executed_height == fork_height; }));
  ASSERT_EQ(validator.get_counters().fetched_block_count, 1);
  for (TestValidator& member : cluster.validators) member.kill();
  validator.disk->lose_power(GetParam());
  validator.chain = &branch;
  validator.start();
  validator.receive_block(branch.get_block(fork_height));
  ASSERT_TRUE(cluster.run_until([&] { return validator.fatal_error.has_value(); }, 3s));
  EXPECT_THAT(validator.fatal_error->message, HasSubstr("FORK at height 20"));
}

TEST_P(PowerLossForkTest, AFetchedBlockBelowTheHighestFinalOneIsComparedAfterTheRestart) {
  cluster.run_to_height(fork_height.value + 40);
  cluster.is_halted = true;
  validator.chain = &cluster.chain;
  validator.receive_block(cluster.chain.get_block(cluster.chain.get_height()));
  cluster.filter_message = [](ValidatorIndex, ValidatorIndex, Message& message) {
    const auto* request = std::get_if<BlockRequest>(&message);
    const bool is_lost = request ? request->height > fork_height : std::holds_alternative<AncestorRequest>(message);
    return is_lost ? std::nullopt : std::optional<Duration>(1ms);
  };
  ASSERT_TRUE(cluster.run_until([&] { return validator.ledger->get_status().executed_height == fork_height; }));
  ASSERT_EQ(validator.get_counters().fetched_block_count, 1);
  for (TestValidator& member : cluster.validators) member.kill();
  validator.disk->lose_power(GetParam());
  validator.chain = &branch;
  validator.start();
  validator.receive_block(branch.get_block(fork_height));
  ASSERT_TRUE(cluster.run_until([&] { return validator.fatal_error.has_value(); }, 3s));
  EXPECT_THAT(validator.fatal_error->message, HasSubstr("FORK at height 20"));
}

TEST_P(PowerLossForkTest, APeerWhoseHeightIsBetweenFetchedBlocksIsComparedAtTheLowerOne) {
  cluster.run_to_height(branch_height.value);
  cluster.is_halted = true;
  validator.chain = &cluster.chain;
  constexpr Height peer_height{fork_height.value + 1};
  cluster.filter_message = [=](ValidatorIndex, ValidatorIndex, Message& message) {
    const auto* request = std::get_if<BlockRequest>(&message);
    const bool is_lost = request ? request->height == peer_height : std::holds_alternative<AncestorRequest>(message);
    return is_lost ? std::nullopt : std::optional<Duration>(1ms);
  };
  ASSERT_TRUE(cluster.run_until([&] { return validator.ledger->get_status().executed_height == fork_height; }));
  cluster.run_for(20ms);
  ASSERT_GT(validator.get_counters().fetched_block_count, 1);
  for (TestValidator& member : cluster.validators) member.kill();
  validator.disk->lose_power(GetParam());
  validator.start();
  ASSERT_FALSE(validator.ledger->is_peer_cleared(0));
  validator.ledger->on_message(0, PeerStatus{Epoch(0), peer_height, peer_height, peer_height, {}, false});
  cluster.run_for(100ms);
  validator.ledger->on_message(0, ForkCheckReply{fork_height, branch.make_certificate(fork_height, 3)});
  ASSERT_TRUE(cluster.run_until([&] { return validator.fatal_error.has_value(); }, 3s));
  EXPECT_THAT(validator.fatal_error->message, HasSubstr("FORK at height 20"));
}

INSTANTIATE_TEST_SUITE_P(ForkTest, PowerLossForkTest, testing::Range(0, 4));

// The validator knows that `branch_height` is final, and nothing between its tip and that block.
class ShorterBranchTest : public ForkTest {
 protected:
  ShorterBranchTest() {
    cluster.run_to_height(fork_height.value + 1);
    cluster.is_halted = true;
    validator.chain = &cluster.chain;
  }

  void expect_no_join_and_then_evidence() {
    reconnect_without<>();
    cluster.run_for(5s);
    EXPECT_LT(validator.ledger->get_status().executed_height, fork_height);
    cluster.is_halted = false;
    ASSERT_TRUE(cluster.run_until([&] { return validator.fatal_error.has_value(); }, 5s));
    EXPECT_THAT(validator.fatal_error->message, HasSubstr("FORK at height"));
    EXPECT_LT(validator.ledger->get_status().executed_height, fork_height);
  }
};

TEST_F(ShorterBranchTest, IsNotJoinedBelowAFinalBlockWithoutAncestors) {
  validator.receive_block(branch.get_block(branch_height));
  expect_no_join_and_then_evidence();
}

TEST_F(ShorterBranchTest, IsNotJoinedOrClearedBelowTheBlockOfTheSafetyRecord) {
  cluster.run_for(2s);
  validator.kill();
  validator.start();
  validator.ledger->remember_final_block(*branch.get_block(branch_height).block);
  reconnect_without<>();
  EXPECT_FALSE(cluster.run_until([&] { return validator.ledger->is_peer_cleared(0); }, 5s));
  expect_no_join_and_then_evidence();
}

TEST_F(ShorterBranchTest, ItsSnapshotIsNotDownloaded) {
  while (branch.get_height() < Height(95)) branch.add_block();
  cluster.is_halted = false;
  cluster.run_to_height(80);
  cluster.is_halted = true;
  validator.receive_block(branch.get_block(branch.get_height()));
  expect_no_join_and_then_evidence();
  EXPECT_EQ(validator.get_counters().downloaded_snapshot_count, 0);
}

// As after a power loss on every validator.
TEST_F(ShorterBranchTest, IsJoinedOnceAncestorsLinkItToTheFinalBlock) {
  while (cluster.chain.get_height() < branch_height) cluster.chain.add_block();
  for (Height height = fork_height + 2; height < branch_height; ++height)
    cluster.validators[0].ledger->append_block(cluster.chain.get_block(height).block);
  validator.kill();
  validator.start();
  validator.ledger->remember_final_block(*cluster.chain.get_block(branch_height).block);
  reconnect_without<>();
  EXPECT_TRUE(cluster.run_until([&] {
    return validator.ledger->is_peer_cleared(0) && validator.ledger->get_status().executed_height == fork_height + 1;
  }));
}

TEST_P(PowerLossForkTest, ABlockThatNoSafetyRecordHoldsIsComparedAfterTheRestart) {
  cluster.is_halted = true;
  cluster.run_for(2s);
  validator.ledger->require_record(fork_height);
  validator.receive_block(branch.get_block(fork_height));
  ASSERT_TRUE(cluster.run_until([&] { return validator.ledger->get_status().executed_height == fork_height; }));
  validator.kill();
  validator.disk->lose_power(GetParam());
  validator.finalized_block = nullptr;
  cluster.add_block();
  validator.chain = &cluster.chain;
  validator.start();
  reconnect_without<>();
  ASSERT_TRUE(cluster.run_until([&] { return validator.fatal_error.has_value(); }, 3s));
  EXPECT_THAT(validator.fatal_error->message, HasSubstr("FORK at height 20"));
}

TEST(ForkCheck, APeerIsClearedOnlyByItsAnswer) {
  TestCluster cluster(100);
  cluster.run_to_height(40);
  bool are_replies_lost = true;
  cluster.filter_message = [&](ValidatorIndex, ValidatorIndex, Message& message) {
    const bool is_lost = are_replies_lost && std::holds_alternative<ForkCheckReply>(message);
    return is_lost ? std::nullopt : std::optional<Duration>(1ms);
  };
  TestValidator& validator = cluster.validators[3];
  validator.kill();
  validator.start();
  const auto is_cleared = [&] { return validator.ledger->is_peer_cleared(0); };
  EXPECT_FALSE(cluster.run_until(is_cleared, 6s));
  are_replies_lost = false;
  EXPECT_TRUE(cluster.run_until(is_cleared, 3s));
}

}  // namespace
}  // namespace tuvalo::ledger
