// Commits trades: the only code that changes a position's size or moves money between accounts and the treasury.
#pragma once

#include "frozen/exchange/margin.hpp"

namespace tuvalo::frozen::exchange {

struct TradeParty {
  AccountIndex account = 0;
  std::optional<ClientOrderId> client_order_id;
  protocol::FillType type = protocol::FillType::maker;
  int64_t remaining_size = 0;
  const FillOutcome& outcome;
};

// Stores both outcomes and emits their events. The books must already reflect the trade. A party whose position closed
// or reversed loses its reduce-only orders, and one left flat with a negative balance has it written off.
void settle_trade(State& state, Market& market, const TradeParty& maker, const TradeParty& taker);

// Credits `deficit` to the account's margin group in `market`, from that market's insurance and then as bad debt.
void write_off_amount(State& state, Market& market, AccountIndex index, Wide deficit);

// What the insurance fund can still pay for `market`. Before version 3 it is negative if the budget is overdrawn.
int64_t get_available_insurance(const State& state, const Market& market);

// Versions 1 and 2 can overdraw the fund and a market's budget. The fund's overdraft becomes bad debt.
void repair_insurance(State& state);

}  // namespace tuvalo::frozen::exchange
