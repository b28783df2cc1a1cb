#include "gateway/market_data_service.hpp"

#include <spdlog/spdlog.h>

#include "gateway/views.hpp"

namespace tuvalo::gateway {

// An hour takes up to 30 requests, so this bounds the load on the node.
constexpr Duration backfill_interval = 250ms;
// A node that is down or lags can have the missing hours later.
constexpr Duration min_round_delay = 2s;
constexpr Duration max_round_delay = 3600s;
constexpr Duration follow_interval = 250ms;
constexpr Duration block_wait_timeout = 3s;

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
  backfill_urls_ = node_urls;
  backfill_runner_ = &runner;
  runner.post([this] { continue_backfill(); });
}

void MarketDataService::set_node_urls(const std::vector<std::string>& node_urls) {
  backfill_runner_->post([this, node_urls] { backfill_urls_ = node_urls; });
  follower_runner_->post([this, node_urls] { follower_->set_nodes(create_clients(node_urls)); });
}

void MarketDataService::continue_backfill() {
  if (backfill_nodes_.empty()) backfill_nodes_ = create_clients(backfill_urls_);
  if (backfill_->is_done()) return;
  bool is_node_done = true;
  if (Result<std::vector<FundingRate>> hour = backfill_->read_next_hour(backfill_nodes_.front())) {
    loop_.post([this, rates = std::move(*hour), first_time_ms = backfill_->get_first_known_time_ms()] {
      backfilled_time_ms_ = first_time_ms;
      for (const FundingRate& rate : rates) add_record(rate);
    });
    is_node_done = backfill_->is_done();
  } else {
    spdlog::warn("cannot read funding rates from {}: {}", backfill_nodes_.front().get_url(), hour.error().message);
  }
  Duration delay = backfill_interval;
  if (is_node_done) {
    backfill_nodes_.pop_front();
    backfill_->restore_unavailable_hours();
  }
  if (backfill_nodes_.empty())
    delay = backfill_retry_delay_ = std::clamp(2 * backfill_retry_delay_, min_round_delay, max_round_delay);
  backfill_runner_->post_after(delay, [this] { continue_backfill(); });
}

uint64_t MarketDataService::get_first_funding_time_ms() const {
  constexpr uint64_t retention_ms = (MarketHistory::max_hour_count - 1) * protocol::funding_interval_ms;
  const MarketHistory::FundingRates& rates = history_.get_funding_rates();
  const uint64_t oldest_time_ms = rates.empty() ? 0 : rates.begin()->second.time_ms;
  const bool may_have_evicted = !rates.empty() && rates.rbegin()->second.time_ms - oldest_time_ms >= retention_ms;
  return std::max({backfilled_time_ms_, sampled_time_ms_, may_have_evicted ? oldest_time_ms : 0});
}

void MarketDataService::on_markets(const MarketsPtr& markets, protocol::Height head_height) {
  constexpr uint64_t hour_ms = protocol::funding_interval_ms;
  const uint64_t now_ms = clock_.get_wall_time_ms();
  if (previous_markets_ && now_ms / hour_ms > previous_time_ms_ / hour_ms + 1)
    sampled_time_ms_ = now_ms - now_ms % hour_ms;
  head_height_ = head_height;
  price_history_.add_prices(*markets);
  for (const Market& market : markets->get_all()) {
    if (const std::optional<FundingRate> rate = history_.find_new_funding_rate(market, now_ms)) add_record(*rate);
  }
  journal_.start_sync([] {});
  for (const std::string& name : streams_.list_market_topics()) publish_topic(name, *markets, now_ms);
  previous_markets_ = markets;
  previous_time_ms_ = now_ms;
}

void MarketDataService::add_record(const MarketHistory::Record& record) {
  history_.apply(record);
  journal_.append(encode(record));
}

void MarketDataService::set_follower(TaskRunner& runner, PriceFollower follower) {
  follower_runner_ = &runner;
  follower_.emplace(std::move(follower));
}

void MarketDataService::wait_for_block(uint64_t time_ms, Task task) {
  start_following();
  if (history_.get_last_time_ms() >= time_ms) return task();
  const uint64_t id = next_waiter_id_++;
  block_waiters_.emplace(id, BlockWaiter{time_ms, std::move(task)});
  loop_.post_after(block_wait_timeout, [this, id] {
    if (const auto waiter = block_waiters_.extract(id)) waiter.mapped().task();
  });
}

void MarketDataService::start_following() {
  if (follower_ && previous_markets_ && !std::exchange(is_following_, true)) read_blocks();
}

void MarketDataService::read_blocks() {
  follower_runner_->post([this, last_height = history_.get_last_height(), head_height = head_height_] {
    loop_.post([this, blocks = follower_->read_blocks(last_height, head_height)] { on_blocks(blocks); });
  });
}

void MarketDataService::on_blocks(const std::optional<BlocksIndexed>& blocks) {
  const bool is_catching_up = blocks && blocks->last_height < head_height_;
  loop_.post_after(is_catching_up ? Duration::zero() : follow_interval, [this] { read_blocks(); });
  if (!blocks) return;
  add_record(*blocks);
  candle_streams_.publish_events(*previous_markets_, clock_.get_wall_time_ms());
  for (auto next = block_waiters_.begin(); next != block_waiters_.end();) {
    const auto current = next++;
    if (current->second.time_ms <= blocks->last_time_ms) block_waiters_.extract(current).mapped().task();
  }
}

void MarketDataService::publish_topic(const std::string& name, const Markets& markets, uint64_t now_ms) {
  const MarketTopic topic = *parse_market_topic(name);
  if (topic.needs_candles()) return start_following();
  if (topic.kind == MarketTopic::Kind::trade || topic.needs_book()) return;
  const uint64_t period_ms = 1'000 * topic.period_s;
  if (topic.kind == MarketTopic::Kind::mark_price && now_ms / period_ms == previous_time_ms_ / period_ms) return;
  json::array events;
  for (const Market& market : markets.get_all()) {
    if (!topic.includes_symbol(market.parameters.name)) continue;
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
  return describe_mark_price_event(market, now_ms);
}

}  // namespace tuvalo::gateway
