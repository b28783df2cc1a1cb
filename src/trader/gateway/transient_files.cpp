#include "gateway/transient_files.hpp"

#include <rocksdb/env.h>

#include <map>
#include <mutex>
#include <utility>

namespace tuvalo::gateway {
namespace {

using rocksdb::Env;
using rocksdb::Slice;
using rocksdb::Status;

struct TransientReader final : rocksdb::RandomAccessFile {
  explicit TransientReader(std::string file_path) : path(std::move(file_path)) {}

  Status Read(uint64_t offset, size_t size, Slice* result, char* buffer) const override {
    std::unique_ptr<RandomAccessFile> file;
    const Status opened = Env::Default()->NewRandomAccessFile(path, &file, {});
    return opened.ok() ? file->Read(offset, size, result, buffer) : opened;
  }

  std::string path;
};

// The descriptor that wrote the data also syncs it, so no write error goes unreported.
class TransientWriter final : public rocksdb::WritableFile {
 public:
  TransientWriter(std::string path, std::unique_ptr<WritableFile> file)
      : path_(std::move(path)), file_(std::move(file)) {}

  using WritableFile::Append;
  Status Append(const Slice& data) override {
    Status status = file_ ? Status::OK() : Env::Default()->ReopenWritableFile(path_, &file_, {});
    if (status.ok()) status = file_->Append(data);
    size_ += data.size();
    return status;
  }
  Status Flush() override { return Status::OK(); }
  Status Sync() override {
    const Status synced = file_ ? file_->Sync() : Status::OK();
    return synced.ok() ? Close() : synced;
  }
  Status Close() override { return file_ ? std::exchange(file_, nullptr)->Close() : Status::OK(); }
  uint64_t GetFileSize() override { return size_; }

 private:
  std::string path_;
  std::unique_ptr<WritableFile> file_;
  uint64_t size_ = 0;
};

struct TransientDirectory final : rocksdb::Directory {
  explicit TransientDirectory(std::string directory_path) : path(std::move(directory_path)) {}

  Status Fsync() override {
    std::unique_ptr<Directory> directory;
    const Status opened = Env::Default()->NewDirectory(path, &directory);
    return opened.ok() ? directory->Fsync() : opened;
  }
  Status Close() override { return Status::OK(); }

  std::string path;
};

class TransientFileEnvironment final : public rocksdb::EnvWrapper {
 public:
  TransientFileEnvironment() : EnvWrapper(Env::Default()) {}

  Status NewRandomAccessFile(const std::string& path, std::unique_ptr<rocksdb::RandomAccessFile>* file,
                             const rocksdb::EnvOptions& /*options*/) override {
    *file = std::make_unique<TransientReader>(path);
    return Status::OK();
  }

  Status NewWritableFile(const std::string& path, std::unique_ptr<rocksdb::WritableFile>* file,
                         const rocksdb::EnvOptions& /*options*/) override {
    std::unique_ptr<rocksdb::WritableFile> created;
    if (Status status = target()->NewWritableFile(path, &created, {}); !status.ok()) return status;
    *file = std::make_unique<TransientWriter>(path, std::move(created));
    return (*file)->Close();
  }

  Status NewDirectory(const std::string& path, std::unique_ptr<rocksdb::Directory>* directory) override {
    *directory = std::make_unique<TransientDirectory>(path);
    return Status::OK();
  }

  Status LockFile(const std::string& path, rocksdb::FileLock** lock) override {
    const std::lock_guard guard(mutex_);
    const auto [entry, is_new] = locks_.try_emplace(path);
    if (!is_new) return Status::IOError("this process has the database open already", path);
    *lock = &entry->second;
    return Status::OK();
  }

  Status UnlockFile(rocksdb::FileLock* lock) override {
    const std::lock_guard guard(mutex_);
    std::erase_if(locks_, [lock](const auto& entry) { return &entry.second == lock; });
    return Status::OK();
  }

 private:
  std::mutex mutex_;
  std::map<std::string, rocksdb::FileLock> locks_;
};

}  // namespace

// It is never destroyed, since a database that had a write error stays open.
Env& get_transient_file_environment() {
  static auto* const environment = new TransientFileEnvironment();
  return *environment;
}

}  // namespace tuvalo::gateway
