#include "gateway/order_store.hpp"

#include <gmock/gmock.h>

#include "frozen/exchange/used_ids.hpp"
#include "gateway/order_store_testing.hpp"
#include "gateway/refusals.hpp"
#include "gateway/views.hpp"

namespace tuvalo::gateway {
namespace {

using namespace store_testing;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// The set of ids of version 2 is the reference, with other clients whose ids are scattered or fill each other's gaps.
TEST_F(OrderStoreTest, ResolvesLostOrdersOnlyIfTheChainRemembersThem) {
  open(1);
  store.apply(GatewayStarted{.next_order_id = 100});
  ASSERT_EQ(store.get_lost_orders(), LostOrders::unchecked);
  store.apply(LostOrdersChecked{LostOrders::unprovable});
  store.apply(GatewayStopped{});
  store.apply(GatewayStarted{.next_order_id = 200});
  for (const bool fills_gaps : {false, true}) {
    for (uint64_t other_count = 0; other_count < 150; ++other_count) {
      frozen::exchange::UsedIds ids;
      const auto insert_id = [&](ClientOrderId id) { ids.insert(id, frozen::exchange::base_id_runs); };
      insert_id(1);
      insert_id(derive_chain_order_id("lost"));
      for (uint64_t index = 0; index < other_count; ++index) insert_id(1000 + 2 * index);
      for (uint64_t index = 0; fills_gaps && index < other_count; ++index) insert_id(1001 + 2 * index);
      OrderStore restarted = OrderStore::decode_checkpoint(store.encode_checkpoint()).value();
      restarted.apply(UsedIdsLoaded{ids.list_runs()});
      const bool is_remembered = ids.contains(derive_chain_order_id("lost"));
      EXPECT_EQ(restarted.is_unseen_name("lost"), is_remembered) << other_count;
      EXPECT_EQ(restarted.get_lost_orders() == LostOrders::resolved, is_remembered) << other_count;
    }
  }
}

TEST_F(OrderStoreTest, ACleanStopLosesNoOrder) {
  store.apply(GatewayStopped{});
  store.apply(GatewayStarted{.next_order_id = 100});
  EXPECT_EQ(store.get_lost_orders(), LostOrders::resolved);
}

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
  EXPECT_THAT(store.get_actions().list_actions(), IsEmpty());
}

TEST_F(OrderStoreTest, ARefusalAtAdmissionIsNotFinal) {
  send(1);
  send(2);
  store.apply(ActionRefused{make_action_id(1), AdmissionRefusal::overloaded});
  store.apply(ActionRefused{make_action_id(2), AdmissionRefusal::overloaded});
  EXPECT_TRUE(store.get_actions().list_actions().at(0).is_refused);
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
  EXPECT_EQ(get_field(1, "clientOrderId"), "external_7");
  EXPECT_EQ(changes.at(1).order.name, fmt::format("autoclose-{}", compute_first_note_id(height)));
  ASSERT_THAT(store.get_trades(), SizeIs(1));
  EXPECT_EQ(store.get_trades()[0].order_id, 2);
  EXPECT_EQ(get_field(2, "status"), "FILLED");
  EXPECT_EQ(store.get_next_order_id(), 3);
}

TEST_F(OrderStoreTest, RenumbersOnlyTheOrdersOfAnOldJournalThatACursorWouldSkipTo) {
  store = {};
  store.apply(GatewayStarted{.next_order_id = 10});
  open(10);
  save({OrderAcceptedEvent{make_terms(900)}, OrderAcceptedEvent{make_terms(3)}, make_fill(900, 1000, 4, 6),
        make_fill(std::nullopt, 900, 3, 0)});
  send(11);
  store.apply(GatewayStarted{.next_order_id = 50});
  store.apply(NumberingStarted{});
  store = OrderStore::decode_checkpoint(store.encode_checkpoint()).value();
  EXPECT_THAT(store.get_unended_ids(), ElementsAre(3, 10, 11, 50));
  EXPECT_EQ(store.get_trades().at(0).order_id, 50);
  EXPECT_EQ(get_field(store.get_trades().at(1).order_id, "clientOrderId"), "autoclose-2");
  save({make_fill(900, 1000, 6, 0)});
  EXPECT_EQ(get_field(50, "status"), "FILLED");
  EXPECT_TRUE(store.is_skipped_id(12));
  EXPECT_FALSE(store.is_skipped_id(11) || store.is_skipped_id(50));
}

TEST_F(OrderStoreTest, ARetryThatRacesItsUnrecordedOriginalYieldsOneOrder) {
  const PlaceOrder terms = make_terms(derive_chain_order_id("retried"));
  store.apply(make_sent_record(2, terms, "retried"));
  save({OrderAcceptedEvent{terms}},
       {{make_action_id(1)}, {make_action_id(2), 1, TradingRefusal::duplicate_client_order_id}});
  EXPECT_THAT(store.get_orders(), SizeIs(1));
  EXPECT_EQ(store.find_order_by_name("retried")->status, OrderStatus::open);
}

TEST_F(OrderStoreTest, ReportsADroppedCancelOfAnOpenOrder) {
  open(1);
  store.apply(make_sent_record(2, CancelOrder{1}));
  store.apply(ActionExpired{make_action_id(2), true}, &changes);
  const json::value event = describe_order_change(changes.back(), Market{}, 0).at(0).at("o");
  EXPECT_EQ(event.at("x"), "REJECTED");
  EXPECT_EQ(event.at("X"), "NEW");
}

TEST_F(OrderStoreTest, ReportsAFailedCancelOfAStop) {
  const Order stop{.terms = {.trigger = TriggerType::stop}, .status = OrderStatus::open};
  const json::object event = describe_order_change({ChangeKind::change_failed, stop}, Market{}, 0).back();
  ASSERT_EQ(event.at("e"), "ORDER_TRADE_UPDATE");
  EXPECT_EQ(event.at("o").at("x"), "REJECTED");
}

TEST_F(OrderStoreTest, ReportsFundingApartFromTheFillThatSettlesIt) {
  const FillEvent fill{.client_order_id = 1, .realized_pnl = Money(50), .fee = Money(8), .amount = Money(42)};
  const std::vector<TradingEvent> events{FundingEvent{0, Money(-5)}, fill};
  save(events);
  std::vector<std::pair<IncomeType, int64_t>> incomes;
  for (const Income& income : store.get_incomes()) incomes.emplace_back(income.type, income.amount.value);
  EXPECT_THAT(incomes, ElementsAre(std::pair(IncomeType::funding_fee, -5), std::pair(IncomeType::realized_pnl, 50),
                                   std::pair(IncomeType::commission, -8)));

  const auto updates = list_account_changes({{.events = events, .balance = Money(137)}}, store);
  ASSERT_THAT(updates, SizeIs(2));
  EXPECT_EQ(std::get<BalanceChange>(updates[0].change).cause, "FUNDING_FEE");
  EXPECT_EQ(std::get<BalanceChange>(updates[0].change).balance, Money(95));
  EXPECT_EQ(std::get<BalanceChange>(updates[1].change).balance, Money(137));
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
  EXPECT_EQ(get_field(2, "avgPrice"), "NaN");
  EXPECT_TRUE(store.find_order(2)->is_notional_estimated);
  EXPECT_FALSE(store.find_order(1)->is_notional_estimated);
}

TEST_F(OrderStoreTest, MissedUpdatesLeaveTheFilledSizeUnknownAndAReloadOwedAcrossARestart) {
  open(1);
  open(2);
  store.apply(UpdatesMissed{++height});
  save({OrderCancelledEvent{1, 0, CancelReason::requested, Size(3)}});
  store = OrderStore::decode_checkpoint(store.encode_checkpoint()).value();
  EXPECT_TRUE(store.needs_reload());
  store.apply(AccountLoaded{{height}, height});
  EXPECT_FALSE(store.needs_reload());
  EXPECT_THAT(store.get_unended_ids(), IsEmpty());
  for (const auto& [id, order] : store.get_orders()) {
    EXPECT_TRUE(describe_order(order, Market{}).at("executedQty").is_null()) << id;
  }
}

TEST_F(OrderStoreTest, AnExpiredOrderIsDroppedOnlyIfTheChainWouldRememberIt) {
  const ClientOrderId id = derive_chain_order_id("expired");
  send(id);
  store.apply(ActionExpired{make_action_id(id), false});
  ASSERT_TRUE(store.needs_reload());
  const auto load_order = [&](const UsedIdsLoaded& used_ids) {
    OrderStore copy = store;
    copy.apply(used_ids);
    return *copy.find_order(1);
  };
  EXPECT_TRUE(load_order({}).had_no_effect());
  const Order accepted = load_order({{{id, id}}});
  EXPECT_FALSE(accepted.had_no_effect() || accepted.is_acceptance_unknown);
  UsedIdsLoaded later_ids;
  for (uint64_t index = 1; index <= 100; ++index) later_ids.runs.emplace_back(id + 2 * index, id + 2 * index);
  EXPECT_TRUE(load_order(later_ids).is_acceptance_unknown);
}

TEST_F(OrderStoreTest, CreationTimesRiseWithIds) {
  store.apply(make_sent_record(1, make_terms(1), "own", 5'000'000));
  store.apply(UpdateSaved{{.height = ++height, .events = {OrderAcceptedEvent{make_terms(7)}}}, 4'900, 5'100'000});
  EXPECT_EQ(store.find_order(2)->create_time_ms, 5'000);
}

TEST_F(OrderStoreTest, FindsAnUnnamedOrderOfAnEarlierReleaseByItsName) {
  const ClientOrderId id = OrderStore::min_order_id + 5;
  save({OrderAcceptedEvent{make_terms(id)}, OrderAcceptedEvent{make_terms(7)}});
  EXPECT_EQ(store.find_order_by_name(fmt::format("order_{}", id)), store.find_order(1));
  EXPECT_EQ(store.find_order_by_name("order_7"), nullptr);
}

TEST_F(OrderStoreTest, AQueuedOrderIsDroppedAfterACrashOnlyOnceItCannotExecute) {
  for (const ClientOrderId id : {1, 2}) store.apply(OrderQueued{make_terms(id), fmt::format("name-{}", id)});
  store.apply(GatewayStarted{.next_order_id = 100});
  EXPECT_THAT(store.get_unended_ids(), ElementsAre(1, 2));
  save({OrderAcceptedEvent{make_terms(1)}});
  store.apply(LostOrdersChecked{LostOrders::resolved});
  EXPECT_THAT(store.get_unended_ids(), ElementsAre(1));
  EXPECT_TRUE(store.find_order(2)->had_no_effect());
}

TEST_F(OrderStoreTest, AGatewaysOrdersInAGapShowThatACleanlyStoppedJournalIsOld) {
  store.apply(GatewayStopped{});
  store.apply(GatewayStarted{.next_order_id = 100});
  store.apply(UpdatesMissed{++height});
  UsedIdsLoaded used_ids;
  for (int index = 0; index < 100; ++index) {
    const ClientOrderId id = derive_chain_order_id(std::to_string(index));
    used_ids.runs.emplace_back(id, id);
  }
  store.apply(used_ids);
  EXPECT_EQ(store.get_lost_orders(), LostOrders::unprovable);
}

TEST_F(OrderStoreTest, AMarginTransferHasThePositionOfItsOwnBlock) {
  store.apply(UpdateSaved{{.height = ++height, .positions = {{0, Size(3), Money(300)}}}});
  std::vector<AccountChange> updates =
      list_account_changes({{.events = {MarginSettingsEvent{0, 0, MarginMode::isolated, Money(50)}}}}, store);
  ASSERT_THAT(updates, SizeIs(1));
  const AccountView later_view{.positions = {{.size = Size(9)}}};
  set_account_details(updates[0], &later_view);
  EXPECT_THAT(std::get<BalanceChange>(updates[0].change).positions,
              ElementsAre(std::pair(PositionUpdate{0, Size(3), Money(300)}, MarginMode::isolated)));
}

TEST_F(OrderStoreTest, SettingTheSameLeverageIsNoMarginTransfer) {
  const MarginSettingsEvent settings{0, 10, MarginMode::isolated, Money(50)};
  save({settings});
  store.apply(make_sent_record(1, SetLeverage{0, 10}));
  const auto updates = list_account_changes(
      {{.outcomes = {{.order_id = make_action_id(1), .event_count = 1}}, .events = {settings}}}, store);
  ASSERT_THAT(updates, SizeIs(1));
  EXPECT_TRUE(std::holds_alternative<MarginSettingsEvent>(updates[0].change));
}

TEST_F(OrderStoreTest, ABundleGivesTheSameStateWithAndWithoutItsUnsentActions) {
  const std::vector<Action> actions{{{Height(120)}, AccountAction{{}, make_terms(1)}},
                                    {{}, AccountAction{{}, CancelOrder{1}}},
                                    {{}, AccountAction{{}, make_terms(2)}}};
  const BundleSent record{
      std::make_shared<crypto::SignedBundle>(encode_bundle(actions)),
      {{make_action_id(1), "first", 5}, {make_action_id(9), "", 6}, {make_action_id(2), "last", 7}}};
  OrderStore replayed = store;
  replayed.apply(record);
  store.add_unsent_action(make_terms(1), "first", 5);
  store.add_unsent_action(CancelOrder{1}, "", 6);
  EXPECT_TRUE(store.get_actions().has_action_up_to(1));
  store.add_unsent_action(make_terms(2), "last", 7);
  store.apply(record);
  EXPECT_TRUE(store.encode_checkpoint() == replayed.encode_checkpoint());

  save({OrderAcceptedEvent{make_terms(1)}}, {{make_action_id(1)}, {make_action_id(9)}});
  const OrderStore restored = OrderStore::decode_checkpoint(store.encode_checkpoint()).value();
  const std::vector<PendingAction> pending = restored.get_actions().list_actions();
  ASSERT_EQ(pending.size(), 1);
  const client::SignedAction resumed = restored.get_actions().find_signed_action(pending[0]).value();
  EXPECT_TRUE(*resumed.bundle == *record.bundle);
  EXPECT_EQ(resumed.index, 2);
  save({OrderAcceptedEvent{make_terms(2)}}, {{make_action_id(2)}});
  EXPECT_FALSE(store.get_actions().find_signed_action(pending[0]));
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
  for (const PendingAction& action : restored.get_actions().list_actions())
    EXPECT_EQ(action.placed_order_id, expected_id++);
  EXPECT_EQ(expected_id, 6);
}

TEST_F(OrderStoreTest, ArchivesOnlyTheOldestEndedOrders) {
  open(1);
  for (ClientOrderId id = 2; id < 10; ++id) {
    send(id);
    store.apply(ActionExpired{make_action_id(id), true});
  }
  EXPECT_THAT(archive_rows(3).orders, SizeIs(5));
  EXPECT_NE(store.find_order_by_name("name-1"), nullptr);
  EXPECT_EQ(store.find_order_by_name("name-2"), nullptr);
  EXPECT_THAT(store.get_orders(), SizeIs(4));
}

TEST_F(OrderStoreTest, ABurstLeavesNoLargeTables) {
  constexpr ClientOrderId order_count = 5'000;
  for (ClientOrderId id = 1; id <= order_count; ++id) send(id);
  for (ClientOrderId id = 1; id <= order_count; ++id)
    save({OrderAcceptedEvent{make_terms(id)}, make_fill(id, 1000, 10, 0)}, {{make_action_id(id)}});
  store.apply(store.make_archival_record(store.select_final_rows({20, SIZE_MAX, height, UINT64_MAX})).value());
  EXPECT_EQ(store.get_orders().size(), 20);
  EXPECT_LT(store.get_bucket_count(), 100);
}

TEST_F(OrderStoreTest, KeepsABatchWhoseOrderChangedWhileItWasWritten) {
  save({OrderAcceptedEvent{make_terms(7)}, make_fill(7, 1000, 10, 0)});
  const RowBatch batch = store.select_final_rows({.max_count = 10, .height = height});
  EXPECT_TRUE(store.make_archival_record(batch));
  store.apply(OrderNamed{1, "named"});
  EXPECT_FALSE(store.make_archival_record(batch));
}

}  // namespace
}  // namespace tuvalo::gateway
