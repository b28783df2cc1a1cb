// The first, highest, lowest and last oracle price of a market in an interval.
#pragma once

#include "protocol/public_result.hpp"

namespace tuvalo::api {

inline constexpr uint64_t minute_ms = 60'000;
inline constexpr uint64_t hour_ms = 60 * minute_ms;
inline constexpr uint64_t day_ms = 24 * hour_ms;
inline constexpr uint64_t week_ms = 7 * day_ms;
inline constexpr uint64_t max_candle_count = 1'500;

struct Candle {
  uint64_t time_ms = 0;  // When it opens.
  protocol::Price open;
  protocol::Price high;
  protocol::Price low;
  protocol::Price close;
  TUVALO_FIELDS(time_ms, open, high, low, close)
  bool operator==(const Candle&) const = default;
};

// The start of the candle that contains `time_ms`.
constexpr uint64_t get_open_time_ms(uint64_t time_ms, uint64_t interval_ms) {
  // Weeks start on Monday, and time 0 was a Thursday.
  const uint64_t offset_ms = interval_ms == week_ms ? 3 * day_ms : 0;
  return time_ms - std::min(time_ms, (time_ms % interval_ms + offset_ms) % interval_ms);
}

// The prices that a block adds to the candles. A settlement price is its market's last.
inline std::vector<protocol::OraclePrice> list_candle_prices(const protocol::PublicResult& result) {
  std::vector<protocol::OraclePrice> prices = result.oracle_prices;
  for (const protocol::SetMarketState& change : result.market_states) {
    if (change.state == protocol::MarketState::settled && change.settlement_price.value != 0)
      prices.push_back({change.market, change.settlement_price});
  }
  return prices;
}

inline Candle join_candles(const Candle& earlier, const Candle& later) {
  return {earlier.time_ms, earlier.open, std::max(earlier.high, later.high), std::min(earlier.low, later.low),
          later.close};
}

// Extends the last of `candles` with `part`, or appends it. Ignores a `part` that precedes the last candle.
template <class Candles>
void merge_candle(Candles& candles, Candle part, uint64_t interval_ms) {
  part.time_ms = get_open_time_ms(part.time_ms, interval_ms);
  if (candles.empty() || candles.back().time_ms < part.time_ms) return candles.push_back(part);
  if (Candle& last = candles.back(); last.time_ms == part.time_ms) last = join_candles(last, part);
}

}  // namespace tuvalo::api
