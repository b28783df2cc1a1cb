// The client order ids that one account has used, as runs of consecutive ids. It never reports an unused id as used.
// Only compact_runs(), which bounds the runs, visits them all.
#pragma once

#include <memory>

#include "exchange/id_run_list.hpp"
#include "exchange/limits.hpp"
#include "protocol/trading.hpp"

namespace tuvalo::exchange {

enum class IdStatus : uint8_t { unused, used, uncertain };

// Any change of the UsedIds that returned it invalidates it.
struct IdLookup {
  protocol::ClientOrderId id = 0;
  IdStatus status = IdStatus::unused;
  IdRunList::Cursor cursor{};  // Spares an insert of `id` a second search.
};

class UsedIds {
 public:
  UsedIds() = default;
  UsedIds(const UsedIds& other);
  UsedIds(UsedIds&& other) noexcept = default;
  UsedIds& operator=(const UsedIds& other) { return *this = UsedIds(other); }
  UsedIds& operator=(UsedIds&& other) noexcept = default;
  ~UsedIds() = default;

  IdLookup find_id(protocol::ClientOrderId id) const {
    if (!highest_run_) return {id};
    IdLookup lookup{id};
    const bool is_lower = id < highest_run_->first && lower_;
    if (is_lower) lookup.cursor = find_neighbor(id);
    if (!is_lower || lower_->runs.is_end(lookup.cursor)) {
      lookup.status = get_run_status(*highest_run_, id);
    } else if (lower_->runs.get_first_id(lookup.cursor) <= id) {
      lookup.status = get_run_status(lower_->runs.get_run(lookup.cursor), id);
    }
    const auto has_id = [&](const IdSeries& series) { return series.contains(id); };
    if (lookup.status == IdStatus::unused && lower_ && std::ranges::any_of(lower_->series, has_id))
      lookup.status = IdStatus::uncertain;
    return lookup;
  }
  IdStatus get_status(protocol::ClientOrderId id) const { return find_id(id).status; }
  bool contains(protocol::ClientOrderId id) const { return get_status(id) != IdStatus::unused; }
  // These load what find_id() reads. The second reads only what the first loaded, unless there are many runs.
  void prefetch_headers() const {
    if (lower_) prefetch_object(*lower_);
  }
  void prefetch_runs(protocol::ClientOrderId id) const {
    if (lower_) lower_->runs.prefetch_runs(id);
  }
  // Requires that `id` is unused.
  void insert(protocol::ClientOrderId id) { insert(find_id(id)); }
  void insert(const IdLookup& lookup) {
    const protocol::ClientOrderId id = lookup.id;
    ++insert_count_;
    if (!highest_run_ || id == 0 || highest_run_->last != id - 1) return add_run(id, lookup.cursor);
    highest_run_->last = id;
    highest_run_->last_insert = insert_count_;
  }
  size_t get_run_count() const { return (lower_ ? lower_->runs.get_count() : 0) + (highest_run_ ? 1 : 0); }
  IdCompaction compact_runs(IdRunLimits limits);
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
  std::vector<std::pair<protocol::ClientOrderId, protocol::ClientOrderId>> list_runs() const;

  // The runs are variable-length differences, about 5 bytes each for timestamps.
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);

 private:
  // An account that counts up has none of this.
  struct LowerIds {
    std::vector<IdSeries> series;
    IdRunList runs;
  };

  LowerIds& get_lower_ids() {
    if (!lower_) lower_ = std::make_unique<LowerIds>();
    return *lower_;
  }

  static IdStatus get_run_status(const IdRun& run, protocol::ClientOrderId id) {
    if (id < run.first || id > run.last) return IdStatus::unused;
    return id - run.first < run.uncertain_count ? IdStatus::uncertain : IdStatus::used;
  }

  // The first lower run that ends at or after `id` - 1. Runs are not adjacent, so no other one can contain `id`.
  IdRunList::Cursor find_neighbor(protocol::ClientOrderId id) const {
    return lower_->runs.find_lower_bound(id == 0 ? 0 : id - 1);
  }

  void visit_runs(auto&& visit) const {
    if (lower_) lower_->runs.visit_runs(visit);
    if (highest_run_) visit(*highest_run_);
  }

  // Requires that `run` lies above all others.
  void push_run(const IdRun& run);
  // `next` is the cursor that find_id() returned for `id`.
  void add_run(protocol::ClientOrderId id, IdRunList::Cursor next);

  std::optional<IdRun> highest_run_;  // Inline, because ascending ids read no other.
  std::unique_ptr<LowerIds> lower_;
  uint16_t recent_period_ = 0;
  std::array<uint16_t, 2> recent_counts_{};  // Of `recent_period_`, then the previous period.
  uint64_t insert_count_ = 0;
};

}  // namespace tuvalo::exchange
