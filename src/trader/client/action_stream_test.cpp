#include "client/action_stream.hpp"

#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using protocol::StreamPosition;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

TEST(ActionStream, GivesUpARefusedActionOnlyOnceTheEarlierOnesAreResolved) {
  ActionStream stream(1);
  for (int count = 0; count < 2; ++count) stream.take_position(false);
  stream.stop_waiting_for(2);
  EXPECT_EQ(stream.take_position(false).awaited_count, 2);
  stream.record_outcome(1, true, true);
  EXPECT_EQ(stream.take_position(false).awaited_count, 1);
}

TEST(ActionStream, AwaitsOnlyActionsThatMayStillArrive) {
  ActionStream stream(7);
  for (int count = 0; count < 3; ++count) stream.take_position(false);
  stream.record_outcome(2, true, false);
  EXPECT_EQ(stream.take_position(false), (StreamPosition{7, 4, false, 3}));
  stream.record_outcome(1, true, true);
  EXPECT_EQ(stream.take_position(false), (StreamPosition{7, 5, false, 2}));
  for (const uint64_t sequence : {5, 3, 4}) stream.stop_waiting_for(sequence);
  EXPECT_EQ(stream.take_position(false), (StreamPosition{7, 6, false, 0}));
  EXPECT_FALSE(stream.is_skipped(3));
}

TEST(ActionStream, DoesNotRequireAPredecessorThatIsKnownToHaveTakenEffect) {
  ActionStream stream(7);
  stream.take_position(false);
  EXPECT_TRUE(stream.take_position(true).requires_predecessor);
  stream.record_outcome(2, true, true);
  EXPECT_FALSE(stream.take_position(true).requires_predecessor);
  stream.record_outcome(3, false, true);
  EXPECT_TRUE(stream.take_position(true).requires_predecessor);
}

struct ClientStreamTest : testing::Test {
  ScriptedChain chain;
  TestClient trader{chain};
  protocol::AccountId account = trader.add_account({make_test_key(0)});

  StreamPosition submit_and_get_position() {
    trader.submit(account);
    chain.loop.run_for(5ms);
    const protocol::Action action = trader.signed_actions.back().action.decode().value();
    return std::get<protocol::AccountAction>(action.body).stream;
  }

  protocol::OrderId submit_and_lose(const protocol::AccountOperation& operation) {
    chain.is_losing_batches = true;
    const protocol::OrderId id = trader.client->submit(account, operation, {.expiry_blocks = 30}).value();
    EXPECT_TRUE(chain.wait_for_batch(0));
    chain.loop.run_for(5ms);
    chain.is_losing_batches = false;
    return id;
  }
};

TEST_F(ClientStreamTest, AnActionAwaitsNeitherResolvedNorRefusedOnes) {
  EXPECT_EQ(submit_and_get_position().sequence, 1);
  EXPECT_EQ(submit_and_get_position().awaited_count, 1);
  ASSERT_TRUE(trader.wait_until_resolved());
  chain.validators[0].free_counts = {};
  chain.loop.run_for(50ms);
  EXPECT_EQ(submit_and_get_position().awaited_count, 0);
  ASSERT_TRUE(chain.loop.run_until([&] { return !trader.refusals.empty(); }));
  EXPECT_EQ(submit_and_get_position().awaited_count, 0);
}

TEST_F(ClientStreamTest, AnActionAwaitsAPreconfirmedOneThatPrecedesARefusedOne) {
  const protocol::OrderId order = submit_and_lose(protocol::PlaceOrder{});
  ASSERT_THAT(trader.preconfirmed, ElementsAre(order));
  chain.validators[0].free_counts = {};
  chain.validators[0].send_grant();
  EXPECT_EQ(submit_and_get_position().awaited_count, 1);
  ASSERT_THAT(trader.refusals, SizeIs(1));
  EXPECT_EQ(submit_and_get_position().awaited_count, 2);
}

