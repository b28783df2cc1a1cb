#include "gateway/observed_candles.hpp"

namespace tuvalo::gateway {

std::optional<CandleSeries> fetch_candles(Upstream& observer, protocol::MarketId market, uint64_t interval_ms,
                                          const Page& page) {
  if (page.get_end_index() > api::max_candle_count) return std::nullopt;
  const ApiResult<json::value> reply = observer.fetch_json(fmt::format(
      "/v1/explorer/candles?market={}&interval_ms={}&count={}&to_ms={}{}", market, interval_ms, page.get_end_index(),
      page.end_time_ms, page.has_start ? fmt::format("&from_ms={}", page.start_time_ms) : ""));
  if (!reply) return std::nullopt;
  try {
    CandleSeries series{.interval_ms = interval_ms,
                        .first_time_ms = reply->at("first_time_ms").to_number<uint64_t>(),
                        .last_time_ms = reply->at("indexed_time_ms").to_number<uint64_t>()};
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

}  // namespace tuvalo::gateway
