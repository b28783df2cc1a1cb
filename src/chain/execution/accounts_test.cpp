#include "execution/accounts.hpp"

#include <gtest/gtest.h>

namespace tuvalo::execution {
namespace {

using protocol::Money;

// Reads that walked the list would take 10^13 steps.
TEST(AccountTable, ReadsOfHeldDepositsDoNotDependOnTheirNumber) {
  constexpr int64_t deposit_count = 4'000'000;
  AccountTable table;
  for (int64_t count = 1; count <= deposit_count; ++count) {
    table.hold_deposit({}, Money(1));
    ASSERT_TRUE(table.sum_held_deposits({}) == Money(count) && !table.has_held_deposit({}, Money(2)));
  }
  table.hold_deposit({}, Money(INT64_MAX));
  table = decode<AccountTable>(encode(table)).value();
  EXPECT_EQ(table.sum_held_deposits({}), Money(INT64_MAX));
  EXPECT_TRUE(table.has_held_deposit({}, Money(2)));
  EXPECT_EQ(table.take_held_deposits({}).size(), deposit_count + 1);
  EXPECT_EQ(table.sum_held_deposits({}), Money(0));
}

}  // namespace
}  // namespace tuvalo::execution
