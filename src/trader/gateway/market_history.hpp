// Each market's mark price candles and settled funding rates, as far as this gateway has seen them. A pure state
// machine, which its journal of records restores.
#pragma once

#include <deque>

#include "api/candle.hpp"
#include "gateway/markets.hpp"

namespace tuvalo::gateway {

using api::Candle;
using api::get_open_time_ms;

// Of the candles from which a ticker of 24 hours is computed.
inline constexpr uint64_t ticker_interval_ms = 5 * api::minute_ms;

struct CandleClosed {
  protocol::MarketId market = 0;
  Candle candle;  // Of one minute, which a later record can extend.
  TUVALO_FIELDS(market, candle)
};

struct ObservedCandles {
  uint64_t interval_ms = 0;
  uint64_t indexed_time_ms = 0;
  bool has_first_block = false;
  std::vector<Candle> candles{};

  // An observed candle has its whole interval up to `indexed_time_ms`, and a sampled one has the newest prices.
  std::vector<Candle> merge_samples(const std::vector<Candle>& sampled) const;
};

struct FundingRate {
  uint64_t time_ms = 0;
  protocol::MarketId market = 0;
  int64_t rate_ppb = 0;
  std::optional<protocol::Price> mark_price{};  // Empty if the gateway did not run at `time_ms`.
  TUVALO_FIELDS(time_ms, market, rate_ppb, mark_price)
};

// Reads one of Binance's intervals, from "1m" to "1w".
[[nodiscard]] ApiResult<uint64_t> parse_interval_ms(std::string_view text);

class MarketHistory {
 public:
  using Record = std::variant<CandleClosed, FundingRate>;
  using FundingRates = std::map<std::pair<uint64_t, protocol::MarketId>, FundingRate>;

  static constexpr size_t max_minute_count = size_t{3} * 24 * 60;
  static constexpr size_t max_hour_count = size_t{60} * 24;

  // Returns the records that make the change durable.
  std::vector<Record> add_sample(const Market& market, uint64_t now_ms);
  void apply(const Record& record);
  // `observed` has minutes or hours. The change is not durable.
  void add_observed_candles(protocol::MarketId market, const ObservedCandles& observed);

  // Those that open from `start_time_ms` on, ascending. An interval without a sample has no candle.
  std::vector<Candle> list_candles(protocol::MarketId market, uint64_t interval_ms, uint64_t start_time_ms = 0) const;
  // By time and market.
  const FundingRates& get_funding_rates() const { return funding_rates_; }

  Bytes encode_checkpoint() const;
  [[nodiscard]] static Result<MarketHistory> decode_checkpoint(ByteView bytes);

 private:
  struct Series {
    std::deque<Candle> minutes;
    std::deque<Candle> hours;
    TUVALO_FIELDS(minutes, hours)
  };

  std::map<protocol::MarketId, Series> series_;
  FundingRates funding_rates_;
};

}  // namespace tuvalo::gateway
