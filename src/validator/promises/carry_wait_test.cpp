#include "promises/carry_wait.hpp"

#include <gtest/gtest.h>

namespace tuvalo::promises {
namespace {

TEST(CarryWait, CarryingIsDueOnceTheWaitEqualsItsOwnDuration) {
  EXPECT_EQ(compute_carry_wait(2, {.direct_order_rate = 50}), 20ms);
  EXPECT_EQ(compute_carry_wait(200, {.direct_order_rate = 50}), 40ms);
}

TEST(CarryWait, ABusyLinkLengthensItOnlyForManyOrders) {
  const CarryConditions busy{.direct_order_rate = 1'000, .is_network_busy = true};
  EXPECT_EQ(compute_carry_wait(10, busy), 5ms);
  EXPECT_EQ(compute_carry_wait(50, busy), 200ms);
  EXPECT_EQ(compute_carry_wait(500, busy), 600ms);
}

TEST(CarryWait, IsLongerForARoundThatHasPassed) {
  EXPECT_EQ(compute_carry_wait(10, {.direct_order_rate = 1'000, .has_round_passed = true}), 20ms);
}

}  // namespace
}  // namespace tuvalo::promises
