// Takes and loads snapshots, and holds the replica: a second copy of the state, which applies each certified block on
// its own runner. It serves reads and pauses to be serialized, so live execution does neither, and neither a read nor a
// snapshot shows a result that peers have not confirmed. Files are written on the snapshot runner.
#pragma once

#include "ledger/executor.hpp"

namespace tuvalo::ledger {

protocol::Hash compute_chunk_hash(ByteView chunk);

class Snapshotter {
 public:
  using LoadHandler = std::function<void(std::shared_ptr<Checkpoint>)>;

  // Reads the stored manifests on the calling thread.
  explicit Snapshotter(Context& context);

  // Replaces the second copy, and hands the first to `on_loaded`. Height 0 is the genesis. If the snapshot is damaged,
  // it is no longer offered and `on_loaded` gets null.
  void load(protocol::Height height, LoadHandler on_loaded);
  // `block` follows the last one loaded or applied, and is queued on the archive runner. With `is_outdated`, no
  // snapshot is taken of it.
  void apply(const ExecutedBlock& block, bool is_outdated);
  // Copies the state after the last block given to apply(), and applies `later_blocks` to the copy. Calls `on_copied`
  // on the replica runner.
  void copy_state(std::vector<execution::OpenedBlockPtr> later_blocks, Executor::StateHandler on_copied);
  // Only on the replica runner. Null while no state is loaded.
  const execution::State* get_replica() const { return state_ ? &*state_ : nullptr; }
  size_t get_backlog_block_count() const { return backlog_block_count_; }

  // Newest first.
  const std::vector<catch_up::SnapshotOffer>& get_offers() const { return offers_; }
  void add_offer(const catch_up::SnapshotOffer& offer);
  // Keeps the offers apart from the snapshots, so that a single peer can replace those after their loss.
  void save_offers();
  void withdraw_offer(protocol::Height height);
  void remove_snapshots();

 private:
  // A snapshot is stored only a heartbeat period after its block, or when the next one is taken. A validator that
  // restarts in a halt then executes a heartbeat of every account again, and can prove reads.
  struct HeldSnapshot {
    protocol::BlockPtr block;
    std::shared_ptr<const Bytes> encoding;
    uint64_t removal_count = 0;
  };

  void store_held_snapshot();
  void store_snapshot(protocol::BlockPtr block, std::shared_ptr<const Bytes> encoding, uint64_t removal_count);
  // These two run on the replica runner.
  std::shared_ptr<Checkpoint> read_checkpoint(protocol::Height height);
  Bytes encode_checkpoint(const protocol::Hashed<protocol::Block>& block, ByteView settler_encoding);
  storage::StorageResult<catch_up::SnapshotOffer> write_snapshot(const protocol::Hashed<protocol::Block>& block,
                                                                 ByteView encoding) const;

  Context& context_;
  std::vector<catch_up::SnapshotOffer> offers_;
  std::optional<HeldSnapshot> held_;
  size_t backlog_block_count_ = 0;
  size_t unwritten_snapshot_count_ = 0;
  uint64_t removal_count_ = 0;  // a snapshot that was begun before a removal is not written after it
  // These belong to the replica runner.
  std::optional<execution::State> state_;
  size_t snapshot_bytes_ = 0;
};

// The stored chunks of `manifest`, concatenated. Empty if one is missing or damaged. Thread-safe.
Bytes read_chunks(Context& context, const catch_up::SnapshotManifest& manifest);
[[nodiscard]] Result<std::shared_ptr<Checkpoint>> decode_checkpoint(ByteView encoding, protocol::Height height);

// Null if the manifest is missing or damaged. Thread-safe.
catch_up::ManifestPtr read_manifest(Context& context, protocol::Height height);

}  // namespace tuvalo::ledger
