#include "operator_tools/feeder_config.hpp"

#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <map>
#include <ranges>
#include <set>

#include "execution/oracle_reporter.hpp"
#include "launch/key_files.hpp"
#include "launch/toml_schema.hpp"
#include "net/loopback.hpp"

namespace tuvalo::operator_tools {
namespace {

constexpr int64_t max_deviation_limit_bps = 1'000;

// The URL may hold an API key, so the error does not quote it.
Result<net::Url> parse_source_url(const std::string& text) {
  Result<net::Url> url = net::parse_url(text);
  if (url && url->address.host.find('@') == std::string::npos) return url;
  return make_error("expected http:// or https://, a host, and no space or user name");
}

void bind_row_format(launch::TomlSchema& schema, RowFormat& format) {
  schema.bind("pointer", format.price_pointer);
  schema.bind("exponent_pointer", format.exponent_pointer);
  schema.bind("time_pointer", format.time_pointer);
  schema.bind("max_unchanged_ms", format.max_unchanged_time);
}

void bind_source(launch::TomlSchema& schema, PriceSource& source) {
  schema.require("name", source.name);
  schema.mark_required("url");
  schema.bind_text(
      "url", source.url, [&](const net::Url& url) { return source.get_origin() + url.target; }, parse_source_url);
  schema.bind_tables("headers", source.headers, [](launch::TomlSchema& table, auto& header) {
    table.require("name", header.first);
    table.require("value", header.second);
  });
  schema.bind("rows_pointer", source.rows_pointer);
  schema.bind("symbol_pointer", source.symbol_pointer);
  schema.bind("divisor_symbol", source.divisor_symbol);
  bind_row_format(schema, source.format);
  schema.bind_tables("prices", source.fields, [&](launch::TomlSchema& table, PriceField& field) {
    field.format = source.format;
    table.require("market", field.market);
    table.bind("symbol", field.symbol);
    table.bind("multiplier", field.multiplier);
    bind_row_format(table, field.format);
  });
}

bool has_array_index(const std::string& pointer) {
  std::vector<std::string> tokens;
  boost::split(tokens, pointer, boost::is_any_of("/"));
  return std::ranges::any_of(
      tokens, [](const std::string& token) { return !token.empty() && boost::all(token, boost::is_digit()); });
}

// Returns the number of coins that a name such as 1000PEPEUSDT, SHIB1000USDT, kPEPE or 1MBABYDOGEUSDT quotes, or "".
std::string_view find_unit_count(std::string_view name) {
  if (name.starts_with("1M")) return "1000000";
  if (name.size() > 1 && name[0] == 'k' && name[1] >= 'A' && name[1] <= 'Z') return "1000";
  const size_t start = name.find("1000");
  if (start == std::string_view::npos) return {};
  return name.substr(start, name.find_first_not_of('0', start + 1) - start);
}

Result<> validate_field(const PriceSource& source, const PriceField& field) {
  const RowFormat& format = field.format;
  if (!format.price_pointer) return make_error("pointer is missing");
  for (const std::optional<std::string>& pointer : {format.price_pointer, format.exponent_pointer, format.time_pointer,
                                                    source.symbol_pointer, std::optional(source.rows_pointer)}) {
    if (!pointer || pointer->empty()) continue;
    if (!pointer->starts_with('/')) return make_error("the JSON Pointer \"{}\" does not start with /", *pointer);
    if (!field.symbol && has_array_index(*pointer)) {
      return make_error(
          "\"{}\" selects by array index, so a reply in another order would give another symbol's price; select the "
          "row with rows_pointer, symbol_pointer and symbol",
          *pointer);
    }
  }
  if (!field.symbol && (source.symbol_pointer || source.divisor_symbol))
    return make_error("symbol is missing; symbol_pointer and divisor_symbol require it");
  if (field.multiplier && *field.multiplier <= 0) return make_error("multiplier {} is not positive", *field.multiplier);
  if (!field.multiplier && find_unit_count(field.market) != find_unit_count(field.symbol.value_or(""))) {
    return make_error(
        "the names of the market and the symbol may stand for different numbers of coins; set multiplier, which may "
        "be 1");
  }
  return {};
}

Result<> validate_source(const PriceSource& source) {
  if (source.fields.empty()) return make_error("source {} has no [[sources.prices]]", source.name);
  std::set<std::string> markets;
  for (const PriceField& field : source.fields) {
    if (!markets.insert(boost::to_upper_copy(field.market)).second)
      return make_error("source {} lists market {} twice", source.name, field.market);
    if (const Result<> valid = validate_field(source, field); !valid)
      return make_error("source {}, market {}: {}", source.name, field.market, valid.error().message);
  }
  return {};
}

Result<> validate_sources(const FeederConfig& config) {
  if (config.sources.empty()) return make_error("[[sources]] lists no source; there is none by default");
  std::set<std::string> names;
  std::map<std::string, std::map<std::string, std::string>> source_names_by_market_and_provider;
  for (const PriceSource& source : config.sources) {
    if (!names.insert(source.name).second) return make_error("two sources have the name {}", source.name);
    TUVALO_TRY(validate_source(source));
    for (const PriceField& field : source.fields) {
      auto& source_names = source_names_by_market_and_provider[boost::to_upper_copy(field.market)];
      const auto [entry, is_new] = source_names.try_emplace(source.get_provider(), source.name);
      if (is_new) continue;
      return make_error("sources {} and {} both read market {} from {}, so one faulty provider would count twice",
                        entry->second, source.name, field.market, source.url.address.host);
    }
  }
  for (const auto& [market, source_names] : source_names_by_market_and_provider) {
    if (source_names.size() >= config.agreement.min_source_count) continue;
    return make_error("market {} has only source {}, but min_source_count {} sources must agree; add sources", market,
                      fmt::join(std::views::values(source_names), " and source "), config.agreement.min_source_count);
  }
  return {};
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
  if (config.interval + config.source_timeout >= execution::OracleReporter::max_price_age) {
    return make_error("interval_ms plus source_timeout_ms must be under {}, after which a validator drops a price",
                      execution::OracleReporter::max_price_age / 1ms);
  }
  if (config.agreement.min_source_count < 2) {
    return make_error("min_source_count is {}, so one wrong source could set a mark; remove it, or set 2 or more",
                      config.agreement.min_source_count);
  }
  return validate_sources(config);
}

}  // namespace

std::string PriceSource::get_origin() const {
  return fmt::format("{}://{}", url.is_https ? "https" : "http", net::to_string(url.address));
}

std::string PriceSource::get_provider() const {
  if (!net::is_loopback_host(url.address.host)) return boost::to_lower_copy(url.address.host);
  return fmt::format("{}{} {}", get_origin(), url.target, headers);
}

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
    schema.bind("min_source_count", config.agreement.min_source_count);
    schema.bind("max_deviation_bps", config.agreement.max_deviation_bps, 1, max_deviation_limit_bps);
    schema.bind_tables("sources", config.sources, bind_source);
  }));
  if (const auto valid = validate_config(config, is_operator_network_encrypted); !valid)
    return make_error("{}: {}", path.string(), valid.error().message);
  config.operator_token = TUVALO_TRY(launch::read_token_file(token_file));
  return config;
}

}  // namespace tuvalo::operator_tools
