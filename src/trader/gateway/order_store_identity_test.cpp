// Orders that share a client order id, and events that say less than the chain has done.
#include <gtest/gtest-spi.h>

#include "gateway/order_store_testing.hpp"

namespace tuvalo::gateway {
namespace {

using namespace store_testing;
using testing::IsEmpty;
using testing::SizeIs;

struct OrderIdentityTest : OrderStoreTest {
  static constexpr ClientOrderId cancel_action_id = 1'000;

  // Leaves the rejected order 1 and its pending retry 2, which share the chain id 1, with a cancel of the first in
  // flight.
  void retry_rejected_order() {
    send(1);
    store.apply(make_sent_record(cancel_action_id, CancelOrder{1, 0}));
    save({}, {{make_action_id(1), 0, TradingRefusal::post_only_would_cross}});
    store.apply(OrderQueued{make_terms(1), "name-1"});
  }

  void send_without_outcome(ClientOrderId id) {
    send(id);
    store.apply(ActionExpired{make_action_id(id), false});
  }

  static PlaceOrder make_other_terms(ClientOrderId id) { return {id, 0, Side::sell, Price(1'100), Size(4)}; }
};

TEST_F(OrderIdentityTest, ARejectedOrderIsArchivedNoLaterThanItsRetry) {
  retry_rejected_order();
  EXPECT_TRUE(store.is_blocked_id(1, height));
  save({}, {{make_action_id(cancel_action_id), 0, TradingRefusal::unknown_order}});
  height = height + 100;
  EXPECT_FALSE(store.is_blocked_id(1, height));
  open(1);
  save({make_fill(1, 1'000, 10, 0)});
  EXPECT_THAT(archive_rows(0).orders, SizeIs(2));
  EXPECT_EQ(store.find_order_by_chain_id(1), nullptr);
}

TEST_F(OrderIdentityTest, ACheckpointKeepsAnIdBlockedOnlyWhileItsCancelIsPending) {
  retry_rejected_order();
  store = OrderStore::decode_checkpoint(store.encode_checkpoint()).value();
  EXPECT_TRUE(store.is_blocked_id(1, height + 100));
  store.apply(ActionExpired{make_action_id(cancel_action_id), true});
  for (const auto& [id, order] : store.get_orders()) EXPECT_EQ(order.pending_cancel_count, 0) << id;
}

TEST_F(OrderIdentityTest, OnlyTheLatestAttemptOwnsAChainId) {
  retry_rejected_order();
  EXPECT_FALSE(store.is_owner_of_chain_id(*store.find_order(1)));
  EXPECT_TRUE(store.is_owner_of_chain_id(*store.find_order(2)));
}

TEST_F(OrderIdentityTest, AnAcceptedOrderReplacesTheTermsOfOneWithoutAnOutcome) {
  send_without_outcome(1);
  send_without_outcome(2);
  save({OrderAcceptedEvent{make_other_terms(1)}});
  EXPECT_EQ(store.find_order(1)->terms, make_other_terms(1));
  store.apply(AccountLoaded{{height, {.open_orders = {{make_other_terms(2), Size()}}}}, height});
  EXPECT_EQ(store.find_order(2)->terms, make_other_terms(2));
}

TEST_F(OrderIdentityTest, ARecoveredFillOnTheOtherSideIsOfAnotherOrder) {
  send_without_outcome(1);
  store.apply(UpdatesMissed{++height});
  store.apply(AccountLoaded{{height}, height});
  const Note note{.side = Side::sell, .size = Size(4), .client_order_id = 1, .completes_order = true};
  HistoryRecovered::OrderFills fills{1, Size(4)};
  fills.set_last_fill(note);
  store.apply(HistoryRecovered{{{{.height = height, .note = note}}}, {fills}});
  EXPECT_EQ(get_field(1, "status"), "FILLED");
  EXPECT_EQ(get_field(1, "side"), "SELL");
  EXPECT_EQ(get_field(1, "origQty"), "0.004");
}

TEST_F(OrderIdentityTest, ADuplicateOfAnOrderOfTheSameBlockIsNeverUnknown) {
  send(1);
  save({OrderAcceptedEvent{make_terms(1)}}, {{make_action_id(1), 1, TradingRefusal::duplicate_client_order_id, 1}});
  ASSERT_THAT(changes, SizeIs(1));
  EXPECT_EQ(changes.front().order.status, OrderStatus::open);
}

TEST_F(OrderIdentityTest, ACancelAllEndsItsOrdersBeforeTheirDeferredEvents) {
  PlaceOrder stop = make_terms(2);
  stop.trigger = TriggerType::stop;
  PlaceOrder other_market = make_terms(3);
  other_market.market = 1;
  open(1);
  save({OrderAcceptedEvent{stop}, OrderAcceptedEvent{other_market}});
  store.apply(make_sent_record(cancel_action_id, CancelAll{0, CancelScope::resting}));
  // The cancel-all follows the fill, and precedes the other two events.
  save({make_fill(1, 1'000, 4, 6), OrderAcceptedEvent{make_terms(4)}, OrderTriggeredEvent{2, 0}},
       {{.order_id = make_action_id(cancel_action_id), .first_event_index = 1}});
  EXPECT_THAT(store.get_unended_ids(), testing::ElementsAre(2, 3, 4));
  EXPECT_EQ(get_field(1, "status"), "CANCELED");
  EXPECT_EQ(get_field(1, "executedQty"), "0.004");
  changes.clear();
  save({OrderCancelledEvent{1, 0, CancelReason::cancel_all, Size(6)}});
  EXPECT_THAT(changes, IsEmpty());
}

// The outcome is that of another client's cancel-all, whose events are deferred.
TEST_F(OrderIdentityTest, KnownIssueG90) {
  open(1);
  save({}, {{make_action_id(cancel_action_id)}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_field(1, "status"), "CANCELED"), "NEW");
}

TEST_F(OrderIdentityTest, AFiredStopOfAWholePositionHasItsSize) {
  PlaceOrder stop{1, 0, Side::sell, Price(), Size()};
  stop.trigger = TriggerType::stop;
  stop.reduce_only = true;
  store.apply(AccountLoaded{{height, {.positions = {{.size = Size(30)}}}}, height});
  save({OrderAcceptedEvent{stop}});
  save({OrderTriggeredEvent{1, 0}});
  EXPECT_EQ(get_field(1, "origQty"), "0.030");
}

}  // namespace
}  // namespace tuvalo::gateway
