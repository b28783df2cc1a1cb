#include "operator_tools/oracle_feeder.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/json.hpp>
#include <cmath>
#include <thread>

#include "exchange/decimal.hpp"
#include "net/system_runtime.hpp"
#include "operator_tools/chain_session.hpp"

namespace tuvalo::operator_tools {

namespace json = boost::json;
using namespace protocol;

namespace {

double get_tick_usd(const MarketParameters& market) {
  return static_cast<double>(market.tick.mantissa) / std::pow(10.0, market.tick.scale);
}

Result<Price> round_to_tick(double usd, const MarketParameters& market) {
  const double ticks = std::round(usd * std::pow(10.0, market.tick.scale) / static_cast<double>(market.tick.mantissa));
  if (ticks >= 1 && ticks < 0x1p53) return Price(static_cast<int64_t>(ticks));
  return make_error("the price is outside 1 to 2^53 ticks");
}

}  // namespace

OracleFeeder::OracleFeeder(FeederConfig config)
    : config_(std::move(config)),
      validator_(config_.validator_url),
      operator_(config_.operator_url),
      saved_source_state_(read_source_state(get_source_state_path())),
      freshness_(config_.state_file, clock_) {
  for (const PriceSource& source : config_.sources) {
    RequestBackoff& rate_limit = rate_limits_.try_emplace(source.get_provider(), clock_).first->second;
    source_clients_.emplace_back(source, config_.source_timeout, rate_limit, clock_);
    source_keys_.push_back(
        to_hex(crypto::hash_encoded("tuvalo/price-source", source.get_origin(), source.url.target, source.headers)));
    if (!saved_source_state_) continue;
    for (const auto& [source_key, resume_time_ms] : saved_source_state_->rate_limits) {
      if (source_key == source_keys_.back()) rate_limit.restore_delay(resume_time_ms);
    }
  }
}

PriceAgreement& OracleFeeder::get_agreement(MarketId market) {
  const MarketParameters& parameters = markets_[market].parameters;
  if (const auto entry = agreements_.find(parameters.name); entry != agreements_.end()) return entry->second;
  PriceAgreement::OutlierTexts outlier_texts;
  for (const SourceState::Outlier& outlier : saved_source_state_.value_or(SourceState()).outliers) {
    const size_t source_index = std::ranges::find(source_keys_, outlier.source_key) - source_keys_.begin();
    if (outlier.market == parameters.name && source_index < source_keys_.size())
      outlier_texts[source_index] = outlier.text;
  }
  const double mark_usd = static_cast<double>(markets_[market].status.oracle_price.value) * get_tick_usd(parameters);
  return agreements_.try_emplace(parameters.name, config_.agreement, mark_usd, std::move(outlier_texts)).first->second;
}

// An unreadable file is reported in every round, and is not overwritten.
Result<> OracleFeeder::save_source_state() {
  if (!saved_source_state_) return tl::unexpected(saved_source_state_.error());
  SourceState state;
  for (const auto& [market, agreement] : agreements_) {
    for (const auto& [source_index, text] : agreement.get_outlier_texts())
      state.outliers.push_back({source_keys_[source_index], market, text});
  }
  for (size_t index = 0; index < source_keys_.size(); ++index) {
    const RequestBackoff& rate_limit = rate_limits_.at(config_.sources[index].get_provider());
    if (rate_limit.get_remaining_delay() > 0s)
      state.rate_limits.push_back({source_keys_[index], rate_limit.get_resume_time_ms()});
  }
  if (state == *saved_source_state_) return {};
  TUVALO_TRY(write_source_state(get_source_state_path(), state));
  saved_source_state_ = std::move(state);
  return {};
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

Result<PriceSample> OracleFeeder::read_sample(size_t source_index, const PriceReply& reply, const PriceField& field) {
  const PriceSource& source = config_.sources[source_index];
  const Quote quote = TUVALO_TRY(reply.read_quote(field));
  const std::string key = fmt::format("{} {} {}{}{}", source_keys_[source_index], field.market, source.rows_pointer,
                                      field.symbol.value_or(""), *field.format.price_pointer);
  TUVALO_TRY(freshness_.check_price(key, *quote.price, quote.time, field.format.max_unchanged_time));
  PriceSample sample{source_index, quote.usd, json::serialize(*quote.price)};
  if (field.format.max_unchanged_time != 0ms) sample.revision = format_revision(*quote.price, quote.time);
  return sample;
}

void OracleFeeder::collect_samples(size_t source_index, RoundState& state) {
  const PriceSource& source = config_.sources[source_index];
  const Result<PriceReply> reply = source_clients_[source_index].finish_request();
  if (!reply) state.round.problems.push_back({fmt::format("source {}: {}", source.name, reply.error().message)});
  for (const PriceField& field : source.fields) {
    const Result<> added = find_market(markets_, field.market).and_then([&](MarketId market) -> Result<> {
      ++state.markets[market].source_count;
      if (reply) state.markets[market].samples.push_back(TUVALO_TRY(read_sample(source_index, *reply, field)));
      return {};
    });
    if (added) continue;
    state.round.problems.push_back(
        {fmt::format("source {}, market {}: {}", source.name, field.market, added.error().message)});
  }
}

void OracleFeeder::decide_price(MarketId market, RoundState& state) {
  const MarketParameters& parameters = markets_[market].parameters;
  const auto& [source_count, samples] = state.markets.at(market);
  PriceAgreement& agreement = get_agreement(market);
  const std::optional<double> usd = agreement.decide_price(samples);
  std::vector<std::string> sample_texts;
  size_t agreeing_count = 0;
  for (const PriceSample& sample : samples) {
    const std::string& source_name = config_.sources[sample.source_index].name;
    sample_texts.push_back(fmt::format("{} {:.10g}", source_name, sample.usd));
    if (usd && !agreement.is_in_agreement(sample, *usd)) {
      state.round.problems.push_back(
          {fmt::format("source {}, market {}: it is over max_deviation_bps {} from the others", source_name,
                       parameters.name, config_.agreement.max_deviation_bps),
           fmt::format("{:.10g} against {:.10g}", sample.usd, *usd)});
      continue;
    }
    state.usable_source_indexes.insert(sample.source_index);
    ++agreeing_count;
  }
  const Result<Price> price =
      usd ? round_to_tick(*usd, parameters)
          : make_error(
                "no majority of its sources agrees and has changed since the others' prices did; "
                "min_source_count is {}, and max_deviation_bps is {}",
                config_.agreement.min_source_count, config_.agreement.max_deviation_bps);
  if (!price || (agreeing_count < source_count && agreeing_count <= config_.agreement.min_source_count))
    ++state.degraded_market_count;
  if (!price) {
    state.round.problems.push_back({fmt::format("market {}: {}", parameters.name, price.error().message),
                                    fmt::format("{}", fmt::join(sample_texts, ", "))});
    return;
  }
  state.prices.push_back({market, *price});
  state.round.prices.push_back(parameters.name + " " + exchange::format_price(*price, parameters));
}

Result<FeedRound> OracleFeeder::run_round() {
  TUVALO_TRY(refresh_markets());
  freshness_.start_round();
  for (SourceClient& client : source_clients_) client.start_request();
  RoundState state;
  for (size_t index = 0; index < source_clients_.size(); ++index) collect_samples(index, state);
  for (const auto& [market, samples] : state.markets) decide_price(market, state);
  state.round.is_change_awaited = freshness_.take_awaited_change();
  // Also without a price, so that a test chain does not hide that behind a held one.
  Result<> posted = post_prices(state);
  for (const Result<>& saved : {save_source_state(), freshness_.save_changes()}) {
    if (!saved) state.round.problems.push_back({saved.error().message});
  }
  // The validator may return on another chain.
  if (!posted) {
    markets_.clear();
    next_markets_ = {};
  }
  TUVALO_TRY(posted);
  return std::move(state.round);
}

Result<> OracleFeeder::post_prices(const RoundState& state) {
  json::array entries;
  for (const auto& [market, price] : state.prices)
    entries.push_back(json::object{{"market", market}, {"price_ticks", price.value}});
  const json::object body{{"prices", std::move(entries)},
                          {"failed_source_count", config_.sources.size() - state.usable_source_indexes.size()},
                          {"degraded_market_count", state.degraded_market_count}};
  const auto response =
      operator_.post("/v1/oracle", json::serialize(body), {{"Authorization", "Bearer " + config_.operator_token}});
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
    for (const FeedProblem& problem : round->problems) fmt::print(stderr, "{}\n", problem.format());
  }
}

void run_feeder(const FeederConfig& config) {
  net::ShutdownSignal shutdown;
  OracleFeeder feeder(config);
  spdlog::info("feeding prices from {} sources to {}", config.sources.size(), config.operator_url);
  std::set<std::string> known_causes;
  do {
    const Result<FeedRound> round = feeder.run_round();
    std::set<std::string> causes;
    for (const FeedProblem& problem : round ? round->problems : std::vector{FeedProblem{round.error().message}}) {
      if (!known_causes.contains(problem.cause)) spdlog::warn("{}", problem.format());
      causes.insert(problem.cause);
    }
    if (causes.empty() && !known_causes.empty()) spdlog::info("every source works again");
    known_causes = std::move(causes);
  } while (!shutdown.wait_for(config.interval));
}

}  // namespace tuvalo::operator_tools
