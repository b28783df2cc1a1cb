// An observer whose upstreams fail, or whose files are damaged.
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "observer/observer_testing.hpp"
#include "storage/damage_testing.hpp"

namespace tuvalo::observer {
namespace {

namespace fs = std::filesystem;
using api::connect_directly;
using protocol::Epoch;
using protocol::Height;

class RepairTest : public testing::Test {
 protected:
  RepairTest() { add_blocks(10); }

  void add_blocks(int block_count) {
    for (; block_count > 0; --block_count) chain.add_block({.bodies = {chain.make_body(2)}});
  }

  // It answers 503 while `is_holder_down`.
  api::ApiClient connect_holder() {
    return connect_directly(chain.api, "http://holder", [this](const auto&, net::HttpResponse& response) {
      if (is_holder_down) response.status = 503;
    });
  }

  void expect_same_reply(const TestObserver& observer, const std::string& target) const {
    const net::HttpRequest request = api::make_request("GET", target);
    EXPECT_TRUE(observer.api->answer_request(request).body == chain.api.answer_request(request).body) << target;
  }

  void expect_complete(const TestObserver& observer) const {
    expect_same_reply(observer, "/v1/raw/results?from=1&count=1000");
    expect_same_reply(observer, "/v1/raw/blocks?from=1&count=1000");
    expect_same_reply(observer, "/v1/raw/epochs?from=1&count=1000");
    for (Height height(1); height <= chain.get_height(); ++height)
      expect_same_reply(observer, fmt::format("/v1/raw/witnesses?batches={}.0.1", height));
    const auto found = connect_directly(*observer.api).look_up_buckets({chain.get_height(), {{Epoch(1)}}});
    EXPECT_EQ(found.value_or(api::LookupReply()).size(), chain.get_height().value - 1);
    for (bool has_more = true; has_more;) has_more = observer.archive->extend_indexes().value_or(false);
    for (Height height(2); height <= chain.get_height(); ++height)
      EXPECT_TRUE(observer.archive->find_address(require_value(chain.results->get_outputs(height)).outputs[0].address));
  }

