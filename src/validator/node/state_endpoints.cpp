#include "node/state_endpoints.hpp"

#include <boost/json.hpp>

#include "exchange/decimal.hpp"
#include "execution/parameter_changes.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::node {

namespace json = boost::json;
using namespace protocol;

namespace {

constexpr std::array<std::string_view, 4> read_paths{"/v1/staking", "/v1/markets", "/v1/raw/staking",
                                                     "/v1/raw/markets"};
constexpr size_t max_waiting_reader_count = 256;
constexpr size_t max_host_records_per_height = 8;
constexpr size_t max_accepted_records_per_height = 32;

json::object describe_values(const ParameterValues& values) { return {values.begin(), values.end()}; }

json::object describe_parameters(const ChainParameters& parameters) {
  return describe_values(execution::list_values(parameters));
}

json::array describe_tiers(std::span<const MarginTier> margin_tiers) {
  json::array tiers;
  for (const MarginTier& tier : margin_tiers) {
    tiers.push_back(json::object{{"notional_floor_micro_usd", tier.notional_floor.value},
                                 {"initial_margin_bps", tier.initial_margin_bps},
                                 {"maintenance_margin_bps", tier.maintenance_margin_bps}});
  }
  return tiers;
}

json::array describe_fee_tiers(std::span<const FeeTier> fee_tiers) {
  json::array tiers;
  for (const FeeTier& tier : fee_tiers) {
    tiers.push_back(json::object{{"min_volume_micro_usd", tier.min_volume.value},
                                 {"maker_fee_ppm", tier.maker_fee_ppm},
                                 {"taker_fee_ppm", tier.taker_fee_ppm}});
  }
  return tiers;
}

json::value describe_venue(const SetVenue& venue) {
  if (venue == SetVenue()) return nullptr;
  return json::object{{"operator_key", to_hex(venue.operator_key)}, {"fee_share_bps", venue.fee_share_bps}};
}

json::object describe_market(const MarketParameters& market) {
  return {{"name", market.name},
          {"tick", exchange::format_multiple(1, market.tick)},
          {"lot", exchange::format_multiple(1, market.lot)},
          {"tick_lot_value_micro_usd", market.tick_lot_value},
          {"min_notional_micro_usd", market.min_notional.value},
          {"maker_fee_ppm", market.maker_fee_ppm},
          {"taker_fee_ppm", market.taker_fee_ppm},
          {"price_band_bps", market.price_band_bps},
          {"oracle_max_age_ms", market.oracle_max_age_ms},
          {"impact_notional_micro_usd", market.impact_notional.value},
          {"max_funding_rate_ppm", market.max_funding_rate_ppm},
          {"liquidation_slice_notional_micro_usd", market.liquidation_slice_notional.value},
          {"insurance_budget_micro_usd", market.insurance_budget.value},
          {"max_open_interest_micro_usd", market.max_open_interest.value},
          {"tiers", describe_tiers(market.tiers)},
          {"fee_tiers", describe_fee_tiers(market.fee_tiers)}};
}

json::object describe_markets(std::span<const MarketView> markets, std::span<const OraclePrice> medians) {
  json::array entries;
  for (const auto& [parameters, status] : markets) {
    const auto median = std::ranges::find(medians, entries.size(), &OraclePrice::market);
    const Price oracle_price =
        status.state == MarketState::paused && median != medians.end() ? median->price : status.oracle_price;
    json::object entry = describe_market(parameters);
    entry.insert({{"market", entries.size()},
                  {"state", get_name(status.state)},
                  {"is_mark_stale", status.is_mark_stale},
                  {"oracle_price_ticks", oracle_price.value},
                  {"mark_price_ticks", status.oracle_price.value},
                  {"oracle_time_ms", status.oracle_time_ms},
                  {"funding_rate_ppb", status.funding_rate_ppb},
                  {"funding_time_ms", status.funding_time_ms}});
    entries.emplace_back(std::move(entry));
  }
  return {{"markets", std::move(entries)}};
}

json::object describe_proposal(const Proposal& proposal) {
  return std::visit(
      Overloaded{
          [](const AdmitValidator& admission) { return json::object{{"admit", to_hex(admission.operator_key)}}; },
          [](const SetMarket& market) { return json::object{{"market", describe_market(market.parameters)}}; },
          [](const SetVenue& venue) { return json::object{{"venue", describe_venue(venue)}}; },
          [](const UpgradeProtocol& upgrade) { return json::object{{"protocol_version", upgrade.version}}; },
          [](const SetMarketState& change) {
            return json::object{
                {"market_state", json::object{{"market", change.market},
                                              {"state", get_name(change.state)},
                                              {"settlement_price_ticks", change.settlement_price.value}}}};
          },
          [](const ChangeMarket& change) {
            json::object market = describe_values(change.values);
            market["name"] = change.name;
            if (change.tiers) market["tiers"] = describe_tiers(*change.tiers);
            if (change.fee_tiers) market["fee_tiers"] = describe_fee_tiers(*change.fee_tiers);
            return json::object{{"market", std::move(market)}};
          },
          [](const ChangeParameters& change) { return json::object{{"parameters", describe_values(change.values)}}; },
          [](const ChainParameters& parameters) {
            return json::object{{"parameters", describe_parameters(parameters)}};
          }},
      proposal);
}

json::object describe_identity(const ValidatorDescriptor& descriptor) {
  const ValidatorAddresses& addresses = descriptor.addresses;
  return {{"consensus_key", to_hex(descriptor.consensus_key)},
          {"addresses", json::object{{"peer", addresses.peer},
                                     {"sync", addresses.sync},
                                     {"client", addresses.client},
                                     {"http", addresses.http}}}};
}

json::object describe_operator(const AccountId& id, const execution::Operator& entry,
                               const execution::StakingView& view) {
  json::array unbonding;
  for (const auto& [amount, release_height] : entry.unbonding) {
    unbonding.push_back(
        json::object{{"amount_micro_usd", amount.value},
                     {"release_height", release_height ? json::value(release_height->value) : nullptr}});
  }
  json::object object{{"operator_id", crypto::format_account_id(id)},
                      {"operator_key", to_hex(entry.key)},
                      {"index", entry.index ? json::value(*entry.index) : nullptr},
                      {"name", entry.descriptor.name},
                      {"status", get_name(entry.status)},
                      {"voting_stake_micro_usd", view.get_voting_stake(entry).value},
                      {"bond_micro_usd", entry.bond.value},
                      {"balance_micro_usd", entry.balance.value},
                      {"unbonding", std::move(unbonding)},
                      {"supported_protocol_version",
                       entry.index ? json::value(view.upgrades.get_reported_version(*entry.index)) : nullptr},
                      {"last_seen_height", entry.last_seen_height.value}};
  const ValidatorDescriptor in_force = view.get_descriptor_in_force(entry);
  for (const auto& [key, value] : describe_identity(in_force)) object[key] = value;
  object["requested"] = in_force == entry.descriptor ? json::value() : describe_identity(entry.descriptor);
  return object;
}

json::object describe_staking(const execution::StakingView& view) {
  json::array operators;
  for (const auto& [id, entry] : view.operators) operators.emplace_back(describe_operator(id, entry, view));
  json::array proposals;
  for (const auto& [proposal, vote_expiries] : view.open_proposals) {
    json::object& entry = proposals.emplace_back(describe_proposal(proposal)).as_object();
    json::array& voters = entry["voters"].emplace_array();
    for (const auto& [voter, expiry] : vote_expiries) voters.emplace_back(voter);
  }
  for (const auto& [effective_height, proposal] : view.scheduled_proposals) {
    proposals.emplace_back(describe_proposal(proposal)).as_object()["effective_height"] = effective_height.value;
  }
  const execution::StakingTotals& totals = view.totals;
  return {{"height", view.height.value},
          {"epoch", view.epoch.epoch.value},
          {"protocol_version", view.epoch.get_version()},
          {"approved_protocol_version", view.upgrades.get_approved_version()},
          {"parameters", describe_parameters(view.parameters)},
          {"venue", describe_venue(view.venue)},
          {"operators", std::move(operators)},
          {"proposals", std::move(proposals)},
          {"totals_micro_usd", json::object{{"genesis_stake", totals.genesis_stake.value},
                                            {"deposited", totals.deposited.value},
                                            {"fees_paid", totals.fees_paid.value},
                                            {"withdrawn", totals.withdrawn.value},
                                            {"slashed", totals.slashed.value}}}};
}

// Fails if the chain may be far ahead of this node's state. In a halt it is not, and the age in the reply says so.
Result<> check_state_current(const ValidatorStatus& status) {
  if (status.state == ChainState::live) return {};
  if (!status.is_member) {
    return make_error(
        "this node is not in the validator set of epoch {}: it is jailed, has left or is not admitted yet; use another "
        "validator's URL",
        status.newest_known_epoch);
  }
  if (!status.is_state_current) return make_error("the validator is catching up");
  return {};
}

}  // namespace

