#include "verification/witness_pool.hpp"

#include <gtest/gtest.h>

#include "crypto/bundle_testing.hpp"
#include "protocol/committee_testing.hpp"

namespace tuvalo::verification {
namespace {

using protocol::BatchPtr;
using protocol::ValidatorIndex;

// Validator 0 of 21 equal stakes, with batches of lane 1.
class WitnessPoolTest : public testing::Test {
 protected:
  // Extends the lane with a batch for which this validator is at `position` of the ranking.
  BatchPtr make_batch(size_t position = 10) {
    for (uint32_t epoch = 1;; ++epoch) {
      const protocol::Hashed header(
          protocol::BatchHeader{protocol::Epoch(epoch), tip.lane, tip.sequence + 1, tip.digest, body.compute_digest()});
      if (ranking.get_rank_list(header.hash).own_position != position) continue;
      auto batch = std::make_shared<const protocol::Batch>(protocol::Batch{header, {}, body});
      tip = batch->get_tip();
      return batch;
    }
  }

  // Removes and returns the commands of one type.
  template <class Command>
  std::vector<Command> take_commands() {
    std::ranges::move(pool.take_commands(now), std::back_inserter(commands));
    std::vector<Command> taken;
    std::erase_if(commands, [&](const WitnessCommand& command) {
      if (std::holds_alternative<Command>(command)) taken.push_back(std::get<Command>(command));
      return std::holds_alternative<Command>(command);
    });
    return taken;
  }

  bool is_vote_permitted() { return !take_commands<PermitVote>().empty(); }

  void receive_reports(ValidatorIndex first, ValidatorIndex last, const BatchPtr& batch, uint32_t mask = 1) {
    for (ValidatorIndex sender = first; sender <= last; ++sender)
      pool.on_message(now, sender, SyncReport{{{batch->header.hash, mask}}});
  }

  // Returns the peer that is asked after the log turns out to lack the witnesses.
  ValidatorIndex take_request() {
    pool.on_witnesses_loaded(take_commands<LoadWitnesses>().at(0), nullptr);
    return take_commands<SendWitnessMessage>().at(0).peer;
  }

