// An accepted stop or take-profit order ends only with its position, by its owner's request, or after it has traded.
#include "exchange/assertions_testing.hpp"
#include "exchange/limits.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

class ProtectiveOrder : public VenueTest {
 public:
  void open_long(int64_t size = 10) { trade(trader, maker, size, 100); }
  void submit(const PlaceOrder& order) { ASSERT_EQ(apply(trader, order), "ok"); }

  PlaceOrder make_stop_limit(int64_t size, int64_t trigger_price, int64_t price) {
    PlaceOrder order = make_stop(size, trigger_price);
    order.type = OrderType::limit;
    order.price = Price(price);
    return order;
  }

  // Ends a block at the mark `price`, with a bid for `size` there.
  void trade_at(int64_t price, int64_t size = 10, MarketId id = 0) {
    set_price(price, id);
    place(maker, size, price, id);
    advance_block();
  }

  void expect_closed() {
    EXPECT_EQ(get_position(trader), 0);
    EXPECT_THAT(get_view(trader).open_orders, testing::IsEmpty());
  }

  const MarketId market = add_market(make_test_market(), 100);
  const MarketId other_market = add_market(make_test_market("OTHERUSDC"), 100);
  const AccountIndex trader = add_account(to_usd(1'000));
  const AccountIndex maker = add_account(to_usd(10'000'000));
};

TEST_F(ProtectiveOrder, AReversalEndsOnlyTheOldPositionsOrders) {
  trade(maker, trader, 10, 100);
  submit(make_stop(10, 105));
  submit(make_stop(-10, 98));
  open_long(20);
  ASSERT_EQ(get_view(trader).open_orders.size(), 1);
  trade_at(98);
  expect_closed();
}

TEST_F(ProtectiveOrder, ATakeProfitWaitsForItsEntry) {
  PlaceOrder take_profit = make_stop(0, 105);
  take_profit.trigger = TriggerType::take_profit;
  submit(take_profit);
  set_price(106);
  EXPECT_THAT(finish_block<OrderTriggeredEvent>(), testing::IsEmpty());
  set_price(100);
  open_long();
  trade_at(105);
  expect_closed();
}

TEST_F(ProtectiveOrder, AStopThatIsDueFiresInTheBlockOfItsEntry) {
  submit(make_stop(-10, 98));
  set_price(97);
  advance_block();
  trade(trader, maker, 10, 99);
  trade_at(97);
  expect_closed();
}

TEST_F(ProtectiveOrder, ALimitBeyondThePriceBandTradesWithinIt) {
  open_long();
  submit(make_stop_limit(-10, 98, 50));
  place(maker, 10, 60);
  trade_at(98, 4);
  EXPECT_EQ(get_position(trader), 6);
  trade_at(97);
  expect_closed();
}

TEST_F(ProtectiveOrder, AStopOutlastsAnEmptyBookAndFiresOnce) {
  open_long();
  submit(make_stop(0, 98));
  set_price(98);
  EXPECT_EQ(finish_block<OrderTriggeredEvent>().size(), 1);
  trade_at(90, 3);
  EXPECT_THAT(select_events<OrderTriggeredEvent>(block_events), testing::IsEmpty());
  const OpenOrderView open = get_view(trader).open_orders.at(0);
  EXPECT_EQ(open.order.trigger, TriggerType::none);
  EXPECT_EQ(open.order.size, Size(7));
  EXPECT_EQ(open.filled_size, Size(3));
  exchange = decode<Exchange>(encode(exchange)).value();
  trade_at(99);
  expect_closed();
}

TEST_F(ProtectiveOrder, AFiredStopIsCancelledWithTheRestingOrders) {
  open_long();
  submit(make_stop(-10, 98));
  set_price(98);
  advance_block();
  ASSERT_EQ(apply(trader, CancelAll{market, CancelScope::triggers}), "ok");
  EXPECT_EQ(get_view(trader).open_orders.size(), 1);
  ASSERT_EQ(apply(trader, CancelAll{market, CancelScope::resting}), "ok");
  trade_at(98);
  EXPECT_EQ(get_position(trader), 10);
}

TEST_F(ProtectiveOrder, AStopContinuesPastTheMatchLimit) {
  constexpr int64_t size = shared_step_threshold + 2 * max_account_steps;
  ASSERT_TRUE(exchange.deposit(trader, to_usd(20 * size)));
  open_long(size);
  submit(make_stop(-size, 98));
  for (int64_t count = 0; count < size; ++count) place(maker, 1, 98);
  set_price(98);
  advance_block();
  EXPECT_GT(get_position(trader), 0);
  advance_block();
  expect_closed();
}

TEST_F(ProtectiveOrder, FailedFillOrKillChecksDoNotDelayAStop) {
  constexpr int64_t bid_count = 1'000;
  open_long();
  submit(make_stop(-10, 98));
  for (int64_t count = 0; count < bid_count; ++count) place(maker, 1, 98);
  const AccountIndex attacker = add_account(to_usd(100'000));
  for (uint32_t count = 0; count < max_triggers_per_account; ++count) {
    PlaceOrder order = make_fill_or_kill(-(bid_count + 1), 98);
    order.trigger = TriggerType::stop;
    order.trigger_price = Price(99);
    ASSERT_EQ(apply(attacker, order), "ok");
  }
  set_price(98);
  advance_block();
  expect_closed();
}

TEST_F(ProtectiveOrder, StopsThatCannotTradeKeepNoOtherFromItsTurn) {
  for (int64_t count = 0; count < 2 * trigger_retries_per_block; count += max_triggers_per_account) {
    const AccountIndex account = add_account(to_usd(1'000));
    trade(account, maker, 1, 100);
    for (uint32_t index = 0; index < max_triggers_per_account; ++index) {
      PlaceOrder stop = make_stop(-1, 99);
      stop.max_slippage_bps = 0;
      ASSERT_EQ(apply(account, stop), "ok");
    }
  }
  open_long();
  submit(make_stop(-10, 98));
  set_price(98);
  advance_block();
  place(maker, 10, 97);
  for (int block = 0; block < 3; ++block) advance_block();
  expect_closed();
}

TEST_F(ProtectiveOrder, AFiredStopWaitsThroughAStaleMarkAndAPause) {
  open_long();
  submit(make_stop(-10, 98));
  set_price(98);
  advance_block(60'000);
  advance_block();
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
  advance_block();
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::trading));
  trade_at(98);
  expect_closed();
}

TEST_F(ProtectiveOrder, AFillBeyondTheBankruptcyPriceIsTriedAgain) {
  open_long(100);
  submit(make_stop_limit(-100, 96, 87));
  place(maker, 100, 87);
  set_price(96);
  advance_block();
  EXPECT_EQ(get_position(trader), 100);
  trade_at(96, 100);
  expect_closed();
}

TEST_F(ProtectiveOrder, AStopLimitTradesWhenNoMoreOrdersMayRest) {
  open_long();
  submit(make_stop_limit(-10, 98, 96));
  PlaceOrder filler = make_order(-1, 200);
  filler.reduce_only = true;
  while (exchange.apply(trader, filler)) filler.client_order_id = ++last_id;
  trade_at(98, 4);
  trade_at(97);
  expect_closed();
}

TEST_F(ProtectiveOrder, ConditionsThatCouldDeclineAMatchAreRefusedAtPlacement) {
  open_long();
  for (const TimeInForce time_in_force : {TimeInForce::fok, TimeInForce::post_only}) {
    PlaceOrder stop = make_stop_limit(-10, 98, 97);
    stop.time_in_force = time_in_force;
    EXPECT_EQ(apply(trader, stop), "invalid_order_type");
  }
}

TEST_F(ProtectiveOrder, APlainStopWithoutMarginForItsReversalClosesThePosition) {
  open_long(90);
  PlaceOrder stop = make_stop(-180, 97);
  stop.reduce_only = false;
  submit(stop);
  trade_at(97, 180);
  expect_closed();
}

TEST_F(ProtectiveOrder, APlainStopBelowTheMinimumNotionalClosesThePosition) {
  open_long();
  place(trader, -10, 110);
  MarketParameters parameters = make_test_market();
  parameters.min_notional = to_usd(5'000);
  ASSERT_TRUE(exchange.update_market(market, parameters));
  PlaceOrder stop = make_stop_limit(-10, 98, 97);
  stop.reduce_only = false;
  submit(stop);
  trade_at(98, 100);
  EXPECT_EQ(get_position(trader), 0);
}

TEST_F(ProtectiveOrder, ALiquidationKeepsTheStopsOfThePositionsThatRemain) {
  MarketParameters parameters = make_test_market();
  parameters.liquidation_slice_notional = to_usd(100);
  ASSERT_TRUE(exchange.update_market(market, parameters));
  ASSERT_EQ(apply(trader, SetMarginMode{other_market, MarginMode::isolated}), "ok");
  trade(trader, maker, 10, 100, other_market);
  open_long(90);
  submit(make_stop(-10, 98, other_market));
  submit(make_stop(0, 93));
  trade_at(94, 90);
  ASSERT_EQ(select_events<LiquidationEvent>(block_events).size(), 1);
  ASSERT_GT(get_position(trader), 0);
  trade_at(98, 10, other_market);
  EXPECT_EQ(get_position(trader, other_market), 0);
  trade_at(93);
  EXPECT_THAT(select_events<LiquidationEvent>(block_events), testing::IsEmpty());
  expect_closed();
}

TEST_F(ProtectiveOrder, LostCollateralCancelsNoStop) {
  MarketParameters parameters = make_test_market();
  parameters.tiers = {{Money(0), 200, 100}};
  ASSERT_TRUE(exchange.update_market(market, parameters));
  trade(maker, trader, 1, 100);
  for (uint32_t count = 0; count < max_triggers_per_account; ++count) submit(make_stop(1, 1'080));
  set_price(1'070);
  advance_block();
  ASSERT_LT(get_view(trader).equity, to_usd(40));
  EXPECT_EQ(get_view(trader).open_orders.size(), max_triggers_per_account);
}

TEST_F(ProtectiveOrder, ASwitchSparesThemByDefault) {
  open_long();
  submit(make_stop(-4, 98));
  PlaceOrder entry_stop = make_stop(10, 110);
  entry_stop.reduce_only = false;
  submit(entry_stop);
  submit(make_stop(-10, 90, other_market));
  place(trader, -1, 105);
  ASSERT_EQ(apply(trader, SetDeadManSwitch{{}, 100}), "ok");
  advance_block(200);
  EXPECT_EQ(get_view(trader).open_orders.size(), 1);
  EXPECT_EQ(apply(trader, make_order(-1, 105)), "dead_man_switch_fired");
  submit(make_stop(-6, 98));
  trade_at(98);
  expect_closed();
}

}  // namespace
}  // namespace tuvalo::exchange
