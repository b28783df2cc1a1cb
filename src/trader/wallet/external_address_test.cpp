#include "wallet/external_address.hpp"

#include <gmock/gmock.h>

namespace tuvalo::wallet {
namespace {

using testing::HasSubstr;

std::string parse_to_text(std::string_view text) {
  const auto address = parse_external_address(text);
  return address ? to_hex(*address) : address.error().message;
}

TEST(ExternalAddress, AcceptsAValidChecksumOrNone) {
  for (const char* text : {"0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed", "5aaeb6053f3e94c9b9a09f33669435e7ef1beaed",
                           "0X5AAEB6053F3E94C9B9A09F33669435E7EF1BEAED"}) {
    EXPECT_EQ(parse_to_text(text), std::string(24, '0') + "5aaeb6053f3e94c9b9a09f33669435e7ef1beaed");
  }
  EXPECT_TRUE(parse_external_address("0xfB6916095ca1df60bB79Ce92cE3Ea74c37c5d359"));
  EXPECT_EQ(parse_to_text(std::string(62, '0') + "aB"), std::string(62, '0') + "ab");
}

TEST(ExternalAddress, RefusesAMistypedOrZeroAddress) {
  EXPECT_THAT(parse_to_text("0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAeD"), HasSubstr("EIP-55"));
  EXPECT_THAT(parse_to_text("0x5aAeb6053F3E94C9b9A09f33669435E7Ef2BeAed"), HasSubstr("EIP-55"));
  EXPECT_THAT(parse_to_text(std::string(40, '0')), HasSubstr("zero address"));
  EXPECT_THAT(parse_to_text(std::string(64, '0')), HasSubstr("zero address"));
  EXPECT_THAT(parse_to_text(std::string(23, '0') + std::string(41, '1')), HasSubstr("first 12"));
  EXPECT_THAT(parse_to_text("0x"), HasSubstr("0 bytes, expected 20 or 32"));
}

}  // namespace
}  // namespace tuvalo::wallet