  protocol::TestCommittee validators{std::vector<uint64_t>(21, 1)};
  Ranking ranking{validators.committee, 0};
  WitnessPool pool{ranking};
  protocol::BatchBody body{crypto::seal_test_bundles(2)};
  protocol::WitnessesPtr witnesses = std::make_shared<protocol::Witnesses>(body.orders.witnesses);
  protocol::BlockPtr block = protocol::make_genesis_block({});
  protocol::LaneTip tip{1};
  std::vector<WitnessCommand> commands;
  Instant now{1s};
};

TEST_F(WitnessPoolTest, AGuardNeedsReportsFromMoreThanAThirdOfStake) {
  const BatchPtr batch = make_batch(14);
  pool.require_block(now, block, std::array{batch, make_batch(15)});
  receive_reports(1, 7, batch);
  receive_reports(1, 7, batch);
  receive_reports(21, 30, batch);
  EXPECT_FALSE(is_vote_permitted());
  receive_reports(8, 8, batch);
  EXPECT_TRUE(is_vote_permitted());
}

TEST_F(WitnessPoolTest, GuardsDoNotDependOnWhoIsDown) {
  const BatchPtr batch = make_batch();
  ranking.set_availability({.down = {0}});
  pool.require_block(now, block, std::array{batch});
  EXPECT_FALSE(is_vote_permitted());
}

TEST_F(WitnessPoolTest, AReportCoversOnlyItsMaskEvenIfItPrecedesTheBatches) {
  const std::array batches{make_batch(), make_batch(), make_batch()};
  receive_reports(1, 8, batches[2], 0b101);
  for (const size_t index : {2, 0, 1}) pool.on_batch(now, batches[index]);
  pool.require_block(now, block, std::array{batches[0], batches[2]});
  EXPECT_TRUE(is_vote_permitted());
  pool.require_block(now, block, batches);
  EXPECT_FALSE(is_vote_permitted());
}

TEST_F(WitnessPoolTest, ACheckerReportsFlushesAndVotesOnlyAfterTheSync) {
  const std::array batches{make_batch(0), make_batch(20), make_batch(7)};
  pool.require_block(now, block, batches);
  for (const size_t index : {0, 2}) pool.on_witnesses_pushed(batches[index]->header.hash, witnesses);
  EXPECT_EQ(take_commands<LogWitnesses>().size(), 0);
  for (const MatchWitnesses& match : take_commands<MatchWitnesses>())
    pool.on_witnesses_matched(match.batch->header.hash, witnesses);
  EXPECT_EQ(take_commands<LogWitnesses>().size(), 2);
  EXPECT_EQ(take_commands<SyncLog>().size(), 1);
  EXPECT_EQ(take_commands<BroadcastSyncReport>().size(), 0);
  EXPECT_FALSE(is_vote_permitted());
  pool.on_log_synced();
  EXPECT_EQ(encode(take_commands<BroadcastSyncReport>().at(0).report),
            encode(SyncReport{{{batches[2]->header.hash, 0b101}}}));
  EXPECT_EQ(take_commands<FlushSyncReports>().size(), 1);
  EXPECT_TRUE(is_vote_permitted());
}

TEST_F(WitnessPoolTest, AGuardFetchesFromAReporterWhenAReportIsLateAndSkipsBadData) {
  const BatchPtr batch = make_batch();
  const protocol::Hash digest = batch->header.hash;
  pool.require_block(now, block, std::array{batch});
  receive_reports(5, 6, batch);
  EXPECT_EQ(take_commands<LoadWitnesses>().size(), 0);
  now = pool.get_hedge_time();
  ASSERT_EQ(take_request(), 5);
  pool.on_message(now, 5, WitnessReply{digest, std::make_shared<protocol::Witnesses>()});
  ASSERT_EQ(take_commands<SendWitnessMessage>().at(0).peer, 6);
  pool.on_message(now, 6, WitnessReply{digest, witnesses});
  pool.on_witnesses_matched(digest, take_commands<MatchWitnesses>().at(0).witnesses);
  EXPECT_FALSE(is_vote_permitted());
  pool.on_log_synced();
  EXPECT_TRUE(is_vote_permitted());
}

TEST_F(WitnessPoolTest, AGuardFetchesBeforeTheRoundTimesOutWhileTheNetworkDelayKeepsGrowing) {
  pool.require_block(now, block, std::array{make_batch()});
  now += 100ms;
  pool.set_network_delay(100ms);
  EXPECT_EQ(take_commands<LoadWitnesses>().size(), 1);
}

TEST_F(WitnessPoolTest, AQueueThatFormsAfterTheProposalDelaysTheDistrustOfALane) {
  const BatchPtr batch = make_batch();
  pool.require_block(now, block, std::array{batch});
  const auto run_ticks = [&](Duration duration) {
    for (const Instant end_time = now + duration; now < end_time; now += 4ms) pool.on_tick(now);
  };
  run_ticks(80ms);
  pool.set_network_delay(1h);
  run_ticks(400ms);
  EXPECT_TRUE(pool.is_proposable(*batch));
  run_ticks(200ms);
  EXPECT_FALSE(pool.is_proposable(*batch));
}

TEST_F(WitnessPoolTest, ALaneSendsNoSecondCopyOfWitnessesWhileTheFirstIsQueued) {
  tip.lane = 0;
  const BatchPtr batch = make_batch();
  const protocol::Hash digest = batch->header.hash;
  pool.on_batch(now, batch);
  pool.on_witnesses_matched(digest, witnesses);
  const auto is_served = [&](Duration delay) {
    pool.on_message(now += delay, 5, WitnessRequest{{digest}});
    return std::get<WitnessReply>(take_commands<SendWitnessMessage>().at(0).message).witnesses.has_value();
  };
  EXPECT_TRUE(is_served(0ms));
  pool.set_network_delay(1h);
  EXPECT_FALSE(is_served(100ms));
  EXPECT_TRUE(is_served(400ms));
}

TEST_F(WitnessPoolTest, WitnessesThatMissTheirEntriesAreNeitherProposedNorFetchedAgain) {
  const BatchPtr batch = make_batch();
  pool.on_batch(now, batch);
  pool.on_witnesses_pushed(batch->header.hash, std::make_shared<protocol::Witnesses>(
                                                   witnesses->strip_commitments(batch->body.orders.entries.layout)));
  pool.fetch_witnesses(batch->header.hash);
  pool.on_match_failed(take_commands<MatchWitnesses>().at(0));
  ASSERT_EQ(take_request(), 1);
  EXPECT_TRUE(pool.is_proposable(*batch));
  pool.on_message(now, 1, WitnessReply{batch->header.hash, witnesses});
  pool.on_match_failed(take_commands<MatchWitnesses>().at(0));
  EXPECT_FALSE(pool.is_proposable(*batch));
  EXPECT_EQ(take_commands<LoadWitnesses>().size(), 0);
}

TEST_F(WitnessPoolTest, ADownLanesBatchIsProposedOnlyWithItsWitnesses) {
  const BatchPtr batch = make_batch();
  pool.on_batch(now, batch);
  EXPECT_TRUE(pool.is_proposable(*batch));
  ranking.set_availability({.down = {batch->header.lane}});
  EXPECT_FALSE(pool.is_proposable(*batch));
  pool.on_witnesses_matched(batch->header.hash, witnesses);
  EXPECT_TRUE(pool.is_proposable(*batch));
}

TEST_F(WitnessPoolTest, AfterAFailedBlockALanesClaimsCountForNothingForAGrowingTime) {
  const BatchPtr batch = make_batch();
  for (const Duration duration : {1min, 2min}) {
    pool.require_block(now, block, std::array{batch});
    EXPECT_TRUE(pool.is_proposable(*batch));
    for (int count = 0; count < 2; ++count) pool.on_tick(now += 50ms);
    pool.on_tick(now += duration - 1ms);
    EXPECT_FALSE(pool.is_proposable(*batch));
    pool.on_tick(now += 1ms);
  }
}

TEST_F(WitnessPoolTest, EveryValidatorReportsABatchUnderAnEarlierKeyEachTimeItsBlockStalls) {
  body.orders.entries.key_epoch = 0;
  const BatchPtr batch = make_batch(20);
  pool.require_block(now, block, std::array{batch});
  EXPECT_TRUE(is_vote_permitted());
  pool.on_tick(now += 50ms);
  ASSERT_EQ(take_request(), 1);
  pool.on_witnesses_matched(batch->header.hash, witnesses);
  EXPECT_EQ(take_commands<SyncLog>().size(), 1);
  pool.on_log_synced();
  EXPECT_EQ(take_commands<BroadcastSyncReport>().size(), 1);
  pool.require_block(now, block, std::array{batch});
  pool.on_tick(now += 50ms);
  EXPECT_EQ(take_commands<BroadcastSyncReport>().size(), 1);
}

TEST_F(WitnessPoolTest, AFloodOfRequestsCausesFewReadsOfTheLog) {
  for (int count = 0; count < 1000; ++count) pool.on_message(now, 2, WitnessRequest{{protocol::Hash{1}}});
  EXPECT_EQ(take_commands<LoadWitnesses>().size(), 64);
}

}  // namespace
}  // namespace tuvalo::verification
