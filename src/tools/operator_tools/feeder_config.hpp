// The oracle feeder's configuration file. config/oracle-feeder.toml is a commented example.
#pragma once

#include "launch/text_file.hpp"
#include "net/http.hpp"

namespace tuvalo::operator_tools {

// Where a row of a reply holds a price. Each pointer is a JSON Pointer (RFC 6901).
struct RowFormat {
  std::optional<std::string> price_pointer;     // to a number, or a string that holds one
  std::optional<std::string> exponent_pointer;  // to the power of ten that scales the price
  std::optional<std::string> time_pointer;      // to a timestamp or sequence number, in any format
  // A row whose price and time stay the same for longer, or whose timestamp is older, is frozen, and left out. Zero
  // disables the check.
  Duration max_unchanged_time = 60s;
};

struct PriceField {
  std::string market;                 // its name, in any letter case
  std::optional<std::string> symbol;  // selects the row; without it, the row is the value at `rows_pointer`
  std::optional<double> multiplier;
  RowFormat format;
};

struct PriceSource {
  std::string name;  // for messages, which never show the URL: it may hold an API key
  net::Url url;
  net::HttpFields headers;
  std::string rows_pointer;
  std::optional<std::string> symbol_pointer;  // within a row; without it, the rows are an object keyed by symbol
  std::optional<std::string> divisor_symbol;  // the row whose price divides every other
  RowFormat format;                           // the default of `fields`
  std::vector<PriceField> fields;

  std::string get_origin() const;
  // Sources with one provider fail together and share its rate limit. The provider is the host, except on loopback,
  // where each distinct request is taken for a proxy of a different provider.
  std::string get_provider() const;
};

struct AgreementRules {
  size_t min_source_count = 2;
  uint32_t max_deviation_bps = 100;
};

struct FeederConfig {
  std::string validator_url;  // the public listener, which lists the markets
  std::string operator_url;
  std::string operator_token;
  launch::Path state_file;
  Duration interval = 500ms;
  Duration source_timeout = 1s;
  AgreementRules agreement;
  std::vector<PriceSource> sources;
};

// Refuses a configuration in which one source, or the order of a reply's rows, could decide a price.
[[nodiscard]] Result<FeederConfig> read_feeder_config(const launch::Path& path);

}  // namespace tuvalo::operator_tools
