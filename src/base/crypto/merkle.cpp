#include "crypto/merkle.hpp"

#include <map>
#include <numeric>

#include "crypto/hash_batch.hpp"
#include "util/assert.hpp"

namespace tuvalo::crypto {
namespace {

constexpr std::string_view node_tag = "tuvalo/merkle-node";

Hash hash_children(const Hash& left, const Hash& right) { return Hasher(node_tag).update(left).update(right).finish(); }

// `top` is all zeros if there is no leaf.
Hash hash_root(uint64_t leaf_count, const Hash& top) { return hash_encoded("tuvalo/merkle-root", leaf_count, top); }

uint64_t get_parent_count(uint64_t width) { return width / 2 + width % 2; }

std::vector<Hash> compute_parents(std::span<const Hash> level) {
  std::vector<Hash> parents = compute_hashes(level.size() / 2, [&](HashBatch& batch, size_t index) {
    batch.add_tagged(node_tag, level[2 * index], level[2 * index + 1]);
  });
  if (level.size() % 2 == 1) parents.push_back(level.back());
  return parents;
}

Hash compute_top(std::vector<Hash> level) {
  while (level.size() > 1) level = compute_parents(level);
  return level.empty() ? Hash{} : level.front();
}

// Joins complete subtrees, given highest first, into the node above them.
Hash join_peaks(std::span<const Hash> peaks) {
  Hash node = peaks.back();
  for (size_t index = peaks.size() - 1; index > 0; --index) node = hash_children(peaks[index - 1], node);
  return node;
}

bool is_valid_index_set(std::span<const uint32_t> indexes, size_t leaf_count) {
  return !indexes.empty() && indexes.back() < leaf_count &&
         std::ranges::adjacent_find(indexes, std::greater_equal()) == indexes.end();
}

std::vector<uint32_t> make_index_range(size_t first_index, size_t count) {
  std::vector<uint32_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), static_cast<uint32_t>(first_index));
  return indexes;
}

enum class Sibling : uint8_t { absent, next_known_node, in_proof };

// Replaces the known nodes `indexes` of a level of `width` nodes by their parents. For each parent it calls
// visit(position in `indexes` of the first known child, position of the parent, where the other child comes from).
template <class Visitor>
void ascend_level(std::vector<uint32_t>& indexes, size_t width, const Visitor& visit) {
  size_t parent_count = 0;
  for (size_t position = 0; position < indexes.size(); ++position) {
    const uint32_t sibling_index = indexes[position] ^ 1;
    const bool is_known = position + 1 < indexes.size() && indexes[position + 1] == sibling_index;
    const Sibling unknown = sibling_index < width ? Sibling::in_proof : Sibling::absent;
    visit(position, parent_count, is_known ? Sibling::next_known_node : unknown);
    indexes[parent_count++] = sibling_index / 2;
    if (is_known) ++position;
  }
  indexes.resize(parent_count);
}

// Returns the root, and calls visit_node(width of the level, index, hash) for each node below it that is known.
template <class Visitor>
std::optional<Hash> fold_multi_proof(std::span<const uint32_t> indexes, std::span<const Hash> leaves,
                                     const MerkleMultiProof& proof, const Visitor& visit_node) {
  if (indexes.size() != leaves.size() || !is_valid_index_set(indexes, proof.leaf_count)) return {};
  std::vector<uint32_t> known(indexes.begin(), indexes.end());
  std::vector<Hash> nodes(leaves.begin(), leaves.end());
  size_t used_count = 0;
  for (uint64_t width = proof.leaf_count; width > 1; width = get_parent_count(width)) {
    ascend_level(known, width, [&](size_t position, size_t parent_position, Sibling sibling) {
      Hash node = nodes[position];
      visit_node(width, known[position], node);
      if (sibling == Sibling::next_known_node) {
        visit_node(width, known[position] ^ 1, nodes[position + 1]);
        node = hash_children(node, nodes[position + 1]);
      } else if (sibling == Sibling::in_proof && ++used_count <= proof.siblings.size()) {
        const Hash& other = proof.siblings[used_count - 1];
        visit_node(width, known[position] ^ 1, other);
        node = known[position] % 2 == 0 ? hash_children(node, other) : hash_children(other, node);
      }
      nodes[parent_position] = node;
    });
  }
  if (used_count != proof.siblings.size()) return {};
  return hash_root(proof.leaf_count, nodes.front());
}

