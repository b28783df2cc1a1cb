#include "promises/promise_signer.hpp"

namespace tuvalo::promises {

void PromiseSigner::add_order(RequesterId requester, const PromisedOrder& order) {
  if (unsigned_replies_.empty() || unsigned_replies_.back().requester != requester)
    unsigned_replies_.push_back({requester});
  protocol::Preconfirmation& group = unsigned_replies_.back().preconfirmation;
  group.indexes.push_back(group.proof.leaf_count++);
  group.orders.push_back(order.order.fingerprint);
  orders_.push_back(order);
}

std::vector<PromiseReply> PromiseSigner::sign_promise() {
  if (unsigned_replies_.empty()) return {};
  std::vector<protocol::Hash> group_roots;
  group_roots.reserve(unsigned_replies_.size());
  for (const PromiseReply& reply : unsigned_replies_) {
    group_roots.push_back(crypto::compute_merkle_root(protocol::compute_promise_leaves(reply.preconfirmation.orders)));
  }
  const crypto::MerkleTree tree(std::move(group_roots));
  const protocol::Promise promise{reservation_.slot.epoch, reservation_.slot.round, promise_count_++, tree.get_root()};
  const protocol::Signature signature = reservation_.key.sign(compute_signing_hash(chain_id_, promise));
  for (size_t index = 0; index < unsigned_replies_.size(); ++index) {
    unsigned_replies_[index].preconfirmation.promise = {promise, signature};
    unsigned_replies_[index].preconfirmation.group_path = tree.get_path(index);
  }
  return std::exchange(unsigned_replies_, {});
}

PromisedOrders PromiseSigner::take_orders() {
  // The copy has the exact size, and `orders_` keeps its capacity.
  PromisedOrders promised{reservation_.slot, orders_};
  orders_.clear();
  return promised;
}

}  // namespace tuvalo::promises
