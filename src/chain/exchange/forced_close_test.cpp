// A forced close takes no more than the loss and the fee, ends once it is not needed, and follows the due stops.
#include <gtest/gtest-spi.h>

#include "exchange/assertions_testing.hpp"
#include "exchange/guarantee_checker_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

// The trader is long 150 at 1,000 with 15,000 USD, and so bankrupt at 900.
class ForcedClose : public VersionedVenueTest {
 public:
  ForcedClose() { trade(trader, counterparty, 150, 1'000); }

  void set_margin_rates(MarketId id, uint16_t initial_bps, uint16_t maintenance_bps) {
    MarketParameters parameters = exchange.get_market_parameters(id);
    parameters.tiers = {{Money(0), initial_bps, maintenance_bps}};
    ASSERT_TRUE(exchange.update_market(id, parameters));
  }

  // `count` accounts with 255 stops each, which are long 2 of `other_market` with 250 USD.
  void add_accounts_with_stops(int count, int64_t trigger_price) {
    for (; count > 0; --count) {
      const AccountIndex account = add_account(to_usd(250));
      trade(account, counterparty, 2, 1'000, other_market);
      for (uint32_t index = 0; index < max_triggers_per_account - 1; ++index)
        ASSERT_EQ(apply(account, make_stop(-1, trigger_price, other_market)), "ok");
    }
  }

  // Returns an account that is long 1 of `other_market` with 100 USD. From version 5 on, the 60 best bids cannot fill,
  // since they would open a position in a delisted market. The next is at 960.
  AccountIndex add_long_behind_unfillable_bids() {
    const AccountIndex account = add_account(to_usd(100));
    trade(account, counterparty, 1, 1'000, other_market);
    place(counterparty, 1, 960, other_market);
    for (int count = 0; count < 60; ++count) place(maker, 1, 999, other_market);
    EXPECT_TRUE(exchange.set_market_state(other_market, MarketState::delisted));
    advance_block();
    return account;
  }

  // Reports `price` in a new block, and returns the guarantees that the move violates.
  std::set<std::string> check_report(int64_t price) {
    advance_block();
    const promises::Observation before(exchange);
    set_price(price);
    const std::vector<Money> floors(exchange.get_account_count());
    return promises::check_guarantees(
        {promises::StepKind::prices, before, exchange.get_events(), promises::Observation(exchange)}, floors,
        /*has_funding=*/false);
  }

  // Returns the blocks until a new bid at `price` trades with the trader, up to 20.
  int count_blocks_until_fill(int64_t price) {
    place(maker, 150, price);
    int count = 1;
    while (count < 20 && finish_block<FillEvent>(trader).empty()) ++count;
    return count;
  }

  const MarketId market = add_market(make_test_market(), 1'000);
  const MarketId other_market = add_market(make_test_market("OTHER"), 1'000);
  const AccountIndex trader = add_account(to_usd(15'000));
  const AccountIndex counterparty = add_account(to_usd(10'000'000));
  const AccountIndex maker = add_account(to_usd(10'000'000));
};

TEST_P(ForcedClose, EndsOnceTheBookHasMadeTheGroupSafe) {
  place(maker, 140, 999);
  set_price(890);
  advance_block();
  EXPECT_EQ(get_position(trader), select_by_version(0, 38));
  EXPECT_EQ(get_view(trader).equity, select_by_version(Money(3'471'400'000), Money(9'589'120'000)));
}

TEST_P(ForcedClose, TradesNoWorseThanThePriceBand) {
  ASSERT_TRUE(exchange.deposit(trader, to_usd(100)));
  trade(counterparty, trader, 1, 1'000, other_market);
  const AccountIndex stranger = add_account(to_usd(1'000));
  place(stranger, -1, 9'000, other_market);
  place(maker, 150, 999);
  EXPECT_EQ(check_report(500).contains("a liquidation traded outside the price band"), select_by_version(true, false));
  advance_block();
  EXPECT_EQ(get_position(stranger, other_market), select_by_version(-1, 0));
}

TEST_P(ForcedClose, GroupThatTheBookCannotSaveIsDeleveragedAtItsNewBankruptcyPrice) {
  place(maker, 50, 1'000);
  set_price(500);
  const std::vector<FillEvent> fills = finish_block<FillEvent>(counterparty);
  EXPECT_EQ(fills.back().price, Price(855));
  EXPECT_EQ(select_events<LiquidationEvent>(block_events, trader).size(), 1);
  EXPECT_EQ(get_view(trader).equity, Money(0));
}

TEST_P(ForcedClose, EqualGroupsGetEqualTreatment) {
  std::vector<AccountIndex> traders{trader};
  while (traders.size() < 40) trade(traders.emplace_back(add_account(to_usd(15'000))), counterparty, 150, 1'000);
  for (int count = 0; count < 6'500; ++count) place(maker, 1, 999);
  set_price(950);
  EXPECT_EQ(check_report(700).contains("a group was deleveraged before it had its allowance on the book"),
            select_by_version(true, false));
  for (int block = 0; block < 5; ++block) advance_block();
  std::set<Money> equities;
  for (const AccountIndex account : traders) equities.insert(get_view(account).equity);
  EXPECT_EQ(*equities.begin() > to_usd(1'000), select_by_version(false, true));
  EXPECT_EQ(get_position(counterparty) == -6'000, select_by_version(false, true));
}

TEST_P(ForcedClose, OrdersThatCannotFillUseNoAllowance) {
  const AccountIndex account = add_long_behind_unfillable_bids();
  set_price(890, other_market);
  EXPECT_EQ(finish_block<FillEvent>(account).at(0).price, Price(select_by_version(999, 960)));
  EXPECT_GE(get_view(account).equity, to_usd(50));
}

TEST_P(ForcedClose, KnownIssueX110OrdersThatCannotFillUseTheStepsOfAStop) {
  const AccountIndex account = add_long_behind_unfillable_bids();
  ASSERT_EQ(apply(account, make_stop(-1, 980, other_market)), "ok");
  set_price(890, other_market);
  const FillType type = finish_block<FillEvent>(account).at(0).type;
  if (select_by_version(true, false)) {
    EXPECT_EQ(type, FillType::taker);
  } else {
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(type, FillType::taker) << "X110: the stop did not fill", "X110: ");
  }
}

TEST_P(ForcedClose, HigherMarginRateTakesNoEquity) {
  set_margin_rates(market, 4'000, 2'000);
  advance_block();
  EXPECT_EQ(get_view(trader).equity, to_usd(select_by_version(0, 15'000)));
  EXPECT_EQ(get_position(trader), select_by_version(0, 50));
}

TEST_P(ForcedClose, DueStopThatExceedsThePositionFiresFirst) {
  PlaceOrder stop = make_stop(-151, 980);
  stop.reduce_only = false;
  ASSERT_EQ(apply(trader, stop), "ok");
  place(maker, 200, 999);
  set_price(800);
  EXPECT_EQ(finish_block<LiquidationEvent>(trader).size(), select_by_version(1, 0));
  EXPECT_EQ(get_position(trader), 0);
}

TEST_P(ForcedClose, StopBeyondTheBankruptcyPriceFiresIfTheReportPassesIt) {
  ASSERT_EQ(apply(trader, make_stop(-150, 850)), "ok");
  place(maker, 150, 999);
  set_price(800);
  EXPECT_EQ(finish_block<LiquidationEvent>(trader).size(), select_by_version(1, 0));
  EXPECT_EQ(get_position(trader), 0);
}

TEST_P(ForcedClose, DueStopFiresBeforeAGroupClosesAtItsFloor) {
  ASSERT_TRUE(exchange.deposit(trader, to_usd(10'000)));
  trade(trader, counterparty, 100, 1'000, other_market);
  ASSERT_EQ(apply(trader, make_stop(-150, 980)), "ok");
  set_price(1'200, other_market);
  ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::paused));
  place(maker, 150, 999);
  set_price(700);
  EXPECT_EQ(finish_block<LiquidationEvent>(trader).size(), select_by_version(1, 0));
  EXPECT_EQ(get_position(trader), 0);
}

TEST_P(ForcedClose, StopFillsIfItLeavesMaintenanceMargin) {
  set_margin_rates(other_market, 100, 50);
  ASSERT_TRUE(exchange.deposit(trader, to_usd(600)));
  trade(trader, counterparty, 60, 1'000, other_market);
  ASSERT_EQ(apply(trader, make_stop(-60, 985, other_market)), "ok");
  place(maker, 60, 968, other_market);
  set_price(980, other_market);
  advance_block();
  EXPECT_EQ(get_position(trader, other_market), select_by_version(60, 0));
}

TEST_P(ForcedClose, CloseAtABadPriceLeavesTheLossAtAnAnnouncedPrice) {
  ASSERT_TRUE(exchange.deposit(trader, to_usd(15'000)));
  trade(trader, counterparty, 150, 1'000, other_market);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::delisted, Price(820)));
  trade(maker, trader, 150, 920, other_market);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::settled, Price(820)));
  exchange.update_marks();
  EXPECT_EQ(finish_block<FillEvent>(counterparty).back().price, Price(select_by_version(880, 820)));
}

TEST_P(ForcedClose, HedgeThatLosesALegToDeleveragingKeepsItsEquity) {
  const AccountIndex hedger = add_account(to_usd(30'000));
  trade(counterparty, hedger, 150, 1'000);
  trade(hedger, counterparty, 150, 1'000, other_market);
  set_prices({600, 600});
  EXPECT_EQ(get_view(hedger).equity, to_usd(select_by_version(0, 27'000)));
}

TEST_P(ForcedClose, DeleveragingTakesAnUnhedgedWinnerFirst) {
  const AccountIndex hedger = add_account(to_usd(30'000));
  trade(maker, hedger, 150, 1'000);
  trade(hedger, maker, 150, 1'000, other_market);
  set_prices({890, 890});
  EXPECT_EQ(get_position(hedger), select_by_version(0, -150));
}

TEST_P(ForcedClose, SmallOrdersOfSmallAccountsDelayNoOtherMarket) {
  MarketParameters parameters = make_test_market("FINE");
  parameters.lot = {1, 3};
  parameters.tick_lot_value = 1'000;
  const MarketId fine_market = add_market(parameters, 1'000);
  for (int count = 0; count < 10; ++count) {
    const AccountIndex account = add_account(to_usd(420));
    trade(account, counterparty, 4'200, 1'000, fine_market);
    ASSERT_EQ(apply(account, make_stop(-4'200, 950, fine_market)), "ok");
    for (int lot = 0; lot < 4'200; ++lot) place(maker, 1, 999, fine_market);
  }
  ASSERT_EQ(apply(trader, make_stop(-150, 990)), "ok");
  advance_block();
  set_price(800, fine_market);
  advance_block();
  set_price(960);
  EXPECT_EQ(count_blocks_until_fill(959), select_by_version(10, 1));
}

TEST_P(ForcedClose, SmallFiredStopsDelayNoLargeOne) {
  add_accounts_with_stops(40, 999);
  ASSERT_EQ(apply(trader, make_stop(-150, 980)), "ok");
  set_prices({1'000, 999});
  for (int block = 0; block < 4; ++block) advance_block();
  set_price(975);
  advance_block();
  exchange = decode<Exchange>(encode(exchange)).value();
  EXPECT_EQ(count_blocks_until_fill(974), select_by_version(10, 1));
}

TEST_P(ForcedClose, SmallWaitingAccountsDelayNoLargeLiquidation) {
  add_accounts_with_stops(130, 500);
  set_prices({943, 910});
  for (int block = 0; block < 4; ++block) advance_block();
  EXPECT_EQ(count_blocks_until_fill(943), select_by_version(20, 1));
}

TEST_P(ForcedClose, RefusedTriggerOrdersDelayNoLargeStop) {
  for (int count = 0; count < 40; ++count) {
    const AccountIndex account = add_account(to_usd(250));
    for (uint32_t index = 0; index < max_triggers_per_account; ++index) {
      PlaceOrder order = make_stop(-1'000, 999);
      order.reduce_only = false;
      ASSERT_EQ(apply(account, order), "ok");
    }
  }
  ASSERT_EQ(apply(trader, make_stop(-150, 990)), "ok");
  advance_block();
  set_price(985);
  EXPECT_EQ(count_blocks_until_fill(984), select_by_version(3, 1));
}

TEST_P(ForcedClose, KnownIssueX90HedgeThatLosesALegIsUnprotectedInLaterMoves) {
  const AccountIndex hedger = add_account(to_usd(30'000));
  trade(counterparty, hedger, 150, 1'000);
  trade(hedger, counterparty, 150, 1'000, other_market);
  for (int64_t price = 990; price >= 600; price -= 10, advance_block()) set_prices({price, price});
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(get_view(hedger).equity, to_usd(27'000)) << "X90: the long lost the equity",
                          "X90: ");
}

TEST_P(ForcedClose, KnownIssueX44CloseAtABadPriceSpendsWhatAPauseHolds) {
  ASSERT_TRUE(exchange.deposit(trader, to_usd(15'000)));
  trade(trader, counterparty, 150, 1'000, other_market);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
  trade(maker, trader, 150, 920, other_market);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::trading));
  set_price(820);
  const Price price = finish_block<FillEvent>(counterparty).back().price;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(price, Price(820)) << "X44: the short was deleveraged early", "X44: ");
}

INSTANTIATE_TEST_SUITE_P(Versions, ForcedClose, live_versions);

}  // namespace
}  // namespace tuvalo::exchange
