// What a validator needs to prove the state after one block to traders. It is never stored or sent to a peer.
#pragma once

#include "crypto/merkle.hpp"
#include "protocol/heartbeat.hpp"

namespace tuvalo::execution {

struct HeartbeatEntry {
  protocol::Heartbeat heartbeat;
  protocol::Hash leaf{};
  ByteView view_encoding;  // Both lie in StateViews::buffers.
  ByteView page_encoding;
  bool is_page_complete = true;
  bool is_scheduled = false;  // Only these are pushed, since an update proves as much.
};

struct StateViews {
  StateViews() = default;
  StateViews(const StateViews&) = delete;
  StateViews& operator=(const StateViews&) = delete;

  std::vector<protocol::MarketView> markets;
  std::vector<HeartbeatEntry> entries;  // one per account at most
  std::vector<Bytes> buffers;
  std::vector<protocol::Hash> dummy_leaves;
};

// The tree is sorted by leaf hash, so a path tells nothing of other accounts.
class StateProofs {
 public:
  explicit StateProofs(std::shared_ptr<const StateViews> views);

  const std::vector<protocol::MarketView>& get_markets() const { return views_->markets; }
  const std::vector<HeartbeatEntry>& get_entries() const { return views_->entries; }
  // The index in get_entries().
  std::optional<uint32_t> find_index(const protocol::AccountId& account) const;
  const crypto::MerkleTree& get_tree() const { return tree_; }
  uint32_t get_leaf_index(uint32_t index) const { return leaf_indexes_[index]; }

 private:
  std::shared_ptr<const StateViews> views_;
  std::vector<uint32_t> indexes_by_account_;
  std::vector<uint32_t> leaf_indexes_;
  crypto::MerkleTree tree_{{}};
};
using StateProofsPtr = std::shared_ptr<const StateProofs>;

}  // namespace tuvalo::execution
