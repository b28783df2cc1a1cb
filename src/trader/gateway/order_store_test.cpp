#include "gateway/order_store.hpp"

#include <gmock/gmock.h>

#include "gateway/views.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

PlaceOrder make_terms(ClientOrderId id) { return {id, 0, Side::buy, Price(1000), Size(10)}; }
OrderId make_action_id(ClientOrderId id) { return crypto::hash_encoded("test/action", id); }

FillEvent make_fill(std::optional<ClientOrderId> id, int64_t price, int64_t size, int64_t remaining_size) {
  return {.client_order_id = id, .price = Price(price), .size = Size(size), .remaining_size = Size(remaining_size)};
}

struct OrderStoreTest : testing::Test {
  OrderStore store;
  std::vector<OrderChange> changes;
  Height height{100};

  OrderStoreTest() {
    store.apply(GatewayStarted{.next_order_id = 1});
    store.apply(AccountLoaded{{height}, height});
  }

  void send(ClientOrderId id) {
    const crypto::SignedAction action{encode_action({{}, AccountAction{{}, make_terms(id)}})};
    store.apply(ActionSent{make_action_id(id), action, fmt::format("name-{}", id)});
  }

  void save(std::vector<TradingEvent> events, std::vector<OrderOutcome> outcomes = {}) {
    const size_t event_count = events.size();
    const AccountUpdate update{.height = ++height,
                               .outcomes = std::move(outcomes),
                               .events = std::move(events),
                               .stealth_addresses = std::vector<crypto::StealthAddress>(event_count)};
    store.apply(UpdateSaved{update, 1, 1, std::vector<int64_t>(event_count, 100)}, &changes);
  }

  void open(ClientOrderId id) {
    send(id);
    save({OrderAcceptedEvent{make_terms(id)}}, {{make_action_id(id)}});
  }

  std::string get_field(ClientOrderId id, std::string_view name) const {
    return std::string(describe_order(*store.find_order(id), Market{}).at(name).as_string());
  }
};

TEST_F(OrderStoreTest, FollowsAnOrderThroughFillsAndAModify) {
  open(1);
  save({make_fill(1, 1000, 4, 6)});
  EXPECT_EQ(get_field(1, "status"), "PARTIALLY_FILLED");
  save({OrderModifiedEvent{1, 0, Price(1001), Size(2)}, make_fill(1, 1001, 2, 0)});
  EXPECT_EQ(get_field(1, "status"), "FILLED");
  EXPECT_EQ(get_field(1, "origQty"), "0.006");
  EXPECT_EQ(get_field(1, "avgPrice"), "100.03333");
  EXPECT_EQ(get_field(1, "cumQuote"), "0.600200");
  EXPECT_THAT(changes, SizeIs(4));
  EXPECT_THAT(store.get_unended_ids(), IsEmpty());
  EXPECT_THAT(store.get_pending_actions(), IsEmpty());
}

TEST_F(OrderStoreTest, ARefusalAtAdmissionIsNotFinal) {
  send(1);
  send(2);
  store.apply(ActionRefused{make_action_id(1), AdmissionRefusal::overloaded});
  store.apply(ActionRefused{make_action_id(2), AdmissionRefusal::overloaded});
  EXPECT_TRUE(store.get_pending_actions().at(0).is_refused);
  EXPECT_EQ(get_field(1, "stage"), "refused");

  store.apply(ActionExpired{make_action_id(1), true});
  save({OrderAcceptedEvent{make_terms(2)}}, {{make_action_id(2)}});
  EXPECT_EQ(get_field(1, "status"), "EXPIRED");
  EXPECT_EQ(get_field(1, "reason"), "dropped: overloaded");
  EXPECT_EQ(get_field(2, "stage"), "saved");
  EXPECT_EQ(make_admission_error(AdmissionRefusal::overloaded).code, ErrorCode::overloaded);
}

TEST_F(OrderStoreTest, ReportsOtherClientsOrdersAndLiquidations) {
  save({OrderAcceptedEvent{make_terms(7)}, make_fill(std::nullopt, 900, 3, 0)});
  EXPECT_EQ(get_field(7, "clientOrderId"), "external_7");
  EXPECT_EQ(changes.at(1).order.name, "autoclose-1");
  EXPECT_THAT(store.get_trades(), SizeIs(1));
  EXPECT_EQ(store.get_next_order_id(), 1);
}

TEST_F(OrderStoreTest, ASnapshotReplacesMissedUpdatesWithoutCountingAFillTwice) {
  open(1);
  open(2);
  PlaceOrder remaining = make_terms(2);
  remaining.size = Size(6);
  store.apply(AccountLoaded{{height + 1, {.open_orders = {{remaining, Size(4)}}}}, height, 0, {100}});
  save({make_fill(2, 1000, 4, 6)});
  EXPECT_EQ(get_field(1, "stage"), "unknown");
  EXPECT_EQ(get_field(2, "executedQty"), "0.004");
  save({make_fill(2, 1000, 6, 0)});
  EXPECT_EQ(get_field(2, "executedQty"), "0.010");
  EXPECT_EQ(get_field(2, "avgPrice"), "100.00000");
}

TEST_F(OrderStoreTest, ACheckpointRestoresNamesAndPendingActionsInOrder) {
  open(1);
  for (const ClientOrderId id : {2, 3, 4, 5}) send(id);
  const OrderStore restored = decode<OrderStore>(encode(store)).value();
  EXPECT_EQ(restored.find_order_by_name("name-1")->status, OrderStatus::open);
  EXPECT_THAT(restored.get_unended_ids(), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_EQ(restored.get_delivered_height(), height);
  EXPECT_EQ(restored.get_next_order_id(), 6);
  ClientOrderId expected_id = 2;
  for (const PendingAction& action : restored.get_pending_actions()) EXPECT_EQ(action.placed_order_id, expected_id++);
  EXPECT_EQ(expected_id, 6);
}

TEST_F(OrderStoreTest, ForgetsOnlyTheOldestEndedOrders) {
  open(1);
  for (ClientOrderId id = 2; id < OrderStore::max_ended_order_count + 10; ++id) {
    send(id);
    store.apply(ActionExpired{make_action_id(id), true});
  }
  EXPECT_NE(store.find_order_by_name("name-1"), nullptr);
  EXPECT_EQ(store.find_order_by_name("name-2"), nullptr);
  EXPECT_LE(store.get_orders().size(), OrderStore::max_ended_order_count + 2);
}

}  // namespace
}  // namespace tuvalo::gateway
