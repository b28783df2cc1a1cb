#include "crypto/hash_batch.hpp"

#include <gtest/gtest.h>

#include "crypto/random.hpp"

namespace tuvalo::crypto {
namespace {

TEST(HashBatch, EqualsSingleHashesForEveryCountAndMixOfSizes) {
  SeededRandom random(1);
  const auto data = random.generate_bytes<2048>();
  for (size_t count = 0; count < 300; ++count) {
    std::vector<Hash> expected;
    const std::vector<Hash> hashes = compute_hashes(count, [&](HashBatch& batch, size_t index) {
      // The sizes cross every padding boundary, and a few are too long for a lane.
      const size_t size = index % 37 == 5 ? 1700 : (count * 7 + index * (count % 5)) % 200;
      const ByteView message = ByteView(data).subspan(index, size);
      batch.add_tagged("tag", message.first(size / 2), message.subspan(size / 2));
      expected.push_back(compute_tagged_hash("tag", message));
    });
    ASSERT_EQ(hashes, expected) << count;
  }
}

TEST(HashBatch, EqualsThePseudorandomFunctionAndEncodedHashes) {
  const Hash secret = SeededRandom(2).generate_bytes<32>();
  HashBatch batch(4);
  std::vector<Hash> expected;
  for (uint32_t index = 0; index < 40; ++index) {
    batch.add_prf(secret, "purpose");
    batch.add_prf(secret, "salt", index, UINT64_MAX);
    batch.add_encoded("tag", index, Bytes(index, 7));
    expected.push_back(compute_prf(secret, "purpose"));
    expected.push_back(compute_prf(secret, "salt", index, UINT64_MAX));
    expected.push_back(hash_encoded("tag", index, Bytes(index, 7)));
  }
  std::vector<Hash> hashes(expected.size());
  batch.take_hashes(hashes);
  EXPECT_EQ(hashes, expected);
}

}  // namespace
}  // namespace tuvalo::crypto
