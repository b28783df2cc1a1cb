// Internal to this library: one height's account updates, encrypted so that one account's can be read alone.
//
//   u32 size of the sealed directory; the sealed directory (account id, leaf and size of each update); the updates,
//   concatenated, padded and cut into chunks that are sealed one by one. Fixed-size chunks hide the size of each
//   update.
#pragma once

#include "storage/height_log.hpp"
#include "storage/result_store.hpp"

namespace tuvalo::storage {

Bytes seal_updates(const StorageKey& key, protocol::Height height, std::span<const StoredUpdate> updates);

[[nodiscard]] StorageResult<std::vector<StoredUpdate>> read_updates(const StorageKey& key, protocol::Height height,
                                                                    const HeightLog::Extent& extent);
[[nodiscard]] StorageResult<std::optional<StoredUpdateWithPath>> read_update(const StorageKey& key,
                                                                             protocol::Height height,
                                                                             const HeightLog::Extent& extent,
                                                                             const crypto::AccountId& account_id);

}  // namespace tuvalo::storage
