// Internal to this library: one height's account updates, encrypted so that one account's can be read alone.
//
//   u32 size of the sealed directory; the sealed directory (account id, leaf and size of each update); the updates,
//   concatenated, padded and cut into chunks that are sealed one by one. Fixed-size chunks hide the size of each
//   update.
#pragma once

#include <map>
#include <mutex>

#include "storage/height_log.hpp"
#include "storage/result_store.hpp"

namespace tuvalo::storage {

Bytes seal_updates(const StorageKey& key, protocol::Height height, std::span<const StoredUpdate> updates);

[[nodiscard]] StorageResult<std::vector<StoredUpdate>> read_updates(const StorageKey& key, protocol::Height height,
                                                                    const HeightLog::Extent& extent);

struct UpdateIndex;

// Reads single updates, and keeps each height's decrypted directory and Merkle tree, which cost about a hundred times
// as much as the update. Thread-safe. See journal/decisions/recovery-at-scale.md.
class UpdateIndexCache {
 public:
  // Each update takes about 90 bytes.
  static constexpr size_t max_update_count = 1 << 20;

  // Empty if the height did not touch the account.
  [[nodiscard]] StorageResult<std::optional<StoredUpdateWithPath>> read_update(const StorageKey& key,
                                                                               protocol::Height height,
                                                                               const HeightLog::Extent& extent,
                                                                               const crypto::AccountId& account_id);

 private:
  // The record's checksum comes first, so the order of keys is random.
  using Key = std::pair<uint64_t, protocol::Height>;
  using IndexPtr = std::shared_ptr<const UpdateIndex>;

  IndexPtr find_index(const Key& key);
  void add_index(const Key& key, const IndexPtr& index);

  std::mutex mutex_;
  std::map<Key, IndexPtr> indexes_;
  size_t total_weight_ = 0;
};

}  // namespace tuvalo::storage
