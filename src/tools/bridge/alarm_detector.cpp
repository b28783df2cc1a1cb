#include "bridge/alarm_detector.hpp"

namespace tuvalo::bridge {
namespace {

constexpr const char* deficit_suspicion = "the chain has credited more than the contract received";

// The validator gets this long to answer a process that has just started.
constexpr Duration max_urgent_hold_delay = 5s;

}  // namespace

AlarmDetector::AlarmDetector(const SuspicionTimes& times)
    : generation_(times.generation), hold_timer_{times.hold_time} {
  for (const auto& [description, time] : times.alarm_times) alarm_timers_[description] = {time};
}

SuspicionTimes AlarmDetector::get_times(Duration resolution) const {
  const auto round_down = [&](const Timer& timer) { return timer.elapsed_time / resolution * resolution; };
  SuspicionTimes times{generation_, round_down(hold_timer_)};
  for (const auto& [description, timer] : alarm_timers_) {
    if (timer.elapsed_time >= resolution) times.alarm_times[description] = round_down(timer);
  }
  return times;
}

// The contract's clock counts the time in which this process did not run or could not read. A checkpoint that matches
// the log was confirmed before a restart, so it waits for the timer.
bool AlarmDetector::is_overdue(const Observations& observations, const Checkpoint& checkpoint) {
  const ContractState& contract = *observations.contract;
  if (contract.head.time_s + contract.summary.dispute_s * 3 / 4 < checkpoint.payout_time_s) return false;
  if (stored_roots_.contains(checkpoint.root)) return false;
  if (!observations.log.has_root(checkpoint.withdrawal_count, checkpoint.root)) return true;
  stored_roots_.insert(checkpoint.root);
  return false;
}

AlarmDetector::Findings AlarmDetector::compare_checkpoints(const Observations& observations) {
  Findings findings;
  if (observations.contract == checked_contract_) return findings;
  const auto describe = [](const Checkpoint& checkpoint) {
    return fmt::format("the chain never made checkpoint {} with the leaf count {}", to_hex(checkpoint.root),
                       checkpoint.withdrawal_count);
  };
  for (const Checkpoint& checkpoint : observations.contract->history.checkpoints) {
    if (observations.is_genuine(checkpoint)) continue;
    // Its root cannot be computed, so it may be genuine.
    const bool is_skipped = checkpoint.withdrawal_count < observations.log.get_first_index();
    if (observations.has_validator_state && !is_skipped && checkpoint.withdrawal_count <= observations.withdrawal_count)
      return {describe(checkpoint)};
    if (findings.suspicions.empty()) findings.suspicions[describe(checkpoint)] = {.is_evidence = !is_skipped};
    bool& is_urgent = findings.suspicions.begin()->second.is_urgent;
    is_urgent = is_urgent || is_overdue(observations, checkpoint);
  }
  if (findings.suspicions.empty()) {
    checked_contract_ = observations.contract;
    stored_roots_.clear();
  }
  return findings;
}

AlarmDetector::Findings AlarmDetector::compare_statements(const Observations& observations, bool is_contract_current) {
  const ContractHistory& history = observations.contract->history;
  if (observations.conflicting_deposit_id)
    return {fmt::format("the chain credited deposit {} with other contents", *observations.conflicting_deposit_id)};
  if (observations.removed_deposit_id)
    return {fmt::format("a reorganization removed the credited deposit {}", *observations.removed_deposit_id)};
  Findings findings = compare_checkpoints(observations);
  if (findings.contradiction) return findings;
  for (auto set = std::next(history.sets.begin()); set != history.sets.end(); ++set) {
    if (observations.is_genuine(set->first, set->second.members)) continue;
    std::string description = fmt::format("the chain never had the set of the handover to epoch {}", set->first);
    if (observations.sets.contains(set->first)) return {description};
    // An EVM node with an old head shows handovers to sets that the chain has since evicted.
    const bool is_current = is_contract_current || observations.sets.upper_bound(set->first) == observations.sets.end();
    findings.suspicions[description] = {.is_evidence = is_current, .needs_hold = is_current};
  }
  if (observations.deficit_micro_usd > 0) {
    const bool is_proven = observations.deficit_cause == DeficitCause::missing_funds;
    findings.suspicions[deficit_suspicion] = {
        .is_evidence = is_proven && is_contract_current,
        .needs_hold = !is_contract_current || observations.deficit_cause != DeficitCause::newer_credits,
        .is_urgent = is_proven};
  }
  return findings;
}

void AlarmDetector::Timer::update(bool is_running, TimePoint now) {
  if (is_running) elapsed_time += now - update_time.value_or(now);
  update_time = is_running ? std::optional(now) : std::nullopt;
}

Verdict AlarmDetector::judge_observations(const Observations& observations, ValidatorState validator_state,
                                          bool is_contract_current, TimePoint now) {
  const uint64_t generation = observations.contract->history.generation;
  if (generation != generation_) *this = AlarmDetector({.generation = generation});
  auto [contradiction, suspicions] = compare_statements(observations, is_contract_current);
  if (contradiction) return {.alarm = std::move(contradiction)};
  // Its state lacks every later statement, and the remaining validators guard the contract.
  if (validator_state == ValidatorState::resigned) suspicions.clear();
  // Only the validator's state refutes a suspicion of an earlier process.
  if (observations.has_validator_state) {
    std::erase_if(alarm_timers_,
                  [&, &current = suspicions](const auto& entry) { return !current.contains(entry.first); });
    if (std::ranges::none_of(suspicions, [](const auto& entry) { return entry.second.needs_hold; })) hold_timer_ = {};
  }

  const Duration timeout = static_cast<int64_t>(observations.contract->summary.dispute_s) * Duration(1s) / 4;
  Duration hold_timeout = timeout;
  Verdict verdict;
  std::optional<std::string> hold_reason;
  for (const auto& [description, suspicion] : suspicions) {
    // A validator's lag causes no deficit.
    const bool is_validator_lag_ruled_out =
        validator_state == ValidatorState::live ||
        (validator_state == ValidatorState::behind && description == deficit_suspicion);
    Timer& timer = alarm_timers_[description];
    timer.update(suspicion.is_evidence && is_validator_lag_ruled_out, now);
    timer.elapsed_time = std::min<TimePoint::duration>(timer.elapsed_time, timeout);
    if (timer.elapsed_time >= timeout) verdict.alarm = description;
    if (suspicion.needs_hold) hold_reason = "this process cannot rule out that " + description;
    if (suspicion.is_urgent) hold_timeout = std::min(timeout / 4, max_urgent_hold_delay);
  }
  // One timer serves all suspicions, because a thief can replace one with the next.
  hold_timer_.update(hold_reason.has_value(), now);
  // A timer that has expired stops changing, so that it is not stored again.
  hold_timer_.elapsed_time = std::min<TimePoint::duration>(hold_timer_.elapsed_time, timeout);
  if (hold_timer_.elapsed_time >= hold_timeout) verdict.hold_reason = std::move(hold_reason);
  return verdict;
}

}  // namespace tuvalo::bridge
