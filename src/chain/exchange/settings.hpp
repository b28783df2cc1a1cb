// The actions that configure an account: leverage, margin mode and isolated margin.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// These require an existing account and market.
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account, const protocol::SetLeverage& action);
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account, const protocol::SetMarginMode& action);
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account,
                                         const protocol::TransferIsolatedMargin& action);

inline uint16_t get_leverage(const Market& market, const Position& position) {
  return position.leverage == 0 ? market.get_max_leverage() : std::min(position.leverage, market.get_max_leverage());
}

}  // namespace tuvalo::exchange
