#include "execution/operations.hpp"

#include <ranges>

#include "execution/parameter_changes.hpp"
#include "util/overloaded.hpp"

#include "execution/settlement_price.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

// How long after the end of a pause a validator's first vote to resume is taken to be for that pause.
constexpr uint64_t late_vote_blocks = 72'000;

Result<> check_upgrade(const UpgradeProtocol& upgrade, ProtocolVersion current_version) {
  if (upgrade.version == current_version + 1) return {};
  return make_error("the proposed protocol version is {}, expected {}", upgrade.version, current_version + 1);
}

uint64_t get_delay_blocks(const Proposal& proposal, const ChainParameters& parameters) {
  if (std::holds_alternative<AdmitValidator>(proposal)) return 0;
  const auto* change = std::get_if<SetMarketState>(&proposal);
  const bool is_immediate =
      change != nullptr && (change->state == MarketState::paused || change->state == MarketState::trading);
  return is_immediate ? 1 : parameters.governance_delay_blocks;
}

Result<> check_market_capacity(const exchange::Exchange& exchange) {
  if (exchange.get_market_count() < max_market_count) return {};
  return make_error("the limit of {} markets is reached", max_market_count);
}

// ProposalSchedule::check_effect() checks the values of a ChangeMarket or ChangeParameters.
Result<> check_proposal(const Staking& staking, const exchange::Exchange& exchange, const Proposal& proposal,
                        ProtocolVersion version) {
  const auto refuse_kind = [&]() -> Result<> {
    return make_error("protocol version {} has no such proposal", version);
  };
  return std::visit(
      Overloaded{[&](const AdmitValidator& admission) { return staking.check_admission(admission.operator_key); },
                 [&](const ChainParameters&) { return refuse_kind(); },
                 [&](const UpgradeProtocol& upgrade) { return check_upgrade(upgrade, version); },
                 [&](const SetMarketState& change) -> Result<> {
                   TUVALO_TRY(exchange.check_market_state(change.market, change.state, change.settlement_price));
                   if (change.state == MarketState::settled || change.settlement_price == Price()) return {};
                   return make_error("settlement_price is {}, expected 0 for the state {}",
                                     change.settlement_price.value, get_name(change.state));
                 },
                 [&](const SetVenue& venue) { return staking.check_venue(venue); },
                 [](const ChangeParameters&) { return Result<>(); },
                 [&](const ChangeMarket& change) {
                   return find_listed_market(exchange, change.name) ? Result<>() : check_market_capacity(exchange);
                 },
                 [&](const SetMarket&) { return refuse_kind(); }},
      proposal);
}

// Whether `proposal` has taken effect for good, after which check_proposal() refuses it.
bool is_enacted(const Staking& staking, const exchange::Exchange& exchange, const Proposal& proposal,
                ProtocolVersion version) {
  if (const auto* admission = std::get_if<AdmitValidator>(&proposal)) {
    const Operator* entry = staking.find_operator(admission->operator_key);
    return entry != nullptr && (entry->status == ValidatorStatus::active || entry->status == ValidatorStatus::jailed);
  }
  if (const auto* change = std::get_if<SetMarketState>(&proposal)) {
    if (change->state != MarketState::settled || change->market >= exchange.get_market_count()) return false;
    const MarketStatus status = exchange.get_market_status(change->market);
    return status.state == MarketState::settled &&
           (change->settlement_price.value == 0 || change->settlement_price == status.oracle_price);
  }
  return proposal == Proposal(UpgradeProtocol{version});
}

ScheduledProposal schedule_proposal(const Proposal& proposal, const StakingContext& context) {
  return {context.height + get_delay_blocks(proposal, context.parameters), proposal};
}

// The resumption whose earlier votes `proposal` replaces, if it is a delisting or settlement. A vote to end a pause
// opposes neither, and a vote to cancel a settlement opposes no delisting.
std::optional<Proposal> find_replaced_resumption(const ProposalSchedule& schedule, const Proposal& proposal,
                                                 const exchange::Exchange& exchange) {
  const auto* change = std::get_if<SetMarketState>(&proposal);
  if (change == nullptr || schedule.is_paused(change->market, exchange)) return std::nullopt;
  const auto is_settlement = [&](const ScheduledProposal& entry) {
    const auto* other = std::get_if<SetMarketState>(&entry.proposal);
    return other != nullptr && other->market == change->market && other->state == MarketState::settled;
  };
  if (change->state == MarketState::settled ||
      (change->state == MarketState::delisted && std::ranges::none_of(schedule.get_entries(), is_settlement)))
    return SetMarketState{change->market, MarketState::trading};
  return std::nullopt;
}

