// `tuvalo load`: sends a workload to a devnet through the SDK, open loop, and measures what comes back.
#pragma once

#include <ostream>

#include "load/options.hpp"
#include "load/report.hpp"

namespace tuvalo::load {

// Writes the line "started" to `output` when the clock starts, and progress to `progress`. Writes the report and the
// history to the paths in `options`. Once the clock has started, no state of the cluster is an error.
[[nodiscard]] Result<Report> run_load(const Options& options, std::ostream& output, std::ostream& progress);

}  // namespace tuvalo::load
