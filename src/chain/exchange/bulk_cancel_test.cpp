#include <gtest/gtest-spi.h>

#include <random>

#include "exchange/assertions_testing.hpp"
#include "exchange/limits.hpp"
#include "exchange/market_state.hpp"
#include "exchange/order_entry.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;
using BulkCancel = VenueTest;

TEST_F(BulkCancel, TakesEffectAtOnceAndReportsEachOrderOnceWithinTheBudget) {
  add_market(make_test_market(), 100);
  const AccountIndex maker = add_account(to_usd(2'000'000));
  const AccountIndex other = add_account(to_usd(10'000));
  for (int count = 0; count < 100'000; ++count) place(maker, -1, 100 + count % 3);
  for (int count = 0; count < 101; ++count) place(other, -1, 103);
  advance_block();

  ASSERT_EQ(apply(maker, CancelAll{}), "ok");
  EXPECT_EQ(exchange.get_block_work(maker), 100'001);
  EXPECT_EQ(get_view(maker).withdrawable, to_usd(2'000'000));
  EXPECT_EQ(apply(maker, AmendOrder{1, 0, Price(99)}), "unknown_order");
  PlaceOrder bid = make_order(1, 100);
  bid.time_in_force = TimeInForce::post_only;
  EXPECT_EQ(apply(other, bid), "ok");
  EXPECT_EQ(apply(other, make_fill_or_kill(1, 101)), "fill_or_kill_unfilled");
  place(add_account(to_usd(1'000)), 1, 103);
  EXPECT_EQ(get_position(other), -1);
  EXPECT_EQ(get_position(maker), 0);
  const ClientOrderId later_id = place(maker, -1, 101);

  std::vector<int> event_counts(100'000);
  for (int block = 0; block < 13; ++block) {
    const auto events = finish_block<OrderCancelledEvent>(maker);
    EXPECT_LE(events.size(), bulk_cancels_per_block + deferred_cancels_per_turn);
    for (const OrderCancelledEvent& event : events) ++event_counts.at(event.client_order_id - 1);
  }
  EXPECT_EQ(std::ranges::count(event_counts, 1), 100'000);
  EXPECT_EQ(apply(maker, CancelOrder{later_id}), "ok");
}

TEST_F(BulkCancel, AccountsShareTheBudgetEqually) {
  add_market(make_test_market(), 100);
  const std::array makers{add_account(to_usd(1'000'000)), add_account(to_usd(1'000'000))};
  for (int count = 0; count < 40'000; ++count) place(makers.at(count % 2), -1, 100);
  advance_block();
  for (const AccountIndex maker : makers) ASSERT_EQ(apply(maker, CancelAll{}), "ok");
  advance_block();
  for (const AccountIndex maker : makers) {
    EXPECT_EQ(select_events<OrderCancelledEvent>(block_events, maker).size(), bulk_cancels_per_block / 2);
  }
}

TEST_F(BulkCancel, KnownIssueK20TakerSkipsAnyNumberOfCancelledOrders) {
  State state;
  state.add_market({.parameters = make_test_market()});
  ASSERT_TRUE(report_price(state, state.markets[0], Price(100)));
  const AccountIndex account = state.accounts.add({.cash = to_usd(2'000'000).value});
  for (int count = 0; count < 100'000; ++count) ASSERT_TRUE(apply_action(state, account, make_order(-1, 100)));
  state.budget = {};
  ASSERT_TRUE(apply_action(state, account, CancelAll{}));
  const auto count_asks = [&] {
    int64_t count = 0;
    state.books.visit_orders(0, Side::sell, [&](const Order& /*order*/) { return ++count > 0; });
    return count;
  };
  const int64_t old_count = count_asks();
  std::ignore = apply_action(state, account, make_order(1, 100));
  const int64_t skipped_count = old_count - count_asks();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(skipped_count, order_match_steps_per_block) << "K20: skips have no limit", "K20: ");
}

TradingAction draw_action(TestVenue& venue, std::mt19937_64& random, bool may_cancel_all) {
  const auto market = static_cast<MarketId>(random() % 12);
  const int64_t sign = random() % 2 == 0 ? 1 : -1;
  const uint64_t kind = random() % 100;
  if (kind < 5 && may_cancel_all) return CancelAll{kind < 2 ? std::optional(market) : std::nullopt};
  if (kind < 7) return venue.make_fill_or_kill(sign * 5, 1'000 + sign * 5, market);
  if (kind < 9) return venue.make_order(sign * 3, 1'000 + sign * 20, market);
  if (kind < 12) return CancelOrder{random() % (venue.last_id + 1), market};
  if (kind < 15) return ModifyOrder{random() % (venue.last_id + 1), market, Price(1'000), Size(2)};
  const auto distance = static_cast<int64_t>(1 + random() % 40);
  if (kind < 20) return venue.make_stop(sign, 1'000 + sign * distance, market);
  PlaceOrder order = venue.make_order(sign, 1'000 - sign * distance, market);
  order.reduce_only = kind < 30;
  return order;
}

// One exchange continues from a snapshot after every block, and so never has a cancelled order in a price level.
TEST(DeferredCancels, SnapshotsChangeNothing) {
  TestVenue venue;
  for (int market = 0; market < 12; ++market) venue.add_market(make_test_market(fmt::format("M{}", market)), 1'000);
  for (int account = 0; account < 20; ++account) venue.add_account(to_usd(10'000'000));
  TestVenue restored = venue;
  std::mt19937_64 random(1);
  int deferring_block_count = 0;
  for (int block = 0; block < 30; ++block) {
    const bool is_filling = block % 10 == 0;
    const int64_t price = 990 + static_cast<int64_t>(random() % 20);
    for (TestVenue* target : {&venue, &restored}) {
      for (MarketId market = 0; market < 12; ++market) target->set_price(price, market);
    }
    for (int count = 0; count < (is_filling ? 80'000 : 400); ++count) {
      const auto account = static_cast<AccountIndex>(random() % 20);
      const TradingAction action = draw_action(venue, random, !is_filling);
      ASSERT_EQ(describe(venue.exchange.apply(account, action)), describe(restored.exchange.apply(account, action)));
    }
    const size_t action_event_count = venue.exchange.get_events().size();
    venue.advance_block(2'500);
    restored.advance_block(2'500);
    ASSERT_TRUE(venue.block_events == restored.block_events) << "block " << block;
    ASSERT_EQ(venue.exchange.compute_state_hash(), restored.exchange.compute_state_hash()) << "block " << block;
    restored.exchange = decode<Exchange>(encode(restored.exchange)).value();
    if (venue.block_events.size() >= action_event_count + min_deferred_cancels_per_block) ++deferring_block_count;
  }
  EXPECT_GE(deferring_block_count, 10);
}

}  // namespace
}  // namespace tuvalo::exchange
