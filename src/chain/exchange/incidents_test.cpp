// Failures seen at real venues, each with the right result.
#include "exchange/assertions_testing.hpp"
#include "exchange/decimal.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;
using Incident = VenueTest;

// A lot of 1 and a tick of 10^-`tick_scale` USD.
MarketParameters make_fine_market(uint8_t tick_scale, int64_t tick_lot_value) {
  MarketParameters parameters = make_test_market("FINEUSDC");
  parameters.tick = {1, tick_scale};
  parameters.tick_lot_value = tick_lot_value;
  return parameters;
}

PlaceOrder make_reduce_only(PlaceOrder order) {
  order.reduce_only = true;
  return order;
}

TEST_F(Incident, HyperliquidJellySqueezeCostsTheFundNothing) {
  MarketParameters jelly = make_fine_market(3, 1'000);
  jelly.insurance_budget = to_usd(5'000);
  add_market(jelly, 10);
  const MarketId other = add_market(make_test_market(), 100);
  add_to_fund(to_usd(1'000'000));
  const AccountIndex seller = add_account(to_usd(2'000));
  const AccountIndex buyer = add_account(to_usd(5'000));
  const AccountIndex bystander = add_account(to_usd(500));
  trade(buyer, seller, 1'000'000, 10);
  trade(bystander, add_account(to_usd(500)), 10, 100, other);
  advance_block();
  const AccountView bystander_before = get_view(bystander);

  set_price(40);
  const auto fills = finish_block<FillEvent>(buyer);
  ASSERT_EQ(fills.size(), 1);
  EXPECT_EQ(fills[0].type, FillType::auto_deleverage);
  EXPECT_EQ(format_price(fills[0].price, jelly), "0.012");
  EXPECT_EQ(fills[0].size, Size(1'000'000));
  EXPECT_EQ(get_fund(), to_usd(1'000'000));
  EXPECT_EQ(exchange.get_balance(seller), Money(0));
  EXPECT_EQ(get_view(bystander), bystander_before);
}

TEST_F(Incident, HyperliquidEthWithdrawalLeavesATenthOfNotional) {
  MarketParameters parameters = make_test_market();
  parameters.tiers = {{Money(0), 250, 125}};
  add_market(parameters, 1'000);
  const AccountIndex trader = add_account(to_usd(120'000));
  trade(trader, add_account(to_usd(1'000'000)), 1'000, 1'000);
  EXPECT_EQ(get_view(trader).initial_margin, to_usd(25'000));
  EXPECT_EQ(describe(exchange.withdraw(trader, to_usd(20'001))), "insufficient_margin");
  EXPECT_EQ(describe(exchange.withdraw(trader, to_usd(20'000))), "ok");
}

TEST_F(Incident, October2025DeleveragingClosesOnlyTheNeededSize) {
  add_market(make_test_market(), 100);
  const AccountIndex bankrupt = add_account(to_usd(100));
  const AccountIndex second = add_account(to_usd(1'000));
  const AccountIndex first = add_account(to_usd(100));
  trade(bankrupt, first, 6, 100);
  trade(bankrupt, second, 4, 100);
  trade(add_account(to_usd(1'000)), second, 4, 100);
  advance_block();

  // What both shorts would have at the new price, if nobody were bankrupt.
  const Money equity_before = get_view(first).equity + get_view(second).equity + to_usd(14 * 15);
  set_price(85);
  std::vector<std::tuple<AccountIndex, int64_t, int64_t>> closed;
  advance_block();
  for (const auto& [account, event] : block_events) {
    const auto* fill = std::get_if<FillEvent>(&event);
    if (fill != nullptr && fill->type == FillType::auto_deleverage)
      closed.emplace_back(account, fill->size.value, fill->price.value);
  }
  EXPECT_THAT(closed, testing::ElementsAre(std::tuple(first, 6, 90), std::tuple(second, 4, 90)));
  EXPECT_EQ(equity_before - get_view(first).equity - get_view(second).equity, to_usd(50));
}

TEST_F(Incident, DydxHaltLastPositionsCloseAndBlocksGoOn) {
  add_market(make_test_market(), 100);
  add_to_fund(to_usd(1'000));
  const AccountIndex buyer = add_account(to_usd(100));
  const AccountIndex seller = add_account(to_usd(1'000));
  trade(buyer, seller, 10, 100);
  place(seller, 10, 88);
  set_price(88);
  advance_block();
  EXPECT_EQ(get_fund(), to_usd(1'000));
  EXPECT_EQ(exchange.get_balance(seller), to_usd(1'100));
  EXPECT_EQ(get_position(buyer), 0);
  EXPECT_EQ(get_position(seller), 0);

  advance_block(funding_interval_ms);
  set_price(88);
  trade(add_account(to_usd(100)), seller, 1, 88);
  EXPECT_EQ(get_position(seller), -1);
}

TEST_F(Incident, DydxRestartWaitsForAFreshPrice) {
  add_market(make_test_market(), 100);
  const AccountIndex buyer = add_account(to_usd(100));
  const AccountIndex maker = add_account(to_usd(10'000));
  trade(buyer, maker, 10, 100);
  const ClientOrderId ask = place(maker, -1, 101);
  PlaceOrder stop = make_order(1, 95);
  stop.trigger = TriggerType::take_profit;
  stop.trigger_price = Price(95);
  ASSERT_EQ(apply(maker, stop), "ok");
  advance_block();
  // The last report before the halt arrives too late for its block's liquidations.
  exchange.end_block();
  ASSERT_TRUE(exchange.set_oracle_price(0, Price(92)));
  exchange.begin_block(++height, time_ms += 8 * funding_interval_ms);

  EXPECT_EQ(apply(add_account(to_usd(1'000)), make_order(1, 101)), "stale_oracle");
  EXPECT_EQ(apply(maker, CancelOrder{ask}), "ok");
  for (int block = 0; block < 3; ++block) {
    EXPECT_TRUE(finish_block<LiquidationEvent>().empty());
    EXPECT_TRUE(select_events<OrderTriggeredEvent>(block_events).empty());
  }
  set_price(92);
  EXPECT_EQ(finish_block<LiquidationEvent>(buyer).size(), 1);
  EXPECT_EQ(select_events<OrderTriggeredEvent>(block_events).size(), 1);
}

TEST_F(Incident, ParadexZeroPriceAndAlteredSnapshotAreRefused) {
  add_market(make_test_market(), 100);
  const AccountIndex maker = add_account(to_usd(1'000));
  trade(add_account(to_usd(1'000)), maker, 3, 100);
  place(maker, 2, 99);
  EXPECT_EQ(describe(exchange.set_oracle_price(0, Price(0))), "invalid_price");
  EXPECT_EQ(exchange.get_market_status(0).oracle_price, Price(100));

  advance_block();
  const Bytes snapshot = encode(exchange);
  for (size_t offset = 0; offset < snapshot.size(); ++offset) {
    Bytes altered = snapshot;
    altered[offset] ^= 1;
    EXPECT_FALSE(decode<Exchange>(altered)) << "offset " << offset;
  }
}

TEST_F(Incident, AsterXplBuyFarAboveTheOracleIsRefused) {
  add_market(make_fine_market(2, 10'000), 130);
  const AccountIndex seller = add_account(to_usd(130));
  const AccountIndex buyer = add_account(to_usd(1'000'000));
  trade(buyer, seller, 1'000, 130);
  place(add_account(to_usd(1'000)), -10, 400);
  EXPECT_EQ(apply(buyer, make_order(10, 400)), "outside_price_band");
  EXPECT_TRUE(finish_block<LiquidationEvent>().empty());
  EXPECT_EQ(exchange.get_market_status(0).oracle_price, Price(130));
  EXPECT_EQ(get_position(seller), -1'000);
}

TEST_F(Incident, BinanceRestingReduceOnlyOrderDoesNotBlockAClose) {
  add_market(make_test_market(), 100);
  const AccountIndex trader = add_account(to_usd(100));
  const AccountIndex maker = add_account(to_usd(1'000));
  trade(trader, maker, 1, 100);
  const PlaceOrder resting = make_reduce_only(make_order(-1, 105));
  ASSERT_EQ(apply(trader, resting), "ok");
  place(maker, 1, 99);
  PlaceOrder close = make_reduce_only(make_order(-1, 0));
  close.type = OrderType::market;
  EXPECT_EQ(apply(trader, close), "ok");
  EXPECT_EQ(get_position(trader), 0);
  EXPECT_THAT(
      finish_block<OrderCancelledEvent>(trader),
      testing::ElementsAre(OrderCancelledEvent{resting.client_order_id, 0, CancelReason::reduce_only, Size(1)}));
}

TEST_F(Incident, RestingReduceOnlyOrderIsCappedAtTheFill) {
  add_market(make_test_market(), 100);
  const AccountIndex trader = add_account(to_usd(1'000));
  const AccountIndex other = add_account(to_usd(10'000));
  const AccountIndex buyer = add_account(to_usd(10'000));
  trade(trader, other, 10, 100);
  ASSERT_EQ(apply(trader, make_reduce_only(make_order(-10, 105))), "ok");
  trade(other, trader, 6, 100);
  place(buyer, 10, 105);
  EXPECT_EQ(get_position(buyer), 4);
  EXPECT_EQ(get_position(trader), 0);
  EXPECT_TRUE(get_view(trader).open_orders.empty());
}

TEST_F(Incident, BinanceDustPositionCanBeClosedButNotOpened) {
  MarketParameters parameters = make_test_market();
  parameters.min_notional = to_usd(10);
  add_market(parameters, 10);
  const AccountIndex trader = add_account(to_usd(100));
  const AccountIndex maker = add_account(to_usd(1'000));
  trade(trader, maker, 1, 10);
  set_price(3);
  place(maker, 10, 3);
  EXPECT_EQ(apply(trader, make_order(1, 3)), "below_min_notional");
  EXPECT_EQ(apply(trader, make_reduce_only(make_order(-1, 3))), "ok");
  EXPECT_EQ(get_position(trader), 0);
  EXPECT_EQ(apply(trader, make_order(-1, 3)), "below_min_notional");
}

TEST_F(Incident, CcxtResentOrdersExecuteOnce) {
  add_market(make_test_market(), 100);
  const AccountIndex trader = add_account(to_usd(100'000));
  place(add_account(to_usd(100'000)), -1'000, 100);
  std::vector<PlaceOrder> orders;
  for (uint64_t index = 1; index <= 200; ++index) {
    orders.push_back(make_order(1, 100));
    orders.back().client_order_id = index * 0x9e37'79b9'7f4a'7c15;
    ASSERT_EQ(apply(trader, orders.back()), "ok");
  }
  for (int block = 0; block < 100; ++block) advance_block();
  for (const PlaceOrder& order : orders) EXPECT_EQ(apply(trader, order), "duplicate_client_order_id");
  EXPECT_EQ(get_position(trader), 200);
}

TEST_F(Incident, SdkPricesAreExactOnTheTick) {
  const MarketParameters parameters = make_fine_market(1, 100'000);
  EXPECT_EQ(parse_price("100.10", parameters).value(), Price(1'001));
  EXPECT_EQ(parse_price("100.1", parameters).value(), Price(1'001));
  EXPECT_EQ(parse_price("100.15", parameters).error().message, "price 100.15 is not a multiple of the tick 0.1");
}

}  // namespace
}  // namespace tuvalo::exchange
