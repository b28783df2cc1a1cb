// A devnet's EVM node, bridge contract and bridge processes, in the subdirectories evm and bridge-N. They need the
// files of `make contracts`, which data_files.hpp finds.
#pragma once

#include <boost/json/fwd.hpp>

#include "devnet/devnet.hpp"

namespace tuvalo::devnet {

struct BridgeOptions {
  uint32_t dispute_s = 10;
  uint32_t handover_s = 30;
  std::optional<uint16_t> base_port;  // that of the nodes, whose ports these follow
};

[[nodiscard]] Result<> check_bridge_options(const BridgeOptions& options);
// Starts the EVM node, deploys and funds the contract, starts the bridges, and waits until each knows all others. The
// chain must be running.
[[nodiscard]] Result<> create_bridges(const Devnet& devnet, const BridgeOptions& options);
bool has_bridges(const Devnet& devnet);
// A line for each URL and contract address.
[[nodiscard]] Result<std::string> format_bridges(const Devnet& devnet);

// These three do nothing unless has_bridges(). With `validator_index`, the first two affect only that bridge.
[[nodiscard]] Result<> start_bridges(const Devnet& devnet, std::optional<uint32_t> validator_index);
[[nodiscard]] Result<> stop_bridges(const Devnet& devnet, std::optional<uint32_t> validator_index);
// Adds the keys evm and bridges of devnet.json.
[[nodiscard]] Result<> list_bridges(const Devnet& devnet, boost::json::object& listing);

// Mints `amount`, deposits it in the contract, and returns once the chain has credited it.
[[nodiscard]] Result<> deposit_through_bridge(const Devnet& devnet, const crypto::AccountId& account,
                                              protocol::Money amount);

}  // namespace tuvalo::devnet
