// The finalized blocks that wait for execution. Blocks arrive from consensus, from the local store and from peers, in
// any order, and leave in height order, each checked against its parent.
#pragma once

#include <map>

#include "catch_up/messages.hpp"

namespace tuvalo::ledger {

struct ReadyBlock {
  protocol::FullBlock block;
  std::optional<protocol::ResultCertificate> certificate;
  std::optional<protocol::ValidatorIndex> peer;  // that sent it
  bool is_stored = false;                        // it was read from the local store
};

class BlockQueue {
 public:
  // Blocks are collected, read or fetched this far ahead of execution.
  static constexpr uint64_t window_blocks = 32;

  explicit BlockQueue(protocol::BlockPtr tip) : tip_(std::move(tip)) {}

  // Continues after `tip`, which may be lower or higher than the current one.
  void reset(protocol::BlockPtr tip);
  // A block that may turn out to be the ancestor of a finalized one.
  void add_candidate(protocol::BlockPtr block);
  void add_finalized(protocol::BlockPtr block);
  // Ignores a block outside the window or of a height that is already ready.
  void add_ready(ReadyBlock ready);

  void discard_ready_blocks() { ready_.clear(); }

  // Null unless the next height is ready.
  const ReadyBlock* peek_next() const;
  // Removes the next block, and makes it the tip if it extends the tip with exactly the batches between them.
  [[nodiscard]] Result<ReadyBlock> take_next();

  // The last block taken.
  const protocol::BlockPtr& get_tip() const { return tip_; }
  // That of the block after the tip.
  protocol::Epoch get_next_epoch() const { return tip_->epoch + (tip_->payload.next_epoch ? 1 : 0); }
  bool is_extended_by(const protocol::Block& block) const {
    return block.get_parent_hash() == tip_->hash && block.epoch == get_next_epoch() && !block.is_epoch_tail;
  }
  protocol::Height get_finalized_height() const { return std::max(finalized_height_, tip_->height); }
  // Null if unknown. Includes the tip.
  protocol::BlockPtr find_finalized(protocol::Height height) const;
  protocol::BlockPtr find_block(protocol::Height height, const protocol::Hash& block_hash) const;
  // The heights of the window that are not ready, ascending. The window narrows while it holds many bytes.
  std::vector<uint64_t> get_missing_heights() const;
  // The highest unknown block below the lowest finalized one, if there is a gap after the tip.
  std::optional<catch_up::AncestorRequest> find_missing_ancestor() const;

 private:
  protocol::BlockPtr tip_;
  protocol::Height finalized_height_;
  std::map<protocol::Height, protocol::BlockPtr> finalized_;
  std::multimap<protocol::Height, protocol::BlockPtr> candidates_;
  std::map<protocol::Height, ReadyBlock> ready_;
};

}  // namespace tuvalo::ledger
