#include "crypto/batch_signing.hpp"

#include <gtest/gtest.h>

#include "crypto/random.hpp"

namespace tuvalo::crypto {
namespace {

// Random keys and digests cover all four combinations of an odd or even public key and nonce.
TEST(BatchSigningTest, ReturnsTheLibrarysSignaturesForEveryInputCount) {
  SeededRandom random(1);
  for (size_t input_count = 0; input_count <= 66; ++input_count) {
    std::vector<SigningKey> keys;
    keys.reserve(input_count);
    std::vector<SigningInput> inputs;
    std::vector<Signature> expected;
    for (size_t i = 0; i < input_count; ++i) {
      keys.push_back(SigningKey::from_seed(random.generate_bytes<32>()));
      inputs.push_back({&keys.back(), random.generate_bytes<32>()});
      expected.push_back(keys.back().sign(inputs.back().digest));
    }
    EXPECT_EQ(sign_digests(inputs), expected) << input_count;
  }
}

}  // namespace
}  // namespace tuvalo::crypto
