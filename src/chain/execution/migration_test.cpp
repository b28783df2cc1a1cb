// Open orders, switches and premium samples of protocol version 3 continue under the current rules.
#include "exchange/assertions_testing.hpp"
#include "frozen/exchange/exchange.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

// `trader` is long 10 at a mark of 100 in `old`, where each test begins.
class MigratedExchange : public VenueTest {
 public:
  MigratedExchange() {
    old.begin_block(height, time_ms);
    TUVALO_ASSERT(old.add_market(make_test_market()) && old.set_oracle_price(0, Price(100)));
    for (const AccountIndex account : {trader, maker}) TUVALO_ASSERT(old.deposit(account, to_usd(100'000)));
    TUVALO_ASSERT(old.apply(maker, make_order(-10, 100)) && old.apply(trader, make_order(10, 100)));
  }

  void migrate() {
    old.end_block();
    exchange = decode<Exchange>(encode(old)).value();
    exchange.begin_block(++height, time_ms);
  }

  frozen::exchange::Exchange old;
  const AccountIndex trader = old.add_account();
  const AccountIndex maker = old.add_account();
};

TEST_F(MigratedExchange, ASwitchSparesAStopWhichThenClosesThePosition) {
  PlaceOrder stop = make_stop(-10, 98);
  stop.time_in_force = TimeInForce::fok;
  ASSERT_TRUE(old.apply(trader, stop));
  ASSERT_TRUE(old.apply(trader, make_order(1, 90)));
  ASSERT_TRUE(old.apply(trader, SetDeadManSwitch{{}, 100}));
  migrate();
  advance_block(200);
  EXPECT_THAT(get_view(trader).open_orders, testing::ElementsAre(OpenOrderView{stop, Size(0)}));
  set_price(98);
  for (const int64_t size : {4, 6}) {
    place(maker, size, 98);
    advance_block();
  }
  EXPECT_EQ(get_position(trader), 0);
}

TEST_F(MigratedExchange, AStopWithoutAPositionWaitsForOne) {
  ASSERT_TRUE(old.apply(trader, make_stop(10, 102)));
  migrate();
  set_price(103);
  EXPECT_THAT(finish_block<OrderTriggeredEvent>(), testing::IsEmpty());
}

TEST_F(MigratedExchange, PremiumSamplesCountForTheirTime) {
  ASSERT_TRUE(old.apply(maker, make_order(100, 101)));
  while (time_ms < funding_interval_ms / 2) {
    old.end_block();
    old.begin_block(++height, time_ms += 5'000);
    ASSERT_TRUE(old.set_oracle_price(0, Price(100)));
  }
  migrate();
  while (time_ms <= funding_interval_ms) {
    advance_block(1'000);
    set_price(100);
  }
  EXPECT_EQ(exchange.get_market_status(0).funding_rate_ppb, 1'187'500);
}

}  // namespace
}  // namespace tuvalo::exchange
