// Decides when a bridge process locks the contract, and when it holds it. A lock lasts until a recovery, so it needs
// evidence. A hold ends by itself, so it needs only a statement that the process cannot confirm, for whatever reason.
#pragma once

#include "bridge/policy.hpp"

namespace tuvalo::bridge {

enum class ValidatorState : uint8_t {
  live,         // It is a member and executes new blocks, so it has all that the chain has made.
  behind,       // It catches up, is cut off, is in a halt, or was removed from the set. A thief can cause each.
  unreachable,  // The observations are those of its last answer, if any.
  resigned,     // It has left the set at its operator's request, which consensus keys cannot forge.
};

struct Verdict {
  std::optional<std::string> alarm;
  std::optional<std::string> hold_reason;
};

// What contradicts the validator's state raises the alarm at once. A statement that the state only lacks, or a
// deficit, is a suspicion. Suspicions that last for a quarter of the dispute period hold the contract. One raises the
// alarm once it has had that much time in which no lag explains it.
class AlarmDetector {
 public:
  // Unless `is_contract_current`, the EVM node's lag may explain a deficit or a past epoch's handover.
  Verdict judge_observations(const Observations& observations, ValidatorState validator_state, bool is_contract_current,
                             TimePoint now);

 private:
  // It keeps its value while it is paused, so that intermittent errors cannot postpone a lock or a hold forever.
  struct Timer {
    TimePoint::duration elapsed_time{};
    std::optional<TimePoint> update_time;  // absent while it is paused

    void update(bool is_running, TimePoint now);
  };

  struct Findings {
    std::optional<std::string> contradiction;
    // By description: whether the EVM node's lag is ruled out as the cause.
    std::map<std::string, bool> suspicions;
  };

  Findings compare_statements(const Observations& observations, bool is_contract_current);

  ContractStatePtr checked_contract_;          // the last state whose checkpoints were all genuine
  std::map<std::string, Timer> alarm_timers_;  // by suspicion
  Timer hold_timer_;
};

}  // namespace tuvalo::bridge
