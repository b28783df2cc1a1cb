#include "observer/follower.hpp"

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include "observer/observer_testing.hpp"

namespace tuvalo::observer {
namespace {

using api::connect_directly;
using api::make_filter;
using api::ServedChain;
using protocol::Height;
using testing::HasSubstr;
using Results = std::vector<api::PublishedResult>;
using Blocks = std::vector<protocol::FullBlock>;

class FollowerTest : public testing::Test {
 protected:
  FollowerTest() {
    spdlog::default_logger()->sinks() = {std::make_shared<spdlog::sinks::ostream_sink_mt>(log)};
    add_blocks(20);
  }
  ~FollowerTest() override { spdlog::default_logger()->sinks() = original_sinks_; }

  void add_blocks(int block_count) {
    for (int index = 0; index < block_count; ++index) {
      chain.add_block({.dummy_count = size_t{5} * index,
                       .bodies = std::vector(index % 3, chain.make_body(2)),
                       .ends_epoch = index % 7 == 6});
    }
  }

  void expect_same_data(const TestObserver& observer, Height first = Height(1)) {
    api::ApiClient expected = connect_directly(chain.api);
    api::ApiClient actual = connect_directly(*observer.api);
    EXPECT_EQ(observer.get_height(), chain.get_height());
    EXPECT_EQ(encode(require_value(actual.get_results(first, 1000))),
              encode(require_value(expected.get_results(first, 1000))));
    EXPECT_EQ(encode(require_value(actual.get_full_blocks(first + 1, 1000))),
              encode(require_value(expected.get_full_blocks(first + 1, 1000))));
  }

  ServedChain chain;
  std::ostringstream log;

