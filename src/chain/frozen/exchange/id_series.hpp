// Stores the old ids of counters with a step above 1 as series, so that the ids in between stay free for other
// counters.
#pragma once

#include "frozen/exchange/id_runs.hpp"

namespace tuvalo::frozen::exchange {

inline constexpr size_t max_id_series_count = 32;  // Per account.

// Moves the runs that directly continue one of `series` into it, except the `kept_count` most recently extended.
void extend_id_series(IdRuns& runs, std::vector<IdSeries>& series, size_t kept_count);

// The same across skipped ids, after adding a series for each counter that `runs` show.
void start_id_series(IdRuns& runs, std::vector<IdSeries>& series, size_t kept_count);

}  // namespace tuvalo::frozen::exchange
