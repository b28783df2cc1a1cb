#include <gmock/gmock.h>

#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using protocol::Height;

TEST(PrunedUpdatesTest, AClientMissesOnlyTheUpdatesThatValidatorsHavePruned) {
  ScriptedChain chain{4};
  TestClient trader{chain};
  const protocol::AccountId account = trader.add_account({make_test_key(0)});
  std::vector<Height> heights(300);
  for (Height& height : heights) {
    chain.deposits.push_back(account);
    chain.make_block();
    height = chain.get_height();
  }
  intercept_messages<protocol::UpdatesReply>(chain, 4, [&](protocol::UpdatesReply& reply) {
    if (!reply.blocks.empty() && reply.blocks.front().certificate.header.height <= heights[69])
      reply = {account, protocol::ReadFailure::unavailable};
    return true;
  });

  TestClient resumed(chain, 2);
  resumed.add_account({.key = make_test_key(0), .resume_after = heights[0]});
  chain.loop.run_for(20s);
  EXPECT_THAT(resumed.missed_heights, testing::ElementsAre(heights[69]));
  EXPECT_EQ(resumed.update_heights, std::vector(heights.begin() + 70, heights.end()));
}

}  // namespace
}  // namespace tuvalo::client
