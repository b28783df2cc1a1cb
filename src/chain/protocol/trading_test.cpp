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

TEST(SwitchEncoding, HasNoByteForTheDefaultScope) {
  for (const std::optional<MarketId> market : {std::optional<MarketId>(), std::optional<MarketId>(2)}) {
    const SetDeadManSwitch sparing{market, 500};
    const SetDeadManSwitch total{market, 500, DeadManScope::all};
    EXPECT_EQ(encode(sparing), encode(market, uint32_t{500}));
    EXPECT_EQ(encode(total), encode(uint8_t{2}, sparing));
    for (const SetDeadManSwitch& action : {sparing, total})
      EXPECT_EQ(decode<SetDeadManSwitch>(encode(action)).value(), action);
    EXPECT_FALSE(decode<SetDeadManSwitch>(encode(uint8_t{2}, total)));
  }
}

}  // namespace
}  // namespace tuvalo::protocol
