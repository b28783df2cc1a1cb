#include "gateway/observed_candles.hpp"

namespace tuvalo::gateway {

std::optional<ObservedCandles> fetch_candles(Upstream& observer, protocol::MarketId market, uint64_t interval_ms,
                                             const Page& page, uint64_t now_ms) {
  if (page.get_end_index() > api::max_candle_count) return std::nullopt;
  const ApiResult<json::value> reply = observer.fetch_json(
      fmt::format("/v1/explorer/candles?market={}&interval_ms={}&count={}&to_ms={}{}", market, interval_ms,
                  page.get_end_index(), std::min(page.end_time_ms, now_ms),
                  page.has_start ? fmt::format("&from_ms={}", std::min(page.start_time_ms, now_ms + 1)) : ""));
  if (!reply) return std::nullopt;
  try {
    ObservedCandles observed{interval_ms, reply->at("indexed_time_ms").to_number<uint64_t>(),
                             reply->at("first_height") == 1};
    for (const json::value& row : reply->at("candles").as_array()) {
      const auto get_price = [&](const char* name) { return protocol::Price(row.at(name).to_number<int64_t>()); };
      observed.candles.push_back({row.at("time_ms").to_number<uint64_t>(), get_price("open_ticks"),
                                  get_price("high_ticks"), get_price("low_ticks"), get_price("close_ticks")});
    }
    return observed;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

}  // namespace tuvalo::gateway
