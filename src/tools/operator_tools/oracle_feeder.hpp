// Reads prices from the HTTP JSON sources that an operator configures, and gives the operator's validator each price on
// which they agree. It repeats nothing: a market whose sources fail, freeze or disagree is left out, and the validator
// soon stops reporting it.
#pragma once

#include <set>

#include "api/api_client.hpp"
#include "net/system_clock.hpp"
#include "operator_tools/price_agreement.hpp"
#include "operator_tools/price_freshness.hpp"
#include "operator_tools/source_client.hpp"
#include "operator_tools/source_state.hpp"

namespace tuvalo::operator_tools {

struct FeedProblem {
  std::string cause;   // constant while the problem lasts
  std::string values;  // what varies between rounds; may be empty

  std::string format() const { return values.empty() ? cause : fmt::format("{} ({})", cause, values); }
};

struct FeedRound {
  std::vector<std::string> prices;    // "NAME PRICE" for each market that the validator took
  std::vector<FeedProblem> problems;  // one per failed source, field or market
  bool is_change_awaited = false;  // A price of unknown age was left out. It counts as frozen after max_unchanged_ms.
};

// Not thread-safe.
class OracleFeeder {
 public:
  explicit OracleFeeder(FeederConfig config);

  // Queries all sources at once. Fails only if the validator cannot be reached or refuses.
  [[nodiscard]] Result<FeedRound> run_round();

 private:
  struct MarketSamples {
    size_t source_count = 0;  // as configured
    std::vector<PriceSample> samples;
  };
  struct RoundState {
    FeedRound round;
    std::map<protocol::MarketId, MarketSamples> markets;
    std::vector<protocol::OraclePrice> prices;
    std::set<size_t> usable_source_indexes;  // those with a fresh price that is no outlier
    size_t degraded_market_count = 0;
  };

  Result<> refresh_markets();
  Result<PriceSample> read_sample(size_t source_index, const PriceReply& reply, const PriceField& field);
  void collect_samples(size_t source_index, RoundState& state);
  void decide_price(protocol::MarketId market, RoundState& state);
  Result<> post_prices(const RoundState& state);
  launch::Path get_source_state_path() const { return config_.state_file.string() + ".sources"; }
  PriceAgreement& get_agreement(protocol::MarketId market);
  Result<> save_source_state();

  FeederConfig config_;
  api::ApiClient validator_;
  net::HttpClient operator_;
  net::SystemClock clock_;
  std::map<std::string, RequestBackoff> rate_limits_;  // by provider
  std::vector<SourceClient> source_clients_;
  std::vector<std::string> source_keys_;  // by source index
  Result<SourceState> saved_source_state_;
  PriceFreshness freshness_;
  std::map<std::string, PriceAgreement> agreements_;  // by market name
  std::vector<protocol::MarketView> markets_;
  std::future<Result<std::vector<protocol::MarketView>>> next_markets_;  // uses `validator_`
};

// Runs rounds until SIGINT or SIGTERM, and logs each problem when it begins.
void run_feeder(const FeederConfig& config);
// Returns the first round that awaits no change.
[[nodiscard]] Result<FeedRound> feed_once(const FeederConfig& config);

}  // namespace tuvalo::operator_tools
