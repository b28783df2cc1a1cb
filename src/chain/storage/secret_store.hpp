// Epoch secrets, encrypted at rest. An epoch may have several, because a dealt candidate is stored before the chain
// chooses one: match them against the epoch's public keys. Not thread-safe.
#pragma once

#include "crypto/epoch_key.hpp"
#include "protocol/types.hpp"
#include "storage/file_system.hpp"
#include "storage/storage_key.hpp"

namespace tuvalo::storage {

struct StoredSecret {
  protocol::Epoch epoch;
  crypto::EpochSecret secret;
  TUVALO_FIELDS(epoch, secret)
  bool operator==(const StoredSecret&) const = default;
};

struct LoadedSecrets {
  std::vector<StoredSecret> secrets;  // ascending by epoch
  size_t damaged_count = 0;
};

class SecretStore {
 public:
  SecretStore(FileSystem& file_system, Path directory, const StorageKey& key);

  [[nodiscard]] StorageResult<LoadedSecrets> load_secrets() const;
  // Returns once the secret is durable. Storing it again is harmless.
  [[nodiscard]] StorageResult<> put_secret(const StoredSecret& secret);
  [[nodiscard]] StorageResult<> prune(protocol::Epoch first_kept_epoch);

 private:
  FileSystem& file_system_;
  Path directory_;
  StorageKey key_;
};

}  // namespace tuvalo::storage
