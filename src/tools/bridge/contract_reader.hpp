// Derives the bridge contract's state from the logs of an evm::ChainView. A state is returned only if it agrees with
// the contract's own summary at the view's head, so an RPC node that lags, forks or omits logs causes an error and
// never a wrong state. The effect of final logs is kept only once such a state has confirmed it, and is never read
// again.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "bridge/contract_calls.hpp"
#include "evm/chain_view.hpp"

namespace tuvalo::bridge {

struct Checkpoint {
  uint64_t withdrawal_count = 0;
  Hash root{};
  uint64_t payout_time_s = 0;
  uint64_t block = 0;  // that included it
  TUVALO_FIELDS(withdrawal_count, root, payout_time_s, block)
};

struct InstalledSet {
  BridgeSet members;
  uint64_t activation_time_s = 0;
  TUVALO_FIELDS(members, activation_time_s)
};

struct Payment {
  uint64_t paid_micro_usd = 0;
  bool has_failed_transfer = false;  // in the last attempt
  TUVALO_FIELDS(paid_micro_usd, has_failed_transfer)
};

// By leaf.
struct Payments : boost::unordered_flat_map<Hash, Payment, FixedBytesHash> {
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
};

// The effect of the logs of all blocks before `next_block`.
struct ContractHistory {
  uint64_t next_block = 0;
  uint64_t generation = 0;
  bool is_locked = false;
  uint64_t hold_end_time_s = 0;
  uint64_t hold_block = 0;  // that included the last hold of this generation, or 0
  uint64_t hold_count = 0;  // of all generations
  // Of this generation. The first is the governing set, and the last the signing set.
  std::map<Epoch, InstalledSet> sets;
  std::vector<Checkpoint> checkpoints;  // of this generation
  uint64_t checkpoint_count = 0;        // of all generations
  std::vector<protocol::Deposit> deposits;
  uint64_t earlier_generations_deposit_count = 0;
  Payments payments;
  uint64_t total_paid_micro_usd = 0;
  // What earlier contracts have paid for withdrawals. Once it is set, `payments` includes their payments.
  std::optional<uint64_t> inherited_paid_micro_usd;
  TUVALO_FIELDS(next_block, generation, is_locked, hold_end_time_s, hold_block, hold_count, sets, checkpoints,
                checkpoint_count, deposits, earlier_generations_deposit_count, payments, total_paid_micro_usd,
                inherited_paid_micro_usd)

  [[nodiscard]] Result<> apply_log(const evm::Log& log);
  // `predecessor` has moved its funds to `contract`, which is this history's.
  void inherit_payments(const ContractHistory& predecessor, const evm::Address& contract);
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
  // These are zero for a contract of release 0.6.0.
  uint64_t dispute_blocks = 0;
  evm::Address predecessor{};
};

// `reply` is that of getSummary().
[[nodiscard]] Result<ContractSummary> decode_summary(const evm::Address& contract, ByteView reply);

struct ContractState {
  evm::BlockHeader head;
  ContractSummary summary;
  ContractHistory history;  // up to `head`; it has at least one set
  size_t final_deposit_count = 0;
  std::optional<std::pair<Epoch, InstalledSet>> final_governing_set;
  uint64_t scan_number = 0;                         // States with equal numbers agree on their common final deposits.
  std::vector<protocol::Deposit> removed_deposits;  // They were final in this generation, and `history` lacks them.

  bool is_held() const {
    return head.time_s < history.hold_end_time_s ||
           (history.hold_block > 0 && head.number < history.hold_block + summary.dispute_blocks);
  }
  bool is_in_dispute(const Checkpoint& checkpoint) const {
    return head.time_s < checkpoint.payout_time_s || head.number < checkpoint.block + summary.dispute_blocks;
  }
  const BridgeSet& get_signing_set() const { return history.sets.rbegin()->second.members; }
};
using ContractStatePtr = std::shared_ptr<const ContractState>;

// What a reader needs to continue without the logs of final blocks, which nodes prune.
struct FinalHistory {
  evm::Address contract{};
  std::optional<evm::BlockId> block;  // `history` has the logs of no block after it.
  ContractHistory history;
  // The final deposits that a reorganization has removed, and the contract's generation at that time.
  std::vector<protocol::Deposit> removed_deposits;
  uint64_t removal_generation = 0;
  TUVALO_FIELDS(contract, block, history, removed_deposits, removal_generation)
};

// Returns an empty history if `data_directory` has no intact one of `contract`.
FinalHistory read_final_history(const launch::Path& data_directory, const evm::Address& contract);
[[nodiscard]] Result<> write_final_history(const launch::Path& data_directory, const FinalHistory& history);

// Not thread-safe. `rpc` must outlive it.
class ContractReader {
 public:
  static constexpr uint64_t max_page_blocks = 10'000;

  // `first_block` is at most that of the deployment of `stored.contract` and of its predecessors.
  ContractReader(evm::RpcClient& rpc, uint64_t first_block, FinalHistory stored);

  // Returns null if it has made progress but has more pages of logs to read.
  [[nodiscard]] Result<ContractStatePtr> poll_state();
  // Reads all pages, and retries a few errors in a row.
  [[nodiscard]] Result<ContractStatePtr> read_state();
  const FinalHistory& get_final_history() const { return final_; }

 private:
  static constexpr uint64_t min_rewind_block_count = 16;

  Result<ContractStatePtr> read_view();
  // Drops what the reader has from blocks that the view no longer contains.
  Result<> discard_replaced_blocks();
  // Makes `block` the next to read, or else the first that is not in `final_`.
  void rewind_logs(uint64_t block);
  // Returns false if it stopped before the head.
  Result<bool> fetch_logs();
  // Returns false if it has more pages of the predecessor's logs to read. Otherwise `final_` and `history`, which
  // has the effect of `logs_`, include what the predecessor paid before this contract's opening.
  Result<bool> read_predecessor(const evm::Address& predecessor, ContractHistory& history);
  // Moves the logs of final blocks into `final_`, once `history` has confirmed them.
  Result<> advance_final_history(const ContractHistory& history);

  evm::RpcClient& rpc_;
  uint64_t first_block_;
  FinalHistory final_;
  evm::ChainView chain_;
  // The logs after those of `final_` and before `next_block_`.
  std::vector<evm::Log> logs_;
  uint64_t next_block_ = 0;
  uint64_t page_blocks_ = max_page_blocks;
  uint64_t rewind_block_count_ = min_rewind_block_count;  // at the next mismatch with the summary
  std::unique_ptr<ContractReader> predecessor_reader_;
  bool keeps_final_logs_ = false;  // in `logs_`, for the successor's reader
  bool keeps_view_ = false;
  ContractStatePtr state_;
  uint64_t scan_number_ = 0;
};

}  // namespace tuvalo::bridge
