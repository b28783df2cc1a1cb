// Keeps the deposits that the operator's feed has submitted across restarts, encrypted under the storage key.
#pragma once

#include "execution/deposit_attester.hpp"
#include "storage/file_system.hpp"
#include "storage/storage_key.hpp"

namespace tuvalo::node {

class DepositFile {
 public:
  DepositFile(storage::FileSystem& file_system, const storage::Path& data_directory, const storage::StorageKey& key)
      : file_system_(file_system), path_(data_directory / "deposits"), key_(key) {}

  // A missing or damaged file gives an empty queue.
  [[nodiscard]] storage::StorageResult<execution::DepositRequest> read_queue() const;
  // Atomic and durable.
  [[nodiscard]] storage::StorageResult<> write_queue(const execution::DepositRequest& queue) const;

 private:
  storage::FileSystem& file_system_;
  storage::Path path_;
  storage::StorageKey key_;
};

}  // namespace tuvalo::node
