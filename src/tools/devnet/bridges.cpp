#include "devnet/bridges.hpp"

#include <boost/json.hpp>

#include "bridge/contract_reader.hpp"
#include "bridge/transactions.hpp"
#include "devnet/data_files.hpp"
#include "devnet/directory_lock.hpp"
#include "devnet/node_config.hpp"
#include "devnet/ports.hpp"
#include "devnet/process.hpp"
#include "devnet/wait.hpp"
#include "net/system_clock.hpp"

namespace tuvalo::devnet {
namespace {

namespace json = boost::json;
using protocol::micro_usd_per_usd;

constexpr Duration startup_timeout = 120s;
constexpr const char* loopback_host = "127.0.0.1";
constexpr uint64_t gas_balance_wei = UINT64_MAX;
constexpr uint64_t wallet_balance_micro_usd = 1'000'000 * micro_usd_per_usd;
// So few that a user who advances the EVM node's clock hardly waits.
constexpr uint32_t max_dispute_blocks = 8;
// Above the ids that a Feeder uses.
constexpr uint64_t first_deposit_id = uint64_t{1} << 53;

// The EVM node listens on `port`, and the bridges on the following ones.
struct Deployment {
  uint16_t port = 0;
  evm::Address contract{};
  evm::Address token{};
};

Path get_evm_directory(const Devnet& devnet) { return devnet.directory / "evm"; }
Path get_deployment_path(const Devnet& devnet) { return get_evm_directory(devnet) / "deployment.toml"; }
Path get_wallet_path(const Devnet& devnet) { return get_evm_directory(devnet) / "wallet.key"; }
Path get_bridge_directory(const Devnet& devnet, size_t index) {
  return devnet.directory / fmt::format("bridge-{}", index);
}
std::string format_url(size_t port) { return fmt::format("http://{}:{}", loopback_host, port); }
net::Url make_rpc_url(uint16_t port) { return {.address = {loopback_host, port}}; }

Path get_contracts_directory() { return get_resource_directory("TUVALO_CONTRACTS_DIRECTORY", "contracts"); }

Result<Path> find_anvil() {
  if (std::optional<Path> path = find_program("anvil", get_contracts_directory())) return *path;
  return make_error("anvil is in neither {} nor PATH; run `make contracts`, or install Foundry's anvil",
                    get_contracts_directory().string());
}

void bind_deployment(launch::TomlSchema& schema, Deployment& deployment) {
  schema.require("port", deployment.port);
  schema.bind_text("contract", deployment.contract, evm::format_data, evm::parse_address);
  schema.bind_text("token", deployment.token, evm::format_data, evm::parse_address);
}

Result<Deployment> read_deployment(const Devnet& devnet) {
  Deployment deployment;
  TUVALO_TRY(
      launch::read_toml_file(get_deployment_path(devnet), [&](auto& schema) { bind_deployment(schema, deployment); }));
  return deployment;
}

// The node's clock would restart from the host's, and so run backwards if a user has advanced it.
uint64_t choose_evm_time_s(const Path& state_path) {
  json::error_code error;
  const json::value state = json::parse(launch::read_text_file(state_path).value_or(""), error);
  const json::value* saved = state.find_pointer("/block/timestamp", error);
  const uint64_t saved_time_s =
      saved != nullptr && saved->is_string() ? std::strtoull(saved->get_string().c_str(), nullptr, 16) : 0;
  return std::max(saved_time_s + 1, net::SystemClock().get_wall_time_ms() / 1000);
}

// A block a second, each final after four more. The state file has all but the last second's.
Result<> start_evm(const Devnet& devnet, uint16_t port) {
  const Path directory = get_evm_directory(devnet);
  if (TUVALO_TRY(find_recorded_process(directory))) return {};
  const Path state_path = directory / "state.json";
  const Path program = TUVALO_TRY(find_anvil());
  const std::vector<std::string> words{program,
                                       "--quiet",
                                       "--accounts=0",
                                       "--hardfork=cancun",
                                       "--block-time=1",
                                       "--slots-in-an-epoch=2",
                                       "--state-interval=1",
                                       fmt::format("--port={}", port),
                                       fmt::format("--timestamp={}", choose_evm_time_s(state_path)),
                                       "--state=" + state_path.string(),
                                       "--cache-path=" + (directory / "cache").string()};
  return record_process(directory, TUVALO_TRY(start_program(words, directory / "log", Lifetime::detached)));
}

// Fails with the end of the log in `directory` if `check` has not succeeded by the timeout or the process's end.
Result<> wait_for_process(const Path& directory, const std::function<Result<>()>& check) {
  Result<> result;
  wait_until(startup_timeout,
             [&] { return (result = check()) || !find_recorded_process(directory).value_or(std::nullopt); });
  if (result) return {};
  return make_error("{} is not ready: {}; its log ends with: {}", directory.string(), result.error().message,
                    read_last_line(directory / "log"));
}

Result<evm::AccountKey> create_funded_key(const Devnet& devnet, evm::RpcClient& rpc, const Path& path) {
  const crypto::SecretKey secret(crypto::compute_prf(devnet.seed, path.lexically_relative(devnet.directory).string()));
  evm::AccountKey key = TUVALO_TRY(evm::AccountKey::from_secret(secret));
  TUVALO_TRY(key.create_file(path));
  TUVALO_TRY(rpc.call_method("anvil_setBalance",
                             {evm::format_data(key.get_address()), evm::format_quantity(gas_balance_wei)}));
  return key;
}

Result<> mint_tokens(evm::TransactionSender& sender, const evm::Address& token, const evm::Address& recipient,
                     uint64_t amount) {
  TUVALO_TRY(sender.execute_call(
      {token, evm::encode_call("mint(address,uint256)", {evm::encode_address(recipient), evm::encode_uint(amount)})}));
  return {};
}

bridge::Config make_config(const Devnet& devnet, const Node& validator, const Deployment& deployment) {
  const auto port = static_cast<uint16_t>(deployment.port + 1 + validator.index);
  return {.operator_url = validator.operator_url,
          .key_directory = ".." / devnet.get_key_directory(validator).lexically_relative(devnet.directory),
          .data_directory = "data",
          .listen = {loopback_host, port},
          .public_url = format_url(port),
          .rpc_url = make_rpc_url(deployment.port),
          .contract = deployment.contract,
          .evm_key_file = "evm.key",
          .sender = {.resend_interval = 3s},
          .poll_interval = 100ms,
          .relay_delay = 2s,
          .checkpoint_interval = 1s};
}

// From the first validator that answers.
Result<execution::BridgeView> fetch_view(const Devnet& devnet, const execution::BridgeRequest& request) {
  Result<execution::BridgeView> view;
  for (const Node& validator : devnet.get_nodes(Role::validator)) {
    const bridge::Config config{.operator_url = validator.operator_url,
                                .key_directory = devnet.get_key_directory(validator)};
    view = TUVALO_TRY(bridge::ValidatorClient::create(config)).fetch_view(request);
    if (view && view->is_current) break;
  }
  return view;
}

// The contract gets what the chain has credited so far, and the personal account's balance, which is credited later.
Result<> deploy_contracts(const Devnet& devnet, const BridgeOptions& options, evm::RpcClient& rpc,
                          Deployment& deployment) {
  evm::TransactionSender sender(rpc, TUVALO_TRY(create_funded_key(devnet, rpc, get_wallet_path(devnet))));
  const Path directory = get_contracts_directory();
  deployment.token =
      TUVALO_TRY(bridge::deploy_bytecode(sender, directory / "DevnetToken.hex")).contract_address.value();
  TUVALO_TRY(mint_tokens(sender, deployment.token, sender.get_address(), wallet_balance_micro_usd));
  const bridge::ContractSettings settings{
      .token = deployment.token,
      .first_deposit_id = first_deposit_id,
      .dispute_s = options.dispute_s,
      .handover_s = options.handover_s,
      .lock_stake_bps = 3'000,
      .limits = {1'000'000 * micro_usd_per_usd, 10'000'000 * micro_usd_per_usd},
      .relay_fee_micro_usd = micro_usd_per_usd,
      .dispute_blocks = std::min(options.dispute_s * 3 / 4 + 1, max_dispute_blocks)};
  const execution::BridgeView view = TUVALO_TRY(fetch_view(devnet, {}));
  deployment.contract = TUVALO_TRY(bridge::deploy_bridge(sender, directory / "TuvaloBridge.hex", view, settings))
                            .contract_address.value();
  const uint64_t inflow = TUVALO_TRY(fetch_view(devnet, {})).inflow_micro_usd;
  return mint_tokens(sender, deployment.token, deployment.contract, inflow + devnet.header.initial_balance.value);
}

Result<> check_connected(const std::string& url, size_t bridge_count) {
  const std::string body = TUVALO_TRY(bridge::get_body(net::HttpClient(url).get("/v1/status")));
  json::error_code error;
  const json::value status = json::parse(body, error);
  const json::value* peer_count = status.find_pointer("/peer_count", error);
  if (peer_count != nullptr && *peer_count == bridge_count) return {};
  return make_error("its status is {}", body);
}

}  // namespace

Result<> check_bridge_options(const BridgeOptions& options) {
  TUVALO_TRY(bridge::check_periods(options.dispute_s, options.handover_s));
  const Path directory = get_contracts_directory();
  if (std::error_code error; !exists(directory / "TuvaloBridge.hex", error))
    return make_error(
        "{} lacks TuvaloBridge.hex; run `make contracts`, or set TUVALO_CONTRACTS_DIRECTORY to its output",
        directory.string());
  TUVALO_TRY(find_anvil());
  return {};
}

Result<> create_bridges(const Devnet& devnet, const BridgeOptions& options) {
  const std::vector<Node> validators = devnet.get_nodes(Role::validator);
  const Path directory = get_evm_directory(devnet);
  std::error_code error;
  create_directory(directory, error);
  Deployment deployment;
  if (options.base_port) {
    size_t port = *options.base_port;
    for (const Node& node : devnet.nodes) port += get_port_count(node.role);
    if (port + validators.size() > UINT16_MAX) return make_error("the base port leaves no ports for the bridges");
    deployment.port = port;
    TUVALO_TRY(reserve_fixed_ports(deployment.port, 1 + validators.size(), devnet.directory));
  } else {
    deployment.port = TUVALO_TRY(reserve_ports(1 + validators.size(), devnet.directory));
  }

  TUVALO_TRY(start_evm(devnet, deployment.port));
  evm::RpcClient rpc(make_rpc_url(deployment.port));
  TUVALO_TRY(wait_for_process(directory, [&] { return rpc.fetch_block("latest").map([](const auto&) {}); }));
  TUVALO_TRY(deploy_contracts(devnet, options, rpc, deployment));
  for (const Node& validator : validators) {
    const Path bridge_directory = get_bridge_directory(devnet, validator.index);
    TUVALO_TRY(create_funded_key(devnet, rpc, bridge_directory / "evm.key"));
    TUVALO_TRY(launch::create_text_file(bridge_directory / "config.toml",
                                        bridge::format_config(make_config(devnet, validator, deployment))));
  }
  TUVALO_TRY(launch::create_text_file(get_deployment_path(devnet),
                                      launch::format_toml([&](auto& schema) { bind_deployment(schema, deployment); })));
  TUVALO_TRY(start_bridges(devnet, std::nullopt));
  for (const Node& validator : validators) {
    const std::string url = make_config(devnet, validator, deployment).public_url;
    TUVALO_TRY(wait_for_process(get_bridge_directory(devnet, validator.index),
                                [&] { return check_connected(url, validators.size()); }));
  }
  return {};
}

bool has_bridges(const Devnet& devnet) {
  std::error_code error;
  return exists(get_deployment_path(devnet), error);
}

Result<std::string> format_bridges(const Devnet& devnet) {
  const Deployment deployment = TUVALO_TRY(read_deployment(devnet));
  std::string text = fmt::format("evm {}\ncontract {}\ntoken {}\n", format_url(deployment.port),
                                 evm::format_data(deployment.contract), evm::format_data(deployment.token));
  for (size_t index = 0; index < devnet.genesis.validators.size(); ++index)
    text += fmt::format("bridge-{} {}\n", index, format_url(deployment.port + 1 + index));
  return text;
}

Result<> start_bridges(const Devnet& devnet, std::optional<uint32_t> validator_index) {
  if (!has_bridges(devnet)) return {};
  if (!validator_index) TUVALO_TRY(start_evm(devnet, TUVALO_TRY(read_deployment(devnet)).port));
  for (const Node& validator : devnet.get_nodes(Role::validator)) {
    const Path directory = get_bridge_directory(devnet, validator.index);
    if (validator_index.value_or(validator.index) == validator.index)
      TUVALO_TRY(start_recorded_process(directory, {"bridge", "--config", directory / "config.toml"}));
  }
  return {};
}

Result<> stop_bridges(const Devnet& devnet, std::optional<uint32_t> validator_index) {
  std::vector<Path> directories{validator_index ? get_bridge_directory(devnet, *validator_index)
                                                : get_evm_directory(devnet)};
  for (size_t index = 0; !validator_index && index < devnet.genesis.validators.size(); ++index)
    directories.push_back(get_bridge_directory(devnet, index));
  return stop_recorded_processes(directories);
}

Result<> list_bridges(const Devnet& devnet, json::object& listing) {
  if (!has_bridges(devnet)) return {};
  const Deployment deployment = TUVALO_TRY(read_deployment(devnet));
  json::object evm_node = TUVALO_TRY(describe_process(get_evm_directory(devnet), format_url(deployment.port)));
  evm_node.insert({{"contract", evm::format_data(deployment.contract)},
                   {"token", evm::format_data(deployment.token)},
                   {"wallet_key_file", get_wallet_path(devnet).string()}});
  listing["evm"] = std::move(evm_node);
  json::array& bridges = listing["bridges"].emplace_array();
  for (size_t index = 0; index < devnet.genesis.validators.size(); ++index) {
    const Path directory = get_bridge_directory(devnet, index);
    json::object entry = TUVALO_TRY(describe_process(directory, format_url(deployment.port + 1 + index)));
    entry.insert({{"index", index}, {"config_file", (directory / "config.toml").string()}});
    bridges.emplace_back(std::move(entry));
  }
  return {};
}

Result<> deposit_through_bridge(const Devnet& devnet, const crypto::AccountId& account, protocol::Money amount) {
  const Deployment deployment = TUVALO_TRY(read_deployment(devnet));
  evm::RpcClient rpc(make_rpc_url(deployment.port));
  evm::TransactionSender sender(rpc, TUVALO_TRY(evm::AccountKey::read_file(get_wallet_path(devnet))));
  auto wallet_lock = TUVALO_TRY(lock_directory(get_evm_directory(devnet)));
  TUVALO_TRY(mint_tokens(sender, deployment.token, sender.get_address(), amount.value));
  const evm::Receipt receipt =
      TUVALO_TRY(bridge::send_deposit(rpc, sender, deployment.contract, {.account = account, .amount = amount}));
  wallet_lock.reset();

  bridge::ContractHistory block;
  for (const evm::Log& log :
       TUVALO_TRY(rpc.fetch_logs(deployment.contract, receipt.block_number, receipt.block_number)))
    TUVALO_TRY(block.apply_log(log));
  const bool is_credited = wait_until(startup_timeout, [&] {
    const auto view = fetch_view(devnet, {.deposits = block.deposits});
    return view && std::ranges::count(view->deposit_statuses, execution::DepositStatus::uncredited) == 0;
  });
  if (is_credited) return {};
  return make_error("the contract has the deposit, but the chain has not credited it after {} s", startup_timeout / 1s);
}

}  // namespace tuvalo::devnet
