// Maker protection: a limit on what takers can fill of one account's quotes in one market within a window. A quote is a
// resting order that is not reduce-only. Matching caps each fill at the allowance, so the limit is never exceeded.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// Requires an existing account and market.
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account,
                                         const protocol::SetMakerProtection& action);

// Null if the account has none in `market`.
inline const MakerProtection* find_maker_protection(const State& state, AccountIndex account, MarketId market) {
  if (!state.accounts[account].has_maker_protection) return nullptr;
  const auto entry = state.maker_protections.find({account, market});
  return entry == state.maker_protections.end() ? nullptr : &entry->second;
}

// Counts a fill of a protected quote, and cancels the account's quotes in `market` if that reaches a limit.
void count_quote_fill(State& state, AccountIndex account, MarketId market, int64_t size);

int64_t count_maker_protections(const State& state, AccountIndex account);
// Removes those after the account's first `kept_count`.
void trim_maker_protections(State& state, AccountIndex account, int64_t kept_count);

// The checks that need no state.
[[nodiscard]] TradingResult check_protection_fields(const protocol::SetMakerProtection& setting);

}  // namespace tuvalo::exchange
