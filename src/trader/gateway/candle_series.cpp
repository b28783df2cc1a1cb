#include "gateway/candle_series.hpp"

namespace tuvalo::gateway {

bool CandleSeries::is_complete_from(uint64_t start_time_ms) const {
  if (first_time_ms > last_time_ms) return false;
  return first_time_ms == 0 || get_open_time_ms(first_time_ms - 1, interval_ms) < start_time_ms;
}

std::span<const Candle> CandleSeries::get_complete_candles() const {
  return {std::ranges::lower_bound(candles, first_time_ms, {}, &Candle::time_ms), candles.end()};
}

CandleSeries CandleSeries::join_earlier(const CandleSeries& earlier) const {
  if (earlier.first_time_ms >= first_time_ms || earlier.last_time_ms < first_time_ms) return *this;
  CandleSeries joined{interval_ms, earlier.first_time_ms, last_time_ms};
  std::ranges::copy_if(earlier.candles, std::back_inserter(joined.candles),
                       [&](const Candle& candle) { return candle.time_ms < first_time_ms; });
  for (const Candle& candle : candles) api::merge_candle(joined.candles, candle, interval_ms);
  return joined;
}

bool CandleSeries::is_after(const std::vector<Candle>& earlier_candles, uint64_t required_time_ms) const {
  return earlier_candles.empty() ||
         earlier_candles.back().time_ms + interval_ms <= std::min(first_time_ms, required_time_ms);
}

ApiResult<std::vector<Candle>> CandleSeries::select_page(const Page& page, uint64_t required_time_ms) const {
  const std::span<const Candle> complete = get_complete_candles();
  std::vector<Candle> selected = page.select<Candle>(complete.begin(), complete.end(), [&](const Candle& candle) {
    return candle.time_ms >= page.start_time_ms && candle.time_ms <= page.end_time_ms ? &candle : nullptr;
  });
  const bool is_full = page.has_start && !selected.empty() && selected.size() == page.row_count;
  const uint64_t last_open_time_ms =
      is_full ? selected.back().time_ms : get_open_time_ms(std::min(page.end_time_ms, required_time_ms), interval_ms);
  if (last_time_ms < std::min(required_time_ms, last_open_time_ms + interval_ms)) {
    return make_api_error(ErrorCode::unavailable,
                          "The prices after time {} are unknown: the chain is stalled, or no node has sent its blocks "
                          "to the gateway yet. Send the request again, or use an earlier endTime.",
                          last_time_ms);
  }
  if (is_complete_from(page.start_time_ms) || (!page.has_start && !selected.empty())) return selected;
  return make_api_error(ErrorCode::outcome_unknown,
                        "The gateway has no candles or 24-hour ticker with prices from before time {}, and no observer "
                        "at observer_url has supplied them. Set observer_url, or use a later startTime, a shorter "
                        "interval or ticker/price.",
                        first_time_ms);
}

Page make_ticker_page(uint64_t now_ms) {
  return {.start_time_ms = now_ms - std::min(now_ms, api::day_ms),
          .end_time_ms = UINT64_MAX,
          .row_count = api::day_ms / ticker_interval_ms + 2,  // A block's time can be ahead of `now_ms`.
          .has_start = true};
}

}  // namespace tuvalo::gateway
