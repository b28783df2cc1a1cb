#include "protocol/promise.hpp"

namespace tuvalo::protocol {

bool SignedPromise::has_valid_signature(const Committee& committee) const {
  return crypto::verify_signature(committee.find_validator(committee.get_leader(promise.round))->consensus_key,
                                  compute_signing_hash(committee.get_chain_id(), promise), signature);
}

Hash compute_promise_leaf(const crypto::OrderFingerprint& order) {
  return crypto::compute_tagged_hash("tuvalo/promise-leaf", order.get_bytes());
}

std::vector<Hash> compute_promise_leaves(std::span<const crypto::OrderFingerprint> orders) {
  std::vector<Hash> leaves;
  leaves.reserve(orders.size());
  for (const auto& order : orders) leaves.push_back(compute_promise_leaf(order));
  return leaves;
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
