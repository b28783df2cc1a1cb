// `tuvalo demo`: starts a cluster sized to this machine, trades on it, shows what the trader and the public see, and
// stops it. Every value that it prints comes from the running cluster.
#pragma once

#include <ostream>

#include "util/result.hpp"

namespace tuvalo::demo {

[[nodiscard]] Result<> run_demo(std::ostream& output);

}  // namespace tuvalo::demo
