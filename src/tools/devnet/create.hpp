// Creates a devnet directory by the path of a real launch: keys, signed descriptors, an assembled genesis.
#pragma once

#include "devnet/devnet.hpp"

namespace tuvalo::devnet {

inline constexpr uint32_t default_validator_count = 4;
inline constexpr uint32_t default_trader_count = 1'000;
inline constexpr uint32_t default_market_count = 120;
inline constexpr uint16_t default_host_list_base_port = 27'000;

struct CreateOptions {
  Path directory;  // Must be empty or absent.
  // By default the number of stakes, else of validator hosts, else default_validator_count.
  std::optional<uint32_t> validator_count;
  std::vector<uint32_t> stakes;  // Relative weights. Equal by default.
  uint32_t observer_count = 1;
  uint32_t verifiers_per_validator = 0;
  std::optional<uint32_t> trader_count;
  std::optional<uint32_t> market_count;
  std::optional<Path> trace_path;  // Its header gives the traders and the markets.
  crypto::ProofProfile proof_profile = crypto::ProofProfile::standard;
  uint64_t epoch_blocks = protocol::ChainParameters().epoch_blocks;
  uint64_t snapshot_blocks = protocol::Genesis().snapshot_blocks;
  // Nodes take consecutive ports. By default a free range on loopback, or default_host_list_base_port.
  std::optional<uint16_t> base_port;
  std::optional<Path> host_list_path;
  // Equal options with a key seed and a host list or base port give equal directories. By default keys are random.
  std::optional<std::string> key_seed;
  // "KEY=VALUE" for the chain file, and as for apply_settings().
  std::vector<std::string> chain_settings;
  std::vector<std::string> settings;
  bool has_archive = false;
};

// Leaves nothing behind if it fails.
[[nodiscard]] Result<Devnet> create_devnet(const CreateOptions& options);

}  // namespace tuvalo::devnet
