#include "devnet/trading_page.hpp"

#include <boost/json.hpp>

#include "client/trader.hpp"
#include "devnet/bridges.hpp"
#include "devnet/data_files.hpp"
#include "devnet/node_config.hpp"
#include "devnet/ports.hpp"
#include "devnet/process.hpp"
#include "devnet/wait.hpp"
#include "launch/toml_schema.hpp"
#include "net/http.hpp"
#include "net/system_runtime.hpp"
#include "pages/pages.hpp"

namespace tuvalo::devnet {
namespace {

namespace json = boost::json;

constexpr Duration startup_timeout = 120s;
constexpr const char* loopback_host = "127.0.0.1";
constexpr uint64_t anvil_chain_id = 31'337;
constexpr size_t max_quoted_market_count = 3;
constexpr std::array quote_distances_bps{5, 10, 20};

// The page's host listens on `port`, and the relay on the next one.
struct PageSettings {
  uint16_t port = 0;
  Path file_directory;

  std::string get_page_url() const { return fmt::format("http://{}:{}", loopback_host, port); }
  std::string get_relay_address() const { return fmt::format("{}:{}", loopback_host, port + 1); }
};

Path get_page_directory(const Devnet& devnet) { return devnet.directory / "page"; }
Path get_relay_directory(const Devnet& devnet) { return devnet.directory / "relay"; }
Path get_settings_path(const Devnet& devnet) { return get_page_directory(devnet) / "settings.toml"; }

Path get_file_directory() { return get_resource_directory("TUVALO_PAGE_DIRECTORY", "web"); }

void bind_settings(launch::TomlSchema& schema, PageSettings& settings) {
  schema.require("port", settings.port);
  schema.require("file_directory", settings.file_directory);
}

Result<std::optional<PageSettings>> read_settings(const Devnet& devnet) {
  if (std::error_code error; !exists(get_settings_path(devnet), error)) return std::nullopt;
  PageSettings settings;
  TUVALO_TRY(launch::read_toml_file(get_settings_path(devnet), [&](auto& schema) { bind_settings(schema, settings); }));
  return settings;
}

// docs/web.md describes the fields.
Result<std::string> format_page_config(const Devnet& devnet, const PageSettings& settings) {
  json::object listing;
  TUVALO_TRY(list_bridges(devnet, listing));
  json::array seeds;
  json::array bridge_urls;
  for (const auto& validator : devnet.genesis.validators) seeds.emplace_back(validator.descriptor.addresses.client);
  for (const json::value& bridge : listing.at("bridges").as_array()) bridge_urls.push_back(bridge.at("url"));
  const json::value& evm = listing.at("evm");
  json::object config{{"chainId", to_hex(devnet.genesis.compute_chain_id())},
                      {"seeds", std::move(seeds)},
                      {"relayUrls", json::array({json::value("ws://" + settings.get_relay_address())})},
                      {"bridge",
                       {{"evmChainId", anvil_chain_id},
                        {"contract", evm.at("contract")},
                        {"token", evm.at("token")},
                        {"urls", std::move(bridge_urls)},
                        {"devnetRpcUrl", evm.at("url")}}}};
  if (const std::vector<Node> observers = devnet.get_nodes(Role::observer); !observers.empty())
    config["observerUrl"] = observers.front().http_url;
  return json::serialize(config) + "\n";
}

// Each order is worth half of the trader's balance.
std::vector<protocol::AccountOperation> make_quotes(const trace::TraceHeader& header) {
  std::vector<protocol::AccountOperation> quotes;
  for (size_t index = 0; index < std::min(header.markets.size(), max_quoted_market_count); ++index) {
    const int64_t price = header.markets[index].initial_price.value;
    const int64_t size = header.initial_balance.value / 2 / (price * header.markets[index].tick_lot_value);
    for (const int distance_bps : quote_distances_bps) {
      const int64_t distance = std::max<int64_t>(price * distance_bps / 10'000, 1);
      for (const protocol::Side side : {protocol::Side::buy, protocol::Side::sell}) {
        quotes.emplace_back(protocol::PlaceOrder{
            .client_order_id = quotes.size() + 1,
            .market = static_cast<protocol::MarketId>(index),
            .side = side,
            .price = protocol::Price(side == protocol::Side::buy ? price - distance : price + distance),
            .size = protocol::Size(size)});
      }
    }
  }
  return quotes;
}

Result<> place_quotes(const Devnet& devnet) {
  const auto trader = TUVALO_TRY(client::Trader::connect(
      {.client = {.verifier = TUVALO_TRY(client::ChainVerifier::create(devnet.genesis))},
       .account = {.key = devnet.derive_trader_keys(devnet.header.trader_count - 1).account_key},
       .connect_timeout = startup_timeout}));
  Result<client::OrderProgress> progress;
  const auto is_saved = [&] { return progress && progress->state == client::OrderState::saved; };
  wait_until(startup_timeout, [&] {
    const auto handles = trader->submit_batch(make_quotes(devnet.header), {.expiry_blocks = 30});
    progress = handles.back().wait_until_final(startup_timeout);
    return !progress || is_saved();
  });
  if (is_saved()) return {};
  return make_error("cannot place the page's quotes: {}",
                    progress ? get_name(progress->state) : progress.error().message);
}

Result<> wait_until_listening(const Path& directory, const std::string& url) {
  bool has_answered = false;
  wait_until(startup_timeout, [&] {
    has_answered = net::HttpClient(url).get("/").has_value();
    return has_answered || !find_recorded_process(directory).value_or(std::nullopt);
  });
  if (has_answered) return {};
  return make_error("{} does not answer; its log ends with: {}", url, read_last_line(directory / "log"));
}

net::HttpResponse find_page_file(const PageSettings& settings, const std::string& config, const std::string& path) {
  if (path == "/config.json") return {.body = config};
  const std::string name = path == "/" ? "index.html" : Path(path).filename().string();
  Result<std::string> text = launch::read_text_file(settings.file_directory / name);
  if (!text) return {404, "text/plain", "the page has no such file\n"};
  return {200, pages::get_content_type(name), std::move(*text), {{"Cache-Control", "no-cache"}}};
}

}  // namespace

Result<> check_page_files() {
  if (std::error_code error; exists(get_file_directory() / "index.html", error)) return {};
  return make_error("{} lacks index.html; run `make web`, or set TUVALO_PAGE_DIRECTORY to its output",
                    get_file_directory().string());
}

Result<> create_page(const Devnet& devnet, std::optional<uint16_t> base_port) {
  PageSettings settings{.file_directory = get_file_directory()};
  if (base_port) {
    size_t port = *base_port + 1 + devnet.genesis.validators.size();  // The EVM node and the bridges come first.
    for (const Node& node : devnet.nodes) port += get_port_count(node.role);
    if (port >= UINT16_MAX) return make_error("the base port leaves no ports for the page");
    settings.port = port;
    TUVALO_TRY(reserve_fixed_ports(settings.port, 2, devnet.directory));
  } else {
    settings.port = TUVALO_TRY(reserve_ports(2, devnet.directory));
  }
  std::error_code error;
  for (const Path& directory : {get_page_directory(devnet), get_relay_directory(devnet)})
    create_directory(directory, error);
  TUVALO_TRY(launch::create_text_file(get_settings_path(devnet),
                                      launch::format_toml([&](auto& schema) { bind_settings(schema, settings); })));
  TUVALO_TRY(start_page(devnet));
  TUVALO_TRY(place_quotes(devnet));
  TUVALO_TRY(wait_until_listening(get_relay_directory(devnet), "http://" + settings.get_relay_address()));
  return wait_until_listening(get_page_directory(devnet), settings.get_page_url());
}

Result<> start_page(const Devnet& devnet) {
  const std::optional<PageSettings> settings = TUVALO_TRY(read_settings(devnet));
  if (!settings) return {};
  TUVALO_TRY(start_recorded_process(get_page_directory(devnet), {"devnet", "serve-page", "--dir", devnet.directory}));
  return start_recorded_process(get_relay_directory(devnet), {"relay", "--genesis", devnet.get_genesis_path(),
                                                              "--listen", settings->get_relay_address()});
}

Result<> stop_page(const Devnet& devnet) {
  return stop_recorded_processes({get_page_directory(devnet), get_relay_directory(devnet)});
}

Result<std::string> format_page(const Devnet& devnet) {
  const std::optional<PageSettings> settings = TUVALO_TRY(read_settings(devnet));
  if (!settings) return "";
  return fmt::format("relay ws://{}\ntrading page {}/\n", settings->get_relay_address(), settings->get_page_url());
}

Result<> list_page(const Devnet& devnet, json::object& listing) {
  const std::optional<PageSettings> settings = TUVALO_TRY(read_settings(devnet));
  if (!settings) return {};
  listing["relay"] = TUVALO_TRY(describe_process(get_relay_directory(devnet), "ws://" + settings->get_relay_address()));
  listing["page"] = TUVALO_TRY(describe_process(get_page_directory(devnet), settings->get_page_url() + "/"));
  return {};
}

Result<> serve_page(const Devnet& devnet) {
  const std::optional<PageSettings> settings = TUVALO_TRY(read_settings(devnet));
  if (!settings) return make_error("the devnet was created without --page");
  const std::string config = TUVALO_TRY(format_page_config(devnet, *settings));
  net::ShutdownSignal shutdown;
  const auto server = TUVALO_TRY(net::start_http_server(
      {.address = {loopback_host, settings->port}}, [&](const auto& request, const auto& responder) {
        responder->reply(find_page_file(*settings, config, request.path));
      }));
  shutdown.wait();
  return {};
}

}  // namespace tuvalo::devnet
