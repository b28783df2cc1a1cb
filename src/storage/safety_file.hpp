// One small record that is replaced with a single fdatasync and no change of file metadata. A read returns the last
// record whose write succeeded, or a later one, or reports damage: never an older record. Not thread-safe.
#pragma once

#include "storage/file_system.hpp"

namespace tuvalo::storage {

class SafetyFile {
 public:
  static constexpr size_t max_record_bytes = 128 << 10;

  // Atomically creates the file with its first record, replacing a damaged one. Creates the parent directory too.
  [[nodiscard]] static StorageResult<SafetyFile> create(FileSystem& file_system, const Path& path, ByteView record);
  // Fails with ErrorKind::missing if there is no file, and with ErrorKind::damaged if its newest record is unreadable.
  [[nodiscard]] static StorageResult<SafetyFile> open(FileSystem& file_system, const Path& path);

  const Bytes& get_record() const { return record_; }
  // Returns once `record` is durable. Every error is fatal.
  [[nodiscard]] StorageResult<> write(ByteView record);

 private:
  SafetyFile(FilePtr file, uint64_t sequence, Bytes record);

  FilePtr file_;
  uint64_t sequence_;
  Bytes record_;
};

}  // namespace tuvalo::storage
