// One market's parameters, mark, funding and risk indexes, and the margin that a position in it needs.
#pragma once

#include <absl/container/btree_set.h>

#include <boost/unordered/unordered_flat_set.hpp>

#include "exchange/arithmetic.hpp"
#include "exchange/limits.hpp"
#include "exchange/order_books.hpp"

namespace tuvalo::exchange {

using RankedAccount = std::pair<int64_t, AccountIndex>;

struct Tier {
  int64_t notional_floor = 0;
  int64_t initial_bps = 0;
  int64_t maintenance_bps = 0;
  Wide deduction = 0;  // In micro-USD x bps. It makes maintenance margin continuous at `notional_floor`.
};

// The accounts to auto-deleverage on one side, the first to close last in `accounts`.
struct DeleverageRanking {
  std::vector<AccountIndex> accounts;
  uint64_t time_ms = 0;
  TUVALO_FIELDS(accounts, time_ms)
};

struct Market {
  // Derived from the encoded fields by derive_values(). They come first because every order reads them.
  int64_t lot_value = 0;  // Of one lot at the mark.
  int64_t max_price = 0;
  BySide<int64_t> band_limit;  // The highest buy and the lowest sell.
  // Up to this many lots are in the first tier, and their notional x bps fits in 64 bits.
  int64_t max_small_lots = 0;
  uint64_t initial_bps_per_lot = 0;  // `lot_value` x the first tier's `initial_bps`.
  std::vector<Tier> tiers;

  protocol::MarketStatus status;
  protocol::MarketParameters parameters;
  Wide funding_index = 0;     // Cumulative funding per lot held long, in 10^-9 micro-USD.
  int64_t funding_drift = 0;  // See get_review_level().
  Wide premium_sum_ppb = 0;
  int64_t premium_sample_count = 0;
  int64_t insurance_drawn = 0;  // Net of this market's liquidation fees, never negative.
  BySide<DeleverageRanking> rankings;
  TUVALO_FIELDS(status.oracle_price, status.oracle_time_ms, status.funding_rate_ppb, status.funding_time_ms, parameters,
                funding_index, funding_drift, premium_sum_ppb, premium_sample_count, insurance_drawn, rankings)

  // Derived from the accounts. `Side::buy` holds the longs.
  MarketId id = 0;
  Wide open_interest = 0;
  BySide<boost::unordered_flat_set<AccountIndex>> holders;  // Their order must never reach the state.
  BySide<absl::btree_set<RankedAccount, std::greater<>>> review_index;

  void derive_values();

  int64_t get_mark() const { return status.oracle_price.value; }
  bool is_fresh(uint64_t time_ms) const {
    return get_mark() > 0 && time_ms - status.oracle_time_ms <= parameters.oracle_max_age_ms;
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
      return compute_tiered_initial_margin(lots, leverage);
    return compute_small_initial_margin(lots, leverage);
  }

  Wide compute_initial_margin_change(int64_t old_lots, int64_t new_lots, uint16_t leverage) const {
    if (std::max(old_lots, new_lots) > max_small_lots) [[unlikely]] {
      return compute_tiered_initial_margin(new_lots, leverage) - compute_tiered_initial_margin(old_lots, leverage);
    }
    return compute_small_initial_margin(new_lots, leverage) - compute_small_initial_margin(old_lots, leverage);
  }

  Wide compute_maintenance_margin(int64_t lots) const {
    const Wide notional = multiply(lots, lot_value);
    const Tier& tier = find_tier(notional);
    return divide_up(notional * tier.maintenance_bps - tier.deduction, bps_scale);
  }

  // The definition, for any number of lots.
  Wide compute_tiered_initial_margin(int64_t lots, uint16_t leverage) const;

  // The same value in 64-bit arithmetic. Requires `lots` <= `max_small_lots`.
  int64_t compute_small_initial_margin(uint64_t lots, uint16_t leverage) const {
    const uint64_t tier_margin = (lots * initial_bps_per_lot + bps_scale - 1) / bps_scale;
    if (leverage == 0) return static_cast<int64_t>(tier_margin);
    return static_cast<int64_t>(std::max(tier_margin, (lots * lot_value + leverage - 1) / leverage));
  }
};

}  // namespace tuvalo::exchange
