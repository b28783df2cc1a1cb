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
