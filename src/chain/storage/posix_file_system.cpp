#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>

#include "storage/file_system.hpp"

namespace tuvalo::storage {
namespace {

tl::unexpected<StorageError> make_system_error(std::string_view action, const Path& path, int code = errno,
                                               ErrorKind kind = ErrorKind::fatal) {
  return make_storage_error(kind, "cannot {} {}: {}", action, path.string(), std::system_category().message(code));
}

// Disks report an unreadable sector as EIO, and ext4 and XFS a damaged inode or extent tree as EUCLEAN or EBADMSG.
ErrorKind get_read_error_kind(int code) {
  if (code == ENOENT) return ErrorKind::missing;
  return code == EIO || code == EUCLEAN || code == EBADMSG ? ErrorKind::damaged : ErrorKind::fatal;
}

class PosixFile final : public File, public DirectoryLock {
 public:
  static StorageResult<std::unique_ptr<PosixFile>> open(const Path& path, int flags) {
    const int descriptor = TEMP_FAILURE_RETRY(::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (descriptor >= 0) return std::make_unique<PosixFile>(descriptor, path);
    const bool is_for_writing = (flags & (O_CREAT | O_DIRECTORY)) != 0;
    return make_system_error("open", path, errno, is_for_writing ? ErrorKind::fatal : get_read_error_kind(errno));
  }

  PosixFile(int descriptor, Path path) : descriptor_(descriptor), path_(std::move(path)) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { ::close(descriptor_); }

  int get_descriptor() const { return descriptor_; }

  StorageResult<> read(uint64_t offset, MutableByteView output) override {
    while (!output.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(::pread(descriptor_, output.data(), output.size(), offset));
      if (count < 0) return make_system_error("read", path_, errno, get_read_error_kind(errno));
      if (count == 0) {
        return make_storage_error(ErrorKind::damaged, "{} is damaged: it ends before offset {}", path_.string(),
                                  offset + output.size());
      }
      output = output.subspan(count);
      offset += count;
    }
    return {};
  }

  StorageResult<> write(uint64_t offset, ByteView bytes) override {
    while (!bytes.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(::pwrite(descriptor_, bytes.data(), bytes.size(), offset));
      if (count < 0) return make_system_error("write", path_);
      bytes = bytes.subspan(count);
      offset += count;
    }
    return {};
  }

  // A failed write-back is reported by the next sync().
  void start_writeback(uint64_t offset, uint64_t size) override {
    ::sync_file_range(descriptor_, offset, size, SYNC_FILE_RANGE_WRITE);
  }

  void drop_cache(uint64_t size) override { ::posix_fadvise(descriptor_, 0, size, POSIX_FADV_DONTNEED); }

  StorageResult<> sync() override {
    // The kernel reports an error to only one of two concurrent syncs.
    const std::lock_guard lock(sync_mutex_);
    if (sync_error_code_ == 0 && TEMP_FAILURE_RETRY(::fdatasync(descriptor_)) != 0) sync_error_code_ = errno;
    if (sync_error_code_ != 0) return make_system_error("sync", path_, sync_error_code_);
    return {};
  }

  StorageResult<uint64_t> get_size() override {
    struct stat status{};
    if (::fstat(descriptor_, &status) != 0) return make_system_error("get the size of", path_);
    return status.st_size;
  }

  bool is_at_path() override {
    struct stat opened{};
    struct stat named{};
    return ::fstat(descriptor_, &opened) == 0 && ::stat(path_.c_str(), &named) == 0 && opened.st_dev == named.st_dev &&
           opened.st_ino == named.st_ino;
  }

 private:
  int descriptor_;
  Path path_;
  std::mutex sync_mutex_;
  int sync_error_code_ = 0;
};

class PosixFileSystem final : public FileSystem {
 public:
  StorageResult<FilePtr> open_file(const Path& path, OpenMode mode) override {
    if (mode == OpenMode::read_only) return FilePtr(TUVALO_TRY(PosixFile::open(path, O_RDONLY)));
    const int flags = O_RDWR | (mode != OpenMode::existing ? O_CREAT : 0) | (mode == OpenMode::truncate ? O_TRUNC : 0);
    return FilePtr(TUVALO_TRY(PosixFile::open(path, flags)));
  }

  StorageResult<> create_directory(const Path& directory) override {
    std::error_code error;
    if (directory.empty() || std::filesystem::is_directory(directory, error)) return {};
    TUVALO_TRY(create_directory(directory.parent_path()));
    if (::mkdir(directory.c_str(), S_IRWXU) != 0) {
      const int code = errno;
      if (!std::filesystem::is_directory(directory, error)) return make_system_error("create", directory, code);
    }
    return sync_directory(directory.parent_path());
  }

  StorageResult<std::vector<std::string>> list_directory(const Path& directory) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error); !error && entry != end(entry);
         entry.increment(error)) {
      std::error_code type_error;
      if (!entry->is_directory(type_error)) names.push_back(entry->path().filename());
    }
    if (error)
      return make_system_error("list", directory, error.value(),
                               error.value() == ENOENT ? ErrorKind::missing : ErrorKind::fatal);
    std::ranges::sort(names);
    return names;
  }

  StorageResult<> sync_directory(const Path& directory) override {
    const auto file = TUVALO_TRY(PosixFile::open(directory.empty() ? "." : directory, O_RDONLY | O_DIRECTORY));
    if (TEMP_FAILURE_RETRY(::fsync(file->get_descriptor())) != 0) return make_system_error("sync", directory);
    return {};
  }

  StorageResult<> rename_file(const Path& from, const Path& to) override {
    if (::rename(from.c_str(), to.c_str()) != 0) return make_system_error("rename", from);
    return {};
  }

  StorageResult<> remove_file(const Path& path) override {
    if (::unlink(path.c_str()) != 0 && errno != ENOENT) return make_system_error("remove", path);
    return {};
  }

  void make_public(const Path& path) override {
    struct stat own{};
    struct stat parent{};
    if (::stat(path.c_str(), &own) != 0) return;
    // Several users share a directory through its group, and each must be able to write to what another has created.
    const bool is_shared = S_ISDIR(own.st_mode) && ::stat((path / "..").c_str(), &parent) == 0 &&
                           parent.st_gid == own.st_gid && (parent.st_mode & (S_IWGRP | S_ISVTX)) == S_IWGRP;
    ::chmod(path.c_str(), own.st_mode | (S_ISDIR(own.st_mode) ? 0755 : 0644) | (is_shared ? S_IWGRP : 0));
  }

  StorageResult<std::unique_ptr<DirectoryLock>> lock_directory(const Path& directory) override {
    TUVALO_TRY(create_directory(directory));
    const Path path = directory / "lock";
    auto file = TUVALO_TRY(PosixFile::open(path, O_RDWR | O_CREAT));
    if (TEMP_FAILURE_RETRY(::flock(file->get_descriptor(), LOCK_EX | LOCK_NB)) != 0) {
      if (errno != EWOULDBLOCK) return make_system_error("lock", path);
      const Bytes holder = read_file(path).value_or(Bytes{});
      return make_storage_error(ErrorKind::fatal, "data directory {} is in use by process {}", directory.string(),
                                std::atoi(std::string(to_text(holder)).c_str()));
    }
    TUVALO_TRY(file->write(0, to_bytes(fmt::format("{:<10}\n", ::getpid()))));
    return std::unique_ptr<DirectoryLock>(std::move(file));
  }
};

}  // namespace

FileSystem& get_posix_file_system() {
  static PosixFileSystem file_system;
  return file_system;
}

}  // namespace tuvalo::storage
