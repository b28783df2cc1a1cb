// The parsers of text that users write or send.
#include <fstream>

#include "audit/answer_checker.hpp"
#include "crypto/mnemonic.hpp"
#include "devnet/host_list.hpp"
#include "exchange/decimal.hpp"
#include "fuzz/target.hpp"
#include "gateway/market_history.hpp"
#include "gateway/market_topic.hpp"
#include "gateway/order_request.hpp"
#include "gateway/request_guard.hpp"
#include "gateway/stream_hub.hpp"
#include "launch/genesis_file.hpp"
#include "launch/key_files.hpp"
#include "load/history.hpp"
#include "node/config_file.hpp"
#include "node/feed_requests.hpp"
#include "observer/config.hpp"
#include "statement/disclosure.hpp"
#include "statement/format.hpp"
#include "storage/storage_testing.hpp"
#include "trace/generator.hpp"
#include "trace/reader.hpp"
#include "trace/replay.hpp"
#include "trace/writer.hpp"
#include "wallet/external_address.hpp"
#include "wallet/key_file.hpp"

namespace tuvalo::fuzz {
namespace {

using storage::Path;
using storage::require_value;

// A validator's keys and genesis, beside the file that holds the input.
struct Workspace {
  Workspace() {
    crypto::SeededRandom random(1);
    require_value(launch::create_key_directory(get_path("keys"), random));
    descriptor =
        require_value(launch::sign_descriptor({get_path("keys"), "fuzz", "first", protocol::Stake(10'000'000'000),
                                               launch::make_addresses({"127.0.0.1", 7400})}));
    genesis.markets = {{.name = "BTCUSDC"}};
    genesis.validators = {descriptor.statement.validator};
    require_value(launch::create_text_file(get_path("genesis.toml"), launch::format_genesis(genesis)));
  }

  Path get_path(const std::string& name) const { return directory.get_path() / name; }

  storage::TemporaryDirectory directory;
  launch::SignedDescriptor descriptor;
  protocol::Genesis genesis{.name = "fuzz"};
};

const Workspace& get_workspace() {
  static const Workspace workspace;
  return workspace;
}

Path write_input(ByteView input) {
  const Path path = get_workspace().get_path("input");
  // Rewriting a file in place would make the file system flush it.
  std::filesystem::remove(path);
  std::ofstream(path, std::ios::binary) << to_text(input);
  std::filesystem::permissions(path, std::filesystem::perms::owner_read);
  return path;
}

std::string read_file(const Path& path) { return require_value(launch::read_text_file(path)); }

std::vector<Bytes> to_seeds(std::initializer_list<std::string> texts) {
  std::vector<Bytes> seeds;
  for (const std::string& text : texts) seeds.emplace_back(text.begin(), text.end());
  return seeds;
}

// What parses must format to text that parses to the same value.
void check_round_trip(std::string_view text, const auto& parse, const auto& format) {
  if (const auto value = parse(text)) TUVALO_ASSERT(parse(format(*value)).value() == *value);
}

void run_short_text(ByteView input) {
  const std::string_view text = to_text(input);
  const protocol::MarketParameters& market = get_workspace().genesis.markets[0];
  check_round_trip(text, exchange::parse_money, exchange::format_money);
  check_round_trip(
      text, [&](std::string_view price) { return exchange::parse_price(price, market); },
      [&](protocol::Price price) { return exchange::format_price(price, market); });
  check_round_trip(
      text, [&](std::string_view size) { return exchange::parse_size(size, market); },
      [&](protocol::Size size) { return exchange::format_size(size, market); });
  check_round_trip(text, parse_hex, to_hex);
  check_round_trip(text, crypto::parse_viewer_key, crypto::format_viewer_key);
  check_round_trip(text, net::parse_address, [](const net::Address& address) { return net::to_string(address); });
  check_round_trip(text, net::decode_url_component, net::encode_url_component);
  std::ignore = net::parse_url(text);
  std::ignore = crypto::derive_wallet_seed(text);
  std::ignore = wallet::parse_external_address(text);
  std::ignore = statement::parse_format(text);
  std::ignore = statement::parse_time_range(std::string(text));
  std::ignore = gateway::parse_interval_ms(text);
}

std::vector<Bytes> make_short_text_seeds() {
  return to_seeds({"1234.5", "-0.000001", "9223372036854.775807", "00ff", "[::1]:80", "host.example:7400", "a%20b+c",
                   "CSV", "15m", "2027-01-31", "2027-01-31T12:30:00+02:00", "0xA" + std::string(39, 'b'),
                   "https://host.example:1/path?a=1", crypto::encode_phrase(Bytes(16)),
                   crypto::format_viewer_key(crypto::TraderKeys::from_seed(Bytes(32)).viewer_key)});
}

void run_feed_request(ByteView input) {
  std::ignore = node::parse_price_request(to_text(input));
  std::ignore = node::parse_deposit_request(to_text(input));
}

std::vector<Bytes> make_feed_request_seeds() {
  return to_seeds({R"({"prices":[{"market":0,"price_ticks":100}],"hold":true})",
                   R"({"deposits":[{"id":1,"target":"account","account":")" + crypto::format_account_id({1}) +
                       R"(","amount":5},{"id":2,"target":"insurance_fund","amount":7}]})"});
}

