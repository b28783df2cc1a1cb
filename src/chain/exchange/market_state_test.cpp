// A market whose price feed ends: closing, withdrawing, pausing, delisting and final settlement.
#include "exchange/assertions_testing.hpp"
#include "exchange/limits.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;
using testing::HasSubstr;

// The trader is long 20 USD, and the mark is stale.
class EndedFeed : public VenueTest {
 protected:
  EndedFeed() {
    add_market(make_test_market(), 10);
    trade(trader, maker, 2, 10);
    place(maker, 5, 10);
    advance_block(60'000);
  }

  void set_state(MarketState state, int64_t price = 0) {
    ASSERT_TRUE(exchange.set_market_state(0, state, Price(price)));
  }

 public:
  const AccountIndex trader = add_account(to_usd(5'000));
  const AccountIndex maker = add_account(to_usd(1'000'000));
};

TEST_F(EndedFeed, PositionCanCloseButNotGrow) {
  EXPECT_TRUE(exchange.get_market_status(0).is_mark_stale);
  EXPECT_EQ(apply(trader, make_order(1, 9)), "stale_oracle");
  EXPECT_EQ(apply(trader, make_order(-3, 10)), "stale_oracle");
  EXPECT_EQ(apply(trader, make_order(-2, 10)), "ok");
  EXPECT_EQ(describe(exchange.withdraw(trader, to_usd(5'000))), "ok");
}

// The maker is short 2 and bids for 5. Another short's bid rests behind that.
TEST(StaleMark, RestingOrdersOnlyClose) {
  TestVenue venue;
  venue.add_market(make_test_market(), 10);
  const AccountIndex closer = venue.add_account(to_usd(5'000));
  const AccountIndex maker = venue.add_account(to_usd(5'000));
  const AccountIndex other_short = venue.add_account(to_usd(5'000));
  venue.trade(closer, maker, 2, 10);
  venue.trade(closer, other_short, 3, 10);
  const ClientOrderId bid = venue.place(maker, 5, 10);
  venue.place(other_short, 3, 10);
  venue.advance_block(60'000);
  venue.place(closer, -5, 10);
  venue.advance_block();
  EXPECT_EQ(venue.get_position(closer), 0);
  EXPECT_EQ(venue.get_position(maker), 0);
  EXPECT_EQ(venue.get_position(other_short), 0);
  EXPECT_THAT(select_events<OrderCancelledEvent>(venue.block_events, maker),
              testing::ElementsAre(OrderCancelledEvent{bid, 0, CancelReason::stale_oracle, Size(3)}));
}

TEST_F(EndedFeed, WithdrawalLeavesTheNotionalAndItsMargin) {
  EXPECT_EQ(get_view(trader).withdrawable, to_usd(4'978));
  EXPECT_EQ(describe(exchange.withdraw(trader, to_usd(4'978) + 1)), "stale_oracle");
  EXPECT_EQ(describe(exchange.withdraw(trader, to_usd(4'978))), "ok");
}

TEST_F(EndedFeed, PausedMarketTakesOnlyCancelsUntilItResumes) {
  const ClientOrderId bid = last_id;
  set_state(MarketState::paused);
  set_price(10);
  EXPECT_EQ(apply(trader, make_order(-2, 10)), "market_paused");
  EXPECT_EQ(apply(maker, CancelOrder{bid}), "ok");
  set_state(MarketState::trading);
  EXPECT_EQ(apply(trader, make_order(1, 10)), "ok");
}

TEST_F(EndedFeed, DelistedMarketTakesOnlyClosingOrders) {
  set_state(MarketState::delisted);
  set_price(10);
  EXPECT_EQ(exchange.get_market_status(0).state, MarketState::delisted);
  EXPECT_EQ(apply(trader, make_order(1, 9)), "market_delisted");
  EXPECT_EQ(apply(trader, make_order(-2, 10)), "ok");
  EXPECT_EQ(get_position(trader), 0);
}

TEST_F(EndedFeed, SettlementClosesEverythingAndIsFinal) {
  EXPECT_THAT(exchange.check_market_state(0, MarketState::paused, Price(7)).error().message, HasSubstr("expected 0"));
  EXPECT_THAT(exchange.check_market_state(0, MarketState::settled, Price(-1)).error().message,
              HasSubstr("out of range"));
  set_state(MarketState::settled, 7);
  EXPECT_THAT(finish_block<OrderCancelledEvent>(),
              testing::ElementsAre(OrderCancelledEvent{last_id, 0, CancelReason::market_settled, Size(5)}));
  EXPECT_EQ(select_events<FillEvent>(block_events, trader).at(0).type, FillType::settlement);
  EXPECT_EQ(exchange.get_balance(maker), to_usd(1'000'006));
  EXPECT_EQ(get_view(trader).withdrawable, to_usd(4'994));
  EXPECT_EQ(apply(trader, make_order(1, 7)), "market_settled");
  EXPECT_EQ(describe(exchange.set_oracle_price(0, Price(8))), "market_settled");
  EXPECT_THAT(exchange.set_market_state(0, MarketState::trading).error().message, HasSubstr("already settled"));
}

TEST_F(EndedFeed, SettlementBeyondABankruptcyPriceLeavesNoBadDebt) {
  set_price(10);
  const AccountIndex bankrupt = add_account(to_usd(100));
  trade(bankrupt, maker, 40, 11);
  set_state(MarketState::settled, 1);
  advance_block();
  EXPECT_EQ(get_position(maker), 0);
  EXPECT_EQ(exchange.get_bad_debt(), Money(0));
  EXPECT_GE(exchange.get_balance(bankrupt), Money(0));
}

TEST_F(EndedFeed, LargeSettlementSpansBlocks) {
  set_price(12);
  for (int index = 0; index < 10'000; ++index) trade(add_account(to_usd(100)), maker, 1, 12);
  advance_block();
  set_state(MarketState::settled);
  for (int block = 0; block < 3; ++block) {
    EXPECT_LE(finish_block<FillEvent>(maker).size(), liquidation_match_steps_per_block);
  }
  EXPECT_EQ(get_position(maker), 0);
  EXPECT_EQ(exchange.get_balance(trader), to_usd(5'004));
}

}  // namespace
}  // namespace tuvalo::exchange
