// Takes and loads snapshots. A second copy of the state applies each readable block on the snapshot runner and pauses
// there to serialize, so live execution never pauses and a snapshot never holds a result that peers have not confirmed.
#pragma once

#include "ledger/executor.hpp"

namespace tuvalo::ledger {

protocol::Hash compute_chunk_hash(ByteView chunk);

class Snapshotter {
 public:
  using LoadHandler = std::function<void(std::shared_ptr<Checkpoint>)>;

  // Reads the stored manifests on the calling thread.
  explicit Snapshotter(Context& context);

  enum class Origin : uint8_t { local, peers };

  // Replaces the second copy, and hands the first to `on_loaded`. Height 0 is the genesis. If the snapshot is damaged,
  // it is no longer offered and `on_loaded` gets null. One from peers that does not decode stops the node.
  void load(protocol::Height height, Origin origin, LoadHandler on_loaded);
  // `block` follows the last one loaded or applied, and is stored. With `is_outdated`, no snapshot is taken of it.
  void apply(const ExecutedBlock& block, bool is_outdated);
  // Copies the state after the last block given to apply().
  void copy_state(std::function<void(SpeculativeState::StatePtr)> on_copied);
  size_t get_backlog_block_count() const { return backlog_block_count_; }

  // Newest first.
  const std::vector<catch_up::SnapshotOffer>& get_offers() const { return offers_; }
  void add_offer(const catch_up::SnapshotOffer& offer);
  void withdraw_offer(protocol::Height height);
  void remove_snapshots();

 private:
  // These run on the snapshot runner.
  std::shared_ptr<Checkpoint> read_checkpoint(protocol::Height height, Origin origin);
  storage::StorageResult<catch_up::SnapshotOffer> write_snapshot(const protocol::Hashed<protocol::Block>& block,
                                                                 ByteView settler_encoding);

  Context& context_;
  std::vector<catch_up::SnapshotOffer> offers_;
  size_t backlog_block_count_ = 0;
  // These belong to the snapshot runner.
  std::optional<execution::State> state_;
  size_t snapshot_bytes_ = 0;
};

// Null if the manifest is missing or damaged. Thread-safe.
catch_up::ManifestPtr read_manifest(Context& context, protocol::Height height);

}  // namespace tuvalo::ledger
