#include "storage/batch_log.hpp"

#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "storage/log_segment.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::storage {
namespace {

using protocol::Height;
using testing::ElementsAre;

const BatchLogOptions options{"/log", 100'000, 8'000};

RecoveredLog open_log(FileSystem& disk, uint64_t finalized_height) {
  return require_value(BatchLog::open(disk, options, *make_test_block(finalized_height)));
}

bool has_pending_batch(const BatchLog& log, const protocol::BatchPtr& batch) {
  const std::optional<LogLocation> location = log.find_pending_batch(batch->header.hash);
  return location && encode(require_value(log.read_batch(*location))) == encode(batch);
}

// Those of lane 0 that append_height() wrote.
std::vector<uint64_t> get_pending_sequences(const RecoveredLog& recovered, uint64_t last_sequence) {
  std::vector<uint64_t> sequences;
  for (uint64_t sequence = 1; sequence <= last_sequence; ++sequence) {
    if (has_pending_batch(*recovered.log, make_test_batch(0, sequence))) sequences.push_back(sequence);
  }
  return sequences;
}

LogLocation append_height(BatchLog& log, uint64_t height) {
  require_value(log.append_block(*make_test_block(height)));
  return require_value(append_batch(log, make_test_batch(0, height)));
}

TEST(BatchLog, TheNextSyncReplacesASegmentThatWasLostWhileOpen) {
  MemoryFileSystem disk;
  const auto log = open_log(disk, 0).log;
  require_value(disk.remove_file(get_segment_path("/log", append_height(*log, 1).segment)));
  require_value(log->sync());
  for (const uint64_t height : {1, 2}) append_height(*log, height);
  require_value(log->sync());
  EXPECT_THAT(get_pending_sequences(open_log(disk, 0), 2), ElementsAre(1, 2));
}

TEST(BatchLog, RecoversWhatFollowsTheFinalizedBlockAndWritesBodiesOnce) {
  MemoryFileSystem disk;
  auto log = open_log(disk, 0).log;
  std::vector<LogLocation> locations;
  for (uint64_t height = 1; height <= 30; ++height) locations.push_back(append_height(*log, height));
  require_value(append_batch(*log, make_test_batch(0, 29, 3)));
  require_value(log->sync());
  disk.lose_power(1);

  const RecoveredLog recovered = open_log(disk, 27);
  EXPECT_THAT(get_pending_sequences(recovered, 30), ElementsAre(28, 29, 30));
  EXPECT_TRUE(has_pending_batch(*recovered.log, make_test_batch(0, 29, 3)));
  EXPECT_FALSE(recovered.log->find_pending_batch(make_test_block(28)->hash));
  ASSERT_EQ(recovered.blocks.size(), 3);
  EXPECT_EQ(recovered.blocks[0]->hash, make_test_block(28)->hash);
  const uint64_t size_bytes = recovered.log->get_size_bytes();
  EXPECT_EQ(append_height(*recovered.log, 30), locations[29]);
  EXPECT_EQ(recovered.log->get_size_bytes(), size_bytes);
  EXPECT_EQ(require_value(recovered.log->read_batch(locations[0]))->header.hash, make_test_batch(0, 1)->header.hash);
}

TEST(BatchLog, SyncedWitnessesSurvivePowerLossUntilTheirBatchIsFinal) {
  MemoryFileSystem disk;
  const WitnessRecord record{make_test_batch(0, 1)->get_tip(),
                             std::make_shared<protocol::Witnesses>(std::vector<crypto::SealedWitness>(3, {7}))};
  auto log = open_log(disk, 0).log;
  ASSERT_TRUE(log->append_witnesses({&record, 1}));
  ASSERT_TRUE(log->sync());
  disk.lose_power(1);
  log = open_log(disk, 0).log;
  EXPECT_FALSE(log->find_pending_batch(record.batch.digest));
  const LogLocation location = log->find_pending_witnesses(record.batch.digest).value();
  EXPECT_EQ(require_value(log->read_witnesses(location))->hash, record.witnesses->hash);
  log->release(*make_test_block(1));
  EXPECT_FALSE(log->find_pending_witnesses(record.batch.digest));
  EXPECT_TRUE(log->read_witnesses(location));
}

TEST(BatchLog, AppendingManyBatchesEqualsAppendingEach) {
  // They span several segments, and include a pending batch and repeats.
  std::vector<protocol::BatchPtr> batches(60);
  for (size_t index = 0; index < batches.size(); ++index) batches[index] = make_test_batch(0, 1 + index * 2 / 3);
  MemoryFileSystem expected_disk, disk;
  const auto expected_log = open_log(expected_disk, 0).log;
  const auto log = open_log(disk, 0).log;
  append_height(*expected_log, 5);
  append_height(*log, 5);
  std::vector<LogLocation> expected(batches.size());
  std::ranges::transform(batches, expected.begin(),
                         [&](const auto& batch) { return require_value(append_batch(*expected_log, batch)); });

  EXPECT_EQ(require_value(log->append_batches(batches)), expected);
  EXPECT_GT(expected.back().segment, 2);
  for (const Path& path : expected_disk.get_paths()) {
    EXPECT_EQ(require_value(disk.read_file(path)), require_value(expected_disk.read_file(path))) << path;
  }
  for (const protocol::BatchPtr& batch : batches) EXPECT_TRUE(has_pending_batch(*log, batch));
}

TEST(BatchLog, BatchesOfAFailedWriteAreNotPending) {
  MemoryFileSystem disk;
  const auto log = open_log(disk, 0).log;
  const std::array batches{make_test_batch(0, 1), make_test_batch(0, 2)};
  disk.set_capacity_bytes(disk.get_used_bytes());
  EXPECT_TRUE(has_error(log->append_batches(batches), ErrorKind::fatal));
  EXPECT_FALSE(log->find_pending_batch(batches.front()->header.hash));
  disk.set_capacity_bytes(options.max_bytes);
  require_value(append_batch(*log, batches.front()));
  EXPECT_TRUE(has_pending_batch(*log, batches.front()));
}

TEST(BatchLog, PowerLossKeepsEverySyncedPendingRecord) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    std::mt19937_64 random(seed);
    MemoryFileSystem disk;
    uint64_t finalized = 0;
    uint64_t synced = 0;
    for (int restart = 0; restart < 10; ++restart) {
      const RecoveredLog recovered = open_log(disk, finalized);
      for (uint64_t height = finalized + 1; height <= synced; ++height) {
        ASSERT_TRUE(has_pending_batch(*recovered.log, make_test_batch(0, height))) << "seed " << seed;
      }
      for (uint64_t height = synced + 1; random() % 40 != 0; ++height) {
        append_height(*recovered.log, height);
        if (random() % 10 != 0) continue;
        require_value(recovered.log->sync());
        synced = height;
        finalized += random() % (synced - finalized + 1);
        recovered.log->release(*make_test_block(finalized));
        require_value(recovered.log->prune(Height(finalized)));
      }
      disk.lose_power(random());
    }
  }
}

