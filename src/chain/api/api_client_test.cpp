#include "api/api_client.hpp"

#include <gmock/gmock.h>

#include "api/chain_testing.hpp"
#include "net/paced_server_testing.hpp"
#include "protocol/limits.hpp"

namespace tuvalo::api {
namespace {

using protocol::Height;
using testing::HasSubstr;

TEST(ApiClientTest, RefusesAReplyThatIsLargerThanItsRequestAllows) {
  const net::PacedServer server(
      SIZE_MAX, [](const std::string&) { return net::HttpResponse{.body = std::string(17 << 20, '0')}; });
  ApiClient client(server.get_url(), 60s);
  for (const Error& error :
       {client.fetch_body("/v1/status").error(), client.get_epoch_proofs(protocol::Epoch(1)).error(),
        client.get_results(Height(1), 1).error(), client.get_full_blocks(Height(1), 1, 1 << 20).error(),
        client.get_witnesses(std::array{BatchRange{Height(1), 0, 1}}).error()}) {
    EXPECT_THAT(error.message, HasSubstr("exceeds its limit"));
  }
}

TEST(ApiClientTest, RefusesMoreItemsThanItAskedForBeforeDecodingThem) {
  ApiClient client("http://test", [](auto, auto, auto) {
    return net::HttpResponse{.body = std::string(to_text(encode(std::vector<Bytes>(1000))))};
  });
  EXPECT_THAT(client.get_witnesses(std::array{BatchRange{Height(1), 0, 3}}).error().message,
              HasSubstr("1000 items for a range of 2"));
}

TEST(ApiClientTest, FetchesAResultOfUnusualSizeOnlyAfterItsHeaderHasPassedTheCheck) {
  constexpr size_t output_count = 110'000;
  ServedChain chain;
  chain.add_block({.dummy_count = output_count});
  const net::PacedServer server(
      SIZE_MAX, [&](const std::string& target) { return chain.api.answer_request(make_request("GET", target, {})); });
  ApiClient client(server.get_url(), 60s);
  EXPECT_EQ(require_value(client.get_results(Height(1), 2)).at(1).outputs.size(), output_count);
  const auto refuse = [](const protocol::ResultCertificate&) -> Result<> { return make_error("not certified"); };
  EXPECT_EQ(client.get_results(Height(1), 2, true, refuse).error().message, "not certified");
}

TEST(ApiClientTest, ABlockWithFullBatchesIsWithinItsBound) {
  ServedChain chain;
  protocol::BatchBody body = chain.make_body(protocol::max_batch_order_count);
  body.records.assign(protocol::max_batch_record_count,
                      Bytes(protocol::max_batch_record_bytes / protocol::max_batch_record_count));
  chain.add_block({.bodies = std::vector(12, body)});
  ApiClient client = connect_directly(chain.api);
  const auto results = require_value(client.get_results(Height(1), 2));
  EXPECT_LE(encode(require_value(client.get_full_blocks(Height(2), 1))).size(),
            compute_max_body_bytes(results.at(1).certificate.header, *results[1].block, *results[0].block));
}

}  // namespace
}  // namespace tuvalo::api
