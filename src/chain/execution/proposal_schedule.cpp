#include "execution/proposal_schedule.hpp"

#include "execution/parameter_changes.hpp"

#include "execution/settlement_price.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

// Null unless `proposal` sets a market's parameters.
const std::string* find_market_name(const Proposal& proposal) {
  if (const auto* change = std::get_if<ChangeMarket>(&proposal)) return &change->name;
  const auto* market = std::get_if<SetMarket>(&proposal);
  return market != nullptr ? &market->parameters.name : nullptr;
}

bool sets_state(const ScheduledProposal& entry, MarketId market, MarketState state) {
  const auto* change = std::get_if<SetMarketState>(&entry.proposal);
  return change != nullptr && change->market == market && change->state == state;
}

Result<MarketParameters> apply_market_proposal(const std::optional<MarketParameters>& listed,
                                               const Proposal& proposal) {
  const auto* change = std::get_if<ChangeMarket>(&proposal);
  MarketParameters market =
      change != nullptr ? TUVALO_TRY(apply_change(listed, *change)) : std::get<SetMarket>(proposal).parameters;
  TUVALO_TRY(exchange::validate_market_parameters(market));
  if (listed && (listed->tick != market.tick || listed->lot != market.lot)) {
    return make_error("the tick and lot of market {} cannot change", market.name);
  }
  return market;
}

// The parameters once every scheduled proposal has taken effect.
struct Projection {
  ChainParameters parameters;
  std::optional<MarketParameters> market;
  std::vector<Error> errors;  // one for each proposal that will have no effect
};

// Makes `older` leave the keys that `newer` names at the values of `newer`.
void override_keys(Proposal& older, const Proposal& newer) {
  if (std::holds_alternative<SetVenue>(older) && std::holds_alternative<SetVenue>(newer)) older = newer;
  if (const auto* change = std::get_if<ChangeParameters>(&newer)) {
    if (auto* parameters = std::get_if<ChainParameters>(&older)) {
      *parameters = apply_change(*parameters, *change).value_or(*parameters);
    } else if (auto* older_change = std::get_if<ChangeParameters>(&older)) {
      for (const auto& [key, value] : change->values) older_change->values.erase(key);
    }
  }
  const auto* change = std::get_if<ChangeMarket>(&newer);
  const std::string* name = find_market_name(older);
  if (change == nullptr || name == nullptr || *name != change->name) return;
  if (auto* market = std::get_if<SetMarket>(&older)) {
    market->parameters = apply_change(market->parameters, *change).value_or(market->parameters);
    return;
  }
  auto& older_change = std::get<ChangeMarket>(older);
  for (const auto& [key, value] : change->values) older_change.values.erase(key);
  if (change->tiers) older_change.tiers.reset();
  if (change->fee_tiers) older_change.fee_tiers.reset();
}

// Removes the entry at `index`, which overrides those that passed before it.
Proposal take_entry(std::vector<ScheduledProposal>& entries, size_t index) {
  Proposal proposal = std::move(entries[index].proposal);
  entries.erase(entries.begin() + static_cast<ptrdiff_t>(index));
  for (ScheduledProposal& older : std::span(entries).first(index)) override_keys(older.proposal, proposal);
  return proposal;
}

// Follows the market with `market_name`, or the chain's parameters if that is null.
Projection project_parameters(std::vector<ScheduledProposal> entries, const ChainParameters& parameters,
                              const exchange::Exchange& exchange, const std::string* market_name) {
  std::erase_if(entries, [&](const ScheduledProposal& entry) {
    const std::string* name = find_market_name(entry.proposal);
    return market_name == nullptr ? name != nullptr : name == nullptr || *name != *market_name;
  });
  Projection projection{parameters};
  if (market_name != nullptr) projection.market = find_listed_market(exchange, *market_name);
  const auto apply_proposal = [&](const Proposal& proposal) -> Result<> {
    if (market_name != nullptr) projection.market = TUVALO_TRY(apply_market_proposal(projection.market, proposal));
    if (const auto changed = TUVALO_TRY(compute_chain_parameters(projection.parameters, proposal)))
      projection.parameters = *changed;
    return {};
  };
  while (!entries.empty()) {
    const auto next = std::ranges::min_element(entries, {}, &ScheduledProposal::effective_height);
    const Result<> applied = apply_proposal(take_entry(entries, static_cast<size_t>(next - entries.begin())));
    if (!applied) projection.errors.push_back(applied.error());
  }
  return projection;
}

}  // namespace

