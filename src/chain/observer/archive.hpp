// Everything that an observer stores, which is the definition of "published". It holds a gapless range of verified
// heights. One thread writes; the const functions may be called from any thread.
#pragma once

#include <atomic>
#include <mutex>

#include "api/market_directory.hpp"
#include "api/public_api.hpp"
#include "observer/candle_index.hpp"
#include "observer/config.hpp"
#include "observer/history_file.hpp"
#include "observer/tag_index.hpp"

namespace tuvalo::observer {

// Runs the two tasks concurrently if `pool` has an idle thread.
inline void run_both(WorkerPool& pool, const Task& first, const Task& second) {
  pool.run_parallel(2, 1, [&](size_t begin, size_t end) {
    if (begin == 0) first();
    if (end == 2) second();
  });
}

// A result whose certificate and contents have been checked.
struct VerifiedResult {
  api::PublishedResult result;
  crypto::MerkleTree output_tree;
};

struct Progress {
  protocol::ChainId chain_id{};
  protocol::Height first_height{1};
  protocol::Epoch first_epoch;
  crypto::MerkleAccumulator history;  // over the result roots up to and including the last block's
  protocol::BlockPtr last_block;
  TUVALO_FIELDS(chain_id, first_height, first_epoch, history, last_block)
};

class Archive {
 public:
  // Fails if another process uses the directory, or if it holds another chain.
  [[nodiscard]] static Result<std::unique_ptr<Archive>> open(const ObserverConfig& config,
                                                             const protocol::ChainId& chain_id);

  // Makes `checkpoint` the first height of an empty archive. `history` must match its history_root.
  [[nodiscard]] StorageResult<> start_from_checkpoint(const VerifiedResult& checkpoint,
                                                      const crypto::MerkleAccumulator& history, WorkerPool& pool);
  // `verified` is the next height. `batches` is empty if its bodies are not kept.
  [[nodiscard]] StorageResult<> append_result(const VerifiedResult& verified,
                                              std::span<const protocol::VerifiedBatch> batches, WorkerPool& pool);
  // The next height below the checkpoint that append_early_result() takes, or nothing if the archive starts at 1.
  std::optional<protocol::Height> get_next_early_height() const;
  // No such height is served by the indexes until the last is stored; the archive then starts at height 1. A height
  // that does not extend the stored ones is fatal. The thread that calls extend_indexes() calls it.
  [[nodiscard]] StorageResult<> append_early_result(const VerifiedResult& verified);
  // Stores the parts of a height that are absent.
  [[nodiscard]] StorageResult<> put_absent_parts(const VerifiedResult& verified,
                                                 std::span<const protocol::VerifiedBatch> batches = {});
  // Replaces the bodies of a stored height with checked ones. Any thread may call it.
  [[nodiscard]] StorageResult<> put_bodies(const protocol::FullBlock& block);
  // Makes every appended height durable, and prunes bodies.
  [[nodiscard]] StorageResult<> sync();
  // Indexes the addresses and prices of some stored heights, and the market changes of some that an earlier release
  // stored. Returns whether more remain. One thread calls it, which need not be the writer.
  [[nodiscard]] StorageResult<bool> extend_indexes();

  // Checks the indexes' files and the next files of results. The thread that calls rebuild_history() calls it.
  [[nodiscard]] StorageResult<> probe_files();
  // Writes some nodes of a damaged history file again. Returns whether more remain.
  [[nodiscard]] StorageResult<bool> rebuild_history();

  Progress get_progress() const;
  // The last height that is durable.
  protocol::Height get_synced_height() const { return protocol::Height(synced_height_); }
  // Every result from this height on is stored.
  protocol::Height get_history_start_height() const;
  bool has_damaged_index() const { return has_lost_index_files_ || is_rebuilding_history_; }
  // The first height from `first_height` on that damage removed.
  std::optional<protocol::Height> find_damaged_height(protocol::Height first_height = {}) const;
  storage::ResultStore& get_results() const { return *results_; }
  const storage::BatchLog& get_log() const { return *log_; }
  const CandleIndex& get_candle_index() const { return *candle_index_; }

  Result<api::IndexSummary, api::HttpError> get_summary(protocol::Epoch first_counted_epoch) const;
  Result<api::LookupReply, api::HttpError> look_up_buckets(const api::LookupRequest& request, WorkerPool& pool) const;
  Result<crypto::MerkleAccumulator, api::HttpError> get_history(protocol::Height height) const;
  // The first results above `after` and up to `tip_height` that change markets, proven against that height's header.
  Result<std::vector<api::ProvenPublicResult>, api::HttpError> prove_market_results(protocol::Height after,
                                                                                    protocol::Height tip_height) const;
  Result<api::ProvenPublicResult, api::HttpError> prove_public_result(protocol::Height height,
                                                                      protocol::Height tip_height) const;
  // Costs one index lookup per epoch, from the newest.
  Result<OutputPosition, api::HttpError> find_address(const crypto::StealthAddress& address) const;

 private:
  Archive() = default;
  Result<> load_progress(const protocol::ChainId& chain_id, const storage::Path& directory);
  StorageResult<> backfill_market_heights();
  StorageResult<api::ProvenHeight> prove_outputs(protocol::Height height, std::span<const OutputPosition> positions,
                                                 const protocol::Hashed<protocol::ResultHeader>& tip,
                                                 const crypto::MerkleNodeReader& read_node) const;
  Result<protocol::Hashed<protocol::ResultHeader>, api::HttpError> get_header(protocol::Height height) const;

  std::vector<std::unique_ptr<storage::DirectoryLock>> locks_;
  std::unique_ptr<storage::ResultStore> results_;
  std::unique_ptr<storage::BatchLog> log_;
  std::unique_ptr<TagIndex> index_;
  std::unique_ptr<AddressIndex> address_index_;
  std::unique_ptr<CandleIndex> candle_index_;
  storage::Path history_path_;
  HistoryFile history_file_;
  protocol::Height probed_history_height_;
  std::optional<crypto::MerkleAccumulator> rebuilt_history_;
  std::atomic<bool> is_rebuilding_history_ = false;
  std::atomic<bool> has_lost_index_files_ = false;
  OutputCounts changed_counts_;                // since the last sync
  std::atomic<uint64_t> backfill_height_ = 0;  // the highest whose market changes are not indexed
  std::atomic<uint64_t> synced_height_ = 0;

  std::mutex sync_mutex_;
  mutable std::mutex mutex_;  // held to change the three below, and by other threads to read them
  Progress progress_;
  OutputCounts output_counts_;
  crypto::MerkleAccumulator early_history_;  // over the heights that append_early_result() has stored
};

}  // namespace tuvalo::observer