// The node over the leaves from `index << level` up to the end of that subtree or of the tree.
std::optional<Hash> read_subtree(uint8_t level, uint64_t index, uint64_t leaf_count,
                                 const MerkleNodeReader& read_node) {
  uint64_t first_leaf = index << level;
  uint64_t remaining_count = std::min(leaf_count - first_leaf, uint64_t{1} << level);
  std::vector<Hash> peaks;
  while (remaining_count > 0) {
    const auto peak_level = static_cast<uint8_t>(std::bit_width(remaining_count) - 1);
    const auto peak = read_node(peak_level, first_leaf >> peak_level);
    if (!peak) return {};
    peaks.push_back(*peak);
    first_leaf += uint64_t{1} << peak_level;
    remaining_count -= uint64_t{1} << peak_level;
  }
  return join_peaks(peaks);
}

}  // namespace

MerkleTree::MerkleTree(std::vector<Hash> leaves) {
  levels_.push_back(std::move(leaves));
  while (levels_.back().size() > 1) levels_.push_back(compute_parents(levels_.back()));
  root_ = hash_root(get_leaf_count(), levels_.back().empty() ? Hash{} : levels_.back().front());
}

MerklePath MerkleTree::get_path(size_t index) const {
  TUVALO_ASSERT(index < get_leaf_count());
  MerklePath path{.index = index, .leaf_count = get_leaf_count()};
  path.siblings.reserve(levels_.size() - 1);
  for (const auto& level : levels_) {
    if ((index ^ 1) < level.size()) path.siblings.push_back(level[index ^ 1]);
    index /= 2;
  }
  return path;
}

MerkleMultiProof MerkleTree::get_multi_proof(std::span<const uint32_t> indexes) const {
  TUVALO_ASSERT(get_leaf_count() <= UINT32_MAX && is_valid_index_set(indexes, get_leaf_count()));
  MerkleMultiProof proof{.leaf_count = static_cast<uint32_t>(get_leaf_count())};
  std::vector<uint32_t> known(indexes.begin(), indexes.end());
  for (const auto& level : levels_) {
    ascend_level(known, level.size(), [&](size_t position, size_t, Sibling sibling) {
      if (sibling == Sibling::in_proof) proof.siblings.push_back(level[known[position] ^ 1]);
    });
  }
  return proof;
}

MerkleMultiProof MerkleTree::get_range_proof(size_t first_index, size_t count) const {
  return get_multi_proof(make_index_range(first_index, count));
}

Hash compute_merkle_root(std::span<const Hash> leaves) {
  return compute_merkle_root(leaves.size(), [&](size_t index) { return leaves[index]; }, get_inline_pool());
}

Hash compute_merkle_root(size_t leaf_count, const std::function<Hash(size_t)>& get_leaf, WorkerPool& pool) {
  constexpr size_t subtree_leaf_count = size_t{1} << 10;
  std::vector<Hash> subtrees((leaf_count + subtree_leaf_count - 1) / subtree_leaf_count);
  pool.run_for_each(subtrees.size(), 1, [&](size_t subtree) {
    const size_t begin = subtree * subtree_leaf_count;
    std::vector<Hash> leaves(std::min(subtree_leaf_count, leaf_count - begin));
    for (size_t offset = 0; offset < leaves.size(); ++offset) leaves[offset] = get_leaf(begin + offset);
    subtrees[subtree] = compute_top(std::move(leaves));
  });
  return hash_root(leaf_count, compute_top(std::move(subtrees)));
}

