#include "exchange/rules.hpp"
#include "execution/state_data.hpp"
#include "util/assert.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

// Dealing a key, announcing it and certifying the announcement take about this long.
constexpr uint64_t epoch_change_blocks = 6;
static_assert(min_epoch_blocks - epoch_change_blocks > previous_key_blocks);
// A pending set that has dealt no key for this long is chosen again, in case some of its members have failed.
constexpr uint64_t pending_timeout_blocks = 200;
// Releasing stake visits every operator.
constexpr uint64_t release_interval_blocks = 20;

StakingContext make_context(const StateData& state, Height height, Effects& effects) {
  return {height, state.parameters, *state.committee, effects.public_result};
}

uint64_t get_epoch_block_count(const EpochCursor& cursor) {
  return (cursor.height + 1 - cursor.epoch_first_height).value;
}

void start_epoch(StateData& state, const Block& block, Effects& effects) {
  TUVALO_ASSERT(state.next_epoch && state.next_epoch->epoch == block.epoch);
  effects.public_result.is_epoch_start = true;

  StakingContext ending = make_context(state, block.height, effects);
  state.unpaid_fees += state.exchange.take_collected_fees();
  const Stake payable(state.unpaid_fees.value - state.unpaid_fees.value % state.parameters.fee_payout_unit.value);
  const Stake paid = state.operators.staking.pay_fees(payable, get_epoch_block_count(state.cursor), ending);
  state.unpaid_fees -= Money(static_cast<int64_t>(paid.value));

  auto committee = Committee::create(state.chain_id, *std::exchange(state.next_epoch, std::nullopt));
  TUVALO_ASSERT(committee);
  const CommitteePtr previous = std::exchange(state.committee, *committee);
  StakingContext starting = make_context(state, block.height, effects);
  // The frozen rules announce the first epoch of version 4, so only here does its set enter.
  state.bridge.add_set(block.epoch, state.operators.staking.make_bridge_set(state.committee->get_validators()));
  state.operators.staking.start_epoch(*previous, state.bridge, starting);
  state.oracle.remove_non_members(*state.committee);
  state.deposits.remove_non_members(*state.committee);
}

// A market change that conflicts with one enacted since its vote has no effect.
void set_market(exchange::Exchange& exchange, const MarketParameters& parameters, PublicResult& result) {
  const auto market = resolve_market(exchange, parameters);
  if (!market) return;
  const bool is_applied = *market < exchange.get_market_count()
                              ? exchange.update_market(*market, parameters).has_value()
                              : exchange.add_market(parameters).has_value();
  if (is_applied) result.market_changes.push_back({*market, parameters});
}

void set_market_state(exchange::Exchange& exchange, SetMarketState change, PublicResult& result) {
  if (!exchange.set_market_state(change.market, change.state, change.settlement_price)) return;
  if (change.state == MarketState::settled)
    change.settlement_price = exchange.get_market_status(change.market).oracle_price;
  result.market_states.push_back(change);
}

void enact_proposals(StateData& state, PublicResult& result) {
  state.operators.governance.remove_void_votes(*state.committee, state.cursor.height);
  const std::vector<Proposal> proposals =
      state.operators.schedule.take_due_proposals(state.cursor.height, state.exchange);
  for (const Proposal& proposal : proposals) {
    if (const auto market = compute_market_parameters(state.exchange, proposal).value_or(std::nullopt))
      set_market(state.exchange, *market, result);
    if (const auto parameters = compute_chain_parameters(state.parameters, proposal).value_or(std::nullopt)) {
      const uint64_t window_blocks = state.parameters.evidence_window_blocks;
      if (parameters->evidence_window_blocks > window_blocks)
        state.operators.staking.delay_releases(parameters->evidence_window_blocks - window_blocks);
      result.parameters = state.parameters = *parameters;
    }
    if (const auto* venue = std::get_if<SetVenue>(&proposal)) state.operators.staking.venue = *venue;
    if (const auto* upgrade = std::get_if<UpgradeProtocol>(&proposal))
      state.operators.upgrades.approve_version(upgrade->version);
  }
  for (const Proposal& proposal : proposals) {
    if (const auto* change = std::get_if<SetMarketState>(&proposal)) set_market_state(state.exchange, *change, result);
  }
}

ProtocolVersion choose_supported_version(const StateData& state, std::span<const ValidatorInfo> next,
                                         bool requires_presence) {
  const Height height = state.cursor.height;
  const Height min_report_height =
      requires_presence ? height - std::min(height.value, Staking::presence_blocks) : Height(0);
  return state.operators.upgrades.choose_next_version(*state.committee, next, min_report_height);
}

bool is_upgrade_due(const StateData& state) {
  const Committee& committee = *state.committee;
  return committee.get_info().keys && choose_next_version(state, committee.get_validators()) > committee.get_version();
}

