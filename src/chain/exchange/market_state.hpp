// A market's reported price and state: which orders it takes, and its final settlement.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

using protocol::MarketState;

// Whether `market` takes a new order. `is_closing` is true for one that can only close a position.
[[nodiscard]] inline TradingResult check_market_open(const State& state, const Market& market, bool is_closing) {
  if (market.status.state == MarketState::paused) return refuse(TradingRefusal::market_paused);
  if (market.is_settled()) return refuse(TradingRefusal::market_settled);
  const bool is_delisted = market.status.state == MarketState::delisted;
  if (!is_delisted && !market.is_mark_stale(state.time_ms)) return {};
  if (market.has_kept_mark && market.is_mark_stale(state.time_ms)) return refuse(TradingRefusal::stale_oracle);
  if (is_closing) return {};
  return refuse(is_delisted ? TradingRefusal::market_delisted : TradingRefusal::stale_oracle);
}

// Records the price that move_marks() takes the mark to. A market's first price is its mark at once.
[[nodiscard]] TradingResult report_price(State& state, Market& market, Price price);

// Call it when the time, a report or a state may have changed whether the mark of `market` is trusted.
void update_mark_trust(State& state, Market& market);

[[nodiscard]] Result<> check_state_change(const Market& market, MarketState market_state, Price settlement_price);
// Requires that check_state_change() succeeds.
void change_state(State& state, Market& market, MarketState market_state, Price settlement_price);

// Cancels the orders of settled markets and then closes their positions, within what the liquidations left of the
// block's budget. A market waits until its mark has reached the settlement price.
void close_settled_markets(State& state);

}  // namespace tuvalo::exchange
