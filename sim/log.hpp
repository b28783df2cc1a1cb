// Stamps log lines with the virtual time and the host whose task wrote them.
#pragma once

#include "sim/scheduler.hpp"

namespace tuvalo::sim {

// Logging is off until this is called.
void enable_log();
// Null detaches it.
void set_log_source(const Scheduler* scheduler);

}  // namespace tuvalo::sim
