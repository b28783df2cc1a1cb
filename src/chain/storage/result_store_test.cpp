#include "storage/result_store.hpp"
#include "storage/damage_testing.hpp"

#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "protocol/note.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::storage {
namespace {

using protocol::Height;

std::unique_ptr<ResultStore> open_store(FileSystem& disk, uint32_t heights_per_file = 8, uint8_t key_byte = 1) {
  return require_value(ResultStore::open(disk, {"/results", make_test_key(key_byte), heights_per_file}));
}

void put_version(ResultStore& store, uint64_t height, uint8_t version) {
  require_value(store.put_outputs(Height(height), Bytes(700 + height % 100, version), {}));
}

TEST(ResultStore, SyncCoversFileThatKilledProcessCreated) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    MemoryFileSystem disk;
    put_version(*open_store(disk), 1, 1);
    const auto store = open_store(disk);
    put_version(*store, 1, 2);
    require_value(store->sync());
    disk.lose_power(seed);
    EXPECT_TRUE(open_store(disk)->get_outputs(Height(1))) << seed;
  }
}

TEST(ResultStore, OpenFilesDoNotGrowWithHistory) {
  const auto count_descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  const TemporaryDirectory directory;
  const auto store = require_value(ResultStore::open(get_posix_file_system(), {directory.get_path(), {}, 1}));
  const auto descriptor_count = count_descriptors();
  for (uint64_t height = 1; height <= 10; ++height) {
    put_version(*store, height, 1);
    require_value(store->get_outputs(Height(height)));
  }
  require_value(store->sync());
  EXPECT_EQ(count_descriptors(), descriptor_count);
}

TEST(ResultStore, StoresEveryPart) {
  MemoryFileSystem disk;
  const auto log = require_value(BatchLog::open(disk, {"/log"}, *make_test_block(0))).log;
  const protocol::FullBlock block{make_test_block(9), {{make_test_batch(0, 9), {{1}}}}};
  const protocol::ResultCertificate certificate{protocol::Hashed(protocol::ResultHeader{.height = Height(9)}), {{3}}};
  const std::vector<crypto::StealthOutput> outputs{{{1}}, {{2}}};
  auto store = open_store(disk);
  const LogLocation location = require_value(append_batch(*log, block.batches[0].batch));
  require_value(store->put_block({block.block, {block.batches[0].verdict}, {location}}));
  require_value(store->put_certificate(certificate));
  require_value(store->put_outputs(Height(9), Bytes{5}, outputs));
  require_value(store->put_epoch_proof({certificate, {protocol::Epoch(2)}}));
  require_value(store->sync());

  store = open_store(disk, 1000);
  EXPECT_EQ(encode(require_value(store->get_full_block(Height(9), *log))), encode(block));
  EXPECT_EQ(encode(require_value(store->get_certificate(Height(9)))), encode(certificate));
  EXPECT_EQ(require_value(store->get_outputs(Height(9))).outputs, outputs);
  EXPECT_EQ(require_value(store->get_epoch_proof(protocol::Epoch(2))).info.epoch, protocol::Epoch(2));
  EXPECT_TRUE(has_error(store->get_block(Height(8)), ErrorKind::missing));
  EXPECT_TRUE(has_error(store->get_updates(Height(9)), ErrorKind::missing));
}

TEST(ResultStore, PowerLossKeepsTheSyncedVersionOrALaterOne) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    MemoryFileSystem disk;
    std::map<uint64_t, uint8_t> synced;
    uint8_t version = 0;
    for (int restart = 0; restart < 6; ++restart) {
      const auto store = open_store(disk);
      for (uint64_t height = 0; height < 30; ++height) {
        const auto stored = store->get_outputs(Height(height));
        if (has_error(stored, ErrorKind::missing) && !synced.contains(height)) continue;
        ASSERT_GE(require_value(stored).public_result[0], synced[height]) << "seed " << seed;
        synced[height] = stored->public_result[0];
      }
      disk.fail_syncs_after(random() % 25);
      for (auto written = synced; version < 250 && store->sync(); ++version) {
        synced = written;
        for (int count = 0; count < 3; ++count) {
          const uint64_t height = random() % 30;
          put_version(*store, height, written[height] = version + 1);
          ASSERT_EQ(require_value(store->get_outputs(Height(height))).public_result[0], version + 1);
        }
      }
      disk.fail_syncs_after(std::nullopt);
      disk.lose_power(random());
    }
  }
}

