// The dead-man switch: cancels an account's orders when the account stops renewing it.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// Requires an existing account and market.
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account, const protocol::SetDeadManSwitch& action,
                                         uint64_t key_id);
// See Exchange::disarm_switches(). One that has expired still cancels its orders.
void disarm_switches(State& state, AccountIndex account, uint64_t key_id);

// Fires the expired switches, earliest first, within the block's work.
void fire_dead_man_switches(State& state);

// Whether a switch that covers `market` has expired and waits for its turn to fire. Its orders must not fill.
// For a protective order, only a switch with the scope `all` counts.
bool has_expired_switch(const State& state, AccountIndex account, MarketId market, bool is_protective = false);

// Whether a switch that covers `market` fired after an order that can still arrive was signed.
bool has_fired_switch(const State& state, AccountIndex account, MarketId market, bool is_protective);

// Refuses every order and every change that could trade while a switch that covers `market` has expired or just fired.
[[nodiscard]] inline TradingResult check_switches(const State& state, AccountIndex account, MarketId market,
                                                  bool is_protective = false) {
  if ((!state.fired_switches.empty() && has_fired_switch(state, account, market, is_protective)) ||
      (!state.dead_man_queue.empty() && has_expired_switch(state, account, market, is_protective)))
    return refuse(TradingRefusal::dead_man_switch_fired);
  return {};
}

int64_t count_switches(const State& state, AccountIndex account);

}  // namespace tuvalo::exchange
