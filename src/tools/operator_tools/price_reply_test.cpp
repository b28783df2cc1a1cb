#include "operator_tools/price_reply.hpp"

#include <gmock/gmock.h>

namespace tuvalo::operator_tools {
namespace {

TEST(PriceReplyTest, APriceOrTimestampOfUnboundedSizeIsRefused) {
  const PriceSource source;
  PriceField field;
  field.format.price_pointer = "/price";
  field.format.time_pointer = "/time";
  const auto read_quote = [&](const std::string& price, const std::string& time) {
    const PriceReply reply =
        PriceReply::parse(source, fmt::format(R"({{"price": {}, "time": {}}})", price, time)).value();
    const Result<Quote> quote = reply.read_quote(field);
    return quote ? "ok" : quote.error().message;
  };
  const std::string long_text = '"' + std::string(200, '0') + "1\"";
  EXPECT_EQ(read_quote("1", R"("2027-01-10T16:00:00.123456789+01:00")"), "ok");
  for (const std::string& value : {long_text, "[" + long_text + "]"}) {
    EXPECT_THAT(read_quote(value, "1"), testing::HasSubstr("at most 128 bytes"));
    EXPECT_THAT(read_quote("1", value), testing::HasSubstr("at most 128 bytes"));
  }
}

}  // namespace
}  // namespace tuvalo::operator_tools
