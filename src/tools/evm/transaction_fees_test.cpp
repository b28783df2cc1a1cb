#include "evm/transaction_fees.hpp"

#include <gtest/gtest.h>

namespace tuvalo::evm {
namespace {

constexpr uint64_t gwei = wei_per_gwei;

FeeInputs make_inputs(uint64_t base_fee_gwei, std::optional<Fees> pending_fees = std::nullopt) {
  return {500 * gwei, base_fee_gwei * gwei, gwei, 200'000, UINT64_MAX, pending_fees};
}

// The rule of geth's pool.
bool can_replace(const Fees& fees, const Fees& pending) {
  return fees.priority_fee_wei * 10 >= pending.priority_fee_wei * 11 &&
         fees.max_fee_wei * 10 >= pending.max_fee_wei * 11;
}

TEST(TransactionFees, AnUrgentTransactionReplacesEveryOrdinaryOneAndNoneReplacesIt) {
  for (const uint64_t base_fee_gwei : {1, 60, 260, 499, 900}) {
    const Fees urgent = choose_urgent_fees(make_inputs(base_fee_gwei));
    std::optional<Fees> ordinary;
    for (int attempt = 0; attempt < 50; ++attempt) {
      ordinary = choose_ordinary_fees(make_inputs(base_fee_gwei, ordinary));
      EXPECT_LE(ordinary->max_fee_wei, 500 * gwei);
      EXPECT_TRUE(can_replace(choose_urgent_fees(make_inputs(base_fee_gwei, ordinary)), *ordinary));
      EXPECT_LT(ordinary->max_fee_wei, urgent.max_fee_wei);
    }
    EXPECT_LE(choose_ordinary_fees(make_inputs(base_fee_gwei, urgent)).max_fee_wei, 500 * gwei);
  }
}

TEST(TransactionFees, AStuckUrgentTransactionEndsWithItsWholeBudgetAsThePriorityFee) {
  Fees fees = choose_urgent_fees(make_inputs(10));
  EXPECT_EQ(fees.priority_fee_wei, gwei);
  for (Fees next; (next = choose_urgent_fees(make_inputs(10, fees))) != fees; fees = next)
    ASSERT_TRUE(can_replace(next, fees));
  EXPECT_EQ(fees.priority_fee_wei, fees.max_fee_wei);
  EXPECT_GT(fees.max_fee_wei, 1'800 * gwei);
  EXPECT_LE(fees.max_fee_wei, 2'000 * gwei);
}

TEST(TransactionFees, AnUrgentTransactionFitsASmallBalanceAndTheNodesCap) {
  FeeInputs inputs = make_inputs(10);
  inputs.balance_wei = 10'000'000 * gwei;
  EXPECT_LE(choose_urgent_fees(inputs).max_fee_wei * inputs.gas_limit, inputs.balance_wei);
  inputs = make_inputs(10);
  inputs.fee_limit_wei = 100'000 * gwei;
  EXPECT_LE(choose_urgent_fees(inputs).max_fee_wei * inputs.gas_limit, 1'000'000'000 * gwei);
}

TEST(TransactionFees, AnOrdinaryTransactionNearItsLimitCanBeReplaced) {
  const Fees first = choose_ordinary_fees(make_inputs(260));
  EXPECT_TRUE(can_replace(choose_ordinary_fees(make_inputs(260, first)), first));
}

}  // namespace
}  // namespace tuvalo::evm
