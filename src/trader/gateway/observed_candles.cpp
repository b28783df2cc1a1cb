#include "gateway/observed_candles.hpp"

namespace tuvalo::gateway {
namespace {

// `first_time_ms` is left at its default unless the observer has the chain's first block.
std::optional<CandleSeries> fetch_series(Upstream& observer, protocol::MarketId market, uint64_t interval_ms,
                                         const std::string& range) {
  const ApiResult<json::value> reply =
      observer.fetch_json(fmt::format("/v1/explorer/candles?market={}&interval_ms={}&{}", market, interval_ms, range));
  if (!reply) return std::nullopt;
  try {
    CandleSeries series{.interval_ms = interval_ms, .last_time_ms = reply->at("indexed_time_ms").to_number<uint64_t>()};
    if (reply->at("first_height") == 1) series.first_time_ms = 0;
    for (const json::value& row : reply->at("candles").as_array()) {
      const auto get_price = [&](const char* name) { return protocol::Price(row.at(name).to_number<int64_t>()); };
      api::merge_candle(series.candles,
                        {row.at("time_ms").to_number<uint64_t>(), get_price("open_ticks"), get_price("high_ticks"),
                         get_price("low_ticks"), get_price("close_ticks")},
                        interval_ms);
    }
    return series;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

}  // namespace

std::optional<CandleSeries> fetch_candles(Upstream& observer, protocol::MarketId market, uint64_t interval_ms,
                                          const Page& page) {
  if (page.get_end_index() > api::max_candle_count) return std::nullopt;
  const std::string range = fmt::format("count={}&to_ms={}{}", page.get_end_index(), page.end_time_ms,
                                        page.has_start ? fmt::format("&from_ms={}", page.start_time_ms) : "");
  std::optional<CandleSeries> series = fetch_series(observer, market, interval_ms, range);
  if (!series || series->first_time_ms == 0) return series;
  // This observer may be adding earlier blocks, so the page is read again after its oldest minute.
  const std::optional<CandleSeries> oldest = fetch_series(observer, market, api::minute_ms, "count=1&from_ms=0");
  if (!oldest || oldest->candles.empty()) return std::nullopt;
  series = fetch_series(observer, market, interval_ms, range);
  if (series) series->first_time_ms = oldest->candles.front().time_ms + api::minute_ms;
  return series;
}

}  // namespace tuvalo::gateway
