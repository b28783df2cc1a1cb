// An order never fills or fires at or after its expiry.
#include "exchange/assertions_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;
using testing::ElementsAre;
using testing::IsEmpty;

class OrderExpiry : public VenueTest {
 protected:
  std::string_view apply_until(uint64_t expiry_time_ms, PlaceOrder order) {
    order.expiry_time_ms = expiry_time_ms;
    return apply(trader, order);
  }

  const MarketId market = add_market(make_test_market(), 100);
  const AccountIndex trader = add_account(to_usd(1'000'000));
  const AccountIndex other = add_account(to_usd(1'000'000));
};

TEST_F(OrderExpiry, CancelsRestingAndTriggerOrdersAtTheirTime) {
  advance_block(100);
  EXPECT_EQ(apply_until(100, make_order(1, 99)), "invalid_expiry");
  EXPECT_EQ(apply_until(200, make_fill_or_kill(1, 99)), "invalid_order_type");
  ASSERT_EQ(apply_until(200, make_order(1, 99)), "ok");
  ASSERT_EQ(apply(trader, ModifyOrder{last_id, market, Price(98), Size(2)}), "ok");
  ASSERT_EQ(apply_until(200, make_stop(-1, 90)), "ok");
  advance_block(99);
  EXPECT_EQ(get_view(trader).open_orders.size(), 2);
  advance_block(1);
  EXPECT_THAT(get_view(trader).open_orders, IsEmpty());
  EXPECT_THAT(finish_block_with_cancels(trader), ElementsAre("good_till_date", "good_till_date"));
}

TEST_F(OrderExpiry, AnOrderBeyondTheBudgetNeitherFillsNorFires) {
  trade(trader, other, 1, 100);
  for (int64_t count = 0; count < expiries_per_block; ++count) ASSERT_EQ(apply_until(10, make_order(1, 50)), "ok");
  ASSERT_EQ(apply_until(20, make_order(1, 99)), "ok");
  ASSERT_EQ(apply_until(20, make_stop(-1, 99)), "ok");
  advance_block();
  EXPECT_EQ(get_view(trader).open_orders.size(), 2);
  place(other, -1, 99);
  set_price(99);
  EXPECT_THAT(finish_block<OrderTriggeredEvent>(), IsEmpty());
  EXPECT_THAT(get_view(trader).open_orders, IsEmpty());
  EXPECT_EQ(get_position(trader), 1);
}

TEST_F(OrderExpiry, AFiredStopKeepsTryingAfterIt) {
  trade(trader, other, 1, 100);
  ASSERT_EQ(apply_until(20, make_stop(-1, 99)), "ok");
  set_price(99);
  advance_block();
  place(other, 1, 99);
  advance_block();
  EXPECT_EQ(get_position(trader), 0);
}

TEST_F(OrderExpiry, OrdersThatAwaitRemovalCountTowardTheBudget) {
  for (int64_t count = 0; count < 4 * expiries_per_block; ++count) ASSERT_EQ(apply_until(200, make_order(1, 50)), "ok");
  advance_block();
  ASSERT_EQ(apply(trader, CancelAll{}), "ok");
  ASSERT_EQ(apply_until(201, make_order(1, 99)), "ok");
  advance_block(200);
  EXPECT_EQ(get_view(trader).open_orders.size(), 1);
  exchange.end_block();
  Exchange restored = decode<Exchange>(encode(exchange)).value();
  for (int count = 0; count < 3; ++count) {
    ++height;
    for (Exchange* each : {&exchange, &restored}) {
      each->begin_block(height, time_ms);
      each->end_block();
    }
    EXPECT_EQ(restored.compute_state_hash(), exchange.compute_state_hash());
  }
  EXPECT_THAT(get_view(trader).open_orders, IsEmpty());
  exchange.begin_block(++height, time_ms);
}

}  // namespace
}  // namespace tuvalo::exchange
