#include "api/block_age.hpp"

#include <algorithm>

namespace tuvalo::api {

constexpr Duration min_estimated_age = 2s;

BlockAge compute_block_age(const AgeEvidence& evidence, Instant now, uint64_t time_ms) {
  // Only wall clocks date the block then, and they can be wrong by any amount.
  if (!evidence.time_before_finality && !evidence.inherited_time && evidence.block_time_ms > 0)
    return {std::chrono::milliseconds(unknown_age_ms), true};
  const Instant estimated_time =
      std::min(evidence.started_at - min_estimated_age, evidence.inherited_time.value_or(now));
  Duration age = now - evidence.time_before_finality.value_or(estimated_time);
  // A block that was proposed before a halt and finalized after it is as old as its contents.
  if (evidence.block_time_ms > 0 && evidence.block_time_ms < time_ms)
    age = std::max<Duration>(age, std::chrono::milliseconds(time_ms - evidence.block_time_ms));
  return {age, !evidence.time_before_finality};
}

}  // namespace tuvalo::api
