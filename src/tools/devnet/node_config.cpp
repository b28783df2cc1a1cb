#include "devnet/node_config.hpp"

#include "devnet/host_list.hpp"
#include "launch/genesis_file.hpp"
#include "launch/key_files.hpp"
#include "node/config_file.hpp"
#include "observer/config.hpp"

namespace tuvalo::devnet {
namespace {

// A validator's ports: the four of launch::make_addresses(), then the operator interface.
constexpr int http_port_offset = 3;
constexpr int operator_port_offset = 4;
constexpr uint64_t max_body_bytes = uint64_t{1} << 30;
constexpr uint64_t max_update_bytes = uint64_t{4} << 30;

std::string format_address(net::Address address, int port_offset) {
  address.port += port_offset;
  return net::to_string(address);
}

// A host's own name may resolve to loopback on that host, so nodes on separate hosts listen on every interface.
net::Address get_listen_address(net::Address address) {
  if (!is_loopback_host(address.host)) address.host = address.host.find(':') == std::string::npos ? "0.0.0.0" : "::";
  return address;
}

// The keys that validators and observers share.
std::string format_chain_keys(const Devnet& devnet) {
  return fmt::format(
      "genesis_file = \"../genesis.toml\"\nchain_id = \"{}\"\ndata_directory = \"data\"\nmax_body_bytes = {}\n",
      to_hex(devnet.genesis.compute_chain_id()), max_body_bytes);
}

std::string format_validator_config(const Devnet& devnet, const net::Address& listen_address) {
  const protocol::ValidatorAddresses addresses = launch::make_addresses(listen_address);
  return format_chain_keys(devnet) + fmt::format("max_update_bytes = {}\n", max_update_bytes) +
         fmt::format(R"(key_directory = "keys"

[listen]
peer = "{}"
sync = "{}"
client = "{}"
http = "{}"
operator = "{}"
{})",
                     addresses.peer, addresses.sync, addresses.client, addresses.http,
                     format_address(listen_address, operator_port_offset),
                     is_loopback_host(listen_address.host) ? "" : "is_operator_network_encrypted = true\n");
}

}  // namespace

size_t get_port_count(Role role) { return role == Role::validator ? operator_port_offset + 1 : 1; }

void set_urls(Node& node, const net::Address& first_address) {
  if (node.role == Role::observer) node.http_url = "http://" + net::to_string(first_address);
  if (node.role != Role::validator) return;
  node.http_url = "http://" + format_address(first_address, http_port_offset);
  node.operator_url = "http://" + format_address(first_address, operator_port_offset);
}

Result<> write_configs(const Devnet& devnet, const std::vector<net::Address>& addresses, bool has_archive) {
  if (has_archive) TUVALO_TRY(storage::get_posix_file_system().create_directory(devnet.directory / "archive"));
  const size_t verifiers_per_validator = devnet.get_nodes(Role::verifier).size() / devnet.genesis.validators.size();
  std::vector<std::string> texts;
  for (const Node& node : devnet.nodes) {
    const net::Address& address = addresses[texts.size()];
    const net::Address listen_address = get_listen_address(address);
    if (node.role == Role::validator) {
      texts.push_back(format_validator_config(devnet, listen_address));
    } else if (node.role == Role::observer) {
      texts.push_back(fmt::format("{}listen = \"{}\"\n", format_chain_keys(devnet), net::to_string(listen_address)));
    } else {
      const size_t validator_index = node.index / verifiers_per_validator;
      const Path key_path = launch::get_key_path(devnet.get_key_directory(node), launch::KeyKind::tls);
      texts[validator_index] +=
          fmt::format("\n[[verifiers]]\naddress = \"{}\"\ntls_key = \"{}\"\n", net::to_string(address),
                      to_hex(TUVALO_TRY(launch::read_tls_identity(key_path)).certificate.public_key));
      texts.push_back(fmt::format(
          "listen = \"{}\"\ntls_key_file = \"keys/tls.key\"\n\n[[validators]]\nconsensus_key = \"{}\"\n",
          net::to_string(listen_address), to_hex(devnet.genesis.validators[validator_index].descriptor.consensus_key)));
    }
  }
  for (size_t index = 0; index < texts.size(); ++index) {
    if (has_archive && devnet.nodes[index].role != Role::verifier)
      texts[index] += "\n[[archives]]\ndirectory = \"../archive\"\n";
    TUVALO_TRY(launch::create_text_file(devnet.get_config_path(devnet.nodes[index]), texts[index]));
  }
  return {};
}

Result<> apply_settings(const Devnet& devnet, const Node& node, const std::vector<std::string>& settings) {
  const Path path = devnet.get_config_path(node);
  const std::string old_text = TUVALO_TRY(launch::read_text_file(path));
  std::string text = old_text;
  for (const std::string& setting : settings) {
    const size_t colon = setting.substr(0, setting.find('=')).find(':');
    const bool has_role = colon != std::string::npos;
    if ((has_role ? TUVALO_TRY(parse_role(setting.substr(0, colon))) : Role::validator) != node.role) continue;
    text = TUVALO_TRY(launch::apply_toml_assignment(text, has_role ? setting.substr(colon + 1) : setting));
  }
  if (text == old_text) return {};

  TUVALO_TRY(launch::replace_text_file(path, text));
  const Result<Path> checked = check_config(node.role, path);
  if (checked) return {};
  TUVALO_TRY(launch::replace_text_file(path, old_text));
  return tl::unexpected(checked.error());
}

Result<Path> check_config(Role role, const Path& path) {
  if (role == Role::validator) return TUVALO_TRY(node::read_validator_config(path)).data_directory;
  if (role == Role::observer) return TUVALO_TRY(observer::read_observer_config(path)).data_directory;
  TUVALO_TRY(node::read_verifier_config(path));
  return Path();
}

}  // namespace tuvalo::devnet
