#include "crypto/aead.hpp"

#include <gmock/gmock.h>

namespace tuvalo::crypto {
namespace {

using testing::HasSubstr;

TEST(Aead, OpensOnlyWithSameKeyContextAndBytes) {
  SeededRandom random(1);
  const SecretKey key(Hash{1});
  for (const Bytes& plaintext : {Bytes{}, Bytes(100, 7)}) {
    const Bytes sealed = seal_bytes(key, to_bytes("a"), plaintext, random);
    EXPECT_EQ(sealed.size(), plaintext.size() + aead_overhead_size);
    EXPECT_NE(sealed, seal_bytes(key, to_bytes("a"), plaintext, random));
    EXPECT_EQ(open_bytes(key, to_bytes("a"), sealed).value(), plaintext);
    EXPECT_FALSE(open_bytes(key, to_bytes("b"), sealed).has_value());
    EXPECT_FALSE(open_bytes({}, to_bytes("a"), sealed).has_value());
    for (size_t offset = 0; offset < sealed.size(); ++offset) {
      Bytes altered = sealed;
      altered[offset] ^= 1;
      EXPECT_FALSE(open_bytes(key, to_bytes("a"), altered).has_value());
      EXPECT_FALSE(open_bytes(key, to_bytes("a"), ByteView(sealed).first(offset)).has_value());
    }
  }
}

TEST(Aead, PassphraseErrorsNameTheCause) {
  SeededRandom random(1);
  const Bytes plaintext{1, 2, 3};
  Bytes sealed = seal_with_passphrase("correct", plaintext, random, {.pass_count = 1, .memory_kib = 8}).value();
  EXPECT_EQ(open_with_passphrase("correct", sealed).value(), plaintext);
  EXPECT_THAT(open_with_passphrase("other", sealed).error().message, HasSubstr("passphrase is wrong"));
  EXPECT_THAT(open_with_passphrase("correct", ByteView(sealed).first(9)).error().message, HasSubstr("truncated"));
  EXPECT_THAT(seal_with_passphrase("", plaintext, random).error().message, HasSubstr("empty"));
  sealed[8] = 0xff;
  EXPECT_THAT(open_with_passphrase("correct", sealed).error().message, HasSubstr("Argon2id cost"));
  sealed[0] = 2;
  EXPECT_THAT(open_with_passphrase("correct", sealed).error().message, HasSubstr("version 2"));
}

}  // namespace
}  // namespace tuvalo::crypto
