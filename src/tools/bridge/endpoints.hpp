// The public HTTP interface of a bridge process, for its peers and for traders. docs/bridge.md lists the endpoints.
#pragma once

#include "bridge/shared_state.hpp"
#include "flow/token_bucket.hpp"

namespace tuvalo::bridge {

// Thread-safe.
net::HttpResponse answer_request(SharedState& shared, const net::HttpRequest& request);

// Limits each host's share of the server's thread, its bandwidth and SharedState::mutex. Not thread-safe.
class ClientLimiter {
 public:
  // A request takes one token, and one more for each `bytes_per_token` of its response.
  static constexpr flow::Quota quota{.per_second = 1'000, .burst = 4'000};
  static constexpr size_t bytes_per_token = 4'096;

  // Gives status 429 while the host has no token.
  net::HttpResponse answer_request(SharedState& shared, const net::HttpRequest& request, Instant now);

 private:
  static constexpr size_t max_host_count = 65'536;

  std::map<std::string, flow::TokenBucket> buckets_;  // by host
};

}  // namespace tuvalo::bridge
