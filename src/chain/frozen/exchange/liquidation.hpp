// Liquidates the accounts under water, worst first, with bounded work per block.
#pragma once

#include "frozen/exchange/state.hpp"

namespace tuvalo::frozen::exchange {

// Returns false if a bankrupt account may still wait.
bool run_liquidations(State& state);

}  // namespace tuvalo::frozen::exchange
