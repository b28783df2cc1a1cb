#include "bridge/config.hpp"

#include "execution/bridge_ledger.hpp"
#include "launch/key_files.hpp"
#include "net/loopback.hpp"

namespace tuvalo::bridge {
namespace {

std::string format_url(const net::Url& url) {
  return fmt::format("{}://{}{}", url.is_https ? "https" : "http", net::to_string(url.address), url.target);
}

void bind_evm(launch::TomlSchema& schema, Config& config) {
  schema.mark_required("rpc_url");
  schema.bind_text("rpc_url", config.rpc_url, format_url, parse_rpc_url);
  schema.bind_text(
      "contract", config.contract, [](const auto& address) { return address ? evm::format_data(*address) : ""; },
      [](const std::string& text) -> Result<std::optional<evm::Address>> {
        if (text.empty()) return std::nullopt;
        return TUVALO_TRY(evm::parse_address(text));
      });
  schema.bind("first_block", config.first_block);
  schema.require("key_file", config.evm_key_file);
  schema.bind("max_fee_gwei", config.sender.max_fee_gwei, 1, 1'000'000);
  schema.bind("resend_interval_ms", config.sender.resend_interval, 100ms);
  schema.bind("poll_interval_ms", config.poll_interval, 10ms);
}

void bind_config(launch::TomlSchema& schema, Config& config) {
  schema.require("operator_url", config.operator_url);
  schema.bind("is_operator_network_encrypted", config.is_operator_network_encrypted);
  schema.require("key_directory", config.key_directory);
  schema.bind("next_consensus_key_file", config.next_consensus_key_file);
  schema.require("data_directory", config.data_directory);
  schema.require("listen", config.listen);
  schema.require("public_url", config.public_url);
  launch::bind_log_level(schema, config.log_level);
  schema.bind("is_relaying", config.is_relaying);
  schema.bind("relay_delay_ms", config.relay_delay);
  schema.bind("checkpoint_interval_ms", config.checkpoint_interval);
  schema.mark_required("evm");
  schema.bind_table("evm", [&](launch::TomlSchema& table) { bind_evm(table, config); });
}

Result<> validate_config(const Config& config) {
  TUVALO_TRY(net::parse_url(config.public_url));
  if (config.public_url.size() > execution::BridgeLedger::max_url_bytes)
    return make_error("public_url has more than {} bytes", execution::BridgeLedger::max_url_bytes);
  const net::Url url = TUVALO_TRY(net::parse_url(config.operator_url));
  if (url.is_https || net::is_loopback_host(url.address.host) || config.is_operator_network_encrypted) return {};
  return make_error(
      "operator_url would send the token to {} in plain HTTP; use https or a loopback address, or set "
      "is_operator_network_encrypted if the address belongs to a VPN",
      url.address.host);
}

}  // namespace

Result<evm::Address> Config::get_contract() const {
  if (contract) return *contract;
  return make_error("evm.contract is not set; `tuvalo contract deploy` prints it");
}

Result<Config> read_config(const Path& path) {
  Config config;
  TUVALO_TRY(launch::read_toml_file(path, [&](launch::TomlSchema& schema) { bind_config(schema, config); }));
  if (const Result<> valid = validate_config(config); !valid)
    return make_error("{}: {}", path.string(), valid.error().message);
  return config;
}

std::string format_config(Config config) {
  return launch::format_toml([&](launch::TomlSchema& schema) { bind_config(schema, config); });
}

Result<net::Url> parse_rpc_url(const std::string& text) {
  Result<net::Url> url = net::parse_url(text);
  if (url && url->address.host.find('@') == std::string::npos) return url;
  return make_error("expected http:// or https://, a host, and no space or user name");
}

Result<std::vector<crypto::SigningKey>> read_consensus_keys(const Config& config) {
  constexpr launch::KeyKind kind = launch::KeyKind::consensus;
  std::vector keys{TUVALO_TRY(launch::read_signing_key(launch::get_key_path(config.key_directory, kind), kind))};
  if (config.next_consensus_key_file)
    keys.push_back(TUVALO_TRY(launch::read_signing_key(*config.next_consensus_key_file, kind)));
  return keys;
}

}  // namespace tuvalo::bridge
