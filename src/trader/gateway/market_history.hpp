// Each market's candles, from one range of consecutive blocks, and its settled funding rates. A pure state machine,
// which its journal of records restores.
#pragma once

#include <deque>

#include "gateway/candle_series.hpp"

namespace tuvalo::gateway {

// Releases up to 0.5.0 wrote it as a record, from samples of the mark. The first BlocksIndexed removes those candles.
struct CandleClosed {
  protocol::MarketId market = 0;
  Candle candle;  // Of one minute, which a later record can extend.
  TUVALO_FIELDS(market, candle)
};

// The prices of consecutive blocks. If they do not follow the history's last block, they replace all its candles.
struct BlocksIndexed {
  protocol::Height first_height;
  protocol::Height last_height;
  uint64_t first_time_ms = 0;
  uint64_t last_time_ms = 0;
  std::vector<CandleClosed> minutes{};
  TUVALO_FIELDS(first_height, last_height, first_time_ms, last_time_ms, minutes)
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
  using Record = std::variant<CandleClosed, FundingRate, BlocksIndexed>;
  using FundingRates = std::map<std::pair<uint64_t, protocol::MarketId>, FundingRate>;

  static constexpr size_t max_minute_count = size_t{3} * 24 * 60;
  static constexpr size_t max_hour_count = size_t{60} * 24;

  // The rate that `market` has settled in this hour, unless the history has it.
  std::optional<FundingRate> find_new_funding_rate(const Market& market, uint64_t now_ms) const;
  void apply(const Record& record);

  // Of the last block in the candles, or zero.
  protocol::Height get_last_height() const { return range_.last_height; }
  uint64_t get_last_time_ms() const { return range_.last_time_ms; }
  // Has the candles that open from `start_time_ms` on.
  CandleSeries get_series(protocol::MarketId market, uint64_t interval_ms, uint64_t start_time_ms = 0) const;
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

  struct BlockRange {
    uint64_t first_time_ms = UINT64_MAX;  // As in CandleSeries.
    uint64_t last_time_ms = 0;
    protocol::Height last_height{};
    TUVALO_FIELDS(first_time_ms, last_time_ms, last_height)
  };

  void apply_record(const CandleClosed& record);
  void apply_record(const FundingRate& rate);
  void apply_record(const BlocksIndexed& record);

  std::map<protocol::MarketId, Series> series_;
  FundingRates funding_rates_;
  BlockRange range_;
};

}  // namespace tuvalo::gateway
