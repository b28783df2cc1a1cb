#include "gateway/history_recovery.hpp"
#include "gateway/order_store_testing.hpp"

namespace tuvalo::gateway {
namespace {

using namespace store_testing;

constexpr Epoch first_numbered_epoch(2);

// Heights 101 to 106 each have a funding payment and two fills. Version 3 starts at height 104.
struct RowIdsTest : OrderStoreTest {
  RowIdsTest() {
    const FillEvent fill{.type = FillType::liquidation, .realized_pnl = Money(5), .fee = Money(2), .amount = Money(3)};
    for (uint64_t index = 0; index < 6; ++index) {
      const Epoch epoch(index < 3 ? 1 : 2);
      const AccountUpdate update{.height = ++height,
                                 .events = {FundingEvent{0, Money(1)}, fill, fill},
                                 .stealth_addresses = std::vector<crypto::StealthAddress>(3),
                                 .first_fill_number = epoch == first_numbered_epoch ? 2 * (index - 3) + 1 : 0};
      updates.push_back({update, 1, 1, {100, 100}});
      for (const TradingEvent& event : update.events)
        entries.push_back({.epoch = epoch,
                           .height = height,
                           .time_ms = 1,
                           .note = make_note(event, latest_protocol_version).value()});
    }
  }

  // Misses the updates from `gap_begin` to before `gap_end`, and then recovers them.
  OrderStore replay_with_gap(size_t gap_begin, size_t gap_end) const {
    OrderStore copy = store;
    for (size_t index = 0; index < updates.size(); ++index) {
      if (index < gap_begin || index >= gap_end) copy.apply(updates[index]);
      if (index + 1 == gap_end) copy.apply(UpdatesMissed{updates[index].update.height});
      copy = OrderStore::decode_checkpoint(copy.encode_checkpoint()).value();
    }
    EntrySelector selector{RecoveryQuery::create(copy), first_numbered_epoch};
    for (const statement::Entry& entry : entries) selector.add_entry(entry);
    copy.apply(HistoryRecovered{selector.entries, {}});
    return copy;
  }

  std::vector<UpdateSaved> updates;
  std::vector<statement::Entry> entries;
};

std::vector<uint64_t> list_ids(const auto& rows) {
  std::vector<uint64_t> ids;
  ids.reserve(rows.size());
  for (const auto& row : rows) ids.push_back(row.id);
  EXPECT_EQ(std::ranges::adjacent_find(ids, std::greater_equal()), ids.end());
  EXPECT_THAT(ids, testing::Each(testing::Lt(uint64_t{1} << 53)));
  return ids;
}

TEST_F(RowIdsTest, IdsDoNotDependOnWhichUpdatesAJournalMissed) {
  const OrderStore expected = replay_with_gap(0, 0);
  const std::vector<uint64_t> trade_ids = list_ids(expected.get_trades());
  ASSERT_EQ(trade_ids.size(), 12);
  ASSERT_EQ(list_ids(expected.get_incomes()).size(), 30);
  EXPECT_EQ(trade_ids[11], trade_ids[6] + 5);
  for (size_t gap_end = 1; gap_end <= updates.size(); ++gap_end) {
    for (size_t gap_begin = 0; gap_begin < gap_end; ++gap_begin) {
      const OrderStore recovered = replay_with_gap(gap_begin, gap_end);
      EXPECT_EQ(list_ids(recovered.get_trades()), trade_ids);
      EXPECT_EQ(encode(recovered.get_incomes()), encode(expected.get_incomes()));
    }
  }
}

TEST_F(RowIdsTest, RecordsOfRelease040KeepTheirIds) {
  EXPECT_FALSE(store.is_lost_trade_id(3));
  store = {};
  store.apply(GatewayStarted{.next_order_id = 1});
  store.apply(AccountLoaded{{Height(100)}, Height(100)});
  store.apply(updates[0]);
  store.apply(ChainRowIdsStarted{});
  store.apply(updates[1]);
  const uint64_t note_id = compute_first_note_id(Height(102));
  EXPECT_THAT(list_ids(store.get_trades()), testing::ElementsAre(1, 2, note_id + 1, note_id + 2));
  EXPECT_EQ(list_ids(store.get_incomes()).at(4), 5);
  EXPECT_FALSE(store.is_lost_trade_id(2));
  EXPECT_TRUE(store.is_lost_trade_id(3));
  EXPECT_FALSE(store.is_lost_trade_id(note_id));
}

}  // namespace
}  // namespace tuvalo::gateway