// Whether the next validator set would lack a slashed member, or give a newcomer its stake.
bool is_set_change_due(const StateData& state, const StakingContext& context) {
  const Staking& staking = state.operators.staking;
  return std::ranges::any_of(state.committee->get_validators(), [&](const ValidatorInfo& member) {
    const bool is_slashed = staking.is_slashed(member.index);
    if (!is_slashed && member.stake.value > 0) return false;
    const std::vector<ValidatorInfo> next = staking.select_next_validators(context);
    const auto found = std::ranges::find(next, member.index, &ValidatorInfo::index);
    return is_slashed ? found == next.end() : found != next.end() && found->stake.value > 0;
  });
}

// An epoch ends on schedule, or as soon as the previous key is out of use if an upgrade or a set change is due.
bool is_selection_due(const StateData& state, const StakingContext& context) {
  if (state.next_epoch) return false;
  if (state.pending_epoch) {
    const uint64_t age = (state.cursor.height - state.pending_epoch->height).value;
    return age % pending_timeout_blocks == 0;
  }
  const uint64_t block_count = get_epoch_block_count(state.cursor) + epoch_change_blocks;
  if (block_count >= state.parameters.epoch_blocks) return true;
  if (block_count < min_epoch_blocks) return false;
  return is_upgrade_due(state) || is_set_change_due(state, context);
}

void select_pending_epoch(StateData& state, StakingContext& context) {
  state.operators.staking.jail_absent_validators(context);
  std::vector<ValidatorInfo> validators = state.operators.staking.select_next_validators(context);
  if (state.pending_epoch && state.pending_epoch->validators == validators) return;
  state.pending_epoch = PendingEpoch{state.cursor.epoch + 1, state.cursor.height, std::move(validators)};
  context.result.pending_epoch = state.pending_epoch;
}

}  // namespace

ProtocolVersion choose_next_version(const StateData& state, std::span<const ValidatorInfo> next) {
  return choose_supported_version(
      state, next, exchange::Rules::from_version(state.committee->get_version()).requires_present_supporters);
}

std::optional<PendingEpoch> find_pending_epoch(const StateData& state) {
  if (!state.pending_epoch) return std::nullopt;
  const std::vector<ValidatorInfo>& next = state.pending_epoch->validators;
  return choose_next_version(state, next) == choose_supported_version(state, next, true) ? state.pending_epoch
                                                                                         : std::nullopt;
}

void begin_block(StateData& state, Effects& effects) {
  const Hashed<Block>& block = *effects.block->block;
  TUVALO_ASSERT(block.height == state.cursor.height + 1 && !block.is_epoch_tail);
  state.time_ms = std::max(state.time_ms, block.time_ms);
  state.exchange.set_version(block.version);
  state.exchange.begin_block(block.height.value, state.time_ms);
  if (block.epoch != state.cursor.epoch) start_epoch(state, block, effects);
  state.cursor.advance(block);
  enact_proposals(state, effects.public_result);
  if (effects.public_result.is_epoch_start) {
    StakingContext context = make_context(state, block.height, effects);
    recount_votes(state.operators, state.exchange, context);
  }
  state.evidence_window.add_block(*state.committee, block, state.parameters.evidence_window_blocks);

  const auto mark_seen = [&](ValidatorIndex index) {
    if (state.committee->find_validator(index) != nullptr) state.operators.staking.mark_seen(index, block.height);
  };
  mark_seen(block.proposer);
  for (const ValidatorSignature& vote : block.parent.signatures) mark_seen(vote.signer);
}

void end_block(StateData& state, Effects& effects) {
  const Height height = state.cursor.height;
  PublicResult& result = effects.public_result;
  if (get_withdrawal_publication_height(height) == height) {
    WithdrawalQueue& queue = state.operators.withdrawals;
    result.withdrawal_hashes = queue.take_hashes();
    state.bridge.append_withdrawals(queue.take_authorizations());
    queue.is_closed = state.bridge.is_full();
  }
  effects.state_roots.withdrawal_count = state.bridge.get_withdrawal_tree().get_leaf_count();
  effects.state_roots.withdrawal_root = state.bridge.get_withdrawal_tree().get_root();

  StakingContext context = make_context(state, height, effects);
  state.operators.staking.count_presence(context);
  if (exchange::Rules::from_version(state.committee->get_version()).releases_stake_within_epochs &&
      height.value % release_interval_blocks == 0)
    state.operators.staking.release_due_stake(context);
  if (is_selection_due(state, context)) select_pending_epoch(state, context);
  effects.pending_epoch = find_pending_epoch(state);
  effects.next_epoch = state.next_epoch;
  effects.is_snapshot_height = state.cursor.is_snapshot_height(state.snapshot_blocks);
}

}  // namespace tuvalo::execution