TEST_F(ClientStreamTest, ALatePromiseIsReportedAndKept) {
  intercept_messages<protocol::Preconfirmation>(chain, 1, [](const auto& /*message*/) { return false; });
  const protocol::OrderId first = submit_and_lose(protocol::PlaceOrder{});
  const protocol::OrderId last = submit_and_lose(protocol::PlaceOrder{});
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_THAT(trader.preconfirmed, ElementsAre(first, last));
  EXPECT_THAT(trader.saved, ElementsAre(first, last));
}

TEST_F(ClientStreamTest, AShortExpiryDoesNotEndTheWaitForAPredecessor) {
  trader.submit(account, 1, {.expiry_blocks = 30});
  trader.submit(account, 1, {.expiry_blocks = 1});
  chain.loop.run_for(5ms);
  ASSERT_THAT(trader.signed_actions, SizeIs(2));
  EXPECT_EQ(trader.signed_actions[1].action.decode()->expiry.height,
            trader.signed_actions[0].action.decode()->expiry.height);
}

TEST_F(ClientStreamTest, ALaterOutcomeDropsALostOrderButNotALostCancel) {
  const protocol::OrderId order = submit_and_lose(protocol::PlaceOrder{});
  submit_and_lose(protocol::CancelOrder{});
  trader.submit(account);
  chain.loop.run_for(100ms + protocol::max_stream_wait_blocks * 50ms);
  EXPECT_EQ(trader.saved, trader.submitted);
  EXPECT_THAT(trader.dropped, ElementsAre(order));
}

TEST_F(ClientStreamTest, TheOutcomeOfANamedCancelDropsNothing) {
  submit_and_lose(protocol::PlaceOrder{});
  ASSERT_TRUE(trader.client->submit(account, protocol::CancelOrder{}));
  chain.loop.run_for(100ms);
  EXPECT_THAT(trader.saved, SizeIs(1));
  EXPECT_THAT(trader.dropped, IsEmpty());
}

TEST_F(ClientStreamTest, ANewActionLeavesAfterTheResumedOnesAreResolved) {
  const protocol::OrderId resumed = submit_and_lose(protocol::PlaceOrder{});
  trader.client.reset();
  chain.is_halted = true;
  TestClient restarted(chain, 2);
  restarted.submit(restarted.add_account({.key = make_test_key(0), .unresolved_actions = trader.signed_actions}));
  chain.loop.run_for(100ms);
  EXPECT_THAT(restarted.signed_actions, IsEmpty());
  chain.is_halted = false;
  ASSERT_TRUE(restarted.wait_until_resolved());
  EXPECT_THAT(restarted.saved, ElementsAre(resumed, restarted.submitted[0]));
}

TEST_F(ClientStreamTest, ARegistrationHoldsBackOnlyItsOwnAccount) {
  const auto keys = crypto::TraderKeys::from_seed(crypto::Hash{1});
  const protocol::AccountId newcomer = trader.add_account({keys.account_key});
  const protocol::OrderId registration = trader.client->register_account(keys).value();
  trader.submit(newcomer);
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_THAT(chain.executed_orders, ElementsAre(registration, trader.submitted[1], trader.submitted[0]));
  EXPECT_EQ(chain.validators[0].ingress->get_statistics().admitted_count, 5) << "a Register takes three slots";
}

TEST_F(ClientStreamTest, RejectsSignedActionsThatWouldMakeADropUnprovable) {
  const auto submit = [&](const StreamPosition& position, uint64_t extra_blocks) {
    protocol::Action action{*trader.client->get_expiry(protocol::max_expiry_blocks),
                            protocol::AccountAction{account, protocol::CancelAll{}, position}};
    action.expiry.height = action.expiry.height + extra_blocks;
    return trader.client->submit_signed(
        account, crypto::sign_bundle(chain.chain_id, make_test_key(0), protocol::encode_bundle(action), {}));
  };
  const StreamPosition first = trader.client->take_stream_position(account).value();
  EXPECT_TRUE(submit(trader.client->take_stream_position(account).value(), 0));
  EXPECT_EQ(submit(first, 0).error(), SubmitError::stream_position_out_of_order);
  EXPECT_EQ(submit(trader.client->take_stream_position(account).value(), 1).error(), SubmitError::invalid_expiry);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(submit_and_get_position().awaited_count, 0);
}

}  // namespace
}  // namespace tuvalo::client
