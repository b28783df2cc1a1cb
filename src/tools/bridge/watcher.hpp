// Compares the contract with the validator's state: attests final deposits, stores withdrawals, reports to the chain,
// and keeps the Observations and their alarm current.
#pragma once

#include <future>

#include "bridge/alarm_detector.hpp"
#include "bridge/deficit_tracker.hpp"
#include "bridge/shared_state.hpp"
#include "bridge/validator_client.hpp"

namespace tuvalo::bridge {

// It is the only writer of SharedState::observations and SharedState::membership.
class Watcher {
 public:
  // After this many polls in a row in which no peer has the evicted withdrawals, it continues without them.
  static constexpr size_t max_fetch_failure_count = 100;

  Watcher(SharedState& shared, ValidatorClient validator);

  // One thread calls it.
  [[nodiscard]] Result<> poll();
  // Another thread calls it too, because a validator that hangs blocks poll().
  void update_verdict();
  // A third thread calls it, because a disk that hangs must delay no verdict.
  [[nodiscard]] Result<> store_timers();

 private:
  // Updates the observations, unless it fails or must fetch more withdrawals first.
  Result<ValidatorState> compare_chains(const ContractStatePtr& contract);
  // The view has the status of each of `deposits` if the validator is current, and otherwise those of one page.
  Result<execution::BridgeView> fetch_view(std::span<const protocol::Deposit> deposits);
  Result<std::optional<uint64_t>> find_credited_id(const std::vector<protocol::Deposit>& deposits);
  Result<> find_displaced_deposits(const ContractState& contract);
  // Returns the deposits whose ids are taken and that are not credited under their second id yet.
  Result<std::vector<protocol::Deposit>> attest_displaced_deposits(const ContractState& contract);
  // Returns whether the log now has all withdrawals of `view`.
  Result<bool> store_withdrawals(const execution::BridgeView& view);
  Result<> fetch_evicted_withdrawals(const crypto::MerkleAccumulator& evicted);
  // Asks the peers on another thread, and fails while any are missing.
  Result<> fetch_skipped_withdrawals();
  // These two require SharedState::mutex.
  Result<> discard_withdrawals();
  void update_deficit(const ContractState& contract);
  Result<> attest_deposits(const ContractState& contract, size_t first_index, const execution::BridgeView& view);
  // Returns null if the view's newest set has none of this process's keys.
  const crypto::SigningKey* find_member_key(const execution::BridgeView& view) const;
  void update_membership(const execution::BridgeView& view, bool is_member);
  bool has_resigned() const;
  void prepare_report(const ContractState& contract, const execution::BridgeView& view, const crypto::SigningKey& key);

  SharedState& shared_;
  ValidatorClient validator_;
  // SharedState::mutex guards these.
  AlarmDetector detector_;
  DeficitTracker deficit_tracker_;
  ValidatorState validator_state_ = ValidatorState::unreachable;
  TimePoint answer_time_;                                // of `validator_state_`
  std::optional<std::pair<size_t, uint64_t>> conflict_;  // the index and id of the last conflicting deposit
  std::optional<uint64_t> removed_deposit_id_;

  SuspicionTimes stored_times_;
  Membership stored_membership_;
  bool is_view_current_ = false;
  uint64_t scan_number_ = 0;
  // Indexes into the contract's deposits.
  size_t credited_count_ = 0;  // All earlier deposits are final and credited.
  size_t attested_count_ = 0;
  std::set<size_t> conflict_indexes_;
  // Those of the first `matched_conflict_count_` conflicts that no other id has credited, with their second ids.
  std::vector<protocol::Deposit> displaced_deposits_;
  size_t matched_conflict_count_ = 0;
  TimePoint displaced_repeat_time_;
  TimePoint attestation_repeat_time_;
  size_t fetch_failure_count_ = 0;
  std::future<std::vector<protocol::WithdrawalAuthorization>> skipped_withdrawals_;
  TimePoint skipped_retry_time_;
  std::optional<Bytes> report_;  // for the next request
  TimePoint report_repeat_time_;
};

}  // namespace tuvalo::bridge
