// The arithmetic of docs/trading-rules.md: marks, margin, funding and the effect of a fill.
#pragma once

#include <deque>

#include "audit/chain_types.hpp"

namespace tuvalo::audit {

using Int128 = __int128;

inline constexpr int64_t one_usd = 1'000'000;
inline constexpr int64_t bps_scale = 10'000;
inline constexpr int64_t ppb_scale = 1'000'000'000;
inline constexpr int64_t ratio_scale = 1 << 20;  // Of ratios that are only compared.
inline constexpr uint32_t liquidation_fee_ppm = 10'000;

// Both take a positive `divisor`.
inline Int128 divide_floor(Int128 value, Int128 divisor) { return value / divisor - (value % divisor < 0 ? 1 : 0); }
inline Int128 divide_ceiling(Int128 value, Int128 divisor) { return -divide_floor(-value, divisor); }

inline int64_t get_sign(Side side) { return side == Side::buy ? 1 : -1; }
inline Side get_opposite(Side side) { return side == Side::buy ? Side::sell : Side::buy; }
inline size_t get_index(Side side) { return static_cast<size_t>(side); }

// A margin group: one isolated market, or none for the cross positions.
using Group = std::optional<MarketId>;

struct Position {
  int64_t size = 0;
  int64_t cost = 0;  // With the sign of `size`.
  Int128 funding_index = 0;
  std::array<int64_t, 2> open_sizes{};  // By side, without reduce-only orders.
  int64_t isolated_margin = 0;
  std::optional<int64_t> review_level{};
  uint16_t leverage = 0;  // Zero for the highest.
  bool is_isolated = false;
  bool is_liquidating = false;  // For an isolated position.

  bool has_settings() const { return leverage != 0 || is_isolated; }
  Group get_group(MarketId market) const { return is_isolated ? Group(market) : std::nullopt; }
  Side get_side() const { return size > 0 ? Side::buy : Side::sell; }
  int64_t get_closable_size(Side side) const { return std::max<int64_t>(-get_sign(side) * size, 0); }
};

struct Margin {
  Int128 equity = 0;
  Int128 initial = 0;
  Int128 maintenance = 0;
  Int128 reserve = 0;  // What a bankruptcy, a settlement or the end of a pause may take.
  Int128 held = 0;     // The notional of the positions without a fresh mark.

  bool is_under_water() const { return equity < maintenance; }
  bool needs_backstop() const { return 3 * equity < 2 * maintenance; }
  void add_share(const Margin& share, int sign);
  // Whether a fill may take an account from this margin to `after`.
  bool allows_change(const Margin& after) const;
};

// The deficits of the bankrupt positions on one side of a market.
struct Deficit {
  Int128 total = 0;
  Int128 max_per_lot = 0;
  bool operator==(const Deficit&) const = default;

  void add_position(int64_t size, Int128 per_lot) {
    *this = {total + per_lot * std::abs(size), std::max(max_per_lot, per_lot)};
  }
};

struct MarketRisk {
  MarketParameters parameters;
  int64_t mark = 0;
  uint64_t mark_time_ms = 0;
  Int128 funding_index = 0;  // What one long lot has paid, in 10^-9 micro-USD.
  MarketState state = MarketState::trading;
  bool awaits_report = false;  // Since the end of a pause.
  bool reserves_profit = false;
  bool holds_notional = false;
  int64_t announced_price = 0;        // Of a settlement that waits.
  bool isolates_losses = false;       // From version 3, no fill moves a loss to another position.
  std::array<Deficit, 2> deficits{};  // Of the longs, then the shorts.
  // The lowest and highest replaced mark of each of the last two days with a report.
  std::array<std::optional<std::pair<int64_t, int64_t>>, 2> daily_marks{};
  std::deque<std::pair<Height, int64_t>> replaced_marks{};  // Recent ones, each with the height that replaced it.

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
  Int128 compute_initial_margin(int64_t size, uint16_t leverage) const;
  uint16_t get_max_leverage() const { return bps_scale / parameters.tiers.front().initial_margin_bps; }
  Int128 compute_deficit_reserve(int64_t size) const {
    const Deficit& deficit = deficits[size > 0 ? 1 : 0];
    return std::min(deficit.total, deficit.max_per_lot * std::abs(size));
  }
  Int128 compute_daily_gain(int64_t size) const;
  // Since entry, net of unsettled funding.
  Int128 compute_net_profit(const Position& position) const;
  // The part that is also a loss since entry, the rest, and all of it for a paused market. Then the older loss since
  // entry.
  std::array<Int128, 4> compute_recent_loss(const Position& position) const;
  // `position` as a margin group of its own, without its orders.
  Margin compute_own_margin(const Position& position) const;
  // What `position` adds to its account's cross margin, cash aside.
  Margin compute_share(const Position& position) const;
};

// One account's cross margin with its position in one market: all that a fill depends on.
struct Exposure {
  Margin margin;
  Position position;

  Margin get_group_margin(const MarketRisk& market) const {
    return position.is_isolated ? market.compute_own_margin(position) : margin;
  }
  void add_open_size(const MarketRisk& market, Side side, int64_t size);
};

// One side of a trade, computed but not yet applied.
struct PlannedFill {
  Exposure exposure;
  FillEvent fill{};
  Int128 exact_funding = 0;  // What the fill settles, in 10^-9 micro-USD.
  int64_t cash_change = 0;   // Of the cross balance.
  bool is_allowed = false;   // Whether an order has the margin for it.
};

// Completes the fields of `terms`. `released_size` is the open size that the fill ends.
PlannedFill plan_fill(const MarketRisk& market, const Exposure& before, const FillEvent& terms,
                      int64_t released_size = 0);

}  // namespace tuvalo::audit
