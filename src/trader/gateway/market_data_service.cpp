#include "gateway/market_data_service.hpp"

#include <spdlog/spdlog.h>

#include "gateway/observed_candles.hpp"

namespace tuvalo::gateway {

constexpr Duration backfill_timeout = 2s;
// An hour takes up to 30 requests, so this bounds the load on the node.
constexpr Duration backfill_interval = 250ms;
constexpr uint64_t max_sample_gap_ms = 3'000;
constexpr uint64_t observer_retry_delay_ms = 1'000;

MarketDataService::MarketDataService(JournalEnvironment disk, TaskRunner& loop, const Clock& clock, StreamHub& streams)
    : loop_(loop),
      clock_(clock),
      streams_(streams),
      journal_(
          disk, loop, [](const Error& error) { spdlog::warn("cannot store the market history: {}", error.message); },
          LossPolicy::skip) {}

Result<> MarketDataService::start(const storage::Path& journal_directory) {
  TUVALO_TRY(journal_.open(journal_directory, history_));
  loop_.post([this] { journal_.compact(); });
  return {};
}

void MarketDataService::start_backfill(TaskRunner& runner, const std::vector<std::string>& node_urls) {
  constexpr uint64_t hour_ms = protocol::funding_interval_ms;
  const uint64_t current_hour = clock_.get_wall_time_ms() / hour_ms;
  std::set<uint64_t> missing_times_ms;
  for (uint64_t age = 0; age < MarketHistory::max_hour_count; ++age)
    missing_times_ms.insert((current_hour - age) * hour_ms);
  for (const auto& [key, rate] : history_.get_funding_rates()) missing_times_ms.erase(rate.time_ms);
  backfill_.emplace(std::move(missing_times_ms), (current_hour - MarketHistory::max_hour_count + 1) * hour_ms);
  backfilled_time_ms_ = backfill_->get_first_known_time_ms();
  for (const std::string& url : node_urls) backfill_nodes_.emplace_back(url, backfill_timeout);
  runner.post([this, &runner] { continue_backfill(runner); });
}

void MarketDataService::continue_backfill(TaskRunner& runner) {
  if (backfill_->is_done() && !backfill_nodes_.empty()) {
    backfill_nodes_.pop_front();
    backfill_->restore_unavailable_hours();
  }
  if (backfill_->is_done() || backfill_nodes_.empty()) return;
  if (Result<std::vector<FundingRate>> hour = backfill_->read_next_hour(backfill_nodes_.front())) {
    loop_.post([this, rates = std::move(*hour), first_time_ms = backfill_->get_first_known_time_ms()] {
      backfilled_time_ms_ = first_time_ms;
      for (const MarketHistory::Record record : rates) {
        history_.apply(record);
        journal_.append(encode(record));
      }
    });
  } else {
    spdlog::warn("cannot read funding rates from {}: {}", backfill_nodes_.front().get_url(), hour.error().message);
    backfill_nodes_.pop_front();
  }
  runner.post_after(backfill_interval, [this, &runner] { continue_backfill(runner); });
}

uint64_t MarketDataService::get_first_funding_time_ms() const {
  constexpr uint64_t retention_ms = (MarketHistory::max_hour_count - 1) * protocol::funding_interval_ms;
  const MarketHistory::FundingRates& rates = history_.get_funding_rates();
  const uint64_t oldest_time_ms = rates.empty() ? 0 : rates.begin()->second.time_ms;
  const bool may_have_evicted = !rates.empty() && rates.rbegin()->second.time_ms - oldest_time_ms >= retention_ms;
  return std::max({backfilled_time_ms_, sampled_time_ms_, may_have_evicted ? oldest_time_ms : 0});
}

void MarketDataService::on_markets(const MarketsPtr& markets) {
  constexpr uint64_t hour_ms = protocol::funding_interval_ms;
  const uint64_t now_ms = clock_.get_wall_time_ms();
  if (previous_markets_ && now_ms / hour_ms > previous_time_ms_ / hour_ms + 1)
    sampled_time_ms_ = now_ms - now_ms % hour_ms;
  if (now_ms > previous_time_ms_ + max_sample_gap_ms) {
    sampling_start_time_ms_ = now_ms;
    observer_reads_.clear();
  }
  price_history_.add_prices(*markets);
  for (const Market& market : markets->get_all()) {
    for (const MarketHistory::Record& record : history_.add_sample(market, now_ms)) journal_.append(encode(record));
  }
  journal_.start_sync([] {});
  for (const std::string& name : streams_.list_market_topics()) publish_topic(name, *markets, now_ms);
  for (const Market& market : markets->get_all()) {
    const auto read = observer_reads_.find(market.id);
    if (read == observer_reads_.end() || read->second.has_ended)
      published_times_ms_[market.id] = market.status.oracle_time_ms;
  }
  previous_markets_ = markets;
  previous_time_ms_ = now_ms;
}

bool MarketDataService::request_earlier_candles(protocol::MarketId market, uint64_t now_ms) {
  if (observer_ == nullptr) return true;
  ObserverRead& read = observer_reads_[market];
  if (now_ms < read.retry_time_ms) return read.has_ended;
  const ApiResult<> posted = observer_->post_task([this, market, now_ms, start_time_ms = sampling_start_time_ms_] {
    // They cover a ticker's window, and the current candle of every interval.
    const auto fetch = [&](uint64_t interval_ms, uint64_t duration_ms) {
      const Page page{.end_time_ms = now_ms, .row_count = duration_ms / interval_ms + 1};
      return fetch_candles(*observer_, market, interval_ms, page, now_ms);
    };
    loop_.post([=, this, minutes = fetch(api::minute_ms, api::day_ms), hours = fetch(api::hour_ms, api::week_ms)] {
      if (start_time_ms != sampling_start_time_ms_) return;
      const bool has_candles = minutes && hours;
      if (has_candles) {
        history_.add_observed_candles(market, *minutes);
        history_.add_observed_candles(market, *hours);
      }
      const bool is_complete = has_candles && minutes->indexed_time_ms >= start_time_ms;
      observer_reads_[market] = {true, is_complete ? UINT64_MAX : clock_.get_wall_time_ms() + observer_retry_delay_ms};
    });
  });
  if (posted) read.retry_time_ms = UINT64_MAX;
  return read.has_ended;
}

void MarketDataService::publish_topic(const std::string& name, const Markets& markets, uint64_t now_ms) {
  const MarketTopic topic = *parse_market_topic(name);
  if (topic.kind == MarketTopic::Kind::trade || topic.needs_book()) return;
  const uint64_t period_ms = 1'000 * topic.period_s;
  const bool is_periodic = topic.kind == MarketTopic::Kind::mark_price || topic.kind == MarketTopic::Kind::ticker;
  if (is_periodic && now_ms / period_ms == previous_time_ms_ / period_ms) return;
  json::array events;
  for (const Market& market : markets.get_all()) {
    if (!topic.symbol.empty() && !is_equal_ignoring_case(topic.symbol, market.parameters.name)) continue;
    const bool needs_candles =
        topic.kind != MarketTopic::Kind::mark_price && topic.kind != MarketTopic::Kind::contract_info;
    if (needs_candles && !request_earlier_candles(market.id, now_ms)) continue;
    if (std::optional<json::object> event = describe_event(topic, market, now_ms)) events.push_back(std::move(*event));
  }
  if (topic.kind == MarketTopic::Kind::mark_price && topic.symbol.empty() && !events.empty()) {
    return streams_.publish(name, std::move(events));
  }
  for (const json::value& event : events) streams_.publish(name, event);
}

std::optional<json::object> MarketDataService::describe_event(const MarketTopic& topic, const Market& market,
                                                              uint64_t now_ms) const {
  if (topic.kind == MarketTopic::Kind::contract_info) {
    const bool is_changed =
        previous_markets_ && (!previous_markets_->has_market(market.id) ||
                              previous_markets_->get_market(market.id).status.state != market.status.state);
    return is_changed ? std::optional(describe_contract_event(market, now_ms)) : std::nullopt;
  }
  // An event has the current time, so it would present a stale price as a fresh one.
  if (market.status.is_mark_stale || market.status.oracle_price.value == 0) return std::nullopt;
  if (topic.kind == MarketTopic::Kind::mark_price) return describe_mark_price_event(market, now_ms);
  if (topic.kind == MarketTopic::Kind::ticker)
    return describe_ticker_event(history_.list_candles(market.id, ticker_interval_ms, now_ms - api::day_ms), market,
                                 now_ms);
  const uint64_t interval_ms = *parse_interval_ms(topic.interval);
  const auto published = published_times_ms_.find(market.id);
  const uint64_t time_ms = published != published_times_ms_.end() ? published->second : market.status.oracle_time_ms;
  const std::vector<Candle> candles =
      history_.list_candles(market.id, interval_ms, get_open_time_ms(time_ms, interval_ms));
  if (candles.empty()) return std::nullopt;
  // The first sample of a candle closes the one before it, however long ago that was.
  const bool is_closed = candles.size() > 1;
  json::object event = describe_candle_event(candles.front(), topic.interval, is_closed, market, now_ms);
  if (topic.kind == MarketTopic::Kind::candle) event["e"] = "kline";
  return event;
}

}  // namespace tuvalo::gateway
