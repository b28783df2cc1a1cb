// Keeps the deposits that the operator's feed has submitted across restarts, encrypted under the storage key. No peer
// can replace them, so there are two copies, and each repairs the other.
#pragma once

#include "execution/deposit_attester.hpp"
#include "storage/file_system.hpp"
#include "storage/storage_key.hpp"

namespace tuvalo::node {

inline constexpr std::string_view lost_deposit_queue_message =
    "the deposit queue was damaged: send every uncredited deposit again, then delete deposits-damaged from the data "
    "directory";

class DepositFile {
 public:
  DepositFile(storage::FileSystem& file_system, const storage::Path& data_directory, const storage::StorageKey& key)
      : file_system_(file_system),
        paths_{data_directory / "deposits", data_directory / "deposits-copy"},
        damaged_path_(data_directory / "deposits-damaged"),
        key_(key) {}

  // Returns the newest intact copy, and repairs the other. If there is only damage, it keeps the damaged bytes in the
  // file that is_lost() looks for, and returns an empty queue.
  [[nodiscard]] storage::StorageResult<execution::DepositRequest> read_queue();
  // Atomic and durable. If the files exist, call read_queue() first.
  [[nodiscard]] storage::StorageResult<> write_queue(const execution::DepositRequest& queue);
  // Whether a queue was lost and the operator has not yet acknowledged that.
  bool is_lost() const;

 private:
  storage::FileSystem& file_system_;
  std::array<storage::Path, 2> paths_;
  storage::Path damaged_path_;
  storage::StorageKey key_;
  std::vector<uint64_t> checksums_;  // of the last versions of `deposits`, oldest first
};

}  // namespace tuvalo::node
