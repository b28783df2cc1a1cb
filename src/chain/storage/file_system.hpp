// The interface to disks. A file's contents survive a power loss only after File::sync(), and a creation, rename or
// removal only after sync_directory(). Every function is thread-safe, and every error message names the path.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "storage/error.hpp"
#include "util/bytes.hpp"

namespace tuvalo::storage {

using Path = std::filesystem::path;

class File {
 public:
  virtual ~File() = default;

  // Fills all of `output`. A file that ends early or has an unreadable sector is ErrorKind::damaged.
  [[nodiscard]] virtual StorageResult<> read(uint64_t offset, MutableByteView output) = 0;
  // Writes all of `bytes`. A gap before `offset` reads as zeros.
  [[nodiscard]] virtual StorageResult<> write(uint64_t offset, ByteView bytes) = 0;
  // Starts writing a range to the disk without waiting, so that a later sync() has less to do.
  virtual void start_writeback(uint64_t offset, uint64_t size) = 0;
  // Lets the kernel reuse the memory that caches the first `size` bytes, where they are on the disk.
  virtual void drop_cache(uint64_t /*size*/) {}
  // After one failure every later call fails, because the kernel may have discarded the unwritten pages.
  [[nodiscard]] virtual StorageResult<> sync() = 0;
  [[nodiscard]] virtual StorageResult<uint64_t> get_size() = 0;
  // False once the file has been removed or replaced. Writes then still succeed, but no later open finds them.
  virtual bool is_at_path() = 0;

  bool is_intact(uint64_t min_size) { return is_at_path() && get_size().value_or(0) >= min_size; }
};
using FilePtr = std::shared_ptr<File>;

// Held until it is destroyed or the process ends.
class DirectoryLock {
 public:
  virtual ~DirectoryLock() = default;
};

enum class OpenMode : uint8_t {
  existing,   // ErrorKind::missing if there is no such file
  read_only,  // the same, without the permission to write
  create,     // creates the file if it is missing
  truncate,   // creates the file, or empties it
};

// New files and directories are accessible to their owner only.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  [[nodiscard]] virtual StorageResult<FilePtr> open_file(const Path& path, OpenMode mode) = 0;
  // Also creates missing parents, and syncs what it creates.
  [[nodiscard]] virtual StorageResult<> create_directory(const Path& directory) = 0;
  // The names of its files, sorted.
  [[nodiscard]] virtual StorageResult<std::vector<std::string>> list_directory(const Path& directory) = 0;
  [[nodiscard]] virtual StorageResult<> sync_directory(const Path& directory) = 0;
  // Atomically replaces `to`, which is in the same directory as `from`.
  [[nodiscard]] virtual StorageResult<> rename_file(const Path& from, const Path& to) = 0;
  // Succeeds if there is no such file. Open handles stay readable.
  [[nodiscard]] virtual StorageResult<> remove_file(const Path& path) = 0;
  // Creates `directory` if needed. Fails, naming the directory and the holder, while another lock on it exists.
  [[nodiscard]] virtual StorageResult<std::unique_ptr<DirectoryLock>> lock_directory(const Path& directory) = 0;
  // Lets every user read the file or directory, where the file system has permissions.
  virtual void make_public(const Path& /*path*/) {}

  [[nodiscard]] StorageResult<Bytes> read_file(const Path& path);
  // After a power loss the file holds either its old contents or `bytes`; after a successful return, `bytes`.
  [[nodiscard]] StorageResult<> replace_file(const Path& path, ByteView bytes);
};

// The operating system's files.
FileSystem& get_posix_file_system();

}  // namespace tuvalo::storage
