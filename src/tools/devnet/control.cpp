#include "devnet/control.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/json.hpp>

#include "devnet/directory_lock.hpp"
#include "devnet/feeder.hpp"
#include "devnet/funding.hpp"
#include "devnet/host_list.hpp"
#include "devnet/node_config.hpp"
#include "devnet/trader_gateway.hpp"
#include "devnet/trading_page.hpp"
#include "devnet/wait.hpp"
#include "launch/toml_schema.hpp"
#include "net/http.hpp"
#include "net/system_runtime.hpp"
#include "node/run.hpp"

namespace tuvalo::devnet {
namespace {

namespace json = boost::json;

constexpr Duration startup_timeout = 120s;

// What the last start of a node left. A node that was never started here has none.
struct NodeState {
  ProcessId process;
  Path data_directory;
};

Path get_state_path(const Devnet& devnet, const Node& node) { return devnet.get_node_directory(node) / "process.toml"; }

void bind_state(launch::TomlSchema& schema, NodeState& state) {
  schema.require("pid", state.process.pid, 0);
  schema.require("start_time_ticks", state.process.start_time_ticks);
  schema.require("data_directory", state.data_directory);
}

Result<std::optional<NodeState>> read_state(const Devnet& devnet, const Node& node) {
  if (!std::filesystem::exists(get_state_path(devnet, node))) return std::nullopt;
  NodeState state;
  TUVALO_TRY(launch::read_toml_file(get_state_path(devnet, node), [&](auto& schema) { bind_state(schema, state); }));
  return state;
}

Result<> write_state(const Devnet& devnet, const Node& node, NodeState state) {
  return launch::replace_text_file(get_state_path(devnet, node),
                                   launch::format_toml([&](auto& schema) { bind_state(schema, state); }));
}

Result<std::vector<Node>> select_nodes(const Devnet& devnet, const NodeSelection& selection) {
  std::vector<Node> nodes = devnet.nodes;
  if (selection.host) {
    std::erase_if(nodes, [&](const Node& node) { return node.host != boost::to_lower_copy(*selection.host); });
    if (nodes.empty()) return make_error("the devnet has no node on the host \"{}\"", *selection.host);
  }
  if (const std::optional<uint32_t> index = selection.validator_index) {
    std::erase_if(nodes, [&](const Node& node) { return node.role != Role::validator || node.index != *index; });
    if (nodes.empty())
      return make_error("the devnet has no validator {}{}", *index, selection.host ? " on that host" : "");
  }
  return nodes;
}

Result<> write_listing(const Devnet& devnet) {
  json::object listing{{"chain_id", to_hex(devnet.genesis.compute_chain_id())},
                       {"genesis_file", devnet.get_genesis_path().string()},
                       {"validators", json::array()},
                       {"observers", json::array()},
                       {"verifiers", json::array()}};
  for (const Node& node : devnet.nodes) {
    const std::optional<NodeState> state = TUVALO_TRY(read_state(devnet, node));
    json::object entry{{"index", node.index},
                       {"pid", state ? json::value(state->process.pid) : json::value()},
                       {"host", node.host},
                       {"config_file", devnet.get_config_path(node).string()},
                       {"log_file", devnet.get_log_path(node).string()}};
    if (node.role != Role::verifier) {
      entry["data_dir"] = (state ? state->data_directory : devnet.get_node_directory(node) / "data").string();
      entry["http_url"] = node.http_url;
    }
    if (node.role == Role::validator) {
      const protocol::GenesisValidator& validator = devnet.genesis.validators.at(node.index);
      entry["stake"] = validator.stake.value / protocol::default_min_bond.value;
      entry["client_address"] = validator.descriptor.addresses.client;
      entry["operator_url"] = node.operator_url;
    }
    listing.at(fmt::format("{}s", get_name(node.role))).as_array().push_back(std::move(entry));
  }
  TUVALO_TRY(list_bridges(devnet, listing));
  TUVALO_TRY(list_page(devnet, listing));
  return launch::replace_text_file(devnet.directory / "devnet.json", json::serialize(listing) + "\n");
}

// The nodes of a host share its cores evenly, unless the configuration already says otherwise.
Result<std::vector<std::string>> collect_settings(const Devnet& devnet, const Node& node, const StartOptions& options) {
  std::vector<std::string> settings;
  const std::string config_text = TUVALO_TRY(launch::read_text_file(devnet.get_config_path(node)));
  if (node.role != Role::observer && config_text.find("core_count") == std::string::npos) {
    const size_t node_count = std::ranges::count_if(devnet.nodes, [&](const Node& other) {
      return other.role != Role::observer && (other.host == node.host || is_loopback_host(other.host));
    });
    const size_t core_count = (net::get_available_core_count() + node_count - 1) / node_count;
    settings.push_back(fmt::format("{}:core_count={}", get_name(node.role), core_count));
  }
  if (options.data_root && node.role != Role::verifier) {
    const Path data_directory = std::filesystem::absolute(*options.data_root) / node.get_name();
    settings.push_back(fmt::format("{}:data_directory={}", get_name(node.role), data_directory.string()));
  }
  settings.insert(settings.end(), options.settings.begin(), options.settings.end());
  return settings;
}

Result<> start_node(const Devnet& devnet, const Node& node, const StartOptions& options) {
  const std::optional<NodeState> old_state = TUVALO_TRY(read_state(devnet, node));
  if (old_state && is_running(old_state->process)) return {};

  TUVALO_TRY(apply_settings(devnet, node, TUVALO_TRY(collect_settings(devnet, node, options))));
  const Path config_path = devnet.get_config_path(node);
  NodeState state{.data_directory = TUVALO_TRY(check_config(node.role, config_path))};
  if (state.data_directory.empty()) state.data_directory = devnet.get_node_directory(node);
  const bool is_first_start = !old_state && !options.is_rejoining;
  if (node.role == Role::validator && is_first_start) {
    TUVALO_TRY(node::initialize_data_directory(storage::get_posix_file_system(), state.data_directory));
  }

  const Path log_path = devnet.get_log_path(node);
  state.process = TUVALO_TRY(
      start_process({std::string(get_name(node.role)), "--config", config_path}, log_path, options.lifetime));
  TUVALO_TRY(write_state(devnet, node, state));
  if (node.role == Role::validator && !is_first_start) {
    TUVALO_TRY(start_process(
        {"devnet", "restore-prices", "--dir", devnet.directory, "--validator", std::to_string(node.index)}, log_path,
        options.lifetime));
  }
  return {};
}

Result<> check_live(const Node& node, const std::string& chain_id, net::HttpClient& client) {
  // The node may not have exited yet although another devnet holds its port.
  if (TUVALO_TRY(client.get("/v1/chain")).body.find(chain_id) == std::string::npos) {
    return make_error("{} does not serve the chain {}", node.http_url, chain_id);
  }
  const net::HttpResponse response = TUVALO_TRY(client.get("/v1/status"));
  json::error_code error;
  const json::value status = json::parse(response.body, error);
  const auto has_value = [&](std::string_view pointer, const json::value& expected) {
    const json::value* value = status.find_pointer(pointer, error);
    return value != nullptr && *value == expected;
  };
  const bool is_voting = node.role != Role::validator || has_value("/is_voting", true);
  if (has_value("/state", "live") && !has_value("/epoch", 0) && is_voting) return {};
  return make_error("its status is {}", response.body);
}

// Epoch 0 only deals the first epoch key, and takes no orders.
Result<> wait_until_live(const Devnet& devnet) {
  const std::string chain_id = to_hex(devnet.genesis.compute_chain_id());
  for (const Node& node : devnet.nodes) {
    if (node.role == Role::verifier) continue;
    net::HttpClient client(node.http_url, {.timeout = 1s});
    Result<> liveness;
    Result<> running;
    wait_until(startup_timeout, [&] {
      return (liveness = check_live(node, chain_id, client)) || !(running = check_nodes_running(devnet));
    });
    TUVALO_TRY(running);
    if (!liveness) {
      return make_error("{} is not live after {} s: {}; see {}", node.get_name(), startup_timeout / 1s,
                        liveness.error().message, devnet.get_log_path(node).string());
    }
  }
  return check_nodes_running(devnet);
}

}  // namespace

Result<> start_nodes(const Devnet& devnet, const StartOptions& options) {
  const std::vector<Node> nodes = TUVALO_TRY(select_nodes(devnet, options.selection));
  const auto is_on_another_host = [&](const Node& node) {
    return node.host != nodes[0].host && !is_loopback_host(node.host);
  };
  if (std::ranges::any_of(nodes, is_on_another_host)) {
    return make_error("the devnet spans several hosts; on each, run: tuvalo devnet start --dir DIRECTORY --host NAME");
  }
  const auto lock = TUVALO_TRY(lock_directory(devnet.directory));
  Result<> result;
  for (const Node& node : nodes) {
    const Result<> started = start_node(devnet, node, options);
    if (result && !started) result = make_error("cannot start {}: {}", node.get_name(), started.error().message);
  }
  if (result) result = start_bridges(devnet, options.selection.validator_index);
  if (result && !options.selection.validator_index) result = start_page(devnet);
  TUVALO_TRY(write_listing(devnet));
  return result;
}

Result<> stop_nodes(const Devnet& devnet, const NodeSelection& selection) {
  const auto lock = TUVALO_TRY(lock_directory(devnet.directory));
  if (!selection.validator_index) TUVALO_TRY(stop_gateways(devnet));
  if (!selection.validator_index) TUVALO_TRY(stop_page(devnet));
  TUVALO_TRY(stop_bridges(devnet, selection.validator_index));
  std::vector<ProcessId> processes;
  for (const Node& node : TUVALO_TRY(select_nodes(devnet, selection))) {
    if (const std::optional<NodeState> state = TUVALO_TRY(read_state(devnet, node)))
      processes.push_back(state->process);
  }
  return stop_processes(processes);
}

Result<> check_nodes_running(const Devnet& devnet) {
  for (const Node& node : devnet.nodes) {
    const std::optional<NodeState> state = TUVALO_TRY(read_state(devnet, node));
    if (!state || is_running(state->process)) continue;
    const Path log_path = devnet.get_log_path(node);
    return make_error("{} has exited; {} ends with: {}", node.get_name(), log_path.string(), read_last_line(log_path));
  }
  return {};
}

Result<> restore_prices_when_listening(const Devnet& devnet, uint32_t validator_index) {
  const Node validator = TUVALO_TRY(select_nodes(devnet, {.validator_index = validator_index})).front();
  const std::optional<NodeState> state = TUVALO_TRY(read_state(devnet, validator));
  Result<> result;
  const bool is_finished = wait_until(startup_timeout, [&] {
    return (state && !is_running(state->process)) || (result = restore_prices(devnet, validator));
  });
  return is_finished ? Result<>() : result;
}

Result<> bring_up(const Devnet& devnet, const StartOptions& options, std::ostream& progress) {
  const auto start_and_fund = [&]() -> Result<> {
    TUVALO_TRY(start_nodes(devnet, options));
    progress << fmt::format("started {} nodes in {}\n", devnet.nodes.size(), devnet.directory.string());
    TUVALO_TRY(wait_until_live(devnet));
    TUVALO_TRY(fund_traders(devnet, progress));
    if (!options.bridge) return {};
    TUVALO_TRY(create_bridges(devnet, *options.bridge));
    progress << "deployed the bridge contract and started the bridges\n";
    if (options.has_page) TUVALO_TRY(create_page(devnet, options.bridge->base_port));
    return write_listing(devnet);
  };
  Result<> result = start_and_fund();
  if (!result) TUVALO_TRY(stop_nodes(devnet));
  return result;
}

}  // namespace tuvalo::devnet
