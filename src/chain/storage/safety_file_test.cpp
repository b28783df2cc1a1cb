#include "storage/safety_file.hpp"

#include <gmock/gmock.h>

#include <random>

#include "storage/damage_testing.hpp"

namespace tuvalo::storage {
namespace {

constexpr const char* path = "/data/safety";

TEST(SafetyFile, SeparatesMissingFromDamaged) {
  MemoryFileSystem disk;
  EXPECT_TRUE(has_error(SafetyFile::open(disk, path), ErrorKind::missing));
  require_value(SafetyFile::create(disk, path, Bytes{1}));
  EXPECT_EQ(require_value(SafetyFile::open(disk, path)).get_record(), Bytes{1});
  for (const size_t size : {size_t{0}, disk.get_used_bytes()}) {
    require_value(disk.replace_file(path, Bytes(size)));
    EXPECT_TRUE(has_error(SafetyFile::open(disk, path), ErrorKind::damaged));
  }
}

TEST(SafetyFile, TheNextWriteRestoresAFileThatWasLostWhileOpen) {
  MemoryFileSystem disk;
  SafetyFile file = require_value(SafetyFile::create(disk, path, {}));
  const Bytes older_contents = require_value(disk.read_file(path));
  for (const Damage damage : all_damage_kinds) {
    damage_file(disk, path, damage, older_contents);
    const Bytes record{static_cast<uint8_t>(damage)};
    require_value(file.write(record));
    EXPECT_EQ(require_value(SafetyFile::open(disk, path)).get_record(), record);
  }
}

TEST(SafetyFile, TruncationNeverYieldsAnOlderRecord) {
  MemoryFileSystem disk;
  SafetyFile file = require_value(SafetyFile::create(disk, path, {}));
  for (const uint8_t value : {1, 2}) require_value(file.write(Bytes{value}));
  const Bytes contents = require_value(disk.read_file(path));
  for (size_t size = 0; size < contents.size(); size += 256) {
    require_value(disk.replace_file(path, ByteView(contents).first(size)));
    ASSERT_TRUE(has_error(SafetyFile::open(disk, path), ErrorKind::damaged)) << size;
  }
}

TEST(SafetyFile, GrowsOnceAndThenWritesWithOneSync) {
  MemoryFileSystem disk;
  SafetyFile file = require_value(SafetyFile::create(disk, path, {}));
  require_value(file.write(Bytes(SafetyFile::max_record_bytes)));
  disk.set_capacity_bytes(disk.get_used_bytes());
  EXPECT_TRUE(has_error(file.write(Bytes(SafetyFile::max_record_bytes + 1)), ErrorKind::fatal));
  for (const uint8_t value : {1, 2}) {
    disk.fail_syncs_after(1);
    require_value(file.write(Bytes(SafetyFile::max_record_bytes, value)));
  }
  disk.fail_syncs_after(std::nullopt);
  disk.lose_power(1);
  EXPECT_EQ(require_value(SafetyFile::open(disk, path)).get_record(), Bytes(SafetyFile::max_record_bytes, 2));
}

TEST(SafetyFile, RepeatedTornWritesLeaveTheOldOrTheNewRecord) {
  std::mt19937_64 random(1);
  MemoryFileSystem disk;
  SafetyFile file = require_value(SafetyFile::create(disk, path, {}));
  size_t old_count = 0;
  for (int step = 0; step < 500; ++step) {
    const Bytes old_record = file.get_record();
    const Bytes new_record(random() % 2 == 0 ? 3000 : random() % 5000, step);
    disk.fail_syncs_after(0);
    ASSERT_TRUE(has_error(file.write(new_record), ErrorKind::fatal));
    disk.fail_syncs_after(std::nullopt);
    disk.lose_power(random());
    file = require_value(SafetyFile::open(disk, path));
    ASSERT_THAT(file.get_record(), testing::AnyOf(old_record, new_record));
    old_count += file.get_record() == old_record;
  }
  EXPECT_THAT(old_count, testing::AllOf(testing::Gt(50), testing::Lt(450)));
}

TEST(SafetyFile, DamageNeverYieldsAnOlderRecord) {
  MemoryFileSystem disk;
  SafetyFile file = require_value(SafetyFile::create(disk, path, {}));
  require_value(file.write(Bytes(1500, 1)));
  require_value(file.write(Bytes(1500, 2)));
  size_t damaged_count = 0;
  for (uint64_t offset = 0; offset < disk.get_used_bytes(); offset += 251) {
    flip_bit(disk, path, offset);
    const auto reopened = SafetyFile::open(disk, path);
    damaged_count += has_error(reopened, ErrorKind::damaged);
    ASSERT_TRUE(has_error(reopened, ErrorKind::damaged) || reopened.value().get_record() == Bytes(1500, 2)) << offset;
    flip_bit(disk, path, offset);
  }
  EXPECT_GE(damaged_count, 8);
}

TEST(SafetyFile, RecordWhoseSyncFailedIsDurableOnceItIsRecovered) {
  MemoryFileSystem disk;
  SafetyFile file = require_value(SafetyFile::create(disk, "/safety", Bytes{1}));
  disk.fail_syncs_after(0);
  ASSERT_FALSE(file.write(Bytes{2}));
  disk.mark_unsynced_sectors_clean();
  disk.fail_syncs_after(std::nullopt);
  ASSERT_EQ(require_value(SafetyFile::open(disk, "/safety")).get_record(), Bytes{2});
  disk.lose_power(1);
  EXPECT_EQ(require_value(SafetyFile::open(disk, "/safety")).get_record(), Bytes{2});
}

}  // namespace
}  // namespace tuvalo::storage
