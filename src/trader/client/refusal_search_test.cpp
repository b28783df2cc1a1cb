// The pushed outcomes of an unregistered account are lost.
#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

struct RefusalSearchTest : testing::Test {
  ScriptedChain chain;
  TestClient trader{chain};
  const protocol::AccountId account = trader.add_account({make_test_key(0)});
  bool is_pushed = false;

  RefusalSearchTest() {
    chain.are_accounts_registered = false;
    chain.validators[0].is_denying_updates = true;
    intercept_messages<protocol::ProvenUpdates>(chain, 4, [this](const auto& /*updates*/) { return is_pushed; });
  }
};

TEST_F(RefusalSearchTest, FindsAnOutcomeThatNoDropStatementNames) {
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved, trader.submitted);
}

TEST_F(RefusalSearchTest, FindsAnOutcomeBelowADeliveredUpdate) {
  trader.submit(account);
  chain.loop.run_for(120ms);
  is_pushed = chain.are_accounts_registered = true;
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_THAT(trader.saved, UnorderedElementsAreArray(trader.submitted));
}

TEST_F(RefusalSearchTest, DownloadsNothingForAnOrderThatFollowedTheRegistration) {
  is_pushed = chain.are_accounts_registered = true;
  chain.validators[0].is_denying_updates = false;
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  size_t reply_count = 0;
  intercept_messages<protocol::UpdatesReply>(chain, 4, [&](const auto& /*reply*/) { return ++reply_count > 0; });
  chain.is_losing_batches = true;
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.dropped.size(), 1);
  EXPECT_EQ(reply_count, 0);
}

TEST_F(RefusalSearchTest, OneValidatorsDenialOfAVerifiedRegistrationStartsNoSearch) {
  is_pushed = chain.are_accounts_registered = true;
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  size_t reply_count = 0;
  intercept_messages<protocol::UpdatesReply>(chain, 4, [&](const auto& /*reply*/) { return ++reply_count > 0; });
  chain.is_losing_batches = true;
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.dropped.size(), 1);
  EXPECT_EQ(reply_count, 0);
}

TEST_F(RefusalSearchTest, EndsInADropIfNoValidatorHoldsTheBlocks) {
  chain.is_losing_batches = true;
  for (auto& validator : chain.validators) validator.has_history = false;
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.dropped, trader.submitted);
  EXPECT_THAT(trader.missed_heights, IsEmpty());
}

}  // namespace
}  // namespace tuvalo::client