bool StateEndpoints::handle_request(const net::HttpRequest& request, const Responder& responder) {
  const bool is_write = request.path == "/v1/records" || request.path == "/v1/raw/absence";
  if (!is_write && std::ranges::count(read_paths, request.path) == 0) return false;
  if (request.method != (is_write ? "POST" : "GET")) {
    responder->reply(api_.make_error_response(405, is_write ? "this endpoint takes POST" : "this endpoint takes GET"));
    return true;
  }
  if (api_.refuse_parameters(request, *responder)) return true;
  if (request.path == "/v1/records") {
    submit_record(request, responder);
  } else if (request.path == "/v1/raw/absence") {
    responder->reply(poll_absence(request));
  } else {
    read({request.path, responder});
  }
  return true;
}

void StateEndpoints::read(Reader reader) {
  const ValidatorStatus status = validator_.get_status();
  if (const Result<> checked = check_state_current(status); !checked) {
    return reader.responder->reply(api_.make_error_response(503, checked.error().message));
  }
  const Height height = status.finalized_height;
  std::unique_lock lock(mutex_);
  if (const PublicStatePtr state = cached_state_; state && state->staking.height >= height) {
    lock.unlock();
    return reader.responder->reply(make_response(reader.path, state));
  }
  if (waiting_readers_.size() >= max_waiting_reader_count) {
    return reader.responder->reply(api_.make_error_response(503, "too many reads are waiting; retry"));
  }
  waiting_readers_.push_back(std::move(reader));
  if (waiting_readers_.size() > 1) return;
  lock.unlock();
  validator_.read_state([this](const execution::State* state) {
    PublicStatePtr copy;
    if (state != nullptr)
      copy = std::make_shared<PublicState>(
          PublicState{state->get_staking_view(), state->get_markets(), state->compute_oracle_prices()});
    pool_.post([this, copy] { answer_waiting_readers(copy); });
  });
}

