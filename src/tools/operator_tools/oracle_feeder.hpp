// Reads prices from the HTTP JSON sources that an operator configures, and gives each market's median to the operator's
// validator. It repeats nothing: a market whose sources fail or freeze is left out, and the validator soon stops
// reporting it.
#pragma once

#include <future>

#include "api/api_client.hpp"
#include "net/system_clock.hpp"
#include "operator_tools/price_freshness.hpp"

namespace tuvalo::operator_tools {

struct PriceField {
  std::string market;                       // its name, in any letter case
  std::string pointer;                      // a JSON Pointer (RFC 6901) to a number, or a string that holds one, in USD
  std::optional<std::string> time_pointer;  // to a timestamp or sequence number, in any format
  // A field whose price and time stay the same for longer, or whose timestamp is older, is frozen, and left out. Zero
  // disables the check.
  Duration max_unchanged_time = 60s;
};

struct PriceSource {
  std::string name;  // for messages, which never show the URL: it may hold an API key
  net::Url url;
  net::HttpFields headers;
  std::vector<PriceField> fields;
};

struct FeederConfig {
  std::string validator_url;  // the public listener, which lists the markets
  std::string operator_url;
  std::string operator_token;
  launch::Path state_file;
  Duration interval = 500ms;
  Duration source_timeout = 1s;
  size_t min_source_count = 1;
  std::vector<PriceSource> sources;
};

[[nodiscard]] Result<FeederConfig> read_feeder_config(const launch::Path& path);

struct FeedRound {
  std::vector<std::string> prices;    // "NAME PRICE" for each market that the validator took
  std::vector<std::string> problems;  // one per failed source, field or market
  bool is_change_awaited = false;  // A price of unknown age was left out. It counts as frozen after max_unchanged_ms.
};

// Not thread-safe.
class OracleFeeder {
 public:
  explicit OracleFeeder(FeederConfig config);

  // Queries all sources at once. Fails only if the validator cannot be reached or refuses.
  [[nodiscard]] Result<FeedRound> run_round();

 private:
  Result<> refresh_markets();
  Result<> post_prices(std::span<const protocol::OraclePrice> prices);

  FeederConfig config_;
  api::ApiClient validator_;
  net::HttpClient operator_;
  std::vector<net::HttpClient> source_clients_;
  net::SystemClock clock_;
  PriceFreshness freshness_;
  std::vector<protocol::MarketView> markets_;
  std::future<Result<std::vector<protocol::MarketView>>> next_markets_;  // uses `validator_`
};

// Runs rounds until SIGINT or SIGTERM, and logs each problem when it begins.
void run_feeder(const FeederConfig& config);
// Returns the first round that awaits no change.
[[nodiscard]] Result<FeedRound> feed_once(const FeederConfig& config);

}  // namespace tuvalo::operator_tools
