#include "execution/staking.hpp"

#include "exchange/rules.hpp"
#include "execution/validator_selection.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

using Wide = unsigned __int128;

constexpr uint16_t max_fee_share_bps = 10'000;

void report(StakingContext& context, StakingEventKind kind, const PublicKey& key, const Operator& entry,
            Stake amount = {}) {
  context.result.staking_events.push_back({kind, crypto::derive_account_id(key), entry.index, amount});
}

Result<> check_status(const Operator& entry, std::initializer_list<ValidatorStatus> allowed) {
  if (std::ranges::count(allowed, entry.status) > 0) return {};
  return make_error("the operation does not apply to an operator whose validator status is {}", get_name(entry.status));
}

Result<> check_bonded(const Operator& entry) {
  return check_status(entry, {ValidatorStatus::candidate, ValidatorStatus::active, ValidatorStatus::jailed});
}

Result<> check_amount(Stake amount, std::string_view source, Stake available) {
  if (amount.value > 0 && amount <= available) return {};
  return make_error("the amount is {} micro-USD, expected 1 to the {} of {}", amount, source, available);
}

Result<> move_to_bond(Operator& entry, Stake amount) {
  TUVALO_TRY(check_amount(amount, "balance", entry.balance));
  if (amount > max_bond - entry.bond) return make_error("the bond would exceed the limit of {} micro-USD", max_bond);
  entry.balance -= amount;
  entry.bond += amount;
  return {};
}

void move_to_unbonding(Operator& entry, Stake amount) {
  if (entry.unbonding.empty() || entry.unbonding.back().release_height) entry.unbonding.emplace_back();
  entry.bond -= amount;
  entry.unbonding.back().amount += amount;
}

void release_stake(Operator& entry, StakingContext& context) {
  Stake released;
  std::erase_if(entry.unbonding, [&](const UnbondingEntry& unbonding) {
    const bool is_due = unbonding.release_height && *unbonding.release_height <= context.height;
    if (is_due) released += unbonding.amount;
    return is_due;
  });
  entry.balance += released;
  if (released.value > 0) report(context, StakingEventKind::stake_released, entry.key, entry, released);
}

// `counted_stake` still votes, or counts in the bridge contract.
void start_unbonding(Operator& entry, Stake counted_stake, const StakingContext& context) {
  if (entry.unbonding.empty() || entry.unbonding.back().release_height) return;
  const Stake waiting = counted_stake - std::min(counted_stake, entry.bond);
  const bool may_split = exchange::Rules::from_version(context.committee.get_version()).starts_unbonding_in_parts;
  if (waiting.value > 0 && (!may_split || waiting >= entry.unbonding.back().amount)) return;
  entry.unbonding.back().amount -= waiting;
  entry.unbonding.back().release_height = context.height + context.parameters.unbonding_blocks;
  if (waiting.value > 0) entry.unbonding.push_back({waiting});
}

bool is_present(const Operator& entry, Height height) {
  return entry.last_seen_height + Staking::presence_blocks >= height;
}

Result<> check_key_proof(const ConsensusKeyProof& proof, const GenesisValidator& validator) {
  const Hash digest = compute_possession_hash(proof.chain_name, validator);
  if (crypto::verify_signature(validator.descriptor.consensus_key, digest, proof.signature)) return {};
  return make_error("the proof of possession of consensus_key is invalid");
}

// A descriptor file of release 0.5.0 has one, and its signatures cover it.
ValidatorDescriptor remove_tls_key(ValidatorDescriptor descriptor) {
  descriptor.legacy_tls_key = {};
  return descriptor;
}

// Whether the node must switch keys or addresses, after which its earlier signs of life say nothing.
bool has_new_identity(const ValidatorInfo& previous, const ValidatorInfo& current) {
  return previous.consensus_key != current.consensus_key || previous.addresses != current.addresses;
}

}  // namespace

Staking::Staking(const Genesis& genesis) {
  for (const GenesisValidator& validator : genesis.validators) {
    const AccountId id = crypto::derive_account_id(validator.operator_key);
    operators_[id] = {.key = validator.operator_key,
                      .bond = validator.stake,
                      .status = ValidatorStatus::active,
                      .index = static_cast<ValidatorIndex>(operator_ids_.size()),
                      .descriptor = validator.descriptor};
    operator_ids_.push_back(id);
    totals_.genesis_stake += validator.stake;
  }
}

const Operator* Staking::find_operator(const PublicKey& key) const {
  const auto found = operators_.find(crypto::derive_account_id(key));
  return found != operators_.end() ? &found->second : nullptr;
}

