#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "api/range_endpoints.hpp"
#include "net/system_clock.hpp"
#include "observer/explorer_api.hpp"
#include "observer/observer_testing.hpp"
#include "segments/archive_check.hpp"
#include "segments/segments_testing.hpp"

namespace tuvalo::observer {
namespace {

using protocol::Height;

api::ApiClient make_unreachable_client() {
  return {"http://down", [](auto, auto, auto) -> Result<net::HttpResponse> { return make_error("refused"); }};
}

// The chain has 3,200 heights, of which its validator keeps those from 2,048 on. `full_` followed it from the start.
class PrunedChainTest : public testing::Test {
 protected:
  PrunedChainTest() {
    segments::extend_chain(chain_, 3200, &account_);
    full_.poll_upstream(14);
    segments::archive_and_prune(chain_, storage::get_posix_file_system(), directory_.get_path(), 1024);
    settings_.archives = {{directory_.get_path()}};
  }

  // The index summary, every result, and the lookup of every output.
  static std::vector<Bytes> read_served_history(const TestObserver& observer) {
    api::ApiClient client = api::connect_directly(*observer.api);
    const api::IndexSummary summary = require_value(client.get_index_summary({}));
    std::vector<Bytes> replies{encode(summary)};
    for (Height height(1); height <= observer.get_height(); height = height + 1024)
      replies.push_back(encode(require_value(client.get_results(height, 1024))));
    for (const auto& [epoch, count] : summary.output_counts)
      replies.push_back(encode(require_value(client.look_up_buckets({observer.get_height(), {{epoch}}}))));
    return replies;
  }

  EarlyHistory make_early_history(TestObserver& observer, std::vector<api::ApiClient> upstreams = {}) {
    return {segments::get_genesis_committee(chain_), *observer.archive, segments::open_archives(settings_.archives),
            std::move(upstreams), chain_.pool};
  }

  bool store_early_segment(TestObserver& observer) {
    return require_value(make_early_history(observer).store_next_results());
  }

