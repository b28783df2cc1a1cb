// The ingress's configuration. Quotas lie above what a large market maker sends.
#pragma once

#include "ingress/token_bucket.hpp"
#include "net/network.hpp"

namespace tuvalo::ingress {

struct Options {
  net::Address address;
  net::TlsIdentity identity;
  // A batch is sealed at once if the previous one is at least this old, and otherwise when it is.
  Duration batch_interval = 2ms;
  Quota connection_order_quota{.per_second = 250'000, .burst = 100'000};
  Quota account_order_quota{.per_second = 200'000, .burst = 80'000};
  size_t max_connection_count = 65'536;
  size_t max_login_count = 2'000'000;
  size_t max_connection_login_count = 500'000;
  // Past it, the connections with the longest send queues are closed.
  size_t max_total_queued_bytes = size_t{1} << 30;
  Duration idle_timeout = 60s;
};

}  // namespace tuvalo::ingress
