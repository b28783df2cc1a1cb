// Divides a node's open files between its clients and everything else, so that clients cannot make storage fail.
#pragma once

#include "util/result.hpp"

namespace tuvalo::api {

struct ConnectionLimits {
  size_t http_count = 0;  // for each of two listeners
  size_t trader_count = 0;
};

// Follows from the hard RLIMIT_NOFILE, which a SystemRuntime adopts, and fails if that is too low.
[[nodiscard]] Result<ConnectionLimits> get_connection_limits();

}  // namespace tuvalo::api
