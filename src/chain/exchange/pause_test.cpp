// What a pause keeps of an account's profit, and what it does to funding.
#include <gtest/gtest-spi.h>

#include "exchange/assertions_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

class Pause : public VersionedVenueTest {
 public:
  void pause_market() { ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused)); }

  void resume_at(int64_t price, int64_t other_price) {
    set_price(other_price, other_market);
    ASSERT_TRUE(exchange.set_market_state(market, MarketState::trading));
    set_price(price);
    advance_block();
  }

  void open_hedge() {
    trade(trader, other, 60, 1'000);
    trade(other, trader, 60, 1'000, other_market);
  }

  // `other_market` rises in steps of `step_ticks` before `market` wrongly jumps and is paused, and rises again in the
  // pause. Returns what the short of `market` loses.
  Money measure_bystander_loss(int64_t step_ticks) {
    const AccountIndex bystander = add_account(to_usd(10'000));
    trade(other, trader, 50, 1'000, other_market);
    trade(trader, bystander, 20, 1'000);
    for (int64_t price = 1'000 + step_ticks; price <= 1'100; price += step_ticks) set_price(price, other_market);
    set_price(1'250);
    pause_market();
    resume_at(1'000, 1'320);
    return to_usd(10'000) - get_view(bystander).equity;
  }

  const MarketId market = add_market(make_test_market(), 1'000);
  const MarketId other_market = add_market(make_test_market("OTHER"), 1'000);
  const AccountIndex trader = add_account(to_usd(12'000));
  const AccountIndex other = add_account(to_usd(1'000'000));
};

TEST_P(Pause, KeepsNoProfitThatTheHedgeHasLost) {
  open_hedge();
  for (int64_t price = 1'010; price <= 1'250; price += 10) set_prices({price, price});
  pause_market();
  set_price(1'251, other_market);
  resume_at(1'000, 1'000);
  EXPECT_EQ(get_view(trader).equity, to_usd(select_by_version(0, 12'000)));
}

TEST_P(Pause, KeepsTheProfitBeyondTheLossOfAHedge) {
  open_hedge();
  set_prices({1'300, 1'100});
  pause_market();
  EXPECT_EQ(get_view(trader).positions.at(other_market).liquidation_price, Price(select_by_version(1'201, 1'301)));
}

TEST_P(Pause, GradualLossDoesNotOffsetTheGainOfAJump) { EXPECT_EQ(measure_bystander_loss(10), Money(0)); }

TEST_P(Pause, KnownIssueX111LossOfAnEarlierJumpOffsetsTheGainOfAJump) {
  const Money loss = measure_bystander_loss(100);
  if (select_by_version(true, false)) {
    EXPECT_EQ(loss, Money(0));
  } else {
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(loss, Money(0)) << "X111: the short was deleveraged early", "X111: ");
  }
}

TEST_P(Pause, KeepsNoGainFromBeforeThePosition) {
  for (const int64_t price : {700, 1'000}) set_price(price);
  open_hedge();
  advance_block();
  exchange = decode<Exchange>(encode(exchange)).value();
  pause_market();
  set_price(1'001, other_market);
  EXPECT_EQ(get_position(trader, other_market), select_by_version(0, -60));
}

// The book stays at 1,000 while the report is wrong.
TEST_P(Pause, WrongMarkSetsNoFunding) {
  trade(trader, other, 10, 1'000);
  place(other, -100, 1'001);
  set_price(1'100);
  for (int block = 0; block < 3; ++block) advance_block(2'000);
  pause_market();
  advance_block(funding_interval_ms);
  advance_block();
  resume_at(1'000, 1'000);
  EXPECT_EQ(get_view(trader).positions.at(0).unsettled_funding == Money(0), select_by_version(false, true));
}

TEST_P(Pause, KnownIssueX113WrongMarkSetsFundingIfTheHourEndsBeforeThePause) {
  MarketParameters parameters = make_test_market();
  parameters.oracle_max_age_ms = 10'000;
  ASSERT_TRUE(exchange.update_market(market, parameters));
  trade(trader, other, 10, 1'000);
  place(other, -100, 1'001);
  set_price(1'100);
  while (time_ms < funding_interval_ms + 10'000) advance_block(5'000);
  pause_market();
  resume_at(1'000, 1'000);
  const Money funding = get_view(trader).positions.at(0).unsettled_funding;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(funding, Money(0)) << "X113: the wrong mark set funding", "X113: ");
}

TEST_P(Pause, LiquidationPriceOmitsTheDueFundingOfAStaleMarket) {
  open_hedge();
  MarketParameters parameters = make_test_market();
  parameters.oracle_max_age_ms = funding_interval_ms / 2;
  ASSERT_TRUE(exchange.update_market(market, parameters));
  const Price expected = get_view(trader).positions.at(other_market).liquidation_price;
  place(other, -100, 910);
  while (time_ms < funding_interval_ms + 10'000) advance_block(5'000);
  set_price(1'000, other_market);
  const Price price = get_view(trader).positions.at(other_market).liquidation_price;
  EXPECT_EQ(price == expected, select_by_version(false, true));
  set_price(expected.value, other_market);
  EXPECT_EQ(finish_block<LiquidationEvent>(trader).size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Versions, Pause, live_versions);

}  // namespace
}  // namespace tuvalo::exchange
