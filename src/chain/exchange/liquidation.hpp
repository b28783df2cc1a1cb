// Liquidates the accounts under water, worst first, with bounded work per block.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

void run_liquidations(State& state);

}  // namespace tuvalo::exchange
