// Actions that arrive just after a fill, a mark or a timeout that their sender could not have seen.
#include <gtest/gtest-spi.h>

#include "exchange/assertions_testing.hpp"
#include "exchange/limits.hpp"
#include "protocol/limits.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

static_assert(std::min({blocked_id_blocks, fired_switch_blocks, recent_period_blocks}) >= max_expiry_blocks);

class Races : public VenueTest {
 public:
  const MarketId market = add_market(make_test_market(), 100);
  const AccountIndex trader = add_account(to_usd(10'000));
  const AccountIndex other = add_account(to_usd(10'000));
};

using ListedOrder = Races;

TEST_F(ListedOrder, HasNoSlippageIfItWasPlacedWithNone) {
  PlaceOrder order = make_order(1, 99);
  order.max_slippage_bps = 0;
  ASSERT_EQ(apply(trader, order), "ok");
  order.price = Price(98);
  ASSERT_EQ(apply(trader, ModifyOrder{order.client_order_id, market, order.price, order.size}), "ok");
  advance_block();
  EXPECT_EQ(decode<Exchange>(encode(exchange)).value().list_open_orders(trader).at(0).order, order);
}

TEST_F(ListedOrder, KnownIssueX89EntryLacksItsAttachedPrices) {
  PlaceOrder order = make_order(1, 99);
  order.stop_loss_price = Price(90);
  ASSERT_EQ(apply(trader, order), "ok");
  const Price price = get_view(trader).open_orders.at(0).order.stop_loss_price;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(price, Price(90)) << "X89: only the attached order has the price", "X89: ");
}

TEST_F(Races, AmendNeverFillsMoreThanTheTotal) {
  for (const std::optional<Size> total_size : {std::optional<Size>(), std::optional(Size(10))}) {
    const int64_t old_position = get_position(trader);
    const ClientOrderId id = place(trader, 10, 100);
    place(other, -9, 100);
    place(other, -10, 101);
    EXPECT_EQ(apply(trader, AmendOrder{id, market, Price(101), total_size}), "ok");
    EXPECT_EQ(get_position(trader), old_position + 10);
  }
}

TEST_F(Races, AmendToTheFilledSizeOrLessEndsTheOrder) {
  for (const int64_t total_size : {6, 5}) {
    const ClientOrderId id = place(trader, 10, 100);
    place(other, -6, 100);
    EXPECT_EQ(apply(trader, AmendOrder{id, market, {}, Size(total_size)}), "ok");
    EXPECT_THAT(finish_block<OrderCancelledEvent>(),
                testing::ElementsAre(OrderCancelledEvent{id, market, CancelReason::total_size_filled, Size(4)}));
  }
}

TEST_F(Races, StopThatTheMarkJustPassedFiresInItsBlock) {
  trade(trader, other, 10, 100);
  place(other, 10, 97);
  advance_block();
  set_price(98);
  EXPECT_EQ(apply(trader, make_stop(-10, 100)), "would_trigger_immediately");
  EXPECT_EQ(apply(trader, make_stop(-10, 99)), "ok");
  advance_block();
  EXPECT_EQ(get_position(trader), 0);
  while (height < 2 * recent_period_blocks) advance_block();
  EXPECT_EQ(apply(trader, make_stop(-10, 99)), "would_trigger_immediately");
}

TEST_F(Races, StopWithoutASizeClosesThePositionAsItIsWhenItFires) {
  trade(trader, other, 10, 100);
  EXPECT_EQ(apply(trader, make_stop(0, 99)), "ok");
  EXPECT_EQ(apply(trader, make_stop(0, 90)), "ok");
  trade(trader, other, 5, 100);
  place(other, 50, 97);
  set_price(99);
  advance_block();
  EXPECT_EQ(get_position(trader), 0);
  EXPECT_THAT(get_view(trader).open_orders, testing::IsEmpty());
}

TEST_F(Races, OrderSentBeforeItsSwitchFiredDoesNotRest) {
  const MarketId other_market = add_market(make_test_market("OTHERUSDC"), 100);
  ASSERT_EQ(apply(trader, SetDeadManSwitch{market, 100}), "ok");
  advance_block(100);
  EXPECT_EQ(apply(trader, make_order(1, 99, other_market)), "ok");
  for (uint64_t block = 0; block <= fired_switch_blocks; ++block, advance_block()) {
    EXPECT_EQ(apply(trader, make_order(1, 99)), "dead_man_switch_fired");
  }
  EXPECT_EQ(apply(trader, make_order(1, 99)), "ok");
}

TEST_F(Races, SettingAFiredSwitchAllowsOrdersAtOnce) {
  ASSERT_EQ(apply(trader, SetDeadManSwitch{{}, 100}), "ok");
  advance_block(100);
  EXPECT_EQ(apply(trader, make_order(1, 99)), "dead_man_switch_fired");
  ASSERT_EQ(apply(trader, SetDeadManSwitch{{}, 0}), "ok");
  EXPECT_EQ(apply(trader, make_order(1, 99)), "ok");
}

}  // namespace
}  // namespace tuvalo::exchange
