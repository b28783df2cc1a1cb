#include "bridge/alarm_detector.hpp"

namespace tuvalo::bridge {
namespace {

constexpr const char* deficit_suspicion = "the chain has credited more than the contract received";

}  // namespace

AlarmDetector::Findings AlarmDetector::compare_statements(const Observations& observations, bool is_contract_current) {
  const ContractHistory& history = observations.contract->history;
  if (observations.conflicting_deposit_id)
    return {fmt::format("the chain credited deposit {} with other contents", *observations.conflicting_deposit_id)};
  Findings findings;
  if (observations.contract != checked_contract_) {
    for (const Checkpoint& checkpoint : history.checkpoints) {
      if (observations.is_genuine(checkpoint)) continue;
      const bool is_contradicted =
          observations.has_validator_state && checkpoint.withdrawal_count <= observations.withdrawal_count;
      if (!is_contradicted && !findings.suspicions.empty()) continue;
      std::string description = fmt::format("the chain never made checkpoint {} with the leaf count {}",
                                            to_hex(checkpoint.root), checkpoint.withdrawal_count);
      if (is_contradicted) return {description};
      findings.suspicions[description] = true;
    }
    if (findings.suspicions.empty()) checked_contract_ = observations.contract;
  }
  for (auto set = std::next(history.sets.begin()); set != history.sets.end(); ++set) {
    if (observations.is_genuine(set->first, set->second.members)) continue;
    std::string description = fmt::format("the chain never had the set of the handover to epoch {}", set->first);
    if (observations.sets.contains(set->first)) return {description};
    // An EVM node with an old head shows handovers to sets that the chain has since evicted.
    findings.suspicions[description] =
        is_contract_current || observations.sets.upper_bound(set->first) == observations.sets.end();
  }
  if (observations.deficit_micro_usd > 0) findings.suspicions[deficit_suspicion] = is_contract_current;
  return findings;
}

void AlarmDetector::Timer::update(bool is_running, TimePoint now) {
  if (is_running) elapsed_time += now - update_time.value_or(now);
  update_time = is_running ? std::optional(now) : std::nullopt;
}

Verdict AlarmDetector::judge_observations(const Observations& observations, ValidatorState validator_state,
                                          bool is_contract_current, TimePoint now) {
  auto [contradiction, suspicions] = compare_statements(observations, is_contract_current);
  if (contradiction) return {.alarm = std::move(contradiction)};
  // Its state lacks every later statement, and the remaining validators guard the contract.
  if (validator_state == ValidatorState::resigned) suspicions.clear();
  std::erase_if(alarm_timers_,
                [&, &current = suspicions](const auto& entry) { return !current.contains(entry.first); });
  if (suspicions.empty()) hold_timer_ = {};

  const Duration timeout = static_cast<int64_t>(observations.contract->summary.dispute_s) * Duration(1s) / 4;
  Verdict verdict;
  std::optional<std::string> hold_reason;
  for (const auto& [description, is_evm_lag_ruled_out] : suspicions) {
    // A validator's lag causes no deficit.
    const bool is_validator_lag_ruled_out =
        validator_state == ValidatorState::live ||
        (validator_state == ValidatorState::behind && description == deficit_suspicion);
    Timer& timer = alarm_timers_[description];
    timer.update(is_evm_lag_ruled_out && is_validator_lag_ruled_out, now);
    if (timer.elapsed_time >= timeout) verdict.alarm = description;
    if (is_evm_lag_ruled_out) hold_reason = "this process cannot rule out that " + description;
  }
  // One timer serves all suspicions, because a thief can replace one with the next.
  hold_timer_.update(hold_reason.has_value(), now);
  if (hold_timer_.elapsed_time >= timeout) verdict.hold_reason = std::move(hold_reason);
  return verdict;
}

}  // namespace tuvalo::bridge
