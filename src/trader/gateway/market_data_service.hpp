// Records the markets that the account's client reads, and publishes the market streams.
#pragma once

#include "gateway/funding_backfill.hpp"
#include "gateway/journal.hpp"
#include "gateway/market_history.hpp"
#include "gateway/market_topic.hpp"
#include "gateway/price_history.hpp"
#include "gateway/stream_hub.hpp"
#include "gateway/upstream.hpp"

namespace tuvalo::gateway {

// Apart from start() and set_observer(), use it on `loop` only.
class MarketDataService {
 public:
  MarketDataService(JournalEnvironment disk, TaskRunner& loop, const Clock& clock, StreamHub& streams);

  [[nodiscard]] Result<> start(const storage::Path& journal_directory);
  // Reads the missing funding rates from the first of `node_urls` that answers. `runner` blocks meanwhile.
  void start_backfill(TaskRunner& runner, const std::vector<std::string>& node_urls);
  // Call it before start(). Streams then include the part of a candle that the gateway did not sample.
  void set_observer(Upstream& observer) { observer_ = &observer; }
  void on_markets(const MarketsPtr& markets);

  const MarketHistory& get_history() const { return history_; }
  // The history has every funding rate from this time on.
  uint64_t get_first_funding_time_ms() const;
  const PriceHistory& get_price_history() const { return price_history_; }

 private:
  struct ObserverRead {
    bool has_ended = false;
    uint64_t retry_time_ms = 0;
  };

  // Returns false until the observer has been asked for the prices from before `sampling_start_time_ms_`.
  bool request_earlier_candles(protocol::MarketId market, uint64_t now_ms);
  void continue_backfill(TaskRunner& runner);
  void publish_topic(const std::string& name, const Markets& markets, uint64_t now_ms);
  std::optional<json::object> describe_event(const MarketTopic& topic, const Market& market, uint64_t now_ms) const;

  TaskRunner& loop_;
  const Clock& clock_;
  StreamHub& streams_;
  Journal journal_;
  MarketHistory history_;
  PriceHistory price_history_;
  MarketsPtr previous_markets_;
  uint64_t previous_time_ms_ = 0;
  uint64_t backfilled_time_ms_ = UINT64_MAX;  // FundingBackfill::get_first_known_time_ms()
  uint64_t sampled_time_ms_ = 0;              // No whole hour since it has passed without a sample.
  Upstream* observer_ = nullptr;
  uint64_t sampling_start_time_ms_ = 0;  // The samples since it have no gap.
  std::map<protocol::MarketId, ObserverRead> observer_reads_;
  std::map<protocol::MarketId, uint64_t> published_times_ms_;  // Of the last mark that the candle streams have had.
  // Used on the backfill's runner.
  std::optional<FundingBackfill> backfill_;
  std::deque<api::ApiClient> backfill_nodes_;
};

}  // namespace tuvalo::gateway
