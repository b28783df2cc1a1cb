// Finds in the statement what the gateway missed: the trades and incomes of its history gaps, and the true fills of its
// orders.
#pragma once

#include "gateway/markets.hpp"
#include "gateway/order_store.hpp"

namespace tuvalo::gateway {

inline constexpr size_t max_recovered_entry_count = 200'000;

// The part of the statement that a store needs.
struct RecoveryQuery {
  protocol::Height height;  // The statement must reach it. The store has every later trade.
  std::vector<HistoryGap> gaps;
  std::set<protocol::ClientOrderId> chain_order_ids;

  static RecoveryQuery create(const OrderStore& store);
  bool is_empty() const { return gaps.empty() && chain_order_ids.empty(); }
  bool is_in_gap(protocol::Height entry_height) const;
};

// Numbers the entries of a whole statement, and keeps those that `query` needs, without their notionals. The chain
// numbers fills from `first_numbered_epoch` on.
struct EntrySelector {
  RecoveryQuery query;
  protocol::Epoch first_numbered_epoch;
  std::vector<HistoryRecovered::Entry> entries{};
  uint64_t note_id = 0;
  uint64_t fill_number = 0;

  void add_entry(const statement::Entry& entry);
};

// `entries` are those that `query` selects. The store must have missed no update since `query` was created.
HistoryRecovered make_recovery_record(const OrderStore& store, const RecoveryQuery& query,
                                      const std::vector<HistoryRecovered::Entry>& entries, const Markets& markets);
// Removes from `record` the entries that `store` cannot list, or that are not among the newest
// max_recovered_entry_count, and returns their rows. That bounds the record's size.
RowsEvicted evict_excess_entries(HistoryRecovered& record, const OrderStore& store);

}  // namespace tuvalo::gateway