std::optional<MarketParameters> find_listed_market(const exchange::Exchange& exchange, const std::string& name) {
  for (size_t market = 0; market < exchange.get_market_count(); ++market) {
    const MarketParameters& listed = exchange.get_market_parameters(static_cast<MarketId>(market));
    if (listed.name == name) return listed;
  }
  return std::nullopt;
}

Result<std::optional<ChainParameters>> compute_chain_parameters(const ChainParameters& current,
                                                                const Proposal& proposal) {
  std::optional<ChainParameters> parameters;
  if (const auto* replacement = std::get_if<ChainParameters>(&proposal)) parameters = *replacement;
  if (const auto* change = std::get_if<ChangeParameters>(&proposal))
    parameters = TUVALO_TRY(apply_change(current, *change));
  if (parameters) TUVALO_TRY(validate_parameters(*parameters));
  return parameters;
}

Result<std::optional<MarketParameters>> compute_market_parameters(const exchange::Exchange& exchange,
                                                                  const Proposal& proposal) {
  const std::string* name = find_market_name(proposal);
  if (name == nullptr) return std::nullopt;
  return TUVALO_TRY(apply_market_proposal(find_listed_market(exchange, *name), proposal));
}

bool ProposalSchedule::contains_proposal(const Proposal& proposal) const {
  return std::ranges::count(entries_, proposal, &ScheduledProposal::proposal) > 0;
}

bool ProposalSchedule::is_paused(MarketId market, const exchange::Exchange& exchange) const {
  bool is_market_paused = exchange.get_market_status(market).state == MarketState::paused;
  for (const ScheduledProposal& entry : entries_) {
    if (sets_state(entry, market, MarketState::paused)) is_market_paused = true;
    if (sets_state(entry, market, MarketState::trading)) is_market_paused = false;
  }
  return is_market_paused;
}

bool ProposalSchedule::has_closure(MarketId market) const {
  return std::ranges::any_of(entries_, [&](const ScheduledProposal& entry) {
    return sets_state(entry, market, MarketState::delisted) || sets_state(entry, market, MarketState::settled);
  });
}

void ProposalSchedule::add_state_change(Height effective_height, const SetMarketState& change,
                                        const exchange::Exchange& exchange) {
  const MarketId market = change.market;
  const auto is_scheduled = [&](MarketState state) {
    return std::ranges::any_of(entries_, [&](const auto& entry) { return sets_state(entry, market, state); });
  };
  const auto cancel_change = [&](MarketState state) {
    std::erase_if(entries_, [&](const auto& entry) { return sets_state(entry, market, state); });
  };
  if (change.state == MarketState::paused) {
    // A repeated pause only announces a settlement price, and suspends nothing.
    if (is_paused(market, exchange)) return entries_.push_back({effective_height, change});
    if (is_scheduled(MarketState::settled)) suspended_settlements.insert(market);
    // The delisting applies again when the pause ends.
    if (exchange.get_market_status(market).state == MarketState::delisted && !is_scheduled(MarketState::trading)) {
      entries_.push_back({effective_height, SetMarketState{market, MarketState::delisted}});
    }
  } else if (change.state != MarketState::delisted) {
    const bool is_relisting = change.state == MarketState::trading && !is_paused(market, exchange);
    if (is_relisting) cancel_change(MarketState::delisted);
    if (is_relisting || change.state == MarketState::settled) cancel_change(MarketState::settled);
    // The mark that the pause kept may be wrong, so a settlement at the mark waits for on_price_reported().
    if (!contains_proposal(SetMarketState{market, MarketState::settled})) suspended_settlements.erase(market);
  }
  entries_.push_back({effective_height, change});
}

void ProposalSchedule::add_proposal(const ScheduledProposal& passed, const exchange::Exchange& exchange) {
  const auto* change = std::get_if<SetMarketState>(&passed.proposal);
  if (change == nullptr) return entries_.push_back(passed);
  add_state_change(passed.effective_height, *change, exchange);
}

