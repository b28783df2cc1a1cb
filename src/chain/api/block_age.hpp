// The age that validators and observers report for their newest block. It errs high, so that no reader takes a stale
// block for a fresh one.
#pragma once

#include <optional>

#include "util/time.hpp"

namespace tuvalo::api {

// Stands for an age that nothing bounds. It exceeds every true age, so a reader that ignores its meaning is not misled.
inline constexpr uint64_t unknown_age_ms = 1'000'000'000'000;

struct AgeEvidence {
  Instant started_at;          // of this process
  uint64_t block_time_ms = 0;  // 0 for the genesis block
  std::optional<Instant> time_before_finality{};
  // The same as an earlier process of this boot or a peer measured it. It can be far too early, so it only raises an
  // estimate.
  std::optional<Instant> inherited_time{};
};

struct BlockAge {
  Duration duration{};
  // If true, this process has not measured the age, and `duration` is above every threshold of a stall. Without an
  // inherited time it is then `unknown_age_ms`. It is always an upper bound on the time since the block became final.
  bool is_estimated = false;
};

// `time_ms` is the node's best estimate of block time at `now`.
BlockAge compute_block_age(const AgeEvidence& evidence, Instant now, uint64_t time_ms);

}  // namespace tuvalo::api
