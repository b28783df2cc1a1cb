// One market's parameters, mark, funding and risk indexes, and the margin that a position in it needs.
#pragma once

#include <absl/container/btree_set.h>

#include <memory>

#include "exchange/account_set.hpp"
#include "exchange/arithmetic.hpp"
#include "exchange/limits.hpp"
#include "exchange/order_books.hpp"
#include "exchange/rules.hpp"

namespace tuvalo::exchange {

using RankedAccount = std::pair<int64_t, AccountIndex>;

// The nodes of these trees are rarely cached. A linear search overlaps the misses within a node, and a binary one
// cannot.
template <class Compare>
struct LinearSearchOrder : Compare {
  using absl_btree_prefer_linear_node_search = std::true_type;  // NOLINT(readability-identifier-naming)
};
template <class Compare>
using RankedAccountSet = absl::btree_set<RankedAccount, LinearSearchOrder<Compare>>;

struct Tier {
  int64_t notional_floor = 0;
  int64_t initial_bps = 0;
  int64_t maintenance_bps = 0;
  Wide deduction = 0;  // In micro-USD x bps. It makes maintenance margin continuous at `notional_floor`.
};

struct ScoredAccount {
  Wide score = 0;
  AccountIndex account = 0;
  TUVALO_FIELDS(score, account)
  // The greatest closes first: the highest score, then the lowest index.
  bool operator<(const ScoredAccount& other) const {
    return score != other.score ? score < other.score : account > other.account;
  }
};

// The accounts to auto-deleverage on one side. Scoring them may take several blocks.
struct DeleverageRanking {
  std::vector<ScoredAccount> heap;
  uint64_t time_ms = 0;
  AccountIndex next_holder = no_index;  // Where scoring continues. `no_index` once the ranking is complete.
  TUVALO_FIELDS(heap, time_ms, next_holder)
};

// The extremes of the marks that were replaced within one period. Empty by default.
struct MarkRange {
  int64_t low = INT64_MAX;
  int64_t high = 0;
  TUVALO_FIELDS(low, high)

  void add_mark(int64_t mark) { *this = {std::min(low, mark), std::max(high, mark)}; }
};

// Per lot, in micro-USD, how far `funding` lowers the review levels of both sides. It is doubled because a mark that
// rises to offset the payment also raises maintenance margin, by up to half as much.
inline int64_t compute_funding_drift(Wide funding) {
  return 2 * static_cast<int64_t>(divide_up(funding < 0 ? -funding : funding, ppb_scale));
}

struct Market {
  // Derived from the encoded fields by derive_values(). They come first because every order reads them.
  int64_t lot_value = 0;  // Of one lot at the mark.
  int64_t max_price = 0;
  BySide<int64_t> band_limit;  // The highest buy and the lowest sell, around the report.
  // Up to this many lots are in the first tier, and their notional x bps fits in 64 bits.
  int64_t max_small_lots = 0;
  uint64_t initial_bps_per_lot = 0;  // `lot_value` x the first tier's `initial_bps`.
  uint64_t maintenance_bps_per_lot = 0;
  std::vector<Tier> tiers;

  protocol::MarketStatus status;  // Its `oracle_price` is the last report, which `mark` follows.
  protocol::MarketParameters parameters;
  Wide funding_index = 0;           // Cumulative funding per lot held long, in 10^-9 micro-USD.
  int64_t funding_drift = 0;        // See get_review_level().
  Wide premium_integral = 0;        // Of the current hour, in ppb x ms.
  int64_t premium_duration_ms = 0;  // The time that `premium_integral` covers.
  int64_t insurance_drawn = 0;      // Net of this market's liquidation fees, never negative.
  TUVALO_FIELDS(status.oracle_price, status.oracle_time_ms, status.funding_rate_ppb, status.funding_time_ms, parameters,
                funding_index, funding_drift, premium_integral, premium_duration_ms, insurance_drawn)

  // snapshot.cpp encodes these and `status.state`.
  BySide<DeleverageRanking> rankings;
  std::array<MarkRange, 2> recent_marks;  // Of the current period, then the previous.
  std::array<MarkRange, 2> daily_marks;   // Of the last two days with a report outside a pause, the later first.
  std::array<MarkRange, 2> jump_marks;    // Those of `daily_marks` that a jump replaced. See is_jump().
  std::vector<int64_t> recent_jumps;      // The marks that the last `max_recent_jumps` jumps replaced, oldest first.
  uint32_t jump_count = 0;                // Since protocol version 5. It may wrap around.
  bool has_kept_mark = false;             // From the end of a pause until the next report.
  bool awaits_correction = false;         // From the start of a pause until a move has replaced the mark that it kept.
  int64_t announced_price = 0;            // Of a settlement that waits, or zero.
  int64_t mark = 0;
  Wide due_funding = 0;      // What finished hours add to `funding_index` in the next move.
  int64_t move_ticks = 0;    // The signed distance of `mark` in the current move.
  Wide move_funding = 0;     // The part of `due_funding` that the first step of the current move applies.
  Wide applied_funding = 0;  // `move_funding`, from that step to the end of the move.

  // Derived from the accounts. `Side::buy` holds the longs.
  MarketId id = 0;
  Wide open_interest = 0;
  BySide<AccountSet> holders;
  BySide<RankedAccountSet<std::greater<>>> review_index;
  bool holds_notional = false;  // Follows !is_mark_trusted().
  bool keeps_profit = false;    // Follows is_mark_frozen().
  // While the mark lags, a copy without accounts whose mark is the report. Reads use it, so that they do not show where
  // a move waits.
  std::shared_ptr<const Market> at_report;
  Rules rules;  // A copy of `State::rules`, for the functions that get only a market.