bool Staking::is_conserved() const {
  Stake held;
  for (const auto& [id, entry] : operators_) {
    held += entry.balance + entry.bond;
    for (const UnbondingEntry& unbonding : entry.unbonding) held += unbonding.amount;
  }
  return totals_.genesis_stake + totals_.deposited + totals_.fees_paid == totals_.withdrawn + totals_.slashed + held;
}

void Staking::deposit(const AccountId& id, Stake amount, StakingContext& context) {
  Operator& entry = operators_[id];
  entry.balance += amount;
  totals_.deposited += amount;
  context.result.staking_events.push_back({StakingEventKind::deposited, id, entry.index, amount});
}

Result<> Staking::check_descriptor(const Operator& owner, const ValidatorDescriptor& descriptor) const {
  TUVALO_TRY(validate_descriptor(descriptor));
  for (const AccountId& id : operator_ids_) {
    const Operator& other = operators_.at(id);
    if (&other != &owner && other.descriptor.consensus_key == descriptor.consensus_key) {
      return make_error("the consensus key belongs to validator {}", *other.index);
    }
  }
  return {};
}

// A key that another operator uses or has asked for would block that operator's change or admission.
Result<> Staking::check_new_descriptor(const Operator& owner, const ValidatorDescriptor& descriptor,
                                       const Committee& committee) const {
  TUVALO_TRY(check_descriptor(owner, descriptor));
  const auto shares_key = [&](const auto& other) { return other.consensus_key == descriptor.consensus_key; };
  for (const auto& [id, other] : operators_) {
    if (&other == &owner || other.status == ValidatorStatus::none) continue;
    const ValidatorInfo* member = other.index ? committee.find_validator(*other.index) : nullptr;
    if (shares_key(other.descriptor) || (member != nullptr && shares_key(*member))) {
      return make_error("the consensus key belongs to operator {}", to_hex(id));
    }
  }
  return {};
}

Result<> Staking::apply(const PublicKey& /*key*/, const Join& /*join*/, StakingContext& /*context*/) {
  return make_error("consensus_key needs a proof of possession");
}

Result<> Staking::apply(const PublicKey& key, const ProvenJoin& proven, StakingContext& context) {
  TUVALO_TRY(check_key_proof(proven.proof, {proven.join.descriptor, key, proven.join.amount}));
  return add_candidate(key, proven.join, context);
}

Result<> Staking::add_candidate(const PublicKey& key, const Join& join, StakingContext& context) {
  Operator& entry = get_operator(key);
  TUVALO_TRY(check_status(entry, {ValidatorStatus::none}));
  TUVALO_TRY(check_new_descriptor(entry, join.descriptor, context.committee));
  if (join.amount < context.parameters.min_bond) {
    return make_error("the bond of {} micro-USD is below min_bond {}", join.amount, context.parameters.min_bond);
  }
  TUVALO_TRY(move_to_bond(entry, join.amount));
  entry.status = ValidatorStatus::candidate;
  entry.descriptor = remove_tls_key(join.descriptor);
  report(context, StakingEventKind::joined, key, entry, join.amount);
  return {};
}

Result<> Staking::apply(const PublicKey& key, const AddStake& add, StakingContext& context) {
  Operator& entry = get_operator(key);
  TUVALO_TRY(check_bonded(entry));
  TUVALO_TRY(move_to_bond(entry, add.amount));
  report(context, StakingEventKind::stake_added, key, entry, add.amount);
  return {};
}

Result<> Staking::apply(const PublicKey& key, const Unbond& unbond, StakingContext& context) {
  Operator& entry = get_operator(key);
  TUVALO_TRY(check_bonded(entry));
  TUVALO_TRY(check_amount(unbond.amount, "bond", entry.bond));
  if (entry.bond - unbond.amount < context.parameters.min_bond) {
    return make_error("the remaining bond of {} micro-USD would be below min_bond {}; leave to unbond everything",
                      entry.bond - unbond.amount, context.parameters.min_bond);
  }
  move_to_unbonding(entry, unbond.amount);
  report(context, StakingEventKind::unbond_requested, key, entry, unbond.amount);
  return {};
}

Result<> Staking::apply(const PublicKey& key, const Leave& /*leave*/, StakingContext& context) {
  Operator& entry = get_operator(key);
  TUVALO_TRY(check_bonded(entry));
  report(context, StakingEventKind::leave_requested, key, entry, entry.bond);
  move_to_unbonding(entry, entry.bond);
  entry.status = entry.index ? ValidatorStatus::left : ValidatorStatus::none;
  return {};
}

Result<> Staking::apply(const PublicKey& key, const UpdateDescriptor& update, StakingContext& context) {
  if (update.descriptor.consensus_key != get_operator(key).descriptor.consensus_key) {
    return make_error("a new consensus_key needs a proof of possession");
  }
  return set_descriptor(key, update.descriptor, context);
}

