// Encryption at rest under a node's storage key, which is kept outside its data directory.
#pragma once

#include "crypto/random.hpp"
#include "crypto/secret.hpp"
#include "storage/error.hpp"

namespace tuvalo::storage {

// Copyable, and as thread-safe as `random`, which must outlive every copy.
class StorageKey {
 public:
  StorageKey(const crypto::SecretKey& key, crypto::RandomSource& random) : key_(key), random_(&random) {}

  // `context` names the data and its position, so that one record cannot be substituted for another.
  Bytes seal(std::string_view context, ByteView plaintext) const;
  // ErrorKind::fatal if another key sealed the data, and ErrorKind::damaged if it was altered.
  [[nodiscard]] StorageResult<Bytes> open(std::string_view context, ByteView sealed) const;

  static constexpr size_t overhead_size = 56;

 private:
  crypto::SecretKey key_;
  crypto::RandomSource* random_;
};

}  // namespace tuvalo::storage
