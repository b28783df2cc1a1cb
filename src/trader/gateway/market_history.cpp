#include "gateway/market_history.hpp"

namespace tuvalo::gateway {
namespace {

using api::day_ms;
using api::hour_ms;
using api::minute_ms;
using api::week_ms;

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

std::optional<FundingRate> MarketHistory::find_new_funding_rate(const Market& market, uint64_t now_ms) const {
  const protocol::MarketStatus& status = market.status;
  // An hour with a rate counts as complete, so the old rate of an inactive market is left to the backfill.
  const bool is_current = status.funding_time_ms != 0 && status.funding_time_ms / hour_ms == now_ms / hour_ms;
  if (!is_current || status.oracle_price.value == 0 || funding_rates_.contains({status.funding_time_ms, market.id}))
    return std::nullopt;
  FundingRate rate{status.funding_time_ms, market.id, status.funding_rate_ppb};
  if (status.oracle_time_ms <= status.funding_time_ms + market.parameters.oracle_max_age_ms)
    rate.mark_price = status.oracle_price;
  return rate;
}

void MarketHistory::apply(const Record& record) {
  std::visit([this](const auto& alternative) { apply_record(alternative); }, record);
}

void MarketHistory::apply_record(const CandleClosed& record) {
  auto& [minutes, hours] = series_[record.market];
  merge_candle(minutes, record.candle, minute_ms);
  merge_candle(hours, record.candle, hour_ms);
  if (minutes.size() > max_minute_count) minutes.pop_front();
  if (hours.size() > max_hour_count) hours.pop_front();
}

void MarketHistory::apply_record(const BlocksIndexed& record) {
  const bool is_chain_start = record.first_height == protocol::Height(1);
  if (is_chain_start || record.first_height != range_.last_height + 1) {
    series_.clear();
    // The block before the first can have the same time.
    range_.first_time_ms = is_chain_start ? 0 : record.first_time_ms + 1;
  }
  range_.last_time_ms = record.last_time_ms;
  range_.last_height = record.last_height;
  for (const CandleClosed& minute : record.minutes) apply_record(minute);
}

void MarketHistory::apply_record(const FundingRate& rate) {
  funding_rates_.try_emplace({rate.time_ms, rate.market}, rate);
  const uint64_t last_time_ms = funding_rates_.rbegin()->second.time_ms;
  const uint64_t first_time_ms = last_time_ms - std::min(last_time_ms, max_hour_count * hour_ms);
  funding_rates_.erase(funding_rates_.begin(), funding_rates_.lower_bound({first_time_ms, 0}));
}

CandleSeries MarketHistory::get_series(protocol::MarketId market, uint64_t interval_ms, uint64_t start_time_ms) const {
  CandleSeries series{interval_ms, range_.first_time_ms, range_.last_time_ms};
  const auto found = series_.find(market);
  if (found == series_.end()) return series;
  const bool has_minutes = interval_ms < hour_ms;
  const std::deque<Candle>& parts = has_minutes ? found->second.minutes : found->second.hours;
  const bool may_have_evicted = parts.size() >= (has_minutes ? max_minute_count : max_hour_count);
  if (may_have_evicted) series.first_time_ms = std::max(series.first_time_ms, parts.front().time_ms);
  const auto get_time_ms = [&](const Candle& part) { return get_open_time_ms(part.time_ms, interval_ms); };
  std::for_each(std::ranges::lower_bound(parts, start_time_ms, {}, get_time_ms), parts.end(),
                [&](const Candle& part) { merge_candle(series.candles, part, interval_ms); });
  return series;
}

Bytes MarketHistory::encode_checkpoint() const { return encode(series_, funding_rates_, range_); }

Result<MarketHistory> MarketHistory::decode_checkpoint(ByteView bytes) {
  MarketHistory history;
  Decoder decoder(bytes);
  decoder.read(history.series_, history.funding_rates_);
  if (!decoder.is_valid()) return make_error("the market history is malformed: {}", decoder.get_failure());
  // A checkpoint of a release up to 0.5.0 ends here.
  if (!decoder.get_remaining().empty()) history.range_ = TUVALO_TRY(decode<BlockRange>(decoder.get_remaining()));
  return history;
}

}  // namespace tuvalo::gateway
