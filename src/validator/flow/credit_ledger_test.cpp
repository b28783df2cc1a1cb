#include "flow/credit_ledger.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace tuvalo::flow {
namespace {

using protocol::AccountId;
using protocol::Height;

protocol::Money make_usd(int64_t usd) { return protocol::Money(usd * protocol::micro_usd_per_usd); }

struct Sender {
  int64_t collateral_usd = 0;
  int64_t actions_per_second = 0;
  ActionKind kind = ActionKind::order;
  uint32_t work_per_action = 1;
  size_t validator_count = 1;  // that it sends to in turn
};

// The ledgers of four validators, and blocks that report to all of them what any has admitted.
class CreditLedgerTest : public testing::Test {
 protected:
  CreditLedgerTest() {
    grant.admission_limits.fill(INT64_MAX);
    for (CreditLedger& each : ledgers) each.set_grant(grant);
  }

  static AccountId make_id(size_t index) {
    return crypto::derive_account_id(crypto::hash_encoded("test/account", index));
  }

  void charge_block(const std::vector<execution::AccountActivity>& activities) {
    height = height + 1;
    for (CreditLedger& each : ledgers) each.charge_block(now, height, activities);
  }

  // Returns each sender's admitted rate in the second half of 10 s.
  std::vector<double> run_senders(const std::vector<Sender>& senders, std::optional<int64_t> work_per_second = {}) {
    std::vector<double> rates(senders.size());
    std::vector<execution::AccountActivity> block;
    block.reserve(senders.size());
    for (const Sender& sender : senders) block.push_back({make_id(block.size()), make_usd(sender.collateral_usd)});
    int64_t free_work = 0;
    for (int64_t tick = 0; tick < 10'000; ++tick, now += 1ms) {
      if (tick % 50 == 0) {
        charge_block(block);
        for (execution::AccountActivity& activity : block) activity.action_count = activity.work = 0;
      }
      free_work += work_per_second.value_or(INT32_MAX) / 1000;
      for (size_t turn = 0; turn < senders.size(); ++turn) {
        const size_t index = (turn + tick) % senders.size();
        const Sender& sender = senders[index];
        for (int64_t count = 0; count < sender.actions_per_second / 1000; ++count) {
          CreditLedger& validator = ledgers.at((tick + count) % sender.validator_count);
          grant.admission_limits[0] = grant.admission_limits[1] = free_work > 0 ? INT64_MAX : 0;
          validator.set_grant(grant);
          if (validator.admit_action(now, block[index].account, sender.kind)) continue;
          ++block[index].action_count;
          block[index].work += sender.work_per_action;
          free_work -= sender.work_per_action;
          if (tick >= 5'000) rates[index] += 0.2;
        }
      }
    }
    return rates;
  }

  int64_t hold_all_promises(size_t index, int64_t collateral_usd) {
    const AccountId id = make_id(index);
    charge_block({{id, make_usd(collateral_usd)}});
    int64_t count = 0;
    while (!ledger.hold_promise(now, id, ActionKind::order)) ++count;
    return count;
  }

  std::array<CreditLedger, 4> ledgers;
  CreditLedger& ledger = ledgers[0];
  Grant grant{.promise_limit = INT64_MAX, .lane_count = 4};
  Instant now{1h};
  Height height;
};

TEST_F(CreditLedgerTest, UnfundedAccountsShareOneAllowanceOverAllValidators) {
  std::vector<Sender> senders(50, {0, 4'000, ActionKind::cancel, 1, 4});
  senders.push_back({100'000, 150'000});
  const std::vector<double> rates = run_senders(senders);
  EXPECT_NEAR(std::reduce(rates.begin(), rates.end() - 1), 500, 5);
  EXPECT_NEAR(rates.back(), 150'000, 1);

  const AccountId newcomer = make_id(99);
  while (!ledger.admit_action(now, make_id(0), ActionKind::cancel)) continue;
  const size_t account_count = ledger.get_active_account_count();
  EXPECT_EQ(ledger.admit_action(now, newcomer, ActionKind::order), Denial::quota);
  EXPECT_EQ(ledger.hold_promise(now, newcomer, ActionKind::cancel), Denial::quota);
  EXPECT_EQ(ledger.get_active_account_count(), account_count);
  EXPECT_EQ(ledger.admit_action(now, newcomer, ActionKind::registration), std::nullopt);
}

TEST_F(CreditLedgerTest, ADepositAdmitsANewTraderDuringAFloodOfRegistrations) {
  while (!ledger.admit_action(now, make_id(0), ActionKind::registration)) continue;
  charge_block({{make_id(1), make_usd(1)}});
  EXPECT_EQ(ledger.admit_action(now, make_id(1), ActionKind::registration), std::nullopt);
  EXPECT_EQ(ledger.admit_action(now, make_id(1), ActionKind::order), std::nullopt);
}

TEST_F(CreditLedgerTest, LiquidatedAccountsKeepAFloorOfTheirOwn) {
  while (!ledger.admit_action(now, make_id(0), ActionKind::cancel)) continue;
  for (size_t index = 1; index <= 1'000; ++index) {
    charge_block({{make_id(index), make_usd(100)}});
    charge_block({{make_id(index), make_usd(0)}});
    int count = 0;
    while (!ledger.admit_action(now, make_id(index), ActionKind::cancel)) ++count;
    ASSERT_EQ(count, 20);
  }
}

TEST_F(CreditLedgerTest, FloorDoesNotOutliveItsDeposit) {
  while (!ledger.admit_action(now, make_id(0), ActionKind::cancel)) continue;
  charge_block({{make_id(1), make_usd(1)}});
  charge_block({{make_id(1), protocol::Money(1)}, {make_id(2), protocol::Money(1)}});
  EXPECT_EQ(ledger.admit_action(now, make_id(1), ActionKind::cancel), std::nullopt);
  EXPECT_EQ(ledger.admit_action(now, make_id(2), ActionKind::cancel), Denial::quota);
  ledger.charge_block(now, Height(13'000), {});
  EXPECT_EQ(ledger.admit_action(now, make_id(1), ActionKind::cancel), Denial::quota);
  EXPECT_EQ(ledger.admit_action(now, make_id(1), ActionKind::revocation), std::nullopt);
}

TEST_F(CreditLedgerTest, QuotaFollowsCollateralAndWorkOverAllValidators) {
  const std::vector<double> rates = run_senders({{1'000, 100'000, ActionKind::order, 1, 1},
                                                 {1'000, 100'000, ActionKind::order, 1, 4},
                                                 {1'000, 100'000, ActionKind::cancel, 1, 1},
                                                 {1'000'000, 60'000, ActionKind::order, 65, 4}});
  EXPECT_NEAR(rates[0], 40'000, 1'000);
  EXPECT_NEAR(rates[1], 40'000, 6'000);
  EXPECT_NEAR(rates[2], 80'000, 2'000);
  EXPECT_NEAR(rates[3] * 65, 400'000, 60'000);
}

TEST_F(CreditLedgerTest, OneCancelAllDoesNotRaiseThePriceOfLaterOrders) {
  const AccountId maker = make_id(0);
  charge_block({{maker, make_usd(100'000), 1, 100'001}});
  for (int count = 0; count < 90'000; ++count) ASSERT_FALSE(ledger.admit_action(now, maker, ActionKind::order));
}

TEST_F(CreditLedgerTest, UnderPressureEachGetsThreeQuartersOfItsWeightedShare) {
  grant.bottleneck = Stage::network;
  const std::vector<double> rates =
      run_senders({{10'000, 200'000, ActionKind::cancel, 1, 4}, {30'000, 40'000}, {10'000, 2'000}}, 42'000);
  EXPECT_GT(rates[0], 0.7 * 10'000);
  EXPECT_GT(rates[1], 0.7 * 30'000);
  EXPECT_NEAR(rates[2], 2'000, 1);
  EXPECT_NEAR(std::reduce(rates.begin(), rates.end()), 42'000, 200);
}

TEST_F(CreditLedgerTest, AFullWindowStopsExcessOrdersThenExcessCancelsAndNotAQuietAccount) {
  charge_block({{make_id(0), make_usd(10'000), 9'000, 9'000}, {make_id(1), make_usd(10'000), 10, 10}});
  grant.admission_limits = {100, 120, 700, 720};
  ledger.set_grant(grant);
  const auto admit_all = [&](size_t index, ActionKind kind) {
    int count = 0;
    while (!ledger.admit_action(now, make_id(index), kind)) ++count;
    return count;
  };
  EXPECT_EQ(admit_all(0, ActionKind::order), 100);
  EXPECT_EQ(admit_all(0, ActionKind::cancel), 20);
  EXPECT_NEAR(admit_all(1, ActionKind::order), 500, 50);
}

TEST_F(CreditLedgerTest, WhenExecutionIsTheLimitSharesAreOfWork) {
  grant.bottleneck = Stage::execution;
  const std::vector<double> rates = run_senders({{10'000, 5'000, ActionKind::order, 50}, {10'000, 20'000}}, 100'000);
  EXPECT_NEAR(rates[0] * 50, 80'000, 1'000);
  EXPECT_NEAR(rates[1], 20'000, 1);
}

TEST_F(CreditLedgerTest, LoadedCollateralReplacesOnlyWhatIsOlder) {
  charge_block({{make_id(0), make_usd(100)}});
  ledger.charge_block(now, Height(9), std::array{execution::AccountActivity{make_id(1), make_usd(100)}});
  const std::vector<execution::AccountActivity> funded{{make_id(1), protocol::Money(1)}, {make_id(2), make_usd(100)}};
  ledger.load_collateral(Height(5), funded);
  while (!ledger.admit_action(now, make_id(9), ActionKind::order)) continue;
  EXPECT_EQ(ledger.admit_action(now, make_id(0), ActionKind::order), Denial::quota);
  EXPECT_EQ(ledger.admit_action(now, make_id(1), ActionKind::order), std::nullopt);
  EXPECT_EQ(ledger.admit_action(now, make_id(2), ActionKind::order), std::nullopt);
}

TEST_F(CreditLedgerTest, ManySmallAccountsCannotExhaustALeadersCredit) {
  for (size_t index = 1; index <= 20'000; ++index) hold_all_promises(index, 1);
  EXPECT_GT(hold_all_promises(0, 100'000), 18'000);
}

TEST_F(CreditLedgerTest, CarriedOrdersCostTheirAccountAloneUntilTheDebtHasDecayed) {
  const int64_t count = hold_all_promises(0, 100'000);
  ledger.release_promises(now, make_id(0), count, false);
  EXPECT_EQ(hold_all_promises(0, 100'000), count);
  ledger.release_promises(now, make_id(0), count, true);
  now += 5s;
  EXPECT_EQ(hold_all_promises(0, 100'000), 0);
  EXPECT_EQ(hold_all_promises(1, 100'000), count);
  ledger.release_promises(now, make_id(1), count, false);
  now += 3min;
  ledger.forget_idle_accounts(now);
  EXPECT_EQ(ledger.get_active_account_count(), 0);
  EXPECT_EQ(hold_all_promises(0, 100'000), count);
}

TEST_F(CreditLedgerTest, UnderPressureALeaderCarriesLittleAboveTheFairShare) {
  ASSERT_EQ(ledger.hold_forwarded_promise(now, make_id(9)), std::nullopt);
  charge_block({{make_id(0), make_usd(100'000), 4'000, 4'000}});
  grant.bottleneck = Stage::verification;
  ledger.set_grant(grant);
  const int64_t grace_count = hold_all_promises(0, 100'000);
  EXPECT_NEAR(grace_count, 750, 1);
  ledger.release_promises(now, make_id(0), grace_count, true);
  EXPECT_EQ(hold_all_promises(0, 100'000), 0);
  EXPECT_NEAR(hold_all_promises(1, 100'000), 3'000, 1);
  EXPECT_EQ(ledger.hold_forwarded_promise(now, make_id(9)), std::nullopt);
}

TEST_F(CreditLedgerTest, IdleAccountsAreForgottenInBoundedSteps) {
  std::vector<execution::AccountActivity> activities(5'000);
  for (size_t index = 0; index < activities.size(); ++index) activities[index] = {make_id(index), make_usd(100), 1, 1};
  charge_block(activities);
  now += 1min;
  activities.erase(activities.begin() + 1'000, activities.end() - 1'000);
  activities.back().work = 1'000'000;
  charge_block(activities);
  size_t step_count = 1;
  while (!ledger.forget_idle_accounts(now)) ++step_count;
  EXPECT_EQ(step_count, 5);
  EXPECT_EQ(ledger.get_active_account_count(), activities.size());
  for (size_t index = 0; index < 5'000; ++index) EXPECT_EQ(ledger.is_within_quota(now, make_id(index)), index != 4'999);
}

TEST_F(CreditLedgerTest, TwoCancelAllsDoNotSetThePriceOfLaterQuotes) {
  for (int block = 0; block < 2; ++block) charge_block({{make_id(0), make_usd(10'000), 1, 4'001}});
  for (int quote = 0; quote < 8'000; ++quote) {
    ASSERT_EQ(ledgers[0].admit_action(now, make_id(0), ActionKind::order), std::nullopt) << quote;
    ASSERT_EQ(ledgers[1].hold_promise(now, make_id(0), ActionKind::order) == Denial::quota, false) << quote;
  }
}

TEST_F(CreditLedgerTest, ATradeKeyCannotUseUpTheCreditOfItsRevocation) {
  const protocol::PublicKey account_key = crypto::hash_encoded("test/account", size_t{0});
  const protocol::PublicKey trade_key = crypto::hash_encoded("test/trade-key", 0);
  const std::array revocation{
      protocol::BundledAction{{{}, protocol::AccountAction{make_id(0), protocol::RevokeKey{trade_key}}}}};
  charge_block({{make_id(0), make_usd(5)}});
  for (const ActionKind kind : {ActionKind::cancel, classify_bundle(revocation, trade_key)}) {
    std::optional<Denial> denial;
    while (!denial) denial = ledgers[0].admit_action(now, make_id(0), kind);
  }
  for (int key_index = 0; key_index < 16; ++key_index)
    EXPECT_EQ(ledgers[0].admit_action(now, make_id(0), classify_bundle(revocation, account_key)), std::nullopt);
}

TEST_F(CreditLedgerTest, ABacklogOfUnknownSendersMakesNoQuietAccountExceedItsShare) {
  charge_block({{make_id(0), make_usd(1'000), 20, 20}, {make_id(1), make_usd(1'000), 20, 20}});
  grant.admission_limits = {0, 0, 1'000, 1'000};
  ledgers[0].set_grant(grant);
  EXPECT_EQ(ledgers[0].admit_action(now, make_id(0), ActionKind::order), Denial::capacity);
  grant.proven_orders_per_second = 8'000;
  ledgers[1].set_grant(grant);
  EXPECT_EQ(ledgers[1].admit_action(now, make_id(0), ActionKind::order), std::nullopt);
}

TEST_F(CreditLedgerTest, ABundleHasTheFirstClaimOnlyIfEveryActionLowersRisk) {
  const auto classify = [](const std::vector<protocol::AccountOperation>& operations) {
    std::vector<protocol::BundledAction> actions;
    actions.reserve(operations.size());
    for (const auto& operation : operations) actions.push_back({{{}, protocol::AccountAction{make_id(0), operation}}});
    return classify_bundle(actions, crypto::hash_encoded("test/account", size_t{0}));
  };
  EXPECT_EQ(classify({protocol::CancelOrder{}, protocol::CancelAll{}}), ActionKind::cancel);
  EXPECT_EQ(classify({protocol::CancelOrder{}, protocol::PlaceOrder{}}), ActionKind::order);
  EXPECT_EQ(classify({protocol::RevokeKey{}, protocol::RevokeKey{}}), ActionKind::cancel);
}

TEST_F(CreditLedgerTest, BundlesGetNoHigherRateThanSingleOrders) {
  charge_block({{make_id(0), make_usd(10)}, {make_id(1), make_usd(10)}});
  std::array<int64_t, 2> admitted_counts{};
  for (const Instant end_time = now + 100s; now < end_time; now += 1ms) {
    for (const size_t index : {0, 1}) {
      const int64_t order_count = index == 0 ? 1 : 128;
      if (!ledgers[index].admit_action(now, make_id(index), ActionKind::order, order_count))
        admitted_counts[index] += order_count;
    }
  }
  EXPECT_LT(admitted_counts[1], admitted_counts[0] * 21 / 20);
  EXPECT_GT(admitted_counts[1], admitted_counts[0] * 4 / 5);
}

TEST_F(CreditLedgerTest, AnUnfundedAccountsBundleLeavesTheAllowanceOfRegistrations) {
  grant.lane_count = 21;
  ledgers[0].set_grant(grant);
  EXPECT_EQ(ledgers[0].admit_action(now, make_id(0), ActionKind::order, 128), Denial::quota);
  int admitted_count = 0;
  while (!ledgers[0].admit_action(now, make_id(0), ActionKind::order, 14)) ++admitted_count;
  EXPECT_EQ(admitted_count, 3);
  EXPECT_EQ(ledgers[0].admit_action(now, make_id(1), ActionKind::registration, 3), std::nullopt);
}

}  // namespace
}  // namespace tuvalo::flow
