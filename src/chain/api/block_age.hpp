// The age that validators and observers report for their newest block. It errs high, so that no reader takes a stale
// block for a fresh one.
#pragma once

#include <optional>

#include "util/time.hpp"

namespace tuvalo::api {

struct AgeEvidence {
  Instant started_at;          // of this process
  uint64_t block_time_ms = 0;  // 0 for the genesis block
  std::optional<Instant> time_before_finality{};
};

struct BlockAge {
  Duration duration{};
  // If true, only wall clocks date the block, and `duration` is above every threshold of a stall. Otherwise it is an
  // upper bound on the time since the block became final.
  bool is_estimated = false;
};

// `time_ms` is the node's best estimate of block time at `now`.
BlockAge compute_block_age(const AgeEvidence& evidence, Instant now, uint64_t time_ms);

}  // namespace tuvalo::api
