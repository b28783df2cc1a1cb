// Valuation of positions and accounts, and the effect of a fill on one account as a pure function.
// Matching commits that effect, and a fill-or-kill check only simulates it, so the two cannot disagree.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

inline Wide compute_unrealized_pnl(const Market& market, const Position& position) {
  return multiply(position.size, market.lot_value) - position.cost;
}

// In 10^-9 micro-USD. Positive when the account owes it.
inline Wide compute_exact_funding(const Market& market, const Position& position) {
  return position.size * (market.funding_index - position.funding_index);
}

inline Wide compute_unsettled_funding(const Market& market, const Position& position) {
  if (market.funding_index == position.funding_index) return 0;
  return divide_up(compute_exact_funding(market, position), ppb_scale);
}

// Since entry, net of unsettled funding.
inline Wide compute_net_profit(const Market& market, const Position& position) {
  return compute_unrealized_pnl(market, position) - compute_unsettled_funding(market, position);
}

// What `position` loses if the mark moves to `price`.
inline Wide compute_loss(const Market& market, const Position& position, int64_t price) {
  return market.get_notional(market.get_mark() - price, position.size);
}

// What `position` loses to a known price that is not its mark yet: the report, or an announced settlement price.
inline Wide compute_held_loss(const Market& market, const Position& position) {
  const Wide loss = std::max<Wide>(compute_loss(market, position, market.get_report()), 0);
  return market.announced_price == 0 ? loss : std::max(loss, compute_loss(market, position, market.announced_price));
}

// The held loss, and what `position` may lose to the unknown price of a market whose mark is not trusted.
inline Wide compute_held_equity(const Market& market, const Position& position) {
  Wide loss = compute_held_loss(market, position);
  if (!market.holds_notional) return loss;
  // A mark that is too low also understates the notional of a short.
  for (const MarkRange& range : market.daily_marks) {
    if (position.size < 0) loss = std::max(loss, compute_loss(market, position, range.high));
  }
  return loss + multiply(position.get_lots(), market.lot_value);
}

// The gain of `position` that the frozen `mark` shows, and that its correction may take back: the gain since a recent
// mark that a jump replaced after the position last grew, or the profit since entry as far as it is recent. If it paid
// for losses in other markets, the other side of this market would pay them after the correction.
Wide compute_frozen_gain(const Market& market, const Position& position, int64_t mark);

inline Wide compute_kept_profit(const Market& market, const Position& position) {
  return market.keeps_profit ? compute_frozen_gain(market, position, market.get_mark()) : 0;
}

// A fee rounds up, and a rebate down.
inline Wide compute_fee(Wide notional, int64_t fee_ppm) { return divide_up(notional * fee_ppm, ppm_scale); }

// The position as a margin group of its own, without its open orders.
Margins compute_position_margins(const Market& market, const Position& position);
// What `position` adds to the cross group. The open orders of an isolated position reserve cross margin.
Margins compute_cross_share(const Market& market, const Position& position);
Margins compute_cross_margins(const State& state, const Account& account);

void update_cross_margins(const State& state, Account& account);

inline Margins& get_cross_margins(const State& state, Account& account) {
  if (account.valuation_epoch != state.valuation_epoch) update_cross_margins(state, account);
  return account.cross;
}

inline int64_t get_free_margin(const State& state, Account& account) {
  const Margins& cross = get_cross_margins(state, account);
  return clamp_to(cross.equity - cross.held - cross.initial, -max_money, max_money);
}

// Call it before anything that can raise the free margin of `account` between two actions of a block.
inline void record_free_margin(const State& state, Account& account) {
  const int64_t free_margin = get_free_margin(state, account);
  int64_t& lowest = state.get_block_work(account).lowest_free_margin;
  lowest = std::min(lowest, free_margin);
}

// The margins of the group that `position` belongs to.
inline Margins get_group_margins(const State& state, Account& account, const Position& position) {
  return position.is_isolated() ? compute_position_margins(state.markets[position.market], position)
                                : get_cross_margins(state, account);
}

// The price at which closing `position` uses up its share of the group's equity above `floor`, rounded in the
// account's favor.
int64_t compute_bankruptcy_price(const Market& market, const Position& position, const Margins& group, Wide floor);

// The maintenance margin of `position` that the final settlement of its market will release.
inline Wide compute_settled_maintenance(const Market& market, const Position& position) {
  return market.has_final_mark() ? market.compute_maintenance_margin(position.get_lots()) : 0;
}

// The margins that decide a group's liquidation. A solvent group's settled positions can lose no more.
inline Margins release_settled_maintenance(Margins margins, Wide settled_maintenance) {
  if (margins.equity >= 0) margins.maintenance -= settled_maintenance;
  return margins;
}

inline void add_cash(Account& account, Wide amount) {
  account.cash += amount;
  account.cross.equity += amount;
}

// Adds `lots` to the open size of `side`, and the resulting change of initial margin to `cross`.
inline void add_open_size(const Market& market, Position& position, Side side, int64_t lots, Margins& cross) {
  const int64_t old_exposure = position.get_exposure();
  position.open_size[side] += lots;
  cross.initial += market.compute_initial_margin_change(old_exposure, position.get_exposure(), position.leverage);
}

// What may leave a group with `margins` and positions worth `notional`.
Wide compute_free_equity(const Margins& margins, Wide notional);

// The refusal of an action that `account` could afford without its held equity.
TradingRefusal get_held_equity_refusal(const State& state, const Account& account);

// A copy of everything that a fill in one market can change in one account.
struct Ledger {
  Wide cash = 0;
  Margins cross;
  Position position;
  int64_t kept_profit_limit = 0;
};

inline Ledger copy_ledger(const State& state, Account& account, const Position& position) {
  return {account.cash, get_cross_margins(state, account), position, account.kept_profit_limit};
}

struct FillTerms {
  Side side = Side::buy;
  int64_t price = 0;
  int64_t size = 0;
  int64_t fee = 0;
  bool releases_open_size = false;  // True for a resting order that is not reduce-only.
};

struct FillOutcome {
  FillTerms terms;
  Ledger ledger;
  Wide exact_funding = 0;  // Settled by the fill.
  int64_t realized_pnl = 0;
  bool breaks_isolation = false;  // The fill would charge an isolated position's loss to the cross balance.
};

FillOutcome compute_fill(const Market& market, const Ledger& before, const FillTerms& terms);

// Whether the account stays above initial margin, or at least lowers its risk.
bool is_fill_allowed(const Market& market, const Ledger& before, const FillOutcome& outcome);

}  // namespace tuvalo::exchange
