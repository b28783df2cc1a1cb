#include <gtest/gtest.h>

#include <random>

#include "execution/chain_testing.hpp"
#include "execution/deposit_attester.hpp"
#include "execution/deposit_tracker.hpp"
#include "execution/oracle_reporter.hpp"

namespace tuvalo::execution {
namespace {

// Validator 3 holds just under a third of stake.
class RecordsTest : public testing::Test {
 protected:
  Price get_mark() const { return chain.state.get_markets()[0].status.oracle_price; }
  Money get_balance() const { return chain.state.get_account_view(alice.get_account_id())->balance; }
  void report(ValidatorIndex validator, int64_t price) {
    chain.submit_record(OracleReport{chain.time_ms, {Price(price)}}, make_consensus_key(validator));
  }
  DepositQueueStatus run_attester(int block_count) {
    for (int block = 0; block < block_count; ++block) {
      if (auto record = attester.poll_attestation(chain.state, chain.keys)) chain.submit_record(std::move(*record));
      chain.run_block();
    }
    return attester.apply_request({}, &chain.state).value();
  }

  ExecutedChain chain{make_test_genesis({3'000, 2'000, 1'667, 3'333})};
  crypto::TraderKeys alice = chain.add_trader(0, to_usd(1));
  DepositAttester attester{make_consensus_key(0), chain.random};
};

TEST_F(RecordsTest, WildReportsFromUnderAThirdKeepTheMarkInTheHonestRange) {
  chain.absent = {0, 1, 2, 3};
  std::mt19937_64 random(3);
  for (int round = 0; round < 200; ++round) {
    chain.time_ms += 6'000;  // Earlier reports are stale.
    const int64_t low = test_price.value + round * 100;
    const ValidatorIndex silent = random() % 4;
    for (ValidatorIndex honest = 0; honest < 3; ++honest) {
      if (honest != silent) report(honest, low + static_cast<int64_t>(random() % 50));
    }
    report(3, random() % 2 == 0 ? 1 : INT64_MAX);
    ASSERT_EQ(chain.run_block().public_result.oracle_prices.size(), 1);
    ASSERT_GE(get_mark().value, low);
    ASSERT_LT(get_mark().value, low + 50);
  }
}

TEST_F(RecordsTest, APriceNeedsFreshReportsFromAQuorumOfMembers) {
  chain.absent = {0, 1, 2, 3};
  chain.time_ms += 6'000;
  report(0, 5);
  report(3, 5);
  report(2, 0);
  report(9, 5);
  chain.submit_record(OracleReport{chain.time_ms + 60'000, {Price(5)}}, make_consensus_key(1));
  chain.run_block();
  EXPECT_EQ(get_mark(), test_price);
  report(1, 5);
  chain.run_block();
  EXPECT_EQ(get_mark(), Price(5));
}

TEST_F(RecordsTest, AReplayedReportDoesNotUndoANewerOne) {
  chain.absent = {0, 1, 2, 3};
  const uint64_t old_time_ms = chain.time_ms - 1;
  for (ValidatorIndex validator = 0; validator < 4; ++validator) {
    report(validator, 7);
    chain.submit_record(OracleReport{old_time_ms, {Price(9)}}, make_consensus_key(validator));
  }
  chain.run_block();
  EXPECT_EQ(get_mark(), Price(7));
}

TEST_F(RecordsTest, AFalseDepositCreditsNothingAndDoesNotBlockTheTrueOne) {
  const Deposit honest{7, DepositTarget::account, alice.get_account_id(), to_usd(10)};
  Deposit forged = honest;
  forged.amount = to_usd(1'000'000);
  for (int repeat = 0; repeat < 4; ++repeat) chain.attest(3, {forged});
  chain.attest(9, {honest});
  chain.attest(0, {honest});
  chain.attest(1, {honest});
  chain.run_block();
  EXPECT_EQ(get_balance(), to_usd(1));
  chain.attest(2, {honest});
  chain.run_block();
  EXPECT_EQ(get_balance(), to_usd(11));
  chain.attest_by_all({honest, forged});
  chain.run_block();
  EXPECT_EQ(get_balance(), to_usd(11));
}

TEST_F(RecordsTest, ACopiedAttestationDoesNotCount) {
  const Deposit deposit{7, DepositTarget::account, alice.get_account_id(), to_usd(10)};
  const auto sealed = seal_deposits(*chain.keys.find_key(Epoch(1)), make_consensus_key(0).get_public_key(), {deposit},
                                    chain.random, UINT64_MAX);
  for (ValidatorIndex validator = 0; validator < 4; ++validator)
    chain.submit_record(sealed, make_consensus_key(validator));
  chain.run_block();
  EXPECT_FALSE(chain.state.is_deposit_credited(7));
}

TEST_F(RecordsTest, DepositsAreHeldUntilTheAccountRegisters) {
  const auto bob = make_trader(1);
  chain.deposit(bob.get_account_id(), to_usd(3));
  chain.deposit(bob.get_account_id(), to_usd(4));
  chain.run_blocks(5);
  EXPECT_FALSE(chain.state.get_account_view(bob.get_account_id()));
  chain.run_order(chain.submit_registration(bob));
  EXPECT_EQ(chain.find_update(bob.get_account_id())->balance, to_usd(7));
  EXPECT_EQ(chain.find_update(bob.get_account_id())->stealth_addresses.size(), 2);
}

TEST_F(RecordsTest, MalformedRecordsAreSkipped) {
  const Bytes valid = sign_record(chain.chain_id, OracleReport{chain.time_ms, {Price(7)}}, make_consensus_key(0));
  for (size_t i = 0; i < valid.size(); ++i) {
    Bytes altered = valid;
    altered[i] ^= 0x80;
    EXPECT_FALSE(open_record(chain.chain_id, altered)) << i;
    chain.submit_record(altered);
    chain.submit_record(Bytes(valid.begin(), valid.begin() + static_cast<ptrdiff_t>(i)));
  }
  EXPECT_EQ(chain.run_block().public_result, PublicResult{});
  EXPECT_FALSE(open_record(ChainId{1}, valid));
}

TEST_F(RecordsTest, TheAttesterRepeatsADepositUntilItIsCredited) {
  Deposit deposit{7, DepositTarget::account, alice.get_account_id(), to_usd(10)};
  ASSERT_TRUE(attester.apply_request({{deposit, deposit}}, &chain.state));
  EXPECT_TRUE(attester.poll_attestation(chain.state, chain.keys));  // It is lost.
  EXPECT_FALSE(attester.poll_attestation(chain.state, chain.keys));
  chain.attest(1, {deposit});
  chain.attest(2, {deposit});
  deposit.amount = to_usd(11);
  EXPECT_FALSE(attester.apply_request({{deposit}}, &chain.state));
  EXPECT_FALSE(attester.apply_request({{Deposit{8}}}, &chain.state));
  EXPECT_EQ(run_attester(130).queued_count, 0);
  EXPECT_EQ(get_balance(), to_usd(11));
}

TEST_F(RecordsTest, ACreditedIdIsRefusedWithOtherContents) {
  Deposit deposit{7, DepositTarget::account, alice.get_account_id(), to_usd(10)};
  chain.attest_by_all({deposit});
  chain.run_block();
  chain.state = decode<State>(encode(chain.state)).value();
  EXPECT_EQ(attester.apply_request({{deposit}}, &chain.state).value().queued_count, 0);
  deposit.amount = to_usd(11);
  EXPECT_EQ(attester.apply_request({{deposit}}, &chain.state).error().message,
            "deposit 7 is already credited with other contents");
  EXPECT_EQ(attester.apply_request({{}, {7}}, &chain.state).error().message,
            "deposit 7 is already credited and cannot be retracted");
}

TEST_F(RecordsTest, AnIdThatVersion1CreditedIsRefusedForAnAccountWithoutADeposit) {
  ExecutedChain old_chain(make_test_genesis(), first_protocol_version);
  Deposit deposit{7, DepositTarget::account, old_chain.add_trader(0, to_usd(1)).get_account_id(), to_usd(10)};
  const Deposit held{8, DepositTarget::account, make_trader(1).get_account_id(), to_usd(10)};
  for (const ValidatorIndex validator : {0, 1, 2, 3}) old_chain.attest(validator, {deposit, held});
  old_chain.run_block();
  EXPECT_EQ(attester.apply_request({{deposit, held}}, &old_chain.state).value().unverified_ids,
            (std::vector<uint64_t>{7, 8}));
  deposit.account = make_trader(2).get_account_id();
  EXPECT_EQ(attester.apply_request({{deposit}}, &old_chain.state).error().message,
            "deposit 7 is already credited with other contents");
}

TEST_F(RecordsTest, AQueuedIdThatAQuorumCreditsWithOtherContentsIsReported) {
  Deposit deposit{7, DepositTarget::account, alice.get_account_id(), to_usd(10)};
  ASSERT_TRUE(attester.apply_request({{deposit}}, &chain.state));
  deposit.amount = to_usd(11);
  for (const ValidatorIndex validator : {1, 2, 3}) chain.attest(validator, {deposit});
  const DepositQueueStatus status = run_attester(50);
  EXPECT_EQ(status.queued_count, 0);
  EXPECT_EQ(status.conflicting_ids, std::deque<uint64_t>{7});
}

TEST_F(RecordsTest, ACorrectedOrRetractedAttestationNoLongerCounts) {
  const Deposit wrong{7, DepositTarget::account, alice.get_account_id(), to_usd(1'000)};
  const Deposit corrected{7, DepositTarget::account, alice.get_account_id(), to_usd(10)};
  const Deposit retracted{8, DepositTarget::account, alice.get_account_id(), to_usd(500)};
  ASSERT_TRUE(attester.apply_request({{wrong, retracted}}, &chain.state));
  run_attester(1);
  ASSERT_TRUE(attester.apply_request({{corrected}, {7, 8}}, &chain.state));
  run_attester(1);
  chain.attest(1, {wrong, retracted});
  chain.attest(2, {wrong, retracted});
  chain.run_block();
  EXPECT_EQ(get_balance(), to_usd(1));
  chain.attest(1, {corrected});
  chain.attest(2, {corrected});
  const DepositQueueStatus status = run_attester(50);
  EXPECT_EQ(get_balance(), to_usd(11));
  EXPECT_EQ(status.queued_count, 0);
  EXPECT_TRUE(status.conflicting_ids.empty());
}

TEST_F(RecordsTest, TheReporterStopsReportingAPriceThatIsNotRepeated) {
  OracleReporter reporter(chain.chain_id, make_consensus_key(0));
  const auto poll_prices = [&](Duration time) {
    return std::get<OracleReport>(open_record(chain.chain_id, reporter.poll_report(Instant(time), 1).value())->record)
        .prices;
  };
  EXPECT_TRUE(poll_prices(0s).empty());
  EXPECT_FALSE(reporter.set_prices({{{0, Price(5)}, {1, Price(0)}}}, Instant(0s)));
  EXPECT_FALSE(reporter.poll_report(Instant(500ms), 1));
  ASSERT_TRUE(reporter.set_prices({{{1, Price(5)}}}, Instant(500ms)));
  EXPECT_EQ(poll_prices(500ms), (std::vector{Price(0), Price(5)}));
  EXPECT_EQ(poll_prices(6s), (std::vector{Price(0), Price(0)}));
}

TEST_F(RecordsTest, CreditedIdsMatchANaiveSet) {
  DepositTracker tracker;
  std::set<uint64_t> expected;
  std::mt19937_64 random(5);
  for (int step = 0; step < 400; ++step) {
    const uint64_t id = random() % 60 - 30;  // Around both ends of the id range.
    bool is_credited = false;
    for (ValidatorIndex validator = 0; validator < 4; ++validator) {
      is_credited |= tracker.add_attestation(*chain.state.get_committee(), validator, {id, {}, {}, Money(1)});
    }
    ASSERT_EQ(is_credited, expected.insert(id).second);
  }
  EXPECT_LT(encode(tracker).size(), 100 + 5 * expected.size()) << "a credited id keeps only its checksum";
}

}  // namespace
}  // namespace tuvalo::execution
