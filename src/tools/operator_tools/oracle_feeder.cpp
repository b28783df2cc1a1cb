#include "operator_tools/oracle_feeder.hpp"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/json.hpp>
#include <charconv>
#include <cmath>
#include <future>
#include <thread>

#include "exchange/decimal.hpp"
#include "execution/oracle_reporter.hpp"
#include "launch/key_files.hpp"
#include "launch/toml_schema.hpp"
#include "net/loopback.hpp"
#include "net/system_runtime.hpp"
#include "operator_tools/chain_session.hpp"

namespace tuvalo::operator_tools {

namespace json = boost::json;
using namespace protocol;

namespace {

constexpr size_t max_source_body_bytes = size_t{8} << 20;

std::string get_origin(const net::Url& url) {
  return fmt::format("{}://{}", url.is_https ? "https" : "http", net::to_string(url.address));
}

// The URL may hold an API key, so the error does not quote it.
Result<net::Url> parse_source_url(const std::string& text) {
  Result<net::Url> url = net::parse_url(text);
  if (url && url->address.host.find('@') == std::string::npos) return url;
  return make_error("expected http:// or https://, a host, and no space or user name");
}

void bind_source(launch::TomlSchema& schema, PriceSource& source) {
  schema.require("name", source.name);
  schema.mark_required("url");
  schema.bind_text(
      "url", source.url, [](const net::Url& url) { return get_origin(url) + url.target; }, parse_source_url);
  schema.bind_tables("headers", source.headers, [](launch::TomlSchema& table, auto& header) {
    table.require("name", header.first);
    table.require("value", header.second);
  });
  schema.bind_tables("prices", source.fields, [](launch::TomlSchema& table, PriceField& field) {
    table.require("market", field.market);
    table.require("pointer", field.pointer);
    table.bind("time_pointer", field.time_pointer);
    table.bind("max_unchanged_ms", field.max_unchanged_time);
  });
}

Result<> validate_config(const FeederConfig& config, bool is_operator_network_encrypted) {
  TUVALO_TRY(net::parse_url(config.validator_url));
  const net::Url operator_url = TUVALO_TRY(net::parse_url(config.operator_url));
  if (!operator_url.is_https && !net::is_loopback_host(operator_url.address.host) && !is_operator_network_encrypted) {
    return make_error(
        "operator_url would send the token to {} in plain HTTP; use https or a loopback address, or set "
        "is_operator_network_encrypted if the address belongs to a VPN",
        operator_url.address.host);
  }
  if (config.sources.empty()) return make_error("[[sources]] lists no source; there is none by default");
  if (config.interval + config.source_timeout >= execution::OracleReporter::max_price_age) {
    return make_error("interval_ms plus source_timeout_ms must be under {}, after which a validator drops a price",
                      execution::OracleReporter::max_price_age / 1ms);
  }
  for (const PriceSource& source : config.sources) {
    if (source.fields.empty()) return make_error("source {} has no [[sources.prices]]", source.name);
    for (auto field = source.fields.begin(); field != source.fields.end(); ++field) {
      const auto is_same = [&](const PriceField& other) { return boost::iequals(other.market, field->market); };
      if (std::any_of(source.fields.begin(), field, is_same)) {
        return make_error("source {} lists market {} twice", source.name, field->market);
      }
    }
  }
  return {};
}

Result<json::value> fetch_document(net::HttpClient& client, const PriceSource& source) {
  const std::string_view target = source.url.target.empty() ? std::string_view("/") : source.url.target;
  // The client's error is "GET URL failed: CAUSE", and the URL has no space.
  const auto remove_url = [](const Error& error) {
    const size_t offset = error.message.find(" failed: ");
    return Error{"the request" + (offset != std::string::npos ? error.message.substr(offset) : " failed")};
  };
  const net::HttpResponse response =
      TUVALO_TRY(client.send_request("GET", target, {}, source.headers).map_error(remove_url));
  if (response.status != 200) return make_error("status {}", response.status);
  json::error_code error;
  json::value document = json::parse(response.body, error);
  if (error) return make_error("the reply is not JSON: {}", error.message());
  return document;
}

Result<const json::value*> find_value(const json::value& document, const std::string& pointer) {
  json::error_code error;
  const json::value* value = document.find_pointer(pointer, error);
  if (value == nullptr) return make_error("the reply has nothing at \"{}\": {}", pointer, error.message());
  return value;
}

// Rounds to the nearest tick.
Result<Price> read_price(const json::value& document, const std::string& pointer, Decimal tick) {
  const json::value* value = TUVALO_TRY(find_value(document, pointer));
  double usd = value->is_number() ? value->to_number<double>() : 0;
  if (const json::string* text = value->if_string()) {
    if (std::from_chars(text->begin(), text->end(), usd).ptr != text->end()) usd = 0;
  }
  const double ticks = std::round(usd * std::pow(10.0, tick.scale) / static_cast<double>(tick.mantissa));
  if (ticks >= 1 && ticks < 0x1p53) return Price(static_cast<int64_t>(ticks));
  return make_error("the value at \"{}\" is not a price of 1 to 2^53 ticks", pointer);
}

Result<OraclePrice> read_field(const json::value& document, const PriceField& field,
                               std::span<const MarketView> markets, PriceFreshness& freshness, const std::string& key) {
  const MarketId market = TUVALO_TRY(find_market(markets, field.market));
  const Price price = TUVALO_TRY(read_price(document, field.pointer, markets[market].parameters.tick));
  const json::value* value = TUVALO_TRY(find_value(document, field.pointer));
  const json::value* time = field.time_pointer ? TUVALO_TRY(find_value(document, *field.time_pointer)) : nullptr;
  TUVALO_TRY(freshness.check_price(key, *value, time, field.max_unchanged_time));
  return OraclePrice{market, price};
}

Price compute_median(std::vector<Price> prices) {
  std::ranges::sort(prices);
  return Price((prices[(prices.size() - 1) / 2] + prices[prices.size() / 2]).value / 2);
}

}  // namespace

Result<FeederConfig> read_feeder_config(const launch::Path& path) {
  // systemd sets the variable for a unit with StateDirectory=.
  const char* state_directory = std::getenv("STATE_DIRECTORY");
  FeederConfig config{.state_file = state_directory != nullptr ? state_directory / path.filename() : path};
  config.state_file += ".state";
  launch::Path token_file;
  bool is_operator_network_encrypted = false;
  TUVALO_TRY(launch::read_toml_file(path, [&](launch::TomlSchema& schema) {
    schema.require("validator_url", config.validator_url);
    schema.require("operator_url", config.operator_url);
    schema.bind("is_operator_network_encrypted", is_operator_network_encrypted);
    schema.require("token_file", token_file);
    schema.bind("state_file", config.state_file);
    schema.bind("interval_ms", config.interval, 10ms);
    schema.bind("source_timeout_ms", config.source_timeout, 10ms);
    schema.bind("min_source_count", config.min_source_count, 1);
    schema.bind_tables("sources", config.sources, bind_source);
  }));
  if (const auto valid = validate_config(config, is_operator_network_encrypted); !valid)
    return make_error("{}: {}", path.string(), valid.error().message);
  config.operator_token = TUVALO_TRY(launch::read_token_file(token_file));
  return config;
}

OracleFeeder::OracleFeeder(FeederConfig config)
    : config_(std::move(config)),
      validator_(config_.validator_url),
      operator_(config_.operator_url),
      freshness_(config_.state_file, clock_) {
  for (const PriceSource& source : config_.sources) {
    source_clients_.emplace_back(get_origin(source.url),
                                 net::HttpClientOptions{config_.source_timeout, max_source_body_bytes});
  }
}

// A market's index, name and tick never change. So a round waits for the public listener, which anyone can keep busy,
// only if it has no list.
Result<> OracleFeeder::refresh_markets() {
  if (!next_markets_.valid())
    next_markets_ = std::async(std::launch::async, [this] { return fetch_markets(validator_); });
  if (!markets_.empty() && next_markets_.wait_for(0s) != std::future_status::ready) return {};
  auto markets = next_markets_.get();
  if (!markets && markets_.empty())
    return make_error("cannot read the markets from {}: {}", config_.validator_url, markets.error().message);
  if (markets) markets_ = std::move(*markets);
  return {};
}

Result<FeedRound> OracleFeeder::run_round() {
  TUVALO_TRY(refresh_markets());
  freshness_.start_round();
  std::vector<std::future<Result<json::value>>> documents;
  documents.reserve(source_clients_.size());
  for (size_t i = 0; i < source_clients_.size(); ++i) {
    documents.push_back(
        std::async(std::launch::async, fetch_document, std::ref(source_clients_[i]), std::cref(config_.sources[i])));
  }
  FeedRound round;
  std::map<MarketId, std::vector<Price>> samples;
  for (size_t i = 0; i < documents.size(); ++i) {
    const PriceSource& source = config_.sources[i];
    const Result<json::value> document = documents[i].get();
    if (!document) {
      round.problems.push_back(fmt::format("source {}: {}", source.name, document.error().message));
      continue;
    }
    for (const PriceField& field : source.fields) {
      const Hash url_hash =
          crypto::hash_encoded("tuvalo/price-source", get_origin(source.url), source.url.target, source.headers);
      const std::string key = fmt::format("{} {} {}", to_hex(url_hash), field.market, field.pointer);
      if (const auto sample = read_field(*document, field, markets_, freshness_, key)) {
        samples[sample->market].push_back(sample->price);
      } else {
        round.problems.push_back(
            fmt::format("source {}, market {}: {}", source.name, field.market, sample.error().message));
      }
    }
  }
  std::vector<OraclePrice> prices;
  for (const auto& [market, market_samples] : samples) {
    const MarketParameters& parameters = markets_[market].parameters;
    if (market_samples.size() < config_.min_source_count) {
      round.problems.push_back(fmt::format("market {}: {} sources answered, min_source_count is {}", parameters.name,
                                           market_samples.size(), config_.min_source_count));
      continue;
    }
    prices.push_back({market, compute_median(market_samples)});
    round.prices.push_back(parameters.name + " " + exchange::format_price(prices.back().price, parameters));
  }
  round.is_change_awaited = freshness_.take_awaited_change();
  // Also without a price, so that a test chain does not hide that behind a held one.
  Result<> posted = post_prices(prices);
  if (const Result<> saved = freshness_.save_changes(); !saved) round.problems.push_back(saved.error().message);
  // The validator may return on another chain.
  if (!posted) {
    markets_.clear();
    next_markets_ = {};
  }
  TUVALO_TRY(posted);
  return round;
}

Result<> OracleFeeder::post_prices(std::span<const OraclePrice> prices) {
  json::array entries;
  for (const auto& [market, price] : prices)
    entries.push_back(json::object{{"market", market}, {"price_ticks", price.value}});
  const auto response = operator_.post("/v1/oracle", json::serialize(json::object{{"prices", std::move(entries)}}),
                                       {{"Authorization", "Bearer " + config_.operator_token}});
  if (response && response->status == 200) return {};
  return make_error("cannot give prices to {}: {}", config_.operator_url,
                    response ? fmt::format("status {}: {}", response->status, api::get_error_cause(*response))
                             : response.error().message);
}

Result<FeedRound> feed_once(const FeederConfig& config) {
  OracleFeeder feeder(config);
  for (bool is_first_round = true;; std::this_thread::sleep_for(config.interval)) {
    Result<FeedRound> round = feeder.run_round();
    if (!round || !round->is_change_awaited) return round;
    if (!std::exchange(is_first_round, false)) continue;
    for (const std::string& problem : round->problems) fmt::print(stderr, "{}\n", problem);
  }
}

void run_feeder(const FeederConfig& config) {
  net::ShutdownSignal shutdown;
  OracleFeeder feeder(config);
  spdlog::info("feeding prices from {} sources to {}", config.sources.size(), config.operator_url);
  std::vector<std::string> known_problems;
  do {
    const Result<FeedRound> round = feeder.run_round();
    std::vector<std::string> problems = round ? round->problems : std::vector{round.error().message};
    for (const std::string& problem : problems) {
      if (std::ranges::count(known_problems, problem) == 0) spdlog::warn("{}", problem);
    }
    if (problems.empty() && !known_problems.empty()) spdlog::info("every source works again");
    known_problems = std::move(problems);
  } while (!shutdown.wait_for(config.interval));
}

}  // namespace tuvalo::operator_tools
