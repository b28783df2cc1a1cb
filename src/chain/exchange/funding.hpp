// Integrates each market's premium over time, and turns it into a funding payment every hour. Accounts settle lazily,
// at their next fill.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// Call it once per block, after the block's actions. It weights the premium by the time since the previous block.
void update_funding(State& state);

}  // namespace tuvalo::exchange
