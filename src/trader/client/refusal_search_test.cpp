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

// A request's timeout is 2 s of virtual time here, and up to 32 s after failovers.
TEST_F(RefusalSearchTest, RepeatsARequestWhoseConnectionEndedBeforeItsTimeout) {
  std::set<uint16_t> closed_ports;
  chain.loop.filter_server_frame = [&](uint16_t port, Bytes& frame) {
    const auto message = decode<protocol::ValidatorMessage>(frame).value();
    if (std::holds_alternative<protocol::UpdatesReply>(message) && port != ScriptedChain::get_port(0) &&
        closed_ports.insert(port).second) {
      frame = encode(protocol::ValidatorMessage(protocol::Disconnect{protocol::DisconnectReason::catching_up, ""}));
    }
    return !std::holds_alternative<protocol::ProvenUpdates>(message);
  };
  trader.submit(account);
  ASSERT_TRUE(chain.loop.run_until([&] { return !closed_ports.empty(); }));
  chain.loop.run_for(1500ms);
  EXPECT_EQ(trader.saved, trader.submitted);
}

TEST_F(RefusalSearchTest, RepeatsAFailedRequestBeforeItsTimeout) {
  for (auto& validator : chain.validators) validator.is_busy = true;
  trader.submit(account);
  chain.loop.run_for(1500ms);
  ASSERT_EQ(trader.client->get_unresolved_count(), 1);
  for (auto& validator : chain.validators) validator.is_busy = false;
  chain.loop.run_for(600ms);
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
