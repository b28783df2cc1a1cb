// What a client does with an action that it cannot send as it is.
#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

struct SubmissionTest : testing::Test {
  ScriptedChain chain{4};
  TestClient trader{chain};
  protocol::AccountId account = trader.add_account({make_test_key(0)});
};

TEST_F(SubmissionTest, AnInvalidEnumFailsAloneAndAtOnce) {
  const protocol::PlaceOrder invalid{.side = std::bit_cast<protocol::Side>(uint8_t{2})};
  ASSERT_TRUE(trader.client->enqueue(account, protocol::PlaceOrder{1}));
  EXPECT_EQ(trader.client->enqueue(account, invalid), tl::unexpected(SubmitError::invalid_operation));
  EXPECT_EQ(trader.client->submit(account, invalid), tl::unexpected(SubmitError::invalid_operation));
  ASSERT_TRUE(trader.client->enqueue(account, protocol::PlaceOrder{2}));
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved.size(), 2);
}

TEST_F(SubmissionTest, ACancelThatRequiresItsPredecessorIsRefused) {
  const auto expected = tl::unexpected(SubmitError::cancel_cannot_require_predecessor);
  EXPECT_EQ(trader.client->enqueue(account, protocol::CancelOrder{1}, {.requires_predecessor = true}), expected);
  EXPECT_EQ(trader.client->submit(account, protocol::CancelOrder{1}, {.requires_predecessor = true}), expected);
  EXPECT_TRUE(trader.client->submit(account, protocol::CancelAll{}, {.requires_predecessor = true}));
}

TEST_F(SubmissionTest, AConditionalActionExpiresBeforeTheChainCanForgetItsPredecessor) {
  const protocol::Height height = trader.client->get_status().height;
  ASSERT_TRUE(trader.client->take_stream_position(account));
  chain.loop.run_for(4s);
  protocol::AccountAction action{account};
  protocol::Expiry expiry = trader.client->get_expiry().value();
  ASSERT_GT(expiry.height, height + 60);
  ASSERT_TRUE(trader.client->assign_stream_position(action, expiry, true));
  EXPECT_EQ(expiry.height, height + 1 + protocol::max_expiry_blocks);
}

}  // namespace
}  // namespace tuvalo::client
