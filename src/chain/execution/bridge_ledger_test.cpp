#include "execution/bridge_ledger.hpp"

#include "execution/staking_testing.hpp"

namespace tuvalo::execution {
namespace {

using testing::HasSubstr;

class BridgeLedgerTest : public StakingTest {
 protected:
  BridgeView get_view() const { return chain.state.get_bridge_view({}); }

  // Has the first `validator_count` validators report.
  void report(size_t validator_count, Epoch governing_epoch) {
    chain.run_blocks(BridgeLedger::min_report_interval_blocks);
    for (size_t index = 0; index < validator_count; ++index)
      ASSERT_EQ(run_record(BridgeReport{chain.state.get_height(), governing_epoch}, make_consensus_key(index)), "ok");
  }
};

TEST_F(BridgeLedgerTest, TheTreeHoldsThePublishedHashesInOrder) {
  const crypto::TraderKeys trader = chain.add_trader(0);
  for (uint8_t count = 1; count <= 50; ++count) {
    ASSERT_EQ(chain.run_order(chain.submit(trader, Withdraw{to_usd(count), make_external_address({count})})), "ok");
  }
  chain.state = decode<State>(encode(chain.state)).value();
  chain.run_blocks(withdrawal_batch_blocks);

  std::vector<Hash> published;
  for (const auto& result : chain.results)
    std::ranges::copy(result->public_result.withdrawal_hashes, std::back_inserter(published));
  const BridgeView view = get_view();
  ASSERT_EQ(view.withdrawal_count, 50);
  EXPECT_EQ(view.withdrawal_root, crypto::compute_merkle_root(published));
  EXPECT_EQ(chain.results.back()->header.state_roots->withdrawal_count, 50);
  EXPECT_EQ(chain.results.back()->header.state_roots->withdrawal_root, view.withdrawal_root);
  for (size_t index = 0; index < published.size(); ++index)
    EXPECT_EQ(compute_hash(view.withdrawals.at(index)), published[index]);
}

TEST_F(BridgeLedgerTest, ADestinationThatTheContractCannotPayIsRefused) {
  const crypto::TraderKeys trader = chain.add_trader(0);
  fund(1, 10);
  Withdraw request{to_usd(5), make_external_address({1})};
  request.destination[11] = 1;
  EXPECT_EQ(chain.run_order(chain.submit(trader, request)), "invalid_destination");
  EXPECT_THAT(run_request(1, request), HasSubstr("first 12 bytes"));
}

TEST_F(BridgeLedgerTest, TheInflowCountsTheGenesisAndEachDepositOnce) {
  fund(1, 10);
  chain.run_blocks(2);
  EXPECT_EQ(get_view().inflow_micro_usd, (to_usd(50'010) + make_staking_genesis().insurance_fund).value);
}

TEST_F(BridgeLedgerTest, OnlyAChangeOfKeysOrStakesAddsASet) {
  chain.run_to_next_epoch();
  EXPECT_EQ(get_view().sets.size(), 1);
  ASSERT_EQ(run_request(1, Unbond{to_stake(4'000)}), "ok");
  chain.run_to_next_epoch();
  const Epoch change_epoch = chain.get_epoch();
  chain.run_to_next_epoch();
  const BridgeSets sets = get_view().sets;
  ASSERT_EQ(sets.size(), 2);
  EXPECT_EQ(sets.at(change_epoch).at(1), (BridgeMember{make_consensus_key(1).get_public_key(),
                                                       make_operator_key(1).get_public_key(), to_stake(6'000)}));
}

TEST_F(BridgeLedgerTest, UnbondingStartsOnlyOnceAQuorumReportsThatTheOldSetNoLongerGoverns) {
  report(4, Epoch(1));
  ASSERT_EQ(run_request(1, Unbond{to_stake(4'000)}), "ok");
  chain.run_to_next_epoch();
  const Epoch change_epoch = get_view().sets.rbegin()->first;
  ASSERT_GT(change_epoch, Epoch(1));
  report(3, change_epoch);
  for (int count = 0; count < 4; ++count) chain.run_to_next_epoch();
  EXPECT_FALSE(get_operator(1).unbonding.at(0).release_height);

  report(4, change_epoch);
  EXPECT_EQ(get_view().sets.size(), 1);
  for (int count = 0; count < 4; ++count) chain.run_to_next_epoch();
  EXPECT_EQ(get_operator(1).balance, to_stake(4'000));
}

TEST_F(BridgeLedgerTest, ALaterUnbondDoesNotDelayAnEarlierOne) {
  report(4, Epoch(1));
  ASSERT_EQ(run_request(1, Unbond{to_stake(4'000)}), "ok");
  chain.run_to_next_epoch();
  const Epoch change_epoch = get_view().sets.rbegin()->first;
  ASSERT_EQ(run_request(1, Unbond{to_stake(1)}), "ok");
  report(4, change_epoch);
  for (int count = 0; count < 4; ++count) chain.run_to_next_epoch();
  EXPECT_EQ(get_operator(1).balance, to_stake(4'000));
  EXPECT_EQ(get_operator(1).unbonding.at(0).amount, to_stake(1));
  EXPECT_FALSE(get_operator(1).unbonding.at(0).release_height);
}

TEST_F(BridgeLedgerTest, AReplayedOrForeignReportIsRefused) {
  const BridgeReport valid{chain.state.get_height(), Epoch(1)};
  EXPECT_EQ(run_record(valid, make_consensus_key(0)), "ok");
  EXPECT_THAT(run_record(valid, make_consensus_key(0)), HasSubstr("height"));
  EXPECT_THAT(run_record(BridgeReport{Height(9'999)}, make_consensus_key(1)), HasSubstr("height"));
  EXPECT_THAT(run_record(BridgeReport{.url = std::string(257, 'a')}, make_consensus_key(1)), HasSubstr("url"));
  EXPECT_THAT(run_record(valid, make_operator_key(1)), HasSubstr("not in the validator set"));
  EXPECT_EQ(get_view().reports.size(), 1);
}

TEST_F(BridgeLedgerTest, AConnectedChainEvictsOnlyWhatAQuorumHasStored) {
  BridgeLedger ledger;
  const auto report_count = [&](ValidatorIndex validator_count, uint64_t stored_count) {
    for (ValidatorIndex index = 0; index < validator_count; ++index)
      ledger.add_report(*chain.state.get_committee(), index, {.stored_withdrawal_count = stored_count});
    return ledger.make_view(0).evicted_withdrawals.get_leaf_count();
  };
  report_count(4, 0);
  ledger.append_withdrawals(std::vector<WithdrawalAuthorization>(BridgeLedger::max_retained_withdrawal_count + 1));
  EXPECT_TRUE(ledger.is_full());
  EXPECT_EQ(report_count(3, 10'000), 0);
  EXPECT_EQ(report_count(4, 10'000), 10'000 - BridgeLedger::eviction_count);
  EXPECT_FALSE(ledger.is_full());
  EXPECT_TRUE(ledger.make_view(0).withdrawals.empty());
  EXPECT_EQ(ledger.make_view(10'000).withdrawals.size(), max_bridge_page_count);
}

TEST_F(BridgeLedgerTest, AChainWithoutBridgesRestartsAFullTreeAndStaysConnectable) {
  BridgeLedger ledger;
  ledger.add_inflow(1'000'000);
  const WithdrawalAuthorization withdrawal{.amount = Money(2)};
  ledger.append_withdrawals(std::vector(BridgeLedger::max_retained_withdrawal_count, withdrawal));
  EXPECT_EQ(ledger.make_view(0).withdrawal_count, BridgeLedger::max_retained_withdrawal_count);
  ledger.append_withdrawals({&withdrawal, 1});
  const BridgeView view = ledger.make_view(0);
  EXPECT_EQ(view.withdrawals.size(), 1);
  EXPECT_EQ(view.withdrawal_root, crypto::compute_merkle_root(std::vector{compute_hash(withdrawal)}));
  EXPECT_EQ(view.inflow_micro_usd, 1'000'000 - 2 * BridgeLedger::max_retained_withdrawal_count);
}

class UpgradedBridgeLedgerTest : public StakingTest {
 protected:
  UpgradedBridgeLedgerTest() : StakingTest(last_frozen_version) {}

  uint64_t get_inflow() const {
    State state = chain.state;
    state.migrate();
    return state.get_bridge_view({}).inflow_micro_usd;
  }
};

TEST_F(UpgradedBridgeLedgerTest, TheInflowStartsFromWhatTheChainOwes) {
  ASSERT_TRUE(chain.state.is_frozen());
  const Money genesis_funds = to_usd(50'000) + make_staking_genesis().insurance_fund;
  EXPECT_EQ(get_inflow(), genesis_funds.value);
  const crypto::TraderKeys trader = chain.add_trader(0);
  const Money trader_deposit = to_usd(100'000);
  chain.deposit(AccountId{9}, to_usd(300));
  fund(1, 10);
  ASSERT_EQ(run_request(1, Withdraw{to_usd(4), make_external_address({1})}), "ok");
  ASSERT_EQ(chain.run_order(chain.submit(trader, Withdraw{to_usd(7), make_external_address({1})})), "ok");
  ASSERT_EQ(run_evidence(make_double_signature(2)), "ok");
  ASSERT_TRUE(chain.state.is_frozen());
  EXPECT_EQ(get_inflow(), (genesis_funds + trader_deposit + to_usd(300 + 10 - 4 - 7)).value);
}

}  // namespace
}  // namespace tuvalo::execution
