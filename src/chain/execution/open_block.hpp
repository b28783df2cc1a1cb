// The first of execution's three steps: everything about a finalized block that needs no state, done in parallel.
#pragma once

#include "block_io/opened_block.hpp"

namespace tuvalo::execution {

// `cursor` stands at the block's parent. Fails if `keys` lacks one of cursor.get_required_key_epochs(). Thread-safe.
[[nodiscard]] Result<OpenedBlockPtr, MissingKey> open_block(const protocol::FullBlock& block, const EpochCursor& cursor,
                                                            const KeyRing& keys, WorkerPool& pool);

}  // namespace tuvalo::execution
