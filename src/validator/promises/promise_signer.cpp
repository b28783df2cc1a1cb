#include "promises/promise_signer.hpp"

#include "crypto/batch_signing.hpp"

namespace tuvalo::promises {

void PromiseDraft::add_orders(RequesterId requester, std::span<const PromisedBundle> orders) {
  if (replies_.empty() || replies_.back().requester != requester) replies_.push_back({requester});
  protocol::Preconfirmation& group = replies_.back().preconfirmation;
  group.indexes.resize(group.indexes.size() + orders.size());
  group.orders.resize(group.indexes.size());
  for (const PromisedBundle& promised : orders) {
    const auto index = static_cast<uint32_t>(group.proof.leaf_count++);
    group.indexes[index] = index;
    group.orders[index] = promised.plain->fingerprint;
    replies_.back().bundles.push_back(promised.plain);
  }
}

std::vector<PromiseReply> PromiseDraft::sign_promise(const protocol::ChainId& chain_id) && {
  std::vector<protocol::Hash> group_roots;
  group_roots.reserve(replies_.size());
  for (const PromiseReply& reply : replies_) {
    group_roots.push_back(crypto::compute_merkle_root(protocol::compute_promise_leaves(reply.preconfirmation.orders)));
  }
  const crypto::MerkleTree tree(std::move(group_roots));
  const protocol::Promise promise{reservation_->slot.epoch, reservation_->slot.round, number_, tree.get_root()};
  const protocol::Signature signature =
      crypto::sign_digests(
          std::array{crypto::SigningInput{&reservation_->key, compute_signing_hash(chain_id, promise)}})
          .front();
  for (size_t index = 0; index < replies_.size(); ++index) {
    replies_[index].preconfirmation.promise = {promise, signature};
    replies_[index].preconfirmation.group_path = tree.get_path(index);
  }
  return std::move(replies_);
}

std::shared_ptr<PromiseDraft> PromiseSigner::add_orders(size_t shard_index, RequesterId requester,
                                                        std::vector<PromisedBundle> orders) {
  if (shard_index >= drafts_.size()) drafts_.resize(shard_index + 1);
  std::shared_ptr<PromiseDraft> draft = drafts_[shard_index].lock();
  const bool is_new = !draft;
  if (is_new) drafts_[shard_index] = draft = std::make_shared<PromiseDraft>(reservation_, promise_count_++);
  draft->add_orders(requester, orders);
  requests_.push_back(std::move(orders));
  return is_new ? draft : nullptr;
}

PromisedOrders PromiseSigner::take_orders() { return {reservation_->slot, std::exchange(requests_, {})}; }

}  // namespace tuvalo::promises
