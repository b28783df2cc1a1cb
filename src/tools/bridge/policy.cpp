#include "bridge/policy.hpp"

namespace tuvalo::bridge {
namespace {

std::optional<Checkpoint> find_largest_checkpoint(const Observations& observations, bool must_be_payable) {
  std::vector<Checkpoint> checkpoints = observations.contract->history.checkpoints;
  std::ranges::sort(checkpoints, std::greater(), &Checkpoint::withdrawal_count);
  const auto found = std::ranges::find_if(checkpoints, [&](const Checkpoint& checkpoint) {
    return !(must_be_payable && observations.contract->is_in_dispute(checkpoint)) &&
           observations.is_genuine(checkpoint);
  });
  return found != checkpoints.end() ? std::optional(*found) : std::nullopt;
}

// Whether relaying leaf `index` would earn the fee.
bool is_rewarded(const Observations& observations, uint64_t index) {
  const ContractState& contract = *observations.contract;
  const auto amount = static_cast<uint64_t>(observations.log.get_authorization(index).amount.value);
  return amount > contract.summary.relay_fee_micro_usd && observations.get_unpaid_amount(index) > 0;
}

bool has_rewarded_leaf(const Observations& observations, uint64_t first_index) {
  for (uint64_t index = std::max(first_index, observations.log.get_first_index());
       index < observations.withdrawal_count; ++index) {
    if (is_rewarded(observations, index)) return true;
  }
  return false;
}

// Newest first. An older handover helps if too few of the signing set are left to sign the newest.
void add_set_tasks(const Observations& observations, std::vector<RelayTask>& tasks) {
  const ContractState& contract = *observations.contract;
  const auto& installed = contract.history.sets;
  for (auto set = observations.sets.rbegin(); set != observations.sets.rend(); ++set) {
    const auto& [epoch, members] = *set;
    const auto handover = installed.find(epoch);
    if (epoch > installed.rbegin()->first) {
      const Statement statement{StatementKind::handover, contract.history.generation, epoch.value,
                                compute_set_hash(members)};
      tasks.push_back({fmt::format("the handover to epoch {}", epoch), statement, members});
    } else if (handover != installed.end() && handover != installed.begin() && handover->second.members == members &&
               handover->second.activation_time_s <= contract.head.time_s && !contract.is_held()) {
      tasks.push_back(
          {.name = fmt::format("the activation of epoch {}", epoch), .call_data = encode_activation_call(epoch)});
    }
  }
}

RelayTask make_payment_task(const Observations& observations, const Checkpoint& checkpoint,
                            std::span<const uint64_t> indexes, bool is_retry) {
  std::vector<ProvenWithdrawal> batch;
  for (const uint64_t index : indexes)
    batch.push_back(observations.log.prove_withdrawal(index, checkpoint.withdrawal_count));
  return {.name = fmt::format("the {}payments from leaf {}, with {} micro-USD unpaid", is_retry ? "retried " : "",
                              indexes.front(), observations.get_unpaid_amount(indexes.front())),
          .call_data = encode_payment_call(checkpoint.root, batch),
          .is_retry = is_retry,
          .payment_count = indexes.size()};
}

// The refused transfers have batches of their own, so that those which fail forever delay no other.
void add_payment_tasks(const Observations& observations, size_t max_batch_count, std::vector<RelayTask>& tasks) {
  const ContractState& contract = *observations.contract;
  const std::optional<Checkpoint> checkpoint = find_largest_checkpoint(observations, true);
  if (!checkpoint || contract.is_held()) return;
  std::vector<uint64_t> new_indexes;
  std::vector<uint64_t> refused_indexes;
  uint64_t available = contract.summary.available_micro_usd;
  for (uint64_t index = observations.log.get_first_index();
       index < checkpoint->withdrawal_count && new_indexes.size() < max_batch_count; ++index) {
    if (!is_rewarded(observations, index)) continue;
    const uint64_t amount = observations.get_unpaid_amount(index);
    // A part of a withdrawal is worth its gas only if it is large.
    if (amount > available && 2 * available < contract.summary.hourly_limit_micro_usd) continue;
    if (contract.history.get_payment(observations.log.get_leaf(index)).has_failed_transfer) {
      refused_indexes.push_back(index);
    } else {
      new_indexes.push_back(index);
      available -= std::min(amount, available);
    }
  }
  if (!new_indexes.empty()) tasks.push_back(make_payment_task(observations, *checkpoint, new_indexes, false));
  for (auto rest = std::span(refused_indexes); !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), max_batch_count));
    tasks.push_back(make_payment_task(observations, *checkpoint, batch, true));
    rest = rest.subspan(batch.size());
  }
}