void pass_proposal(OperatorState& state, const Proposal& proposal, const exchange::Exchange& exchange,
                   StakingContext& context) {
  const auto* change = std::get_if<SetMarketState>(&proposal);
  if (change != nullptr) {
    if (change->state == MarketState::paused) {
      // A vote to resume that precedes a pause does not count against it.
      state.governance.close_proposal(SetMarketState{change->market, MarketState::trading});
    } else if (change->state == MarketState::trading && state.schedule.is_paused(change->market, exchange) &&
               (state.schedule.has_closure(change->market) || state.governance.has_open_closure(change->market))) {
      state.governance.expect_late_resume_votes(context.committee, change->market, context.height + late_vote_blocks);
    } else if (const auto resumption = find_replaced_resumption(state.schedule, proposal, exchange)) {
      state.governance.close_proposal(*resumption);
    }
  }
  state.governance.close_older_rivals(proposal);
  state.governance.close_proposal(proposal);
  ScheduledProposal passed = schedule_proposal(proposal, context);
  const bool changes_announced_price = change != nullptr && change->state == MarketState::settled &&
                                       (change->settlement_price != Price() ||
                                        find_settlement_price(state.schedule.get_entries(), change->market) != Price());
  if (const auto* admission = std::get_if<AdmitValidator>(&proposal)) {
    state.staking.admit(admission->operator_key, context);
  } else {
    state.schedule.add_proposal(passed, exchange);
  }
  if (changes_announced_price) {
    const auto announce_price = [&](MarketState market_state) {
      state.schedule.add_proposal(
          {context.height + 1, SetMarketState{change->market, market_state, change->settlement_price}}, exchange);
    };
    // The delisting waits for the end of a pause, but the reserve must not.
    if (state.schedule.is_paused(change->market, exchange)) announce_price(MarketState::paused);
    // Otherwise anyone could open positions that the announced price is certain to bankrupt.
    announce_price(MarketState::delisted);
  }
  context.result.passed_proposals.push_back(std::move(passed));
}

// A vote that arrives after its proposal has passed succeeds, and opens nothing. Late or not, a vote to resume that is
// meant for no pause retracts the votes of `voter` to close that market.
Result<bool> take_late_vote(OperatorState& state, ValidatorIndex voter, const Proposal& proposal,
                            const exchange::Exchange& exchange, const StakingContext& context) {
  if (is_enacted(state.staking, exchange, proposal, context.committee.get_version())) return true;
  const auto* change = std::get_if<SetMarketState>(&proposal);
  if (change != nullptr && change->state == MarketState::trading) {
    const bool is_for_pause = state.governance.take_late_resume_vote(change->market, voter);
    if (!state.schedule.is_paused(change->market, exchange)) {
      if (is_for_pause) return true;
      state.governance.remove_closure_votes(voter, change->market);
    }
  }
  return !TUVALO_TRY(state.schedule.check_effect(schedule_proposal(proposal, context), context.parameters,
                                                 state.staking.venue, exchange)) ||
         proposal == Proposal(UpgradeProtocol{state.upgrades.get_approved_version()});
}

Result<> cast_vote(OperatorState& state, const Operator& voter, const Proposal& proposal, Height expiry_height,
                   const exchange::Exchange& exchange, StakingContext& context) {
  if (!voter.index || context.committee.find_validator(*voter.index) == nullptr ||
      voter.status == ValidatorStatus::slashed) {
    return make_error("the operator has no vote in epoch {}", context.committee.get_epoch());
  }
  const bool is_late = TUVALO_TRY(take_late_vote(state, *voter.index, proposal, exchange, context));
  const auto version_2_proposal = state.schedule.find_version_2_proposal(proposal, context.parameters, exchange);
  if (version_2_proposal && !is_late) state.governance.transfer_votes(*version_2_proposal, proposal);
  const bool has_passed =
      !is_late && TUVALO_TRY(state.governance.add_vote(context.committee, *voter.index, proposal, expiry_height));
  context.result.staking_events.push_back({StakingEventKind::voted, crypto::derive_account_id(voter.key), voter.index});
  const auto* change = std::get_if<SetMarketState>(&proposal);
  const bool is_settlement = change != nullptr && change->state == MarketState::settled;
  if (is_late || is_settlement) state.governance.remove_rival_votes(*voter.index, proposal);
  // A resumption is the only rival of a pause.
  if (is_late && change != nullptr && find_replaced_resumption(state.schedule, proposal, exchange))
    state.governance.remove_rival_votes(*voter.index, SetMarketState{change->market, MarketState::paused});
  if (has_passed) pass_proposal(state, proposal, exchange, context);
  return {};
}

}  // namespace

void WithdrawalQueue::add(const WithdrawalAuthorization& authorization) {
  hashes_.push_back(compute_hash(authorization));
  authorizations_.push_back(authorization);
}

std::vector<WithdrawalAuthorization> WithdrawalQueue::take_authorizations() {
  std::multimap<Hash, WithdrawalAuthorization> by_hash;
  for (const WithdrawalAuthorization& entry : std::exchange(authorizations_, {}))
    by_hash.emplace(compute_hash(entry), entry);
  const auto sorted = std::views::values(by_hash);
  return {sorted.begin(), sorted.end()};
}

