#include "devnet/trader_gateway.hpp"

#include <boost/json.hpp>

#include "devnet/funding.hpp"
#include "devnet/ports.hpp"
#include "devnet/wait.hpp"
#include "gateway/config.hpp"
#include "net/http.hpp"
#include "wallet/key_file.hpp"

namespace tuvalo::devnet {
namespace {

constexpr Duration startup_timeout = 60s;
constexpr std::string_view directory_prefix = "gateway-";

// Fails, naming the cause, if `port` is in use.
Result<net::Address> find_free_address(uint16_t port) {
  return TUVALO_TRY(net::start_http_server({.address = {"127.0.0.1", port}}, [](const auto&, const auto&) {}))
      ->get_address();
}

Result<ProcessId> launch_gateway(const Devnet& devnet, const Path& directory, std::optional<uint32_t> trader_index,
                                 uint16_t port) {
  if (!std::filesystem::exists(directory / "trader.key")) {
    const crypto::TraderKeys keys =
        trader_index ? devnet.derive_trader_keys(*trader_index) : TUVALO_TRY(fund_personal_account(devnet));
    TUVALO_TRY(wallet::create_key_file(directory / "trader.key", keys));
  }
  gateway::Config config{.genesis_file = "../genesis.toml", .key_file = "trader.key", .data_directory = "data"};
  if (port == 0) port = TUVALO_TRY(reserve_ports(1, directory));
  config.listen = TUVALO_TRY(find_free_address(port));
  if (const std::vector<Node> observers = devnet.get_nodes(Role::observer); !observers.empty()) {
    config.observer_url = observers.front().http_url;
  }
  TUVALO_TRY(launch::replace_text_file(directory / "config.toml", gateway::format_config(config)));
  const ProcessId process = TUVALO_TRY(
      start_process({"gateway", "--config", directory / "config.toml"}, directory / "log", Lifetime::detached));
  TUVALO_TRY(record_process(directory, process));
  return process;
}

}  // namespace

Result<std::string> start_gateway(const Devnet& devnet, std::optional<uint32_t> trader_index, uint16_t port) {
  if (trader_index) TUVALO_TRY(devnet.check_trader_index(*trader_index));
  const Path directory = devnet.directory / fmt::format("{}{}", directory_prefix,
                                                        trader_index ? std::to_string(*trader_index) : "personal");
  const gateway::Credentials credentials =
      TUVALO_TRY(gateway::read_or_create_credentials(directory / "data", directory / "trader.key"));
  std::optional<ProcessId> process = TUVALO_TRY(find_recorded_process(directory));
  if (!process) process = TUVALO_TRY(launch_gateway(devnet, directory, trader_index, port));
  const net::Address address = TUVALO_TRY(gateway::read_config(directory / "config.toml")).listen;
  if (port != 0 && port != address.port) {
    return make_error("that account's gateway is running on port {}, as process {}", address.port, process->pid);
  }

  const std::string url = "http://" + net::to_string(address);
  net::HttpClient client(url, {.timeout = 1s});
  bool is_ready = false;
  wait_until(startup_timeout, [&] {
    const Result<net::HttpResponse> response = client.get("/fapi/v1/ping");
    is_ready = response && response->status == 200;
    return is_ready || !is_running(*process);
  });
  if (!is_ready) {
    TUVALO_TRY(stop_processes({*process}));
    return make_error("the gateway did not start; {} ends with: {}", (directory / "log").string(),
                      read_last_line(directory / "log"));
  }
  return boost::json::serialize(boost::json::object{{"url", url},
                                                    {"api_key", credentials.api_key},
                                                    {"api_secret", credentials.api_secret},
                                                    {"pid", process->pid},
                                                    {"config_file", (directory / "config.toml").string()},
                                                    {"key_file", (directory / "trader.key").string()}});
}

Result<> stop_gateways(const Devnet& devnet) {
  std::vector<ProcessId> processes;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(devnet.directory, error)) {
    if (!entry.path().filename().string().starts_with(directory_prefix)) continue;
    if (const std::optional<ProcessId> process = TUVALO_TRY(find_recorded_process(entry.path())))
      processes.push_back(*process);
  }
  return stop_processes(processes);
}

}  // namespace tuvalo::devnet
