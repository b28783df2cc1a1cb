#include "api/public_api.hpp"

#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "api/chain_testing.hpp"

namespace tuvalo::api {
namespace {

namespace json = boost::json;
using protocol::Height;

json::object get_json(const ServedChain& chain, std::string_view target, unsigned expected_status = 200,
                      std::string_view method = "GET") {
  const net::HttpResponse response = chain.api.answer_request(make_request(method, target));
  EXPECT_EQ(response.status, expected_status) << target;
  json::object body = json::parse(response.body).as_object();
  EXPECT_EQ(body.at("finalized_height"), chain.get_height().value) << target;
  EXPECT_EQ(body.at("age_ms"), 7);
  return body;
}

TEST(PublicApi, DescribesBlocksAndTheChain) {
  ServedChain chain;
  const PublishedResult result = chain.add_block({.bodies = {chain.make_body(3)}});
  const json::object block = get_json(chain, "/v1/blocks/2");
  EXPECT_EQ(block.at("hash").as_string(), to_hex(result.block->hash));
  EXPECT_EQ(block.at("result_root").as_string(), to_hex(result.certificate.header.hash));
  EXPECT_EQ(block.at("order_count"), 3);
  EXPECT_EQ(block.at("output_count"), 8);
  EXPECT_EQ(get_json(chain, "/v1/blocks/2/outputs").at("outputs").at(0).at("stealth_address").as_string(),
            to_hex(result.outputs[0].address));
  EXPECT_EQ(get_json(chain, "/v1/blocks/0").at("result_root"),
            get_json(chain, "/v1/blocks/1").at("previous_result_root"));
  EXPECT_EQ(get_json(chain, "/v1/chain").at("chain_id").as_string(), to_hex(chain.chain_id));
}

TEST(PublicApi, ErrorsNameTheirCauseAndCarryTheTip) {
  const ServedChain chain;
  const std::vector<std::tuple<std::string, unsigned, std::string>> cases{
      {"/v1/blocks/2", 404, "block 2 is not final"},
      {"/v1/blocks/18446744073709551615", 404, "not final"},
      {"/v1/blocks/18446744073709551616", 400, "height must be an integer"},
      {"/v1/raw/witnesses", 400, "batches"},
      {"/v1/raw/witnesses?batches=1.0", 400, "batches"},
      {"/v1/blocks/-1", 400, "height"},
      {"/v1/blocks/", 400, "height"},
      {"/v1/unknown", 404, "no such endpoint"},
      {"/v1/raw/results", 400, "from is required"},
      {"/v1/raw/results?from=1&count=0", 400, "count"},
      {"/v1/raw/epochs?from=4294967297", 404, "not final"},
      {"/v1/raw/buckets?from=1&bit_count=256&prefix=0", 400, "bit_count"},
      {"/v1/raw/buckets?from=1&bit_count=2&prefix=4", 400, "prefix"}};
  for (const auto& [target, status, cause] : cases) {
    EXPECT_THAT(get_json(chain, target, status).at("error").as_string().c_str(), testing::HasSubstr(cause));
  }
  get_json(chain, "/v1/blocks/1", 405, "DELETE");
}

TEST(PublicApi, AReportedHeightIsServedOnceItsPendingWriteHasRun) {
  struct QueuedRunner : TaskRunner {
    void post(Task task) override { tasks.push_back(std::move(task)); }
    void post_after(Duration /*delay*/, Task task) override { post(std::move(task)); }
    std::vector<Task> tasks;
  } store_runner;
  struct Responder : net::HttpResponder {
    void reply(net::HttpResponse response) override { statuses.push_back(response.status); }
    bool is_websocket_upgrade() const override { return false; }
    void accept_websocket(net::WebSocketHandlers /*handlers*/) override { FAIL(); }
    void post(Task task) override { task(); }
    std::vector<unsigned> statuses;
  };
  ServedChain chain;
  const Height tip_height = chain.get_height() + 1;
  PublicApi api(
      {chain.genesis, *chain.results, *chain.log, [&] { return ChainTip{tip_height}; }, chain.pool, {}, &store_runner});
  store_runner.post([&] { chain.add_block({}); });
  const auto responder = std::make_shared<Responder>();
  for (const Height height : {tip_height - 1, tip_height, tip_height + 1})
    api.handle_request(make_request("GET", fmt::format("/v1/blocks/{}", height)), responder);
  EXPECT_THAT(responder->statuses, testing::ElementsAre(200));
  for (Task& task : store_runner.tasks) task();
  EXPECT_THAT(responder->statuses, testing::ElementsAre(200, 200, 404));
}

TEST(PublicApi, ServesRangesThatVerify) {
  ServedChain chain;
  for (int count = 0; count < 5; ++count) chain.add_block({.bodies = {chain.make_body(2), chain.make_body(1)}});
  ApiClient client = connect_directly(chain.api);
  EXPECT_EQ(require_value(client.get_genesis()), chain.genesis);
  EXPECT_EQ(client.get_tip().finalized_height, Height(6));
  EXPECT_EQ(require_value(client.get_epoch_proofs(protocol::Epoch(1))).size(), 1);
  EXPECT_THAT(require_value(client.get_results(Height(7), 1)), testing::IsEmpty());
  EXPECT_THAT(require_value(client.get_results(Height(2), 1, false))[0].outputs, testing::IsEmpty());
  const auto results = require_value(client.get_results(Height(2), 100));
  ASSERT_EQ(results.size(), 5);
  EXPECT_TRUE(check_published_result(results[0], build_output_tree(results[0].outputs)));
  const auto blocks = require_value(client.get_full_blocks(Height(2), 2));
  ASSERT_EQ(blocks.size(), 2);
  EXPECT_TRUE(protocol::check_batches(blocks[1], blocks[0].block->payload.lane_tips));

  require_value(chain.results->put_block({blocks[0].block}));
  EXPECT_THAT(require_value(client.get_full_blocks(Height(2), 1)), testing::IsEmpty());
}

TEST(PublicApi, DamageIsReportedWithoutAPath) {
  ServedChain chain;
  storage::flip_bit(chain.disk, "/results/blocks/000000000000.heights", 17 * 32 + 5);
  EXPECT_THAT(json::serialize(get_json(chain, "/v1/blocks/1", 503)), testing::Not(testing::HasSubstr("/results")));
}

TEST(PublicApi, RefusesRequestsPastItsBacklog) {
  struct HoldingPool final : WorkerPool {
    size_t get_thread_count() const override { return 1; }
    void post(Task task) override { tasks.push_back(std::move(task)); }
    void run_parallel(size_t count, size_t, const std::function<void(size_t, size_t)>& body) override {
      body(0, count);
    }
    std::vector<Task> tasks;
  } pool;
  struct CountingResponder final : net::HttpResponder {
    void post(Task task) override { task(); }
    void reply(net::HttpResponse response) override { ++counts[response.status]; }
    bool is_websocket_upgrade() const override { return false; }
    void accept_websocket(net::WebSocketHandlers) override { ADD_FAILURE(); }
    std::map<unsigned, int> counts;
  };
  const ServedChain chain;
  PublicApi api({chain.genesis, *chain.results, *chain.log, [] { return ChainTip{}; }, pool});
  const auto responder = std::make_shared<CountingResponder>();
  const auto send_request = [&](int host) {
    net::HttpRequest request = make_request("GET", "/v1/raw/genesis");
    request.remote_address.host = std::to_string(host);
    api.handle_request(std::move(request), responder);
  };
  for (int round = 0; round < 2; ++round) {
    for (int host = 0; host < 300; ++host) send_request(host);
    for (const Task& task : std::exchange(pool.tasks, {})) task();
  }
  EXPECT_EQ(responder->counts, (std::map<unsigned, int>{{200, 512}, {503, 88}}));

  for (int count = 0; count < 300; ++count) send_request(0);
  EXPECT_EQ(pool.tasks.size(), 128);
  send_request(1);
  EXPECT_EQ(pool.tasks.size(), 129);
}

TEST(CompleteBucket, ProvesEveryPrefixAndRefusesAShortenedRange) {
  ServedChain chain;
  for (const size_t output_count : {0, 1, 2, 50}) {
    const PublishedResult result = chain.add_block({.dummy_count = output_count});
    const crypto::MerkleTree tree = build_output_tree(result.outputs);
    for (uint64_t bits = 0; bits < 16; ++bits) {
      const TagPrefix prefix{4, bits};
      const CompleteBucket bucket = make_complete_bucket(result.certificate.header, result.outputs, prefix);
      ASSERT_TRUE(check_complete_bucket(bucket, prefix));
      const auto count_matches = [&](const auto& outputs) {
        return std::ranges::count_if(outputs, [&](const auto& output) { return output.tag[0] >> 4 == bits; });
      };
      for (size_t first = 0; first < output_count; ++first) {
        for (size_t count = 1; first + count <= output_count && count < 8; ++count) {
          const CompleteBucket other{bucket.header,
                                     static_cast<uint32_t>(first),
                                     {result.outputs.begin() + first, result.outputs.begin() + first + count},
                                     tree.get_range_proof(first, count)};
          ASSERT_TRUE(!check_complete_bucket(other, prefix) ||
                      count_matches(other.outputs) == count_matches(result.outputs));
        }
      }
      EXPECT_EQ(check_complete_bucket({bucket.header}, prefix).has_value(), output_count == 0);
    }
  }
}

TEST(PublicApi, ServesNoOtherBlocksBodiesAfterTheLogIsReplaced) {
  ServedChain chain;
  chain.add_block({.bodies = {chain.make_body(3)}});
  const auto next = chain.produce_block({.bodies = {chain.make_body(3)}});
  const auto log = require_value(storage::BatchLog::open(chain.disk, {"/new-log"}, {})).log;
  ASSERT_EQ(require_value(storage::log_batches(*log, next.result.block, next.batches)).locations,
            require_value(chain.results->get_block(Height(2))).locations);
  const PublicApi api({chain.genesis, *chain.results, *log, [] { return ChainTip{Height(2)}; }, chain.pool});
  EXPECT_EQ(api.answer_request(make_request("GET", "/v1/raw/blocks?from=2")).status, 503);
  EXPECT_EQ(require_value(connect_directly(api).get_witnesses(std::array{BatchRange{Height(2), 0, 1}})).size(), 0);
}

}  // namespace
}  // namespace tuvalo::api
