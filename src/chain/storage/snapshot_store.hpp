// Snapshots as chunks and a manifest, both opaque and encrypted at rest. A snapshot is partial until commit(). Taking
// one and downloading one use the same calls, and a download resumes after a restart from get_chunk_indexes().
//
// The store keeps the two highest complete snapshots and the two most recently written partial ones, so an abandoned
// snapshot never blocks the next. Every function is thread-safe, and a write in progress does not block reads.
#pragma once

#include "protocol/types.hpp"
#include "storage/file_system.hpp"
#include "storage/storage_key.hpp"

namespace tuvalo::storage {

class SnapshotStore {
 public:
  [[nodiscard]] static StorageResult<std::unique_ptr<SnapshotStore>> open(FileSystem& file_system,
                                                                          const Path& directory, const StorageKey& key);
  ~SnapshotStore();

  // Returns once the chunk is durable. It replaces an earlier one, which is how to repair a damaged chunk.
  [[nodiscard]] StorageResult<> put_chunk(protocol::Height height, uint32_t index, ByteView chunk);
  // Fails with ErrorKind::missing unless chunks [0, chunk_count) are stored. Removes the snapshots that this one
  // supersedes. Committing again replaces the manifest.
  [[nodiscard]] StorageResult<> commit(protocol::Height height, uint32_t chunk_count, ByteView manifest);
  [[nodiscard]] StorageResult<> remove_snapshot(protocol::Height height);
  // For a complete snapshot that a peer is downloading. Its files stay readable until six more commits, even if it is
  // superseded and so no longer among get_complete_heights(). At most two stay in that way, and none after a restart.
  void extend_retention(protocol::Height height);

  // Descending.
  std::vector<protocol::Height> get_complete_heights() const;
  // Of a partial or complete snapshot, ascending.
  std::vector<uint32_t> get_chunk_indexes(protocol::Height height) const;
  [[nodiscard]] StorageResult<Bytes> get_manifest(protocol::Height height) const;
  [[nodiscard]] StorageResult<Bytes> get_chunk(protocol::Height height, uint32_t index) const;

 private:
  struct State;
  explicit SnapshotStore(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace tuvalo::storage
