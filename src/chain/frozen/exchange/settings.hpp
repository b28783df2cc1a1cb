// The actions that configure an account: leverage, margin mode and isolated margin.
#pragma once

#include "frozen/exchange/state.hpp"

namespace tuvalo::frozen::exchange {

// These require an existing account and market.
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account, const protocol::SetLeverage& action);
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account, const protocol::SetMarginMode& action);
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account,
                                         const protocol::TransferIsolatedMargin& action);

// Of the markets in which `account` has settings but neither a position nor an order, resets all but the first
// `kept_count`, with an event for each.
void reset_idle_settings(State& state, AccountIndex account, int64_t kept_count);

inline uint16_t get_leverage(const Market& market, const Position& position) {
  return position.leverage == 0 ? market.get_max_leverage() : std::min(position.leverage, market.get_max_leverage());
}

}  // namespace tuvalo::frozen::exchange
