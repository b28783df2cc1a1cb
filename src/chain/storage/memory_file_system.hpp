// A file system in memory with injectable faults, for tests and the simulator. All faults are a function of their seed.
#pragma once

#include "storage/file_system.hpp"

namespace tuvalo::storage {

class MemoryFileSystem final : public FileSystem {
 public:
  MemoryFileSystem();
  ~MemoryFileSystem() override;

  StorageResult<FilePtr> open_file(const Path& path, OpenMode mode) override;
  StorageResult<> create_directory(const Path& directory) override;
  StorageResult<std::vector<std::string>> list_directory(const Path& directory) override;
  StorageResult<> sync_directory(const Path& directory) override;
  StorageResult<> rename_file(const Path& from, const Path& to) override;
  StorageResult<> remove_file(const Path& path) override;
  StorageResult<std::unique_ptr<DirectoryLock>> lock_directory(const Path& directory) override;

  // Each 512-byte sector of each unsynced write is kept or lost, and each directory keeps a prefix of its unsynced
  // changes. Locks are released, and writes through files that were open fail from then on.
  void lose_power(uint64_t seed);
  // Flips one bit of a non-empty file whose path starts with `path_prefix`, and returns that file's path, if any.
  std::optional<Path> flip_random_bit(uint64_t seed, std::string_view path_prefix = {});
  // Writes that would raise get_used_bytes() above the capacity fail.
  void set_capacity_bytes(uint64_t capacity_bytes);
  // After `sync_count` more successful syncs, all syncs fail. An empty value ends the fault.
  void fail_syncs_after(std::optional<uint64_t> sync_count);
  // What Linux does after a failed sync: the unsynced sectors stay readable, but no later sync writes them unless they
  // are written again.
  void mark_unsynced_sectors_clean();
  // An independent copy of the current contents, all synced and with no faults: a backup to restore as an old disk.
  std::unique_ptr<MemoryFileSystem> copy_disk() const;

  uint64_t get_used_bytes() const;
  uint64_t get_read_byte_count() const;
  // Of all files, sorted.
  std::vector<Path> get_paths() const;

  struct Disk;

 private:
  std::shared_ptr<Disk> disk_;
};

}  // namespace tuvalo::storage
