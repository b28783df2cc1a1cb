// Passes the last instant before the newest block's finality to the next process. The monotonic clock counts from the
// boot, so within one boot that process can date the block without any wall clock. Not thread-safe.
#pragma once

#include "storage/file_system.hpp"
#include "util/time.hpp"

namespace tuvalo::api {

// Empty if the kernel does not provide it.
std::string read_boot_id();

class FinalityTimeFile {
 public:
  // Reads the file in `directory`. With an empty `boot_id` it reads and writes nothing.
  FinalityTimeFile(storage::FileSystem& file_system, const storage::Path& directory, std::string boot_id);

  // What an earlier process of this boot saved last. It is constant, so any thread may read it.
  std::optional<Instant> get_inherited_time() const { return inherited_time_; }
  // It is not synced, because a power loss ends the boot. A failure leaves an earlier time or none.
  void save_time(Instant time);

 private:
  storage::FileSystem& file_system_;
  const storage::Path path_;
  const std::string boot_id_;
  std::optional<Instant> inherited_time_;
};

}  // namespace tuvalo::api
