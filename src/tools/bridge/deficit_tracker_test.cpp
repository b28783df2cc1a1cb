#include "bridge/deficit_tracker.hpp"

#include <gtest/gtest-spi.h>

#include "bridge/bridge_testing.hpp"

namespace tuvalo::bridge {
namespace {

using testing::FieldsAre;

class DeficitTrackerTest : public testing::Test {
 protected:
  // Every deposit that the contract shows is final and credited.
  Deficit record_inflow(uint64_t inflow_micro_usd, uint64_t now_s) {
    contract.final_deposit_count = contract.history.deposits.size();
    tracker.record_view(contract, contract.final_deposit_count, {.inflow_micro_usd = inflow_micro_usd}, now_s);
    return tracker.compute_deficit(contract);
  }

  ContractState contract = make_contract_state();
  DeficitTracker tracker;
};

TEST_F(DeficitTrackerTest, NoLagOfTheEvmNodeProvesADeficit) {
  for (const uint64_t lag_s : {1, 12, 100}) {
    tracker = {};
    // One micro-USD is deposited and credited each second.
    for (uint64_t now_s = 1'000; now_s < 1'300; ++now_s) {
      contract.summary.balance_micro_usd = contract.head.time_s = now_s - lag_s;
      const bool has_old_answer = now_s >= 1'000 + lag_s + DeficitTracker::clock_tolerance_s;
      ASSERT_THAT(record_inflow(now_s, now_s),
                  FieldsAre(lag_s, has_old_answer ? DeficitCause::newer_credits : DeficitCause::unknown));
    }
  }
}

TEST_F(DeficitTrackerTest, AFalseCreditIsProvenOnceTheHeadIsNewer) {
  EXPECT_EQ(record_inflow(0, 1'000).amount_micro_usd, 0);
  contract.head.time_s = 1'010;
  EXPECT_THAT(record_inflow(7, 1'044), FieldsAre(7, DeficitCause::newer_credits));
  contract.head.time_s = 1'046;
  EXPECT_THAT(record_inflow(7, 1'080), FieldsAre(7, DeficitCause::missing_funds));
}

TEST_F(DeficitTrackerTest, WithoutANewViewATransferEndsADeficitAndADepositDoesNot) {
  EXPECT_EQ(record_inflow(7, 1'000).amount_micro_usd, 7);
  contract.history.deposits = {{.amount = protocol::Money(7)}};
  contract.summary.balance_micro_usd = 7;
  EXPECT_EQ(tracker.compute_deficit(contract).amount_micro_usd, 7);
  contract.summary.balance_micro_usd = 14;
  EXPECT_EQ(tracker.compute_deficit(contract).amount_micro_usd, 0);
}

TEST_F(DeficitTrackerTest, KnownIssueB41ASurplusHidesAFalseDeposit) {
  contract.summary.balance_micro_usd = 7;
  EXPECT_EQ(record_inflow(0, 1'000).amount_micro_usd, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(record_inflow(7, 1'001).amount_micro_usd, 7), "record_inflow");
}

}  // namespace
}  // namespace tuvalo::bridge
