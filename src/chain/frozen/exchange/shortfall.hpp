// Holds back the profit that bankrupt accounts cannot pay, from the mark that bankrupts them until they are liquidated.
// docs/trading-rules.md, "While a bankrupt position waits", has the rule.
#pragma once

#include "frozen/exchange/state.hpp"

namespace tuvalo::frozen::exchange {

// Recomputes `State::bankrupt_accounts` and each market's reserves. It changes no encoded state.
void compute_shortfalls(State& state);

// Whether a liquidation that may leave bad debt is due.
bool has_pending_bankruptcy(const State& state);

// Call it before anything that can move money between accounts or out of the exchange.
inline void update_shortfalls(State& state) {
  if (!state.are_shortfalls_current) compute_shortfalls(state);
}

}  // namespace tuvalo::frozen::exchange
