#include <gmock/gmock.h>
#include <rocksdb/db.h>

#include "observer/observer_testing.hpp"

namespace tuvalo::observer {
namespace {

using testing::HasSubstr;

// Leaves the index as release 0.3.0 wrote it.
void delete_search_keys(const storage::Path& data_directory) {
  std::filesystem::remove_all(data_directory / "index/addresses");
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open({}, data_directory / "index/tags", &opened).ok());
  const std::unique_ptr<rocksdb::DB> database(opened);
  ASSERT_TRUE(database->DeleteRange({}, database->DefaultColumnFamily(), "b", "c").ok());
  ASSERT_TRUE(database->DeleteRange({}, database->DefaultColumnFamily(), "m", "n").ok());
}

TEST(Archive, FindsAddressesAndMarketChangesAlsoInAnIndexOfAnEarlierRelease) {
  api::ServedChain chain;
  const api::PublishedResult result = chain.add_block({.market_changes = {{1, {.name = "SOLUSDC"}}}});
  for (int index = 0; index < 70; ++index) chain.add_block({.ends_epoch = index % 30 == 0});
  TestObserver observer(chain);
  observer.poll_upstream();
  const auto expect_found = [&] {
    for (bool has_more = true; has_more;) has_more = require_value(observer.archive->extend_indexes());
    EXPECT_EQ(observer.archive->find_address(result.outputs[5].address).value(),
              (OutputPosition{result.block->height, 5}));
    EXPECT_THAT(observer.archive->find_address({1}).error().cause, HasSubstr("no output of blocks 1 to 72"));
    const auto results = observer.archive->prove_market_results({}, chain.get_height()).value();
    ASSERT_EQ(results.size(), 1);
    EXPECT_EQ(results[0].public_result, result.public_result);
  };
  expect_found();

  observer.restart([&] { delete_search_keys(observer.config.data_directory); });
  EXPECT_TRUE(require_value(observer.archive->extend_indexes()));
  observer.restart();
  EXPECT_THAT(observer.archive->find_address(result.outputs[5].address).error().cause,
              HasSubstr("still being indexed"));
  expect_found();
}

TEST(Archive, AFirstBlockWithoutOutputsIsNotDamaged) {
  const api::ServedChain chain;
  TestObserver observer(chain);
  observer.poll_upstream();
  ASSERT_EQ(observer.get_height(), protocol::Height(1));
  require_value(observer.archive->get_results().verify_height(protocol::Height(1)));
  EXPECT_EQ(observer.archive->find_damaged_height(), std::nullopt);
}

TEST(Archive, WithoutItsIndexItRefusesAnotherGenesis) {
  api::ServedChain chain;
  chain.add_block();
  TestObserver observer(chain);
  observer.poll_upstream();
  observer.config.genesis = api::ServedChain("other").genesis;
  const auto delete_index = [&] { std::filesystem::remove_all(observer.config.data_directory / "index"); };
  EXPECT_THAT([&] { observer.restart(delete_index); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("another genesis")));
}

TEST(Archive, WithoutItsIndexItStopsAtAnotherBranch) {
  api::ServedChain chain;
  api::ServedChain branch;
  chain.add_block();
  branch.add_block({.dummy_count = 16});
  const api::PublicApi* upstream = &branch.api;
  const auto answer_request = [&](const net::HttpRequest& request, net::HttpResponse& response) {
    response = upstream->answer_request(request);
  };
  TestObserver observer(chain.genesis, {api::connect_directly(chain.api, "http://test", answer_request)});
  observer.poll_upstream();
  observer.restart([&] { std::filesystem::remove_all(observer.config.data_directory / "index"); });
  upstream = &chain.api;
  EXPECT_THAT([&] { observer.poll_upstream(); }, testing::ThrowsMessage<std::runtime_error>(HasSubstr("FORK")));
}

TEST(ObserverDirectoryTest, AValidatorsDirectoryIsRefused) {
  const api::ServedChain chain;
  const storage::TemporaryDirectory directory;
  ObserverConfig config;
  config.genesis = chain.genesis;
  config.data_directory = directory.get_path();
  crypto::SeededRandom random(1);
  {
    const auto store = require_value(storage::ResultStore::open(
        storage::get_posix_file_system(),
        {config.data_directory / "results", storage::StorageKey(crypto::SecretKey(), random)}));
    require_value(store->put_updates(protocol::Height(1), {}));
    require_value(store->sync());
  }
  const auto archive = Archive::open(config, chain.chain_id);
  EXPECT_THAT(archive ? "" : archive.error().message, testing::HasSubstr("is a validator's"));
}

}  // namespace
}  // namespace tuvalo::observer
