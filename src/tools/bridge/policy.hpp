// The decisions of a bridge process, without I/O: what it signs and what it relays.
#pragma once

#include "bridge/contract_reader.hpp"
#include "bridge/withdrawal_log.hpp"

namespace tuvalo::bridge {

using TimePoint = std::chrono::steady_clock::time_point;

// What the EVM head says about the cause of a deficit.
enum class DeficitCause : uint8_t {
  missing_funds,  // The chain had credited the amount before the head was made, so no lag explains it.
  newer_credits,  // The contract covers all that the chain had credited by then.
  unknown,        // The process has no answer of its validator that is as old as the head.
};

// What the process knows of the two chains.
struct Observations {
  WithdrawalLog log;
  ContractStatePtr contract;         // Null until the EVM node has answered, and no function below may be called.
  bool has_validator_state = false;  // If false, the process only holds.
  bool is_validator_live = false;    // If false, the chain may have withdrawals that this process lacks.
  uint64_t withdrawal_count = 0;     // the prefix of `log` that matched the validator's root
  execution::BridgeSets sets;        // every set that the validator has shown
  // What the chain has credited beyond the contract's deposits and its other funds.
  uint64_t deficit_micro_usd = 0;
  DeficitCause deficit_cause = DeficitCause::missing_funds;
  std::optional<uint64_t> removed_deposit_id;      // credited, and then removed from the EVM chain's final blocks
  std::optional<uint64_t> conflicting_deposit_id;  // of this generation, and credited with other contents
  std::optional<std::string> alarm;                // why the contract must be locked
  std::optional<std::string> hold_reason;          // why it must be held

  bool is_genuine(const Checkpoint& checkpoint) const;
  bool is_genuine(Epoch epoch, const BridgeSet& set) const;
  // The first of those that cover leaf `index`.
  std::optional<Checkpoint> find_checkpoint(uint64_t index) const;
  uint64_t get_unpaid_amount(uint64_t index) const;
};

// Fails with the reason why this process does not sign `statement`.
[[nodiscard]] Result<> check_statement(const Observations& observations, const Statement& statement);

// A transaction that is due. It is a statement that needs signatures, or else a finished call.
struct RelayTask {
  std::string name;  // equal in all bridge processes, for as long as it stays due
  std::optional<Statement> statement;
  BridgeSet next_set;
  Bytes call_data;
  bool is_rewarded = true;  // If false, only a trader sends it.
  bool is_retry = false;    // The token has refused these payments, so they are sent only after a simulation pays.
  size_t payment_count = 0;
};

inline constexpr size_t max_payment_batch_count = 100;

// In the order of priority.
std::vector<RelayTask> list_relay_tasks(const Observations& observations, Duration checkpoint_interval,
                                        size_t max_batch_count = max_payment_batch_count);

// The time since which a withdrawal has lacked a checkpoint. Anyone can collect signatures of a shorter checkpoint and
// submit it, and that does not restart this time.
class CheckpointWait {
 public:
  void update(const Observations& observations, TimePoint now);
  // Absent while a checkpoint covers every withdrawal.
  std::optional<TimePoint> get_start_time() const { return start_time_; }

 private:
  std::optional<TimePoint> start_time_;
  uint64_t withdrawal_count_ = 0;  // at `start_time_`
  bool is_rewarded_ = false;       // whether a withdrawal that earns the fee was waiting then
};

}  // namespace tuvalo::bridge
