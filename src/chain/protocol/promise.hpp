// Pre-confirmations: what a leader signs for the orders that reach it before it builds its block.
#pragma once

#include "crypto/merkle.hpp"
#include "crypto/order.hpp"
#include "protocol/committee.hpp"

namespace tuvalo::protocol {

inline constexpr uint64_t max_promise_ancestor_count = 48;

// "My block of this epoch and round, or one of its last max_promise_ancestor_count ancestors, carries these orders."
// It promises carriage, whether or not an order is valid. It is void only if no such block becomes final, or if that
// block is an epoch tail.
struct Promise {
  static constexpr std::string_view tag = "tuvalo/order-promise";
  Epoch epoch;
  Round round;
  uint32_t number = 0;  // counts the round's promises, so a leader that ranks against its own order of arrival shows
  Hash root{};          // Merkle root over groups, each the Merkle root over the leaves of one request's bundles
  TUVALO_FIELDS(epoch, round, number, root)
};

// Signed by the leader of the promise's round.
struct SignedPromise {
  Promise promise;
  Signature signature{};
  TUVALO_FIELDS(promise, signature)

  // `committee` must be that of the promise's epoch.
  bool has_valid_signature(const Committee& committee) const;
};

Hash compute_promise_leaf(const crypto::OrderFingerprint& order);
std::vector<Hash> compute_promise_leaves(std::span<const crypto::OrderFingerprint> orders);

// A pre-confirmation with leaves in place of its orders. A leaf depends on the order's encrypted signature, so only
// validators and the trader can tell which order it is.
struct PromisedLeaves {
  SignedPromise promise;
  crypto::MerklePath group_path;
  std::vector<uint32_t> indexes;
  std::vector<Hash> leaves;
  crypto::MerkleMultiProof proof;
  TUVALO_FIELDS(promise, group_path, indexes, leaves, proof)

  bool is_under_root() const;
  // Requires is_under_root(), and a non-empty range within `leaves`.
  PromisedLeaves select_leaves(size_t offset, size_t count) const;
};

// Some orders of one group, with the proof that a promise covers them.
struct Preconfirmation {
  SignedPromise promise;
  crypto::MerklePath group_path;
  std::vector<uint32_t> indexes;                 // ascending
  std::vector<crypto::OrderFingerprint> orders;  // one for each bundle
  crypto::MerkleMultiProof proof;                // to the group's root
  TUVALO_FIELDS(promise, group_path, indexes, orders, proof)

  PromisedLeaves compute_leaves() const {
    return {promise, group_path, indexes, compute_promise_leaves(orders), proof};
  }
  bool is_under_root() const { return compute_leaves().is_under_root(); }
};

struct LeaderSlot {
  ValidatorIndex leader = 0;
  uint32_t remaining_us = 0;  // until the leader is expected to stop promising
  TUVALO_FIELDS(leader, remaining_us)
};

// The next leaders that a validator believes to be live. Without slots, the client is to go through its ingress.
struct LeaderSchedule {
  std::vector<LeaderSlot> slots;
  uint32_t packet_interval_us = 0;  // keeps the leaders' packet rate bounded as clients grow in number
  TUVALO_FIELDS(slots, packet_interval_us)
};

}  // namespace tuvalo::protocol
