#include "catch_up/request_scheduler.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tuvalo::catch_up {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RequestSchedulerTest : public testing::Test {
 protected:
  std::vector<ScheduledRequest> schedule(const std::vector<uint64_t>& items, Duration time) {
    const std::array<protocol::ValidatorIndex, 2> peers{0, 1};
    return scheduler.schedule(
        items, peers, [](protocol::ValidatorIndex, uint64_t) { return true; }, Instant(time), links);
  }

  // The peers send one frame from time 0 on. Returns the requests that are made meanwhile.
  std::vector<ScheduledRequest> receive_slowly(const std::vector<protocol::ValidatorIndex>& senders,
                                               const std::vector<uint64_t>& items, Duration duration) {
    std::vector<ScheduledRequest> requests;
    for (Duration time = 250ms; time <= duration; time += 250ms) {
      for (const protocol::ValidatorIndex sender : senders) links.on_partial_frame(Instant(time), sender, time);
      std::ranges::copy(schedule(items, time), std::back_inserter(requests));
    }
    return requests;
  }

  LinkMonitor links;
  RequestScheduler scheduler{{.max_requests_per_peer = 2, .hedge_delay = 300ms}};
};

TEST_F(RequestSchedulerTest, SpreadsTheMostUrgentItemsUpToEachPeersLimit) {
  EXPECT_THAT(schedule({1, 2, 3, 4, 5}, 0ms), ElementsAre(ScheduledRequest{0, 1}, ScheduledRequest{1, 2},
                                                          ScheduledRequest{0, 3}, ScheduledRequest{1, 4}));
  EXPECT_THAT(schedule({1, 2, 3, 4, 5}, 1ms), IsEmpty());
}

TEST_F(RequestSchedulerTest, RepeatsASlowRequestAtAnotherPeerAndThenPrefersThatPeer) {
  schedule({1}, 0ms);
  EXPECT_THAT(schedule({1}, 299ms), IsEmpty());
  EXPECT_THAT(schedule({1}, 300ms), ElementsAre(ScheduledRequest{1, 1}));
  scheduler.finish({1, 1}, RequestOutcome::succeeded, Instant(301ms));
  scheduler.finish({0, 1}, RequestOutcome::succeeded, Instant(900ms));
  EXPECT_THAT(schedule({2, 3}, 900ms), ElementsAre(ScheduledRequest{1, 2}, ScheduledRequest{1, 3}));
}

TEST_F(RequestSchedulerTest, LaterReplyShowsThatAnEarlierRequestWasLost) {
  schedule({1, 2}, 0ms);
  schedule({3, 4}, 1ms);
  scheduler.finish({0, 3}, RequestOutcome::succeeded, Instant(2ms));
  EXPECT_FALSE(scheduler.is_pending({0, 1}));
  EXPECT_TRUE(scheduler.is_pending({1, 2}));
}

TEST_F(RequestSchedulerTest, ProgressRestartsTheTimeout) {
  schedule({1, 2}, 0ms);
  scheduler.record_progress({0, 1}, Instant(900ms));
  schedule({}, 1500ms);
  EXPECT_TRUE(scheduler.is_pending({0, 1}));
  EXPECT_FALSE(scheduler.is_pending({1, 2}));
}

TEST_F(RequestSchedulerTest, NothingIsRepeatedWhileEveryPeerSendsASlowReply) {
  ASSERT_EQ(schedule({1, 2}, 0ms).size(), 2);
  EXPECT_THAT(receive_slowly({0, 1}, {1, 2}, 60s), IsEmpty());
  EXPECT_EQ(schedule({1, 2}, 61s).size(), 2);
}

TEST_F(RequestSchedulerTest, APeerThatDripsBytesDelaysAnItemOnlyUntilTheNextPeerIsAsked) {
  schedule({1}, 0ms);
  EXPECT_THAT(receive_slowly({0}, {1}, 750ms), ElementsAre(ScheduledRequest{1, 1}));
}

TEST_F(RequestSchedulerTest, ALateReplyIsAwaitedOnceAndOnlyWhileItsItemIsNeeded) {
  schedule({1, 2}, 0ms);
  scheduler.schedule(std::array<uint64_t, 2>{1, 2}, {}, nullptr, Instant(10s));
  ASSERT_FALSE(scheduler.is_pending({0, 1}));
  EXPECT_TRUE(scheduler.is_awaited({0, 1}));
  scheduler.finish({0, 1}, RequestOutcome::succeeded, Instant(11s));
  EXPECT_FALSE(scheduler.is_awaited({0, 1}));
  EXPECT_TRUE(scheduler.is_awaited({1, 2}));
  schedule({}, 11s);
  EXPECT_FALSE(scheduler.is_awaited({1, 2}));
}

TEST_F(RequestSchedulerTest, ARequestIsLostOnceAFrameArrivesThatThePeerSentLater) {
  schedule({1}, 1s);
  links.on_echo(0, Instant(900ms));
  links.on_frame(Instant(9s), 0);
  schedule({}, 9s);
  EXPECT_TRUE(scheduler.is_pending({0, 1}));
  links.on_echo(0, Instant(1200ms));
  schedule({}, 9s);
  EXPECT_FALSE(scheduler.is_pending({0, 1}));
}

TEST_F(RequestSchedulerTest, ARequestDoesNotTimeOutBehindOtherReplies) {
  schedule({1}, 0ms);
  scheduler.finish({0, 7}, RequestOutcome::succeeded, Instant(900ms));
  schedule({}, 1500ms);
  EXPECT_TRUE(scheduler.is_pending({0, 1}));
}

TEST_F(RequestSchedulerTest, PeerThatSentBadDataIsSkippedForAGrowingTime) {
  scheduler.penalize(0, Instant(0ms));
  scheduler.penalize(0, Instant(500ms));
  EXPECT_EQ(schedule({1, 2, 3}, 1499ms).size(), 2);
  EXPECT_THAT(schedule({1, 2, 3}, 1500ms), ElementsAre(ScheduledRequest{0, 3}));
}

}  // namespace
}  // namespace tuvalo::catch_up
