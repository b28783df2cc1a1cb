// The ledger's work on the archive runner: storing certified blocks, reading them back for replay, syncing and pruning.
#pragma once

#include <deque>

#include "ledger/history.hpp"
#include "ledger/signed_results.hpp"
#include "storage/safety_file.hpp"

namespace tuvalo::ledger {

class Archive {
 public:
  // `stored_height` is that of RecoveredLedger::finalized_block.
  Archive(Context& context, storage::SafetyFile signed_results_file, protocol::Height stored_height);

  void store_block(const ExecutedBlockPtr& block, const protocol::ResultCertificate& certificate);
  void store_certificate(const protocol::ResultCertificate& certificate);
  void store_epoch_proof(const protocol::EpochProof& proof);
  size_t get_backlog_block_count() const { return backlog_.size(); }
  protocol::Height get_stored_height() const { return stored_height_; }
  // See Ledger::get_snapshot_history().
  std::optional<crypto::MerkleAccumulator> get_snapshot_history() const {
    const std::lock_guard lock(history_mutex_);
    return snapshot_history_;
  }

  // Whether the block was stored before the restart and has not been read yet.
  bool is_replayable(protocol::Height height) const { return replayable_heights_.contains(height.value); }
  // Reads one replayable block, unless a read is in progress. `on_read` gets nothing if it is pruned or damaged.
  void replay_block(protocol::Height height, std::function<void(std::optional<ReadyBlock>)> on_read);
  void cancel_replay() { replayable_heights_ = {}; }

  bool try_record_signature(protocol::Height height, const protocol::Hash& root);
  // Makes everything stored durable, and prunes bodies up to `snapshot_height`. It runs at most once a second unless
  // it is urgent.
  void maintain(protocol::Height snapshot_height, bool is_urgent);
  // See Ledger::flush_stores().
  [[nodiscard]] storage::StorageResult<> flush();

 private:
  storage::StorageResult<> write_block(const ExecutedBlock& block, const protocol::ResultCertificate& certificate);
  storage::StorageResult<> sync_stores(const std::optional<Bytes>& signed_results);
  storage::StorageResult<> store_leaves(const ExecutedBlock& block);
  storage::StorageResult<> sync_and_prune(const protocol::BlockPtr& stored_block, protocol::Height snapshot_height,
                                          const std::optional<Bytes>& signed_results,
                                          protocol::Height first_kept_height);
  // The lowest height that a replay or a search for evidence can read, when `height` is the newest stored.
  protocol::Height find_first_needed_height(protocol::Height height) const;

  Context& context_;
  storage::SafetyFile signed_results_file_;  // belongs to the archive runner
  protocol::Height first_leaf_height_;       // the oldest that evidence can depend on; belongs to the archive runner
  SignedResults signed_results_;
  bool has_unsaved_signatures_ = false;

  protocol::Height stored_height_;
  protocol::BlockPtr stored_block_;  // the newest, once one above the recovered height is stored
  std::deque<std::pair<ExecutedBlockPtr, protocol::ResultCertificate>> backlog_;  // not known to be stored
  RangeSet replayable_heights_;
  bool is_replaying_ = false;
  Instant maintain_at_{};
  size_t maintenance_task_count_ = 0;

  mutable std::mutex history_mutex_;
  std::optional<crypto::MerkleAccumulator> snapshot_history_;
};

}  // namespace tuvalo::ledger
