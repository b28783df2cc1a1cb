#include <gmock/gmock.h>

#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using protocol::Height;

class PrunedUpdatesTest : public testing::Test {
 protected:
  PrunedUpdatesTest() {
    for (Height& height : heights) {
      chain.deposits.push_back(account);
      chain.make_block();
      height = chain.get_height();
    }
  }

  // Validator i has pruned the first `pruned_counts[i]` updates, and is busy while `is_busy(i)`.
  void prune_updates(const std::vector<size_t>& pruned_counts, const std::function<bool(size_t)>& is_busy = nullptr) {
    chain.loop.filter_server_frame = [=, this](uint16_t port, Bytes& frame) {
      auto message = decode<protocol::ValidatorMessage>(frame).value();
      auto* reply = std::get_if<protocol::UpdatesReply>(&message);
      if (reply == nullptr || reply->blocks.empty()) return true;
      size_t index = 0;
      while (ScriptedChain::get_port(index) != port) ++index;
      if (is_busy && is_busy(index)) {
        *reply = {account, protocol::ReadFailure::over_quota};
      } else if (reply->blocks.front().certificate.header.height < heights[pruned_counts[index]]) {
        *reply = {account, protocol::ReadFailure::unavailable};
      }
      frame = encode(message);
      return true;
    };
  }

  ScriptedChain chain{4};
  TestClient trader{chain};
  const protocol::AccountId account = trader.add_account({make_test_key(0)});
  std::vector<Height> heights = std::vector<Height>(300);
};

TEST_F(PrunedUpdatesTest, AClientMissesOnlyTheUpdatesThatValidatorsHavePruned) {
  prune_updates({70, 70, 70, 70});
  TestClient resumed(chain, 2);
  resumed.add_account({.key = make_test_key(0), .resume_after = heights[0]});
  chain.loop.run_for(20s);
  EXPECT_THAT(resumed.missed_heights, testing::ElementsAre(heights[69]));
  EXPECT_EQ(resumed.update_heights, std::vector(heights.begin() + 70, heights.end()));
}

TEST_F(PrunedUpdatesTest, AnOrderOfTheMissedUpdatesEndsBeforeALaterUpdateIsDelivered) {
  prune_updates({70, 70, 70, 70});
  TestClient resumed(chain, 2);
  resumed.add_account(
      {.key = make_test_key(0), .resume_after = heights[0], .awaited_actions = {{protocol::OrderId{1}, heights[30]}}});
  chain.loop.run_for(20s);
  EXPECT_THAT(resumed.unknown_causes, testing::ElementsAre(UnknownCause::history_unavailable));
  EXPECT_EQ(resumed.update_count_at_unknown, 0);
  EXPECT_EQ(resumed.update_heights.size(), heights.size() - 70);
}

TEST_F(PrunedUpdatesTest, AnOutageDuringTheSearchSkipsNoRetainedUpdate) {
  prune_updates({70, 70, 70, 70});
  TestClient resumed(chain, 2);
  resumed.add_account({.key = make_test_key(0), .resume_after = heights[0]});
  chain.loop.run_for(2s);
  intercept_messages<protocol::UpdatesReply>(chain, 4, [](protocol::UpdatesReply& /*reply*/) { return false; });
  chain.loop.run_for(30s);
  prune_updates({70, 70, 70, 70});
  chain.loop.run_for(30s);
  EXPECT_THAT(resumed.missed_heights, testing::ElementsAre(heights[69]));
  EXPECT_EQ(resumed.update_heights, std::vector(heights.begin() + 70, heights.end()));
}

TEST_F(PrunedUpdatesTest, AKeyThatIsRefusedForAWhileMissesNoUpdate) {
  intercept_messages<protocol::UpdatesReply>(chain, 4, [&](protocol::UpdatesReply& reply) {
    reply = {account, protocol::ReadFailure::not_authorized};
    return true;
  });
  TestClient resumed(chain, 2);
  resumed.add_account({.key = make_test_key(0), .resume_after = heights[0]});
  chain.loop.run_for(20s);
  chain.loop.filter_server_frame = nullptr;
  chain.loop.run_for(5s);
  EXPECT_THAT(resumed.missed_heights, testing::IsEmpty());
  EXPECT_EQ(resumed.update_heights, std::vector(heights.begin() + 1, heights.end()));
}

// The parameter is the validator that holds the most.
class UnequalRetentionTest : public PrunedUpdatesTest, public testing::WithParamInterface<size_t> {};

TEST_P(UnequalRetentionTest, AClientGetsTheOldestUpdatesThatAnyValidatorHolds) {
  std::vector<size_t> pruned_counts{290, 250, 200, 150};
  pruned_counts[GetParam()] = 70;
  prune_updates(pruned_counts);
  TestClient resumed(chain, 2);
  resumed.add_account({.key = make_test_key(0), .resume_after = heights[0]});
  chain.loop.run_for(20s);
  EXPECT_THAT(resumed.missed_heights, testing::ElementsAre(heights[69]));
  EXPECT_EQ(resumed.update_heights, std::vector(heights.begin() + 70, heights.end()));
}

TEST_P(UnequalRetentionTest, AClientWaitsForTheOnlyHolderWhileItIsBusy) {
  std::vector<size_t> pruned_counts(4, 200);
  pruned_counts[GetParam()] = 0;
  bool is_searching = true;
  prune_updates(pruned_counts, [&](size_t index) { return is_searching && index == GetParam(); });
  TestClient resumed(chain, 2);
  resumed.add_account({.key = make_test_key(0), .resume_after = heights[0]});
  chain.loop.run_for(30s);
  is_searching = false;
  chain.loop.run_for(10s);
  EXPECT_THAT(resumed.missed_heights, testing::IsEmpty());
  EXPECT_EQ(resumed.update_heights, std::vector(heights.begin() + 1, heights.end()));
}

INSTANTIATE_TEST_SUITE_P(PrunedUpdatesTest, UnequalRetentionTest, testing::Range<size_t>(0, 4));

}  // namespace
}  // namespace tuvalo::client
