#include "storage/snapshot_store.hpp"

#include <gmock/gmock.h>

#include "storage/storage_testing.hpp"

namespace tuvalo::storage {
namespace {

using protocol::Height;
using testing::ElementsAre;
using testing::IsEmpty;

std::unique_ptr<SnapshotStore> open_store(FileSystem& disk) {
  return require_value(SnapshotStore::open(disk, "/snapshots", make_test_key()));
}

StorageResult<> put_snapshot(SnapshotStore& store, uint64_t height) {
  for (const uint8_t index : {1, 0}) TUVALO_TRY(store.put_chunk(Height(height), index, Bytes(900, index)));
  return store.commit(Height(height), 2, encode(height));
}

TEST(SnapshotStore, ResumesAPartialDownload) {
  MemoryFileSystem disk;
  require_value(open_store(disk)->put_chunk(Height(10), 1, Bytes(64, 7)));
  disk.lose_power(1);
  const auto store = open_store(disk);
  EXPECT_THAT(store->get_chunk_indexes(Height(10)), ElementsAre(1));
  EXPECT_TRUE(has_error(store->commit(Height(10), 2, {}), ErrorKind::missing));
  EXPECT_THAT(store->get_complete_heights(), IsEmpty());
  require_value(store->put_chunk(Height(10), 0, Bytes(64, 7)));
  require_value(store->commit(Height(10), 2, Bytes{9}));
  EXPECT_EQ(require_value(store->get_manifest(Height(10))), Bytes{9});
  EXPECT_EQ(require_value(store->get_chunk(Height(10), 1)), Bytes(64, 7));
  for (const Path& path : disk.get_paths()) {
    const Bytes contents = require_value(disk.read_file(path));
    EXPECT_TRUE(std::ranges::search_n(contents, 16, 7).empty());
  }
}

TEST(SnapshotStore, KeepsTwoCompleteAndEvictsAbandonedOnes) {
  MemoryFileSystem disk;
  const auto store = open_store(disk);
  for (const uint64_t height : {900, 800, 5}) require_value(store->put_chunk(Height(height), 0, {}));
  EXPECT_THAT(store->get_chunk_indexes(Height(900)), IsEmpty());
  for (const uint64_t height : {10, 20, 30}) require_value(put_snapshot(*store, height));
  EXPECT_THAT(open_store(disk)->get_complete_heights(), ElementsAre(Height(30), Height(20)));
  EXPECT_TRUE(has_error(store->get_chunk(Height(10), 0), ErrorKind::missing));
  EXPECT_EQ(disk.get_paths().size(), 6);
}

TEST(SnapshotStore, PowerLossAtAnySyncLeavesOnlyReadableCompleteSnapshots) {
  for (uint64_t seed = 0; seed < 90; ++seed) {
    MemoryFileSystem disk;
    auto store = open_store(disk);
    for (const uint64_t height : {10, 20}) require_value(put_snapshot(*store, height));
    disk.fail_syncs_after(seed % 9);
    const bool is_committed = put_snapshot(*store, 30).has_value();
    disk.fail_syncs_after(std::nullopt);
    disk.lose_power(seed);
    store = open_store(disk);
    const std::vector<Height> heights = store->get_complete_heights();
    ASSERT_EQ(heights.size(), 2);
    EXPECT_GE(heights[0], Height(is_committed ? 30 : 20));
    for (const Height height : heights) {
      for (const uint8_t index : {0, 1}) EXPECT_EQ(require_value(store->get_chunk(height, index)), Bytes(900, index));
    }
  }
}

TEST(SnapshotStore, ReportsADamagedChunkUntilItIsReplaced) {
  MemoryFileSystem disk;
  const auto store = open_store(disk);
  require_value(put_snapshot(*store, 10));
  disk.flip_random_bit(1, "/snapshots/000000000010-000000000001");
  EXPECT_TRUE(has_error(store->get_chunk(Height(10), 1), ErrorKind::damaged));
  require_value(store->put_chunk(Height(10), 1, Bytes{1}));
  EXPECT_EQ(require_value(store->get_chunk(Height(10), 1)), Bytes{1});
}

}  // namespace
}  // namespace tuvalo::storage
