#include "client/bundling.hpp"

#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using protocol::AccountOperation;
using protocol::CancelOrder;
using protocol::PlaceOrder;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

std::vector<uint64_t> list_tags_after_move(std::vector<QueuedAction> actions) {
  for (size_t index = 0; index < actions.size(); ++index) actions[index].options.tag = index;
  move_cancels_first(actions);
  std::vector<uint64_t> tags(actions.size());
  std::ranges::transform(actions, tags.begin(), [](const QueuedAction& action) { return action.options.tag; });
  return tags;
}

TEST(Bundling, ACancelPassesNeitherItsOwnOrderNorADependency) {
  EXPECT_THAT(
      list_tags_after_move({{PlaceOrder{5}}, {CancelOrder{1}}, {CancelOrder{5}}, {CancelOrder{2}}, {CancelOrder{3}}}),
      ElementsAre(1, 3, 0, 2, 4));
  EXPECT_THAT(
      list_tags_after_move({{PlaceOrder{5}}, {CancelOrder{1}}, {PlaceOrder{6}, {.requires_predecessor = true}}}),
      ElementsAre(0, 1, 2));
}

TEST(Bundling, ABundleEndsAtItsSlotLimitARevocationOrAnotherExpiry) {
  protocol::Withdraw withdrawal{protocol::Money(-1)};
  withdrawal.destination.fill(1);
  EXPECT_EQ(count_bundled_actions(std::vector<QueuedAction>(100, {withdrawal}), {}), 64);
  const QueuedAction order{PlaceOrder{1}};
  EXPECT_EQ(count_bundled_actions(std::vector<QueuedAction>{order, order, {protocol::RevokeKey{}}}, {}), 2);
  EXPECT_EQ(count_bundled_actions(std::vector<QueuedAction>{{protocol::RevokeKey{}}, order}, {}), 1);
  EXPECT_EQ(count_bundled_actions(std::vector<QueuedAction>{order, {PlaceOrder{2}, {.expiry_blocks = 20}}}, {}), 1);
}

// As a program would read them from its storage.
std::vector<ResumedAction> decode_resumed_actions(std::vector<ResumedAction> actions) {
  for (ResumedAction& resumed : actions) resumed.action = decode<SignedAction>(encode(resumed.action)).value();
  return actions;
}

struct BundleTest : testing::TestWithParam<PromisePath> {
  ScriptedChain chain;
  TestClient trader{chain, 1, nullptr, GetParam()};
  protocol::AccountId account = trader.add_account({make_test_key(0)});
  uint64_t last_tag = 0;

  void SetUp() override { chain.loop.run_for(500ms); }

  void enqueue(const AccountOperation& operation) {
    ASSERT_TRUE(trader.client->enqueue(account, operation, {.tag = ++last_tag}));
  }
  void enqueue_orders(size_t order_count) {
    for (size_t count = 0; count < order_count; ++count) enqueue(PlaceOrder{last_tag + 1});
  }
  // Of the bundles that have left since the last call.
  std::vector<size_t> take_bundle_sizes() {
    chain.loop.run_for(5ms);
    std::vector<size_t> sizes;
    for (const ResumedAction& resumed : std::exchange(trader.signed_actions, {})) {
      if (resumed.action.index == 0) sizes.push_back(0);
      ++sizes.back();
    }
    return sizes;
  }
};
INSTANTIATE_TEST_SUITE_P(, BundleTest, testing::Values(PromisePath::direct, PromisePath::light),
                         [](const auto& parameter) { return std::string(get_name(parameter.param)); });

