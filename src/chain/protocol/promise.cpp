#include "protocol/promise.hpp"

namespace tuvalo::protocol {

bool SignedPromise::has_valid_signature(const Committee& committee) const {
  return crypto::verify_signature(committee.find_validator(committee.get_leader(promise.round))->consensus_key,
                                  compute_signing_hash(committee.get_chain_id(), promise), signature);
}

constexpr std::string_view leaf_tag = "tuvalo/promise-leaf";

Hash compute_promise_leaf(const crypto::OrderFingerprint& order) {
  return crypto::compute_tagged_hash(leaf_tag, order.get_bytes());
}

std::vector<Hash> compute_promise_leaves(std::span<const crypto::OrderFingerprint> orders) {
  return crypto::compute_hashes(orders.size(), [&](crypto::HashBatch& batch, size_t index) {
    batch.add_tagged(leaf_tag, orders[index].get_bytes());
  });
}

PromisedLeaves PromisedLeaves::select_leaves(size_t offset, size_t count) const {
  PromisedLeaves selected{promise, group_path};
  for (size_t i = offset; i < offset + count; ++i) {
    selected.indexes.push_back(indexes.at(i));
    selected.leaves.push_back(leaves.at(i));
  }
  selected.proof = crypto::narrow_multi_proof(indexes, leaves, proof, selected.indexes);
  return selected;
}

bool PromisedLeaves::is_under_root() const {
  const auto group_root = crypto::compute_root_from_multi_proof(indexes, leaves, proof);
  return group_root && crypto::compute_root_from_path(*group_root, group_path) == promise.promise.root;
}

}  // namespace tuvalo::protocol
