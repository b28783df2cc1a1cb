// The client order ids that one account has used, in bounded memory, as runs of consecutive ids.
// It never reports an unused id as used. id_runs.hpp bounds the runs.
// Scattered ids are buffered and merged into the runs in batches. No answer and no encoding depends on when.
#pragma once

#include <memory>

#include "exchange/id_runs.hpp"
#include "exchange/limits.hpp"
#include "exchange/pool.hpp"
#include "protocol/trading.hpp"

namespace tuvalo::exchange {

enum class IdStatus : uint8_t { unused, used, uncertain };

class UsedIds {
 public:
  UsedIds() = default;
  UsedIds(const UsedIds& other);
  UsedIds(UsedIds&& other) noexcept = default;
  UsedIds& operator=(const UsedIds& other) { return *this = UsedIds(other); }
  UsedIds& operator=(UsedIds&& other) noexcept = default;
  ~UsedIds() = default;

  IdStatus get_status(protocol::ClientOrderId id) const {
    if (runs_.empty()) return IdStatus::unused;
    const Run& run = runs_[find_run(id)];
    if (id - run.first <= run.last - run.first) {
      return id - run.first < run.uncertain_count ? IdStatus::uncertain : IdStatus::used;
    }
    if (buffer_ && is_buffered(id)) return IdStatus::used;
    const bool is_in_series = std::ranges::any_of(series_, [&](const IdSeries& series) { return series.contains(id); });
    return is_in_series ? IdStatus::uncertain : IdStatus::unused;
  }
  bool contains(protocol::ClientOrderId id) const { return get_status(id) != IdStatus::unused; }
  // Requires that `id` is unused.
  void insert(protocol::ClientOrderId id);
  bool is_compaction_due() const { return insert_count_ % inserts_per_compaction == 0; }
  void compact_runs(IdRunLimits limits);
  void count_insert(uint64_t period, size_t max_count) {
    const auto distance = static_cast<uint16_t>(period - std::exchange(recent_period_, static_cast<uint16_t>(period)));
    if (distance != 0) recent_counts_ = {0, distance == 1 ? recent_counts_[0] : uint16_t{0}};
    if (recent_counts_[0] < max_count) ++recent_counts_[0];
  }
  // The inserts counted in `period` and in the previous period.
  size_t get_recent_count(uint64_t period) const {
    const auto distance = static_cast<uint16_t>(period - recent_period_);
    return (distance <= 1 ? size_t{recent_counts_[0]} : 0) + (distance == 0 ? recent_counts_[1] : 0);
  }

  // The first and last id of each run, without the uncertain ids, ascending.
  std::vector<std::pair<protocol::ClientOrderId, protocol::ClientOrderId>> list_runs() const {
    std::vector<std::pair<protocol::ClientOrderId, protocol::ClientOrderId>> bounds;
    for (const Run& run : buffer_ ? compute_merged_runs() : runs_)
      bounds.emplace_back(run.first + run.uncertain_count, run.last);
    return bounds;
  }

  // Prefetches the highest run, which is all that ascending ids read, and the used lines of the buffer.
  void prefetch() const {
    if (!runs_.empty()) prefetch_line(&runs_.back());
    if (!buffer_) return;
    prefetch_line(&buffer_->filter);
    prefetch_line(&buffer_->ids[buffered_count_]);
  }

  // The runs are variable-length differences, about 5 bytes each for timestamps.
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);

 private:
  using Run = IdRun;
  using Runs = IdRuns;

  static constexpr uint64_t inserts_per_compaction = 64;

  // With the filter it fills ten cache lines.
  static constexpr size_t buffer_capacity = 72;

  struct alignas(64) Buffer {
    std::array<uint64_t, 8> filter{};                            // A Bloom filter of `ids`.
    std::array<protocol::ClientOrderId, buffer_capacity> ids{};  // In order of insertion.
  };

  struct FilterBits {
    size_t word = 0;
    uint64_t mask = 0;
  };

  // Not keyed: ids chosen to collide cost one scan of the buffer each.
  static FilterBits get_filter_bits(protocol::ClientOrderId id) {
    const uint64_t hash = id * 0x9e37'79b9'7f4a'7c15;
    return {hash >> 61, uint64_t{1} << (hash >> 55 & 63) | uint64_t{1} << (hash >> 49 & 63)};
  }

  bool is_buffered(protocol::ClientOrderId id) const {
    const auto [word, mask] = get_filter_bits(id);
    const auto ids = std::span(buffer_->ids).first(buffered_count_);
    return (buffer_->filter[word] & mask) == mask && std::ranges::find(ids, id) != ids.end();
  }

  // Returns the index of the last run that starts at or before `id`, or 0. Requires at least one run.
  size_t find_run(protocol::ClientOrderId id) const {
    if (runs_.size() == 1 || id >= runs_.back().first) return runs_.size() - 1;
    // Branch-free, because random ids mispredict every branch.
    size_t index = 0;
    for (size_t count = runs_.size(); count > 1; count -= count / 2) {
      index += static_cast<size_t>(runs_[index + count / 2].first <= id) * (count / 2);
    }
    return index;
  }

  void insert_marker();
  void insert_into_runs(protocol::ClientOrderId id);
  Runs compute_merged_runs() const;
  void merge_buffer();

  Runs runs_;                       // Not empty while ids are buffered.
  std::unique_ptr<Buffer> buffer_;  // Null while no id is buffered.
  uint16_t buffered_count_ = 0;     // Below `buffer_capacity`.
  uint16_t recent_period_ = 0;
  std::array<uint16_t, 2> recent_counts_{};  // Of `recent_period_`, then the previous period.
  uint64_t insert_count_ = 0;
  std::vector<IdSeries> series_;  // Empty while `runs_` is.
};

}  // namespace tuvalo::exchange
