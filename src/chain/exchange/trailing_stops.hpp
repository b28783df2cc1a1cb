// The started trailing stops of one side of one market. A new mark costs no time per order.
//
// Marks are signed so that a higher one is better for the orders. An order's peak is the highest mark since it started,
// so an older order's peak is never lower. Orders that share a peak share one entry, and a higher mark merges the
// newest entries. Among the orders of one rate the oldest is due first, so a search looks at one order for each rate in
// use.
#pragma once

#include <optional>

#include "exchange/order_books.hpp"

namespace tuvalo::exchange {

class TrailingStops {
 public:
  // `sequence` must be above that of every other order, and `peak` at most their peaks.
  void add(uint16_t rate_bps, uint64_t sequence, const OrderKey& key, int64_t peak);
  void remove(uint16_t rate_bps, uint64_t sequence);
  void record_mark(int64_t mark);

  // These require an order that was added.
  int64_t get_peak(uint64_t sequence) const { return peaks_[find_peak_index(sequence)].mark; }
  bool is_due(uint16_t rate_bps, uint64_t sequence, int64_t mark) const;
  // The due order with the lowest rate from `rate_bps` on, and then the oldest. It raises `rate_bps` to that rate.
  std::optional<OrderKey> find_due_order(int64_t mark, uint16_t& rate_bps) const;

 private:
  // Of the orders from `first_sequence` to that of the next entry.
  struct Peak {
    uint64_t first_sequence = 0;
    int64_t mark = 0;
  };

  size_t find_peak_index(uint64_t sequence) const;
  void erase_unused_peaks();

  absl::btree_map<std::pair<uint16_t, uint64_t>, OrderKey> orders_;  // By rate, then sequence.
  std::vector<Peak> peaks_;                                          // Ascending by sequence and descending by mark.
};

}  // namespace tuvalo::exchange
