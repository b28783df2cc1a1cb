// The `tuvalo bridge` process. It keeps no queue of work: each thread derives what is due from the two chains.
#pragma once

#include "bridge/config.hpp"

namespace tuvalo::bridge {

// Checks the files that `config` names.
[[nodiscard]] Result<> check_files(const Config& config);
// Returns after SIGINT or SIGTERM.
[[nodiscard]] Result<> run_bridge(const Config& config);

}  // namespace tuvalo::bridge