TEST(ResultStore, PutsSyncsAndGetsRunConcurrently) {
  const TemporaryDirectory directory;
  const auto store = require_value(ResultStore::open(get_posix_file_system(), {directory.get_path(), {}, 8}));
  for (uint64_t height = 0; height < 20; ++height) put_version(*store, height, 0);
  const auto read_until_stopped = [&](const std::stop_token& stop) {
    for (std::array<uint8_t, 20> versions{}; !stop.stop_requested();) {
      for (uint64_t height = 0; height < versions.size(); ++height) {
        const uint8_t version = require_value(store->get_outputs(Height(height))).public_result[0];
        ASSERT_GE(version, std::exchange(versions[height], version));
      }
    }
  };
  const std::jthread reader(read_until_stopped);
  const std::jthread writer([&](const std::stop_token& stop) {
    for (uint64_t count = 20; count < 5000 && !stop.stop_requested(); ++count) {
      put_version(*store, count % 20, count / 20);
      put_version(*store, count, 0);
    }
  });
  for (int count = 0; count < 5; ++count) require_value(store->sync());
}

TEST(ResultStore, DamageBecomesAGapThatAPutRepairs) {
  MemoryFileSystem original;
  const auto original_store = open_store(original);
  for (uint64_t height = 0; height < 20; ++height) put_version(*original_store, height, height);
  require_value(original_store->sync());
  size_t damaged_count = 0;
  size_t found_at_open_count = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const auto disk = original.copy_disk();
    disk->flip_random_bit(seed);
    const auto store = open_store(*disk, 64);
    for (uint64_t height = 0; height < 20; ++height) {
      // Opening the store checks the index entry of the last height.
      const bool is_found_at_open = height == 19 && !store->get_heights(ResultPart::outputs).contains(height);
      if (is_found_at_open || has_error(store->get_outputs(Height(height)), ErrorKind::damaged)) {
        ++(is_found_at_open ? found_at_open_count : damaged_count);
        ASSERT_EQ(store->get_heights(ResultPart::outputs).find_next_absent(0), height);
        put_version(*store, height, height);
        require_value(store->sync());
      }
      ASSERT_EQ(require_value(store->get_outputs(Height(height))).public_result, Bytes(700 + height, height));
    }
  }
  EXPECT_GT(damaged_count, 100);
  // That entry is a small part of the disk, so damage elsewhere must not remove the last height.
  EXPECT_LE(found_at_open_count, 2);
}

TEST(ResultStore, StartUpAndLookupReadsDoNotGrowWithHistory) {
  const auto count_read_bytes = [](uint64_t height_count) {
    MemoryFileSystem disk;
    const auto store = open_store(disk);
    for (uint64_t height = height_count; height > 0; --height) put_version(*store, height, 1);
    require_value(store->sync());
    const uint64_t read_byte_count = disk.get_read_byte_count();
    require_value(open_store(disk)->get_outputs(Height(5)));
    return disk.get_read_byte_count() - read_byte_count;
  };
  EXPECT_EQ(count_read_bytes(10), count_read_bytes(2000));
}

