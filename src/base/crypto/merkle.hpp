// Merkle trees over leaves that are already hashes. A root commits to the leaf count, so a proof fixes each leaf's
// index, an inner node cannot pass as a leaf, and a range proof shows that nothing inside the range is missing.
//
// Each level pairs its nodes from the left, and an unpaired last node moves up unchanged (the shape of RFC 6962).
#pragma once

#include <functional>

#include "crypto/hash.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::crypto {

struct MerklePath {
  uint64_t index = 0;
  uint64_t leaf_count = 0;
  std::vector<Hash> siblings;  // From the leaf's level upwards.

  TUVALO_FIELDS(index, leaf_count, siblings)
  bool operator==(const MerklePath&) const = default;
};

// Proves several leaves at once. The leaves and their indexes travel separately.
struct MerkleMultiProof {
  uint32_t leaf_count = 0;
  std::vector<Hash> siblings;  // The nodes that the leaves do not determine, by level upwards, then by index.

  TUVALO_FIELDS(leaf_count, siblings)
  bool operator==(const MerkleMultiProof&) const = default;
};

class MerkleTree {
 public:
  explicit MerkleTree(std::vector<Hash> leaves);

  const Hash& get_root() const { return root_; }
  size_t get_leaf_count() const { return levels_.front().size(); }
  std::span<const Hash> get_leaves() const { return levels_.front(); }

  // Requires index < get_leaf_count().
  MerklePath get_path(size_t index) const;
  // Requires at least one index, strictly ascending, each below get_leaf_count().
  MerkleMultiProof get_multi_proof(std::span<const uint32_t> indexes) const;
  // Requires count > 0 and first_index + count <= get_leaf_count().
  MerkleMultiProof get_range_proof(size_t first_index, size_t count) const;

 private:
  std::vector<std::vector<Hash>> levels_;
  Hash root_{};
};

// Defined for no leaves too.
Hash compute_merkle_root(std::span<const Hash> leaves);
// The same for the leaves get_leaf(0) to get_leaf(`leaf_count` - 1), with subtrees computed in parallel.
Hash compute_merkle_root(size_t leaf_count, const std::function<Hash(size_t)>& get_leaf, WorkerPool& pool);

// These accept untrusted input, and return nothing if the proof's shape does not fit the indexes and the leaf count.
[[nodiscard]] std::optional<Hash> compute_root_from_path(const Hash& leaf, const MerklePath& path);
[[nodiscard]] std::optional<Hash> compute_root_from_multi_proof(std::span<const uint32_t> indexes,
                                                                std::span<const Hash> leaves,
                                                                const MerkleMultiProof& proof);
[[nodiscard]] std::optional<Hash> compute_root_from_range_proof(size_t first_index, std::span<const Hash> leaves,
                                                                const MerkleMultiProof& proof);

// Derives the proof of `selected_indexes`, a non-empty ascending subset of `indexes`, from a well-formed proof.
MerkleMultiProof narrow_multi_proof(std::span<const uint32_t> indexes, std::span<const Hash> leaves,
                                    const MerkleMultiProof& proof, std::vector<uint32_t> selected_indexes);

// The root of the complete subtree over the leaves [index << level, (index + 1) << level).
struct MerkleNode {
  uint8_t level = 0;
  uint64_t index = 0;
  Hash hash{};
};

// An append-only tree that keeps only its peaks. Its root equals compute_merkle_root() of all appended leaves.
class MerkleAccumulator {
 public:
  // Adds to `completed_nodes` the leaf and each subtree it completes. Whoever builds paths stores them.
  void append(const Hash& leaf, std::vector<MerkleNode>* completed_nodes = nullptr);

  uint64_t get_leaf_count() const { return leaf_count_; }
  Hash get_root() const;

  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
  bool operator==(const MerkleAccumulator&) const = default;

 private:
  uint64_t leaf_count_ = 0;
  std::vector<Hash> peaks_;  // One per set bit of leaf_count_, highest first.
};

using MerkleNodeReader = std::function<std::optional<Hash>(uint8_t level, uint64_t index)>;

// The path of leaf `index` under the root that the accumulator had with `leaf_count` leaves. Returns nothing if
// index >= leaf_count or `read_node` lacks a completed node.
[[nodiscard]] std::optional<MerklePath> build_accumulator_path(uint64_t index, uint64_t leaf_count,
                                                               const MerkleNodeReader& read_node);

}  // namespace tuvalo::crypto
