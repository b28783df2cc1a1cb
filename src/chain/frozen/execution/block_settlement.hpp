// Builds the stealth outputs and the account updates of a block of protocol versions 1 to 3.
#pragma once

#include "frozen/execution/block_types.hpp"

namespace tuvalo::frozen {

// Sets the outputs, updates and dummy ids of `result`, and `header.output_root`. The block must have an epoch key.
void settle_accounts(const Effects& effects, const StealthChannels& channels, BlockResult& result,
                     protocol::ResultHeader& header, WorkerPool& pool);

}  // namespace tuvalo::frozen
