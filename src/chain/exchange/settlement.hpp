// Commits trades: the only code that changes a position's size or moves money between accounts and the treasury.
#pragma once

#include "exchange/margin.hpp"

namespace tuvalo::exchange {

struct TradeParty {
  AccountIndex account = 0;
  std::optional<ClientOrderId> client_order_id;
  protocol::FillType type = protocol::FillType::maker;
  int64_t remaining_size = 0;
  const FillOutcome& outcome;
};

// Stores both outcomes and emits their events. The books must already reflect the trade. A party whose position closed
// or reversed loses its reduce-only orders, and an inherited bankruptcy that is left flat has its deficit written off.
void settle_trade(State& state, Market& market, const TradeParty& maker, const TradeParty& taker);

}  // namespace tuvalo::exchange
