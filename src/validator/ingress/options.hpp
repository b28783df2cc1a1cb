// The ingress's configuration.
#pragma once

#include "net/network.hpp"
#include "util/time.hpp"

namespace tuvalo::ingress {

struct Options {
  net::Address address;
  // The least time between two batches, unless the second is full or ends at a cutoff.
  Duration batch_interval = 2ms;
  size_t max_connection_count = 65'536;
  size_t max_login_count = 2'000'000;
  size_t max_connection_login_count = 500'000;
  // Past it, the connections with the longest send queues are closed.
  size_t max_total_queued_bytes = size_t{1} << 30;
  Duration idle_timeout = 60s;
};

}  // namespace tuvalo::ingress
