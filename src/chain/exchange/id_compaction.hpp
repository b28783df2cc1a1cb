// Bounds the accounts' client order ids with bounded work per block. An order only inserts its id. An account whose
// runs have grown by a constant factor is queued, and the end of a block compacts the queued accounts within a budget.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// Does nothing if the account is queued already.
void queue_id_compaction(State& state, AccountIndex index);

// Queues the account, or compacts it at once if it has reached `max_id_runs` while it waited.
void handle_id_growth(State& state, AccountIndex index);

// Requires a valid `lookup` of an unused id.
inline void add_used_id(State& state, AccountIndex index, const IdLookup& lookup) {
  Account& account = state.accounts[index];
  account.used_ids.count_insert(state.height / recent_period_blocks, max_scattered_ids);
  account.used_ids.insert(lookup);
  state.budget.id_work += id_work_per_order;
  if (account.used_ids.get_run_count() >= account.id_run_threshold) handle_id_growth(state, index);
}

inline void add_used_id(State& state, AccountIndex index, ClientOrderId id) {
  add_used_id(state, index, state.accounts[index].used_ids.find_id(id));
}

// Oldest first. The last compaction may exceed the budget.
void compact_queued_ids(State& state);

}  // namespace tuvalo::exchange
