#include "devnet/create.hpp"

#include "devnet/host_list.hpp"
#include "devnet/node_config.hpp"
#include "devnet/ports.hpp"
#include "launch/genesis_file.hpp"
#include "launch/key_files.hpp"
#include "protocol/limits.hpp"
#include "trace/generator.hpp"
#include "trace/reader.hpp"

namespace tuvalo::devnet {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view chain_name = "devnet";
constexpr std::string_view loopback_host = "127.0.0.1";

Result<> check_range(std::string_view name, uint64_t value, uint64_t min, uint64_t max) {
  if (value < min || value > max) return make_error("the {} must be from {} to {}, not {}", name, min, max, value);
  return {};
}

Result<trace::TraceHeader> choose_header(const CreateOptions& options) {
  if (options.trace_path && (options.trader_count || options.market_count)) {
    return make_error("a trace sets the traders and markets itself; leave out --traders and --markets");
  }
  std::optional<trace::TraceHeader> header;
  if (options.trace_path) header = TUVALO_TRY(trace::open_trace(*options.trace_path))->get_header();
  const uint32_t trader_count = header ? header->trader_count : options.trader_count.value_or(default_trader_count);
  const size_t market_count = header ? header->markets.size() : options.market_count.value_or(default_market_count);
  constexpr uint32_t max_trader_count = 500'000;
  TUVALO_TRY(check_range("trader count", trader_count, 1, max_trader_count));
  TUVALO_TRY(check_range("market count", market_count, 1, protocol::max_market_count));
  return header ? *header : trace::make_workload_header(trader_count, market_count);
}

Result<std::vector<uint32_t>> choose_stakes(const CreateOptions& options, size_t default_count) {
  const size_t count = options.validator_count.value_or(options.stakes.empty() ? default_count : options.stakes.size());
  TUVALO_TRY(check_range("validator count", count, 1, protocol::max_validator_count));
  if (options.stakes.empty()) return std::vector<uint32_t>(count, 1);
  if (options.stakes.size() != count)
    return make_error("{} stakes are given for {} validators", options.stakes.size(), count);
  constexpr uint32_t max_stake_weight = 1'000'000;
  for (const uint32_t stake : options.stakes) TUVALO_TRY(check_range("stake", stake, 1, max_stake_weight));
  return options.stakes;
}

// Each role's nodes take its hosts in turn. Without hosts of its role, a node joins the validator that it serves.
std::vector<Node> assign_hosts(const CreateOptions& options, const HostList& hosts, uint32_t validator_count) {
  std::vector<Node> nodes;
  const auto add_nodes = [&](Role role, uint32_t count, uint32_t nodes_per_validator) {
    for (uint32_t index = 0; index < count; ++index) {
      const std::string host = hosts.contains(role) ? hosts.at(role)[index % hosts.at(role).size()]
                                                    : nodes[index / nodes_per_validator % validator_count].host;
      nodes.push_back({.role = role, .index = index, .host = host});
    }
  };
  add_nodes(Role::validator, validator_count, 1);
  add_nodes(Role::verifier, validator_count * options.verifiers_per_validator, options.verifiers_per_validator);
  add_nodes(Role::observer, options.observer_count, 1);
  return nodes;
}

// Returns each node's first address, and sets its URLs.
Result<std::vector<net::Address>> assign_ports(const CreateOptions& options, std::vector<Node>& nodes) {
  size_t port_count = 0;
  for (const Node& node : nodes) port_count += get_port_count(node.role);
  size_t port = options.base_port.value_or(default_host_list_base_port);
  if (options.base_port || options.host_list_path) {
    TUVALO_TRY(check_range("base port", port, 1, 65'536 - port_count));
    TUVALO_TRY(reserve_fixed_ports(port, port_count, options.directory));
  } else {
    port = TUVALO_TRY(reserve_ports(port_count, options.directory));
  }

  std::vector<net::Address> addresses;
  for (Node& node : nodes) {
    addresses.push_back({node.host, static_cast<uint16_t>(port)});
    set_urls(node, addresses.back());
    port += get_port_count(node.role);
  }
  return addresses;
}

Result<> create_keys(const Devnet& devnet, const Node& node) {
  crypto::SeededRandom random(crypto::compute_prf(devnet.seed, node.get_name()));
  const Path directory = devnet.get_key_directory(node);
  if (node.role == Role::validator) return launch::create_key_directory(directory, random);
  if (node.role == Role::observer) return {};
  return launch::create_key_file(launch::get_key_path(directory, launch::KeyKind::tls), launch::KeyKind::tls, random);
}

Result<Path> write_chain_file(const CreateOptions& options, const Devnet& devnet) {
  protocol::Genesis chain{.name = std::string(chain_name),
                          .proof_profile = options.proof_profile,
                          .snapshot_blocks = options.snapshot_blocks,
                          .parameters = {.epoch_blocks = options.epoch_blocks}};
  for (size_t market = 0; market < devnet.header.markets.size(); ++market) {
    chain.markets.push_back(trace::make_market_parameters(devnet.header, market));
  }
  std::string text = launch::format_chain_file(chain);
  for (const std::string& setting : options.chain_settings)
    text = TUVALO_TRY(launch::apply_toml_assignment(text, setting));
  Path path = devnet.directory / "chain.toml";
  TUVALO_TRY(launch::create_text_file(path, text));
  return path;
}

Result<protocol::Genesis> launch_chain(const CreateOptions& options, const Devnet& devnet,
                                       const std::vector<uint32_t>& stakes,
                                       const std::vector<net::Address>& addresses) {
  std::vector<Path> descriptor_files;
  for (const Node& node : devnet.get_nodes(Role::validator)) {
    // The genesis orders validators by name, so the index is padded.
    const launch::SignedDescriptor descriptor = TUVALO_TRY(
        launch::sign_descriptor({.key_directory = devnet.get_key_directory(node),
                                 .chain_name = std::string(chain_name),
                                 .validator_name = fmt::format("validator-{:03}", node.index),
                                 .stake = protocol::Stake(stakes[node.index] * protocol::default_min_bond.value),
                                 .addresses = launch::make_addresses(addresses[node.index])}));
    descriptor_files.push_back(devnet.get_node_directory(node) / "descriptor.toml");
    TUVALO_TRY(launch::create_text_file(descriptor_files.back(), launch::format_descriptor(descriptor)));
  }
  const Path chain_file = TUVALO_TRY(write_chain_file(options, devnet));
  protocol::Genesis genesis = TUVALO_TRY(launch::assemble_genesis(chain_file, descriptor_files));
  TUVALO_TRY(launch::create_text_file(devnet.get_genesis_path(), launch::format_genesis(genesis)));
  return genesis;
}

Result<Devnet> write_devnet(const CreateOptions& options, const Path& directory) {
  HostList hosts{{Role::validator, std::vector(default_validator_count, std::string(loopback_host))}};
  if (options.host_list_path) hosts = TUVALO_TRY(read_host_list(*options.host_list_path));
  const std::vector<uint32_t> stakes = TUVALO_TRY(choose_stakes(options, hosts.at(Role::validator).size()));
  TUVALO_TRY(check_range("observer count", options.observer_count, 0, 64));
  TUVALO_TRY(check_range("verifier count per validator", options.verifiers_per_validator, 0, 32));

  Devnet devnet{.directory = directory, .header = TUVALO_TRY(choose_header(options))};
  devnet.seed = options.key_seed ? crypto::compute_tagged_hash("tuvalo/devnet-seed", to_bytes(*options.key_seed))
                                 : crypto::get_system_random().generate_bytes<32>();
  devnet.nodes = assign_hosts(options, hosts, stakes.size());
  const std::vector<net::Address> addresses = TUVALO_TRY(assign_ports(options, devnet.nodes));
  for (const Node& node : devnet.nodes) TUVALO_TRY(create_keys(devnet, node));
  devnet.genesis = TUVALO_TRY(launch_chain(options, devnet, stakes, addresses));
  TUVALO_TRY(write_configs(devnet, addresses, options.has_archive));
  for (const Node& node : devnet.nodes) TUVALO_TRY(apply_settings(devnet, node, options.settings));
  TUVALO_TRY(write_manifest(devnet));
  return devnet;
}

}  // namespace

Result<Devnet> create_devnet(const CreateOptions& options) {
  std::error_code error;
  const bool is_new = fs::create_directories(options.directory, error);
  if (error) return make_error("cannot create the directory {}: {}", options.directory.string(), error.message());
  if (!fs::is_empty(options.directory, error)) {
    return make_error("{0} is not empty; to resume a devnet in it, run: tuvalo devnet start --dir {0}",
                      options.directory.string());
  }

  const Path directory = fs::canonical(options.directory);
  Result<Devnet> devnet = write_devnet(options, directory);
  if (!devnet) {
    for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) fs::remove_all(entry, error);
    if (is_new) fs::remove(directory, error);
  }
  return devnet;
}

}  // namespace tuvalo::devnet
