// The part of Settler::settle() that builds the stealth outputs and the account updates.
#pragma once

#include "block_io/block_result.hpp"

namespace tuvalo::execution {

// Sets the outputs, updates and dummy ids of `result`, and `header.output_root`. The block must have an epoch key.
void settle_accounts(const Effects& effects, const StealthChannels& channels, BlockResult& result,
                     protocol::ResultHeader& header, WorkerPool& pool);

}  // namespace tuvalo::execution
