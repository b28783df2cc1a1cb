// A resting order that cannot fill blocks nobody, and counts for nothing.
#include "exchange/assertions_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

class UnfillableOrder : public VersionedVenueTest {
 public:
  // Opens a position of 100 between two other accounts, and caps the open interest below it.
  void reach_open_interest_cap() {
    trade(add_account(to_usd(100'000)), add_account(to_usd(100'000)), 100, 1'000);
    MarketParameters parameters = make_test_market();
    parameters.max_open_interest = to_usd(50'000);
    ASSERT_TRUE(exchange.update_market(market, parameters));
  }

  PlaceOrder make_post_only(int64_t size, int64_t price) {
    PlaceOrder order = make_order(size, price);
    order.time_in_force = TimeInForce::post_only;
    return order;
  }

  // Whether an hour with a few samples of the current book has more than the interest rate.
  bool has_premium() {
    for (int block = 0; block < 3; ++block) advance_block(2'000);
    advance_block(funding_interval_ms);
    advance_block();
    return exchange.get_market_status(market).funding_rate_ppb > 100;
  }

  const MarketId market = add_market(make_test_market(), 1'000);
  const AccountIndex bidder = add_account(to_usd(100'000));
  const AccountIndex maker = add_account(to_usd(100'000));
};

TEST_P(UnfillableOrder, AboveTheReportItYieldsAtTheCap) {
  reach_open_interest_cap();
  place(bidder, 1, 1'099);
  EXPECT_EQ(apply(maker, make_post_only(-10, 1'001)), select_by_version("post_only_would_cross", "ok"));
  place(maker, -10, 1'002);
  EXPECT_EQ(finish_block_with_cancels(bidder).size(), select_by_version(0, 1));
  EXPECT_EQ(get_view(maker).open_orders.size(), select_by_version(0, 2));
}

TEST_P(UnfillableOrder, AtTheReportItStaysForThoseWhoClose) {
  reach_open_interest_cap();
  place(bidder, 1, 1'000);
  place(maker, -10, 900);
  EXPECT_THAT(finish_block_with_cancels(maker), testing::ElementsAre("open_interest_cap"));
  EXPECT_EQ(get_view(bidder).open_orders.size(), 1);
}

TEST_P(UnfillableOrder, AtTheCapItSetsNoPremium) {
  reach_open_interest_cap();
  place(bidder, 20, 1'099);
  EXPECT_EQ(has_premium(), select_by_version(true, false));
}

TEST_P(UnfillableOrder, WithoutMarginItRefusesNoPostOnlyOrder) {
  place(bidder, 1, 1'090);
  ASSERT_TRUE(exchange.withdraw(bidder, get_view(bidder).withdrawable));
  const std::array ladder{make_post_only(-1, 1'001), make_post_only(-1, 1'002)};
  EXPECT_EQ(exchange.place_all_or_none(maker, ladder).has_value(), select_by_version(false, true));
  EXPECT_EQ(finish_block_with_cancels(bidder).size(), select_by_version(0, 1));
}

TEST_P(UnfillableOrder, ItStaysIfItsOwnerMovesItInTheSameBlock) {
  const ClientOrderId id = place(bidder, 1, 1'090);
  ASSERT_TRUE(exchange.withdraw(bidder, get_view(bidder).withdrawable));
  std::ignore = exchange.apply(maker, make_post_only(-1, 1'001));
  ASSERT_TRUE(exchange.deposit(bidder, to_usd(1)));
  ASSERT_EQ(apply(bidder, ModifyOrder{id, market, Price(990), Size(1)}), "ok");
  EXPECT_THAT(finish_block_with_cancels(bidder), testing::IsEmpty());
}

TEST_P(UnfillableOrder, ThousandsOfThemRefusePostOnlyOrdersForOneBlock) {
  ASSERT_TRUE(exchange.deposit(bidder, to_usd(10'000'000)));
  for (int count = 0; count < 10'000; ++count) {
    PlaceOrder order = make_order(1, 1'090);
    order.peg_offset = 90;
    ASSERT_EQ(apply(bidder, order), "ok");
  }
  set_price(1'001);
  EXPECT_EQ(apply(maker, make_post_only(-1, 1'002)), "work_limit");
  advance_block();
  EXPECT_EQ(apply(maker, make_post_only(-1, 1'002)), select_by_version("work_limit", "ok"));
}

TEST_P(UnfillableOrder, SmallOrdersHideThePremiumOnlyOnce) {
  MarketParameters parameters = make_test_market("FINE");
  parameters.lot = {1, 3};
  parameters.tick_lot_value = 1'000;
  const MarketId fine_market = add_market(parameters, 1'000);
  for (int count = 0; count < 4'100; ++count) place(bidder, 1, 1'011, fine_market);
  place(maker, 50'000, 1'010, fine_market);
  ASSERT_FALSE(has_premium());
  EXPECT_EQ(exchange.get_market_status(fine_market).funding_rate_ppb > 100, select_by_version(false, true));
  EXPECT_EQ(get_view(maker).open_orders.size(), 1);
}

TEST_P(UnfillableOrder, InADelistedMarketItOnlyCloses) {
  const AccountIndex seller = add_account(to_usd(100'000));
  trade(seller, bidder, 5, 1'000);
  trade(seller, maker, 45, 1'000);
  place(bidder, 50, 999);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::delisted, Price(900)));
  place(seller, -50, 999);
  EXPECT_EQ(get_position(bidder), select_by_version(45, 0));
  EXPECT_THAT(get_view(bidder).open_orders, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Versions, UnfillableOrder, live_versions);

}  // namespace
}  // namespace tuvalo::exchange
