// How much of the promised history a validator stores. It is up to a second old.
#pragma once

#include "protocol/types.hpp"

namespace tuvalo::ledger {

// What the operator's archives have shown. segments::Archiver finds it.
struct ArchivedHistory {
  protocol::Height first_needed_height;  // lower results will be pruned once checked, so they are backfilled slowly
  protocol::Height first_kept_height;    // lower results are pruned, unless a replay or evidence can need them
};

struct HistoryStatus {
  // Every block, certificate and output from this height on is stored. Both are zero before the first scan.
  protocol::Height start_height;
  protocol::Height update_start_height;  // the same for account updates
  uint64_t missing_block_count = 0;      // heights that lack results, or updates that are not pruned everywhere
  // False once everything that any other validator may hold is durable here, or pruned after a check of the archives.
  bool is_backfilling = true;
  protocol::Height first_held_height{};  // every validator lacks the unpruned results below it
};

}  // namespace tuvalo::ledger
