// A loss beyond a group's equity falls only on the other side of a mark that moved, and never on the fund.
#include <gtest/gtest-spi.h>

#include <random>

#include "exchange/arithmetic.hpp"
#include "exchange/assertions_testing.hpp"
#include "exchange/frozen_testing.hpp"
#include "exchange/limits.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

class Deficit : public VenueTest {
 public:
  // `loser` is short `market`, and has a profit of 800 at the kept mark of `other_market`. Without that profit it is
  // bankrupt above 114.
  void hide_loss_behind_kept_mark(int64_t price) {
    trade(winner, loser, 70, 100);
    trade(loser, bystander, 20, 100, other_market);
    set_price(140, other_market);
    ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::paused));
    for (uint64_t block = 0; block < 2 * recent_period_blocks; ++block, advance_block()) set_price(price);
    ASSERT_EQ(get_position(loser), price <= 114 ? -70 : 0);
  }

  void resume_at_true_price() {
    ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::trading));
    set_price(100, other_market);
    advance_block();
  }

  // Leaves the loser long 20 of `market` at 200, with an equity of 1,000 and a recent profit of 2,000.
  void spend_profit() {
    EXPECT_TRUE(exchange.deposit(winner, to_usd(2'000)));
    trade(loser, winner, 20, 100);
    set_price(200);
    EXPECT_TRUE(exchange.withdraw(loser, to_usd(2'000)));
  }

  void expect_short_to_pay_nothing(int64_t loser_equity_usd) {
    EXPECT_EQ(get_view(bystander).equity, to_usd(1'000));
    EXPECT_EQ(get_view(loser).equity, to_usd(loser_equity_usd));
    EXPECT_EQ(exchange.get_bad_debt(), Money(0));
  }

  const MarketId market = add_market(make_test_market(), 100);
  const MarketId other_market = add_market(make_test_market("OTHER"), 100);
  const AccountIndex winner = add_account(to_usd(1'000));
  const AccountIndex loser = add_account(to_usd(1'000));
  const AccountIndex bystander = add_account(to_usd(1'000));
};

TEST_F(Deficit, StopOfABankruptGroupFillsOnlyWithinItsBankruptcyPrice) {
  trade(loser, winner, 40, 100);
  trade(loser, bystander, 60, 100, other_market);
  ASSERT_EQ(apply(loser, make_stop(-40, 95)), "ok");
  place(winner, 10, 75);
  place(winner, 30, 66);
  advance_block();
  set_price(60);
  const std::vector<FillEvent> fills = finish_block<FillEvent>(loser);
  EXPECT_EQ(std::ranges::count(fills, FillType::taker, &FillEvent::type), 1);
  EXPECT_EQ(get_view(bystander).equity, to_usd(1'000));
  EXPECT_EQ(exchange.get_bad_debt(), Money(0));
}

TEST_F(Deficit, StopLeavesNoDeficitBehindAPausedPosition) {
  trade(loser, winner, 40, 100);
  trade(loser, bystander, 60, 100, other_market);
  ASSERT_EQ(apply(loser, make_stop(-40, 95)), "ok");
  place(winner, 40, 66);
  ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::paused));
  set_price(60);
  advance_block();
  EXPECT_EQ(get_view(loser).equity, Money(0));
  EXPECT_EQ(exchange.get_bad_debt(), Money(0));
}

TEST_F(Deficit, GapAfterATruePauseTakesAtMostProfitFromAnotherMarket) {
  trade(bystander, loser, 20, 100);
  trade(loser, winner, 20, 100, other_market);
  for (const MarketId id : {market, other_market}) set_price(id == market ? 110 : 140, id);
  ASSERT_TRUE(exchange.withdraw(loser, to_usd(1'000)));
  ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::paused));
  for (uint64_t block = 0; block < 2 * recent_period_blocks; ++block, advance_block()) set_price(110);
  resume_at_true_price();
  EXPECT_EQ(get_position(loser), 0);
  EXPECT_GE(get_view(bystander).equity, to_usd(1'000));
  EXPECT_EQ(exchange.get_bad_debt(), Money(0));
}

TEST_F(Deficit, WinnerOfAFallInAPausePaysForProfitThatWasWithdrawnBeforeIt) {
  trade(loser, winner, 20, 100, other_market);
  set_price(140, other_market);
  ASSERT_TRUE(exchange.withdraw(loser, to_usd(1'500)));
  ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::paused));
  advance_block();
  resume_at_true_price();
  EXPECT_EQ(get_view(winner).equity, to_usd(500));
  EXPECT_EQ(exchange.get_bad_debt(), Money(0));
}

TEST_F(Deficit, LossAtAnAnnouncedSettlementPriceCannotBeWithdrawn) {
  trade(loser, winner, 30, 100);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::delisted, Price(80)));
  for (const MarketState state : {MarketState::paused, MarketState::trading, MarketState::delisted})
    ASSERT_TRUE(exchange.set_market_state(market, state));
  exchange = decode<Exchange>(encode(exchange)).value();
  for (const int64_t price : {120, 100}) {
    set_price(price);
    EXPECT_EQ(describe(exchange.withdraw(loser, to_usd(101))), "insufficient_margin");
  }
  EXPECT_EQ(describe(exchange.withdraw(loser, to_usd(100))), "ok");
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::trading));
  EXPECT_EQ(describe(exchange.withdraw(loser, to_usd(600))), "ok");
}

TEST_F(Deficit, WithdrawableAmountCountsAnAnnouncedPriceRightAfterDecoding) {
  trade(loser, winner, 30, 100);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::delisted, Price(80)));
  advance_block();
  EXPECT_EQ(get_view(loser).withdrawable, to_usd(100));
  EXPECT_EQ(decode<Exchange>(encode(exchange)).value().get_account_view(loser), get_view(loser));
}

TEST_F(Deficit, BankruptWinnerRealizesNoUnpaidProfit) {
  const AccountIndex pairs_trader = add_account(to_usd(1'800));
  trade(pairs_trader, winner, 90, 100);
  trade(loser, pairs_trader, 90, 100, other_market);
  trade(loser, bystander, 1, 100, other_market);
  set_prices({30, 80});
  advance_block();
  EXPECT_GE(get_view(bystander).equity, to_usd(1'000));
  EXPECT_EQ(exchange.get_bad_debt(), Money(0));
}

TEST_F(Deficit, SettlementCorrectsAKeptMarkAsAResumptionDoes) {
  hide_loss_behind_kept_mark(117);
  ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::settled, Price(100)));
  advance_block();
  expect_short_to_pay_nothing(20);
}

TEST_F(Deficit, LossThatClosedInAPauseCostsThePausedMarketNothing) {
  hide_loss_behind_kept_mark(110);
  trade(loser, winner, 70, 117);
  EXPECT_EQ(get_position(loser), -70);
  EXPECT_EQ(apply(winner, CancelAll{}), "ok");
  trade(loser, winner, 70, 114);
  EXPECT_EQ(get_position(loser), 0);
  exchange = decode<Exchange>(encode(exchange)).value();
  resume_at_true_price();
  expect_short_to_pay_nothing(20);
}

TEST_F(Deficit, OlderLossCostsALaterBuyerNothing) {
  const AccountIndex buyer = add_account(to_usd(1'000));
  hide_loss_behind_kept_mark(117);
  trade(buyer, winner, 70, 117);
  resume_at_true_price();
  EXPECT_EQ(get_view(buyer).equity, to_usd(1'000));
  expect_short_to_pay_nothing(20);
}

TEST_F(Deficit, KeptMarkThatHidesALossBacksNoOtherLoss) {
  set_price(120, other_market);
  trade(winner, loser, 70, 100);
  trade(loser, winner, 20, 120, other_market);
  set_price(100, other_market);
  trade(winner, bystander, 20, 100, other_market);
  set_price(120, other_market);
  ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::paused));
  advance_block();
  EXPECT_EQ(get_view(loser).positions.at(0).liquidation_price, Price(108));
  set_price(117);
  resume_at_true_price();
  expect_short_to_pay_nothing(40);
}

TEST_F(Deficit, ProfitOfAGradualWrongRiseBacksNoOtherLoss) {
  trade(winner, loser, 70, 100);
  trade(loser, bystander, 20, 100, other_market);
  for (int64_t price = 101; price <= 140; ++price, advance_block()) set_price(price, other_market);
  ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::paused));
  set_price(117);
  resume_at_true_price();
  expect_short_to_pay_nothing(20);
}

// The loser's kept profit in `market` is over its equity.
TEST_F(Deficit, KeptProfitOfAnotherMarketDoesNotStopACorrection) {
  spend_profit();
  trade(loser, bystander, 20, 100, other_market);
  set_price(140, other_market);
  for (const MarketId id : {market, other_market}) ASSERT_TRUE(exchange.set_market_state(id, MarketState::paused));
  advance_block();
  exchange = decode<Exchange>(encode(exchange)).value();
  resume_at_true_price();
  EXPECT_EQ(get_position(loser, other_market), 20);
  expect_short_to_pay_nothing(1'000);
  // The kept profit of `market` pays for no further loss.
  set_price(99, other_market);
  EXPECT_EQ(get_position(loser, other_market), 0);
  expect_short_to_pay_nothing(1'000);
}

// Each tick of the correction gains less than the funding that its first step charges.
TEST_F(Deficit, FundingThatIsDueDoesNotCloseAPositionAtAKeptMark) {
  MarketParameters parameters = make_test_market("FINE");
  parameters.tick = {1, 6};
  parameters.tick_lot_value = 1;
  const MarketId fine_market = add_market(parameters, 100'000'000);
  spend_profit();
  trade(loser, bystander, 10, 100'000'000, fine_market);
  set_price(80'000'000, fine_market);
  advance_block(5'000);
  advance_block();
  for (const uint64_t elapsed_ms : {funding_interval_ms, uint64_t{50}}) advance_block(elapsed_ms);
  for (const MarketId id : {market, fine_market}) ASSERT_TRUE(exchange.set_market_state(id, MarketState::paused));
  ASSERT_TRUE(exchange.set_market_state(fine_market, MarketState::trading));
  set_price(100'000'000, fine_market);
  ASSERT_EQ(get_position(loser, fine_market), 10);
  EXPECT_GT(get_view(loser).positions.back().unsettled_funding, Money(10));
}

TEST_F(Deficit, LossBeyondACorrectionSpendsNoKeptProfitOfAnotherMarket) {
  trade(loser, winner, 20, 100);
  trade(loser, bystander, 20, 100, other_market);
  set_prices({140, 140});
  for (const MarketId id : {market, other_market}) ASSERT_TRUE(exchange.set_market_state(id, MarketState::paused));
  ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::trading));
  set_price(10, other_market);
  EXPECT_EQ(get_view(loser).equity, to_usd(800));
}

TEST_F(Deficit, FeedOutageAfterAJumpClosesNoOtherPosition) {
  trade(winner, loser, 70, 100);
  trade(loser, bystander, 20, 100, other_market);
  set_price(140, other_market);
  advance_block(60'000);
  set_price(117);
  advance_block();
  EXPECT_EQ(get_position(loser), -70);
}

TEST_F(Deficit, HaltAfterAJumpKeepsNoProfit) {
  trade(winner, loser, 70, 100);
  trade(loser, bystander, 20, 100, other_market);
  set_price(140, other_market);
  advance_block(60'000);
  set_prices({117, 140});
  EXPECT_EQ(get_position(loser), -70);
}

TEST_F(Deficit, KnownIssueX65ProfitAtAWrongMarkThatNoPauseKeptPaysForAnotherLoss) {
  trade(winner, loser, 70, 100);
  trade(loser, bystander, 20, 100, other_market);
  set_price(140, other_market);
  advance_block(60'000);
  set_price(117);
  set_price(100, other_market);
  const Money equity = get_view(bystander).equity;
  EXPECT_EQ(equity, to_usd(800));
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(equity, to_usd(1'000)) << "X65: the short paid another market's loss", "X65: ");
}

TEST_F(Deficit, KnownIssueX65WrongMarkAtTheStartOfAnotherPauseRaisesTheFloor) {
  spend_profit();
  trade(loser, bystander, 20, 100, other_market);
  set_price(140, other_market);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
  set_price(100, other_market);
  const Money equity = get_view(bystander).equity;
  EXPECT_EQ(equity, to_usd(200));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(equity, to_usd(1'000)) << "X65: the short closed at the wrong mark", "X65: ");
}

// X65's prices, but the winner closes and withdraws before the second market returns. Returns the total equity of
// the three accounts, of whose deposits 810 USD then remain.
template <class Engine>
Money compute_equity_after_winner_withdraws() {
  BasicVenue<Engine> venue;
  for (const char* name : {"A", "B"}) venue.add_market(make_test_market(name), 100);
  const AccountIndex winner = venue.add_account(to_usd(1'000));
  const AccountIndex loser = venue.add_account(to_usd(1'000));
  const AccountIndex bystander = venue.add_account(to_usd(1'000));
  EXPECT_TRUE(venue.exchange.deposit_to_insurance_fund(to_usd(1'000)));
  venue.trade(winner, loser, 70, 100);
  venue.trade(loser, bystander, 20, 100, 1);
  venue.set_prices({117, 140});
  venue.advance_block();
  venue.trade(loser, winner, 70, 117);
  EXPECT_TRUE(venue.exchange.withdraw(winner, to_usd(2'190)));
  for (int block = 0; block < 3; ++block, venue.advance_block()) venue.set_prices({117, 100});
  return saturate_money(venue.exchange.compute_totals().equity);
}

TEST(UnpausedWrongMark, Version3PaidTheShortFromTheFund) {
  EXPECT_EQ(compute_equity_after_winner_withdraws<FrozenExchange<3>>(), to_usd(1'010));
  EXPECT_EQ(compute_equity_after_winner_withdraws<Exchange>(), to_usd(810));
}

// The loser has an equity of 1,000 and a kept profit of 2,000 in `market`. It is also long 20 of `other_market`.
class SpentProfit : public Deficit {
 public:
  SpentProfit() {
    spend_profit();
    trade(loser, bystander, 20, 100, other_market);
    EXPECT_TRUE(exchange.deposit(bystander, to_usd(9'000)));
    pause_market(market);
  }

  void pause_market(MarketId id) { ASSERT_TRUE(exchange.set_market_state(id, MarketState::paused)); }

  // Checks that the long survives a spike and its return, across a restart, and closes exactly at `price`.
  void expect_liquidation_price(int64_t price) {
    for (const int64_t mark : {int64_t{200}, price + 1}) {
      advance_block();
      exchange = decode<Exchange>(encode(exchange)).value();
      set_price(mark, other_market);
      ASSERT_GT(get_position(loser, other_market), 0);
      EXPECT_EQ(get_view(loser).positions.at(other_market).liquidation_price, Price(price));
    }
    const Money last_equity = get_view(loser).equity;
    for (const int64_t mark : {int64_t{200}, price}) set_price(mark, other_market);
    EXPECT_EQ(get_position(loser, other_market), 0);
    EXPECT_EQ(get_view(loser).equity, last_equity);
  }
};

TEST_F(SpentProfit, SpikeDoesNotRaiseTheFloor) {
  expect_liquidation_price(99);
  EXPECT_EQ(get_view(bystander).equity, to_usd(10'000));
}

TEST_F(SpentProfit, DepositDoesNotRaiseTheFloor) {
  ASSERT_TRUE(exchange.deposit(loser, to_usd(200)));
  expect_liquidation_price(89);
  EXPECT_EQ(get_view(loser).equity, to_usd(1'000));
}

TEST_F(SpentProfit, CostOfAClosingFillLowersTheFloor) {
  trade(bystander, loser, 10, 96, other_market);
  ASSERT_EQ(get_view(loser).equity, to_usd(960));
  expect_liquidation_price(99);
}

TEST_F(SpentProfit, CorrectionLowersTheFloor) {
  ASSERT_TRUE(exchange.deposit(loser, to_usd(500)));
  set_price(140, other_market);
  pause_market(other_market);
  ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::trading));
  set_price(100, other_market);
  expect_liquidation_price(99);
}

TEST_F(SpentProfit, LaterPauseSetsANewFloor) {
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::trading));
  set_price(200);
  ASSERT_TRUE(exchange.deposit(loser, to_usd(1'200)));
  pause_market(market);
  expect_liquidation_price(89);
}

TEST_F(SpentProfit, LiquidationPriceOfAPausedPositionCountsTheOtherFloor) {
  set_price(140, other_market);
  pause_market(other_market);
  EXPECT_EQ(get_view(loser).positions.at(other_market).liquidation_price, Price(99));
  ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::trading));
  EXPECT_EQ(get_view(loser).positions.at(other_market).liquidation_price, Price(99));
  set_price(99, other_market);
  EXPECT_EQ(get_position(loser, other_market), 0);
  EXPECT_EQ(get_view(bystander).equity, to_usd(10'000));
}

TEST_F(SpentProfit, CorrectionOnALaterDayTakesBackTheWholeKeptProfit) {
  set_price(140, other_market);
  advance_block(mark_day_ms);
  set_price(140, other_market);
  pause_market(other_market);
  advance_block(mark_day_ms);
  ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::trading));
  set_price(100, other_market);
  EXPECT_EQ(get_position(loser, other_market), 20);
  EXPECT_EQ(get_view(bystander).equity, to_usd(10'000));
}

TEST_F(SpentProfit, CorrectionContinuesAfterItsMoveEndsEarly) {
  const MarketId third_market = add_market(make_test_market("THIRD"), 100);
  set_price(140, other_market);
  pause_market(other_market);
  advance_block();
  exchange.end_block();
  exchange.begin_block(++height, time_ms += 50, {.discovery_work = 0});
  ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::trading));
  ASSERT_TRUE(exchange.set_oracle_price(third_market, Price(110)));
  set_price(100, other_market);
  pause_market(third_market);
  for (int block = 0; block < 4; ++block) advance_block();
  EXPECT_EQ(get_position(loser, other_market), 20);
  EXPECT_EQ(get_view(bystander).equity, to_usd(10'000));
}

TEST_F(Deficit, AccountBelowItsKeptProfitSurvivesASpike) {
  spend_profit();
  trade(loser, bystander, 20, 100, other_market);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
  for (const int64_t price : {140, 100}) set_price(price, other_market);
  EXPECT_EQ(get_view(bystander).equity, to_usd(1'000));
}

TEST_F(Deficit, PauseInVersion4ClosesAHedgeOnlyAtItsNextLossAndAtTheMark) {
  exchange.set_version(4);
  ASSERT_TRUE(exchange.deposit(bystander, to_usd(10'000)));
  trade(winner, loser, 40, 100);
  trade(loser, bystander, 40, 100, other_market);
  set_prices({140, 140});
  ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::paused));
  for (int block = 0; block < 3; ++block, advance_block()) set_price(140);
  EXPECT_EQ(get_position(loser), -40);
  EXPECT_EQ(get_view(loser).positions.at(0).liquidation_price, Price(141));
  set_price(141);
  EXPECT_EQ(get_position(loser), 0);
  EXPECT_EQ(get_position(loser, other_market), 40);
  EXPECT_EQ(get_view(loser).equity, to_usd(1'000));
}

// The short loses a tick in the first step, while the long's gain rounds to zero.
TEST_F(Deficit, HedgeAtItsFloorSurvivesAMoveThatGains) {
  const MarketId third_market = add_market(make_test_market("THIRD"), 100);
  spend_profit();
  trade(loser, bystander, 20, 100, other_market);
  trade(bystander, loser, 10, 100, third_market);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
  set_prices({200, 109, 110});
  EXPECT_EQ(get_position(loser, other_market), 20);
  EXPECT_EQ(get_view(loser).equity, to_usd(1'080));
}

TEST_F(Deficit, OldProfitAndMarksFromBeforeTheEntryRestrictNothingInAPause) {
  ASSERT_TRUE(exchange.deposit(bystander, to_usd(10'000)));
  const AccountIndex late_buyer = add_account(to_usd(1'000));
  trade(loser, bystander, 20, 100, other_market);
  for (int day = 0; day < 3; ++day, advance_block(mark_day_ms)) set_prices({100, 140});
  for (int64_t price = 139; price >= 130; --price) set_prices({100, price});
  for (int64_t price = 131; price <= 140; ++price) set_prices({100, price});
  trade(winner, loser, 70, 100);
  trade(late_buyer, bystander, 60, 140, other_market);
  trade(winner, late_buyer, 10, 100);
  ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::paused));
  set_price(117);
  advance_block();
  EXPECT_EQ(get_position(loser), -70);
  EXPECT_EQ(get_view(late_buyer).positions.at(0).liquidation_price, Price(151));
}

TEST_F(Deficit, DueStopOfAnIsolatedPositionOutlastsTheCrossLiquidation) {
  const AccountIndex stranger = add_account(to_usd(10));
  ASSERT_EQ(apply(loser, SetMarginMode{other_market, MarginMode::isolated}), "ok");
  ASSERT_EQ(apply(loser, SetLeverage{other_market, 2}), "ok");
  trade(loser, bystander, 10, 100, other_market);
  trade(stranger, bystander, 1, 100, other_market);
  trade(loser, winner, 40, 100);
  ASSERT_EQ(apply(loser, make_stop(-10, 95, other_market)), "ok");
  place(winner, 10, 88, other_market);
  set_prices({70, 88});
  EXPECT_EQ(finish_block<LiquidationEvent>(loser).size(), 1);
  EXPECT_EQ(get_position(loser, other_market), 0);
}

TEST_F(Deficit, StopOfAHedgeSpendsNoReserve) {
  ASSERT_TRUE(exchange.deposit(winner, to_usd(1'000)));
  trade(winner, loser, 100, 100);
  trade(bystander, winner, 100, 100, other_market);
  ASSERT_EQ(apply(winner, make_stop(100, 110, other_market)), "ok");
  place(bystander, -100, 134, other_market);
  set_prices({150, 129});
  advance_block();
  EXPECT_EQ(exchange.get_bad_debt(), Money(0));
}

class AnnouncedSettlement : public Deficit {
 public:
  // Returns the position that is left after a stop in `other_market` meets a bid 4% below the mark.
  int64_t run_stop(Price announced_price) {
    MarketParameters parameters = make_test_market("OTHER");
    parameters.tiers = {{Money(0), 500, 250}};
    EXPECT_TRUE(exchange.update_market(other_market, parameters));
    trade(loser, winner, 30, 100);
    trade(loser, bystander, 10, 100, other_market);
    EXPECT_EQ(apply(loser, make_stop(-10, 95, other_market)), "ok");
    place(bystander, 10, 90, other_market);
    EXPECT_TRUE(exchange.set_market_state(market, MarketState::delisted, announced_price));
    set_price(94, other_market);
    advance_block();
    return get_position(loser, other_market);
  }
};

TEST_F(AnnouncedSettlement, AllowsAStopThatLeavesInitialMargin) { EXPECT_EQ(run_stop(Price(90)), 0); }

TEST_F(AnnouncedSettlement, AllowsAStopThatLeavesMaintenanceMargin) { EXPECT_EQ(run_stop(Price(76)), 0); }

TEST_F(AnnouncedSettlement, AllowsAStopThatLeavesLessThanMaintenanceMargin) { EXPECT_EQ(run_stop(Price(74)), 0); }

TEST_F(Deficit, FundPaysNoSecondAccountsBidOnAThinBook) {
  add_to_fund(to_usd(1'000));
  MarketParameters parameters = make_test_market();
  parameters.tiers = {{Money(0), 500, 250}};
  ASSERT_TRUE(exchange.update_market(market, parameters));
  ASSERT_TRUE(exchange.deposit(winner, to_usd(3'000)));
  trade(loser, winner, 190, 100);
  place(winner, 190, 90);
  parameters.tiers = {{Money(0), 2'000, 1'000}};
  ASSERT_TRUE(exchange.update_market(market, parameters));
  advance_block();
  EXPECT_EQ(get_position(loser), 0);
  EXPECT_LE(get_view(loser).equity + get_view(winner).equity, to_usd(5'000));
}

// Solvent accounts hold random cross positions, stops and resting orders. Then one mark of each market gaps or stays.
class RandomGap : public TestVenue {
 public:
  static constexpr int64_t old_mark = 10'000;

  explicit RandomGap(uint64_t seed) : random_(seed) {
    for (int market = 0; market < 3; ++market) add_market(make_test_market(fmt::format("M{}", market)), old_mark);
    for (int account = 0; account < 4; ++account) add_account(to_usd(100'000));
    for (int64_t count = draw(2, 12); count > 0; --count) open_positions();
    for (int64_t count = draw(-10, 20); count > 0; --count) add_order();
    advance_block();
    const auto draw_mark = [&] { return draw(0, 2) == 0 ? old_mark : draw(4'000, 16'000); };
    set_prices({draw_mark(), draw_mark(), draw_mark()});
    for (int block = 0; block < 3; ++block) {
      advance_block();
      std::ranges::copy(select_events<FillEvent>(block_events), std::back_inserter(fills));
    }
  }

  std::vector<FillEvent> fills;

 private:
  int64_t draw(int64_t low, int64_t high) { return low + static_cast<int64_t>(random_() % (high - low + 1)); }

  void open_positions() {
    const auto market = static_cast<MarketId>(draw(0, 2));
    const auto seller = static_cast<AccountIndex>(draw(0, 3));
    const int64_t size = std::max<int64_t>(draw(-20, 60), 1);
    std::ignore = exchange.apply(seller, make_order(-size, old_mark, market));
    std::ignore = exchange.apply(draw(0, 3), make_fill_or_kill(size, old_mark, market));
    std::ignore = exchange.apply(seller, CancelAll{});
  }

  void add_order() {
    const auto market = static_cast<MarketId>(draw(0, 2));
    const auto account = static_cast<AccountIndex>(draw(0, 3));
    const int64_t size = -get_position(account, market);
    const int64_t distance = draw(1, 4'000) * (size > 0 ? 1 : -1);
    std::ignore = exchange.apply(account, draw(0, 1) == 0 ? make_stop(size, old_mark + distance, market)
                                                          : make_order(size, old_mark - distance, market));
  }

  std::mt19937_64 random_;
};

TEST(RandomGaps, LeaveNoBadDebtAndChargeNoHolderMoreThanItsMarketMoved) {
  for (uint64_t seed = 0; seed < get_property_seed_count(20'000); ++seed) {
    const RandomGap gap(seed);
    ASSERT_EQ(gap.exchange.get_bad_debt(), Money(0)) << "seed " << seed;
    for (const FillEvent& fill : gap.fills) {
      if (fill.type != FillType::auto_deleverage) continue;
      const int64_t sign = fill.side == Side::buy ? 1 : -1;
      const int64_t mark = gap.exchange.get_market_status(fill.market).oracle_price.value;
      ASSERT_LE(sign * fill.price.value, std::max(sign * mark, sign * RandomGap::old_mark)) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace tuvalo::exchange
