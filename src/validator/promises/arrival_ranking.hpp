// Turns the times at which a leader first saw a block's orders into their arrival ranks.
#pragma once

#include "protocol/arrival_ranks.hpp"
#include "util/time.hpp"

namespace tuvalo::promises {

// One rank per time: deferred_rank after `cutoff_time`, and otherwise at most `max_rank`. A later time never gets a
// lower rank. Times at least 0.5 ms apart share one only if more such intervals are occupied than there are ranks.
std::vector<protocol::ArrivalRank> compute_ranks(std::span<const Instant> arrival_times, Instant cutoff_time,
                                                 protocol::ArrivalRank max_rank);

}  // namespace tuvalo::promises
