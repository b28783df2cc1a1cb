#include "crypto/signature.hpp"

#include <gtest/gtest.h>

#include <boost/algorithm/string.hpp>
#include <fstream>

namespace tuvalo::crypto {
namespace {

TEST(Signature, MatchesBip340Vectors) {
  std::ifstream file("../shared/data/crypto/bip340.csv");
  if (!file) GTEST_SKIP() << "../shared/data/crypto/bip340.csv is absent";
  std::string line;
  std::getline(file, line);
  size_t verified_count = 0;
  size_t signed_count = 0;
  while (std::getline(file, line)) {
    std::vector<std::string> columns;
    boost::split(columns, line, boost::is_any_of(","));
    const auto digest = parse_fixed_hex<32>(columns.at(4));
    if (!digest) continue;
    const PublicKey public_key = parse_fixed_hex<32>(columns[2]).value();
    const Signature signature = parse_fixed_hex<64>(columns.at(5)).value();
    EXPECT_EQ(verify_signature(public_key, *digest, signature), columns.at(6) == "TRUE") << line;
    const std::vector<SignedDigest> batch(signature_batch_size + 1, {public_key, *digest, signature});
    EXPECT_EQ(verify_signatures(batch), std::vector(batch.size(), columns[6] == "TRUE")) << line;
    ++verified_count;

    if (columns[1].empty()) continue;
    const SigningKey key = SigningKey::from_seed(parse_fixed_hex<32>(columns[1]).value());
    EXPECT_EQ(key.get_public_key(), public_key);
    if (parse_fixed_hex<32>(columns[3]).value() != Hash{}) continue;
    EXPECT_EQ(key.sign(*digest), signature);
    ++signed_count;
  }
  EXPECT_EQ(verified_count, 15);
  EXPECT_EQ(signed_count, 1);
}

TEST(Signature, AcceptsSeedsOutsideScalarRange) {
  Hash all_ones;
  all_ones.fill(0xff);
  for (const Hash& seed : {Hash{}, all_ones}) {
    const SigningKey key = SigningKey::from_seed(seed);
    EXPECT_TRUE(verify_signature(key.get_public_key(), {1}, key.sign({1})));
    EXPECT_FALSE(verify_signature(key.get_public_key(), {2}, key.sign({1})));
    EXPECT_EQ(SigningKey::from_seed(key.get_secret().bytes).get_public_key(), key.get_public_key());
  }
  EXPECT_FALSE(is_valid_public_key(all_ones));
}

}  // namespace
}  // namespace tuvalo::crypto
