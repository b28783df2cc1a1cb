// Late votes, and proposals whose votes or delays overlap. Version 2 keeps the results that its stored blocks have.
#include "execution/parameter_changes.hpp"
#include "execution/staking_testing.hpp"

namespace tuvalo::execution {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

ChangeParameters make_change(const std::string& key, int64_t value) { return {{{key, value}}}; }

class GovernanceTest : public StakingTest {
 protected:
  explicit GovernanceTest(ProtocolVersion version = latest_protocol_version) : StakingTest(version) {}

  StakingView get_view() const { return chain.state.get_staking_view(); }
  MarketParameters get_market() const { return chain.state.get_markets().at(0).parameters; }
  void pass_state(MarketState state) { pass_proposal(SetMarketState{0, state}); }
  MarketState get_state_after(uint64_t block_count) {
    chain.state = decode<State>(encode(chain.state)).value();
    chain.run_blocks(block_count);
    return chain.state.get_markets().at(0).status.state;
  }
  // Validator 1 offends and unbonds, `proposal` passes, and the evidence comes once the stake is released.
  std::string run_evidence_after_release(const Proposal& proposal) {
    const auto evidence = make_double_signature(1);
    EXPECT_EQ(run_request(1, Unbond{to_stake(4'000)}), "ok");
    chain.run_to_next_epoch();
    pass_proposal(proposal);
    while (get_operator(1).balance == Stake()) chain.run_block();
    return run_evidence(evidence);
  }
  // Three of five validators vote to pause, and a fourth leaves.
  MarketState get_state_after_a_departure() {
    for (const int voter : {0, 1, 2})
      EXPECT_EQ(run_request(voter, CastVote{SetMarketState{0, MarketState::paused}}, 500), "ok");
    EXPECT_EQ(run_request(4, Leave{}), "ok");
    chain.run_to_next_epoch();
    EXPECT_EQ(get_voting_stake(4), Stake());
    return get_state_after(2);
  }
};

class Version2GovernanceTest : public GovernanceTest {
 protected:
  Version2GovernanceTest() : GovernanceTest(2) {}

  // `cast_votes` runs in the last blocks of version 2.
  void upgrade_after(const std::function<void()>& cast_votes) {
    chain.run_blocks(50);
    cast_votes();
    chain.dealer_version = latest_protocol_version;
    chain.run_to_next_epoch();
    ASSERT_EQ(get_view().epoch.get_version(), last_frozen_version + 1);
  }
};

TEST_F(GovernanceTest, ALateVoteOpensNothing) {
  for (const Proposal& proposal : std::vector<Proposal>{
           SetMarketState{0, MarketState::paused}, SetMarketState{0, MarketState::trading},
           SetMarketState{0, MarketState::delisted}, make_change("slash_bps", 600),
           ChangeMarket{"ETHUSDC", list_values(MarketParameters())}, UpgradeProtocol{latest_protocol_version + 1}}) {
    pass_proposal(proposal);
    for (int attempt = 0; attempt < 2; ++attempt) {
      EXPECT_EQ(run_request(4, CastVote{proposal}), "ok");
      EXPECT_THAT(get_view().open_proposals, IsEmpty()) << "proposal kind " << proposal.index();
      chain.run_blocks(30);
    }
  }
}

TEST_F(Version2GovernanceTest, ALateVoteReopensItsProposal) {
  pass_state(MarketState::paused);
  EXPECT_EQ(run_request(4, CastVote{SetMarketState{0, MarketState::paused}}), "ok");
  EXPECT_EQ(get_view().open_proposals.size(), 1);
}

TEST_F(GovernanceTest, AResumedMarketTakesTheLatestReportsInItsFirstBlock) {
  pass_state(MarketState::paused);
  chain.run_block();
  chain.prices[0] = test_price + 1'000;
  chain.run_blocks(22);
  EXPECT_EQ(chain.state.compute_oracle_prices().at(0).price, chain.prices[0]);
  pass_state(MarketState::trading);
  ASSERT_EQ(chain.state.get_markets()[0].status.oracle_price, test_price);
  EXPECT_EQ(get_state_after(1), MarketState::trading);
  EXPECT_EQ(chain.state.get_markets()[0].status.oracle_price, chain.prices[0]);
}

TEST_F(GovernanceTest, TheLimitOfOpenVotesBlocksNoPause) {
  for (int64_t value = 1; value <= 32; ++value)
    EXPECT_EQ(run_request(0, CastVote{make_change("slash_bps", value)}), "ok");
  EXPECT_THAT(run_request(0, CastVote{make_change("slash_bps", 33)}), HasSubstr("32 open votes"));
  pass_state(MarketState::paused);
  EXPECT_EQ(get_state_after(1), MarketState::paused);
}

TEST_F(GovernanceTest, AMarketProposalChangesOnlyItsKeys) {
  const std::vector<MarginTier> tiers{{Money(0), 200, 100}};
  pass_proposal(ChangeMarket{"BTCUSDC", {}, tiers});
  pass_proposal(ChangeMarket{"BTCUSDC", {{"taker_fee_ppm", 400}}});
  chain.run_blocks(30);
  EXPECT_EQ(get_market(), (MarketParameters{.name = "BTCUSDC", .tiers = tiers, .taker_fee_ppm = 400}));
}

TEST_F(GovernanceTest, OverlappingVotesBothPass) {
  for (int voter = 0; voter < 5; ++voter) {
    EXPECT_EQ(run_request(voter, CastVote{make_change("slash_bps", 1'000)}), "ok");
    EXPECT_EQ(run_request(voter, CastVote{make_change("jail_after_blocks", 6'000)}), "ok");
  }
  chain.run_blocks(30);
  EXPECT_EQ(get_view().parameters.slash_bps, 1'000);
  EXPECT_EQ(get_view().parameters.jail_after_blocks, 6'000);
}

TEST_F(GovernanceTest, AnOlderProposalWithALongerDelayUndoesNoNewerOne) {
  pass_proposal(make_change("governance_delay_blocks", 1));
  chain.run_blocks(24);
  pass_proposal(ChangeParameters{{{"slash_bps", 600}, {"jail_after_blocks", 6'000}}});
  chain.run_blocks(2);
  pass_proposal(make_change("slash_bps", 700));
  chain.run_block();
  EXPECT_EQ(get_view().parameters.slash_bps, 700);
  EXPECT_EQ(get_view().parameters.jail_after_blocks, 200);
  chain.run_blocks(30);
  EXPECT_EQ(get_view().parameters.slash_bps, 700);
  EXPECT_EQ(get_view().parameters.jail_after_blocks, 6'000);
}

TEST_F(GovernanceTest, AnInvalidChangeIsRefusedWithItsCause) {
  EXPECT_THAT(run_request(0, CastVote{make_change("slash", 1)}), HasSubstr("unknown key"));
  EXPECT_THAT(run_request(0, CastVote{make_change("slash_bps", (int64_t{1} << 32) + 1)}), HasSubstr("slash_bps is"));
  EXPECT_THAT(run_request(0, CastVote{ChangeMarket{"ETHUSDC", {{"taker_fee_ppm", 1}}}}), HasSubstr("tick_mantissa"));
  EXPECT_THAT(run_request(0, CastVote{get_view().parameters}), HasSubstr("no such proposal"));
  pass_proposal(make_change("unbonding_blocks", 125));
  EXPECT_THAT(run_request(0, CastVote{make_change("evidence_window_blocks", 140)}), HasSubstr("must outlast"));
}

TEST_F(Version2GovernanceTest, AnInvalidChangeIsRefusedAndAValidOneTakesEffect) {
  ChainParameters parameters = get_view().parameters;
  parameters.unbonding_blocks = 1;
  EXPECT_THAT(run_request(0, CastVote{parameters}), HasSubstr("unbonding_blocks"));
  EXPECT_THAT(run_request(0, CastVote{SetMarket{{.name = "BTCUSDC", .tick = {1, 0}, .tick_lot_value = 1'000}}}),
              HasSubstr("cannot change"));
  parameters.unbonding_blocks = 500;
  pass_proposal(parameters);
  pass_proposal(SetMarket{{.name = "ETHUSDC"}});
  chain.run_blocks(30);
  EXPECT_EQ(get_view().parameters, parameters);
  EXPECT_EQ(chain.state.get_markets().at(1).parameters.name, "ETHUSDC");
}

TEST_F(GovernanceTest, ADelistingWaitsForTheEndOfAPause) {
  pass_state(MarketState::delisted);
  for (int pause = 0; pause < 2; ++pause) {
    pass_state(MarketState::paused);
    EXPECT_EQ(get_state_after(40), MarketState::paused);
    pass_state(MarketState::trading);
    EXPECT_EQ(get_state_after(1), MarketState::delisted);
  }
  pass_state(MarketState::trading);
  EXPECT_EQ(get_state_after(40), MarketState::trading);
}

TEST_F(Version2GovernanceTest, ADelistingEndsAPause) {
  pass_state(MarketState::delisted);
  pass_state(MarketState::paused);
  EXPECT_EQ(get_state_after(40), MarketState::delisted);
}

TEST_F(GovernanceTest, AResumptionOutsideAPauseCancelsScheduledClosures) {
  pass_state(MarketState::delisted);
  pass_state(MarketState::settled);
  pass_state(MarketState::trading);
  EXPECT_EQ(get_state_after(40), MarketState::trading);
}

TEST_F(GovernanceTest, OnlyASettlementThatPassesInAPauseEndsIt) {
  pass_state(MarketState::settled);
  pass_state(MarketState::paused);
  EXPECT_EQ(get_state_after(40), MarketState::paused);
  pass_state(MarketState::settled);
  EXPECT_EQ(get_state_after(29), MarketState::paused);
  EXPECT_EQ(get_state_after(1), MarketState::settled);
}

TEST_F(GovernanceTest, ASettlementThatWaitedForAPauseWaitsForAReportedPrice) {
  pass_state(MarketState::settled);
  pass_state(MarketState::paused);
  chain.prices[0] = Price(0);
  ASSERT_EQ(get_state_after(150), MarketState::paused);
  pass_state(MarketState::trading);
  EXPECT_NE(get_state_after(25), MarketState::settled);
  chain.prices[0] = test_price + 1'000;
  EXPECT_EQ(get_state_after(25), MarketState::settled);
  EXPECT_EQ(chain.state.get_markets()[0].status.oracle_price, chain.prices[0]);
}

TEST_F(GovernanceTest, ALateVoteForAFinalChangeSucceeds) {
  join(5, 10'000);
  pass_state(MarketState::settled);
  ASSERT_EQ(get_state_after(31), MarketState::settled);
  EXPECT_EQ(run_request(4, CastVote{AdmitValidator{make_operator_key(5).get_public_key()}}), "ok");
  EXPECT_EQ(run_request(4, CastVote{SetMarketState{0, MarketState::settled}}), "ok");
  EXPECT_EQ(run_request(4, CastVote{UpgradeProtocol{latest_protocol_version}}), "ok");
  EXPECT_THAT(run_request(4, CastVote{SetMarketState{0, MarketState::settled, Price(1)}}),
              HasSubstr("already settled"));
  EXPECT_THAT(get_view().open_proposals, IsEmpty());
}

TEST_F(GovernanceTest, ALateVoteToEndAPauseIsNoVoteToEndADelisting) {
  pass_state(MarketState::delisted);
  pass_state(MarketState::paused);
  chain.run_blocks(40);
  pass_state(MarketState::trading);
  ASSERT_EQ(get_state_after(1), MarketState::delisted);
  EXPECT_EQ(run_request(4, CastVote{SetMarketState{0, MarketState::trading}}), "ok");
  EXPECT_THAT(get_view().open_proposals, IsEmpty());
  EXPECT_EQ(run_request(4, CastVote{SetMarketState{0, MarketState::trading}}), "ok");
  EXPECT_EQ(get_view().open_proposals.size(), 1);
}

TEST_F(GovernanceTest, VotesThatBecomeAQuorumAtABoundaryPass) {
  EXPECT_EQ(get_state_after_a_departure(), MarketState::paused);
  EXPECT_THAT(get_view().open_proposals, IsEmpty());
}

TEST_F(Version2GovernanceTest, VotesThatBecomeAQuorumAtABoundaryStayOpen) {
  EXPECT_EQ(get_state_after_a_departure(), MarketState::trading);
}

TEST_F(GovernanceTest, AProposalThatPassesClosesItsOlderRivals) {
  const auto make_proposals = [](int64_t value) {
    return std::vector<Proposal>{make_change("slash_bps", value), ChangeMarket{"BTCUSDC", {{"taker_fee_ppm", value}}},
                                 SetMarketState{0, MarketState::settled, Price(value)}};
  };
  for (const Proposal& proposal : make_proposals(4'000)) ASSERT_EQ(run_request(0, CastVote{proposal}, 500), "ok");
  ASSERT_EQ(run_request(0, CastVote{make_change("jail_after_blocks", 6'000)}, 500), "ok");
  for (const Proposal& proposal : make_proposals(400)) pass_proposal(proposal);
  EXPECT_EQ(get_view().open_proposals.size(), 1);
}

TEST_F(GovernanceTest, ACorrectedVoteForANewerRivalIsRemoved) {
  const std::vector<std::pair<Proposal, Proposal>> pairs{
      {make_change("slash_bps", 400), make_change("slash_bps", 4'000)},
      {SetMarketState{0, MarketState::settled, Price(400)}, SetMarketState{0, MarketState::settled, Price(40)}}};
  for (const auto& [correct, mistyped] : pairs) {
    ASSERT_EQ(run_request(3, CastVote{correct}), "ok");
    ASSERT_EQ(run_request(0, CastVote{mistyped}), "ok");
    for (const int voter : {0, 1, 2}) ASSERT_EQ(run_request(voter, CastVote{correct}), "ok");
    chain.run_block();
    EXPECT_THAT(get_view().open_proposals, IsEmpty());
  }
}

TEST_F(GovernanceTest, ACorrectedVoteWithALongerLifetimeIsRemoved) {
  const Proposal correct = make_change("slash_bps", 400);
  ASSERT_EQ(run_request(3, CastVote{correct}), "ok");
  ASSERT_EQ(run_request(0, CastVote{make_change("slash_bps", 4'000)}, 500), "ok");
  for (const int voter : {0, 1, 2}) ASSERT_EQ(run_request(voter, CastVote{correct}), "ok");
  chain.run_block();
  EXPECT_THAT(get_view().open_proposals, IsEmpty());
}

TEST_F(GovernanceTest, AVoteForWhatIsInForceRetractsARivalVote) {
  ASSERT_EQ(run_request(0, CastVote{SetMarketState{0, MarketState::paused}}), "ok");
  ASSERT_EQ(run_request(0, CastVote{SetMarketState{0, MarketState::trading}}), "ok");
  EXPECT_THAT(get_view().open_proposals, IsEmpty());
}

// Version 2 keeps each of these votes.
class VoidVoteTest : public GovernanceTest, public testing::WithParamInterface<ProtocolVersion> {
 protected:
  VoidVoteTest() : GovernanceTest(GetParam()) {}

  void expect_no_vote_from_version_3() const { EXPECT_EQ(get_view().open_proposals.empty(), GetParam() >= 3); }
};

TEST_P(VoidVoteTest, ResumeRetractsVotesToDelistAndSettle) {
  for (const MarketState state : {MarketState::delisted, MarketState::settled, MarketState::trading})
    ASSERT_EQ(run_request(0, CastVote{SetMarketState{0, state}}), "ok");
  expect_no_vote_from_version_3();
}

TEST_P(VoidVoteTest, APassedSettlementClosesEarlierVotesToResume) {
  pass_state(MarketState::delisted);
  ASSERT_EQ(get_state_after(30), MarketState::delisted);
  const CastVote resume_vote{SetMarketState{0, MarketState::trading}};
  for (const int voter : {0, 1, 2}) ASSERT_EQ(run_request(voter, resume_vote, 500), "ok");
  pass_state(MarketState::settled);
  expect_no_vote_from_version_3();
  ASSERT_EQ(run_request(4, resume_vote), "ok");
  EXPECT_EQ(get_state_after(30), MarketState::settled);
}

TEST_P(VoidVoteTest, ALateVoteToDelistRetractsAVoteToResume) {
  pass_state(MarketState::delisted);
  ASSERT_EQ(get_state_after(30), MarketState::delisted);
  for (const MarketState state : {MarketState::trading, MarketState::delisted})
    ASSERT_EQ(run_request(0, CastVote{SetMarketState{0, state}}), "ok");
  expect_no_vote_from_version_3();
}

TEST_P(VoidVoteTest, SlashingRemovesTheOffendersVotes) {
  ASSERT_EQ(run_request(1, CastVote{SetMarketState{0, MarketState::settled}}), "ok");
  ASSERT_EQ(run_evidence(make_double_signature(1)), "ok");
  expect_no_vote_from_version_3();
}

TEST_P(VoidVoteTest, ACandidateThatLeavesLosesItsAdmissionVotes) {
  fund(5, 10'000);
  ASSERT_EQ(run_request(5, make_join(5, 5, to_stake(10'000))), "ok");
  ASSERT_EQ(run_request(0, CastVote{AdmitValidator{make_operator_key(5).get_public_key()}}), "ok");
  ASSERT_EQ(run_request(5, Leave{}), "ok");
  expect_no_vote_from_version_3();
}

INSTANTIATE_TEST_SUITE_P(Governance, VoidVoteTest, testing::Values(2, 3, 4));

TEST_F(GovernanceTest, AVoteToEndAPauseRetractsNoVoteToDelist) {
  pass_state(MarketState::paused);
  for (const int voter : {0, 4})
    ASSERT_EQ(run_request(voter, CastVote{SetMarketState{0, MarketState::delisted}}), "ok");
  pass_state(MarketState::trading);
  for (const size_t vote_count : {2, 1}) {
    ASSERT_EQ(run_request(4, CastVote{SetMarketState{0, MarketState::trading}}), "ok");
    EXPECT_EQ(get_view().open_proposals.at(0).vote_expiries.size(), vote_count);
  }
}

TEST_F(GovernanceTest, AVoteToCancelASettlementIsRetractedBySettleAndNotByDelist) {
  pass_state(MarketState::delisted);
  ASSERT_EQ(get_state_after(30), MarketState::delisted);
  pass_state(MarketState::settled);
  for (const MarketState state : {MarketState::trading, MarketState::delisted, MarketState::settled}) {
    ASSERT_EQ(run_request(0, CastVote{SetMarketState{0, state}}), "ok");
    EXPECT_EQ(get_view().open_proposals.empty(), state == MarketState::settled);
  }
}

TEST_F(GovernanceTest, ADelistingKeepsVotesToEndAPause) {
  pass_state(MarketState::paused);
  ASSERT_EQ(run_request(4, CastVote{SetMarketState{0, MarketState::trading}}, 500), "ok");
  pass_state(MarketState::delisted);
  ASSERT_EQ(run_request(4, CastVote{SetMarketState{0, MarketState::delisted}}), "ok");
  EXPECT_EQ(get_view().open_proposals.size(), 1);
}

TEST_F(GovernanceTest, UnbondingOutlastsARaisedEvidenceWindow) {
  EXPECT_THAT(
      run_evidence_after_release(ChangeParameters{{{"evidence_window_blocks", 500}, {"unbonding_blocks", 501}}}),
      HasSubstr("expired"));
}

TEST_F(Version2GovernanceTest, StakeIsReleasedWithinARaisedEvidenceWindow) {
  ChainParameters parameters = get_view().parameters;
  parameters.evidence_window_blocks = 500;
  parameters.unbonding_blocks = 501;
  EXPECT_EQ(run_evidence_after_release(parameters), "ok");
}

TEST_F(Version2GovernanceTest, AfterTheUpgradeASettlementWaitsForAnEarlierPause) {
  upgrade_after([&] {
    pass_state(MarketState::settled);
    pass_state(MarketState::paused);
  });
  EXPECT_EQ(get_state_after(40), MarketState::paused);
  pass_state(MarketState::trading);
  EXPECT_EQ(get_state_after(25), MarketState::settled);
}

TEST_F(Version2GovernanceTest, AfterTheUpgradeACorrectionClosesEarlierProposals) {
  upgrade_after([&] {
    ChainParameters parameters = get_view().parameters;
    parameters.slash_bps = 4'000;
    ASSERT_EQ(run_request(0, CastVote{parameters}, 500), "ok");
    ASSERT_EQ(run_request(0, CastVote{SetMarket{{.name = "BTCUSDC", .taker_fee_ppm = 4'000}}}, 500), "ok");
  });
  pass_proposal(make_change("slash_bps", 400));
  pass_proposal(ChangeMarket{"BTCUSDC", {{"taker_fee_ppm", 400}}});
  EXPECT_THAT(get_view().open_proposals, IsEmpty());
}

TEST_F(Version2GovernanceTest, OpenAndScheduledProposalsSurviveTheUpgrade) {
  EXPECT_THAT(run_request(0, CastVote{make_change("slash_bps", 600)}), HasSubstr("no such proposal"));
  ChainParameters parameters = get_view().parameters;
  parameters.slash_bps = 600;
  upgrade_after([&] {
    for (const int voter : {0, 1, 2}) EXPECT_EQ(run_request(voter, CastVote{parameters}), "ok");
    pass_proposal(SetMarket{{.name = "BTCUSDC", .taker_fee_ppm = 400}});
  });
  ASSERT_EQ(get_view().scheduled_proposals.size(), 1);
  EXPECT_EQ(run_request(3, CastVote{make_change("slash_bps", 600)}), "ok");
  EXPECT_EQ(get_state_after(30), MarketState::trading);
  EXPECT_EQ(get_view().parameters, parameters);
  EXPECT_EQ(get_market().taker_fee_ppm, 400);
}

}  // namespace
}  // namespace tuvalo::execution