TEST_P(BundleTest, QueuedOrdersShareBundlesAndEachGetsEveryEvent) {
  enqueue_orders(1000);
  EXPECT_EQ(trader.client->get_unresolved_count(), 1000);
  ASSERT_TRUE(trader.wait_until_resolved());
  for (size_t index = 0; index < 1000; ++index) ASSERT_EQ(trader.signed_actions.at(index).tag, index + 1);
  EXPECT_THAT(take_bundle_sizes(), ElementsAre(128, 128, 128, 128, 128, 128, 128, 104));
  EXPECT_THAT(trader.saved, SizeIs(1000));
  EXPECT_TRUE(trader.saved == chain.executed_orders);
  EXPECT_TRUE(trader.preconfirmed == trader.saved);
  EXPECT_TRUE(trader.sequenced == trader.saved);
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_P(BundleTest, AnOrderAfterAQuietMomentWaitsForNothingAndTheNextOnesShareAPacket) {
  const Instant start_time = chain.loop.get_now();
  enqueue_orders(1);
  ASSERT_TRUE(chain.loop.run_until([&] { return !trader.signed_actions.empty(); }));
  EXPECT_EQ(chain.loop.get_now(), start_time);
  for (int count = 0; count < 3; ++count) {
    enqueue_orders(1);
    chain.loop.run_for(50us);
  }
  EXPECT_THAT(take_bundle_sizes(), ElementsAre(1, 3));
}

TEST_P(BundleTest, ABatchIsOneBundleAndFollowsTheQueuedOrders) {
  enqueue_orders(2);
  const std::vector<AccountOperation> batch{PlaceOrder{7}, PlaceOrder{8}, PlaceOrder{9}};
  const auto ids = trader.client->submit_batch(account, batch, {.first_tag = 20, .is_atomic = true}).value();
  ASSERT_TRUE(trader.wait_until_resolved());
  ASSERT_THAT(chain.executed_orders, SizeIs(5));
  EXPECT_TRUE(std::ranges::equal(ids, std::span(chain.executed_orders).last(3)));
  EXPECT_EQ(trader.signed_actions.back().tag, 22);
  EXPECT_TRUE(protocol::decode_bundle_header(trader.signed_actions.back().action.bundle->header).is_atomic);
  EXPECT_THAT(take_bundle_sizes(), ElementsAre(2, 3));

  for (const size_t size : {0, 129}) {
    EXPECT_EQ(trader.client->submit_batch(account, std::vector<AccountOperation>(size)).error(),
              SubmitError::invalid_bundle_size);
  }
}

TEST_P(BundleTest, ALostBundleIsDroppedWhole) {
  chain.is_losing_batches = true;
  enqueue_orders(3);
  enqueue(CancelOrder{9});
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_THAT(trader.dropped, SizeIs(4));
  EXPECT_EQ(trader.preconfirmed, trader.dropped);
}

TEST_P(BundleTest, ABundleIsSentAgainAfterAMoveAndExecutesOnce) {
  chain.validators[0].is_cut_off = true;
  enqueue_orders(10);
  chain.loop.run_for(10ms);
  chain.validators[0].ingress.reset();
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_THAT(trader.saved, SizeIs(10));
  EXPECT_TRUE(trader.saved == chain.executed_orders);
  EXPECT_THAT(take_bundle_sizes(), ElementsAre(10));
}

TEST_P(BundleTest, OnlyTheUnresolvedActionsOfAResumedBundleAreReported) {
  chain.is_losing_batches = true;
  enqueue_orders(3);
  chain.loop.run_for(5ms);
  trader.client.reset();
  chain.is_losing_batches = false;
  TestClient restarted(chain, 2);
  const std::vector<ResumedAction> unresolved(trader.signed_actions.begin() + 1, trader.signed_actions.end());
  restarted.add_account({.key = make_test_key(0),
                         .unresolved_actions = decode_resumed_actions(unresolved),
                         .awaited_actions = {{protocol::OrderId{1}, chain.get_height() + 1}}});
  ASSERT_TRUE(restarted.wait_until_resolved());
  ASSERT_THAT(chain.executed_orders, SizeIs(3));
  EXPECT_THAT(restarted.saved, ElementsAre(chain.executed_orders[1], chain.executed_orders[2]));
  EXPECT_THAT(restarted.dropped, ElementsAre(protocol::OrderId{1}));
}

struct RefusedBundleTest : BundleTest {};
INSTANTIATE_TEST_SUITE_P(, RefusedBundleTest, testing::Values(PromisePath::light));

TEST_P(RefusedBundleTest, CancelsGetBundlesOfTheirOwnForAWhile) {
  const auto enqueue_requotes = [this] {
    for (uint64_t id = 1; id <= 3; ++id) {
      enqueue(CancelOrder{1000 + id});
      enqueue_orders(1);
    }
  };
  const auto free_counts = std::exchange(chain.validators[0].free_counts, {});
  chain.validators[0].send_grant();
  enqueue_requotes();
  EXPECT_THAT(take_bundle_sizes(), ElementsAre(6));
  EXPECT_THAT(trader.refusals, SizeIs(6));
  chain.validators[0].free_counts = free_counts;
  chain.validators[0].send_grant();
  enqueue_requotes();
  EXPECT_THAT(take_bundle_sizes(), ElementsAre(3, 3));
  chain.loop.run_for(6s);
  EXPECT_THAT(trader.dropped, SizeIs(6));
  EXPECT_THAT(trader.saved, SizeIs(6));
  enqueue_requotes();
  EXPECT_THAT(take_bundle_sizes(), ElementsAre(6));
}

}  // namespace
}  // namespace tuvalo::client
