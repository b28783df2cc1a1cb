#include "protocol/trading.hpp"

#include <gtest/gtest.h>

namespace tuvalo::protocol {
namespace {

TEST(MarketEncoding, OmitsAnAbsentOpenInterestCap) {
  const MarketParameters market{.name = "BTCUSDC"};
  EXPECT_EQ(encode(market), encode(market.get_fields()));
  EXPECT_EQ(decode<MarketParameters>(encode(market)).value(), market);
}

TEST(MarketEncoding, HasOneFormForEachOpenInterestCap) {
  const MarketParameters market{.name = "BTCUSDC", .max_open_interest = Money(7)};
  EXPECT_EQ(encode(market), encode(UINT32_MAX, Money(7), market.get_fields()));
  EXPECT_EQ(decode<MarketParameters>(encode(market)).value(), market);
  EXPECT_FALSE(decode<MarketParameters>(encode(UINT32_MAX, Money(0), market.get_fields())));
}

}  // namespace
}  // namespace tuvalo::protocol
