// The dead-man switch: cancels an account's orders when the account stops renewing it.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// Requires an existing account and market.
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account, const protocol::SetDeadManSwitch& action);

// Fires the expired switches, earliest first, within the block's work.
void fire_dead_man_switches(State& state);

// Whether a switch that covers `market` has expired and waits for its turn to fire. Its orders must not fill.
// For a protective order, only a switch with the scope `all` counts.
bool has_expired_switch(const State& state, AccountIndex account, MarketId market, bool is_protective = false);

// Refuses every order and every change that could trade while a switch that covers `market` has expired or just fired.
[[nodiscard]] TradingResult check_switches(const State& state, AccountIndex account, MarketId market,
                                           bool is_protective = false);

int64_t count_switches(const State& state, AccountIndex account);

}  // namespace tuvalo::exchange
