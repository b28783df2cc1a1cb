// The arithmetic of docs/trading-rules.md for cross-margin accounts: marks, margin, funding and the effect of a fill.
#pragma once

#include "audit/chain_types.hpp"

namespace tuvalo::audit {

using Int128 = __int128;

inline constexpr int64_t one_usd = 1'000'000;
inline constexpr int64_t bps_scale = 10'000;
inline constexpr int64_t ppb_scale = 1'000'000'000;

// Both take a positive `divisor`.
inline Int128 divide_floor(Int128 value, Int128 divisor) { return value / divisor - (value % divisor < 0 ? 1 : 0); }
inline Int128 divide_ceiling(Int128 value, Int128 divisor) { return -divide_floor(-value, divisor); }

inline int64_t get_sign(Side side) { return side == Side::buy ? 1 : -1; }
inline Side get_opposite(Side side) { return side == Side::buy ? Side::sell : Side::buy; }
inline size_t get_index(Side side) { return static_cast<size_t>(side); }

struct Position {
  int64_t size = 0;
  int64_t cost = 0;  // With the sign of `size`.
  Int128 funding_index = 0;
  std::array<int64_t, 2> open_sizes{};  // By side, without reduce-only orders.

  int64_t get_closable_size(Side side) const { return std::max<int64_t>(-get_sign(side) * size, 0); }
};

struct Margin {
  Int128 equity = 0;
  Int128 initial = 0;
  Int128 maintenance = 0;
  Int128 reserve = 0;  // What a bankruptcy or the end of a pause may take.

  void add_share(const Margin& share, int sign);
  // Whether a fill may take an account from this margin to `after`.
  bool allows_change(const Margin& after) const;
};

// The deficits of the bankrupt positions on one side of a market.
struct Deficit {
  Int128 total = 0;
  Int128 max_per_lot = 0;
  bool operator==(const Deficit&) const = default;
};

struct MarketRisk {
  MarketParameters parameters;
  int64_t mark = 0;
  uint64_t mark_time_ms = 0;
  Int128 funding_index = 0;  // What one long lot has paid, in 10^-9 micro-USD.
  MarketState state = MarketState::trading;
  bool reserves_profit = false;
  std::array<Deficit, 2> deficits{};  // Of the longs, then the shorts.

  bool is_settled() const { return state == MarketState::settled; }
  // Whether the mark may value a position that is closed by force.
  bool is_fresh(uint64_t time_ms) const {
    return mark > 0 && state != MarketState::paused &&
           (is_settled() || time_ms - mark_time_ms <= parameters.oracle_max_age_ms);
  }
  // Whether triggers fire and funding accrues.
  bool is_active(uint64_t time_ms) const { return is_fresh(time_ms) && !is_settled(); }
  bool has_deficit() const { return deficits[0].total + deficits[1].total > 0; }
  bool is_suspended(uint64_t time_ms) const { return has_deficit() && is_active(time_ms); }
  bool is_within_band(Side side, int64_t price) const {
    return Int128{get_sign(side)} * (price - mark) * bps_scale <= Int128{mark} * parameters.price_band_bps;
  }
  Int128 compute_notional(int64_t price, int64_t size) const {
    return Int128{price} * size * parameters.tick_lot_value;
  }
  int64_t compute_fee(int64_t price, int64_t size, uint32_t fee_ppm) const;
  Int128 compute_maintenance_margin(int64_t size) const;
  // What `position` adds to its account's margin, cash aside.
  Margin compute_share(const Position& position) const;
};

// One account's margin with its position in one market: all that a fill depends on.
struct Exposure {
  Margin margin;
  Position position;

  void add_open_size(const MarketRisk& market, Side side, int64_t size);
  // Takes the terms from `fill` and completes its other fields. Returns the funding event that precedes it, if any.
  std::optional<FundingEvent> apply_fill(const MarketRisk& market, FillEvent& fill);
};

}  // namespace tuvalo::audit
