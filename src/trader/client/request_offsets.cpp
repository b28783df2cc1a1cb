#include "client/request_offsets.hpp"

#include <algorithm>

namespace tuvalo::client {

// These bound the delay that a false height can cause.
constexpr Duration max_offset = 500ms;
constexpr uint64_t max_height_difference = 12;

Duration RequestOffsets::get_offset(protocol::ValidatorIndex validator) const {
  const auto found = offsets_.find(validator);
  return found != offsets_.end() ? found->second : Duration::zero();
}

void RequestOffsets::adjust_offsets(std::vector<HeightSample> samples, Duration block_interval) {
  if (samples.size() < 2) return;
  std::ranges::stable_sort(samples, {}, &HeightSample::height);
  const HeightSample& median = samples[samples.size() / 2];
  for (const auto& [validator, offset, height] : samples) {
    const uint64_t difference = (std::max(height, median.height) - std::min(height, median.height)).value;
    if (difference > max_height_difference) continue;
    // Heights that differ by one can be any fraction of a block apart.
    const Duration correction =
        difference == 0 ? Duration::zero() : block_interval * static_cast<int64_t>(difference) - block_interval / 2;
    const Duration corrected = offset - median.offset + (height < median.height ? correction : -correction);
    offsets_[validator] = std::clamp(corrected, -max_offset, max_offset);
  }
}

}  // namespace tuvalo::client