  void derive_values();
  // Requires that no parameter has changed since derive_values().
  void set_mark(int64_t price);

  int64_t get_mark() const { return mark; }
  int64_t get_report() const { return status.oracle_price.value; }
  bool is_mark_stale(uint64_t time_ms) const {
    return get_mark() == 0 || (time_ms - status.oracle_time_ms > parameters.oracle_max_age_ms && !is_settled());
  }
  // Whether positions may be liquidated at the mark, and their profit withdrawn.
  bool is_fresh(uint64_t time_ms) const { return !is_mark_stale(time_ms) && !is_paused(); }
  bool is_paused() const { return status.state == protocol::MarketState::paused; }
  // The mark that a pause kept may be the wrong price that caused it.
  bool is_mark_trusted(uint64_t time_ms) const { return is_fresh(time_ms) && !has_kept_mark; }
  // Whether a mark that may be wrong cannot move.
  bool is_mark_frozen(uint64_t time_ms) const { return is_paused() || (has_kept_mark && is_mark_stale(time_ms)); }
  // Whether `price` differs from the last report by more than the lowest maintenance rate.
  bool is_jump(int64_t price) const {
    return std::abs(price - get_report()) * bps_scale > get_report() * tiers.front().maintenance_bps;
  }
  bool is_settled() const { return status.state == protocol::MarketState::settled; }
  // Whether trigger orders fire and funding accrues.
  bool is_active(uint64_t time_ms) const { return is_fresh(time_ms) && !is_settled(); }
  bool can_hold_equity() const { return holds_notional || announced_price != 0 || mark != get_report(); }
  bool is_moving() const { return move_ticks != 0 || move_funding != 0; }
  // Whether a position here can neither gain nor lose any more.
  bool has_final_mark() const { return is_settled() && mark == get_report() && move_ticks == 0 && due_funding == 0; }
  bool is_lagging(uint64_t time_ms) const { return mark != get_report() && is_fresh(time_ms); }
  // In ticks: half of the lowest maintenance rate.
  int64_t compute_lag_tolerance() const { return get_report() * tiers.front().maintenance_bps / (2 * bps_scale); }
  // Whether orders must wait for the mark to approach the report before they match.
  bool is_matching_suspended(uint64_t time_ms) const {
    return is_lagging(time_ms) && std::abs(get_report() - mark) > compute_lag_tolerance();
  }
  // Whether the exchange itself may send an order to the book: a trigger order, or a pegged one that has crossed.
  bool can_fire(uint64_t time_ms) const { return is_active(time_ms) && !is_matching_suspended(time_ms); }
  // The highest buy or the lowest sell within the price band around `price`.
  int64_t compute_band_limit(int64_t price, Side side) const {
    const Wide band = divide_down(multiply(price, parameters.price_band_bps), bps_scale);
    return clamp_to(price + get_sign(side) * band, 1, max_price);
  }
  // Requires `price` <= `max_price`.
  Wide get_notional(int64_t price, int64_t size) const { return multiply(price * parameters.tick_lot_value, size); }
  uint16_t get_max_leverage() const { return static_cast<uint16_t>(bps_scale / tiers.front().initial_bps); }

  // A value that falls by at least as much as one lot on `side` loses to the mark and to funding.
  int64_t get_review_level(Side side) const { return get_sign(side) * lot_value - funding_drift; }

  const Tier& find_tier(Wide notional) const {
    const Tier* tier = &tiers.back();
    while (notional < tier->notional_floor) --tier;
    return *tier;
  }

  // `leverage` 0 stands for the highest that the tier allows.
  Wide compute_initial_margin(int64_t lots, uint16_t leverage) const {
    if (lots > max_small_lots) [[unlikely]]
      return compute_tiered_initial_margin(multiply(lots, lot_value), leverage);
    return compute_small_initial_margin(lots, leverage);
  }

  Wide compute_initial_margin_change(int64_t old_lots, int64_t new_lots, uint16_t leverage) const {
    if (std::max(old_lots, new_lots) > max_small_lots) [[unlikely]] {
      return compute_tiered_initial_margin(multiply(new_lots, lot_value), leverage) -
             compute_tiered_initial_margin(multiply(old_lots, lot_value), leverage);
    }
    return compute_small_initial_margin(new_lots, leverage) - compute_small_initial_margin(old_lots, leverage);
  }

  Wide compute_maintenance_margin(int64_t lots) const {
    if (lots <= max_small_lots) [[likely]]
      return (lots * maintenance_bps_per_lot + bps_scale - 1) / bps_scale;
    return compute_tiered_maintenance_margin(multiply(lots, lot_value));
  }

  // The definitions, for any notional.
  Wide compute_tiered_maintenance_margin(Wide notional) const {
    const Tier& tier = find_tier(notional);
    return divide_up(notional * tier.maintenance_bps - tier.deduction, bps_scale);
  }
  Wide compute_tiered_initial_margin(Wide notional, uint16_t leverage) const;

  // The initial margin in 64-bit arithmetic. Requires `lots` <= `max_small_lots`.
  int64_t compute_small_initial_margin(uint64_t lots, uint16_t leverage) const {
    const uint64_t tier_margin = (lots * initial_bps_per_lot + bps_scale - 1) / bps_scale;
    if (leverage == 0) return static_cast<int64_t>(tier_margin);
    return static_cast<int64_t>(std::max(tier_margin, (lots * lot_value + leverage - 1) / leverage));
  }
};

}  // namespace tuvalo::exchange
