// Matches one taker against the book in price-time priority, at the makers' prices, checking both sides of every fill.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "exchange/margin.hpp"

namespace tuvalo::exchange {

struct Taker {
  AccountIndex account = 0;
  std::optional<ClientOrderId> client_order_id;
  Side side = Side::buy;
  int64_t limit_price = 0;
  int64_t remaining_size = 0;
  bool reduce_only = false;
  // A liquidation is limited at its bankruptcy price, needs no margin check, and pays its fee to the insurance fund.
  bool is_liquidation = false;
  bool stops_after_fill = false;
  int64_t steps_left = 0;
  bool is_out_of_steps = false;
};

// Fills one market's resting orders on copies of their owners' ledgers.
class MakerSimulator {
 public:
  MakerSimulator(State& state, const Market& market) : state_(state), market_(market) {}

  // Invalidates references to other accounts' ledgers.
  Ledger& get_ledger(AccountIndex account);
  // The most lots that maker protection lets `order` fill after the earlier fills.
  int64_t get_allowance(const Order& order);
  // Counts a fill toward maker protection, after it was applied to the owner's ledger.
  void count_fill(const Order& order, int64_t size);
  // Returns the lots that a taker of `max_lots` would get from `order`, after the earlier fills, even when its
  // owner's free margin was at its lowest of this block.
  int64_t fill_order(const Order& order, int64_t max_lots);

 private:
  // Null unless `order` is a protected quote.
  MakerProtection* find_protection(const Order& order);

  State& state_;
  const Market& market_;
  boost::unordered_flat_map<AccountIndex, Ledger> ledgers_;
  boost::unordered_flat_map<AccountIndex, MakerProtection> protections_;
};

// Trades until `taker` is filled or nothing within its limit is left, or returns why its remainder must not rest.
// The taker's position must be stored. The caller charges the steps taken.
std::optional<CancelReason> match(State& state, Market& market, Taker& taker);

// Refuses if `taker` would meet an order that can fill. The others that it meets are cancelled at the end of the block.
// It changes nothing else but the block's budget.
[[nodiscard]] TradingResult check_post_only(State& state, const Market& market, Taker taker);

// Refuses unless match() would fill all of `taker`. It changes nothing but the block's budget.
[[nodiscard]] TradingResult check_fill_or_kill(State& state, const Market& market, Taker taker);

}  // namespace tuvalo::exchange