bool WithdrawalQueue::has_room_for(exchange::AccountIndex account, Money amount, bool is_shared_by_amount) const {
  if (is_closed) return false;
  constexpr size_t shared_count = max_count / 2;
  constexpr size_t entries_per_doubling = 128;
  constexpr size_t free_entries_per_own_entry = 32;
  constexpr size_t trader_count = max_count - entries_per_doubling;
  constexpr size_t small_amount_count = trader_count - 4 * entries_per_doubling;
  const size_t count = hashes_.size();
  if (count < shared_count || count >= trader_count) return count < shared_count;
  // Small withdrawals cannot reach this part, so refusing an amount takes withdrawals of about 32 times as much.
  if (is_shared_by_amount && count >= small_amount_count)
    return amount.value >= micro_usd_per_usd << (1 + (count - small_amount_count) / (entries_per_doubling / 4));
  if (amount.value >= micro_usd_per_usd << (1 + (count - shared_count) / entries_per_doubling)) return true;
  const auto entry = entry_counts.find(account);
  return count + (entry == entry_counts.end() ? 0 : entry->second) * free_entries_per_own_entry < small_amount_count;
}

std::vector<Hash> WithdrawalQueue::take_hashes() {
  entry_counts.clear();
  std::ranges::sort(hashes_);
  return std::exchange(hashes_, {});
}

Result<> apply_request(OperatorState& state, const PublicKey& operator_key, const OperatorRequest& request,
                       const exchange::Exchange& exchange, StakingContext& context) {
  const Operator* entry = state.staking.find_operator(operator_key);
  if (entry == nullptr) return make_error("operator {} is unknown; deposit to its balance first", to_hex(operator_key));
  if (request.nonce != entry->nonce) return make_error("the nonce is {}, expected {}", request.nonce, entry->nonce);
  if (request.expiry_height < context.height) {
    return make_error("the request expired at height {}, before height {}", request.expiry_height, context.height);
  }
  const ProtocolVersion version = context.committee.get_version();
  const auto visitor = Overloaded{
      [&](const CastVote& vote) -> Result<> {
        if (!is_enacted(state.staking, exchange, vote.proposal, version))
          TUVALO_TRY(check_proposal(state.staking, exchange, vote.proposal, version));
        return cast_vote(state, *entry, vote.proposal, request.expiry_height, exchange, context);
      },
      [&](const Withdraw& withdraw) -> Result<> {
        if (!is_payable(withdraw.destination)) {
          return make_error("the destination is {}", withdraw.destination == ExternalAddress{}
                                                         ? "the zero address"
                                                         : "no EVM address: its first 12 bytes are not zero");
        }
        if (state.withdrawals.is_full()) return make_error("the withdrawal queue is full; retry in a few seconds");
        TUVALO_TRY(state.staking.apply(operator_key, withdraw, context));
        state.withdrawals.add(
            make_operator_withdrawal(context.committee.get_chain_id(), operator_key, request.nonce, withdraw));
        return {};
      },
      [&](const auto& operation) -> Result<> { return state.staking.apply(operator_key, operation, context); }};
  TUVALO_TRY(std::visit(visitor, request.operation));
  // A candidate that leaves may join again, with other keys and another bond.
  if (std::holds_alternative<Leave>(request.operation)) state.governance.close_proposal(AdmitValidator{operator_key});
  state.staking.count_request(operator_key, request);
  return {};
}

void recount_votes(OperatorState& state, const exchange::Exchange& exchange, StakingContext& context) {
  const ProtocolVersion version = context.committee.get_version();

  const auto can_pass = [&](const OpenProposal& entry) {
    return has_quorum(context.committee, entry) && check_proposal(state.staking, exchange, entry.proposal, version) &&
           state.schedule
               .check_effect(schedule_proposal(entry.proposal, context), context.parameters, state.staking.venue,
                             exchange)
               .value_or(false);
  };
  for (;;) {
    const std::vector<OpenProposal> proposals = state.governance.get_open_proposals();
    const auto entry = std::ranges::find_if(proposals, can_pass);
    if (entry == proposals.end()) return;
    pass_proposal(state, entry->proposal, exchange, context);
  }
}

WithdrawalAuthorization make_operator_withdrawal(const ChainId& chain_id, const PublicKey& operator_key, uint64_t nonce,
                                                 const Withdraw& withdraw) {
  const Hash id = crypto::hash_encoded("tuvalo/operator-withdrawal", chain_id, operator_key, nonce);
  return {crypto::truncate_bytes<sizeof(WithdrawalId)>(id), withdraw.amount, withdraw.destination};
}

Result<MarketId> resolve_market(const exchange::Exchange& exchange, const MarketParameters& parameters) {
  TUVALO_TRY(exchange::validate_market_parameters(parameters));
  const auto market_count = static_cast<MarketId>(exchange.get_market_count());
  for (MarketId market = 0; market < market_count; ++market) {
    const MarketParameters& listed = exchange.get_market_parameters(market);
    if (listed.name != parameters.name) continue;
    if (listed.tick != parameters.tick || listed.lot != parameters.lot) {
      return make_error("the tick and lot of market {} cannot change", listed.name);
    }
    return market;
  }
  TUVALO_TRY(check_market_capacity(exchange));
  return market_count;
}

}  // namespace tuvalo::execution
