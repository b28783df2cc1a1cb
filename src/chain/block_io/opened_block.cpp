#include "block_io/opened_block.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::execution {

using namespace protocol;

void EpochCursor::advance(const Block& block) {
  if (block.epoch != epoch) epoch_first_height = block.height;
  epoch = block.epoch;
  height = block.height;
}

std::vector<Epoch> EpochCursor::get_required_key_epochs(const Block& block) const {
  EpochCursor next = *this;
  next.advance(block);
  if (next.epoch.value == 0) return {};
  if (next.epoch.value == 1 || next.height >= next.epoch_first_height + previous_key_blocks) return {next.epoch};
  return {next.epoch, next.epoch - 1};
}

bool EpochCursor::is_snapshot_height(uint64_t snapshot_blocks) const {
  if (height.value == 0) return false;
  return height.value % snapshot_blocks == 0 ||
         (epoch.value > 0 && height + 1 == epoch_first_height + previous_key_blocks);
}

}  // namespace tuvalo::execution
