#include "crypto/merkle.hpp"

#include <gtest/gtest.h>

#include <map>

#include "crypto/random.hpp"

namespace tuvalo::crypto {
namespace {

std::vector<Hash> make_leaves(size_t count) {
  std::vector<Hash> leaves;
  leaves.reserve(count);
  for (size_t index = 0; index < count; ++index) leaves.push_back(hash_encoded("leaf", index));
  return leaves;
}

TEST(Merkle, EveryPathLeadsToRootAndNoAlteredPathDoes) {
  for (size_t count = 0; count <= 35; ++count) {
    const std::vector<Hash> leaves = make_leaves(count);
    const MerkleTree tree(leaves);
    ASSERT_EQ(tree.get_root(), compute_merkle_root(leaves));
    for (size_t index = 0; index < count; ++index) {
      const MerklePath path = tree.get_path(index);
      ASSERT_EQ(compute_root_from_path(leaves[index], path), tree.get_root());
      EXPECT_NE(compute_root_from_path({}, path), tree.get_root());
      std::vector<MerklePath> altered(5, path);
      altered[0].index ^= 1;
      altered[1].leaf_count += 1;
      altered[2].leaf_count = UINT64_MAX;
      altered[3].siblings.emplace_back();
      altered[4].siblings.resize(count == 1 ? 2 : path.siblings.size() - 1);
      for (const MerklePath& other : altered) EXPECT_NE(compute_root_from_path(leaves[index], other), tree.get_root());
    }
  }
}

TEST(Merkle, RootFromSubtreesEqualsRootOfTree) {
  for (const size_t count : {1'023, 1'024, 1'025, 2'048, 3'073, 5'000}) {
    const std::vector<Hash> leaves = make_leaves(count);
    EXPECT_EQ(compute_merkle_root(leaves), MerkleTree(leaves).get_root()) << count;
  }
}

TEST(Merkle, ProvesEverySubset) {
  for (uint32_t count = 1; count <= 11; ++count) {
    const MerkleTree tree(make_leaves(count));
    for (uint32_t subset = 1; subset < (1U << count); ++subset) {
      std::vector<uint32_t> indexes;
      std::vector<Hash> leaves;
      for (uint32_t index = 0; index < count; ++index) {
        if ((subset >> index & 1) == 0) continue;
        indexes.push_back(index);
        leaves.push_back(tree.get_leaves()[index]);
      }
      const MerkleMultiProof proof = tree.get_multi_proof(indexes);
      ASSERT_EQ(compute_root_from_multi_proof(indexes, leaves, proof), tree.get_root());
      leaves[subset % leaves.size()][0] ^= 1;
      ASSERT_NE(compute_root_from_multi_proof(indexes, leaves, proof), tree.get_root());
    }
  }
}

TEST(Merkle, RangeProofDetectsOmissionAndShift) {
  const MerkleTree tree(make_leaves(1000));
  const MerkleMultiProof proof = tree.get_range_proof(301, 200);
  const auto range = tree.get_leaves().subspan(301, 200);
  EXPECT_LE(proof.siblings.size(), 20);
  EXPECT_EQ(compute_root_from_range_proof(301, range, proof), tree.get_root());
  EXPECT_NE(compute_root_from_range_proof(302, range, proof), tree.get_root());
  EXPECT_NE(compute_root_from_range_proof(301, range.first(199), proof), tree.get_root());
  EXPECT_EQ(compute_root_from_range_proof(SIZE_MAX, range, proof), std::nullopt);
  EXPECT_EQ(compute_root_from_range_proof(301, {}, proof), std::nullopt);
}

TEST(Merkle, RejectsMalformedMultiProofs) {
  const MerkleTree tree(make_leaves(8));
  using Indexes = std::vector<uint32_t>;
  const MerkleMultiProof proof = tree.get_multi_proof(Indexes{2, 5});
  const std::vector<Hash> leaves{tree.get_leaves()[2], tree.get_leaves()[5]};
  for (const Indexes& indexes : {Indexes{5, 2}, Indexes{2, 2}, Indexes{2, 8}, Indexes{2}}) {
    EXPECT_EQ(compute_root_from_multi_proof(indexes, leaves, proof), std::nullopt);
  }
  for (const size_t sibling_count : {0, 3, 5}) {
    MerkleMultiProof resized = proof;
    resized.siblings.resize(sibling_count);
    EXPECT_EQ(compute_root_from_multi_proof(Indexes{2, 5}, leaves, resized), std::nullopt);
  }
}

TEST(MerkleAccumulator, ProvesEveryLeafUnderEveryEarlierRoot) {
  const std::vector<Hash> leaves = make_leaves(37);
  MerkleAccumulator accumulator;
  std::vector<MerkleNode> completed;
  std::vector<Hash> roots;
  for (const Hash& leaf : leaves) {
    accumulator.append(leaf, &completed);
    accumulator = decode<MerkleAccumulator>(encode(accumulator)).value();
    roots.push_back(accumulator.get_root());
  }
  std::map<std::pair<uint8_t, uint64_t>, Hash> stored;
  for (const MerkleNode& node : completed) stored[{node.level, node.index}] = node.hash;
  const MerkleNodeReader read_node = [&](uint8_t level, uint64_t index) { return stored.at({level, index}); };

  for (size_t count = 1; count <= leaves.size(); ++count) {
    for (size_t index = 0; index < count; ++index) {
      const MerklePath path = build_accumulator_path(index, count, read_node).value();
      ASSERT_EQ(compute_root_from_path(leaves[index], path), roots[count - 1]);
    }
  }
  EXPECT_EQ(build_accumulator_path(5, 5, read_node), std::nullopt);
  EXPECT_EQ(build_accumulator_path(0, 5, [](uint8_t, uint64_t) { return std::nullopt; }), std::nullopt);
}

}  // namespace
}  // namespace tuvalo::crypto
