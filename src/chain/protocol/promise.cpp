#include "protocol/promise.hpp"

namespace tuvalo::protocol {

bool SignedPromise::has_valid_signature(const Committee& committee) const {
  return crypto::verify_signature(committee.find_validator(committee.get_leader(promise.round))->consensus_key,
                                  compute_signing_hash(committee.get_chain_id(), promise), signature);
}

std::vector<Hash> compute_promise_leaves(std::span<const crypto::OrderFingerprint> orders) {
  std::vector<Hash> leaves;
  leaves.reserve(orders.size());
  for (const auto& order : orders)
    leaves.push_back(crypto::compute_tagged_hash("tuvalo/promise-leaf", order.get_bytes()));
  return leaves;
}

bool Preconfirmation::is_under_root() const {
  const auto group_root = crypto::compute_root_from_multi_proof(indexes, compute_promise_leaves(orders), proof);
  return group_root && crypto::compute_root_from_path(*group_root, group_path) == promise.promise.root;
}

}  // namespace tuvalo::protocol
