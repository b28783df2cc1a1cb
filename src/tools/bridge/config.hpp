// The configuration of `tuvalo bridge`. config/bridge.toml explains each key.
#pragma once

#include "crypto/signature.hpp"
#include "evm/transaction_sender.hpp"
#include "launch/log_level.hpp"

namespace tuvalo::bridge {

using launch::Path;

struct Config {
  std::string operator_url;
  bool is_operator_network_encrypted = false;
  Path key_directory;  // the validator's
  std::optional<Path> next_consensus_key_file;
  Path data_directory;
  net::Address listen;
  std::string public_url;
  launch::LogLevel log_level;

  net::Url rpc_url;
  std::optional<evm::Address> contract;  // absent before the deployment
  uint64_t first_block = 0;
  Path evm_key_file;
  evm::SenderOptions sender;
  Duration poll_interval = 500ms;

  bool is_relaying = true;  // If false, it sends only locks.
  Duration relay_delay = 36s;
  Duration checkpoint_interval = 60s;

  [[nodiscard]] Result<evm::Address> get_contract() const;
};

[[nodiscard]] Result<Config> read_config(const Path& path);
std::string format_config(Config config);
// No error quotes `text`, which may hold an API key.
[[nodiscard]] Result<net::Url> parse_rpc_url(const std::string& text);
[[nodiscard]] Result<std::vector<crypto::SigningKey>> read_consensus_keys(const Config& config);

}  // namespace tuvalo::bridge
