// Derives the bridge contract's state from its logs. The logs of blocks that are not final are read again at each new
// head, so a reorganization leaves nothing to undo. A state is returned only if it agrees with the contract's own
// summary at that head, so an RPC node that lags or omits logs causes an error and never a wrong state.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "bridge/contract_calls.hpp"
#include "evm/rpc_client.hpp"

namespace tuvalo::bridge {

struct Checkpoint {
  uint64_t withdrawal_count = 0;
  Hash root{};
  uint64_t payout_time_s = 0;
};

struct InstalledSet {
  BridgeSet members;
  uint64_t activation_time_s = 0;
};

struct Payment {
  uint64_t paid_micro_usd = 0;
  bool has_failed_transfer = false;  // in the last attempt
};

// The effect of the logs of all blocks before `next_block`.
struct ContractHistory {
  uint64_t next_block = 0;
  uint64_t generation = 0;
  bool is_locked = false;
  uint64_t hold_end_time_s = 0;
  uint64_t hold_count = 0;  // of all generations
  // Of this generation. The first is the governing set, and the last the signing set.
  std::map<Epoch, InstalledSet> sets;
  std::vector<Checkpoint> checkpoints;  // of this generation
  uint64_t checkpoint_count = 0;        // of all generations
  std::vector<protocol::Deposit> deposits;
  size_t earlier_generations_deposit_count = 0;
  boost::unordered_flat_map<Hash, Payment, FixedBytesHash> payments;  // by leaf
  uint64_t total_paid_micro_usd = 0;

  [[nodiscard]] Result<> apply_log(const evm::Log& log);
  Payment get_payment(const Hash& leaf) const;
};

// The contract's BridgeSummary.
struct ContractSummary {
  ContractIdentity identity;
  uint64_t dispute_s = 0;
  uint64_t lock_stake_bps = 0;
  uint64_t relay_fee_micro_usd = 0;
  uint64_t hourly_limit_micro_usd = 0;
  uint64_t available_micro_usd = 0;
  uint64_t balance_micro_usd = 0;
  // The generation, the lock, both epochs, the deposit and checkpoint counts, the total paid and the hold count.
  std::array<uint64_t, 8> counters{};
};

struct ContractState {
  evm::BlockHeader head;
  ContractSummary summary;
  ContractHistory history;  // up to `head`; it has at least one set
  size_t final_deposit_count = 0;
  std::optional<std::pair<Epoch, InstalledSet>> final_governing_set;
  uint64_t scan_number = 0;  // States with equal numbers agree on their common final deposits.

  bool is_held() const { return head.time_s < history.hold_end_time_s; }
  const BridgeSet& get_signing_set() const { return history.sets.rbegin()->second.members; }
};
using ContractStatePtr = std::shared_ptr<const ContractState>;

// Not thread-safe. `rpc` must outlive it.
class ContractReader {
 public:
  static constexpr uint64_t max_page_blocks = 10'000;

  // `first_block` is at most that of the deployment.
  ContractReader(evm::RpcClient& rpc, const evm::Address& contract, uint64_t first_block)
      : rpc_(rpc), contract_(contract), first_block_(first_block), final_history_{.next_block = first_block} {}

  // Returns null if it has made progress but has more pages of logs to read.
  [[nodiscard]] Result<ContractStatePtr> poll_state();
  // Reads all pages.
  [[nodiscard]] Result<ContractStatePtr> read_state();

 private:
  // Returns false if it stopped before `last_block` after `max_page_count` pages.
  Result<bool> apply_logs(ContractHistory& history, uint64_t last_block, size_t max_page_count);
  // Restarts the scan if the node no longer has `final_block_`, and then moves that to `final_block`.
  Result<> advance_final_block(const evm::BlockHeader& final_block);
  void restart_scan();
  Result<ContractSummary> fetch_summary(uint64_t block);

  evm::RpcClient& rpc_;
  evm::Address contract_;
  uint64_t first_block_;
  uint64_t page_blocks_ = max_page_blocks;
  ContractHistory final_history_;
  std::optional<evm::BlockHeader> final_block_;  // `final_history_` has the logs of no block after it.
  ContractStatePtr state_;
  size_t mismatch_count_ = 0;
  uint64_t scan_number_ = 0;
};

}  // namespace tuvalo::bridge
