// One small record that is replaced with a single fdatasync and no change of file metadata. A read returns the last
// record whose write succeeded, or a later one, or reports damage: never an older record. Not thread-safe.
#pragma once

#include "storage/file_system.hpp"

namespace tuvalo::storage {

class SafetyFile {
 public:
  static constexpr size_t max_record_bytes = 1 << 20;

  // Atomically creates the file with its first record, replacing a damaged one. Creates the parent directory too.
  [[nodiscard]] static StorageResult<SafetyFile> create(FileSystem& file_system, const Path& path, ByteView record);
  // Fails with ErrorKind::missing if there is no file, and with ErrorKind::damaged if its newest record is unreadable.
  [[nodiscard]] static StorageResult<SafetyFile> open(FileSystem& file_system, const Path& path);

  const Bytes& get_record() const { return record_; }
  // Returns once `record` is durable. Every error is fatal. The whole file is created again if the record outgrows its
  // slot, or if the file was removed, replaced or truncated.
  [[nodiscard]] StorageResult<> write(ByteView record);

 private:
  SafetyFile(FileSystem& file_system, Path path, FilePtr file, size_t slot_size, uint64_t sequence, Bytes record);

  FileSystem* file_system_;
  Path path_;
  FilePtr file_;
  size_t slot_size_;
  uint64_t sequence_;
  Bytes record_;
};

}  // namespace tuvalo::storage
