#include "catch_up/digest_requests.hpp"

#include <gmock/gmock.h>

#include "catch_up/serve_quota.hpp"

namespace tuvalo::catch_up {
namespace {

using protocol::ValidatorIndex;
using testing::ElementsAre;

class DigestRequestsTest : public testing::Test {
 protected:
  std::vector<ValidatorIndex> collect_recipients(size_t request_count) {
    std::vector<ValidatorIndex> recipients;
    const auto list_sources = [](const protocol::Hash&) { return SourceTiers{{3}, {1, 2}}; };
    for (const Instant end_time = now + 300ms; recipients.size() < request_count && now < end_time; now += 1ms) {
      for (const auto& [peer, digests] : requests.schedule_requests(peers, list_sources, now))
        recipients.push_back(peer);
    }
    return recipients;
  }

  std::vector<ValidatorIndex> peers{1, 2, 3, 4};
  DigestRequests requests{{.hedge_delay = 10ms, .min_timeout = 50ms, .max_timeout = 50ms}};
  Instant now{1s};
};

TEST_F(DigestRequestsTest, AsksEverySourceOnceBeforeAnyAgainAndStopsOnRemoval) {
  requests.add_item({1});
  EXPECT_THAT(collect_recipients(4), ElementsAre(3, 1, 2, 3));
  EXPECT_FALSE(requests.was_asked(4, {1}));
  requests.remove_item({1});
  EXPECT_THAT(collect_recipients(1), ElementsAre());
}

TEST_F(DigestRequestsTest, AnItemThatIsAddedAgainIsNotRequestedFromThePeerThatIsSendingIt) {
  requests.edit_links().on_partial_frame(now, 3, 250ms);
  requests.add_item({1});
  ASSERT_THAT(collect_recipients(1), ElementsAre(3));
  requests.remove_item({1});
  requests.add_item({1});
  EXPECT_TRUE(requests.was_asked(3, {1}));
  EXPECT_THAT(collect_recipients(2), ElementsAre(1, 2));
}

TEST(ServeQuotaTest, ALargeReplyIsNotSentTwiceWithinASecond) {
  ServeQuota quota;
  EXPECT_TRUE(quota.try_charge_reply(Instant(0ms), 1, {1}, 1 << 20));
  EXPECT_FALSE(quota.try_charge_reply(Instant(999ms), 1, {1}, 1 << 20));
  EXPECT_TRUE(quota.try_charge_reply(Instant(999ms), 2, {1}, 1 << 20));
  EXPECT_TRUE(quota.try_charge_reply(Instant(1s), 1, {1}, 1 << 20));
}

TEST_F(DigestRequestsTest, APreferredPeerWithoutRoomDelaysNoItem) {
  const size_t item_count = RequestLimits().max_requests_per_peer + 1;
  for (size_t index = 0; index < item_count; ++index) requests.add_item({static_cast<uint8_t>(index)});
  auto digests = requests.schedule_requests(peers, [](const protocol::Hash&) { return SourceTiers{{3}, {1}}; }, now);
  EXPECT_EQ(digests[3].size(), item_count - 1);
  EXPECT_EQ(digests[1].size(), 1);
}

TEST_F(DigestRequestsTest, APeerThatSentBadDataDelaysNoOtherItem) {
  requests.add_item({1});
  ASSERT_THAT(collect_recipients(1), ElementsAre(3));
  requests.finish_request(3, {1}, RequestOutcome::failed, now);
  requests.remove_item({1});
  requests.add_item({2});
  EXPECT_THAT(collect_recipients(1), ElementsAre(1));
}

}  // namespace
}  // namespace tuvalo::catch_up
