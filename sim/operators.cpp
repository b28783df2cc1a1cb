#include "sim/operators.hpp"

namespace tuvalo::sim {

using namespace protocol;

namespace {

AccountId get_operator_id(ValidatorIndex validator) {
  return crypto::derive_account_id(make_operator_key(validator).get_public_key());
}

}  // namespace

Operators::Operators(Cluster& cluster) : cluster_(cluster) { tick(); }

void Operators::enqueue(ValidatorIndex validator, Operation operation) {
  operations_[validator].push_back(std::move(operation));
}

void Operators::fund(ValidatorIndex validator, uint64_t amount_usd) {
  cluster_.add_deposit(DepositTarget::operator_balance, get_operator_id(validator), amount_usd);
}

Host& Operators::join(uint64_t stake_usd) {
  const auto index = static_cast<ValidatorIndex>(cluster_.genesis.validators.size());
  fund(index, stake_usd);
  const Join join{make_descriptor(index), Stake(stake_usd * micro_usd_per_usd)};
  const std::string& chain_name = cluster_.genesis.name;
  const Hash digest =
      compute_possession_hash(chain_name, {join.descriptor, make_operator_key(index).get_public_key(), join.amount});
  enqueue(index, ProvenJoin{join, {chain_name, make_consensus_key(index).sign(digest)}});
  for (ValidatorIndex voter = 0; voter < index; ++voter) {
    enqueue(voter, CastVote{AdmitValidator{make_operator_key(index).get_public_key()}});
  }
  return cluster_.add_host(index);
}

void Operators::add_stake(ValidatorIndex validator, uint64_t amount_usd) {
  fund(validator, amount_usd);
  enqueue(validator, AddStake{Stake(amount_usd * micro_usd_per_usd)});
}

void Operators::rotate_consensus_key(ValidatorIndex validator) {
  ValidatorDescriptor descriptor = make_descriptor(validator);
  descriptor.consensus_key = make_next_consensus_key(validator).get_public_key();
  enqueue(validator,
          make_proven_descriptor(cluster_.genesis.name, descriptor, make_operator_key(validator).get_public_key(),
                                 make_next_consensus_key(validator)));
}

void Operators::tick() {
  const Host& host = cluster_.hosts[cluster_.scheduler.draw(cluster_.hosts.size())];
  if (host.validator && !operations_.empty()) {
    host.validator->read_state([this](const execution::State* state) {
      if (state != nullptr) submit_due_operations(state->get_staking_view());
    });
  }
  cluster_.scheduler.run_after(150ms, [this] { tick(); });
}

void Operators::submit_due_operations(const execution::StakingView& view) {
  for (const auto& [validator, operations] : operations_) {
    const auto found = view.operators.find(get_operator_id(validator));
    if (found == view.operators.end() || found->second.nonce >= operations.size()) continue;
    const uint64_t nonce = found->second.nonce;
    cluster_.submit_record(OperatorRequest{nonce, view.height + 1000, operations[nonce]}, make_operator_key(validator));
  }
}

}  // namespace tuvalo::sim
