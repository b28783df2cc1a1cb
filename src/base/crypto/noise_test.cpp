#include "crypto/noise.hpp"

#include <gtest/gtest.h>

namespace tuvalo::crypto {
namespace {

Bytes read_hex(std::string_view text) { return parse_hex(text).value(); }
SecretKey read_secret(std::string_view text) { return SecretKey(parse_fixed_hex<32>(text).value()); }

// The values are those of the Cacophony project's vector for this protocol name.
std::optional<NoiseChannel> answer_message(ByteView first_message) {
  const auto static_key =
      NoiseStaticKey::from_secret(read_secret("4a3acbfdb163dec651dfa3194dece676d437029c62a408b4c5ea9114246e4893"));
  return answer_noise_handshake(to_bytes("John Galt"), static_key,
                                read_secret("bbdb4cdbd309f1a1f2e1456967fe288cadd6f712d65dc7b7793d5e63da6b375b"),
                                first_message, to_bytes("Murray Rothbard"));
}

NoiseChannel open_vector_channel() {
  return answer_message(read_hex("ca35def5ae56cec33dc2036731ab14896bc4c75dbb07a61f879f8e3afa4c7944"
                                 "4c756477696720766f6e204d69736573"))
      .value();
}

std::optional<std::string> open_text(NoiseCipher& cipher, std::string_view hex) {
  Bytes plaintext(64);
  const std::optional<size_t> size = cipher.open_message(read_hex(hex), plaintext);
  return size ? std::optional(std::string(to_text(ByteView(plaintext).first(*size)))) : std::nullopt;
}

constexpr std::string_view first_ciphertext = "deefd230bea16077f1ceecaad5e4284c3bf2c564e20f694a61b9d4";
constexpr std::string_view second_ciphertext = "9c9608d8fc3ef689ae393775e8bb60c16f28ab12ff5c94015961e54addb3d64983";

TEST(NoiseTest, MatchesThePublishedVector) {
  NoiseChannel channel = open_vector_channel();
  EXPECT_EQ(to_hex(channel.reply),
            "95ebc60d2b1fa672c1f46a8aa265ef51bfe38e7ccb39ec5be34069f1448088430da8899553a0e2d18bb3bcdf632634e25dd60e400e"
            "cc50c371de2cd83257c7636c5913e463b6bd3f3efe3eb1c9e92f10dde5d45c312e42ff98cfadd9f9e92b01ec7604e5d2150eef5db0"
            "aed53ab203");
  EXPECT_EQ(to_hex(channel.handshake_hash), "6959d38aed4b70824a50c722b47c07e00e88eb3eb14f351c11cbee4f56dac33b");
  EXPECT_EQ(open_text(channel.receiver, first_ciphertext), "F. A. Hayek");
  EXPECT_EQ(open_text(channel.receiver, second_ciphertext), "Jean-Baptiste Say");
  Bytes sealed;
  channel.sender.seal_message(to_bytes("Carl Menger"), sealed);
  EXPECT_EQ(to_hex(sealed), "6bfa60de93cf432f460dcc86cf66716c22ffb502125832433808c0");
}

TEST(NoiseTest, RefusesReorderedRepeatedAndShortMessages) {
  NoiseChannel reordered = open_vector_channel();
  EXPECT_FALSE(open_text(reordered.receiver, second_ciphertext));
  NoiseChannel repeated = open_vector_channel();
  EXPECT_TRUE(open_text(repeated.receiver, first_ciphertext));
  EXPECT_FALSE(open_text(repeated.receiver, first_ciphertext));
  EXPECT_FALSE(open_text(repeated.receiver, "00"));
}

TEST(NoiseTest, RefusesAShortFirstMessageAndAKeyOfSmallOrder) {
  EXPECT_FALSE(answer_message(Bytes(31, 9)));
  EXPECT_FALSE(answer_message(Bytes(32, 0)));
}

}  // namespace
}  // namespace tuvalo::crypto
