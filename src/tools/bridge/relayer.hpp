// Collects the signatures of due statements from the other bridge processes, and sends transactions. The processes take
// turns, in an order that each task's name fixes, so that a task usually costs one of them gas. All send a lock at
// once.
#pragma once

#include "bridge/shared_state.hpp"

namespace tuvalo::bridge {

// One thread calls it.
class Relayer {
 public:
  explicit Relayer(SharedState& shared)
      : shared_(shared), rpc_(shared.config.rpc_url), sender_(rpc_, shared.evm_key, shared.config.sender) {}

  [[nodiscard]] Result<> poll();

 private:
  // Requires SharedState::mutex.
  void update_tasks();
  // Returns whether a transaction is pending.
  Result<bool> run_task(const ContractState& contract, const RelayTask& task);
  Result<Bytes> build_signed_call(const ContractState& contract, const RelayTask& task);
  void collect_signatures(const Statement& statement, const Hash& message, Signatures& signatures);
  bool has_turn(const ContractState& contract, const RelayTask& task) const;
  Duration compute_delay(const ContractState& contract, const RelayTask& task) const;

  struct Progress {
    TimePoint due_time;
    Hash message{};
    Signatures signatures;  // of `message`
  };

  SharedState& shared_;
  evm::RpcClient rpc_;
  evm::TransactionSender sender_;
  // Listing the tasks visits every withdrawal, so it is repeated only when one of its inputs has changed.
  std::tuple<ContractStatePtr, uint64_t, size_t, uint64_t, bool, bool, bool> task_inputs_;
  std::pair<Duration, size_t> task_options_;  // the checkpoint interval and the batch count of `tasks_`
  CheckpointWait checkpoint_wait_;
  // Nodes limit a transaction's gas and fee, each with its own error. So it halves when a batch fails, and doubles once
  // one is included.
  size_t batch_count_ = max_payment_batch_count;
  uint64_t total_paid_micro_usd_ = 0;
  std::vector<RelayTask> tasks_;
  std::map<std::string, Progress> progress_;  // by the name of a due task
};

}  // namespace tuvalo::bridge
