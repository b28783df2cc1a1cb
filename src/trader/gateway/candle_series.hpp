// A market's candles, with the range of block times that they include. Only a candle that has every price of its
// interval, up to a recent block, leaves this module.
#pragma once

#include "api/candle.hpp"
#include "gateway/paging.hpp"

namespace tuvalo::gateway {

using api::Candle;
using api::get_open_time_ms;

// Of the candles from which a ticker of 24 hours is computed.
inline constexpr uint64_t ticker_interval_ms = 5 * api::minute_ms;

struct CandleSeries {
  uint64_t interval_ms = 0;
  // `candles` include every block with a time from `first_time_ms` on, up to a block with the time `last_time_ms`.
  uint64_t first_time_ms = UINT64_MAX;
  uint64_t last_time_ms = 0;
  std::vector<Candle> candles{};  // Ascending. An interval without a price has no candle.

  // Whether no candle that opens from `start_time_ms` on lacks earlier prices.
  bool is_complete_from(uint64_t start_time_ms) const;
  // Those that lack no earlier price.
  std::span<const Candle> get_complete_candles() const;
  // Adds the earlier prices of `earlier`, unless there are blocks between the two series. `earlier` is unverified,
  // so it gives no price of a candle that opens within this series, and no close of one that this series has.
  CandleSeries join_earlier(const CandleSeries& earlier) const;
  // Whether `earlier_candles` all end before this series starts, and by `required_time_ms`.
  bool is_after(const std::vector<Candle>& earlier_candles, uint64_t required_time_ms) const;
  // Fails if a candle of the page may lack a price up to the block time `required_time_ms`. A page without a start has
  // the newest complete candles.
  [[nodiscard]] ApiResult<std::vector<Candle>> select_page(const Page& page, uint64_t required_time_ms) const;
};

// The candles of the 24 hours before `now_ms`.
Page make_ticker_page(uint64_t now_ms);

}  // namespace tuvalo::gateway
