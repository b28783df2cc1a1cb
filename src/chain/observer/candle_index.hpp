// Each market's candles of minutes, hours and days, from the oracle prices of the public results. Adding a height again
// changes nothing, so the index can be filled in any order.
#pragma once

#include <map>

#include "api/candle.hpp"
#include "observer/index_database.hpp"
#include "protocol/public_result.hpp"
#include "protocol/result.hpp"

namespace tuvalo::observer {

// Selects the first `count` candles that open from `from_ms` to `to_ms`, or without `from_ms` the last.
struct CandleQuery {
  protocol::MarketId market = 0;
  uint64_t interval_ms = api::minute_ms;  // A multiple of a minute.
  std::optional<uint64_t> from_ms{};
  uint64_t to_ms = UINT64_MAX;
  uint64_t count = api::max_candle_count;

  // How many stored candles one candle of `interval_ms` consists of.
  uint64_t get_part_count() const;
};

// The heights that have been added: all from `first_height` to `last_height`.
struct CandleProgress {
  protocol::Height first_height;
  protocol::Height last_height;
  uint64_t last_time_ms = 0;
  TUVALO_FIELDS(first_height, last_height, last_time_ms)
};

// One thread writes; the const functions may be called from any thread.
class CandleIndex {
 public:
  [[nodiscard]] static storage::StorageResult<std::unique_ptr<CandleIndex>> open(const storage::Path& directory);

  // Takes effect at commit().
  void add_prices(const protocol::ResultHeader& header, const protocol::PublicResult& result);
  [[nodiscard]] storage::StorageResult<> commit(const CandleProgress& progress);

  [[nodiscard]] storage::StorageResult<CandleProgress> read_progress() const;
  // Ascending. An interval in which no block set the market's price has no candle.
  [[nodiscard]] storage::StorageResult<std::vector<api::Candle>> read_candles(const CandleQuery& query) const;
  bool has_all_files() const { return database_->has_all_files(); }

 private:
  struct StoredCandle {
    api::Candle candle;
    protocol::Height open_height;
    protocol::Height close_height;
    TUVALO_FIELDS(candle, open_height, close_height)

    void merge(const StoredCandle& other);
  };

  explicit CandleIndex(std::unique_ptr<IndexDatabase> database) : database_(std::move(database)) {}

  std::unique_ptr<IndexDatabase> database_;
  std::map<std::string, StoredCandle> added_candles_;  // By key, since the last commit().
};

}  // namespace tuvalo::observer
