// Read-only reports of the state. They use no cache, so they may run concurrently.
#pragma once

#include "frozen/exchange/state.hpp"

namespace tuvalo::frozen::exchange {

Wide compute_balance(const Account& account);
// Also counts, as part of the fund, the rounding remainders that unsettled funding will pay into it.
Totals compute_totals(const State& state);

}  // namespace tuvalo::frozen::exchange
