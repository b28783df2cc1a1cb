// Keeps a consensus key that a rotation replaces for as long as the validator needs it, so that overwriting its file
// too early costs nothing. It is in one file of the data directory, encrypted under the storage key.
#pragma once

#include "protocol/types.hpp"
#include "storage/file_system.hpp"
#include "storage/storage_key.hpp"

namespace tuvalo::node {

class RetainedKeys {
 public:
  RetainedKeys(storage::FileSystem& file_system, const storage::Path& data_directory, const storage::StorageKey& key)
      : file_system_(file_system), path_(data_directory / "retained-keys"), storage_key_(key) {}

  // A damaged file counts as absent. `location` differs for every copy of the data directory. The operator transfers
  // the consensus key to this one by creating the file `use-retained-key` in it.
  [[nodiscard]] storage::StorageResult<> load_keys(std::string location);

  // The retained consensus key, if it was retained at this location and one of `configured_keys` is to replace it. So a
  // copy of the data directory does not make a second process sign as this validator.
  std::optional<crypto::SigningKey> find_consensus_key(std::span<const crypto::SigningKey> configured_keys) const;
  // Retains `key_in_force` in place of any other consensus key, or none if `successor_keys` is empty.
  [[nodiscard]] storage::StorageResult<> set_consensus_key(const crypto::SigningKey& key_in_force,
                                                           std::vector<protocol::PublicKey> successor_keys);

 private:
  struct Contents {
    std::optional<crypto::SecretKey> consensus_secret;
    std::vector<protocol::PublicKey> successor_keys;
    std::vector<crypto::SecretKey> unused_seeds;  // only files of release 0.5.0 have any
    std::string consensus_location;
    TUVALO_FIELDS(consensus_secret, successor_keys, unused_seeds, consensus_location)
    bool operator==(const Contents&) const = default;
  };

  storage::StorageResult<> store_contents(Contents contents);

  storage::FileSystem& file_system_;
  storage::Path path_;
  storage::StorageKey storage_key_;
  std::string location_;
  Contents contents_;
};

}  // namespace tuvalo::node