  api::TestAccount account_{1};
  api::ServedChain chain_;
  TestObserver full_{chain_};
  storage::TemporaryDirectory directory_;
  ObserverConfig settings_;
};

TEST_F(PrunedChainTest, AnObserverWithoutAnArchiveStoresNothing) {
  TestObserver observer(chain_);
  observer.poll_upstream();
  EXPECT_EQ(observer.get_height(), Height(0));
  EXPECT_FALSE(observer.follower->get_counters().is_caught_up);
}

TEST_F(PrunedChainTest, AnObserverRebuildsFromSegmentsAlone) {
  TestObserver observer(chain_.genesis, {make_unreachable_client()}, settings_);
  observer.poll_upstream(35);
  ASSERT_EQ(observer.get_height(), Height(3071));
  TestObserver continued(chain_, settings_);
  continued.poll_upstream(35);
  EXPECT_EQ(read_served_history(continued), read_served_history(full_));
}

TEST_F(PrunedChainTest, AnObserverServesTheHeadFirstAndFillsInAcrossRestarts) {
  TestObserver observer(chain_.genesis, {api::connect_directly(*full_.api)}, settings_);
  observer.poll_upstream(2);
  ASSERT_EQ(observer.get_height(), Height(3200));
  EXPECT_TRUE(observer.follower->get_counters().is_caught_up);

  ASSERT_TRUE(store_early_segment(observer));
  observer.poll_upstream(1);
  ASSERT_TRUE(store_early_segment(observer));
  observer.restart();
  EXPECT_EQ(observer.archive->get_next_early_height(), Height(1024));
  while (store_early_segment(observer)) continue;
  // The archive ends below the checkpoint, so no part of the earlier history is served as the whole.
  api::ApiClient client = api::connect_directly(*observer.api);
  EXPECT_EQ(require_value(client.get_index_summary({})).first_height, Height(3200));
  EXPECT_THAT(require_value(client.look_up_buckets({Height(3200), {{protocol::Epoch(5)}}})), testing::SizeIs(1));

  segments::extend_chain(chain_, 4200, &account_);
  full_.poll_upstream(5);
  observer.poll_upstream(5);
  segments::archive_and_prune(chain_, storage::get_posix_file_system(), directory_.get_path(), 1024);
  while (store_early_segment(observer)) continue;
  observer.poll_upstream(1);
  observer.restart();
  EXPECT_EQ(read_served_history(observer), read_served_history(full_));
  while (require_value(observer.archive->extend_indexes())) continue;
  const auto outputs = require_value(observer.archive->get_results().get_outputs(Height(5))).outputs;
  EXPECT_EQ(observer.archive->find_address(outputs[0].address).value().height, Height(5));
}

TEST_F(PrunedChainTest, AnObserverFetchesTheHeightsAfterItsArchivesFromAnHonestUpstream) {
  TestObserver observer(chain_.genesis, {api::connect_directly(*full_.api)}, settings_);
  observer.poll_upstream(2);
  using Results = std::vector<api::PublishedResult>;
  const auto make_altering_client = [&](std::function<void(Results&)> alter) {
    return api::connect_directly(chain_.api, "http://altering", api::make_filter("/v1/raw/results", std::move(alter)));
  };
  EarlyHistory history = make_early_history(
      observer, {make_unreachable_client(),
                 make_altering_client([](Results& results) { results[5].certificate.signatures.pop_back(); }),
                 make_altering_client([](Results& results) { results[5].outputs[0].sealed_note[0] ^= 1; }),
                 api::connect_directly(chain_.api)});
  while (require_value(history.store_next_results())) continue;
  EXPECT_FALSE(require_value(history.store_next_results()));
  EXPECT_FALSE(require_value(history.store_next_results()));
  EXPECT_EQ(observer.archive->get_next_early_height(), Height(3072));

  while (require_value(history.store_next_results())) continue;
  EXPECT_EQ(read_served_history(observer), read_served_history(full_));
}

TEST_F(PrunedChainTest, TheExplorerListsMarketStatesFromBeforeTheCheckpointOnceTheyAreBackfilled) {
  constexpr auto paused = protocol::MarketState::paused;
  chain_.add_block({.market_changes = {{0, {}}, {1, {}}}, .market_states = {{0, paused}}});
  chain_.add_block();
  full_.poll_upstream(1);
  TestObserver observer(chain_.genesis, {api::connect_directly(*full_.api)}, settings_);
  observer.poll_upstream(2);
  ASSERT_EQ(observer.archive->get_progress().first_height, chain_.get_height());
  chain_.add_block({.market_changes = {{0, {}}, {1, {}}}, .market_states = {{1, paused}}});
  full_.poll_upstream(1);
  observer.poll_upstream(1);

  const net::SystemClock clock;
  UpstreamProbe probe({}, chain_.pool, clock);
  const api::PublicApiSources sources{chain_.genesis, observer.archive->get_results(), observer.archive->get_log(),
                                      [&] { return api::ChainTip{observer.get_height()}; }, chain_.pool};
  add_explorer_routes(*observer.api, sources, *observer.archive, probe);
  const auto read_state = [&](size_t market) {
    const net::HttpResponse response = observer.api->answer_request(api::make_request("GET", "/v1/explorer/markets"));
    return boost::json::value_to<std::string>(boost::json::parse(response.body).at("markets").at(market).at("state"));
  };
  EXPECT_EQ(read_state(0), "unknown");
  EXPECT_EQ(read_state(1), "paused");

  EarlyHistory history = make_early_history(observer, {api::connect_directly(chain_.api)});
  while (require_value(history.store_next_results())) continue;
  EXPECT_EQ(read_state(0), "paused");
  EXPECT_EQ(read_state(1), "paused");
}

TEST_F(PrunedChainTest, AnObserverRepairsAPrunedHeightFromAnArchive) {
  full_.config.archives = settings_.archives;
  full_.restart([&] { std::filesystem::remove(full_.config.data_directory / "results/outputs/000000000000.heights"); });
  full_.poll_upstream(25);
  EXPECT_EQ(full_.archive->find_damaged_height(), std::nullopt);
  EXPECT_GT(full_.follower->get_counters().repaired_height_count, 0);
}

TEST_F(PrunedChainTest, AnObserverIsAnArchiveOfItsDurableHeights) {
  const auto verify_served_archive = [&] {
    segments::SegmentArchive archive("http://observer", [&](auto method, std::string_view target, auto) {
      return full_.api->answer_request(api::make_request(method, "/v1/archive" + std::string(target)));
    });
    segments::ArchiveCursor cursor(segments::get_genesis_committee(chain_));
    require_value(segments::verify_archive(cursor, archive, chain_.pool));
    return cursor.get_last_height();
  };
  EXPECT_EQ(verify_served_archive(), Height(3071));
  EXPECT_EQ(full_.api->answer_request(api::make_request("GET", "/v1/archive/000000/000000000002.segment")).status, 404);

  segments::extend_chain(chain_, 4200);
  for (Height height(3201); height <= Height(4200); ++height) {
    const api::PublishedResult result = require_value(api::read_published_result(*chain_.results, height));
    require_value(full_.archive->append_result({result, api::build_output_tree(result.outputs)}, {}, chain_.pool));
  }
  require_value(
      full_.archive->get_results().put_epoch_proof(require_value(chain_.results->get_epoch_proof(protocol::Epoch(6)))));
  EXPECT_EQ(verify_served_archive(), Height(3071));
  require_value(full_.archive->sync());
  EXPECT_EQ(verify_served_archive(), Height(4095));
}

}  // namespace
}  // namespace tuvalo::observer
