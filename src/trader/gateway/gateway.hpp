// The trader's gateway: Binance's USD-M futures API on loopback, over the SDK. Keys and plaintext stay in this process.
#pragma once

#include "gateway/config.hpp"
#include "net/http.hpp"

namespace tuvalo::gateway {

struct Options {
  // Called once, when the gateway starts to answer. `credentials` is null with accounts_directory.
  std::function<void(const net::Address& address, const Credentials* credentials)> on_ready;
};

// Returns on SIGINT or SIGTERM, or with the error that stopped the gateway.
[[nodiscard]] Result<> run_gateway(const Config& config, const Options& options = {});

}  // namespace tuvalo::gateway
