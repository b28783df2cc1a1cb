#include "storage/height_log.hpp"

#include <gtest/gtest.h>

#include "storage/storage_testing.hpp"

namespace tuvalo::storage {
namespace {

// The file at `corrupt_path` cannot be opened until another replaces it.
class CorruptInodeFileSystem final : public FileSystem {
 public:
  StorageResult<FilePtr> open_file(const Path& path, OpenMode mode) override {
    if (path != corrupt_path) return disk_.open_file(path, mode);
    return make_storage_error(mode == OpenMode::existing ? ErrorKind::damaged : ErrorKind::fatal, "corrupt inode");
  }
  StorageResult<> rename_file(const Path& from, const Path& to) override {
    if (to == corrupt_path) corrupt_path.clear();
    return disk_.rename_file(from, to);
  }
  StorageResult<> create_directory(const Path& directory) override { return disk_.create_directory(directory); }
  StorageResult<std::vector<std::string>> list_directory(const Path& directory) override {
    return disk_.list_directory(directory);
  }
  StorageResult<> sync_directory(const Path& directory) override { return disk_.sync_directory(directory); }
  StorageResult<> remove_file(const Path& path) override { return disk_.remove_file(path); }
  StorageResult<std::unique_ptr<DirectoryLock>> lock_directory(const Path& directory) override {
    return disk_.lock_directory(directory);
  }

  Path corrupt_path;

 private:
  MemoryFileSystem disk_;
};

TEST(HeightLog, AFileThatCannotBeOpenedIsForgottenAndReplaced) {
  CorruptInodeFileSystem file_system;
  HeightLog log(file_system, "/log", 32, {});
  require_value(log.put_record(1, Bytes{1}));
  require_value(log.sync());
  file_system.corrupt_path = log.get_path(1);
  EXPECT_FALSE(require_value(HeightLog::read_heights_per_file(file_system, "/log")));
  EXPECT_FALSE(require_value(log.scan_heights()).contains(1));
  require_value(log.put_record(2, Bytes{2}));
  EXPECT_FALSE(log.get_heights().contains(1));
  EXPECT_EQ(require_value(log.get_record(2)), Bytes{2});
}

}  // namespace
}  // namespace tuvalo::storage