  api::ServedChain chain;
  bool is_holder_down = true;
};

TEST_F(RepairTest, WitnessesComeFromAHolderThatReturns) {
  using Lists = std::vector<std::vector<crypto::SealedWitness>>;
  const auto withhold = api::make_filter<Lists>("/v1/raw/witnesses", [](Lists& lists) { lists.clear(); });
  TestObserver observer(chain.genesis, {connect_directly(chain.api, "http://first", withhold), connect_holder()});
  observer.poll_upstream();
  ASSERT_EQ(observer.get_height(), chain.get_height());
  is_holder_down = false;
  observer.poll_upstream(1);
  expect_complete(observer);
  EXPECT_EQ(observer.follower->get_counters().missing_witness_count, 0);
}

TEST_F(RepairTest, BodiesComeFromAHolderThatReturnsAfterARestart) {
  TestObserver without_bodies(chain, {.max_body_bytes = 0});
  without_bodies.poll_upstream();
  TestObserver observer(chain.genesis, {connect_directly(*without_bodies.api), connect_holder()});
  observer.poll_upstream(1);
  ASSERT_EQ(observer.get_height(), chain.get_height());
  EXPECT_GT(observer.follower->get_counters().upstream_error_count, 0);
  observer.restart();
  observer.poll_upstream();
  is_holder_down = false;
  observer.poll_upstream(1);
  expect_complete(observer);
}

TEST_F(RepairTest, VerifyingObserverStoresNoHeightWithoutItsBodies) {
  TestObserver without_bodies(chain, {.max_body_bytes = 0});
  without_bodies.poll_upstream();
  TestObserver observer(chain.genesis, {connect_directly(*without_bodies.api), connect_holder()},
                        {.verifies_proofs = true});
  observer.poll_upstream();
  EXPECT_EQ(observer.get_height(), Height(1));
  is_holder_down = false;
  observer.poll_upstream();
  EXPECT_EQ(observer.follower->get_counters().verified_proof_count, 20);
}

TEST_F(RepairTest, RepairedBlockRecordsGetTheirBodiesAtOnce) {
  TestObserver observer(chain);
  observer.poll_upstream(1);
  fs::remove(observer.config.data_directory / "results/blocks/000000000000.heights");
  observer.poll_upstream(3);
  expect_complete(observer);
}

TEST_F(RepairTest, PrunedBodiesAreNotFetchedAgain) {
  TestObserver observer(chain, {.max_body_bytes = 32'000});
  for (int count = 0; count < 40; ++count) {
    add_blocks(1);
    observer.poll_upstream(1);
  }
  ASSERT_TRUE(require_value(connect_directly(*observer.api).get_full_blocks(Height(2), 1)).empty());
  const uint64_t written_bytes = observer.archive->get_log().get_written_bytes();
  observer.poll_upstream(30);
  EXPECT_EQ(observer.archive->get_log().get_written_bytes(), written_bytes);
}

TEST_F(RepairTest, OldBodiesDoNotEvictTheNewest) {
  add_blocks(60);
  TestObserver observer(chain, {.max_body_bytes = 0});
  observer.poll_upstream();
  observer.config.max_body_bytes = 32'000;
  observer.restart();
  observer.poll_upstream(30);
  expect_same_reply(observer, fmt::format("/v1/raw/blocks?from={}", chain.get_height()));
  EXPECT_LT(observer.archive->get_log().get_written_bytes(), observer.config.max_body_bytes);
}

TEST_F(RepairTest, RestartWithNoUpstreamIsNotCatchingUp) {
  is_holder_down = false;
  TestObserver observer(chain.genesis, {connect_holder()});
  observer.poll_upstream();
  is_holder_down = true;
  observer.restart();
  observer.poll_upstream();
  EXPECT_TRUE(observer.follower->get_counters().is_caught_up);
}

// RocksDB then opens without its newest table, and applies the log that follows that table.
TEST_F(RepairTest, IndexWithATruncatedManifestIsRebuilt) {
  TestObserver observer(chain);
  for (int count = 0; count < 3; ++count) {
    observer.restart();
    add_blocks(3);
    observer.poll_upstream();
    require_value(observer.archive->extend_indexes());
  }
  observer.restart([&] {
    for (const fs::path& path : fs::recursive_directory_iterator(observer.config.data_directory / "index")) {
      if (path.filename().string().starts_with("MANIFEST")) fs::resize_file(path, fs::file_size(path) - 60);
    }
  });
  observer.poll_upstream();
  expect_complete(observer);
}

TEST_F(RepairTest, EachKindOfDamageToEachFileIsRepairedOrNamed) {
  TestObserver observer(chain);
  const fs::path data = observer.config.data_directory;
  const storage::TemporaryDirectory older;
  const storage::TemporaryDirectory intact;
  for (const storage::TemporaryDirectory* copy : {&older, &intact}) {
    add_blocks(2);
    observer.poll_upstream();
    require_value(observer.archive->extend_indexes());
    observer.restart([&] { fs::copy(data, copy->get_path(), fs::copy_options::recursive); });
  }
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(intact.get_path())) {
    const fs::path name = fs::relative(entry, intact.get_path());
    if (entry.is_directory() || entry.file_size() == 0 || name.filename().string().starts_with("LOG") ||
        name.filename().string().starts_with("OPTIONS"))
      continue;
    storage::FileSystem& files = storage::get_posix_file_system();
    for (const storage::Damage damage : storage::all_damage_kinds) {
      SCOPED_TRACE(fmt::format("{} is {}", name.string(), get_name(damage)));
      observer.restart([&] {
        fs::remove_all(data);
        fs::copy(intact.get_path(), data, fs::copy_options::recursive);
        storage::damage_file(files, data / name, damage, files.read_file(older.get_path() / name).value_or(Bytes()));
        if (const auto archive = Archive::open(observer.config, chain.chain_id); !archive) {
          EXPECT_THAT(archive.error().message, testing::HasSubstr((data / name).parent_path().string()));
          fs::remove_all(data / "index");
        }
      });
      observer.poll_upstream(13);
      expect_complete(observer);
    }
  }
}

TEST_F(RepairTest, AFileThatARunningObserverLosesIsReportedAndRepaired) {
  is_holder_down = false;
  TestObserver observer(chain.genesis, {connect_holder()});
  const auto run_chain = [&](int block_count) {
    for (; block_count > 0; --block_count) {
      add_blocks(1);
      observer.poll_upstream(1);
    }
  };
  run_chain(3);
  for (const std::string name : {"results/outputs/000000000000.heights", "index/history"}) {
    for (const bool is_removed : {false, true}) {
      SCOPED_TRACE(fmt::format("{}, is_removed {}", name, is_removed));
      const fs::path path = observer.config.data_directory / name;
      is_removed ? void(fs::remove(path)) : fs::resize_file(path, 64);
      require_value(observer.archive->probe_files());
      EXPECT_EQ(observer.archive->has_damaged_index(), name == "index/history");
      EXPECT_EQ(observer.archive->get_history_start_height(),
                name == "index/history" ? Height(1) : chain.get_height() + 1);
      run_chain(3);
      EXPECT_FALSE(observer.archive->has_damaged_index());
      EXPECT_EQ(observer.archive->get_history_start_height(), Height(1));
      expect_complete(observer);
    }
  }
}

TEST_F(RepairTest, ALostTableOfTheIndexIsReported) {
  TestObserver observer(chain);
  observer.poll_upstream();
  observer.restart();
  observer.poll_upstream();
  ASSERT_FALSE(observer.archive->has_damaged_index());
  for (const fs::path& path : fs::directory_iterator(observer.config.data_directory / "index/tags")) {
    if (path.extension() == ".sst") fs::remove(path);
  }
  observer.poll_upstream(1);
  EXPECT_TRUE(observer.archive->has_damaged_index());
}

void fail_index_write(const storage::Path& directory) {
  auto index = require_value(TagIndex::open(directory));
  std::signal(SIGXFSZ, SIG_IGN);
  const rlimit limit{1, 1};
  setrlimit(RLIMIT_FSIZE, &limit);
  const bool is_added = index->add_outputs({}, std::vector<crypto::StealthOutput>(100'000)).has_value();
  const bool is_committed = index->commit({}, {}).has_value();
  index.reset();
  fs::remove_all(directory);
  std::_Exit(is_added || is_committed ? 1 : 0);
}

TEST(TagIndexDeathTest, FailedWriteDoesNotAbort) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(fail_index_write(storage::TemporaryDirectory().get_path()), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tuvalo::observer
