#include "node/gap_scanner.hpp"

namespace tuvalo::node {

bool GapScanner::add_block(const protocol::BlockPtr& block) {
  Entry& entry = blocks_.try_emplace(block->height, Entry{block}).first->second;
  if (entry.block->hash == block->hash || !std::exchange(entry, {block}).is_scanned) return true;
  report_gaps(block->height, nullptr);
  return false;
}

void GapScanner::on_executed(protocol::Height height) { blocks_.erase(blocks_.begin(), blocks_.lower_bound(height)); }

void GapScanner::scan_blocks(protocol::Height max_height, const execution::KeyRing& keys) {
  protocol::BlockPtr previous;
  for (auto& [height, entry] : blocks_) {
    const protocol::BlockPtr parent = std::exchange(previous, entry.block);
    if (!parent || entry.is_scanned) continue;
    if (height > max_height || parent->hash != entry.block->get_parent_hash()) return;
    std::optional<protocol::FullBlock> full_block =
        lanes_.get_lanes().find_full_block(parent->payload.lane_tips, entry.block);
    if (!full_block) return;
    entry.is_scanned = true;
    context_.compute.post([this, keys, full_block = std::move(*full_block)] {
      const promises::GapTablePtr gaps = promises::find_possible_gaps(full_block.batches, keys);
      context_.core.post([this, gaps, block = full_block.block] {
        const auto found = blocks_.find(block->height);
        if (found != blocks_.end() && found->second.is_scanned && found->second.block->hash == block->hash)
          report_gaps(block->height, gaps);
      });
    });
  }
}

void GapScanner::report_gaps(protocol::Height height, promises::GapTablePtr gaps) {
  ingress_.post(
      [height, gaps = std::move(gaps)](ingress::Ingress& ingress) { ingress.set_possible_gaps(height, gaps); });
}

}  // namespace tuvalo::node
