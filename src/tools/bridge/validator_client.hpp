// The requests of a bridge process to its validator's operator listener.
#pragma once

#include "bridge/config.hpp"
#include "execution/bridge_ledger.hpp"

namespace tuvalo::bridge {

// Returns the body of a response with status 200, and otherwise an error with the server's cause.
[[nodiscard]] Result<std::string> get_body(Result<net::HttpResponse> response);

// Not thread-safe.
class ValidatorClient {
 public:
  [[nodiscard]] static Result<ValidatorClient> create(const Config& config);

  [[nodiscard]] Result<execution::BridgeView> fetch_view(const execution::BridgeRequest& request = {});
  // Fails unless the validator shows within `timeout` that it is a member and executes new blocks.
  [[nodiscard]] Result<execution::BridgeView> fetch_live_view(Duration timeout = 15s);
  [[nodiscard]] Result<> attest_deposits(std::span<const protocol::Deposit> deposits);

 private:
  ValidatorClient(const std::string& url, const std::string& token)
      : client_(url, {.max_body_bytes = size_t{64} << 20}), headers_{{"Authorization", "Bearer " + token}} {}

  net::HttpClient client_;
  net::HttpFields headers_;
};

}  // namespace tuvalo::bridge
