#include "harness/cluster.hpp"

#include <gtest/gtest.h>

#include <csignal>

#include "net/http.hpp"

namespace tuvalo::harness {
namespace {

// The shell waits for the end of its input, which comes when the test program closes the pipe or dies.
FILE* start_watchdog(const Path& directory) {
  const std::string command = fmt::format(
      R"(exec setsid --fork sh -c 'read _; "$0" devnet down --dir "$1/devnet"; rm -rf "$1"' '{}' '{}' >/dev/null 2>&1)",
      TUVALO_PROGRAM, directory.string());
  return popen(command.c_str(), "we");
}

Arguments add_default_options(Arguments options) {
  const auto has_option = [&](const char* name) { return std::ranges::count(options, name) > 0; };
  if (!has_option("--proof-profile")) options = join_arguments(options, {"--proof-profile", "none"});
  if (has_option("--trace")) return options;
  if (!has_option("--traders")) options = join_arguments(options, {"--traders", "100"});
  if (!has_option("--markets")) options = join_arguments(options, {"--markets", "4"});
  return options;
}

json::object read_json_file(const Path& path) {
  return json::parse(require_value(launch::read_text_file(path))).as_object();
}

}  // namespace

std::optional<json::object> fetch_json(const std::string& url, const std::string& target) {
  const Result<net::HttpResponse> response = net::HttpClient(url, {.timeout = 30s}).get(target);
  if (!response || response->status != 200) return std::nullopt;
  return json::parse(response->body).as_object();
}

json::object wait_for_state(const std::string& url, std::string_view state) {
  std::optional<json::object> status;
  if (wait_until(default_timeout,
                 [&] { return (status = fetch_json(url, "/v1/status")) && status->at("state").as_string() == state; }))
    return *status;
  throw std::runtime_error(fmt::format("{} is not {}: {}", url, state, status ? json::serialize(*status) : "no reply"));
}

json::object wait_for_block(const std::string& url, int64_t height) {
  std::optional<json::object> block;
  if (wait_until(default_timeout,
                 [&] { return (block = fetch_json(url, fmt::format("/v1/blocks/{}", height))).has_value(); }))
    return *block;
  throw std::runtime_error(fmt::format("{} has no block at height {}", url, height));
}

Cluster::Cluster(const Arguments& options, const std::string& command)
    : watchdog_(start_watchdog(directory_.get_path()), pclose) {
  run_command(command, add_default_options(options));
  devnet_ = require_value(devnet::open_devnet(get_path("devnet")));
}

Cluster::~Cluster() {
  EXPECT_NO_THROW(run_command("down"));
  for (const devnet::Node& node : devnet_.nodes) {
    const std::string log = launch::read_text_file(devnet_.get_log_path(node)).value_or("");
    EXPECT_EQ(log.find("Sanitizer"), std::string::npos) << log;
    if (!testing::Test::HasFailure() && std::uncaught_exceptions() == 0) continue;
    std::cerr << "--- " << node.get_name() << '\n' << log.substr(log.size() - std::min<size_t>(log.size(), 2000));
  }
}

json::object Cluster::get_node(const devnet::Node& node) const {
  const json::object listing = read_json_file(devnet_.directory / "devnet.json");
  return listing.at(fmt::format("{}s", get_name(node.role))).at(node.index).as_object();
}

int64_t Cluster::get_height(size_t validator_index) const {
  return fetch_json(get_url(validator_index), "/v1/status").value().at("finalized_height").as_int64();
}

void Cluster::wait_for_progress(size_t validator_index, int64_t block_count) const {
  const std::string url = get_url(validator_index);
  wait_for_block(url, wait_for_state(url, "live").at("finalized_height").as_int64() + block_count);
}

void Cluster::signal_validator(size_t index, int signal_number) const {
  const auto pid = get_validator(index).at("pid").to_number<pid_t>();
  if (pid <= 0 || kill(pid, signal_number) != 0)
    throw std::runtime_error(fmt::format("validator {} is not running", index));
}

std::string Cluster::run_command(const std::string& command, const Arguments& options) const {
  return run_tuvalo_to_success(join_arguments({"devnet", command, "--dir", get_path("devnet")}, options));
}

std::unique_ptr<client::Trader> Cluster::connect_trader(uint32_t trader_index, client::Listener* listener) const {
  return require_value(
      client::Trader::connect({.client = {.verifier = require_value(client::ChainVerifier::create(devnet_.genesis))},
                               .account = {.key = devnet_.derive_trader_keys(trader_index).account_key},
                               .listener = listener,
                               .connect_timeout = default_timeout}));
}

std::unique_ptr<Process> Cluster::start_load(const Arguments& options) const {
  auto load = std::make_unique<Process>(
      join_arguments({"tuvalo", "load", "--devnet", devnet_.directory, "--report", get_path("report.json"), "--history",
                      get_path("history"), "--drain-timeout", "120"},
                     options));
  load->wait_for_output("started\n");
  return load;
}

json::object Cluster::finish_load(Process& load) const {
  const ProcessResult result = load.wait_for_exit();
  if (result.exit_code != 0) throw std::runtime_error("tuvalo load failed: " + result.errors);
  run_tuvalo_to_success({"check", "--strict", "--devnet", devnet_.directory, "--history", get_path("history")});
  return read_json_file(get_path("report.json"));
}

protocol::PlaceOrder make_order(const devnet::Devnet& devnet, protocol::ClientOrderId id, protocol::Side side,
                                int64_t size) {
  return {.client_order_id = id,
          .side = side,
          .price = devnet.header.markets.at(0).initial_price,
          .size = protocol::Size(size)};
}

}  // namespace tuvalo::harness
