// Starts and stops the nodes of a devnet that run on this host, and keeps devnet.json current.
#pragma once

#include <ostream>

#include "devnet/bridges.hpp"
#include "devnet/create.hpp"
#include "devnet/process.hpp"

namespace tuvalo::devnet {

// Selects every node unless a field is set.
struct NodeSelection {
  std::optional<std::string> host;
  std::optional<uint32_t> validator_index;
};

struct StartOptions {
  NodeSelection selection;
  // These two are written to the configuration files, so they also hold for later starts.
  std::optional<Path> data_root;
  std::vector<std::string> settings;
  // A validator's first start in this directory writes its first safety record. Set this if the directory was copied
  // or created again for a chain that has already run, so that the validator behaves as after a lost disk.
  bool is_rejoining = false;
  Lifetime lifetime = Lifetime::detached;
  std::optional<BridgeOptions> bridge;  // If set, bring_up() creates the bridges.
  bool has_page = false;                // With `bridge`, it also starts what the trading page needs.
};

// Starts the selected nodes that are not running, and does not wait for them.
[[nodiscard]] Result<> start_nodes(const Devnet& devnet, const StartOptions& options);
[[nodiscard]] Result<> stop_nodes(const Devnet& devnet, const NodeSelection& selection = {});

// Fails with the end of its log if a node that was started from this directory has ended.
[[nodiscard]] Result<> check_nodes_running(const Devnet& devnet);

// Gives a validator that has just been started the last prices, as soon as it listens.
[[nodiscard]] Result<> restore_prices_when_listening(const Devnet& devnet, uint32_t validator_index);

// Starts every node, waits until all are live, and funds the traders. Stops the nodes if it fails.
[[nodiscard]] Result<> bring_up(const Devnet& devnet, const StartOptions& options, std::ostream& progress);

}  // namespace tuvalo::devnet
