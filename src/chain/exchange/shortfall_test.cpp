// Profit that a bankrupt account cannot pay stays in place until that account is liquidated. Version 2 lets it leave.
#include "exchange/assertions_testing.hpp"
#include "exchange/limits.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

// A rise to 130 gives the winner 3,000 USD, of which the loser can pay 1,000.
class PriceGap : public VersionedVenueTest {
 public:
  PriceGap() {
    trade(winner, loser, 100, 100);
    advance_block();
  }

  void expect_bad_debt_only_in_version_2() {
    for (int block = 0; block < 5; ++block) advance_block();
    EXPECT_EQ(get_position(loser), 0);
    EXPECT_EQ(exchange.get_bad_debt() > Money(0), version == 2);
  }

  // The winner's loss in `other_market` then cancels its gain, and cannot be recovered.
  void raise_prices_and_pause_other_market() {
    for (const MarketId id : {market, other_market}) set_price(150, id);
    ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::paused));
  }

  const MarketId market = add_market(make_test_market(), 100);
  const MarketId other_market = add_market(make_test_market("OTHER"), 100);
  const AccountIndex winner = add_account(to_usd(1'000));
  const AccountIndex loser = add_account(to_usd(1'000));
};
INSTANTIATE_TEST_SUITE_P(Version, PriceGap, testing::Values(2, 3));

TEST_P(PriceGap, ProfitCannotBeWithdrawn) {
  add_account(to_usd(1'000));
  set_price(130);
  EXPECT_EQ(describe(exchange.withdraw(winner, to_usd(2'700))), version == 2 ? "ok" : "liquidation_pending");
  expect_bad_debt_only_in_version_2();
  EXPECT_EQ(get_view(winner).withdrawable, to_usd(version == 2 ? 0 : 2'000));
}

TEST_P(PriceGap, ProfitCannotMoveToIsolatedMargin) {
  ASSERT_TRUE(exchange.deposit(winner, to_usd(10)));
  ASSERT_EQ(apply(winner, SetMarginMode{other_market, MarginMode::isolated}), "ok");
  trade(winner, add_account(to_usd(10)), 1, 100, other_market);
  set_price(130);
  EXPECT_EQ(apply(winner, TransferIsolatedMargin{other_market, to_usd(2'700)}),
            version == 2 ? "ok" : "liquidation_pending");
  expect_bad_debt_only_in_version_2();
}

TEST_P(PriceGap, ProfitCannotLeaveThroughAHedgedWinner) {
  const AccountIndex outer_winner = add_account(to_usd(1'000));
  ASSERT_TRUE(exchange.deposit(winner, to_usd(1'000)));
  trade(outer_winner, winner, 100, 100, other_market);
  for (const MarketId id : {market, other_market}) set_price(150, id);
  EXPECT_EQ(describe(exchange.withdraw(outer_winner, to_usd(4'000))), version == 2 ? "ok" : "liquidation_pending");
}

TEST_P(PriceGap, DeleveragingReachesTheWinnerBehindHedgedAccounts) {
  const MarketId third_market = add_market(make_test_market("THIRD"), 100);
  const AccountIndex outer_winner = add_account(to_usd(1'000));
  const AccountIndex hedged = add_account(to_usd(2'000));
  ASSERT_TRUE(exchange.deposit(winner, to_usd(1'000)));
  trade(hedged, winner, 100, 100, other_market);
  trade(outer_winner, hedged, 100, 100, third_market);
  for (const MarketId id : {market, other_market, third_market}) set_price(200, id);
  place(add_account(to_usd(2'000)), 100, 200, third_market);
  EXPECT_EQ(apply(outer_winner, make_order(-100, 200, third_market)), version == 2 ? "ok" : "liquidation_pending");
  advance_block();
  EXPECT_EQ(get_view(outer_winner).withdrawable, to_usd(version == 2 ? 0 : 6'000));
  for (const AccountIndex account : {loser, winner}) EXPECT_GE(get_view(account).equity, Money(0));
  expect_bad_debt_only_in_version_2();
}

TEST_P(PriceGap, UnpaidDeficitDoesNotPassToAnUnmovedMarketInALaterBlock) {
  constexpr int64_t holder_count = 2 * liquidation_match_steps_per_block;
  const MarketId unmoved_market = add_market(make_test_market("UNMOVED"), 100);
  const AccountIndex bystander = add_account(to_usd(5'000));
  const AccountIndex outer_winner = add_account(to_usd(1'000'000));
  ASSERT_TRUE(exchange.deposit(loser, to_usd(10 * holder_count + 10)));
  for (int64_t count = 0; count < holder_count; ++count) {
    const AccountIndex holder = add_account(to_usd(20));
    trade(holder, loser, 1, 100);
    trade(outer_winner, holder, 1, 100, other_market);
  }
  trade(loser, bystander, 1, 100, unmoved_market);
  ASSERT_TRUE(exchange.deposit(bystander, to_usd(995'000)));
  // The last trade in `market` then takes the last step of its block.
  trade(loser, winner, 100, 100);
  raise_prices_and_pause_other_market();
  for (int block = 0; block < 10; ++block) advance_block();
  EXPECT_EQ(get_position(loser), 0);
  EXPECT_EQ(get_view(bystander).equity == to_usd(1'000'000), version > 2);
}

TEST_P(PriceGap, UnpaidDeficitDoesNotPassToAnUnmovedMarket) {
  const MarketId unmoved_market = add_market(make_test_market("UNMOVED"), 100);
  const AccountIndex bystander = add_account(to_usd(5'000));
  for (const AccountIndex account : {winner, loser}) ASSERT_TRUE(exchange.deposit(account, to_usd(1'000)));
  trade(add_account(to_usd(1'000)), winner, 100, 100, other_market);
  trade(loser, bystander, 1, 100, unmoved_market);
  raise_prices_and_pause_other_market();
  advance_block();
  EXPECT_EQ(get_view(bystander).equity == to_usd(5'000), version > 2);
}

TEST_P(PriceGap, UnpaidDeficitIsBadDebtDespiteAPausedPosition) {
  const MarketId paused_market = add_market(make_test_market("PAUSED"), 100);
  for (const AccountIndex account : {winner, loser}) ASSERT_TRUE(exchange.deposit(account, to_usd(1'000)));
  trade(add_account(to_usd(1'000)), winner, 100, 100, other_market);
  trade(loser, add_account(to_usd(5'000)), 1, 100, paused_market);
  ASSERT_TRUE(exchange.set_market_state(paused_market, MarketState::paused));
  raise_prices_and_pause_other_market();
  advance_block();
  EXPECT_EQ(get_view(loser).equity == Money(0), version > 2);
  EXPECT_EQ(exchange.get_bad_debt() > Money(0), version > 2);
}

TEST_P(PriceGap, PositionCannotPassToAThinAccount) {
  set_price(130);
  place(add_account(to_usd(1'300)), 100, 130);
  EXPECT_EQ(apply(winner, make_order(-100, 130)), version == 2 ? "ok" : "liquidation_pending");
  expect_bad_debt_only_in_version_2();
}

TEST_P(PriceGap, TriggerOrdersFireAfterTheDeleveraging) {
  const AccountIndex buyer = add_account(to_usd(1'300));
  PlaceOrder bid = make_order(100, 130);
  bid.trigger = TriggerType::stop;
  bid.trigger_price = Price(120);
  PlaceOrder sale = make_stop(-100, 120);
  sale.trigger = TriggerType::take_profit;
  ASSERT_EQ(apply(buyer, bid), "ok");
  ASSERT_EQ(apply(winner, sale), "ok");
  set_price(130);
  EXPECT_EQ(finish_block<OrderTriggeredEvent>(buyer).size(), 1);
  expect_bad_debt_only_in_version_2();
}

TEST_P(PriceGap, LiquidationFiresNoEntryStopBeforeTheDeleveraging) {
  const AccountIndex buyer = add_account(to_usd(1'400));
  ASSERT_EQ(apply(buyer, SetMarginMode{other_market, MarginMode::isolated}), "ok");
  trade(add_account(to_usd(100)), buyer, 1, 100, other_market);
  PlaceOrder bid = make_order(30, 130);
  bid.trigger = TriggerType::stop;
  bid.trigger_price = Price(120);
  ASSERT_EQ(apply(buyer, bid), "ok");
  place(winner, -100, 130);
  set_price(130);
  set_price(200, other_market);
  advance_block();
  EXPECT_EQ(get_view(buyer).equity == to_usd(1'390), version > 2);
}

TEST_P(PriceGap, ProfitCannotPassThroughAnotherMarket) {
  const AccountIndex receiver = add_account(to_usd(10'000));
  set_price(130);
  place(receiver, -120, 110, other_market);
  EXPECT_EQ(apply(winner, make_order(120, 110, other_market)), version == 2 ? "ok" : "insufficient_margin");
  place(receiver, 120, 90, other_market);
  EXPECT_EQ(apply(winner, make_order(-120, 90, other_market)), version == 2 ? "ok" : "insufficient_margin");
  expect_bad_debt_only_in_version_2();
}

TEST_P(PriceGap, ProfitStaysWhileLiquidationsTakeSeveralBlocks) {
  constexpr int64_t loser_count = 3 * liquidation_match_steps_per_block;
  ASSERT_TRUE(exchange.deposit(winner, to_usd(10 * loser_count)));
  for (int64_t index = 0; index < loser_count; ++index) trade(winner, add_account(to_usd(10)), 1, 100);
  add_account(to_usd(1'000'000));  // No withdrawal may exceed all deposits.
  set_price(130);
  advance_block();
  ASSERT_GT(get_position(winner), loser_count / 2);
  exchange = decode<Exchange>(encode(exchange)).value();
  EXPECT_EQ(describe(exchange.withdraw(winner, std::max(get_view(winner).withdrawable, Money(1)))),
            version == 2 ? "ok" : "liquidation_pending");
  expect_bad_debt_only_in_version_2();
}

TEST_P(PriceGap, OneLotOrdersCannotPostponeTheDeleveraging) {
  const AccountIndex buyer = add_account(to_usd(10'000'000));
  const AccountIndex seller = add_account(to_usd(1'000'000));
  trade(buyer, seller, 100'000, 100);
  add_to_fund(to_usd(1'000'000));
  set_price(111);
  for (int block = 0; block < 2; ++block) {
    for (int64_t count = 0; count < liquidation_match_steps_per_block; ++count) place(buyer, -1, 111);
    advance_block();
  }
  EXPECT_EQ(get_position(seller) == 0, version > 2);
}

}  // namespace
}  // namespace tuvalo::exchange
