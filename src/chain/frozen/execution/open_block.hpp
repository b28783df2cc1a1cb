// Decrypts and decodes a block of protocol versions 1 to 3.
#pragma once

#include "frozen/execution/block_types.hpp"

namespace tuvalo::frozen {

// `key_epochs` are the block's EpochCursor::get_required_key_epochs(), and `keys` has each of them.
OpenedBlockPtr open_frozen_block(const protocol::FullBlock& block, const KeyRing& keys,
                                 std::vector<protocol::Epoch> key_epochs, WorkerPool& pool);

}  // namespace tuvalo::frozen
