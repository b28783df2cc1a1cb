// No order of any kind fills after a dead-man switch with the scope `all` has expired.
#include "exchange/assertions_testing.hpp"
#include "exchange/limits.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

// `trader` is long 10, and a bid for 10 rests at 97.
class DeadManSwitch : public VenueTest {
 public:
  const MarketId market = add_market(make_test_market(), 100);
  const MarketId other_market = add_market(make_test_market("OTHERUSDC"), 100);
  const AccountIndex trader = add_account(to_usd(10'000));
  const AccountIndex other = add_account(to_usd(10'000));

  DeadManSwitch() {
    trade(trader, other, 10, 100);
    place(other, 10, 97);
  }

  void expire_switch() {
    ASSERT_EQ(apply(trader, SetDeadManSwitch{market, 101, DeadManScope::all}), "ok");
    advance_block(200);
  }

  // These fire first, and use all of a block's work.
  void arm_other_switches() {
    for (int64_t count = 0; count < dead_man_work_per_block / work_per_dead_man_switch; ++count)
      ASSERT_EQ(apply(exchange.add_account(), SetDeadManSwitch{{}, 100}), "ok");
  }

  void expect_no_fill() {
    set_price(99);
    advance_block();
    EXPECT_EQ(get_position(trader), 10);
  }
};

TEST_F(DeadManSwitch, CancelsTheTriggerOrdersInItsScope) {
  ASSERT_EQ(apply(trader, make_stop(-10, 99)), "ok");
  ASSERT_EQ(apply(trader, make_stop(-10, 99, other_market)), "ok");
  expire_switch();
  expect_no_fill();
  EXPECT_EQ(get_view(trader).open_orders.at(0).order.market, other_market);
}

TEST_F(DeadManSwitch, RefusesOrdersOfEveryKindThatWereInFlight) {
  expire_switch();
  PlaceOrder market_order = make_order(-3, 0);
  market_order.type = OrderType::market;
  for (const PlaceOrder& order : {market_order, make_fill_or_kill(-3, 97), make_stop(-4, 99)})
    EXPECT_EQ(apply(trader, order), "dead_man_switch_fired");
  expect_no_fill();
}

TEST_F(DeadManSwitch, HoldsWhileItWaitsForItsTurn) {
  const ClientOrderId id = place(trader, -3, 105);
  ASSERT_EQ(apply(trader, make_stop(-4, 99)), "ok");
  arm_other_switches();
  expire_switch();
  ASSERT_EQ(get_view(trader).open_orders.size(), 2);
  EXPECT_EQ(apply(trader, AmendOrder{id, market, Price(97)}), "dead_man_switch_fired");
  EXPECT_EQ(apply(trader, make_order(-3, 97)), "dead_man_switch_fired");
  expect_no_fill();
}

TEST_F(DeadManSwitch, WithTheDefaultScopeLetsAStopFireWhileItWaitsForItsTurn) {
  ASSERT_EQ(apply(trader, make_stop(-10, 99)), "ok");
  arm_other_switches();
  ASSERT_EQ(apply(trader, SetDeadManSwitch{market, 101}), "ok");
  advance_block(200);
  set_price(99);
  advance_block();
  EXPECT_EQ(get_position(trader), 0);
}

TEST_F(DeadManSwitch, LateRenewalSavesNoOrder) {
  ASSERT_EQ(apply(trader, make_stop(-10, 99)), "ok");
  arm_other_switches();
  expire_switch();
  ASSERT_EQ(apply(trader, SetDeadManSwitch{market, 1'000}), "ok");
  expect_no_fill();
}

}  // namespace
}  // namespace tuvalo::exchange
