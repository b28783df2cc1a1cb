// A paused market, an isolated position, a settlement and unfillable depth move no other money.
#include "exchange/assertions_testing.hpp"
#include "exchange/limits.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

class Containment : public VenueTest {
 public:
  // Pauses `market`, whose feed then reports `price`.
  void report_in_pause(int64_t price) {
    ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
    EXPECT_EQ(describe(exchange.set_oracle_price(market, Price(price))), "market_paused");
  }

  // Leaves 500 USD of margin in the position and 500 in the cross balance.
  void open_isolated_long() {
    ASSERT_EQ(apply(trader, SetMarginMode{market, MarginMode::isolated}), "ok");
    trade(trader, maker, 50, 100);
  }

  // The hour has one sample, of the current book.
  int64_t settle_funding_rate_ppb() {
    advance_block(5'000);
    advance_block(funding_interval_ms);
    advance_block();
    return exchange.get_market_status(market).funding_rate_ppb;
  }

  const MarketId market = add_market(make_test_market(), 100);
  const MarketId other_market = add_market(make_test_market("OTHER"), 100);
  const AccountIndex trader = add_account(to_usd(1'000));
  const AccountIndex maker = add_account(to_usd(1'000'000));
};

TEST_F(Containment, PausedPriceLiquidatesNobody) {
  for (const MarketId id : {market, other_market}) trade(trader, maker, 30, 100, id);
  report_in_pause(10);
  EXPECT_TRUE(finish_block<LiquidationEvent>().empty());
}

TEST_F(Containment, PausedPositionShieldsNoOtherPosition) {
  for (const MarketId id : {market, other_market}) trade(trader, maker, 30, 100, id);
  report_in_pause(1'000);
  set_price(70, other_market);
  advance_block();
  EXPECT_EQ(get_position(trader, other_market), 0);
  EXPECT_EQ(get_position(trader, market), 30);
}

TEST_F(Containment, GapCostsTheTradersOfAnUnmovedMarketNothing) {
  const AccountIndex bystander = add_account(to_usd(1'000));
  for (const int64_t price : {200, 100}) set_price(price, other_market);
  trade(maker, trader, 50, 100);
  trade(trader, bystander, 50, 100, other_market);
  set_price(150);
  advance_block();
  EXPECT_GE(get_view(bystander).equity, to_usd(1'000));
}

TEST_F(Containment, PausedPositionHidesNoDeficit) {
  for (const MarketId id : {market, other_market}) trade(trader, maker, 50, 100, id);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
  set_price(50, other_market);
  advance_block();
  EXPECT_EQ(get_position(trader, other_market), 0);
  EXPECT_GE(get_view(trader).equity, Money(0));
}

TEST_F(Containment, LossJustBeforeAPauseHidesNoDeficit) {
  for (const MarketId id : {market, other_market}) trade(trader, maker, 50, 100, id);
  set_price(95);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
  set_price(50, other_market);
  advance_block();
  EXPECT_EQ(get_position(trader, other_market), 0);
  EXPECT_GE(get_view(trader).equity, Money(0));
}

TEST_F(Containment, ProfitFromBeforeAPauseBacksNothingButAClose) {
  trade(maker, trader, 90, 100);
  trade(trader, maker, 10, 100, other_market);
  set_price(10);
  ASSERT_EQ(describe(exchange.withdraw(trader, to_usd(2'000))), "ok");
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
  EXPECT_EQ(describe(exchange.withdraw(trader, to_usd(1'000))), "stale_oracle");
  EXPECT_EQ(apply(trader, make_order(1, 90, other_market)), "stale_oracle");
  trade(maker, trader, 5, 99, other_market);
  EXPECT_EQ(get_position(trader, other_market), 5);
}

TEST_F(Containment, PausedLossComesAfterProfitThatWasGivenBack) {
  for (const MarketId id : {market, other_market}) trade(trader, maker, 50, 100, id);
  set_price(200, other_market);
  ASSERT_EQ(describe(exchange.withdraw(trader, to_usd(4'000))), "ok");
  set_price(95);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
  set_price(100, other_market);
  advance_block();
  EXPECT_EQ(get_position(trader, other_market), 0);
  EXPECT_GE(get_view(trader).equity, Money(0));
}

TEST_F(Containment, KeptWrongMarkHidesNoLoss) {
  trade(maker, trader, 30, 100);
  set_price(125);
  advance_block(mark_day_ms - 1'000);
  for (int block = 0; block < 200; ++block, advance_block()) set_price(1);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
  for (int day = 0; day < 3; ++day, advance_block(mark_day_ms)) set_price(1);
  exchange = decode<Exchange>(encode(exchange)).value();
  set_price(100, other_market);
  EXPECT_EQ(apply(trader, make_order(30, 100, other_market)), "stale_oracle");
  EXPECT_EQ(describe(exchange.withdraw(trader, to_usd(251))), "stale_oracle");
  EXPECT_EQ(describe(exchange.withdraw(trader, to_usd(200))), "ok");
}

TEST_F(Containment, KeptMarkIsDistrustedUntilAReportReplacesIt) {
  trade(maker, trader, 50, 100);
  set_price(10);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
  advance_block(60'000);
  for (const MarketState state : {MarketState::trading, MarketState::delisted})
    ASSERT_TRUE(exchange.set_market_state(market, state));
  exchange = decode<Exchange>(encode(exchange)).value();
  set_price(100, other_market);
  EXPECT_EQ(apply(trader, make_order(50, 10)), "stale_oracle");
  EXPECT_EQ(apply(trader, make_order(200, 100, other_market)), "stale_oracle");
  EXPECT_EQ(describe(exchange.withdraw(trader, to_usd(1'001))), "stale_oracle");
  set_price(10);
  EXPECT_EQ(describe(exchange.withdraw(trader, to_usd(1'001))), "ok");
}

// The mark of `market` ends at the bystander's entry price, and the loss arose in `other_market`.
TEST_F(Containment, LossThatAKeptMarkHidFallsOnItsOwnMarket) {
  const AccountIndex bystander = add_account(to_usd(2'000));
  trade(maker, trader, 70, 100, other_market);
  trade(trader, bystander, 30, 100);
  set_price(140);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
  for (uint64_t block = 0; block < 2 * recent_period_blocks; ++block, advance_block()) set_price(120, other_market);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::trading));
  set_price(100);
  advance_block();
  EXPECT_EQ(get_view(bystander).equity, to_usd(2'000));
  EXPECT_EQ(exchange.get_bad_debt(), Money(0));
}

TEST_F(Containment, StaleWrongMarkHidesNoLoss) {
  trade(maker, trader, 30, 100);
  for (const int64_t price : {125, 1}) set_price(price);
  advance_block(60'000);
  EXPECT_EQ(describe(exchange.withdraw(trader, to_usd(251))), "stale_oracle");
}

TEST_F(Containment, PauseReservesNoGainFromBeforeThePreviousDay) {
  trade(maker, trader, 1, 100);
  set_price(500);
  for (int day = 0; day < 3; ++day, advance_block(mark_day_ms)) set_price(100);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
  EXPECT_EQ(describe(exchange.withdraw(trader, to_usd(890))), "ok");
}

TEST_F(Containment, PausedPriceBacksNoWithdrawal) {
  trade(maker, trader, 100, 100);
  report_in_pause(10);
  EXPECT_EQ(describe(exchange.withdraw(trader, to_usd(8'000))), "stale_oracle");
}

TEST_F(Containment, PausedPriceBacksNoOrderElsewhere) {
  trade(trader, maker, 100, 100);
  report_in_pause(1'000);
  EXPECT_EQ(apply(trader, make_order(100, 110, other_market)), "insufficient_margin");
}

TEST_F(Containment, CollateralOfAnUnpricedPositionBacksNoNewRisk) {
  trade(trader, maker, 18, 100);
  trade(trader, maker, 1, 100, other_market);
  place(trader, 10, 105, other_market);
  advance_block(60'000);
  set_price(100, other_market);
  EXPECT_EQ(apply(trader, make_order(1, 90, other_market)), "stale_oracle");
  place(maker, -10, 105, other_market);
  trade(maker, trader, 1, 95, other_market);
  EXPECT_EQ(get_position(trader, other_market), 0);
  set_price(100);
  EXPECT_EQ(apply(trader, make_order(1, 90, other_market)), "ok");
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
  EXPECT_EQ(apply(trader, make_order(1, 90, other_market)), "stale_oracle");
}

TEST_F(Containment, PausedPriceSetsNoFundingPaymentInVersion4) {
  exchange.set_version(4);
  trade(trader, maker, 10, 100);
  advance_block(5'000);
  advance_block();
  report_in_pause(10'000);
  const int64_t rate_ppb = settle_funding_rate_ppb();
  ASSERT_GT(rate_ppb, 0);
  EXPECT_EQ(get_view(trader).positions.at(0).unsettled_funding, Money(0));
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::trading));
  set_price(100);
  EXPECT_EQ(get_view(trader).positions.at(0).unsettled_funding, Money(rate_ppb));
}

TEST_F(Containment, PausedPriceSetsNoFundingPayment) {
  trade(trader, maker, 10, 100);
  advance_block(5'000);
  advance_block();
  const int64_t rate_ppb = settle_funding_rate_ppb();
  ASSERT_GT(rate_ppb, 0);
  report_in_pause(10'000);
  advance_block();
  // The payment waits for a fresh mark, at which a position that cannot afford it can close.
  EXPECT_EQ(get_view(trader).positions.at(0).unsettled_funding, Money(0));
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::trading));
  set_price(100);
  EXPECT_EQ(get_view(trader).positions.at(0).unsettled_funding, Money(rate_ppb));
}

TEST_F(Containment, SettlementWithoutAPriceUsesTheMarkFromBeforeThePause) {
  trade(trader, maker, 10, 100);
  advance_block();
  report_in_pause(1'000);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::settled));
  EXPECT_EQ(finish_block<FillEvent>(trader).at(0).price, Price(100));
}

TEST_F(Containment, ReversalOfABankruptIsolatedPositionLeavesTheCrossBalance) {
  open_isolated_long();
  PlaceOrder stop = make_stop(-51, 98);
  stop.reduce_only = false;
  ASSERT_EQ(apply(trader, stop), "ok");
  place(maker, 100, 82);
  set_price(82);
  advance_block();
  EXPECT_EQ(get_view(trader).cross_equity, to_usd(500));
}

TEST_F(Containment, IsolatedPositionUnderWaterCannotGrow) {
  open_isolated_long();
  place(trader, 1, 92);
  set_price(92);
  place(maker, -1, 92);
  EXPECT_EQ(get_position(trader), 50);
  EXPECT_EQ(get_view(trader).cross_equity, to_usd(500));
}

TEST_F(Containment, GrowingIsolatedPositionTakesOnlyTheMarginOfTheAddedLots) {
  open_isolated_long();
  set_price(96);
  trade(trader, maker, 5, 96);
  EXPECT_EQ(get_view(trader).cross_equity, to_usd(500 - 48));
}

TEST_F(Containment, SettlementLeavesASolventAccountsOtherPosition) {
  trade(trader, maker, 80, 100);
  trade(trader, maker, 10, 100, other_market);
  ASSERT_EQ(apply(trader, make_stop(-10, 90, other_market)), "ok");
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::settled, Price(90)));
  advance_block();
  EXPECT_EQ(get_position(trader, market), 0);
  EXPECT_EQ(get_position(trader, other_market), 10);
  EXPECT_EQ(get_view(trader).open_orders.size(), 1);
}

TEST_F(Containment, FundingCountsReduceOnlyOrdersUpToThePosition) {
  trade(maker, trader, 60, 100);
  for (int count = 0; count < 2; ++count) {
    PlaceOrder bid = make_order(60, 102);
    bid.reduce_only = true;
    ASSERT_EQ(apply(trader, bid), "ok");
  }
  const int64_t rate_ppb = settle_funding_rate_ppb();
  EXPECT_EQ(rate_ppb, exchange.get_market_status(other_market).funding_rate_ppb);
}

TEST_F(Containment, FundingOmitsOrdersThatLackMargin) {
  place(trader, 100, 100);
  place(maker, 50, 95);
  set_price(96);
  const int64_t rate_ppb = settle_funding_rate_ppb();
  EXPECT_EQ(rate_ppb, exchange.get_market_status(other_market).funding_rate_ppb);
}

}  // namespace
}  // namespace tuvalo::exchange
