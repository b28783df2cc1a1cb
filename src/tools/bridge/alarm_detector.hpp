// Decides when a bridge process locks the contract, and when it holds it. A lock lasts until a recovery, so it needs
// evidence. A hold ends by itself, so it needs only a statement that the process cannot confirm, for whatever reason.
#pragma once

#include <set>

#include "bridge/policy.hpp"

namespace tuvalo::bridge {

enum class ValidatorState : uint8_t {
  live,         // It is a member and executes new blocks, so it has all that the chain has made.
  behind,       // It catches up, is cut off, is in a halt, or was removed from the set. A thief can cause each.
  unreachable,  // The observations are those of its last answer, if any.
  resigned,     // It is not live, and its operator has asked to leave, which consensus keys cannot forge.
};

struct Verdict {
  std::optional<std::string> alarm;
  std::optional<std::string> hold_reason;
};

// How long the suspicions of one generation have lasted. The process stores it, so that no restart postpones a lock.
struct SuspicionTimes {
  uint64_t generation = 0;
  Duration hold_time{};
  std::map<std::string, Duration> alarm_times;  // by suspicion
  TUVALO_FIELDS(generation, hold_time, alarm_times)
  bool operator==(const SuspicionTimes&) const = default;
};

// What contradicts the validator's state raises the alarm at once. A statement that the state only lacks, or a
// deficit, is a suspicion. Suspicions that last for a quarter of the dispute period hold the contract, and so does,
// within seconds, one that cannot wait. One raises the alarm once it has had a quarter in which no lag explains it.
class AlarmDetector {
 public:
  explicit AlarmDetector(const SuspicionTimes& times);
  AlarmDetector() = default;

  // Unless `is_contract_current`, the EVM node's lag may explain a deficit or a past epoch's handover.
  Verdict judge_observations(const Observations& observations, ValidatorState validator_state, bool is_contract_current,
                             TimePoint now);
  // Each is rounded down to a multiple of `resolution`.
  SuspicionTimes get_times(Duration resolution) const;

 private:
  // It keeps its value while it is paused, so that intermittent errors cannot postpone a lock or a hold forever.
  struct Timer {
    TimePoint::duration elapsed_time{};
    std::optional<TimePoint> update_time;  // absent while it is paused

    void update(bool is_running, TimePoint now);
  };

  struct Suspicion {
    bool is_evidence = true;  // Neither the EVM node's lag nor a lost file explains it.
    bool needs_hold = true;   // If false, it will be confirmed or refuted in time for a lock.
    bool is_urgent = false;   // A payment may depend on it before the hold's timer has run for a quarter.
  };

  struct Findings {
    std::optional<std::string> contradiction;
    std::map<std::string, Suspicion> suspicions;  // by description
  };

  Findings compare_checkpoints(const Observations& observations);
  Findings compare_statements(const Observations& observations, bool is_contract_current);
  bool is_overdue(const Observations& observations, const Checkpoint& checkpoint);

  uint64_t generation_ = 0;
  std::set<Hash> stored_roots_;                // of unconfirmed checkpoints that match the withdrawal log
  ContractStatePtr checked_contract_;          // the last state whose checkpoints were all genuine
  std::map<std::string, Timer> alarm_timers_;  // by suspicion
  Timer hold_timer_;
};

}  // namespace tuvalo::bridge