Result<> Staking::apply(const PublicKey& key, const ProvenDescriptor& proven, StakingContext& context) {
  TUVALO_TRY(check_key_proof(proven.proof, {proven.update.descriptor, key}));
  return set_descriptor(key, proven.update.descriptor, context);
}

Result<> Staking::set_descriptor(const PublicKey& key, const ValidatorDescriptor& descriptor, StakingContext& context) {
  Operator& entry = get_operator(key);
  TUVALO_TRY(check_bonded(entry));
  TUVALO_TRY(check_new_descriptor(entry, descriptor, context.committee));
  entry.descriptor = remove_tls_key(descriptor);
  report(context, StakingEventKind::descriptor_updated, key, entry);
  return {};
}

Result<> Staking::apply(const PublicKey& key, const Unjail& /*unjail*/, StakingContext& context) {
  Operator& entry = get_operator(key);
  TUVALO_TRY(check_status(entry, {ValidatorStatus::jailed}));
  entry.status = ValidatorStatus::active;
  report(context, StakingEventKind::unjailed, key, entry);
  return {};
}

Result<> Staking::apply(const PublicKey& key, const Withdraw& withdraw, StakingContext& context) {
  Operator& entry = get_operator(key);
  if (withdraw.amount < min_withdrawal) {
    return make_error("the amount is {} micro-USD, expected at least {}", withdraw.amount, min_withdrawal);
  }
  const Stake amount(withdraw.amount.value);
  TUVALO_TRY(check_amount(amount, "balance", entry.balance));
  entry.balance -= amount;
  totals_.withdrawn += amount;
  report(context, StakingEventKind::withdrawn, key, entry, amount);
  return {};
}

void Staking::count_request(const PublicKey& key, const OperatorRequest& request) {
  Operator& entry = get_operator(key);
  entry.key = key;
  entry.last_request_hash = compute_hash(request);
  ++entry.nonce;
}

Result<> Staking::check_admission(const PublicKey& key) const {
  const Operator* entry = find_operator(key);
  if (entry == nullptr || entry->status != ValidatorStatus::candidate) {
    return make_error("operator {} is not a candidate", to_hex(key));
  }
  if (operator_ids_.size() >= std::numeric_limits<ValidatorIndex>::max()) {
    return make_error("every validator index is used");
  }
  return check_descriptor(*entry, entry->descriptor);
}

void Staking::admit(const PublicKey& key, StakingContext& context) {
  Operator& entry = get_operator(key);
  entry.status = ValidatorStatus::active;
  entry.index = static_cast<ValidatorIndex>(operator_ids_.size());
  operator_ids_.push_back(crypto::derive_account_id(key));
  report(context, StakingEventKind::admitted, key, entry, entry.bond);
}

