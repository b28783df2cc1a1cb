#include "protocol/trading.hpp"

#include <gtest/gtest.h>

#include "util/compact_codec.hpp"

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

TEST(OrderEncoding, HasOneFormWithAndWithoutAnExtension) {
  const PlaceOrder plain{1, 2, Side::sell, Price(3), Size(4)};
  const auto head = std::tuple(uint64_t{1}, uint16_t{2}, Side::sell, Price(3), Size(4), TimeInForce::gtc, false,
                               OrderType::limit, uint16_t{500});
  const auto tail = std::tuple(TriggerType::none, Price(0));
  const FixedBytes<27> unset_fields{};
  EXPECT_EQ(encode(plain), encode(head, tail));
  EXPECT_FALSE(decode<PlaceOrder>(encode(head, uint8_t{0xff}, false, unset_fields, tail)));

  PlaceOrder pegged = plain;
  pegged.peg_offset = -5;
  EXPECT_EQ(encode(pegged), encode(head, uint8_t{0xff}, true, int32_t{-5}, unset_fields, tail));
  EXPECT_EQ(decode<PlaceOrder>(encode(pegged)).value(), pegged);
  EXPECT_EQ(get_first_version(pegged), 4);

  Bytes bytes;
  Encoder encoder(bytes);
  CompactEncoder(encoder).write(pegged, plain);
  Decoder decoder(bytes);
  PlaceOrder decoded;
  for (const PlaceOrder& expected : {pegged, plain}) {
    CompactDecoder(decoder).read(decoded);
    EXPECT_EQ(decoded, expected);
  }
}

}  // namespace
}  // namespace tuvalo::protocol
