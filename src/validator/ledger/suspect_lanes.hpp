// The lanes whose verdicts speculation waits for. Those of the others are presumed to reject nothing.
//
// One block with invalid envelopes changes nothing. From the second on, every lane that had one is suspect, until no
// lane has had one for `expiry_block_count` blocks. A sender that moves between lanes causes one wrong guess per lane.
#pragma once

#include <set>

#include "protocol/block.hpp"

namespace tuvalo::ledger {

class SuspectLanes {
 public:
  static constexpr uint64_t expiry_block_count = 100;

  void on_block_finalized(const protocol::FullBlock& block) {
    bool is_valid = true;
    for (const auto& [batch, verdict] : block.batches) {
      if (verdict == protocol::Verdict()) continue;
      lanes_.insert(batch->header.lane);
      is_valid = false;
    }
    if (!is_valid) {
      ++invalid_block_count_;
      expiry_height_ = block.block->height + expiry_block_count;
    } else if (block.block->height >= expiry_height_) {
      *this = {};
    }
  }

  bool contains(protocol::ValidatorIndex lane) const { return invalid_block_count_ > 1 && lanes_.contains(lane); }

 private:
  std::set<protocol::ValidatorIndex> lanes_;
  uint64_t invalid_block_count_ = 0;
  protocol::Height expiry_height_;
};

}  // namespace tuvalo::ledger
