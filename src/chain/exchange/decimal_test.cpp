#include "exchange/decimal.hpp"

#include <gmock/gmock.h>

namespace tuvalo::exchange {
namespace {

using testing::HasSubstr;

TEST(Decimal, ParsesAndFormatsExactly) {
  const protocol::MarketParameters market{.tick = {25, 2}, .lot = {10, 0}};
  EXPECT_EQ(parse_price(".75", market).value().value, 3);
  EXPECT_EQ(parse_price("007.5000000000000000000000", market).value().value, 30);
  EXPECT_EQ(parse_size("120.", market).value().value, 12);
  EXPECT_EQ(format_price(protocol::Price(3), market), "0.75");
  EXPECT_EQ(format_size(protocol::Size(-12), market), "-120");
  for (const int64_t amount : {int64_t{0}, int64_t{-1}, INT64_MAX, -INT64_MAX}) {
    EXPECT_EQ(parse_money(format_money(protocol::Money(amount))).value().value, amount);
  }
}

TEST(Decimal, NamesWhatIsWrong) {
  const protocol::MarketParameters market{.tick = {25, 2}, .lot = {10, 0}};
  EXPECT_THAT(parse_price("0.30", market).error().message, HasSubstr("tick 0.25"));
  EXPECT_THAT(parse_size("15", market).error().message, HasSubstr("lot 10"));
  EXPECT_THAT(parse_money("0.0000001").error().message, HasSubstr("0.000001"));
  EXPECT_THAT(parse_money(std::string(60, '9')).error().message, HasSubstr("too large"));
  for (const char* text : {"", ".", "-", "1e3", "1.2.3", " 1", "1,000", "--1"}) {
    EXPECT_THAT(parse_money(text).error().message, HasSubstr("not a decimal number")) << text;
  }
}

}  // namespace
}  // namespace tuvalo::exchange
