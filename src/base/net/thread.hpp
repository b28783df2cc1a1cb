// Starts named threads under the scheduling policy of their priority. journal/decisions/thread-priorities.md has the
// measurements.
#pragma once

#include <string>
#include <thread>

#include "net/runtime.hpp"

namespace tuvalo::net {

// Linux shows the first 15 characters of `name`.
std::thread start_thread(std::string name, Priority priority, Task body);

}  // namespace tuvalo::net
