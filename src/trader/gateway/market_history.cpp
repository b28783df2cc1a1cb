#include "gateway/market_history.hpp"

namespace tuvalo::gateway {
namespace {

using api::day_ms;
using api::hour_ms;
using api::minute_ms;
using api::week_ms;

// A sample is one validator's word, and one with a time far ahead would hide all later samples.
constexpr uint64_t max_time_lead_ms = 2 * minute_ms;

}  // namespace

ApiResult<uint64_t> parse_interval_ms(std::string_view text) {
  return parse_choice<uint64_t>("interval", text,
                                {{"1m", minute_ms},
                                 {"3m", 3 * minute_ms},
                                 {"5m", 5 * minute_ms},
                                 {"15m", 15 * minute_ms},
                                 {"30m", 30 * minute_ms},
                                 {"1h", hour_ms},
                                 {"2h", 2 * hour_ms},
                                 {"4h", 4 * hour_ms},
                                 {"6h", 6 * hour_ms},
                                 {"8h", 8 * hour_ms},
                                 {"12h", 12 * hour_ms},
                                 {"1d", day_ms},
                                 {"3d", 3 * day_ms},
                                 {"1w", week_ms}},
                                std::equal_to());  // "1M" is a month.
}

std::vector<Candle> ObservedCandles::merge_samples(const std::vector<Candle>& sampled) const {
  std::map<uint64_t, Candle> candles_by_time;
  for (const Candle& candle : candles) candles_by_time.emplace(candle.time_ms, candle);
  for (const Candle& candle : sampled) {
    const auto [entry, is_new] = candles_by_time.emplace(candle.time_ms, candle);
    if (!is_new && candle.time_ms + interval_ms > indexed_time_ms) entry->second = join_candles(entry->second, candle);
  }
  std::vector<Candle> merged;
  merged.reserve(candles_by_time.size());
  for (const auto& [time_ms, candle] : candles_by_time) merged.push_back(candle);
  return merged;
}

void MarketHistory::add_observed_candles(protocol::MarketId market, const ObservedCandles& observed) {
  const bool has_minutes = observed.interval_ms == minute_ms;
  std::deque<Candle>& parts = has_minutes ? series_[market].minutes : series_[market].hours;
  if (parts.empty()) return;
  std::vector<Candle> merged = observed.merge_samples({parts.begin(), parts.end()});
  // A later candle would hide the next samples.
  std::erase_if(merged, [&](const Candle& candle) { return candle.time_ms > parts.back().time_ms; });
  const size_t candle_count = std::min(merged.size(), has_minutes ? max_minute_count : max_hour_count);
  parts.assign(merged.end() - static_cast<ptrdiff_t>(candle_count), merged.end());
}

std::vector<MarketHistory::Record> MarketHistory::add_sample(const Market& market, uint64_t now_ms) {
  const protocol::MarketStatus& status = market.status;
  const protocol::Price price = status.oracle_price;
  std::vector<Record> records;
  if (price.value == 0 || status.oracle_time_ms > now_ms + max_time_lead_ms) return records;
  const std::deque<Candle>& minutes = series_[market.id].minutes;
  const Candle previous = minutes.empty() ? Candle() : minutes.back();
  apply(CandleClosed{market.id, {status.oracle_time_ms, price, price, price, price}});
  if (minutes.back() != previous) records.emplace_back(CandleClosed{market.id, minutes.back()});

  const std::pair key(status.funding_time_ms, market.id);
  // An hour with a rate counts as complete, so the old rate of an inactive market is left to the backfill.
  const bool is_current = status.funding_time_ms != 0 && status.funding_time_ms / hour_ms == now_ms / hour_ms;
  if (!is_current || funding_rates_.contains(key)) return records;
  FundingRate rate{status.funding_time_ms, market.id, status.funding_rate_ppb};
  if (status.oracle_time_ms <= status.funding_time_ms + market.parameters.oracle_max_age_ms) rate.mark_price = price;
  apply(rate);
  records.emplace_back(rate);
  return records;
}

void MarketHistory::apply(const Record& record) {
  if (const auto* closed = std::get_if<CandleClosed>(&record)) {
    auto& [minutes, hours] = series_[closed->market];
    merge_candle(minutes, closed->candle, minute_ms);
    merge_candle(hours, closed->candle, hour_ms);
    if (minutes.size() > max_minute_count) minutes.pop_front();
    if (hours.size() > max_hour_count) hours.pop_front();
    return;
  }
  const auto& rate = std::get<FundingRate>(record);
  funding_rates_.try_emplace({rate.time_ms, rate.market}, rate);
  const uint64_t last_time_ms = funding_rates_.rbegin()->second.time_ms;
  const uint64_t first_time_ms = last_time_ms - std::min(last_time_ms, max_hour_count * hour_ms);
  funding_rates_.erase(funding_rates_.begin(), funding_rates_.lower_bound({first_time_ms, 0}));
}

std::vector<Candle> MarketHistory::list_candles(protocol::MarketId market, uint64_t interval_ms,
                                                uint64_t start_time_ms) const {
  std::vector<Candle> candles;
  const auto found = series_.find(market);
  if (found == series_.end()) return candles;
  const std::deque<Candle>& parts = interval_ms < hour_ms ? found->second.minutes : found->second.hours;
  const auto get_time_ms = [&](const Candle& part) { return get_open_time_ms(part.time_ms, interval_ms); };
  std::for_each(std::ranges::lower_bound(parts, start_time_ms, {}, get_time_ms), parts.end(),
                [&](const Candle& part) { merge_candle(candles, part, interval_ms); });
  return candles;
}

Bytes MarketHistory::encode_checkpoint() const { return encode(series_, funding_rates_); }

Result<MarketHistory> MarketHistory::decode_checkpoint(ByteView bytes) {
  using Fields = std::pair<decltype(series_), FundingRates>;
  MarketHistory history;
  std::tie(history.series_, history.funding_rates_) = TUVALO_TRY(decode<Fields>(bytes));
  return history;
}

}  // namespace tuvalo::gateway
