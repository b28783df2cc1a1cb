// What a fill moves between the cross balance and an isolated position.
#include "exchange/assertions_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

class IsolatedMargin : public VersionedVenueTest {
 public:
  IsolatedMargin() { EXPECT_EQ(apply(trader, SetMarginMode{market, MarginMode::isolated}), "ok"); }

  Money get_margin() const { return get_view(trader).positions.at(0).isolated_margin; }

  const MarketId market = add_market(make_test_market(), 1'000);
  const AccountIndex trader = add_account(to_usd(50'000));
  const AccountIndex other = add_account(to_usd(1'000'000));
};

TEST_P(IsolatedMargin, RestingOrderChargesNoGapToTheCrossBalance) {
  place(trader, 100, 999);
  set_price(700);
  place(other, -100, 700);
  EXPECT_EQ(get_view(trader).cross_equity, to_usd(select_by_version(13'100, 50'000)));
}

TEST_P(IsolatedMargin, PositionBearsTheSmallLossOfARestingOrder) {
  place(trader, 100, 999);
  set_price(990);
  place(other, -100, 990);
  EXPECT_EQ(get_margin(), to_usd(select_by_version(10'800, 9'900)));
}

TEST_P(IsolatedMargin, TakerPaysItsLossAgainstTheMark) {
  trade(trader, other, 100, 1'060);
  EXPECT_EQ(get_margin(), to_usd(16'000));
}

TEST_P(IsolatedMargin, AddedLotsLeaveTheSpareMargin) {
  trade(trader, other, 10, 1'000);
  ASSERT_EQ(apply(trader, TransferIsolatedMargin{market, to_usd(2'000)}), "ok");
  trade(trader, other, 10, 1'000);
  EXPECT_EQ(get_margin(), to_usd(select_by_version(3'000, 4'000)));
}

TEST_P(IsolatedMargin, ReversalReturnsTheOldMarginAndItsProfit) {
  trade(trader, other, 20, 1'000);
  set_price(1'400);
  place(other, 22, 1'400);
  place(trader, -22, 1'400);
  EXPECT_EQ(get_margin(), to_usd(select_by_version(10'000, 280)));
}

TEST_P(IsolatedMargin, ReversalThatLacksMarginStillCloses) {
  trade(trader, other, 490, 1'000);
  set_price(970);
  place(other, 1'000, 969);
  EXPECT_EQ(apply(trader, make_fill_or_kill(-980, 969)), "fill_or_kill_unfilled");
  place(trader, -980, 969);
  EXPECT_EQ(get_position(trader), select_by_version(490, 0));
}

INSTANTIATE_TEST_SUITE_P(Versions, IsolatedMargin, live_versions);

}  // namespace
}  // namespace tuvalo::exchange
