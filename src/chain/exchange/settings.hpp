// The actions that configure an account: leverage, margin mode, isolated margin and the dead-man switch.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// These require an existing account and market.
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account, const protocol::SetLeverage& action);
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account, const protocol::SetMarginMode& action);
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account,
                                         const protocol::TransferIsolatedMargin& action);
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account, const protocol::SetDeadManSwitch& action);

void fire_dead_man_switches(State& state);

inline uint16_t get_leverage(const Market& market, const Position& position) {
  return position.leverage == 0 ? market.get_max_leverage() : std::min(position.leverage, market.get_max_leverage());
}

}  // namespace tuvalo::exchange
