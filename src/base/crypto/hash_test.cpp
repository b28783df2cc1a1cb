#include "crypto/hash.hpp"

#include <gtest/gtest.h>

#include <set>

#include "crypto/random.hpp"

namespace tuvalo::crypto {
namespace {

TEST(Hash, MatchesFipsVector) {
  EXPECT_EQ(to_hex(compute_sha256(to_bytes("abc"))),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
  EXPECT_EQ(Hasher().update(to_bytes("a")).update({}).update(to_bytes("bc")).finish(), compute_sha256(to_bytes("abc")));
}

TEST(Hash, SeparatesTagFromData) {
  EXPECT_NE(compute_tagged_hash("ab", to_bytes("c")), compute_tagged_hash("a", to_bytes("bc")));
}

struct HashesWhileEncoding {
  void encode_to(Encoder& encoder) const { encoder.write(hash_encoded("inner", uint32_t{7})); }
};

TEST(Hash, HashesEncodingWhenCallsNest) {
  const Hash inner = compute_tagged_hash("inner", encode(uint32_t{7}));
  EXPECT_EQ(hash_encoded("outer", uint8_t{1}, HashesWhileEncoding{}),
            compute_tagged_hash("outer", encode(uint8_t{1}, inner)));
}

TEST(Hash, PrfDependsOnEveryInput) {
  const std::set<Hash> outputs{compute_prf({1}, "a"),    compute_prf({2}, "a"),    compute_prf({1}, "b"),
                               compute_prf({1}, "a", 0), compute_prf({1}, "a", 1), compute_prf({1}, "a", 0, 0)};
  EXPECT_EQ(outputs.size(), 6);
  EXPECT_EQ(compute_prf({1}, "a", uint8_t{5}), compute_prf({1}, "a", uint64_t{5}));
}

TEST(Random, SeededStreamRepeatsAndSystemStreamDoesNot) {
  SeededRandom random(1);
  const auto first = random.generate_bytes<70>();
  EXPECT_EQ(first, SeededRandom(1).generate_bytes<70>());
  EXPECT_NE(first, SeededRandom(2).generate_bytes<70>());
  EXPECT_NE(first, random.generate_bytes<70>());
  EXPECT_NE(get_system_random().generate_bytes<32>(), get_system_random().generate_bytes<32>());
}

}  // namespace
}  // namespace tuvalo::crypto
