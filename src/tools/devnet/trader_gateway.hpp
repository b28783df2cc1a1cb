// Gateways for a devnet's traders, each in a subdirectory that keeps its credentials and journal across starts.
#pragma once

#include "devnet/devnet.hpp"
#include "devnet/process.hpp"

namespace tuvalo::devnet {

// Starts the trader's gateway unless it is running, and waits until it answers. Port 0 picks a free one.
// Returns its url, api_key, api_secret, pid and more as one line of JSON.
// Without `trader_index`, it serves the personal account, which it funds at its first start.
[[nodiscard]] Result<std::string> start_gateway(const Devnet& devnet, std::optional<uint32_t> trader_index,
                                                uint16_t port);
[[nodiscard]] Result<> stop_gateways(const Devnet& devnet);

}  // namespace tuvalo::devnet
