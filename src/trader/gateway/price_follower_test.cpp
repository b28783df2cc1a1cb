#include "gateway/price_follower.hpp"

#include <gmock/gmock.h>

namespace tuvalo::gateway {
namespace {

using protocol::Height;
using protocol::Price;

// A block's time in milliseconds and its price are its height. A reply has up to three blocks.
struct Node {
  Result<net::HttpResponse> operator()(std::string_view /*method*/, std::string_view target,
                                       std::string_view /*body*/) const {
    const int64_t from_height = std::stoll(std::string(target.substr(target.find('=') + 1)));
    std::vector<api::PublishedResult> results;
    for (int64_t height = from_height; height < from_height + 3 && height <= last_height; ++height) {
      protocol::PublicResult public_result;
      public_result.oracle_prices = {{0, Price(height)}};
      protocol::ResultHeader header;
      header.height = Height(height);
      header.time_ms = height;
      header.public_hash = protocol::compute_hash(public_result);
      if (!results.empty()) header.previous_root = results.back().certificate.header.hash;
      results.push_back(
          {std::make_shared<protocol::BlockPtr::element_type>(), {protocol::Hashed(header)}, public_result});
    }
    if (forge) forge(results.front());
    net::HttpResponse response{.headers = {{"X-Finalized-Height", std::to_string(last_height)}, {"X-Age-Ms", "0"}}};
    response.status = from_height < first_height ? api::pruned_status : results.empty() ? 404 : 200;
    response.body = to_text(encode(results));
    return response;
  }

  int64_t first_height = 1;
  int64_t last_height = 100'000;
  std::function<void(api::PublishedResult&)> forge{};
};

PriceFollower make_follower(const std::vector<Node>& nodes, const Result<>& certificate_check = {}) {
  std::deque<api::ApiClient> clients;
  for (const Node& node : nodes) clients.emplace_back("node", node);
  return {std::move(clients), [=](const protocol::ResultCertificate& /*certificate*/) { return certificate_check; }};
}

constexpr Height head_height(100'000);

TEST(PriceFollowerTest, ContinuesAfterItsLastBlockUnlessThatIsTooOld) {
  PriceFollower follower = make_follower({Node()});
  const BlocksIndexed blocks = follower.read_blocks(Height(30'000), head_height).value();
  EXPECT_EQ(blocks.first_height, Height(30'001));
  EXPECT_EQ(blocks.last_height, Height(30'003));
  EXPECT_EQ(blocks.minutes.at(0).candle, Candle(0, Price(30'001), Price(30'003), Price(30'001), Price(30'003)));
  for (const Height last_height : {Height(0), Height(20'000)}) {
    EXPECT_EQ(follower.read_blocks(last_height, head_height).value().first_height,
              head_height + 1 - PriceFollower::initial_block_count);
  }
}

TEST(PriceFollowerTest, LeavesANodeThatForgesAPriceOrIsBehind) {
  const auto forge_price = [](api::PublishedResult& result) { result.public_result.oracle_prices[0].price = Price(1); };
  const auto forge_header = [&](api::PublishedResult& result) {
    forge_price(result);
    result.certificate.header.public_hash = protocol::compute_hash(result.public_result);
  };
  for (const Node& node : {Node{.forge = forge_price}, Node{.forge = forge_header}, Node{.last_height = 10}}) {
    PriceFollower follower = make_follower({node, Node()});
    EXPECT_FALSE(follower.read_blocks(Height(90'000), head_height));
    EXPECT_EQ(follower.read_blocks(Height(90'000), head_height).value().first_height, Height(90'001));
  }
  EXPECT_FALSE(make_follower({Node()}, make_error("no signature")).read_blocks(Height(90'000), head_height));
}

TEST(PriceFollowerTest, SkipsBlocksOnlyIfNoNodeHasThem) {
  const Node pruned{.first_height = 99'000};
  PriceFollower follower = make_follower({pruned, Node()});
  EXPECT_FALSE(follower.read_blocks(Height(90'000), head_height));
  EXPECT_EQ(follower.read_blocks(Height(90'000), head_height).value().first_height, Height(90'001));
  follower = make_follower({pruned, pruned});
  for (int index = 0; index < 2; ++index) EXPECT_FALSE(follower.read_blocks(Height(90'000), head_height));
  EXPECT_GE(follower.read_blocks(Height(90'000), head_height).value().first_height, Height(99'000));
}

}  // namespace
}  // namespace tuvalo::gateway
