#include "observer/candle_index.hpp"

namespace tuvalo::observer {
namespace {

using storage::StorageResult;

constexpr const char* progress_key = "p";
constexpr uint64_t stored_intervals_ms[] = {api::day_ms, api::hour_ms, api::minute_ms};

uint64_t choose_stored_interval_ms(uint64_t interval_ms) {
  return *std::ranges::find_if(stored_intervals_ms, [&](uint64_t stored_ms) { return interval_ms % stored_ms == 0; });
}

std::string make_series_prefix(protocol::MarketId market, uint64_t interval_ms) {
  std::string prefix = "c";
  append_big_endian(prefix, market, 4);
  append_big_endian(prefix, interval_ms / api::minute_ms, 2);
  return prefix;
}

std::string append_time(std::string prefix, uint64_t time_ms) {
  append_big_endian(prefix, time_ms, sizeof time_ms);
  return prefix;
}

template <class T>
StorageResult<T> decode_value(std::string_view value) {
  Result<T> decoded = decode<T>(to_bytes(value));
  if (decoded) return std::move(*decoded);
  return make_storage_error(storage::ErrorKind::damaged, "the index of candles is damaged: {}",
                            decoded.error().message);
}

}  // namespace

uint64_t CandleQuery::get_part_count() const { return interval_ms / choose_stored_interval_ms(interval_ms); }

void CandleIndex::StoredCandle::merge(const StoredCandle& other) {
  const protocol::Price open = other.open_height < open_height ? other.candle.open : candle.open;
  const protocol::Price close = other.close_height > close_height ? other.candle.close : candle.close;
  *this = {
      {candle.time_ms, open, std::max(candle.high, other.candle.high), std::min(candle.low, other.candle.low), close},
      std::min(open_height, other.open_height),
      std::max(close_height, other.close_height)};
}

StorageResult<std::unique_ptr<CandleIndex>> CandleIndex::open(const storage::Path& directory) {
  auto database = TUVALO_TRY(IndexDatabase::open(directory));
  return std::unique_ptr<CandleIndex>(new CandleIndex(std::move(database)));
}

void CandleIndex::add_prices(const protocol::ResultHeader& header, const protocol::PublicResult& result) {
  for (const auto& [market, price] : api::list_candle_prices(result)) {
    for (const uint64_t interval_ms : stored_intervals_ms) {
      const uint64_t time_ms = api::get_open_time_ms(header.time_ms, interval_ms);
      const StoredCandle part{{time_ms, price, price, price, price}, header.height, header.height};
      added_candles_.try_emplace(append_time(make_series_prefix(market, interval_ms), time_ms), part)
          .first->second.merge(part);
    }
  }
}

StorageResult<> CandleIndex::commit(const CandleProgress& progress) {
  rocksdb::WriteBatch batch;
  for (auto& [key, added] : added_candles_) {
    if (const std::optional<std::string> value = TUVALO_TRY(database_->read_value(key)))
      added.merge(TUVALO_TRY(decode_value<StoredCandle>(*value)));
    TUVALO_TRY(database_->check_status(batch.Put(key, to_text(encode(added)))));
  }
  TUVALO_TRY(database_->check_status(batch.Put(progress_key, to_text(encode(progress)))));
  added_candles_.clear();
  return database_->write_batch(batch);
}

StorageResult<CandleProgress> CandleIndex::read_progress() const {
  const std::optional<std::string> value = TUVALO_TRY(database_->read_value(progress_key));
  return value ? decode_value<CandleProgress>(*value) : CandleProgress{};
}

StorageResult<std::vector<api::Candle>> CandleIndex::read_candles(const CandleQuery& query) const {
  const std::string prefix = make_series_prefix(query.market, choose_stored_interval_ms(query.interval_ms));
  const std::unique_ptr<rocksdb::Iterator> iterator = database_->create_iterator();
  const bool is_forward = query.from_ms.has_value();
  const uint64_t last_part_time_ms = std::min(query.to_ms, UINT64_MAX - query.interval_ms) + query.interval_ms;
  is_forward ? iterator->Seek(append_time(prefix, *query.from_ms))
             : iterator->SeekForPrev(append_time(prefix, last_part_time_ms));
  std::vector<api::Candle> candles;
  for (; iterator->Valid() && iterator->key().starts_with(prefix); is_forward ? iterator->Next() : iterator->Prev()) {
    api::Candle part = TUVALO_TRY(decode_value<StoredCandle>(iterator->value().ToStringView())).candle;
    part.time_ms = api::get_open_time_ms(part.time_ms, query.interval_ms);
    if (is_forward && part.time_ms > query.to_ms) break;
    if (part.time_ms < query.from_ms || part.time_ms > query.to_ms) continue;
    if (!candles.empty() && candles.back().time_ms == part.time_ms) {
      candles.back() = is_forward ? join_candles(candles.back(), part) : join_candles(part, candles.back());
    } else if (candles.size() < query.count) {
      candles.push_back(part);
    } else {
      break;
    }
  }
  TUVALO_TRY(database_->check_status(iterator->status()));
  if (!is_forward) std::ranges::reverse(candles);
  return candles;
}

}  // namespace tuvalo::observer
