// Where the rows lie that a list lacks, so that no page is returned as complete if it could have some of them.
#pragma once

#include <map>

#include "protocol/trading.hpp"

namespace tuvalo::gateway {

// The rows would have ids above `previous_id` and up to `max_id`.
struct MissingRows {
  uint64_t start_time_ms = 0;
  uint64_t end_time_ms = 0;
  uint64_t previous_id = 0;
  uint64_t max_id = UINT64_MAX;
  TUVALO_FIELDS(start_time_ms, end_time_ms, previous_id, max_id)

  static MissingRows locate_row(uint64_t id, uint64_t time_ms) { return {time_ms, time_ms, id - 1, id}; }
  void merge(const MissingRows& other) {
    *this = {std::min(start_time_ms, other.start_time_ms), std::max(end_time_ms, other.end_time_ms),
             std::min(previous_id, other.previous_id), std::max(max_id, other.max_id)};
  }
};

// A `transfer` is an income without a market. A trigger order or a forced order is an `order` too.
TUVALO_NAMED_ENUM(RowKind, trade, income, transfer, order, trigger_order, forced_order)

// The rows that the store knows of and does not keep.
struct EvictedRows {
  // Without a market, the rows can be of any.
  using Key = std::pair<RowKind, std::optional<protocol::MarketId>>;

  std::map<Key, MissingRows> ranges;
  TUVALO_FIELDS(ranges)

  void add_range(const Key& key, const MissingRows& range) {
    ranges.try_emplace(key, range).first->second.merge(range);
  }
};

}  // namespace tuvalo::gateway
