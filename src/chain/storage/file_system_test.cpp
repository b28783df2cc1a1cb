#include <gmock/gmock.h>

#include "storage/format.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::storage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class FileSystemTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override { require_value(file_system.create_directory(directory)); }

  TemporaryDirectory temporary;
  MemoryFileSystem memory;
  FileSystem& file_system = GetParam() ? get_posix_file_system() : memory;
  const Path directory = temporary.get_path() / "nested" / "data";
};
INSTANTIATE_TEST_SUITE_P(Implementations, FileSystemTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Posix" : "Memory"; });

TEST_P(FileSystemTest, ReadsGapsAsZerosAndReportsShortFiles) {
  EXPECT_TRUE(has_error(file_system.open_file(directory / "a", OpenMode::existing), ErrorKind::missing));
  const FilePtr file = require_value(file_system.open_file(directory / "a", OpenMode::create));
  require_value(file->write(2, Bytes{7}));
  EXPECT_THAT(require_value(file_system.read_file(directory / "a")), ElementsAre(0, 0, 7));
  Bytes output(4);
  EXPECT_TRUE(has_error(file->read(0, output), ErrorKind::damaged));
}

TEST_P(FileSystemTest, ReplacesListsAndRemovesFiles) {
  require_value(file_system.replace_file(directory / "b", Bytes{1, 2}));
  require_value(file_system.replace_file(directory / "a", Bytes{3}));
  require_value(file_system.replace_file(directory / "b", Bytes{4}));
  require_value(file_system.create_directory(directory / "subdirectory"));
  EXPECT_THAT(require_value(file_system.read_file(directory / "b")), ElementsAre(4));
  EXPECT_THAT(require_value(file_system.list_directory(directory)), ElementsAre("a", "b"));
  require_value(file_system.remove_file(directory / "a"));
  require_value(file_system.remove_file(directory / "a"));
  EXPECT_THAT(require_value(file_system.list_directory(directory)), ElementsAre("b"));
}

TEST_P(FileSystemTest, RefusesASecondLockByName) {
  auto lock = require_value(file_system.lock_directory(directory));
  const auto second = file_system.lock_directory(directory);
  ASSERT_FALSE(second);
  EXPECT_THAT(second.error().message, HasSubstr(directory.string() + " is in use"));
  lock.reset();
  EXPECT_TRUE(file_system.lock_directory(directory));
}

TEST(PosixFileSystem, CreatesPrivateFilesAndNamesFailures) {
  const TemporaryDirectory temporary;
  const Path path = temporary.get_path() / "file";
  require_value(get_posix_file_system().replace_file(path, Bytes{1}));
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
  const auto result = get_posix_file_system().create_directory(path / "child");
  ASSERT_TRUE(has_error(result, ErrorKind::fatal));
  EXPECT_THAT(result.error().message, HasSubstr(path.string()));
}

TEST(MemoryFileSystem, PowerLossKeepsSyncedDataAndTearsTheRest) {
  std::set<Bytes> outcomes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    MemoryFileSystem disk;
    require_value(disk.replace_file("/file", Bytes(1024, 1)));
    const FilePtr file = require_value(disk.open_file("/file", OpenMode::existing));
    require_value(file->write(512, Bytes(2048, 2)));
    disk.lose_power(seed);
    const Bytes contents = require_value(disk.read_file("/file"));
    ASSERT_GE(contents.size(), 1024);
    EXPECT_EQ(std::count(contents.begin(), contents.begin() + 512, 1), 512);
    EXPECT_FALSE(file->write(0, Bytes{1}));
    outcomes.insert(contents);
  }
  EXPECT_GT(outcomes.size(), 4);
}

TEST(MemoryFileSystem, InterruptedReplacementLeavesOldOrNewContents) {
  std::set<Bytes> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    MemoryFileSystem disk;
    require_value(disk.replace_file("/file", Bytes(2000, 1)));
    disk.fail_syncs_after(seed % 2);
    EXPECT_TRUE(has_error(disk.replace_file("/file", Bytes(3000, 2)), ErrorKind::fatal));
    disk.lose_power(seed);
    outcomes.insert(require_value(disk.read_file("/file")));
  }
  EXPECT_THAT(outcomes, ElementsAre(Bytes(2000, 1), Bytes(3000, 2)));
}

TEST(MemoryFileSystem, CopyIsIndependent) {
  MemoryFileSystem disk;
  require_value(disk.replace_file("/file", Bytes{1}));
  const auto copy = disk.copy_disk();
  EXPECT_EQ(disk.flip_random_bit(1), Path("/file"));
  EXPECT_NE(require_value(disk.read_file("/file")), Bytes{1});
  EXPECT_EQ(require_value(copy->read_file("/file")), Bytes{1});
}

TEST(Frame, SeparatesANewerVersionFromDamage) {
  Bytes frame = make_frame(FrameType::epoch_secret, Bytes{1, 2, 3});
  EXPECT_TRUE(open_frame(FrameType::epoch_secret, frame, "file"));
  EXPECT_TRUE(has_error(open_frame(FrameType::snapshot_chunk, frame, "file"), ErrorKind::damaged));
  frame[6] = 2;
  EXPECT_TRUE(has_error(open_frame(FrameType::epoch_secret, frame, "file"), ErrorKind::damaged));
  frame.resize(frame.size() - 8);
  Encoder(frame).write(compute_checksum(frame));
  const auto result = open_frame(FrameType::epoch_secret, frame, "file");
  ASSERT_TRUE(has_error(result, ErrorKind::fatal));
  EXPECT_THAT(result.error().message, HasSubstr("format version 2"));
}

}  // namespace
}  // namespace tuvalo::storage
