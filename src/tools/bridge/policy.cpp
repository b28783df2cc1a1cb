#include "bridge/policy.hpp"

namespace tuvalo::bridge {
namespace {

constexpr size_t max_batch_count = 100;
constexpr const char* deficit_suspicion = "the chain has credited more than the contract received";

// Of those whose dispute period ends by `max_payout_time_s`.
std::optional<Checkpoint> find_largest_checkpoint(const Observations& observations, uint64_t max_payout_time_s) {
  std::vector<Checkpoint> checkpoints = observations.contract->history.checkpoints;
  std::ranges::sort(checkpoints, std::greater(), &Checkpoint::withdrawal_count);
  const auto found = std::ranges::find_if(checkpoints, [&](const Checkpoint& checkpoint) {
    return checkpoint.payout_time_s <= max_payout_time_s && observations.is_genuine(checkpoint);
  });
  return found != checkpoints.end() ? std::optional(*found) : std::nullopt;
}

// Whether relaying leaf `index` would earn the fee.
bool is_rewarded(const Observations& observations, uint64_t index) {
  const ContractState& contract = *observations.contract;
  const auto amount = static_cast<uint64_t>(observations.log.get_authorizations()[index].amount.value);
  return amount > contract.summary.relay_fee_micro_usd && observations.get_unpaid_amount(index) > 0;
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
               handover->second.activation_time_s <= contract.head.time_s) {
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
          .is_retry = is_retry};
}

// The refused transfers have batches of their own, so that those which fail forever delay no other.
void add_payment_tasks(const Observations& observations, std::vector<RelayTask>& tasks) {
  const ContractState& contract = *observations.contract;
  const std::optional<Checkpoint> checkpoint = find_largest_checkpoint(observations, contract.head.time_s);
  if (!checkpoint) return;
  std::vector<uint64_t> new_indexes;
  std::vector<uint64_t> refused_indexes;
  uint64_t available = contract.summary.available_micro_usd;
  for (uint64_t index = 0; index < checkpoint->withdrawal_count && new_indexes.size() < max_batch_count; ++index) {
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
  const std::optional<Checkpoint> last = find_largest_checkpoint(observations, UINT64_MAX);
  const uint64_t covered_count = last ? last->withdrawal_count : 0;
  if (covered_count >= observations.withdrawal_count) return;
  if (last && last->payout_time_s + interval / 1s > contract.head.time_s + contract.summary.dispute_s) return;
  RelayTask task{
      .name = fmt::format("the checkpoint after leaf count {}", covered_count),
      .statement = Statement{StatementKind::checkpoint, contract.history.generation, observations.withdrawal_count,
                             observations.log.compute_root(observations.withdrawal_count)},
      .is_rewarded = false};
  for (uint64_t index = covered_count; index < observations.withdrawal_count && !task.is_rewarded; ++index)
    task.is_rewarded = is_rewarded(observations, index);
  tasks.push_back(std::move(task));
}

}  // namespace

bool Observations::is_genuine(const Checkpoint& checkpoint) const {
  return checkpoint.withdrawal_count <= withdrawal_count &&
         log.compute_root(checkpoint.withdrawal_count) == checkpoint.root;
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
  return log.get_authorizations()[index].amount.value -
         contract->history.get_payment(log.get_leaf(index)).paid_micro_usd;
}

Result<> check_statement(const Observations& observations, const Statement& statement) {
  const uint64_t generation = observations.contract->history.generation;
  if (statement.generation != generation)
    return make_error("the generation is {}, expected {}", statement.generation, generation);
  if (statement.kind == StatementKind::lock)
    return observations.alarm ? Result<>() : make_error("this process sees no reason to lock");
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

void AlarmDetector::pause() {
  for (auto& [suspicion, timer] : timers_) timer.update_time.reset();
}

void AlarmDetector::update_timers(const Suspicions& suspicions, TimePoint now) {
  std::erase_if(timers_, [&](const auto& entry) { return !suspicions.contains(entry.first); });
  for (const auto& [suspicion, is_running] : suspicions) {
    Timer& timer = timers_[suspicion];
    if (is_running) timer.elapsed_time += now - timer.update_time.value_or(now);
    timer.update_time = is_running ? std::optional(now) : std::nullopt;
  }
}

std::optional<std::string> AlarmDetector::find_alarm(const Observations& observations, ValidatorState validator_state,
                                                     bool is_contract_current, TimePoint now) {
  const ContractState& contract = *observations.contract;
  if (observations.conflicting_deposit_id)
    return fmt::format("the chain credited deposit {} with other contents", *observations.conflicting_deposit_id);
  Suspicions suspicions;
  if (observations.contract != checked_contract_) {
    for (const Checkpoint& checkpoint : contract.history.checkpoints) {
      if (observations.is_genuine(checkpoint)) continue;
      std::string suspicion = fmt::format("the chain never made checkpoint {} with the leaf count {}",
                                          to_hex(checkpoint.root), checkpoint.withdrawal_count);
      if (checkpoint.withdrawal_count <= observations.withdrawal_count) return suspicion;
      suspicions[suspicion] = true;
    }
    if (suspicions.empty()) checked_contract_ = observations.contract;
  }
  for (auto set = std::next(contract.history.sets.begin()); set != contract.history.sets.end(); ++set) {
    if (observations.is_genuine(set->first, set->second.members)) continue;
    std::string suspicion = fmt::format("the chain never had the set of the handover to epoch {}", set->first);
    if (observations.sets.contains(set->first)) return suspicion;
    // An EVM node with an old head shows handovers to sets that the chain has since evicted.
    suspicions[suspicion] = is_contract_current || set->first > observations.sets.rbegin()->first;
  }
  if (observations.deficit_micro_usd > 0) suspicions[deficit_suspicion] = is_contract_current;
  // A validator that has left follows the chain no further, so its state lacks every later statement.
  if (validator_state == ValidatorState::outside_set) suspicions.clear();

  update_timers(suspicions, now);
  const Duration dispute_period = static_cast<int64_t>(contract.summary.dispute_s) * 1s;
  for (const auto& [suspicion, timer] : timers_) {
    // A validator's lag causes no deficit. A thief can turn a checkpoint's suspicion into a deficit by then making its
    // withdrawals, so the two periods must add up to less than the dispute period.
    const bool may_be_lag = validator_state != ValidatorState::current && suspicion != deficit_suspicion;
    if (timer.elapsed_time >= dispute_period / (may_be_lag ? 2 : 4)) return suspicion;
  }
  return std::nullopt;
}

std::vector<RelayTask> list_relay_tasks(const Observations& observations, Duration checkpoint_interval) {
  const ContractHistory& history = observations.contract->history;
  if (history.is_locked) return {};
  if (observations.alarm) return {{"the lock", Statement{StatementKind::lock, history.generation}}};
  std::vector<RelayTask> tasks;
  add_set_tasks(observations, tasks);
  if (observations.deficit_micro_usd > 0) return tasks;
  add_checkpoint_task(observations, checkpoint_interval, tasks);
  add_payment_tasks(observations, tasks);
  return tasks;
}

}  // namespace tuvalo::bridge
