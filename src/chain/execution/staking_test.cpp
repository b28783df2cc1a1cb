#include <gtest/gtest-spi.h>

#include <gmock/gmock.h>

#include <random>

#include "execution/parameter_changes.hpp"
#include "execution/staking_testing.hpp"

namespace tuvalo::execution {
namespace {

using testing::HasSubstr;

TEST_F(StakingTest, JoiningNeedsABondAndAQuorum) {
  EXPECT_THAT(run_request(5, make_join(5, 5, to_stake(1'000))), HasSubstr("deposit to its balance first"));
  fund(5, 20'000);
  EXPECT_THAT(run_request(5, make_join(5, 5, to_stake(999))), HasSubstr("below min_bond"));
  EXPECT_THAT(run_request(5, make_join(5, 5, to_stake(20'001))), HasSubstr("balance"));
  EXPECT_THAT(run_request(5, make_join(5, 1, to_stake(20'000))), HasSubstr("belongs to validator 1"));
  EXPECT_EQ(run_request(5, make_join(5, 5, to_stake(20'000))), "ok");
  const CastVote vote{AdmitValidator{make_operator_key(5).get_public_key()}};
  EXPECT_THAT(run_request(5, vote), HasSubstr("no vote"));
  for (const int voter : {0, 1, 2, 2}) EXPECT_EQ(run_request(voter, vote, 200), "ok");
  chain.run_to_next_epoch();
  EXPECT_EQ(get_voting_stake(5), Stake());
  EXPECT_EQ(run_request(3, vote), "ok");
  chain.run_to_next_epoch();
  EXPECT_EQ(chain.state.get_committee()->get_validators().size(), 6);
  EXPECT_EQ(get_voting_stake(5), Stake());
  chain.run_to_next_epoch();
  EXPECT_EQ(get_voting_stake(5), to_stake(20'000));
}

TEST_F(StakingTest, ANewcomerHasNoStakeUntilItIsPresentAndThenEndsTheEpoch) {
  chain.absent = {5};
  join(5, 20'000);
  chain.run_to_next_epoch();
  Height first_height = chain.state.get_height();
  chain.run_to_next_epoch();
  EXPECT_EQ(get_voting_stake(5), Stake());
  EXPECT_GT(chain.state.get_height(), first_height + 90);

  first_height = chain.state.get_height();
  chain.absent = {};
  chain.run_to_next_epoch();
  EXPECT_EQ(get_voting_stake(5), to_stake(20'000));
  EXPECT_LE(chain.state.get_height(), first_height + min_epoch_blocks);
}

TEST_F(StakingTest, ANewcomerCanJoinWhileAValidatorIsDown) {
  chain.absent = {4};
  join(5, 10'000);
  chain.run_to_next_epoch();
  chain.run_to_next_epoch();
  EXPECT_EQ(get_voting_stake(5), to_stake(10'000));
  EXPECT_EQ(get_voting_stake(4), to_stake(10'000));
}

TEST_F(StakingTest, ADepartureThatWouldConcentrateStakeWaitsForItsReplacement) {
  join(5, 10'000);
  join(6, 10'000);
  for (const int leaver : {2, 3, 4}) EXPECT_EQ(run_request(leaver, Leave{}), "ok");
  for (int epoch = 0; epoch < 2; ++epoch) {
    chain.run_to_next_epoch();
    EXPECT_LT(3 * get_voting_stake(0).value, chain.state.get_committee()->get_total_stake().value);
  }
  EXPECT_EQ(chain.state.get_committee()->get_validators().size(), 4);
}

TEST_F(StakingTest, AnAbsentNewcomerIsJailedAndIsNotOneOfTheLastFourValidators) {
  join(5, 10'000);
  EXPECT_EQ(run_request(4, Leave{}), "ok");
  chain.absent = {3, 5};
  chain.run_blocks(420);
  EXPECT_EQ(get_operator(3).status, ValidatorStatus::active);
  EXPECT_EQ(get_operator(5).status, ValidatorStatus::jailed);
}

TEST_F(StakingTest, AddedStakeNeverReachesAThird) {
  fund(1, 1'000'000);
  EXPECT_EQ(run_request(1, AddStake{to_stake(1'000'000)}), "ok");
  EXPECT_EQ(get_voting_stake(1), to_stake(10'000));
  chain.run_to_next_epoch();
  EXPECT_EQ(get_voting_stake(1), to_stake(20'000) - 1);
}

TEST_F(StakingTest, UnbondedStakeIsWithdrawableOnlyAfterItsEvidenceHasExpired) {
  const auto evidence = make_double_signature(1);
  EXPECT_THAT(run_request(1, Unbond{to_stake(9'001)}), HasSubstr("below min_bond"));
  EXPECT_EQ(run_request(1, Unbond{to_stake(4'000)}), "ok");
  chain.run_to_next_epoch();
  EXPECT_EQ(get_voting_stake(1), to_stake(6'000));
  EXPECT_THAT(run_request(1, Withdraw{to_usd(4'000), make_external_address({7})}), HasSubstr("balance of 0"));
  while (get_operator(1).balance == Stake()) chain.run_block();
  EXPECT_THAT(run_evidence(evidence), HasSubstr("expired"));
  EXPECT_EQ(run_request(1, Withdraw{to_usd(4'000), make_external_address({7})}), "ok");
  chain.run_blocks((get_withdrawal_publication_height(chain.state.get_height()) - chain.state.get_height()).value);
  EXPECT_EQ(chain.results.back()->public_result.withdrawal_hashes.size(), 1);
}

TEST_F(StakingTest, ARequestTakesEffectOnceAndNotAfterItsExpiry) {
  const OperatorRequest request{0, chain.state.get_height() + 10, Unbond{Stake(1)}};
  EXPECT_EQ(run_record(request, make_operator_key(1)), "ok");
  EXPECT_THAT(run_record(request, make_operator_key(1)), HasSubstr("nonce is 0, expected 1"));
  EXPECT_EQ(get_operator(1).bond, to_stake(10'000) - 1);
  EXPECT_THAT(run_request(2, CastVote{ChainParameters{}}, 0), HasSubstr("expired"));
  EXPECT_THAT(run_record(OracleReport{}, make_consensus_key(0)), HasSubstr("only operator requests and evidence"));
}

TEST_F(StakingTest, LeavingWaitsWhileItWouldCostTheQuorum) {
  chain.absent = {4};
  for (const int leaver : {1, 2}) EXPECT_EQ(run_request(leaver, Leave{}), "ok");
  chain.run_to_next_epoch();
  EXPECT_EQ(get_voting_stake(1), Stake());
  EXPECT_EQ(get_voting_stake(2), to_stake(10'000));
  EXPECT_TRUE(get_operator(1).unbonding.at(0).release_height);
  EXPECT_FALSE(get_operator(2).unbonding.at(0).release_height);
  EXPECT_THAT(run_request(1, AddStake{Stake(1)}), HasSubstr("status is left"));
}

TEST_F(StakingTest, KeysAndAddressesChangeAtBoundariesWithoutCostingTheQuorum) {
  ValidatorDescriptor moved = make_descriptor(2);
  moved.addresses.peer = "127.0.0.1:7000";
  EXPECT_EQ(run_request(1, make_proven_descriptor("test", make_descriptor(11), make_operator_key(1).get_public_key(),
                                                  make_consensus_key(11))),
            "ok");
  EXPECT_EQ(run_request(2, UpdateDescriptor{moved}), "ok");
  const auto old_key_evidence = make_double_signature(1);
  chain.run_to_next_epoch();
  EXPECT_EQ(chain.state.get_committee()->find_validator(1)->consensus_key, make_descriptor(11).consensus_key);
  EXPECT_EQ(chain.state.get_committee()->find_validator(2)->addresses.peer, "");
  EXPECT_EQ(run_evidence(old_key_evidence), "ok");
}

// The evidence has the same bytes as that of the test above, where the validator offends before it rotates.
TEST_F(StakingTest, KnownIssueV15ARetiredKeyCanStillGetItsValidatorSlashed) {
  ASSERT_EQ(run_request(1, make_proven_descriptor("test", make_descriptor(11), make_operator_key(1).get_public_key(),
                                                  make_consensus_key(11))),
            "ok");
  const auto offence = make_double_signature(1);
  chain.run_to_next_epoch();
  auto forgery = offence;
  const ChainId& chain_id = chain.state.get_committee()->get_chain_id();
  forgery.first_signature = make_consensus_key(1).sign(compute_signing_hash(chain_id, forgery.first));
  forgery.second_signature = make_consensus_key(1).sign(compute_signing_hash(chain_id, forgery.second));
  ASSERT_EQ(encode(forgery), encode(offence));
  const std::string outcome = run_evidence(forgery);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(outcome, "ok") << "V15: a retired key slashes", "V15: ");
}

TEST_F(StakingTest, AKeyIsAnnouncedOnlyWithAQuorumOfAcknowledgements) {
  chain.is_dealing = false;
  chain.run_blocks(100);
  std::vector<KeyAnnouncement> forgeries(4, chain.make_announcement());
  forgeries[0].signatures.resize(3);
  forgeries[1].signatures.assign(5, forgeries[1].signatures[0]);
  forgeries[2].statement.keys.envelope_key[0] ^= 1;
  forgeries[3].statement.pending_hash[0] ^= 1;
  for (const KeyAnnouncement& forgery : forgeries) chain.submit_record(forgery, make_consensus_key(0));
  EXPECT_FALSE(chain.run_block().next_epoch);
  chain.is_dealing = true;
  const BlockResult& result = chain.run_block();
  EXPECT_EQ(result.header.next_epoch_hash, compute_hash(result.next_epoch.value()));
  EXPECT_FALSE(result.pending_epoch);
}

TEST_F(StakingTest, APendingSetThatCannotDealIsChosenAgain) {
  join(5, 20'000);
  chain.run_to_next_epoch();
  chain.is_dealing = false;
  chain.run_blocks(100);
  ASSERT_EQ(chain.state.get_pending_epoch()->validators.at(5).stake, to_stake(20'000));
  chain.absent = {4, 5};
  chain.is_dealing = true;
  chain.run_to_next_epoch();
  EXPECT_EQ(get_voting_stake(5), Stake());
}

TEST_F(StakingTest, LongDowntimeJailsAndTheValidatorCanReturn) {
  chain.absent = {4};
  chain.run_blocks(150);
  chain.absent = {};
  chain.run_blocks(200);
  EXPECT_EQ(get_operator(4).status, ValidatorStatus::active);
  chain.absent = {4};
  chain.run_blocks(320);
  EXPECT_EQ(get_operator(4).status, ValidatorStatus::jailed);
  EXPECT_EQ(get_voting_stake(4), Stake());
  EXPECT_EQ(get_operator(4).bond, to_stake(10'000));

  chain.absent = {3};
  chain.run_blocks(320);
  EXPECT_EQ(get_operator(3).status, ValidatorStatus::active) << "jailing must leave four validators";
  chain.absent = {};
  EXPECT_EQ(run_request(4, Unjail{}), "ok");
  chain.run_blocks(220);
  EXPECT_EQ(get_voting_stake(4), to_stake(10'000));
}

TEST_F(StakingTest, DriftAnExpiredVoteDoesNotCountAndAPassedChangeWaitsOutItsDelay) {
  ChainParameters parameters = make_staking_genesis().parameters;
  EXPECT_THAT(run_request(0, CastVote{ChangeParameters{{{"unbonding_blocks", 1}}}}), HasSubstr("unbonding_blocks"));
  parameters.unbonding_blocks = 500;
  const CastVote vote{ChangeParameters{{{"unbonding_blocks", 500}}}};
  EXPECT_EQ(run_request(0, vote, 2), "ok");
  for (const int voter : {1, 2, 3}) EXPECT_EQ(run_request(voter, vote), "ok");
  EXPECT_TRUE(chain.state.get_staking_view().scheduled_proposals.empty());
  EXPECT_EQ(run_request(4, vote), "ok");
  chain.run_blocks(29);
  EXPECT_EQ(chain.state.get_staking_view().parameters.unbonding_blocks, 150);
  EXPECT_EQ(chain.run_block().public_result.parameters, parameters);
  EXPECT_EQ(chain.state.get_staking_view().parameters, parameters);
}

TEST_F(StakingTest, AVoteListsOrChangesAMarket) {
  EXPECT_THAT(
      run_request(0, CastVote{ChangeMarket{"BTCUSDC", {{"tick_decimals", 0}, {"tick_lot_value_micro_usd", 1'000}}}}),
      HasSubstr("cannot change"));
  pass_proposal(ChangeMarket{"ETHUSDC", list_values(MarketParameters())});
  pass_proposal(ChangeMarket{"BTCUSDC", {{"taker_fee_ppm", 900}}});
  EXPECT_EQ(chain.state.get_markets().size(), 1);
  chain.run_blocks(30);
  EXPECT_EQ(chain.state.get_markets().at(1).parameters.name, "ETHUSDC");
  EXPECT_EQ(chain.state.get_markets().at(0).parameters.taker_fee_ppm, 900);
}

TEST_F(StakingTest, AVotePausesAMarketAtOnceAndSettlesItAfterTheDelay) {
  const auto maker = chain.add_trader(0);
  const auto taker = chain.add_trader(1);
  chain.submit(maker, PlaceOrder{1, 0, Side::sell, test_price, Size(1)});
  chain.submit(taker, PlaceOrder{1, 0, Side::buy, test_price, Size(1)});
  EXPECT_NE(run_request(0, CastVote{SetMarketState{1, MarketState::paused}}), "ok");
  EXPECT_NE(run_request(0, CastVote{SetMarketState{0, MarketState::paused, test_price}}), "ok");

  pass_proposal(SetMarketState{0, MarketState::paused});
  const PublicResult paused = chain.run_block().public_result;
  EXPECT_THAT(paused.market_states, testing::ElementsAre(SetMarketState{0, MarketState::paused}));
  EXPECT_EQ(decode<PublicResult>(encode(paused)).value(), paused);
  EXPECT_EQ(chain.run_order(chain.submit(taker, PlaceOrder{2, 0, Side::buy, test_price, Size(1)})), "market_paused");

  pass_proposal(SetMarketState{0, MarketState::settled});
  chain.run_blocks(29);
  EXPECT_EQ(chain.state.get_account_view(taker.get_account_id())->positions.size(), 1);
  EXPECT_THAT(chain.run_block().public_result.market_states,
              testing::ElementsAre(SetMarketState{0, MarketState::settled, test_price}));
  chain.run_blocks(5);
  EXPECT_THAT(chain.state.get_account_view(taker.get_account_id())->positions, testing::IsEmpty());
  EXPECT_THAT(run_request(0, CastVote{SetMarketState{0, MarketState::trading}}), HasSubstr("settled"));
}

TEST_F(StakingTest, AWithdrawalToTheZeroAddressIsRefused) {
  fund(0, 100);
  EXPECT_EQ(run_request(0, Withdraw{to_usd(50)}), "the destination is the zero address");
  EXPECT_EQ(get_operator(0).balance, to_stake(100));
}

TEST_F(StakingTest, ANewChainStartsOnTheVersionOfItsGenesis) {
  EXPECT_EQ(chain.get_epoch(), Epoch(1));
  EXPECT_EQ(chain.state.get_committee()->get_version(), latest_protocol_version);
  EXPECT_FALSE(State::create(chain.genesis)->is_frozen());
}

class VotedUpgradeTest : public StakingTest, public testing::WithParamInterface<ProtocolVersion> {
 protected:
  VotedUpgradeTest() : StakingTest(GetParam()) {}

  // Running nodes repeat their reports.
  void run_reported_blocks(uint64_t count) {
    for (; count > 0; --count) {
      for (const auto& [validator, version] : repeated_versions) {
        if (chain.state.get_height().value % 20 == 0)
          chain.submit_record(VersionReport{chain.state.get_height(), version}, make_consensus_key(validator));
      }
      chain.run_block();
    }
  }

  std::map<ValidatorIndex, ProtocolVersion> repeated_versions;
};
INSTANTIATE_TEST_SUITE_P(From, VotedUpgradeTest, testing::Values(2, latest_protocol_version));

TEST_P(VotedUpgradeTest, AVersionStartsOnceItIsVotedInAndAQuorumReportsSupport) {
  const ProtocolVersion current = GetParam();
  const ProtocolVersion next = current + 1;
  const auto report = [&](ValidatorIndex validator, ProtocolVersion version, uint64_t age_blocks = 0) {
    run_record(VersionReport{chain.state.get_height() - age_blocks, version}, make_consensus_key(validator));
    if (age_blocks == 0) repeated_versions[validator] = version;
  };
  const auto get_next_version = [&] {
    for (const Epoch epoch = chain.get_epoch(); chain.get_epoch() == epoch;) run_reported_blocks(1);
    return chain.state.get_committee()->get_version();
  };
  for (const ValidatorIndex validator : {0, 1, 2, 3}) report(validator, next);
  EXPECT_EQ(get_next_version(), current) << "reports are no vote";

  report(3, current);
  report(3, next, 10);
  report(9, next);
  EXPECT_THAT(run_request(0, CastVote{UpgradeProtocol{static_cast<ProtocolVersion>(next + 1)}}),
              HasSubstr(fmt::format("expected {}", next)));
  pass_proposal(UpgradeProtocol{next});
  EXPECT_EQ(get_next_version(), current) << "three of five validators are no quorum";

  const Height first_height = chain.state.get_height();
  report(4, next);
  EXPECT_EQ(get_next_version(), next);
  EXPECT_LE(chain.state.get_height(), first_height + min_epoch_blocks);
  EXPECT_EQ(get_next_version(), next);
}

class LiveUpgradeTest : public VotedUpgradeTest {};
INSTANTIATE_TEST_SUITE_P(From, LiveUpgradeTest, testing::Values(last_frozen_version + 1, latest_protocol_version));

TEST_P(LiveUpgradeTest, AVersionWaitsUntilItsSupportingQuorumIsPresent) {
  const ProtocolVersion next = GetParam() + 1;
  repeated_versions = {{0, next}, {1, next}, {2, next}, {4, next}};
  run_reported_blocks(20);
  repeated_versions.erase(4);
  chain.absent = {4};
  run_reported_blocks(100);
  pass_proposal(UpgradeProtocol{next});
  run_reported_blocks(100);
  EXPECT_EQ(chain.get_next_version(), GetParam());

  chain.absent = {};
  run_reported_blocks(100);
  EXPECT_EQ(chain.get_next_version(), GetParam()) << "V78: it may have returned on an older release";

  repeated_versions[3] = next;
  run_reported_blocks(2 * min_epoch_blocks);
  EXPECT_EQ(chain.state.get_committee()->get_version(), next);
}

TEST_F(StakingTest, UnbondedStakeIsReleasedWithoutWaitingForAnEpoch) {
  ASSERT_EQ(run_request(1, Unbond{to_stake(4'000)}), "ok");
  chain.run_to_next_epoch();
  const Height release_height = get_operator(1).unbonding.at(0).release_height.value();
  chain.run_blocks((release_height - chain.state.get_height()).value - 1);
  EXPECT_EQ(get_operator(1).balance, Stake());
  chain.run_blocks(20);
  EXPECT_EQ(get_operator(1).balance, to_stake(4'000));
}

class Version1StakingTest : public StakingTest {
 protected:
  Version1StakingTest() : StakingTest(first_protocol_version) {}
};

TEST_F(Version1StakingTest, ANewcomerGetsAFifthAtOnceUnlessThatCostsTheQuorum) {
  chain.absent = {4};
  join(5, 20'000);
  chain.run_to_next_epoch();
  EXPECT_EQ(chain.state.get_committee()->find_validator(5), nullptr);
  chain.absent = {};
  chain.run_to_next_epoch();
  EXPECT_EQ(get_voting_stake(5), to_stake(12'500));
  chain.run_to_next_epoch();
  EXPECT_EQ(get_voting_stake(5), to_stake(20'000));
}

TEST_F(Version1StakingTest, TheRecordsOfVersion2HaveNoEffect) {
  EXPECT_THAT(run_request(0, CastVote{UpgradeProtocol{2}}), HasSubstr("no such proposal"));
  EXPECT_THAT(run_request(0, CastVote{SetMarketState{0, MarketState::paused}}), HasSubstr("no such proposal"));
  run_record(VersionReport{Height(1), 9}, make_consensus_key(0));
  EXPECT_EQ(encode(chain.state.get_staking_view().upgrades), encode(Upgrades()));
  chain.attest_by_all({{1, DepositTarget::operator_balance, get_id(0), to_usd(5)}, Deposit{2}});
  chain.run_block();
  EXPECT_EQ(get_operator(0).balance, Stake());
}

TEST_F(Version1StakingTest, TheEpochEndsAsSoonAsAQuorumDealsForVersion4) {
  chain.run_to_next_epoch();
  EXPECT_EQ(chain.state.get_committee()->get_version(), 1);
  EXPECT_GT(chain.state.get_height(), Height(90));

  chain.run_blocks(min_epoch_blocks);
  chain.dealer_version = latest_protocol_version;
  chain.run_blocks(2);
  EXPECT_EQ(chain.state.get_committee()->get_version(), 4);

  chain.dealer_version = first_protocol_version;
  chain.run_blocks(150);
  EXPECT_EQ(chain.get_epoch(), Epoch(3)) << "no announcement returns to version 1";
}

TEST_F(StakingTest, FeesArePaidByStakeAndPresence) {
  EXPECT_EQ(run_request(1, Unbond{to_stake(5'000)}), "ok");
  chain.absent = {4};
  chain.run_to_next_epoch();
  const auto maker = chain.add_trader(0);
  const auto taker = chain.add_trader(1);
  chain.submit(maker, PlaceOrder{1, 0, Side::sell, test_price, Size(1'175)});
  chain.submit(taker, PlaceOrder{1, 0, Side::buy, test_price, Size(1'175)});
  chain.run_to_next_epoch();
  // The fees are 70.50 USD, of which whole payout units are paid.
  EXPECT_EQ(get_operator(0).balance, to_stake(20));
  EXPECT_EQ(get_operator(1).balance, to_stake(10));
  EXPECT_EQ(get_operator(4).balance, Stake());
  EXPECT_EQ(chain.state.get_staking_view().totals.fees_paid, to_stake(70));
  chain.submit(maker, PlaceOrder{2, 0, Side::sell, test_price, Size(575)});
  chain.submit(taker, PlaceOrder{2, 0, Side::buy, test_price, Size(575)});
  chain.run_to_next_epoch();
  EXPECT_EQ(chain.state.get_staking_view().totals.fees_paid, to_stake(105));
}

TEST_F(StakingTest, EachKindOfEquivocationSlashesOnce) {
  const ResultStatement result{chain.get_epoch(), Height(2), {1}, {1}};
  const ResultStatement rival{chain.get_epoch(), Height(2), {1}, {2}};
  const std::vector<Evidence> offences{make_double_signature<ProposalStatement>(0),
                                       make_double_signature<VoteStatement>(1),
                                       make_double_signature<CommitStatement>(2), make_equivocation(3, result, rival)};
  EXPECT_EQ(run_request(1, Unbond{to_stake(9'000)}), "ok");
  for (const Evidence& evidence : offences) {
    EXPECT_EQ(run_evidence(evidence), "ok");
    EXPECT_THAT(run_evidence(evidence), HasSubstr("already slashed"));
  }
  EXPECT_EQ(chain.state.get_staking_view().totals.slashed, to_stake(4 * 500));
}

TEST_F(StakingTest, ASlashedValidatorIsRemovedEarlyAndForGood) {
  EXPECT_EQ(run_evidence(make_double_signature(2)), "ok");
  chain.run_blocks(min_epoch_blocks);
  EXPECT_EQ(get_voting_stake(2), Stake());
  EXPECT_THAT(run_request(2, Unjail{}), HasSubstr("status is slashed"));
  chain.run_blocks(220);
  EXPECT_EQ(get_operator(2).balance, to_stake(9'500));
}

TEST_F(StakingTest, WhatAnHonestValidatorSignsIsNoEvidence) {
  const VoteStatement vote{{chain.get_epoch(), Round(5), {1}}};
  EXPECT_THAT(run_evidence(make_equivocation(1, vote, vote)), HasSubstr("do not conflict"));
  EXPECT_THAT(run_evidence(make_equivocation(1, vote, VoteStatement{{vote.epoch, Round(6), {2}}})),
              HasSubstr("do not conflict"));
  EXPECT_THAT(run_evidence(make_equivocation(1, vote, VoteStatement{{Epoch(0), Round(5), {2}}})),
              HasSubstr("do not conflict"));
  auto forged = make_double_signature(1);
  forged.second_signature = sign(CommitStatement{forged.second}, 1);
  EXPECT_THAT(run_evidence(forged), HasSubstr("not from validator 1"));
  forged.second_signature = sign(forged.second, 2);
  EXPECT_THAT(run_evidence(forged), HasSubstr("not from validator 1"));
  EXPECT_THAT(run_evidence(make_double_signature(9)), HasSubstr("not a member"));
  EXPECT_EQ(chain.state.get_staking_view().totals.slashed, Stake());
}

class BrokenPromiseTest : public StakingTest {
 protected:
  BrokenPromiseTest() {
    for (uint64_t sequence = 1; sequence <= 3; ++sequence) {
      headers.push_back({chain.get_epoch(), 2, sequence, sequence == 1 ? Hash{} : compute_hash(headers.back())});
    }
  }

  LaneTip get_tip(size_t sequence) const { return {2, sequence, compute_hash(headers[sequence - 1])}; }

  // Validator 0 promises batch 3 of lane 2, and finalizes a block that reaches `tip`.
  BrokenBatchPromise run_promised_block(const LaneTip& tip) {
    chain.lane_tips = {tip};
    chain.run_block();
    const BatchPromise promise{chain.last_block->epoch, chain.last_block->round, {get_tip(3)}};
    return {{promise, sign(promise, 0)}, *chain.last_block, {headers[1], headers[2]}};
  }

  std::vector<BatchHeader> headers;
};

TEST_F(BrokenPromiseTest, AFinalizedBlockThatOmitsAPromisedBatchSlashesItsLeader) {
  EXPECT_EQ(run_evidence(run_promised_block(get_tip(1))), "ok");
  EXPECT_EQ(get_operator(0).status, ValidatorStatus::slashed);
}

TEST_F(BrokenPromiseTest, AKeptVoidForgedOrExpiredPromiseDoesNot) {
  BrokenBatchPromise kept = run_promised_block(get_tip(3));
  EXPECT_THAT(run_evidence(kept), HasSubstr("does not extend"));
  kept.block.payload.lane_tips = {get_tip(1)};
  EXPECT_THAT(run_evidence(kept), HasSubstr("not the finalized block"));
  EXPECT_THAT(run_evidence(run_promised_block({2, 1, {9}})), HasSubstr("does not extend"));

  const BrokenBatchPromise broken = run_promised_block(get_tip(1));
  BrokenBatchPromise altered = broken;
  altered.headers.pop_back();
  EXPECT_THAT(run_evidence(altered), HasSubstr("not in the promise"));
  altered.promise.promise.batches = {get_tip(2)};
  EXPECT_THAT(run_evidence(altered), HasSubstr("not from validator 0"));
  altered = broken;
  altered.block = *chain.last_block;
  EXPECT_THAT(run_evidence(altered), HasSubstr("not of the promise's epoch"));
  chain.run_blocks(120);
  EXPECT_THAT(run_evidence(broken), HasSubstr("expired"));
}

TEST_F(StakingTest, AnAbsenceSignedByMoreThanAThirdOfStakeSlashesTheLeader) {
  chain.run_block();
  const Block block = *chain.last_block;
  const std::vector<Hash> leaves{Hash{7}};
  const crypto::MerkleTree tree({crypto::compute_merkle_root(leaves)});
  const Promise promise{block.epoch, block.round, 0, tree.get_root()};
  const AbsenceStatement statement{block.epoch, block.round, block.height, 0, leaves[0]};
  const BrokenPromise broken{{{promise, sign(promise, 0)}, tree.get_path(0), {0}, leaves, {1}},
                             statement,
                             {{1, sign(statement, 1)}, {2, sign(statement, 2)}, {9, sign(statement, 9)}}};
  const auto expect_refusal = [&](const char* cause, const std::function<void(BrokenPromise&)>& alter) {
    BrokenPromise altered = broken;
    alter(altered);
    EXPECT_THAT(run_evidence(altered), HasSubstr(cause));
  };
  expect_refusal("more than a third", [](auto& altered) { altered.signatures[1].signer = 3; });
  expect_refusal("more than a third", [](auto& altered) { altered.statement.height = altered.statement.height - 1; });
  expect_refusal("ascending", [](auto& altered) { altered.signatures[1] = altered.signatures[0]; });
  expect_refusal("does not cover", [](auto& altered) { altered.promised.leaves[0] = altered.statement.leaf = {8}; });
  expect_refusal("does not cover", [](auto& altered) { altered.statement.leaf = {8}; });
  expect_refusal("not of the promise's epoch", [](auto& altered) { ++altered.promised.promise.promise.round; });
  expect_refusal("not from validator 0", [](auto& altered) { ++altered.promised.promise.promise.number; });
  EXPECT_EQ(run_evidence(broken), "ok");
  EXPECT_EQ(get_operator(0).status, ValidatorStatus::slashed);
  chain.run_blocks(120);
  EXPECT_THAT(run_evidence(broken), HasSubstr("expired"));
}

TEST_F(StakingTest, RandomOperationsConserveStakeAndSurviveSnapshots) {
  std::mt19937_64 random(11);
  for (int step = 0; step < 1'500; ++step) {
    const uint64_t index = random() % 8;
    const uint64_t usd = 1 + random() % 5'000;
    const uint64_t candidate = 5 + get_operator(5).index.has_value() + get_operator(6).index.has_value();
    const std::vector<Operation> operations{make_join(index, index, to_stake(usd)),
                                            AddStake{to_stake(usd)},
                                            Unbond{to_stake(usd)},
                                            Unjail{},
                                            Withdraw{to_usd(static_cast<int64_t>(usd)), make_external_address({7})},
                                            CastVote{AdmitValidator{make_operator_key(candidate).get_public_key()}}};
    if (step % 20 == 0) fund(index, 3'000);
    if (step == 700) run_evidence(make_double_signature(2));
    run_request(index, step == 1'000 ? Leave{} : operations[random() % operations.size()], 500);
    if (step % 50 == 0) chain.state = decode<State>(encode(chain.state)).value();
    expect_conservation();
  }
  EXPECT_TRUE(get_operator(5).index);
  EXPECT_GT(chain.state.get_staking_view().totals.withdrawn, Stake());
}

}  // namespace
}  // namespace tuvalo::execution
