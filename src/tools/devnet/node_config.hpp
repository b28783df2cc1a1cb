// Writes and changes the configuration files of a devnet's nodes. Their paths are relative, so the directory can move.
#pragma once

#include "devnet/devnet.hpp"
#include "net/address.hpp"

namespace tuvalo::devnet {

// A node listens on this many consecutive ports.
size_t get_port_count(Role role);
void set_urls(Node& node, const net::Address& first_address);

// `addresses` holds the first address of each of devnet.nodes. With `has_archive`, the nodes share the directory
// "archive", which it creates.
[[nodiscard]] Result<> write_configs(const Devnet& devnet, const std::vector<net::Address>& addresses,
                                     bool has_archive);

// A setting is "KEY=VALUE" for validators, or "ROLE:KEY=VALUE". Those for the node's role are written to its file,
// unless the node would refuse the result.
[[nodiscard]] Result<> apply_settings(const Devnet& devnet, const Node& node, const std::vector<std::string>& settings);

// Reads the file as the node would. Returns its data directory, which is empty for a verifier.
[[nodiscard]] Result<Path> check_config(Role role, const Path& path);

}  // namespace tuvalo::devnet
