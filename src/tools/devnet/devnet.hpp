// A development chain in one relocatable directory: its genesis, its nodes' keys and configuration, and the seed of its
// traders. Whoever can read the directory holds every key, so it is never for real funds.
#pragma once

#include "crypto/keys.hpp"
#include "launch/text_file.hpp"
#include "protocol/genesis.hpp"
#include "trace/trace.hpp"

namespace tuvalo::devnet {

using launch::Path;

TUVALO_NAMED_ENUM(Role, validator, verifier, observer)
[[nodiscard]] Result<Role> parse_role(std::string_view name);

struct Node {
  Role role = Role::validator;
  uint32_t index = 0;  // Within its role.
  std::string host;
  std::string http_url;      // Empty for a verifier.
  std::string operator_url;  // Of a validator.

  // Such as "validator-3", which is also the name of its subdirectory.
  std::string get_name() const;
};

struct Devnet {
  Path directory;  // Absolute.
  crypto::Hash seed{};
  protocol::Genesis genesis;
  // The trader count, the balance that each is funded with, and the markets' first prices.
  trace::TraceHeader header;
  std::vector<Node> nodes;  // Ascending by role and index.

  std::vector<Node> get_nodes(Role role) const;
  Path get_genesis_path() const { return directory / "genesis.toml"; }
  Path get_node_directory(const Node& node) const { return directory / node.get_name(); }
  Path get_key_directory(const Node& node) const { return get_node_directory(node) / "keys"; }
  Path get_config_path(const Node& node) const { return get_node_directory(node) / "config.toml"; }
  Path get_log_path(const Node& node) const { return get_node_directory(node) / "log"; }

  [[nodiscard]] Result<> check_trader_index(uint32_t trader_index) const;
  // Costs three curve multiplications. Thread-safe.
  crypto::TraderKeys derive_trader_keys(uint32_t trader_index) const;
};

[[nodiscard]] Result<Devnet> open_devnet(const Path& directory);
// Writes the file that open_devnet reads, apart from the genesis.
[[nodiscard]] Result<> write_manifest(Devnet devnet);

}  // namespace tuvalo::devnet
