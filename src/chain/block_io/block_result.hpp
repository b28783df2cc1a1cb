// What settling a block returns.
#pragma once

#include "block_io/effects.hpp"

namespace tuvalo::execution {

// By account index.
using StealthChannels = std::vector<std::optional<crypto::StealthChannel>>;

// A block's account updates with their Merkle tree. The tree is padded with dummy leaves and sorted by leaf hash, so a
// path tells nothing of other accounts.
class AccountUpdates {
 public:
  AccountUpdates() = default;
  // `leaves` holds the leaf hash of each of `updates`, which are ascending by account, and then the dummy leaves.
  // `encodings` are those of `updates`, and are computed if the caller has none.
  AccountUpdates(std::vector<protocol::AccountUpdate> updates, const std::vector<protocol::Hash>& leaves,
                 std::vector<Bytes> encodings = {});

  const protocol::Hash& get_root() const { return tree_.get_root(); }
  // Ascending by account.
  const std::vector<protocol::AccountUpdate>& get_updates() const { return updates_; }
  ByteView get_encoding(size_t index) const { return encodings_[index]; }
  // The index in get_updates().
  std::optional<size_t> find_index(const protocol::AccountId& account) const;
  const crypto::MerkleTree& get_tree() const { return tree_; }
  uint32_t get_leaf_index(size_t index) const { return leaf_indexes_[index]; }
  crypto::MerklePath get_path(size_t index) const { return tree_.get_path(leaf_indexes_[index]); }
  std::optional<protocol::ProvenUpdate> find_proven_update(const protocol::AccountId& account) const;

  void encode_to(Encoder& encoder) const;
  // Does not hash the updates again; is_consistent() does.
  void decode_from(Decoder& decoder);
  // Whether every update hashes to its leaf.
  bool is_consistent() const;

 private:
  void add_missing_encodings();

  std::vector<protocol::AccountUpdate> updates_;
  std::vector<Bytes> encodings_;  // Each update is hashed, stored and sent.
  std::vector<uint32_t> leaf_indexes_;
  crypto::MerkleTree tree_{{}};
};

// From protocol version 2 a dummy leaf is the hash of a secret id, so that a peer cannot pass an update off as one.
inline protocol::Hash compute_dummy_leaf(const protocol::AccountId& id) {
  return crypto::hash_encoded("tuvalo/dummy-update", id);
}

struct BlockResult {
  protocol::Hashed<protocol::ResultHeader> header;
  protocol::PublicResult public_result;
  std::vector<crypto::StealthOutput> outputs;  // padded, ascending by tag; leaves are protocol::compute_output_leaf()
  // The nodes of the history accumulator that appending this result's root completes. Leaf i is height i + 1.
  std::vector<crypto::MerkleNode> history_nodes;
  // In every result from its announcement to the end of the epoch. header.next_epoch_hash is its hash.
  std::optional<protocol::EpochInfo> next_epoch;
  // In every result while a key must be dealt. Pass it, present or not, to epochs::KeyDealer::on_pending_epoch().
  std::optional<protocol::PendingEpoch> pending_epoch;
  bool is_snapshot_height = false;

  // Private to validators.
  AccountUpdates updates;
  std::vector<protocol::AccountId> dummy_ids;  // empty in version 1
  std::vector<RevokedKey> revoked_keys;
  std::vector<AccountActivity> activities;  // of each account with an update or a deposit; empty if read from storage
  std::vector<StreamGap> stream_gaps;       // that this block opened; empty if read from storage
};
using BlockResultPtr = std::shared_ptr<const BlockResult>;

// Checks the public result, the outputs and the updates against the header. An omitted update looks like a dummy leaf,
// so it shows only as a gap in that account's chain of updates.
[[nodiscard]] Result<> check_result(const BlockResult& result);

}  // namespace tuvalo::execution
