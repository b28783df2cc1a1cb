#include "exchange/id_runs.hpp"
#include "gateway/order_store_testing.hpp"

namespace tuvalo::gateway {
namespace {

using namespace store_testing;
using exchange::forgotten_ids_marker;

struct OutageTest : OrderStoreTest {
  void load_used_ids(const std::set<ClientOrderId>& ids) {
    UsedIdsLoaded record;
    for (const ClientOrderId id : ids) record.runs.emplace_back(id, id);
    store.apply(ProtocolVersionRead{3});
    store.apply(record);
    store.apply(AccountLoaded{{height}, height});
    store = OrderStore::decode_checkpoint(store.encode_checkpoint()).value();
  }

  // The status, price, origQty and executedQty.
  json::array describe_outcome(LocalOrderId id) const {
    const json::object row = describe_order(store.get_orders().at(id), Market{});
    return {row.at("status"), row.at("price"), row.at("origQty"), row.at("executedQty")};
  }
};

// A modify may have lowered the first order's size to 5 lots, or raised the second's above 10.
TEST_F(OutageTest, FillsDoNotShowHowARestingOrderEnded) {
  open(1);
  open(2);
  store.apply(UpdatesMissed{++height});
  load_used_ids({1, 2});
  store.apply(HistoryRecovered{{}, {{1, Size(5), Money(500'000)}, {2, Size(10), Money(1'000'000)}}});
  EXPECT_EQ(describe_outcome(1), (json::array{"UNKNOWN", nullptr, nullptr, "0.005"}));
  EXPECT_EQ(describe_outcome(2), (json::array{"UNKNOWN", nullptr, nullptr, "0.010"}));
}

TEST_F(OutageTest, ACompletingFillShowsThatARestingOrderFilled) {
  open(1);
  store.apply(UpdatesMissed{++height});
  load_used_ids({1, 7});
  const Note note{.price = Price(1005), .size = Size(5), .client_order_id = 7, .completes_order = true};
  HistoryRecovered::OrderFills fills{1, Size(5)};
  fills.set_last_fill(note);
  store.apply(HistoryRecovered{{{{.height = height, .note = note}}}, {fills}});
  EXPECT_EQ(describe_outcome(1), (json::array{"FILLED", "100.5", "0.005", "0.005"}));
  // The second began in the gap, and may be a pegged order with another limit.
  EXPECT_EQ(describe_outcome(2), (json::array{"FILLED", nullptr, "0.005", "0.005"}));
}

// tests/gateway/gateway_long_absence.test.js checks that validators still hold such an update after a long absence.
TEST_F(OutageTest, AnUpdateThatFollowsAGapGivesACancelledOrderItsStatus) {
  open(1);
  store.apply(UpdatesMissed{++height});
  save({OrderCancelledEvent{1, 0, CancelReason::requested, Size(10)}});
  load_used_ids({1});
  store.apply(HistoryRecovered{{}, {{1}}});
  EXPECT_EQ(get_field(1, "executedQty"), "0.000");
  EXPECT_EQ(get_field(1, "status"), "CANCELED");
}

TEST_F(OutageTest, FillsShowHowAnImmediateOrderEnded) {
  for (const ClientOrderId id : {1, 2, 3}) {
    PlaceOrder stop = make_terms(id);
    stop.time_in_force = TimeInForce::ioc;
    stop.trigger = TriggerType::stop;
    save({OrderAcceptedEvent{stop}});
  }
  store.apply(UpdatesMissed{++height});
  load_used_ids({1, 2, 3});
  store.apply(HistoryRecovered{{}, {{1, Size(10)}, {2, Size(4)}, {3}}});
  EXPECT_EQ(describe_outcome(1), (json::array{"FILLED", "100.0", "0.010", "0.010"}));
  EXPECT_EQ(describe_outcome(2), (json::array{"EXPIRED", "100.0", "0.010", "0.004"}));
  EXPECT_EQ(describe_outcome(3), (json::array{"UNKNOWN", "100.0", "0.010", "0.000"}));
}

TEST_F(OutageTest, EventsAfterAGapGiveTheTermsOfAModifiedOrder) {
  open(1);
  open(2);
  store.apply(UpdatesMissed{++height});
  FillEvent maker_fill = make_fill(2, 1'005, 2, 0);
  maker_fill.type = FillType::maker;
  save({OrderCancelledEvent{1, 0, CancelReason::requested, Size(13)}, maker_fill});
  load_used_ids({1, 2});
  store.apply(HistoryRecovered{{}, {{1, Size(7)}, {2, Size(5)}}});
  EXPECT_EQ(describe_outcome(1), (json::array{"CANCELED", nullptr, "0.020", "0.007"}));
  EXPECT_EQ(describe_outcome(2), (json::array{"FILLED", "100.5", "0.005", "0.005"}));
}

TEST_F(OutageTest, EveryTradeOfAnOrderThatBeganInAGapHasThatOrder) {
  store.apply(UpdatesMissed{++height});
  const statement::Entry entry{.height = height, .note = {.price = Price(1000), .size = Size(5), .client_order_id = 7}};
  save({make_fill(9, 1'000, 2, 0)});
  load_used_ids({7, 9});
  EXPECT_TRUE(store.find_unlisted_orders());
  store.apply(HistoryRecovered{{{entry, Money(500'000)}, {entry, Money(500'000)}}, {{1, Size(2)}}});
  EXPECT_FALSE(store.find_unlisted_orders());
  const std::deque<Trade>& trades = store.get_trades();
  EXPECT_EQ(trades.at(0).order_id, trades.at(1).order_id);
  EXPECT_EQ(describe_outcome(trades.at(0).order_id), (json::array{"UNKNOWN", nullptr, nullptr, "0.010"}));
  EXPECT_EQ(describe_outcome(trades.at(2).order_id), (json::array{"FILLED", nullptr, "0.002", "0.002"}));
}

TEST_F(OutageTest, AnOrderOfAGapWithoutFillsIsMissingUntilAcknowledged) {
  load_used_ids({5});
  store.apply(UpdatesMissed{++height});
  load_used_ids({5});
  EXPECT_FALSE(store.find_unlisted_orders());
  store.apply(UpdatesMissed{++height});
  load_used_ids({5, 7});
  EXPECT_TRUE(store.find_unlisted_orders());
  store.apply(HistoryGapsAcknowledged{});
  EXPECT_FALSE(store.find_unlisted_orders());
  EXPECT_TRUE(store.is_unseen_chain_id(7));
}

TEST_F(OutageTest, AReloadDoesNotRecoverTheNameOfALostOrderOfRelease030) {
  const LocalOrderId lost_id = OrderStore::min_order_id + 5;
  store.apply(GatewayStarted{.next_order_id = lost_id});
  store.apply(GatewayStarted{.next_order_id = 2 * lost_id});
  save({OrderAcceptedEvent{make_terms(lost_id)}});
  store.apply(UpdatesMissed{++height});
  load_used_ids({lost_id});
  EXPECT_TRUE(store.has_forgotten_names());
}

TEST_F(OutageTest, AFullCheckpointOfFormat2HasForgottenNames) {
  // An empty container encodes as a zero count, and an empty optional as false.
  const std::vector<uint64_t> empty;
  const auto decode_store = [&](size_t ended_count) {
    const Bytes checkpoint = encode(uint8_t{2}, false, false, Height(), uint64_t{0}, uint64_t{0}, empty, empty, empty,
                                    std::vector<LocalOrderId>(ended_count), empty, true, empty, empty, empty, false,
                                    LostOrders::resolved, LocalOrderId{0});
    return OrderStore::decode_checkpoint(checkpoint).value();
  };
  EXPECT_FALSE(decode_store(OrderStore::former_row_limit - 1).has_forgotten_names());
  store = OrderStore::decode_checkpoint(decode_store(OrderStore::former_row_limit).encode_checkpoint()).value();
  EXPECT_TRUE(store.has_forgotten_names());
  store.apply(HistoryGapsAcknowledged{});
  EXPECT_FALSE(store.has_forgotten_names());
}

TEST_F(OutageTest, ANewJournalTrustsUnusedNamesOnlyIfTheChainHasForgottenNoId) {
  for (const bool has_forgotten : {false, true}) {
    store = {};
    store.apply(GatewayStarted{.next_order_id = 1});
    store.apply(UpdatesMissed{height});
    load_used_ids({has_forgotten ? forgotten_ids_marker : 1, derive_chain_order_id("earlier")});
    EXPECT_EQ(store.get_lost_orders(), has_forgotten ? LostOrders::unprovable : LostOrders::resolved);
  }
}

// The store knows every id that the chain has, since orders after the gap have evicted those of the gap.
TEST_F(OutageTest, OnlyADerivedIdFromBeforeAGapProvesThatTheChainRemembersTheGap) {
  const ClientOrderId earlier_id = derive_chain_order_id("earlier");
  const ClientOrderId later_id = derive_chain_order_id("later");
  open(1);
  open(earlier_id);
  send(later_id);
  store.apply(UpdatesMissed{++height});
  save({OrderAcceptedEvent{make_terms(later_id)}}, {{make_action_id(later_id)}});
  load_used_ids({1, forgotten_ids_marker, later_id});
  EXPECT_EQ(store.get_lost_orders(), LostOrders::unprovable);
  load_used_ids({1, forgotten_ids_marker, earlier_id, later_id});
  EXPECT_EQ(store.get_lost_orders(), LostOrders::resolved);
}

TEST_F(OutageTest, AnOrderStaysInTheStoreWhileItsFillsOrItsAcceptanceAreUnknown) {
  open(1);
  send(2);
  store.apply(UpdatesMissed{++height});
  store.apply(ActionExpired{make_action_id(2), false});
  load_used_ids({1});
  EXPECT_THAT(archive_rows(0).orders, testing::IsEmpty());
  store.apply(HistoryRecovered{{}, {{1}, {2}}});
  EXPECT_EQ(archive_rows(0).orders.at(0).id, 1);
  EXPECT_TRUE(store.find_order(2)->is_acceptance_unknown);
}

// Only a checkpoint of release 0.5.0 has such ids. They follow the runs of used ids.
TEST_F(OutageTest, TheNameOfAnEvictedOrderOfUnknownAcceptanceStaysUncertain) {
  const std::vector<UsedIdRun> runs{{0x4142'4344'4546'4748, 0x4142'4344'4546'4749}};
  store.apply(UsedIdsLoaded{runs});
  std::string checkpoint(to_text(store.encode_checkpoint()));
  const Bytes without_id = encode(runs, std::set<ClientOrderId>());
  const Bytes with_id = encode(runs, std::set{derive_chain_order_id("unknown")});
  checkpoint.replace(checkpoint.find(to_text(without_id)), without_id.size(), to_text(with_id));
  store = OrderStore::decode_checkpoint(to_bytes(checkpoint)).value();
  archive_rows(0);
  EXPECT_TRUE(store.is_uncertain_name("unknown"));
  EXPECT_FALSE(store.is_uncertain_name("dropped"));
}

TEST_F(OutageTest, ARestartRemembersThatAPendingActionMayHaveExecutedInAGap) {
  send(1);
  EXPECT_FALSE(store.may_have_missed_outcome(make_action_id(1)));
  store.apply(UpdatesMissed{++height});
  send(2);
  save({});
  store = OrderStore::decode_checkpoint(store.encode_checkpoint()).value();
  EXPECT_TRUE(store.may_have_missed_outcome(make_action_id(1)));
  EXPECT_FALSE(store.may_have_missed_outcome(make_action_id(2)));
}

TEST_F(OutageTest, AnArchivedOrderIsNotMissingAfterAGap) {
  open(1);
  save({make_fill(1, 1'000, 10, 0)});
  archive_rows(0);
  store.apply(UpdatesMissed{++height});
  load_used_ids({1});
  EXPECT_TRUE(store.find_unlisted_orders());
  store.apply(ArchivedOrdersFound{{1}});
  EXPECT_FALSE(store.find_unlisted_orders());
}

}  // namespace
}  // namespace tuvalo::gateway
