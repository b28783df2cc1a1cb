#include "gateway/completeness.hpp"

#include "gateway/history_recovery.hpp"
#include "gateway/order_store_testing.hpp"

namespace tuvalo::gateway {
namespace {

using namespace store_testing;

struct CompletenessTest : OrderStoreTest {
  // For a page that is not full.
  bool is_complete(RowKind kind, Page page = {}) {
    store = OrderStore::decode_checkpoint(store.encode_checkpoint()).value();
    if (page.end_time_ms == 0) page.end_time_ms = UINT64_MAX;
    return check_completeness(list_missing_ranges(store, {kind}, page), {page, std::nullopt}).has_value();
  }

  // Recovers the history before height 100, which has `count` fills with the times 1, 2 and so on.
  void recover_fills(size_t count, uint64_t first_fill_number = 1) {
    store.apply(UsedIdsLoaded{{{7, 7}}});
    store.apply(EarlierHistoryMissed{1'000'000});
    HistoryRecovered record;
    for (uint64_t index = 0; index < count; ++index) {
      Note note{.size = Size(1), .client_order_id = 7 + index / 3};
      note.amount = -(note.fee = Money(1));
      record.entries.push_back({{.height = Height(50), .time_ms = 1 + index, .note = note},
                                Money(),
                                compute_first_note_id(Height(50)) + index,
                                first_fill_number != 0 ? first_fill_number + index : 0});
    }
    store.apply(evict_excess_entries(record, store));
    EXPECT_LE(record.entries.size(), max_recovered_entry_count + 2);
    store.apply(record);
  }
};

TEST_F(CompletenessTest, APageThatReachesEvictedTradesFails) {
  RowsEvicted evicted;
  add_evicted_row(evicted.rows, Trade{.id = 5, .time_ms = 1});
  store.apply(evicted);
  EXPECT_FALSE(is_complete(RowKind::trade));
  EXPECT_TRUE(is_complete(RowKind::trade, {.market = 1}));
  EXPECT_TRUE(is_complete(RowKind::trade, {.first_id = 6}));
  EXPECT_TRUE(is_complete(RowKind::trade, {.start_time_ms = 2}));
  EXPECT_TRUE(check_completeness(list_missing_ranges(store, {RowKind::trade}, {}), {{.end_time_ms = 9}, 6}));
  EXPECT_TRUE(is_complete(RowKind::income));
  add_evicted_row(evicted.rows, Income{.market = 0, .id = 5, .time_ms = 1});
  store.apply(evicted);
  EXPECT_FALSE(is_complete(RowKind::income));
  EXPECT_TRUE(is_complete(RowKind::transfer));
  store.apply(HistoryGapsAcknowledged{});
  EXPECT_TRUE(is_complete(RowKind::trade));
}

TEST_F(CompletenessTest, APageThatReachesEvictedOrdersFails) {
  RowsEvicted evicted;
  add_evicted_row(evicted.rows, Order{.id = 5});
  store.apply(evicted);
  EXPECT_FALSE(is_complete(RowKind::order));
  EXPECT_TRUE(is_complete(RowKind::order, {.first_id = 6}));
  EXPECT_TRUE(is_complete(RowKind::trigger_order));
  EXPECT_TRUE(is_complete(RowKind::forced_order));
}

TEST_F(CompletenessTest, AnOrderThatIsListedLateCoversTheTimeAtWhichItBegan) {
  store.apply(make_sent_record(1, make_terms(1), "own", 9'000'000));
  store.apply(UpdateSaved{{.height = ++height, .events = {OrderAcceptedEvent{make_terms(2)}}}, 5'000, 9'000'000});
  store = OrderStore::decode_checkpoint(store.encode_checkpoint()).value();
  const Order& order = *store.find_order(2);
  EXPECT_EQ(order.create_time_ms, 9'000);
  EXPECT_TRUE((Page{.start_time_ms = 4'000, .end_time_ms = 6'000}.overlaps(locate_row(order))));
  EXPECT_FALSE((Page{.end_time_ms = 4'999}.overlaps(locate_row(order))));
}

// What the account did in a gap, and the lists that may therefore lack a row even once the statement has been read.
struct GapActivity {
  std::string name;
  std::optional<PlaceOrder> open_order{};
  std::optional<FillType> fill_type{};
  bool has_used_id = true;
  std::set<RowKind> incomplete_lists{};
};

std::vector<GapActivity> list_gap_activities() {
  const std::set order_lists{RowKind::order, RowKind::trigger_order};
  PlaceOrder entry = make_terms(7);
  entry.stop_loss_price = Price(900);
  return {{.name = "nothing", .has_used_id = false},
          // The store has one range for all orders that began in a gap, so a forced one counts as a possible trigger.
          {.name = "a liquidation",
           .fill_type = FillType::liquidation,
           .has_used_id = false,
           .incomplete_lists = {RowKind::trigger_order}},
          {.name = "a cancelled order", .incomplete_lists = order_lists},
          {.name = "a filled order", .fill_type = FillType::taker, .incomplete_lists = order_lists},
          {.name = "an open order", .open_order = make_terms(7), .incomplete_lists = {RowKind::trigger_order}},
          {.name = "an open entry without its stop-loss", .open_order = entry, .incomplete_lists = order_lists}};
}

// With a parameter of true, the gap precedes a new journal. Otherwise it is an outage, or follows a restored backup.
struct GapTest : CompletenessTest, testing::WithParamInterface<bool> {
  void pass_gap(const GapActivity& activity) {
    store = {};
    store.apply(GatewayStarted{.next_order_id = 1});
    store.apply(NumberingStarted{});
    store.apply(ChainRowIdsStarted{});
    if (!GetParam()) store.apply(AccountLoaded{{height}, height});
    store.apply(UpdatesMissed{++height, 1'000});
    store.apply(activity.has_used_id ? UsedIdsLoaded{{{7, 7}}} : UsedIdsLoaded{});
    AccountLoaded loaded{{height}, height, 1'000'000};
    if (activity.open_order) loaded.snapshot.view.open_orders.push_back({*activity.open_order, Size()});
    store.apply(loaded);
    if (GetParam()) store.apply(EarlierHistoryMissed{1'000});
  }

  std::set<RowKind> list_incomplete_lists(const Page& page = {}) {
    std::set kinds{RowKind::trade, RowKind::income,        RowKind::transfer,
                   RowKind::order, RowKind::trigger_order, RowKind::forced_order};
    std::erase_if(kinds, [&](RowKind kind) { return is_complete(kind, page); });
    return kinds;
  }
};

TEST_P(GapTest, EachListHasEveryRowOrFails) {
  for (const GapActivity& activity : list_gap_activities()) {
    SCOPED_TRACE(activity.name);
    pass_gap(activity);
    EXPECT_THAT(list_incomplete_lists(), testing::Contains(RowKind::transfer));
    if (activity.has_used_id) {
      EXPECT_THAT(list_incomplete_lists(), testing::SizeIs(6));
    }
    HistoryRecovered record;
    if (activity.fill_type) {
      const Note note{.fill_type = *activity.fill_type, .size = Size(1), .client_order_id = 7};
      record.entries.push_back({{.height = height, .time_ms = 500, .note = note}});
    }
    store.apply(record);
    EXPECT_EQ(list_incomplete_lists(), activity.incomplete_lists);
    EXPECT_THAT(list_incomplete_lists({.start_time_ms = 1'001}), testing::IsEmpty());
    store.apply(HistoryGapsAcknowledged{});
    EXPECT_THAT(list_incomplete_lists(), testing::IsEmpty());
  }
}

TEST_P(GapTest, APageThatEndsInsideAGapWithAnOpenOrderFails) {
  pass_gap({.open_order = make_terms(7)});
  store.apply(HistoryRecovered{});
  EXPECT_TRUE(is_complete(RowKind::order));
  EXPECT_FALSE(is_complete(RowKind::order, {.end_time_ms = 500}));
}

INSTANTIATE_TEST_SUITE_P(Gaps, GapTest, testing::Bool());

TEST_F(CompletenessTest, AGapEndsAtItsNextTradeAfterThatIsArchived) {
  store.apply(UpdatesMissed{++height});
  save(std::vector<TradingEvent>(3, make_fill(7, 1'000, 1, 1)));
  const uint64_t next_id = archive_rows(1).trades.at(0).id;
  EXPECT_TRUE(is_complete(RowKind::trade, {.first_id = next_id}));
  EXPECT_FALSE(is_complete(RowKind::trade, {.first_id = next_id - 1}));
}

TEST_F(CompletenessTest, ALongStatementGivesItsNewestRowsAndWholeOrders) {
  recover_fills(max_recovered_entry_count + 1'000);
  EXPECT_FALSE(is_complete(RowKind::trade));
  EXPECT_FALSE(is_complete(RowKind::income));
  EXPECT_TRUE(is_complete(RowKind::trade, {.start_time_ms = store.get_trades().front().time_ms}));
  EXPECT_EQ(store.get_orders().begin()->second.filled_size, Size(3));
}

TEST_F(CompletenessTest, RowsFromBeforeAJournalOfRelease040AreNotListedAsNew) {
  store = {};
  store.apply(GatewayStarted{.next_order_id = 1});
  store.apply(NumberingStarted{});
  store.apply(AccountLoaded{{height}, height});
  save({make_fill(9, 1'000, 1, 1)});
  store.apply(ChainRowIdsStarted{});
  ASSERT_TRUE(store.needs_earlier_history_gap());
  recover_fills(2, 0);
  EXPECT_EQ(store.get_trades().size(), 1);
  EXPECT_FALSE(is_complete(RowKind::trade));
  EXPECT_TRUE(is_complete(RowKind::trade, {.first_id = 2}));
}

TEST_F(CompletenessTest, ANewJournalRefusesACursorThatRelease040MayHaveGiven) {
  store = {};
  store.apply(GatewayStarted{.next_order_id = 1});
  store.apply(NumberingStarted{});
  store.apply(ChainRowIdsStarted{});
  store.apply(AccountLoaded{{height}, height});
  recover_fills(2, 0);
  EXPECT_TRUE(store.is_lost_trade_id(2));
  EXPECT_FALSE(store.is_lost_trade_id(0));
  EXPECT_FALSE(store.is_lost_trade_id(store.get_trades().front().id - 1));
}

}  // namespace
}  // namespace tuvalo::gateway