void run_gateway_request(ByteView input) {
  static const gateway::MarketsPtr markets = gateway::Markets::create_from_genesis(get_workspace().genesis).value();
  std::ignore = gateway::parse_market_topic(to_text(input));
  std::ignore = gateway::parse_stream_request({.path = std::string(to_text(input))});
  if (const auto fields = gateway::Parameters::parse_object(gateway::parse_socket_request(to_text(input)).parameters)) {
    TUVALO_ASSERT(!gateway::check_signature(*fields, {"key", "secret"}));
    std::ignore = gateway::parse_order_request(*fields, *markets);
  }
  const auto parameters =
      gateway::Parameters::parse_request({.method = "POST",
                                          .headers = {{"Content-Type", "application/x-www-form-urlencoded"}},
                                          .body = std::string(to_text(input))});
  if (!parameters) return;
  std::ignore = gateway::parse_order_request(*parameters, *markets);
  for (const auto& element : parameters->get_array("batchOrders", 5).value_or(boost::json::array())) {
    if (const auto order = gateway::Parameters::parse_object(element)) {
      std::ignore = gateway::parse_order_request(*order, *markets);
    }
  }
}

std::vector<Bytes> make_gateway_request_seeds() {
  return to_seeds(
      {"symbol=BTCUSDC&side=BUY&type=LIMIT&timeInForce=GTC&quantity=1&price=100&newClientOrderId=a-1",
       "symbol=BTCUSDC&side=SELL&type=STOP_MARKET&quantity=1&stopPrice=90&reduceOnly=true&newOrderRespType=RESULT",
       "/market/ws/btcusdc@markPrice@1s", "btcusdc@markPriceKline_1m",
       R"({"id":1,"method":"order.place","params":{"symbol":"BTCUSDC","type":"MARKET","quantity":1,"signature":"00"}})",
       R"(batchOrders=[{"symbol":"BTCUSDC","side":"BUY","type":"MARKET","quantity":1.5,"reduceOnly":false}])"});
}

void run_configuration(ByteView input) {
  // Keeps the paths that a configuration names inside the workspace.
  if (to_text(input).find_first_of("/\\") != std::string_view::npos ||
      to_text(input).find("..") != std::string_view::npos)
    return;
  const Path path = write_input(input);
  std::ignore = node::read_validator_config(path);
  std::ignore = node::read_verifier_config(path);
  std::ignore = observer::read_observer_config(path);
  std::ignore = launch::read_descriptor_file(path);
  std::ignore = statement::read_disclosure_file(path);
  if (const auto genesis = launch::read_genesis_file(path)) {
    const Path copy = write_input(to_bytes(launch::format_genesis(*genesis)));
    TUVALO_ASSERT(launch::read_genesis_file(copy, genesis->compute_chain_id()));
  }
}

