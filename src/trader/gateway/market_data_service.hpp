// Records the markets' prices and funding rates, and publishes the market streams.
#pragma once

#include "gateway/candle_streams.hpp"
#include "gateway/funding_backfill.hpp"
#include "gateway/journal.hpp"
#include "gateway/market_history.hpp"
#include "gateway/market_topic.hpp"
#include "gateway/price_follower.hpp"
#include "gateway/price_history.hpp"
#include "gateway/stream_hub.hpp"
#include "gateway/upstream.hpp"

namespace tuvalo::gateway {

// Apart from start() and set_observer(), use it on `loop` only.
class MarketDataService {
 public:
  MarketDataService(JournalEnvironment disk, TaskRunner& loop, const Clock& clock, StreamHub& streams);

  [[nodiscard]] Result<> start(const storage::Path& journal_directory);
  // Reads the missing funding rates from the nodes in turn, until it has all. `runner` blocks meanwhile.
  void start_backfill(TaskRunner& runner, const std::vector<std::string>& node_urls);
  // Replaces the nodes of the backfill and the follower, which must both have been set.
  void set_node_urls(const std::vector<std::string>& node_urls);
  // Call it before start().
  void set_observer(Upstream& observer) { candle_streams_.set_observer(observer); }
  // `follower` blocks `runner`. It sends its first request once a request or a stream needs a candle.
  void set_follower(TaskRunner& runner, PriceFollower follower);
  // `head_height` is the client's.
  void on_markets(const MarketsPtr& markets, protocol::Height head_height);
  // Runs `task` once the history has a block with a time from `time_ms` on, or after a timeout.
  void wait_for_block(uint64_t time_ms, Task task);

  const MarketHistory& get_history() const { return history_; }
  // The history has every funding rate from this time on.
  uint64_t get_first_funding_time_ms() const;
  const PriceHistory& get_price_history() const { return price_history_; }

 private:
  struct BlockWaiter {
    uint64_t time_ms = 0;
    Task task;
  };

  void start_following();
  void read_blocks();
  void on_blocks(const std::optional<BlocksIndexed>& blocks);
  void add_record(const MarketHistory::Record& record);
  void continue_backfill();
  void publish_topic(const std::string& name, const Markets& markets, uint64_t now_ms);
  std::optional<json::object> describe_event(const MarketTopic& topic, const Market& market, uint64_t now_ms) const;

  TaskRunner& loop_;
  const Clock& clock_;
  StreamHub& streams_;
  Journal journal_;
  MarketHistory history_;
  CandleStreams candle_streams_{history_, loop_, streams_};
  PriceHistory price_history_;
  MarketsPtr previous_markets_;
  uint64_t previous_time_ms_ = 0;
  uint64_t backfilled_time_ms_ = UINT64_MAX;  // FundingBackfill::get_first_known_time_ms()
  uint64_t sampled_time_ms_ = 0;              // No whole hour since it has passed without a sample.
  protocol::Height head_height_;
  bool is_following_ = false;
  std::map<uint64_t, BlockWaiter> block_waiters_;
  uint64_t next_waiter_id_ = 0;
  TaskRunner* follower_runner_ = nullptr;
  std::optional<PriceFollower> follower_;  // Used on `follower_runner_`.
  TaskRunner* backfill_runner_ = nullptr;
  // Used on `backfill_runner_`.
  std::vector<std::string> backfill_urls_;
  Duration backfill_retry_delay_{};
  std::optional<FundingBackfill> backfill_;
  std::deque<api::ApiClient> backfill_nodes_;  // Those that this round has yet to ask.
};

}  // namespace tuvalo::gateway