void StateEndpoints::answer_waiting_readers(const PublicStatePtr& state) {
  std::unique_lock lock(mutex_);
  cached_state_ = state;
  const std::vector<Reader> readers = std::exchange(waiting_readers_, {});
  lock.unlock();
  for (const Reader& reader : readers) reader.responder->reply(make_response(reader.path, state));
}

net::HttpResponse StateEndpoints::make_response(const std::string& path, const PublicStatePtr& state) const {
  if (!state) return api_.make_error_response(503, "the validator is catching up");
  if (path == "/v1/staking") return api_.make_json_response(describe_staking(state->staking));
  if (path == "/v1/markets") return api_.make_json_response(describe_markets(state->markets, state->oracle_prices));
  return api_.add_tip_headers(path == "/v1/raw/staking" ? api::make_binary_response(state->staking)
                                                        : api::make_binary_response(state->markets));
}

net::HttpResponse StateEndpoints::poll_absence(const net::HttpRequest& request) {
  auto leaves = decode<protocol::PromisedLeaves>(to_bytes(request.body));
  if (!leaves) return api_.make_error_response(400, leaves.error().message);
  return api_.add_tip_headers(
      api::make_binary_response(validator_.poll_absence(request.remote_address.host, std::move(*leaves))));
}

void StateEndpoints::submit_record(const net::HttpRequest& request, const Responder& responder) {
  const ValidatorStatus status = validator_.get_status();
  if (const Result<> checked = check_state_current(status); !checked) {
    return responder->reply(api_.make_error_response(503, checked.error().message));
  }
  const Height height = status.finalized_height;
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(record_height_, height) != height) {
      host_record_counts_.clear();
      accepted_record_count_ = 0;
    }
    const bool is_full = accepted_record_count_ >= max_accepted_records_per_height;
    if (is_full || ++host_record_counts_[request.remote_address.host] > max_host_records_per_height) {
      return responder->reply(api_.make_error_response(
          429, fmt::format("the limit of {} records per block{} is reached; retry",
                           is_full ? max_accepted_records_per_height : max_host_records_per_height,
                           is_full ? "" : " and host")));
    }
  }
  validator_.submit_record({request.body.begin(), request.body.end()}, [this, responder,
                                                                        status](const Result<>& result) {
    if (result) {
      const std::lock_guard lock(mutex_);
      ++accepted_record_count_;
      return responder->reply(api_.make_json_response({}));
    }
    const std::string prefix =
        status.state == ChainState::live ? "" : fmt::format("in this node's state of {} ms ago, ", status.age / 1ms);
    responder->reply(api_.make_error_response(400, prefix + result.error().message));
  });
}

}  // namespace tuvalo::node