void ProposalSchedule::on_price_reported(MarketId market, const exchange::Exchange& exchange) {
  if (suspended_settlements.contains(market) && !is_paused(market, exchange) &&
      exchange.get_market_status(market).state != MarketState::paused) {
    suspended_settlements.erase(market);
  }
}

std::vector<Proposal> ProposalSchedule::take_due_proposals(Height height, const exchange::Exchange& exchange) {
  std::vector<size_t> due_indexes;
  const auto is_closure = [&](const Proposal& proposal) {
    const auto* change = std::get_if<SetMarketState>(&proposal);
    return change != nullptr && (change->state == MarketState::delisted || change->state == MarketState::settled);
  };
  const auto is_suspended = [&](const SetMarketState& closure) {
    return closure.state == MarketState::delisted ? is_paused(closure.market, exchange)
                                                  : suspended_settlements.contains(closure.market);
  };
  for (size_t index = 0; index < entries_.size(); ++index) {
    const auto& [effective_height, proposal] = entries_[index];
    if (effective_height > height || (is_closure(proposal) && is_suspended(std::get<SetMarketState>(proposal))))
      continue;
    due_indexes.push_back(index);
  }
  std::vector<Proposal> due;
  due.reserve(due_indexes.size());
  for (const size_t index : due_indexes) due.push_back(take_entry(entries_, index - due.size()));
  // A settlement may have passed, or replaced another, since a delisting was scheduled.
  for (Proposal& proposal : due) {
    auto* change = std::get_if<SetMarketState>(&proposal);
    if (change != nullptr && change->state == MarketState::delisted)
      change->settlement_price = find_settlement_price(entries_, change->market);
  }
  // A closure follows the resumption that it has waited for.
  std::ranges::stable_partition(due, std::not_fn(is_closure));
  return due;
}

Result<bool> ProposalSchedule::check_effect(const ScheduledProposal& candidate, const ChainParameters& parameters,
                                            const SetVenue& venue, const exchange::Exchange& exchange) const {
  const Proposal& proposal = candidate.proposal;
  if (const auto* proposed = std::get_if<SetVenue>(&proposal)) {
    SetVenue last = venue;
    for (const ScheduledProposal& entry : entries_) {
      if (const auto* scheduled = std::get_if<SetVenue>(&entry.proposal)) last = *scheduled;
    }
    return *proposed != last;
  }
  if (std::holds_alternative<AdmitValidator>(proposal) || std::holds_alternative<UpgradeProtocol>(proposal)) {
    return !contains_proposal(proposal);
  }
  ProposalSchedule trial = *this;
  trial.add_proposal(candidate, exchange);
  if (const auto* change = std::get_if<SetMarketState>(&proposal)) {
    const bool is_delisted = exchange.get_market_status(change->market).state == MarketState::delisted &&
                             !contains_proposal(SetMarketState{change->market, MarketState::trading});
    switch (change->state) {
      case MarketState::paused:
        return !is_paused(change->market, exchange);
      case MarketState::delisted:
        return !is_delisted && !contains_proposal(proposal);
      case MarketState::settled:
        return !contains_proposal(proposal) || suspended_settlements.contains(change->market);
      case MarketState::trading:
        const bool cancels_closure = trial.entries_.size() <= entries_.size();
        return is_paused(change->market, exchange) || is_delisted || cancels_closure;
    }
  }
  const Projection before = project_parameters(entries_, parameters, exchange, find_market_name(proposal));
  const Projection after = project_parameters(trial.entries_, parameters, exchange, find_market_name(proposal));
  if (after.errors.size() > before.errors.size()) return tl::unexpected(after.errors.back());
  return after.parameters != before.parameters || after.market != before.market;
}

std::optional<Proposal> ProposalSchedule::find_version_2_proposal(const Proposal& proposal,
                                                                  const ChainParameters& parameters,
                                                                  const exchange::Exchange& exchange) const {
  if (const auto market = compute_market_parameters(exchange, proposal); market && *market) return SetMarket{**market};
  if (!std::holds_alternative<ChangeParameters>(proposal)) return std::nullopt;
  const ChainParameters projected = project_parameters(entries_, parameters, exchange, nullptr).parameters;
  return compute_chain_parameters(projected, proposal).value_or(std::nullopt);
}

}  // namespace tuvalo::execution
