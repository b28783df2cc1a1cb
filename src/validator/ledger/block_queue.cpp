#include "ledger/block_queue.hpp"

namespace tuvalo::ledger {

using namespace catch_up;
using namespace protocol;

// Past this, the lowest are dropped. Those are old enough to be certified, so peers serve them.
constexpr size_t max_header_count = 4096;
constexpr size_t max_ready_bytes = 256 << 20;

void BlockQueue::reset(BlockPtr tip) {
  tip_ = std::move(tip);
  finalized_.erase(finalized_.begin(), finalized_.upper_bound(tip_->height));
  candidates_.erase(candidates_.begin(), candidates_.upper_bound(tip_->height));
  ready_.erase(ready_.begin(), ready_.upper_bound(tip_->height));
  ready_.erase(ready_.upper_bound(tip_->height + window_blocks), ready_.end());
}

void BlockQueue::add_candidate(BlockPtr block) {
  if (block->is_epoch_tail || block->height <= tip_->height) return;
  if (const BlockPtr child = find_finalized(block->height + 1); child && child->get_parent_hash() == block->hash) {
    return add_finalized(std::move(block));
  }
  if (find_block(block->height, block->hash) != nullptr) return;
  const Height height = block->height;
  candidates_.emplace(height, std::move(block));
  if (candidates_.size() > max_header_count) candidates_.erase(candidates_.begin());
}

void BlockQueue::add_finalized(BlockPtr block) {
  finalized_height_ = std::max(finalized_height_, block->height);
  while (block != nullptr && block->height > tip_->height && finalized_.emplace(block->height, block).second) {
    block = find_block(block->height - 1, block->get_parent_hash());
  }
  while (finalized_.size() > max_header_count) finalized_.erase(finalized_.begin());
}

void BlockQueue::add_ready(ReadyBlock ready) {
  const Height height = ready.block.block->height;
  if (height <= tip_->height || height > tip_->height + window_blocks) return;
  add_finalized(ready.block.block);
  if (!ready_.contains(height)) ready_[height] = std::move(ready);
}

const ReadyBlock* BlockQueue::peek_next() const {
  const auto found = ready_.find(tip_->height + 1);
  return found == ready_.end() ? nullptr : &found->second;
}

Result<ReadyBlock> BlockQueue::take_next() {
  ReadyBlock ready = std::move(ready_.extract(tip_->height + 1).mapped());
  const BlockPtr& block = ready.block.block;
  if (!is_extended_by(*block)) {
    finalized_.erase(block->height);
    return make_error("block {} does not extend block {}", block->height, tip_->height);
  }
  TUVALO_TRY(check_batches(ready.block, tip_->payload.lane_tips));
  reset(block);
  return ready;
}

BlockPtr BlockQueue::find_finalized(Height height) const {
  if (height == tip_->height) return tip_;
  const auto found = finalized_.find(height);
  return found == finalized_.end() ? nullptr : found->second;
}

BlockPtr BlockQueue::find_block(Height height, const Hash& block_hash) const {
  if (BlockPtr block = find_finalized(height); block && block->hash == block_hash) return block;
  for (auto [position, end] = candidates_.equal_range(height); position != end; ++position) {
    if (position->second->hash == block_hash) return position->second;
  }
  return nullptr;
}

std::vector<uint64_t> BlockQueue::get_missing_heights() const {
  std::vector<uint64_t> heights;
  size_t ready_bytes = 0;
  for (Height height = tip_->height + 1; height <= tip_->height + window_blocks; ++height) {
    const auto found = ready_.find(height);
    if (found == ready_.end()) {
      heights.push_back(height.value);
      continue;
    }
    for (const VerifiedBatch& entry : found->second.block.batches) ready_bytes += entry.batch->body.get_byte_count();
    if (ready_bytes > max_ready_bytes) break;
  }
  return heights;
}

std::optional<AncestorRequest> BlockQueue::find_missing_ancestor() const {
  if (finalized_.empty() || finalized_.begin()->first == tip_->height + 1) return std::nullopt;
  const BlockPtr& lowest = finalized_.begin()->second;
  return AncestorRequest{lowest->height - 1, lowest->get_parent_hash()};
}

}  // namespace tuvalo::ledger