std::vector<Bytes> make_configuration_seeds() {
  const Workspace& workspace = get_workspace();
  const std::string common = fmt::format("genesis_file = 'genesis.toml'\nchain_id = '{}'\ndata_directory = 'data'\n",
                                         to_hex(workspace.genesis.compute_chain_id()));
  return to_seeds(
      {common + "key_directory = 'keys'\n[listen]\npeer = '127.0.0.1:1'\nsync = '127.0.0.1:2'\n"
                "client = '127.0.0.1:3'\nhttp = '127.0.0.1:4'\noperator = '127.0.0.1:5'\n"
                "[lanes]\nfetch_delay_ms = 40\n",
       common + "listen = '127.0.0.1:1'\nmax_body_bytes = 100000000\n",
       "listen = '127.0.0.1:1'\ntls_key_file = 'key'\n[[validators]]\nconsensus_key = '" + to_hex(Bytes(32)) + "'",
       launch::format_genesis(workspace.genesis), launch::format_descriptor(workspace.descriptor),
       statement::format_disclosure({.claim = {.message = "message"}})});
}

void run_line_file(ByteView input) {
  const Path path = write_input(input);
  std::ignore = devnet::read_host_list(path);
  std::ignore = launch::read_signing_key(path, launch::KeyKind::consensus);
  std::ignore = launch::read_token_file(path);
  std::ignore = wallet::read_key_file(path, path);
  try {
    if (!input.empty() && input.front() == '{') audit::load_answers(path);
    audit::HistoryFile(path).read_records(audit::summary_frame_height);
  } catch (const std::runtime_error&) {
    return;
  }
}

std::vector<Bytes> make_line_file_seeds() {
  const Workspace& workspace = get_workspace();
  const Path wallet_path = workspace.get_path("wallet");
  require_value(wallet::create_key_file(wallet_path, crypto::TraderKeys::from_seed(Bytes(32))));
  const Path history_path = workspace.get_path("history");
  const auto writer = require_value(load::HistoryWriter::create(history_path));
  load::HistoryFrame frame;
  frame.add_record({});
  writer->write_frame({protocol::Height(1), frame.records});
  require_value(writer->finish({}));
  return to_seeds({"127.0.0.1 validator observer # comment\n::1\nhost.example\n", read_file(wallet_path),
                   read_file(launch::get_key_path(workspace.get_path("keys"), launch::KeyKind::consensus)),
                   read_file(history_path)});
}

void run_trace(ByteView input) {
  const auto source = trace::open_trace(write_input(input));
  // A valid header may ask for millions of accounts, which would only make the run slow.
  if (source && (*source)->get_header().trader_count <= 1000) std::ignore = trace::replay_source(**source);
}

std::vector<Bytes> make_trace_seeds() {
  std::vector<Bytes> seeds;
  for (const auto& [profile, name] :
       {std::pair(trace::Profile::normal, "normal.jsonl"), std::pair(trace::Profile::cascade, "cascade.jsonl.gz")}) {
    const auto workload = require_value(trace::make_workload({.profile = profile,
                                                              .trader_count = 20,
                                                              .market_count = 2,
                                                              .duration_us = 500'000,
                                                              .rate_schedule = {{0, 60}}}));
    const Path path = get_workspace().get_path(name);
    require_value(trace::write_trace(*workload, path));
    seeds.push_back(to_seeds({read_file(path)}).front());
  }
  return seeds;
}

const Registration registrations[] = {
    {"short_text", {run_short_text, make_short_text_seeds}},
    {"feed_request", {run_feed_request, make_feed_request_seeds}},
    {"gateway_request", {run_gateway_request, make_gateway_request_seeds}},
    {"configuration", {run_configuration, make_configuration_seeds, 3000}},
    {"line_file", {run_line_file, make_line_file_seeds, 5000}},
    {"trace", {run_trace, make_trace_seeds, 3000}},
};

}  // namespace
}  // namespace tuvalo::fuzz
