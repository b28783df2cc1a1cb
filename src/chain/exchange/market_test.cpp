#include "exchange/market.hpp"

#include <gtest/gtest.h>

namespace tuvalo::exchange {
namespace {

void expect_equal_margins_near_limit(const Market& market) {
  for (const uint16_t leverage : {0, 1, 3, 5'000}) {
    for (const int64_t lots : {int64_t{0}, int64_t{1}, market.max_small_lots, market.max_small_lots + 1}) {
      const Wide expected = market.compute_tiered_initial_margin(multiply(lots, market.lot_value), leverage);
      EXPECT_TRUE(market.compute_initial_margin(lots, leverage) == expected) << lots << " lots";
      EXPECT_TRUE(market.compute_initial_margin_change(lots, 0, leverage) == -expected) << lots << " lots";
    }
  }
}

TEST(Market, SmallInitialMarginEqualsTheTieredOne) {
  for (const int64_t mark : {int64_t{0}, int64_t{1}, int64_t{33'333}, max_lot_value}) {
    for (const int64_t second_floor : {int64_t{1}, int64_t{33'333'000}, max_notional}) {
      for (const uint16_t initial_bps : {3, 9'999}) {
        Market market;
        market.parameters.tick_lot_value = 1;
        market.parameters.tiers = {{protocol::Money(0), initial_bps, 1}, {protocol::Money(second_floor), 10'000, 2}};
        market.status.oracle_price = protocol::Price(mark);
        market.derive_values();
        expect_equal_margins_near_limit(market);
      }
    }
  }
}

}  // namespace
}  // namespace tuvalo::exchange
