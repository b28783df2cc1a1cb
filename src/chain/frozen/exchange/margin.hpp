// Valuation of positions and accounts, and the effect of a fill on one account as a pure function.
// Matching commits that effect, and a fill-or-kill check only simulates it, so the two cannot disagree.
#pragma once

#include "frozen/exchange/state.hpp"

namespace tuvalo::frozen::exchange {

inline Wide compute_unrealized_pnl(const Market& market, const Position& position) {
  return multiply(position.size, market.lot_value) - position.cost;
}

// In 10^-9 micro-USD. Positive when the account owes it.
inline Wide compute_exact_funding(const Market& market, const Position& position) {
  return position.size * (market.funding_index - position.funding_index);
}

inline Wide compute_unsettled_funding(const Market& market, const Position& position) {
  return divide_up(compute_exact_funding(market, position), ppb_scale);
}

// Since entry, net of unsettled funding.
inline Wide compute_net_profit(const Market& market, const Position& position) {
  return compute_unrealized_pnl(market, position) - compute_unsettled_funding(market, position);
}

// What the open `position` has gained since the worst of its market's `daily_marks`.
inline Wide compute_daily_gain(const Market& market, const Position& position) {
  return market.get_notional(market.compute_adverse_ticks(get_opposite(position.get_side()), market.daily_marks),
                             position.get_lots());
}

inline Wide compute_reserve(const Market& market, const Position& position) {
  if (position.size == 0) return 0;
  Wide reserve = market.shortfalls[position.get_side()].compute_reserve(position.get_lots());
  if (market.announced_price != 0)
    reserve = std::max(reserve, market.get_notional(market.get_mark() - market.announced_price, position.size));
  if (!market.reserves_profit) return reserve;
  return std::max({reserve, compute_unrealized_pnl(market, position), compute_daily_gain(market, position)});
}

inline Wide compute_fee(Wide notional, uint32_t fee_ppm) { return divide_up(notional * fee_ppm, ppm_scale); }

// The position as a margin group of its own, without its open orders.
Margins compute_position_margins(const Market& market, const Position& position);
// What `position` adds to the cross group. The open orders of an isolated position reserve cross margin.
Margins compute_cross_share(const Market& market, const Position& position);
Margins compute_cross_margins(const State& state, const Account& account);

inline Margins& get_cross_margins(const State& state, Account& account) {
  if (account.valuation_epoch != state.valuation_epoch) {
    account.cross = compute_cross_margins(state, account);
    account.valuation_epoch = state.valuation_epoch;
  }
  return account.cross;
}

// The margins of the group that `position` belongs to.
inline Margins get_group_margins(const State& state, Account& account, const Position& position) {
  return position.is_isolated() ? compute_position_margins(state.markets[position.market], position)
                                : get_cross_margins(state, account);
}

// What positions have lost since the best of their markets' recent marks.
struct RecentLoss {
  Wide beyond_entry = 0;  // The part that is also a loss since entry.
  Wide before_entry = 0;  // The rest: profit that was given back, or a move from before the position opened.
  Wide paused = 0;        // All of it, for a paused market.
  Wide older = 0;         // The loss since entry that is not recent. Zero for a paused market.
  Wide corrected = 0;     // `before_entry`, if the market has just replaced a kept mark.

  Wide compute_total() const { return beyond_entry + before_entry + paused; }
  RecentLoss operator+(const RecentLoss& other) const {
    return {beyond_entry + other.beyond_entry, before_entry + other.before_entry, paused + other.paused,
            older + other.older, corrected + other.corrected};
  }
  RecentLoss operator-(const RecentLoss& other) const {
    return {beyond_entry - other.beyond_entry, before_entry - other.before_entry, paused - other.paused,
            older - other.older, corrected - other.corrected};
  }
};
RecentLoss compute_recent_loss(const Market& market, const Position& position);
// Per lot, the recent loss that deleveraging `position` can recover for its cross group. Zero without a fresh mark.
int64_t compute_recoverable_loss(const State& state, const Position& position);

// The price at which closing `position` uses up its share of the group's equity, rounded in the account's favor.
// `group_loss` is the sum of the recent losses of the group's positions. With it, no share of a deficit exceeds the
// position's own loss. Without it, as before version 3, a deficit is split by maintenance margin.
int64_t compute_bankruptcy_price(const Market& market, const Position& position, const Margins& group,
                                 const std::optional<RecentLoss>& group_loss);
// That sum for the group of `member`.
RecentLoss compute_group_loss(const State& state, const Account& account, const Position& member);

// The maintenance margin of `position` that the final settlement of its market will release.
inline Wide compute_settled_maintenance(const State& state, const Position& position) {
  const Market& market = state.markets[position.market];
  return market.is_settled() && !state.is_before_version_3() ? market.compute_maintenance_margin(position.get_lots())
                                                             : 0;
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

// A copy of everything that a fill in one market can change in one account.
struct Ledger {
  Wide cash = 0;
  Margins cross;
  Position position;
};

inline Ledger copy_ledger(const State& state, Account& account, const Position& position) {
  return {account.cash, get_cross_margins(state, account), position};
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
  bool shifts_deficit =
      false;  // The fill would leave this position's part of a deficit to the group's other positions.
};

FillOutcome compute_fill(const State& state, const Market& market, const Ledger& before, const FillTerms& terms);

// Whether the account stays above initial margin, or at least lowers its risk.
bool is_fill_allowed(const Market& market, const Ledger& before, const FillOutcome& outcome);

}  // namespace tuvalo::frozen::exchange