 private:
  const std::vector<spdlog::sink_ptr> original_sinks_ = spdlog::default_logger()->sinks();
};

TEST_F(FollowerTest, CopiesTheChainResumesAndFeedsAnotherObserver) {
  TestObserver first(chain, {.verifies_proofs = true});
  EXPECT_FALSE(first.follower->get_counters().is_caught_up);
  first.poll_upstream();
  EXPECT_TRUE(first.follower->get_counters().is_caught_up);
  EXPECT_EQ(first.follower->get_counters().verified_proof_count, 38);
  first.restart();
  EXPECT_EQ(first.get_height(), chain.get_height());
  add_blocks(10);
  first.poll_upstream();
  TestObserver second(chain.genesis, {connect_directly(*first.api)});
  second.poll_upstream();
  expect_same_data(second);
  EXPECT_EQ(log.str(), "");
}

TEST_F(FollowerTest, NamesAnUpstreamThatAltersDataAndUsesTheNext) {
  const auto alter_result = [](void (*alter)(api::PublishedResult&)) {
    return make_filter<Results>("/v1/raw/results", [alter](Results& results) { alter(results.back()); });
  };
  const std::vector<std::pair<api::ReplyFilter, std::string>> cases{
      {alter_result([](auto& result) { result.outputs.pop_back(); }), "outputs of height 21"},
      {alter_result([](auto& result) { result.outputs[0].sealed_note[0] ^= 1; }), "outputs of height 21"},
      {alter_result([](auto& result) { result.certificate.signatures.pop_back(); }), "certificate of height 21"},
      {alter_result([](auto& result) { result.certificate.header.order_count ^= 1; }), "certificate of height 21"},
      {alter_result([](auto& result) { result.certificate.header.epoch = protocol::Epoch(99); }), "no proof of epoch"},
      {alter_result([](auto& result) { result.public_result.is_epoch_start = true; }), "public result"},
      {alter_result([](auto& result) { result.block = storage::make_test_block(21); }), "block of height 21"},
      {make_filter<Results>("/v1/raw/results", [](Results& results) { results.erase(results.begin() + 3); }), "range"},
      {make_filter<Blocks>("/v1/raw/blocks", [](Blocks& blocks) { blocks[0].batches.clear(); }), "bodies of height 3"},
      {make_filter<Blocks>("/v1/raw/blocks",
                           [](Blocks& blocks) { blocks[0].batches[0].batch = storage::make_test_batch(0, 1); }),
       "block 3"},
      {make_filter<std::vector<protocol::EpochProof>>("/v1/raw/epochs",
                                                      [](auto& proofs) { proofs[0].info.validators.pop_back(); }),
       "does not announce"}};
  for (const auto& [filter, cause] : cases) {
    log.str("");
    TestObserver observer(chain.genesis,
                          {connect_directly(chain.api, "http://faulty", filter), connect_directly(chain.api)});
    observer.poll_upstream();
    EXPECT_THAT(log.str(), testing::AllOf(HasSubstr("http://faulty"), HasSubstr(cause)));
    expect_same_data(observer);
  }
}

TEST_F(FollowerTest, LeavesAnUpstreamThatStopsAdvancing) {
  const ServedChain stalled;
  TestObserver observer(chain.genesis, {connect_directly(stalled.api), connect_directly(chain.api)});
  observer.poll_upstream();
  expect_same_data(observer);
}

TEST_F(FollowerTest, TakesPrunedBodiesFromAnotherUpstreamOrGoesOnWithout) {
  TestObserver without_bodies(chain, {.max_body_bytes = 0});
  without_bodies.poll_upstream();
  TestObserver alone(chain.genesis, {connect_directly(*without_bodies.api)});
  alone.poll_upstream();
  EXPECT_EQ(alone.get_height(), chain.get_height());
  EXPECT_EQ(alone.follower->get_counters().missing_body_count, 13);
  TestObserver observer(chain.genesis, {connect_directly(*without_bodies.api), connect_directly(chain.api)});
  observer.poll_upstream();
  expect_same_data(observer);
}

TEST_F(FollowerTest, StopsAtACertifiedInvalidProofIfAsked) {
  protocol::BatchBody body = chain.make_body(2);
  body.orders.witnesses[1].back() ^= 1;
  chain.add_block({.bodies = {body}});
  TestObserver observer(chain, {.verifies_proofs = true});
  observer.poll_upstream();
  EXPECT_EQ(observer.get_height(), chain.get_height() - 1);
  EXPECT_THAT(log.str(), HasSubstr("1 invalid proofs at height 22"));
}

TEST_F(FollowerTest, CollectsWitnessesFromOtherNodesAndCountsThoseThatNoneHas) {
  using Lists = std::vector<std::vector<crypto::SealedWitness>>;
  const api::ApiClient altering =
      connect_directly(chain.api, "http://faulty", make_filter<Lists>("/v1/raw/witnesses", [](Lists& lists) {
                         for (auto& witnesses : lists) witnesses[0][0] ^= 1U;
                       }));
  TestObserver observer(chain.genesis, {altering, connect_directly(chain.api)}, {.verifies_proofs = true});
  observer.poll_upstream();
  const uint64_t order_count = observer.follower->get_counters().order_count;
  ASSERT_GT(order_count, 0);
  EXPECT_EQ(observer.follower->get_counters().verified_proof_count, order_count);

  TestObserver alone(chain.genesis, {altering}, {.verifies_proofs = true});
  require_value(alone.follower->poll_upstream(Instant(1h)));
  EXPECT_EQ(alone.follower->get_counters().order_count, 0);
  require_value(alone.follower->poll_upstream(Instant(1h + 1s)));
  EXPECT_EQ(alone.follower->get_counters().order_count, 0);
  EXPECT_THAT(log.str(), HasSubstr("verify_proofs needs the witnesses of 2 orders at height 3"));

  TestObserver trusting(chain.genesis, {altering});
  trusting.poll_upstream();
  EXPECT_EQ(trusting.get_height(), chain.get_height());
  EXPECT_EQ(trusting.follower->get_counters().missing_witness_count, order_count);
}

TEST_F(FollowerTest, StartsFromACheckpointOfAnObserver) {
  TestObserver full(chain);
  full.poll_upstream();
  TestObserver partial(chain.genesis, {connect_directly(chain.api), connect_directly(*full.api)},
                       {.start_height = Height(12)});
  partial.poll_upstream();
  EXPECT_THAT(log.str(), HasSubstr("start_height needs an observer"));
  partial.restart();
  expect_same_data(partial, Height(12));
  api::ApiClient client = connect_directly(*partial.api);
  const api::IndexSummary summary = require_value(client.get_index_summary({}));
  EXPECT_EQ(summary.first_epoch, protocol::Epoch(3));
  const api::LookupReply reply = require_value(client.look_up_buckets({chain.get_height(), {{protocol::Epoch(2)}}}));
  ASSERT_EQ(reply.size(), 4);
  for (const api::ProvenHeight& proven : reply) EXPECT_TRUE(api::check_proven_height(proven, summary.tip.header));
}

TEST_F(FollowerTest, RepairsDamagedResultsAndRebuildsADeletedIndex) {
  TestObserver observer(chain);
  observer.poll_upstream();
  const api::LookupRequest request{chain.get_height(),
                                   {{protocol::Epoch(1)}, {protocol::Epoch(2)}, {protocol::Epoch(3)}}};
  const Bytes expected = encode(require_value(connect_directly(*observer.api).look_up_buckets(request)));
  for (const char* part : {"outputs", "output-paths", "certificates"}) {
    const storage::Path path = observer.config.data_directory / "results" / part / "000000000000.heights";
    storage::flip_bit(storage::get_posix_file_system(), path, std::filesystem::file_size(path) - 40);
    EXPECT_FALSE(connect_directly(*observer.api).look_up_buckets(request)) << part;
    observer.poll_upstream();
    EXPECT_EQ(encode(require_value(connect_directly(*observer.api).look_up_buckets(request))), expected);
  }
  observer.restart([&] { std::filesystem::remove_all(observer.config.data_directory / "index"); });
  observer.poll_upstream();
  EXPECT_EQ(encode(require_value(connect_directly(*observer.api).look_up_buckets(request))), expected);
  expect_same_data(observer);
}

TEST_F(FollowerTest, RebuildsItsIndexFromItsOwnResultsOnceTheUpstreamsHavePrunedThem) {
  bool is_pruned = false;
  const auto prune = [&](const net::HttpRequest&, net::HttpResponse& response) {
    if (is_pruned) response.status = api::pruned_status;
  };
  TestObserver observer(chain.genesis, {connect_directly(chain.api, "http://test", prune)});
  observer.poll_upstream();
  is_pruned = true;
  observer.restart([&] { std::filesystem::remove_all(observer.config.data_directory / "index"); });
  observer.poll_upstream();
  expect_same_data(observer);
}

api::ApiClient connect_with_header(const ServedChain& chain, const std::string& name, const std::string& value) {
  return connect_directly(chain.api, "http://test", [=](const net::HttpRequest&, net::HttpResponse& response) {
    response.headers.emplace(response.headers.begin(), name, value);
  });
}

TEST_F(FollowerTest, DatesABlockByTheHighestAgeThatAnUpstreamReports) {
  TestObserver observer(chain.genesis, {connect_directly(chain.api), connect_with_header(chain, "X-Age-Ms", "60000")});
  observer.poll_upstream();
  const UpstreamAges& ages = observer.follower->get_ages();
  EXPECT_THAT(ages.find_time_before_finality(chain.get_height()), testing::Optional(testing::Le(Instant(4s) - 60s)));
  EXPECT_FALSE(ages.find_time_before_finality(chain.get_height() - 1));
}

TEST_F(FollowerTest, TakesNoBoundFromAnEstimatedAge) {
  TestObserver observer(chain.genesis, {connect_with_header(chain, "X-Age-Estimated", "1")});
  observer.poll_upstream();
  EXPECT_EQ(observer.get_height(), chain.get_height());
  EXPECT_FALSE(observer.follower->get_ages().find_time_before_finality(chain.get_height()));
}

TEST_F(FollowerTest, LeavesAnUpstreamThatServesNewBlocksAsStale) {
  TestObserver observer(chain.genesis, {connect_with_header(chain, "X-Age-Ms", "60000"), connect_directly(chain.api)});
  for (int poll_count = 0; poll_count < 2; ++poll_count) {
    add_blocks(1);
    observer.poll_upstream(1);
  }
  EXPECT_EQ(observer.follower->get_ages().find_time_before_finality(chain.get_height()), Instant(2s) - 7ms);
}

TEST_F(FollowerTest, AnUpstreamIsAheadOnlyWhileItSuppliesHeights) {
  TestObserver observer(chain.genesis, {connect_with_header(chain, "X-Finalized-Height", "25")});
  observer.poll_upstream(1);
  EXPECT_TRUE(observer.follower->get_counters().is_upstream_ahead);
  observer.poll_upstream(1);
  EXPECT_FALSE(observer.follower->get_counters().is_upstream_ahead);
}

TEST_F(FollowerTest, GathersAQuorumForWithdrawals) {
  protocol::ResultCertificate certificate = chain.add_block({.withdrawal_hashes = {{1}}}).certificate;
  TestObserver observer(chain);
  observer.poll_upstream();
  certificate.signatures = chain.sign_result(certificate, 3);
  require_value(chain.results->put_certificate(certificate));
  observer.poll_upstream();
  expect_same_data(observer);
}

TEST_F(FollowerTest, RefusesABusyDirectoryAndAnotherChain) {
  TestObserver observer(chain);
  EXPECT_THAT(Archive::open(observer.config, chain.chain_id).error().message, HasSubstr("is in use by process"));
  observer.restart(
      [&] { EXPECT_THAT(Archive::open(observer.config, {1}).error().message, HasSubstr("holds the chain")); });
}

TEST_F(FollowerTest, RefusesOversizedAndMalformedLookups) {
  chain.add_block({.dummy_count = api::max_lookup_output_count + 1});
  TestObserver observer(chain);
  observer.poll_upstream();
  const auto get_status = [&](const Bytes& body) {
    return observer.api->answer_request(api::make_request("POST", "/v1/raw/lookup", to_text(body))).status;
  };
  const protocol::Epoch epoch = chain.committee->get_epoch();
  EXPECT_EQ(get_status(encode(api::LookupRequest{chain.get_height(), {{epoch, {1, 1}}}})), 200);
  EXPECT_EQ(get_status(encode(api::LookupRequest{chain.get_height(), {{epoch}}})), 413);
  EXPECT_EQ(get_status(encode(api::LookupRequest{chain.get_height(), {{epoch, {41, 0}}}})), 400);
  EXPECT_EQ(get_status(encode(api::LookupRequest{chain.get_height(), std::vector<api::EpochBucket>(1025)})), 400);
  EXPECT_EQ(get_status(encode(api::LookupRequest{chain.get_height() + 1})), 404);
  EXPECT_EQ(get_status({1, 2, 3}), 400);
}

}  // namespace
}  // namespace tuvalo::observer
