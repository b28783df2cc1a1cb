// Samples each market's premium and advances its funding index every hour. Accounts settle lazily, at their next fill.
#pragma once

#include "frozen/exchange/state.hpp"

namespace tuvalo::frozen::exchange {

inline constexpr uint64_t funding_sample_interval_ms = 5'000;
inline constexpr int64_t funding_samples_per_interval = protocol::funding_interval_ms / funding_sample_interval_ms;

void update_funding(State& state);

}  // namespace tuvalo::frozen::exchange
