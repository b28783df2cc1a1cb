#include "storage/record_journal.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "storage/format.hpp"
#include "storage/memory_file_system.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::storage {
namespace {

// The state is the concatenation of the records.
JournalReader make_reader(std::string& state) {
  const auto append = [&state](ByteView bytes) -> Result<> {
    state += to_text(bytes);
    return {};
  };
  return {append, append};
}

struct RecordJournalTest : testing::Test {
  TemporaryDirectory directory;
  std::string state;

  StorageResult<RecordJournal> open() {
    state.clear();
    return RecordJournal::open(get_posix_file_system(), directory.get_path(), make_reader(state));
  }

  void write(std::initializer_list<std::string_view> records) {
    RecordJournal journal = require_value(open());
    for (const std::string_view record : records) journal.append(to_bytes(record));
    ASSERT_TRUE(journal.flush());
  }
};

TEST_F(RecordJournalTest, ReadsFlushedRecordsOfEveryRunInOrder) {
  write({"a", "b"});
  write({"c"});
  const RecordJournal journal = require_value(open());
  EXPECT_EQ(state, "abc");
  EXPECT_FALSE(open()) << "the directory is locked";
}

TEST_F(RecordJournalTest, SkipsATornRecordAndKeepsLaterRuns) {
  write({"a", "b"});
  const Path path = directory.get_path() / "000000000001.records";
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  write({"c"});
  EXPECT_GT(require_value(open()).get_skipped_byte_count(), 0);
  EXPECT_EQ(state, "ac");
}

TEST_F(RecordJournalTest, RefusesDamageOnlyAmongSyncedRecords) {
  const Path path = directory.get_path() / "000000000001.records";
  uint64_t synced_byte_count = 0;
  {
    RecordJournal journal = require_value(open());
    journal.append(to_bytes("a"));
    require_value(journal.flush());
    synced_byte_count = journal.get_flushed_byte_count();
    for (const char* record : {"b", "c"}) journal.append(to_bytes(record));
    require_value(journal.write_sync_marker(synced_byte_count));
  }
  const Bytes original = require_value(get_posix_file_system().read_file(path));
  for (size_t offset = 0; offset < original.size(); ++offset) {
    Bytes damaged = original;
    damaged[offset] ^= 1;
    require_value(get_posix_file_system().replace_file(path, damaged));
    EXPECT_EQ(has_error(open(), ErrorKind::damaged), offset < synced_byte_count) << "offset " << offset;
    EXPECT_TRUE(offset < synced_byte_count || state.starts_with("a")) << "offset " << offset;
  }
}

TEST_F(RecordJournalTest, RefusesDamageBeforeAnotherRecordInAFileWithoutSyncMarkers) {
  const Bytes frame = make_frame(FrameType::journal_record, to_bytes("a"));
  Bytes contents = encode(frame, frame);
  contents[frame.size()] ^= 1;
  require_value(get_posix_file_system().replace_file(directory.get_path() / "000000000001.records", contents));
  EXPECT_TRUE(has_error(open(), ErrorKind::damaged));
}

TEST_F(RecordJournalTest, RefusesAMissingFile) {
  for (const char* name : {"000000000001.checkpoint", "000000000002.records"}) {
    MemoryFileSystem files;
    require_value(require_value(
        require_value(RecordJournal::open(files, "/journal", {})).start_compaction({}, [] { return Bytes(); }))());
    require_value(files.remove_file(Path("/journal") / name));
    JournalReader reader = make_reader(state);
    EXPECT_TRUE(has_error(RecordJournal::open(files, "/journal", reader), ErrorKind::damaged)) << name;
    reader.tolerates_loss = true;
    EXPECT_TRUE(RecordJournal::open(files, "/journal", reader)) << name;
  }
}

TEST_F(RecordJournalTest, CompactionLosesNothingWhetherOrNotItFinishes) {
  for (const bool finishes : {false, true}) {
    RecordJournal journal = require_value(open());
    journal.append(to_bytes("a"));
    std::string copy;
    const auto task =
        require_value(journal.start_compaction(make_reader(copy), [&] { return Bytes(copy.begin(), copy.end()); }));
    journal.append(to_bytes("b"));
    ASSERT_TRUE(journal.flush());
    ASSERT_TRUE(!finishes || task());
  }
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "000000000001.records"));
  ASSERT_TRUE(open());
  EXPECT_EQ(state, "abab");

  std::ofstream(directory.get_path() / "000000000003.checkpoint", std::ios::app) << 'x';
  EXPECT_NE(open().error().message.find("000000000003.checkpoint is damaged"), std::string::npos);
}

TEST_F(RecordJournalTest, ASyncBeforeTheCompactionHasRunSurvivesAPowerLoss) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    MemoryFileSystem files;
    RecordJournal journal = require_value(RecordJournal::open(files, "/journal", {}));
    journal.append(to_bytes("a"));
    require_value(journal.start_compaction({}, {}));
    journal.append(to_bytes("b"));
    ASSERT_TRUE(journal.flush() && journal.make_sync_task()());
    files.lose_power(seed);
    state.clear();
    require_value(RecordJournal::open(files, "/journal", make_reader(state)));
    EXPECT_EQ(state, "ab") << "seed " << seed;
  }
}

}  // namespace
}  // namespace tuvalo::storage