TEST(BatchLog, StaysUnderItsCapAndRecoveryReadsDoNotGrow) {
  MemoryFileSystem disk;
  auto log = open_log(disk, 0).log;
  require_value(append_batch(*log, make_test_batch(5, 1)));
  const LogLocation stalled_location = require_value(append_batch(*log, make_test_batch(5, 1)));
  for (uint64_t height = 1; height <= 1000; ++height) {
    append_height(*log, height);
    log->release(*make_test_block(height));
    require_value(log->prune(Height(height)));
    ASSERT_LE(disk.get_used_bytes(), options.max_bytes);
    ASSERT_EQ(disk.get_used_bytes(), log->get_size_bytes());
  }
  EXPECT_TRUE(log->read_batch(stalled_location));
  const uint64_t read_byte_count = disk.get_read_byte_count();
  const RecoveredLog recovered = open_log(disk, 1000);
  EXPECT_LT(disk.get_read_byte_count() - read_byte_count, 2 * options.segment_bytes);
  EXPECT_TRUE(has_pending_batch(*recovered.log, make_test_batch(5, 1)));
  EXPECT_THAT(get_pending_sequences(recovered, 1000), ElementsAre());
}

TEST(BatchLog, NeverPrunesAboveTheGivenHeightAcrossRestarts) {
  MemoryFileSystem disk;
  auto log = open_log(disk, 0).log;
  std::map<uint64_t, LogLocation> locations;
  for (uint64_t height = 1; height <= 400; ++height) {
    locations[height] = append_height(*log, height);
    log->release(*make_test_block(height));
    if (height % 90 == 0) log = open_log(disk, height).log;
    require_value(log->prune(Height(std::min<uint64_t>(height, 50))));
  }
  EXPECT_TRUE(has_error(log->read_batch(locations[1]), ErrorKind::missing));
  for (uint64_t height = 51; height <= 400; ++height) ASSERT_TRUE(log->read_batch(locations[height])) << height;
}

