// Takers never fill more of a protected maker's quotes in a window than its limit.
#include "exchange/assertions_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;
using testing::ElementsAre;

class MakerProtectionTest : public VenueTest {
 protected:
  void place_asks(int64_t count, int64_t size) {
    for (int64_t level = 0; level < count; ++level) place(maker, -size, 100 + level);
  }
  void buy(int64_t size) {
    PlaceOrder order = make_order(size, 110);
    order.time_in_force = TimeInForce::ioc;
    ASSERT_EQ(apply(add_account(to_usd(100'000)), order), "ok");
  }

  const MarketId market = add_market(make_test_market(), 100);
  const MarketId other_market = add_market(make_test_market("OTHERUSDC"), 100);
  const AccountIndex maker = add_account(to_usd(1'000'000));
  const AccountIndex taker = add_account(to_usd(1'000'000));
};

TEST_F(MakerProtectionTest, TenTakersInOneBlockFillExactlyTheLimit) {
  ASSERT_EQ(apply(maker, SetMakerProtection{market, 1'000, Size(25)}), "ok");
  place_asks(10, 10);
  place(maker, 10, 90);
  const ClientOrderId other_id = place(maker, -10, 100, other_market);
  advance_block();
  for (int count = 0; count < 10; ++count) buy(10);
  EXPECT_THAT(finish_block_with_cancels(maker), testing::AllOf(testing::SizeIs(9), testing::Each("maker_protection")));
  EXPECT_THAT(select_events<MakerProtectionEvent>(block_events),
              ElementsAre(MakerProtectionEvent{market, ProtectionStatus::tripped, Size(25), 3}));
  EXPECT_EQ(get_position(maker), -25);
  ASSERT_EQ(get_view(maker).open_orders.size(), 1);
  EXPECT_EQ(get_view(maker).open_orders[0].order.client_order_id, other_id);
}

TEST_F(MakerProtectionTest, TheTakerContinuesWithTheNextMaker) {
  ASSERT_EQ(apply(maker, SetMakerProtection{market, 1'000, Size(0), 2}), "ok");
  place_asks(5, 10);
  place(add_account(to_usd(100'000)), -100, 109);
  place(taker, 50, 110);
  EXPECT_EQ(get_position(maker), -20);
  EXPECT_EQ(get_position(taker), 50);
}

TEST_F(MakerProtectionTest, OnlyQuotesAreRefusedUntilTheReset) {
  const SetMakerProtection setting{market, 1'000, Size(5)};
  ASSERT_EQ(apply(maker, setting), "ok");
  place_asks(1, 10);
  buy(10);
  advance_block(5'000);
  EXPECT_EQ(apply(maker, make_order(1, 90)), "maker_protection_tripped");
  PlaceOrder close = make_order(1, 90);
  close.reduce_only = true;
  EXPECT_EQ(apply(maker, close), "ok");
  PlaceOrder hedge = make_order(1, 90);
  hedge.time_in_force = TimeInForce::ioc;
  EXPECT_EQ(apply(maker, hedge), "ok");
  ASSERT_EQ(apply(maker, setting), "ok");
  EXPECT_EQ(apply(maker, make_order(1, 90)), "ok");
}

TEST_F(MakerProtectionTest, FillsOfAnEarlierWindowDoNotCount) {
  ASSERT_EQ(apply(maker, SetMakerProtection{market, 1'000, Size(10)}), "ok");
  place_asks(1, 100);
  buy(9);
  advance_block(1'000);
  buy(9);
  advance_block(999);
  buy(9);
  EXPECT_EQ(get_position(maker), -19);
}

TEST_F(MakerProtectionTest, FillOrKillCountsOnlyTheAllowance) {
  ASSERT_EQ(apply(maker, SetMakerProtection{market, 1'000, Size(15)}), "ok");
  place_asks(3, 10);
  EXPECT_EQ(apply(taker, make_fill_or_kill(16, 110)), "fill_or_kill_unfilled");
  EXPECT_EQ(apply(taker, make_fill_or_kill(15, 110)), "ok");
}

TEST_F(MakerProtectionTest, AQuoteMovesFundingOnlyAsFarAsItCanFill) {
  for (const MarketId id : {market, other_market}) place(maker, 1'000, 105, id);
  ASSERT_EQ(apply(maker, SetMakerProtection{market, 1'000, Size(1)}), "ok");
  while (time_ms <= funding_interval_ms) {
    advance_block(5'000);
    set_prices({100, 100});
  }
  EXPECT_LT(exchange.get_market_status(market).funding_rate_ppb, 20'000);
  EXPECT_GT(exchange.get_market_status(other_market).funding_rate_ppb, 1'000'000);
}

TEST_F(MakerProtectionTest, CollateralBacksTheSettings) {
  const AccountIndex account = add_account(to_usd(4));
  for (int index = 2; index < 21; ++index) add_market(make_test_market(fmt::format("M{}", index)), 100);
  for (MarketId id = 0; id < 20; ++id) ASSERT_EQ(apply(account, SetMakerProtection{id, 1'000, Size(1)}), "ok");
  EXPECT_EQ(apply(account, SetMakerProtection{20, 1'000, Size(1)}), "insufficient_collateral");
  EXPECT_EQ(describe(exchange.withdraw(account, to_usd(1))), "insufficient_collateral");
  ASSERT_EQ(apply(account, SetMakerProtection{19}), "ok");
  EXPECT_EQ(describe(exchange.withdraw(account, to_usd(1))), "ok");
}

TEST_F(MakerProtectionTest, TheLimitHoldsInAWindowThatStartsAtAnyTime) {
  ASSERT_EQ(apply(maker, SetMakerProtection{market, 1'000, Size(10)}), "ok");
  place_asks(1, 100);
  buy(1);
  advance_block(950);
  buy(8);
  advance_block(50);
  buy(100);
  EXPECT_EQ(get_position(maker), -11);
}

TEST_F(MakerProtectionTest, SteadyFillsTripItOnlyNearTheLimit) {
  // 20 fills per second, of which at most 1.125 s count.
  ASSERT_EQ(apply(maker, SetMakerProtection{market, 1'000, Size(0), 24}), "ok");
  place_asks(1, 1'000);
  for (int count = 0; count < 100; ++count) {
    buy(1);
    advance_block();
    exchange = decode<Exchange>(encode(exchange)).value();
  }
  EXPECT_EQ(get_position(maker), -100);
  for (int count = 0; count < 30; ++count) buy(1);
  EXPECT_THAT(get_position(maker), testing::AllOf(testing::Lt(-100), testing::Ge(-105)));
}

}  // namespace
}  // namespace tuvalo::exchange
