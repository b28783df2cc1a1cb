#include "api/messages.hpp"

#include "protocol/note.hpp"

namespace tuvalo::api {
namespace {

std::vector<crypto::Hash> compute_leaves(std::span<const crypto::StealthOutput> outputs) {
  std::vector<crypto::Hash> leaves(outputs.size());
  std::ranges::transform(outputs, leaves.begin(), protocol::compute_output_leaf);
  return leaves;
}

}  // namespace

crypto::MerkleTree build_output_tree(std::span<const crypto::StealthOutput> outputs) {
  return crypto::MerkleTree(compute_leaves(outputs));
}

Result<> check_published_result(const PublishedResult& result, const crypto::MerkleTree& output_tree) {
  const protocol::ResultHeader& header = result.certificate.header;
  if (result.block->hash != header.block_hash) {
    return make_error("the block of height {} does not match its result", header.height);
  }
  if (protocol::compute_hash(result.public_result) != header.public_hash) {
    return make_error("the public result of height {} does not match its hash", header.height);
  }
  if (output_tree.get_root() != header.output_root) {
    return make_error("the outputs of height {} do not match their root", header.height);
  }
  return {};
}

TagPrefix TagPrefix::from_tag(const crypto::StealthTag& tag, uint8_t bit_count) {
  uint64_t leading_bits = 0;
  for (size_t index = 0; index < max_bit_count / 8; ++index) leading_bits = leading_bits << 8 | tag[index];
  return {bit_count, leading_bits >> (max_bit_count - bit_count)};
}

CompleteBucket make_complete_bucket(const protocol::Hashed<protocol::ResultHeader>& header,
                                    std::span<const crypto::StealthOutput> outputs, const TagPrefix& prefix) {
  if (outputs.empty()) return {header};
  auto first =
      std::ranges::partition_point(outputs, [&](const auto& output) { return prefix.compare_tag(output.tag) < 0; });
  auto end =
      std::ranges::partition_point(outputs, [&](const auto& output) { return prefix.compare_tag(output.tag) <= 0; });
  if (first != outputs.begin()) --first;
  if (end != outputs.end()) ++end;
  const auto first_index = static_cast<uint32_t>(first - outputs.begin());
  return {header, first_index, {first, end}, build_output_tree(outputs).get_range_proof(first_index, end - first)};
}

Result<> check_complete_bucket(const CompleteBucket& bucket, const TagPrefix& prefix) {
  const protocol::ResultHeader& header = bucket.header;
  if (header.output_count == 0 && bucket.outputs.empty()) return {};
  if (bucket.outputs.empty() ||
      crypto::compute_root_from_range_proof(bucket.first_index, compute_leaves(bucket.outputs), bucket.proof) !=
          header.output_root) {
    return make_error("a bucket of height {} does not match the output root", header.height);
  }
  const bool has_start = bucket.first_index == 0 || prefix.compare_tag(bucket.outputs.front().tag) < 0;
  const bool has_end = bucket.first_index + bucket.outputs.size() == header.output_count ||
                       prefix.compare_tag(bucket.outputs.back().tag) > 0;
  if (!has_start || !has_end) return make_error("a bucket of height {} is incomplete", header.height);
  return {};
}

Result<> check_proven_height(const ProvenHeight& proven, const protocol::Hashed<protocol::ResultHeader>& tip) {
  if (proven.header.hash != tip.hash &&
      crypto::compute_root_from_path(proven.header.hash, proven.history_path) != tip.history_root) {
    return make_error("the result of height {} is not in the certified history", proven.header.height);
  }
  for (const auto& [output, path] : proven.outputs) {
    if (crypto::compute_root_from_path(protocol::compute_output_leaf(output), path) != proven.header.output_root) {
      return make_error("an output of height {} does not match the output root", proven.header.height);
    }
  }
  return {};
}

}  // namespace tuvalo::api
