#include "gateway/candle_streams.hpp"

#include "gateway/observed_candles.hpp"
#include "gateway/views.hpp"

namespace tuvalo::gateway {
namespace {

constexpr uint64_t observer_retry_delay_ms = 1'000;
constexpr uint64_t ticker_period_ms = 1'000;
// Behind the newest mark. An event has the current time, so it must not present an older price.
constexpr uint64_t max_history_lag_ms = 3'000;

}  // namespace

void CandleStreams::publish_events(const Markets& markets, uint64_t now_ms) {
  auto previous_streams = std::exchange(streams_, {});
  for (const std::string& name : hub_.list_market_topics()) {
    const MarketTopic topic = *parse_market_topic(name);
    for (const Market& market : markets.get_all()) {
      if (!topic.needs_candles() || !topic.includes_symbol(market.parameters.name)) continue;
      StreamPtr& stream = streams_[{name, market.id}] = previous_streams[{name, market.id}];
      if (history_.get_last_time_ms() + max_history_lag_ms < market.status.oracle_time_ms) continue;
      if (!stream) stream = std::make_shared<Stream>();
      topic.kind == MarketTopic::Kind::ticker ? publish_ticker(name, stream, market, now_ms)
                                              : publish_candles(name, topic, stream, market, now_ms);
    }
  }
}

// Asks the observer for `page` if earlier prices are missing. A later call has them.
CandleSeries CandleStreams::read_series(const StreamPtr& stream, protocol::MarketId market, uint64_t interval_ms,
                                        const Page& page, uint64_t now_ms) {
  CandleSeries series = history_.get_series(market, interval_ms, page.start_time_ms).join_earlier(stream->observed);
  if (observer_ == nullptr || series.is_complete_from(page.start_time_ms) || now_ms < stream->retry_time_ms)
    return series;
  const ApiResult<> posted = observer_->post_task([=, this] {
    loop_.post([=, observed = fetch_candles(*observer_, market, interval_ms, page)] {
      stream->observed = observed.value_or(CandleSeries());
      stream->retry_time_ms = now_ms + observer_retry_delay_ms;
    });
  });
  if (posted) stream->retry_time_ms = UINT64_MAX;
  return series;
}

void CandleStreams::publish_ticker(const std::string& name, const StreamPtr& stream, const Market& market,
                                   uint64_t now_ms) {
  if (market.status.is_mark_stale || now_ms / ticker_period_ms == stream->event_time_ms / ticker_period_ms) return;
  const Page page = make_ticker_page(now_ms);
  const CandleSeries series = read_series(stream, market.id, ticker_interval_ms, page, now_ms);
  const ApiResult<std::vector<Candle>> candles = series.select_page(page, series.last_time_ms);
  if (!candles || candles->empty()) return;
  stream->event_time_ms = now_ms;
  hub_.publish(name, describe_ticker_event(*candles, series.last_time_ms, market, now_ms));
}

void CandleStreams::publish_candles(const std::string& name, const MarketTopic& topic, const StreamPtr& stream,
                                    const Market& market, uint64_t now_ms) {
  const uint64_t interval_ms = *parse_interval_ms(topic.interval);
  if (stream->open_time_ms == 0) stream->open_time_ms = get_open_time_ms(history_.get_last_time_ms(), interval_ms);
  const Page page{.start_time_ms = stream->open_time_ms,
                  .end_time_ms = UINT64_MAX,
                  .row_count = api::max_candle_count,
                  .has_start = true};
  const CandleSeries series = read_series(stream, market.id, interval_ms, page, now_ms);
  for (const Candle& candle : series.get_complete_candles()) {
    const bool is_closed = candle.time_ms + interval_ms <= series.last_time_ms;
    if (candle.time_ms < stream->open_time_ms || (!is_closed && market.status.is_mark_stale)) continue;
    stream->open_time_ms = candle.time_ms + (is_closed ? interval_ms : 0);
    json::object event = describe_candle_event(candle, topic.interval, is_closed, market, now_ms);
    if (topic.kind == MarketTopic::Kind::candle) event["e"] = "kline";
    hub_.publish(name, event);
  }
}

}  // namespace tuvalo::gateway