std::optional<Hash> compute_root_from_path(const Hash& leaf, const MerklePath& path) {
  if (path.index >= path.leaf_count) return {};
  Hash node = leaf;
  auto sibling = path.siblings.begin();
  for (uint64_t index = path.index, width = path.leaf_count; width > 1; index /= 2, width = get_parent_count(width)) {
    if ((index ^ 1) >= width) continue;
    if (sibling == path.siblings.end()) return {};
    node = index % 2 == 0 ? hash_children(node, *sibling) : hash_children(*sibling, node);
    ++sibling;
  }
  if (sibling != path.siblings.end()) return {};
  return hash_root(path.leaf_count, node);
}

std::optional<Hash> compute_root_from_multi_proof(std::span<const uint32_t> indexes, std::span<const Hash> leaves,
                                                  const MerkleMultiProof& proof) {
  return fold_multi_proof(indexes, leaves, proof, [](uint64_t, uint32_t, const Hash&) {});
}

MerkleMultiProof narrow_multi_proof(std::span<const uint32_t> indexes, std::span<const Hash> leaves,
                                    const MerkleMultiProof& proof, std::vector<uint32_t> selected_indexes) {
  std::map<std::pair<uint64_t, uint32_t>, Hash> nodes;
  const auto store_node = [&](uint64_t width, uint32_t index, const Hash& node) { nodes[{width, index}] = node; };
  TUVALO_ASSERT(fold_multi_proof(indexes, leaves, proof, store_node));
  MerkleMultiProof narrowed{.leaf_count = proof.leaf_count};
  for (uint64_t width = proof.leaf_count; width > 1; width = get_parent_count(width)) {
    ascend_level(selected_indexes, width, [&](size_t position, size_t, Sibling sibling) {
      if (sibling == Sibling::in_proof) narrowed.siblings.push_back(nodes.at({width, selected_indexes[position] ^ 1}));
    });
  }
  return narrowed;
}

std::optional<Hash> compute_root_from_range_proof(size_t first_index, std::span<const Hash> leaves,
                                                  const MerkleMultiProof& proof) {
  if (first_index >= proof.leaf_count || leaves.size() > proof.leaf_count - first_index) return {};
  return compute_root_from_multi_proof(make_index_range(first_index, leaves.size()), leaves, proof);
}

void MerkleAccumulator::append(const Hash& leaf, std::vector<MerkleNode>* completed_nodes) {
  MerkleNode node{.level = 0, .index = leaf_count_++, .hash = leaf};
  if (completed_nodes != nullptr) completed_nodes->push_back(node);
  while (node.index % 2 == 1) {
    node = {static_cast<uint8_t>(node.level + 1), node.index / 2, hash_children(peaks_.back(), node.hash)};
    peaks_.pop_back();
    if (completed_nodes != nullptr) completed_nodes->push_back(node);
  }
  peaks_.push_back(node.hash);
}

Hash MerkleAccumulator::get_root() const {
  return hash_root(leaf_count_, peaks_.empty() ? Hash{} : join_peaks(peaks_));
}

void MerkleAccumulator::encode_to(Encoder& encoder) const {
  encoder.write(leaf_count_);
  for (const Hash& peak : peaks_) encoder.write(peak);
}

void MerkleAccumulator::decode_from(Decoder& decoder) {
  decoder.read(leaf_count_);
  peaks_.resize(std::popcount(leaf_count_));
  for (Hash& peak : peaks_) decoder.read(peak);
}

std::optional<MerklePath> build_accumulator_path(uint64_t index, uint64_t leaf_count,
                                                 const MerkleNodeReader& read_node) {
  if (index >= leaf_count) return {};
  MerklePath path{.index = index, .leaf_count = leaf_count};
  uint8_t level = 0;
  for (uint64_t width = leaf_count; width > 1; index /= 2, width = get_parent_count(width), ++level) {
    if ((index ^ 1) >= width) continue;
    const auto sibling = read_subtree(level, index ^ 1, leaf_count, read_node);
    if (!sibling) return {};
    path.siblings.push_back(*sibling);
  }
  return path;
}

}  // namespace tuvalo::crypto