void add_checkpoint_task(const Observations& observations, Duration interval, std::vector<RelayTask>& tasks) {
  const ContractState& contract = *observations.contract;
  const std::optional<Checkpoint> last = find_largest_checkpoint(observations, false);
  const uint64_t covered_count = last ? last->withdrawal_count : 0;
  if (covered_count >= observations.withdrawal_count) return;
  if (last && last->payout_time_s + interval / 1s > contract.head.time_s + contract.summary.dispute_s) return;
  tasks.push_back(
      {.name = fmt::format("the checkpoint after leaf count {}", covered_count),
       .statement = Statement{StatementKind::checkpoint, contract.history.generation, observations.withdrawal_count,
                              observations.log.compute_root(observations.withdrawal_count)},
       .is_rewarded = has_rewarded_leaf(observations, covered_count)});
}

// A hold is renewed when half of it is left.
bool is_hold_due(const Observations& observations) {
  const ContractState& contract = *observations.contract;
  return (observations.alarm || observations.hold_reason) &&
         contract.history.hold_end_time_s <= contract.head.time_s + contract.summary.dispute_s / 2;
}

}  // namespace

bool Observations::is_genuine(const Checkpoint& checkpoint) const {
  return checkpoint.withdrawal_count <= withdrawal_count && log.has_root(checkpoint.withdrawal_count, checkpoint.root);
}

bool Observations::is_genuine(Epoch epoch, const BridgeSet& set) const {
  const auto known = sets.find(epoch);
  return known != sets.end() && known->second == set;
}

std::optional<Checkpoint> Observations::find_checkpoint(uint64_t index) const {
  for (const Checkpoint& checkpoint : contract->history.checkpoints) {
    if (index < checkpoint.withdrawal_count && is_genuine(checkpoint)) return checkpoint;
  }
  return std::nullopt;
}

uint64_t Observations::get_unpaid_amount(uint64_t index) const {
  return log.get_authorization(index).amount.value - contract->history.get_payment(log.get_leaf(index)).paid_micro_usd;
}

Result<> check_statement(const Observations& observations, const Statement& statement) {
  const uint64_t generation = observations.contract->history.generation;
  if (statement.generation != generation)
    return make_error("the generation is {}, expected {}", statement.generation, generation);
  if (statement.kind == StatementKind::lock)
    return observations.alarm ? Result<>() : make_error("this process sees no reason to lock");
  if (statement.kind == StatementKind::hold) {
    const uint64_t hold_count = observations.contract->history.hold_count;
    if (statement.number != hold_count)
      return make_error("the hold count is {}, expected {}", statement.number, hold_count);
    return observations.alarm || observations.hold_reason ? Result<>()
                                                          : make_error("this process sees no reason to hold");
  }
  if (!observations.has_validator_state) return make_error("this process has not read its validator's state yet");
  if (observations.alarm) return make_error("this process locks the contract: {}", *observations.alarm);
  if (statement.kind == StatementKind::checkpoint) {
    if (observations.deficit_micro_usd > 0)
      return make_error("the contract lacks {} micro-USD of what the chain owes", observations.deficit_micro_usd);
    if (observations.is_genuine({statement.number, statement.hash})) return {};
  } else if (statement.kind == StatementKind::handover && statement.number <= UINT32_MAX) {
    const auto set = observations.sets.find(Epoch(statement.number));
    if (set != observations.sets.end() && compute_set_hash(set->second) == statement.hash) return {};
  }
  return make_error("the validator's state has no such {}", get_name(statement.kind));
}

std::vector<RelayTask> list_relay_tasks(const Observations& observations, Duration checkpoint_interval,
                                        size_t max_batch_count) {
  const ContractHistory& history = observations.contract->history;
  if (history.is_locked) return {};
  std::vector<RelayTask> tasks;
  if (observations.alarm) tasks.push_back({"the lock", Statement{StatementKind::lock, history.generation}});
  // The processes that lock may have too little stake without those that only hold.
  if (is_hold_due(observations)) {
    tasks.push_back({fmt::format("hold {}", history.hold_count),
                     Statement{StatementKind::hold, history.generation, history.hold_count}});
  }
  if (observations.alarm || !observations.has_validator_state) return tasks;
  add_set_tasks(observations, tasks);
  if (observations.deficit_micro_usd > 0) return tasks;
  add_checkpoint_task(observations, checkpoint_interval, tasks);
  add_payment_tasks(observations, max_batch_count, tasks);
  return tasks;
}

void CheckpointWait::update(const Observations& observations, TimePoint now) {
  const uint64_t covered_count = find_largest_checkpoint(observations, false).value_or(Checkpoint()).withdrawal_count;
  if (covered_count >= withdrawal_count_) start_time_.reset();
  if (covered_count >= observations.withdrawal_count || (start_time_ && is_rewarded_)) return;
  is_rewarded_ = has_rewarded_leaf(observations, covered_count);
  if (start_time_ && !is_rewarded_) return;
  start_time_ = now;
  withdrawal_count_ = observations.withdrawal_count;
}

}  // namespace tuvalo::bridge
