// The chain ids of accepted orders that the order store no longer holds, on disk for good. Names have no order, so only
// an unbounded set can refuse every used name and accept every new one. The ids are stored under a keyed hash.
#pragma once

#include <atomic>
#include <memory>

#include "crypto/secret.hpp"
#include "protocol/trading.hpp"
#include "storage/file_system.hpp"

namespace rocksdb {
class DB;
}

namespace tuvalo::gateway {

// Thread-safe.
class UsedIdArchive {
 public:
  // Fails unless the archive has the batches with an index below `batch_count`. If that is zero, it starts empty.
  [[nodiscard]] static Result<UsedIdArchive> open(const storage::Path& directory, const crypto::SecretKey& key,
                                                  uint64_t batch_count);

  // The batch is durable when this returns. Repeating a `batch_index` adds to that batch. Do not call it after a
  // failure.
  [[nodiscard]] Result<> add_batch(uint64_t batch_index, const std::vector<protocol::ClientOrderId>& ids) const;
  [[nodiscard]] Result<bool> contains(protocol::ClientOrderId id) const;

 private:
  UsedIdArchive(storage::Path directory, const crypto::SecretKey& key) : directory_(std::move(directory)), key_(key) {}
  std::string make_id_key(protocol::ClientOrderId id) const;
  Result<bool> has_key(const std::string& key) const;

  storage::Path directory_;
  crypto::SecretKey key_;
  std::shared_ptr<std::atomic<bool>> has_failed_write_ = std::make_shared<std::atomic<bool>>();
  std::shared_ptr<rocksdb::DB> database_;
};

}  // namespace tuvalo::gateway