TEST(ResultStore, ReadsOneUpdateWithItsPathAndLittleElse) {
  MemoryFileSystem disk;
  const auto store = open_store(disk);
  const std::vector<StoredUpdate> updates = make_test_updates(1, 100, 20'000);
  std::vector<crypto::Hash> leaves(updates.size());
  std::ranges::transform(updates, leaves.begin(), &StoredUpdate::leaf);
  require_value(store->put_updates(Height(1), updates));
  require_value(store->put_updates(Height(2), {}));
  EXPECT_EQ(require_value(store->get_updates(Height(1))), updates);
  for (const StoredUpdate& update : updates) {
    const uint64_t read_byte_count = disk.get_read_byte_count();
    const auto found = require_value(store->get_update(Height(1), update.account_id)).value();
    EXPECT_EQ(found.update, update.update);
    EXPECT_EQ(crypto::compute_root_from_path(update.leaf, found.path), crypto::compute_merkle_root(leaves));
    EXPECT_LT(disk.get_read_byte_count() - read_byte_count, disk.get_used_bytes() / 10);
  }
  EXPECT_FALSE(require_value(store->get_update(Height(2), updates[0].account_id)));
}

TEST(ResultStore, ReadsTheDirectoryOfUpdatesOncePerHeight) {
  MemoryFileSystem disk;
  const auto store = open_store(disk);
  const std::vector<StoredUpdate> updates = make_test_updates(1, 10'000, 10);
  require_value(store->put_updates(Height(1), updates));
  require_value(store->get_update(Height(1), updates.back().account_id));
  const uint64_t read_byte_count = disk.get_read_byte_count();
  EXPECT_EQ(require_value(store->get_update(Height(1), updates[0].account_id)).value().update, updates[0].update);
  EXPECT_LT(disk.get_read_byte_count() - read_byte_count, 40'000) << "the directory has 520,000 bytes";
}

TEST(ResultStore, UpdatesAreEncryptedAndAWrongKeyIsNamed) {
  MemoryFileSystem disk;
  const auto store = open_store(disk);
  const std::vector<StoredUpdate> updates = make_test_updates(1, 1);
  require_value(store->put_updates(Height(1), updates));
  require_value(store->sync());
  const Path path = "/results/updates/000000000000.heights";
  const Bytes contents = require_value(disk.read_file(path));
  EXPECT_TRUE(std::ranges::search(contents, updates[0].account_id).empty());
  EXPECT_TRUE(std::ranges::search(contents, updates[0].update).empty());

  const auto wrong = open_store(disk, 8, 2)->get_updates(Height(1));
  ASSERT_TRUE(has_error(wrong, ErrorKind::fatal));
  EXPECT_THAT(wrong.error().message, testing::HasSubstr("another storage key"));
  for (uint64_t offset = 9 * 32; offset < contents.size(); ++offset) {
    const auto damaged = disk.copy_disk();
    flip_bit(*damaged, path, offset);
    ASSERT_TRUE(has_error(open_store(*damaged)->get_updates(Height(1)), ErrorKind::damaged)) << offset;
  }
}

TEST(ResultStore, ReadsEachOutputWithItsPath) {
  MemoryFileSystem disk;
  const auto store = open_store(disk);
  std::vector<crypto::StealthOutput> outputs;
  std::vector<crypto::Hash> leaves;
  for (uint32_t count = 1; count <= 100; ++count) {
    leaves.push_back(
        protocol::compute_output_leaf(outputs.emplace_back(crypto::StealthTag{static_cast<uint8_t>(count)})));
    const crypto::MerkleTree tree(leaves);
    const protocol::ResultHeader header{.height = Height(count), .output_count = count, .output_root = tree.get_root()};
    require_value(store->put_outputs(header.height, Bytes(count), outputs));
    require_value(store->put_output_paths(header.height, tree));
    for (uint32_t index = 0; index < count; ++index) {
      const OutputWithPath found = require_value(store->get_output(header, index));
      ASSERT_EQ(found.output, outputs[index]);
      ASSERT_EQ(found.path, tree.get_path(index));
    }
  }
}

TEST(ResultStore, PrunesUpdatesByWholeFiles) {
  MemoryFileSystem disk;
  const auto store = open_store(disk);
  for (uint64_t height = 1; height < 40; ++height) require_value(store->put_updates(Height(height), {}));
  require_value(store->prune_updates({.first_useful_height = Height(20)}));
  require_value(store->sync());
  EXPECT_EQ(open_store(disk)->get_heights(ResultPart::updates).get_first(), 16);
  EXPECT_TRUE(has_error(store->get_updates(Height(15)), ErrorKind::missing));
  EXPECT_EQ(require_value(disk.list_directory("/results/updates")).size(), 3);
}

TEST(ResultStore, KeepsTheNewestUpdatesThatFitTheBudget) {
  MemoryFileSystem disk;
  auto store = open_store(disk);
  for (uint64_t height = 1; height < 80; ++height)
    require_value(store->put_updates(Height(height), make_test_updates(1, 2, 50)));
  require_value(store->sync());
  const uint64_t file_bytes = require_value(disk.read_file("/results/updates/000000000008.heights")).size();
  require_value(store->prune_updates({.max_bytes = 10 * file_bytes}));
  EXPECT_EQ(store->get_first_update_height(), Height(1));
  require_value(store->prune_updates({.max_bytes = 5 * file_bytes - 1}));
  EXPECT_EQ(store->get_heights(ResultPart::updates).get_first(), 48);
  require_value(store->prune_updates({.max_bytes = 0, .first_required_height = Height(70)}));
  EXPECT_EQ(require_value(disk.list_directory("/results/updates")).size(), 2);
  require_value(store->sync());
  EXPECT_EQ(open_store(disk)->get_first_update_height(), Height(64));
  // Release 0.5.0 did not write this file.
  require_value(disk.remove_file("/results/first-update-height"));
  EXPECT_EQ(open_store(disk)->get_first_update_height(), Height(64));
}

bool accept_certificate(const protocol::ResultCertificate& /*certificate*/) { return true; }

class LiveStoreTest : public testing::TestWithParam<Damage> {
 protected:
  void add_blocks(uint64_t count) {
    for (; count > 0; --count) require_value(store->put_block({make_test_block(++last_height)}));
  }

  // The store must list exactly the heights that a new process can read.
  void expect_true_heights() {
    const RangeSet heights = store->get_heights(ResultPart::block);
    EXPECT_LE(heights.find_next_absent(1), last_height);
    require_value(store->sync());
    const auto reopened = open_store(disk);
    for (uint64_t height = 1; height <= last_height; ++height)
      EXPECT_EQ(reopened->get_block(Height(height)).has_value(), heights.contains(height)) << height;
  }

  MemoryFileSystem disk;
  std::unique_ptr<ResultStore> store = open_store(disk);
  uint64_t last_height = 0;
};

TEST_P(LiveStoreTest, AnOldFileIsProbedAgainWhileBlocksArrive) {
  const Path path = "/results/blocks/000000000008.heights";
  add_blocks(12);
  const Bytes older_contents = require_value(disk.read_file(path));
  add_blocks(8 * 40);
  const auto run_probes = [&](size_t count) {
    for (; count > 0; --count) {
      add_blocks(1);
      require_value(store->sync());
      require_value(store->probe_files(accept_certificate));
    }
  };
  run_probes(5);
  damage_file(disk, path, GetParam(), older_contents);
  run_probes(3);
  expect_true_heights();
}

TEST_P(LiveStoreTest, TheNextRecordsDoNotHideDamageToTheFileThatIsBeingWritten) {
  const Path path = "/results/blocks/000000000000.heights";
  add_blocks(1);
  const Bytes older_contents = require_value(disk.read_file(path));
  add_blocks(3);
  damage_file(disk, path, GetParam(), older_contents);
  add_blocks(3);
  expect_true_heights();
}

INSTANTIATE_TEST_SUITE_P(ResultStore, LiveStoreTest,
                         testing::Values(Damage::missing, Damage::truncated, Damage::outdated));

TEST(ResultStore, OneProbeForgetsEveryHeightOfALostFile) {
  MemoryFileSystem disk;
  const auto store = require_value(ResultStore::open(disk, {"/results", {}, 16}));
  for (uint64_t height = 1; height < 48; ++height) require_value(store->put_block({make_test_block(height)}));
  require_value(store->sync());
  require_value(disk.remove_file("/results/blocks/000000000016.heights"));
  require_value(store->probe_files(accept_certificate));
  EXPECT_EQ(store->get_heights(ResultPart::block).get_ranges(), (std::map<uint64_t, uint64_t>{{1, 15}, {32, 47}}));
}

}  // namespace
}  // namespace tuvalo::storage
