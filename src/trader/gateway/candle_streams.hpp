// Publishes the streams of candles and tickers. A stream has no event for a candle or a day that lacks a price.
#pragma once

#include "gateway/market_history.hpp"
#include "gateway/market_topic.hpp"
#include "gateway/stream_hub.hpp"
#include "gateway/upstream.hpp"

namespace tuvalo::gateway {

// Use it on `loop` only.
class CandleStreams {
 public:
  CandleStreams(const MarketHistory& history, TaskRunner& loop, StreamHub& hub)
      : history_(history), loop_(loop), hub_(hub) {}

  // The observer supplies the prices from before the history's first block.
  void set_observer(Upstream& observer) { observer_ = &observer; }
  // Call it after the history has grown.
  void publish_events(const Markets& markets, uint64_t now_ms);

 private:
  struct Stream {
    uint64_t open_time_ms = 0;   // Of the first candle that has had no closing event.
    uint64_t event_time_ms = 0;  // Of the last ticker.
    CandleSeries observed{};
    uint64_t retry_time_ms = 0;  // Of the next request to the observer.
  };
  using StreamPtr = std::shared_ptr<Stream>;

  CandleSeries read_series(const StreamPtr& stream, protocol::MarketId market, uint64_t interval_ms, const Page& page,
                           uint64_t now_ms);
  void publish_ticker(const std::string& name, const StreamPtr& stream, const Market& market, uint64_t now_ms);
  void publish_candles(const std::string& name, const MarketTopic& topic, const StreamPtr& stream, const Market& market,
                       uint64_t now_ms);

  const MarketHistory& history_;
  TaskRunner& loop_;
  StreamHub& hub_;
  Upstream* observer_ = nullptr;
  std::map<std::pair<std::string, protocol::MarketId>, StreamPtr> streams_;  // By topic and market.
};

}  // namespace tuvalo::gateway