TEST(BatchLog, SkipsADamagedRecordAndStoresItAgain) {
  MemoryFileSystem disk;
  auto log = open_log(disk, 0).log;
  append_height(*log, 1);
  const LogLocation location = append_height(*log, 2);
  append_height(*log, 3);
  flip_bit(disk, get_segment_path(options.directory, location.segment), location.offset + 100);
  EXPECT_TRUE(has_error(log->read_batch(location), ErrorKind::damaged));
  const RecoveredLog recovered = open_log(disk, 0);
  EXPECT_THAT(get_pending_sequences(recovered, 3), ElementsAre(1, 3));
  EXPECT_EQ(recovered.lost_record_count, 1);
  EXPECT_TRUE(recovered.log->read_batch(append_height(*recovered.log, 2)));
}

TEST(BatchLog, AnyFlippedBitLosesAtMostOneSegment) {
  MemoryFileSystem original;
  const auto log = open_log(original, 0).log;
  for (uint64_t height = 1; height <= 20; ++height) append_height(*log, height);
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const auto disk = original.copy_disk();
    disk->flip_random_bit(seed);
    EXPECT_GE(get_pending_sequences(open_log(*disk, 0), 20).size(), 13);
  }
}

TEST(BatchLog, FullDiskAndFailedSyncAreFatalAndLoseNothingSynced) {
  MemoryFileSystem disk;
  auto log = open_log(disk, 0).log;
  append_height(*log, 1);
  require_value(log->sync());
  append_height(*log, 2);
  disk.set_capacity_bytes(disk.get_used_bytes());
  const auto appended = append_batch(*log, make_test_batch(0, 3));
  ASSERT_TRUE(has_error(appended, ErrorKind::fatal));
  EXPECT_THAT(appended.error().message, testing::HasSubstr("No space left"));
  disk.fail_syncs_after(0);
  EXPECT_TRUE(has_error(log->sync(), ErrorKind::fatal));
  disk.fail_syncs_after(std::nullopt);
  EXPECT_TRUE(has_error(log->sync(), ErrorKind::fatal));
  disk.lose_power(1);
  disk.set_capacity_bytes(UINT64_MAX);
  EXPECT_THAT(get_pending_sequences(open_log(disk, 0), 3), testing::Contains(1));
}

TEST(BatchLog, TwoThreadsAgreeOnLocations) {
  const TemporaryDirectory directory;
  const auto log = require_value(BatchLog::open(get_posix_file_system(), {directory.get_path(), 1 << 30, 20'000},
                                                *make_test_block(0)))
                       .log;
  const auto append_and_read = [&](std::vector<LogLocation>& locations) {
    for (uint64_t height = 1; height <= 200; ++height) {
      locations.push_back(append_height(*log, height));
      EXPECT_TRUE(log->read_batch(locations.back()));
      if (height % 50 == 0) require_value(log->sync());
    }
  };
  std::array<std::vector<LogLocation>, 2> locations;
  std::thread thread(append_and_read, std::ref(locations[0]));
  append_and_read(locations[1]);
  thread.join();
  EXPECT_EQ(locations[0], locations[1]);
}

TEST(BatchLog, RecordWhoseSyncFailedIsDurableOnceItIsRecovered) {
  MemoryFileSystem disk;
  auto log = open_log(disk, 0).log;
  append_height(*log, 1);
  disk.fail_syncs_after(0);
  ASSERT_FALSE(log->sync());
  disk.mark_unsynced_sectors_clean();
  disk.fail_syncs_after(std::nullopt);
  ASSERT_THAT(get_pending_sequences(open_log(disk, 0), 1), ElementsAre(1));
  disk.lose_power(1);
  EXPECT_THAT(get_pending_sequences(open_log(disk, 0), 1), ElementsAre(1));
}

}  // namespace
}  // namespace tuvalo::storage