Result<Stake> Staking::slash(ValidatorIndex validator, StakingContext& context) {
  if (is_slashed(validator)) return make_error("validator {} is already slashed", validator);
  Operator& entry = get_validator(validator);
  move_to_unbonding(entry, entry.bond);
  Stake penalty;
  for (UnbondingEntry& unbonding : entry.unbonding) {
    const Stake share(
        static_cast<uint64_t>((Wide{unbonding.amount.value} * context.parameters.slash_bps + 9'999) / 10'000));
    unbonding.amount -= share;
    penalty += share;
  }
  entry.status = ValidatorStatus::slashed;
  totals_.slashed += penalty;
  report(context, StakingEventKind::slashed, entry.key, entry, penalty);
  return penalty;
}

bool Staking::is_slashed(ValidatorIndex validator) const {
  return get_validator(validator).status == ValidatorStatus::slashed;
}

void Staking::mark_seen(ValidatorIndex validator, Height height) { get_validator(validator).last_seen_height = height; }

void Staking::count_presence(const StakingContext& context) {
  for (const ValidatorInfo& member : context.committee.get_validators()) {
    Operator& entry = get_validator(member.index);
    if (is_present(entry, context.height)) ++entry.present_block_count;
  }
}

void Staking::jail_absent_validators(StakingContext& context) {
  const auto& members = context.committee.get_validators();
  const auto is_active = [&](const ValidatorInfo& member) {
    return get_validator(member.index).status == ValidatorStatus::active;
  };
  auto voter_count = static_cast<size_t>(std::ranges::count_if(
      members, [&](const ValidatorInfo& member) { return is_active(member) && member.stake.value > 0; }));
  for (const ValidatorInfo& member : members) {
    Operator& entry = get_validator(member.index);
    if (!is_active(member) || entry.last_seen_height + context.parameters.jail_after_blocks >= context.height) continue;
    if (member.stake.value > 0) {
      if (voter_count <= min_unjailed_count) continue;
      --voter_count;
    }
    entry.status = ValidatorStatus::jailed;
    report(context, StakingEventKind::jailed, entry.key, entry);
  }
}

std::vector<ValidatorInfo> Staking::select_next_validators(const StakingContext& context) const {
  SelectionInput input{.current = context.committee.get_validators()};
  for (const AccountId& id : operator_ids_) {
    const Operator& entry = operators_.at(id);
    if (entry.status == ValidatorStatus::active) {
      input.requested.push_back(make_validator_info(*entry.index, remove_tls_key(entry.descriptor), entry.bond));
    }
    if (entry.status == ValidatorStatus::left) input.leaving.push_back(*entry.index);
    if (is_present(entry, context.height)) input.present.push_back(*entry.index);
  }
  return select_validators(input);
}

Result<> Staking::check_venue(const SetVenue& proposed) const {
  if (proposed == SetVenue()) return {};
  if (proposed.fee_share_bps == 0 || proposed.fee_share_bps > max_fee_share_bps) {
    return make_error("fee_share_bps is {}, expected 1 to {}, or 0 without an operator key", proposed.fee_share_bps,
                      max_fee_share_bps);
  }
  // A mistyped key would receive fees that nobody can withdraw.
  if (find_operator(proposed.operator_key) != nullptr) return {};
  return make_error("the venue's operator {} is unknown; deposit to its balance first", to_hex(proposed.operator_key));
}

Stake Staking::pay_fees(Stake fees, uint64_t block_count, StakingContext& context) {
  const auto get_weight = [&](const ValidatorInfo& member) -> Wide {
    if (is_slashed(member.index)) return 0;
    return Wide{member.stake.value} * get_validator(member.index).present_block_count / block_count;
  };
  Wide total_weight = 0;
  for (const ValidatorInfo& member : context.committee.get_validators()) total_weight += get_weight(member);
  if (total_weight == 0) return {};
  Stake paid;
  const auto pay_operator = [&](const PublicKey& key, Wide amount) {
    if (amount == 0) return;
    const Stake share(static_cast<uint64_t>(amount));
    Operator& entry = get_operator(key);
    entry.balance += share;
    paid += share;
    report(context, StakingEventKind::fees_paid, key, entry, share);
  };
  const Wide venue_fees = Wide{fees.value} * venue.fee_share_bps / max_fee_share_bps;
  pay_operator(venue.operator_key, venue_fees);
  for (const ValidatorInfo& member : context.committee.get_validators())
    pay_operator(get_validator(member.index).key, (fees.value - venue_fees) * get_weight(member) / total_weight);
  totals_.fees_paid += paid;
  return paid;
}

void Staking::delay_releases(uint64_t block_count) {
  for (auto& [id, entry] : operators_) {
    for (UnbondingEntry& unbonding : entry.unbonding) {
      if (unbonding.release_height) unbonding.release_height = *unbonding.release_height + block_count;
    }
  }
}

void Staking::release_due_stake(StakingContext& context) {
  for (auto& [id, entry] : operators_) release_stake(entry, context);
}

BridgeSet Staking::make_bridge_set(std::span<const ValidatorInfo> validators) const {
  BridgeSet set;
  for (const ValidatorInfo& member : validators) {
    if (member.stake.value > 0) set.push_back({member.consensus_key, get_validator(member.index).key, member.stake});
  }
  return set;
}

void Staking::start_epoch(const Committee& previous, const BridgeLedger& bridge, StakingContext& context) {
  for (auto& [id, entry] : operators_) {
    entry.descriptor = remove_tls_key(entry.descriptor);  // of a genesis or a migrated state
    entry.present_block_count = 0;
    const Stake voting_stake = entry.index ? context.committee.get_stake(*entry.index) : Stake();
    if (const ValidatorInfo* member = entry.index ? context.committee.find_validator(*entry.index) : nullptr) {
      const ValidatorInfo* previous_member = previous.find_validator(member->index);
      const Height last_absent_height = context.height - std::min(context.height.value, presence_blocks + 1);
      if (previous_member == nullptr) {
        // A newcomer's absence is counted from here, but it is not present until it is seen.
        entry.last_seen_height = last_absent_height;
      } else if (has_new_identity(*previous_member, *member)) {
        entry.last_seen_height = std::min(entry.last_seen_height, last_absent_height);
      }
    }
    release_stake(entry, context);
    start_unbonding(entry, std::max(voting_stake, bridge.get_trusted_stake(entry.key)), context);
  }
}

}  // namespace tuvalo::execution
