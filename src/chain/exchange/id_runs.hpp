// Bounds the runs of one account's client order ids.
// docs/trading-rules.md, "Client order ids", has the rule.
#pragma once

#include <vector>

#include "protocol/trading.hpp"

namespace tuvalo::exchange {

struct IdRun {
  protocol::ClientOrderId first = 0;
  protocol::ClientOrderId last = 0;
  uint64_t last_insert = 0;
  // This many ids from `first` on lie in or between closed gaps, and may be unused. Never all of the run.
  uint64_t uncertain_count = 0;

  // Extends this run over `next` and over any gap before it.
  void append_run(const IdRun& next) {
    if (last + 1 != next.first || next.uncertain_count > 0) uncertain_count = next.first - first + next.uncertain_count;
    last = next.last;
    last_insert = std::max(last_insert, next.last_insert);
  }
};

// Ascending, neither overlapping nor adjacent.
using IdRuns = std::vector<IdRun>;

// The ids `first`, `first` + `step`, ... up to `last`, any of which may be used. It says nothing of those in between.
struct IdSeries {
  protocol::ClientOrderId first = 0;
  protocol::ClientOrderId last = 0;
  uint32_t step = 0;
  TUVALO_FIELDS(first, last, step)

  bool contains(protocol::ClientOrderId id) const { return id >= first && id <= last && (id - first) % step == 0; }
};

// The lowest hashed id. It counts as used once the account may have forgotten a hashed id.
inline constexpr protocol::ClientOrderId forgotten_ids_marker = uint64_t{1} << 62;

struct IdRunLimits {
  size_t skipped_gap_count = 0;  // Per bit length, the gaps within ascending sequences that stay open.
  size_t run_count = 0;          // Outside the hashed range. At least `base_scattered_ids`.
  size_t hashed_run_count = run_count;
};

struct IdCompaction {
  int64_t work = 0;            // In runs visited.
  size_t next_run_count = 0;   // At which the next one is due. It grows with the runs, so the work per id is constant.
  bool has_forgotten = false;  // A hashed run.
};

// Forgets the oldest runs of the hashed range. Of the others, it moves old ones to `series` or closes old gaps.
IdCompaction compact_id_runs(IdRuns& runs, std::vector<IdSeries>& series, IdRunLimits limits);

// IdCompaction::next_run_count after a compaction that kept these numbers of runs.
size_t compute_next_run_count(size_t unhashed_count, size_t hashed_count, IdRunLimits limits);

// The highest `last_insert` outside the `kept_count` most recently extended of `runs`, which must have more.
uint64_t find_last_old_insert(const IdRuns& runs, size_t kept_count);

}  // namespace tuvalo::exchange
