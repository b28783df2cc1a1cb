#include "gateway/funding_backfill.hpp"

#include <gmock/gmock.h>

namespace tuvalo::gateway {
namespace {

constexpr uint64_t hour_ms = protocol::funding_interval_ms;

// A node with heights 15 to 45, at ten blocks an hour, that has pruned those below 12. The first block of an hour has
// its height as the rate.
Result<net::HttpResponse> serve_request(std::string_view /*method*/, std::string_view target,
                                        std::string_view /*body*/) {
  net::HttpResponse response{.headers = {{"X-Finalized-Height", "45"}, {"X-Age-Ms", "0"}}};
  if (target == "/v1/status") return response;
  const int64_t height = std::stoll(std::string(target.substr(target.find('=') + 1)));
  protocol::ResultHeader header;
  header.height = protocol::Height(height);
  header.time_ms = height * hour_ms / 10 + 7;
  api::PublishedResult result{std::make_shared<protocol::BlockPtr::element_type>(), {protocol::Hashed(header)}};
  if (height % 10 == 0) result.public_result.funding_rates = {{0, height}};
  response.status = height < 12 ? api::pruned_status : height < 15 ? 404 : 200;
  response.body = to_text(encode(std::vector{result}));
  return response;
}

TEST(FundingBackfillTest, FindsTheRatesOfTheMissingHoursThatTheNodeHolds) {
  api::ApiClient node("node", serve_request);
  std::vector<std::pair<uint64_t, int64_t>> rates;
  for (FundingBackfill backfill({0, hour_ms, 2 * hour_ms, 4 * hour_ms, 5 * hour_ms}); !backfill.is_done();) {
    const std::vector<FundingRate> hour = backfill.read_next_hour(node).value();
    for (const FundingRate& rate : hour) rates.emplace_back(rate.time_ms, rate.rate_ppb);
  }
  EXPECT_THAT(rates, testing::ElementsAre(testing::Pair(4 * hour_ms, 40), testing::Pair(2 * hour_ms, 20)));
}

TEST(FundingBackfillTest, LeavesTheHoursBeforeANodesFirstBlockToAnotherNode) {
  api::ApiClient node("node", serve_request);
  FundingBackfill backfill({hour_ms});
  ASSERT_THAT(backfill.read_next_hour(node).value(), testing::IsEmpty());
  backfill.restore_unavailable_hours();
  EXPECT_FALSE(backfill.is_done());
}

TEST(FundingBackfillTest, AnHourThatALaggingNodeHasNotReachedStaysUnknown) {
  api::ApiClient node("node", serve_request);
  FundingBackfill backfill({4 * hour_ms, 5 * hour_ms});
  while (!backfill.is_done()) ASSERT_TRUE(backfill.read_next_hour(node));
  EXPECT_GT(backfill.get_first_known_time_ms(), 5 * hour_ms);
  backfill.restore_unavailable_hours();
  EXPECT_FALSE(backfill.is_done());
}

}  // namespace
}  // namespace tuvalo::gateway
