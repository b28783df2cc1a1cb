// A trailing stop fires when the mark has retreated by its rate from the best mark since it started.
#include "exchange/assertions_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;
using testing::ElementsAre;
using testing::IsEmpty;

class TrailingStop : public VenueTest {
 protected:
  ClientOrderId place_trailing_stop(AccountIndex account, int64_t size, uint16_t rate_bps,
                                    int64_t activation_price = 0) {
    PlaceOrder order = make_stop(size, activation_price);
    order.trigger = TriggerType::trailing_stop;
    order.trailing_bps = rate_bps;
    EXPECT_EQ(apply(account, order), "ok");
    advance_block();
    return order.client_order_id;
  }
  // Runs one block at each mark, from a snapshot, and returns the orders that fired.
  std::vector<ClientOrderId> run_marks(std::initializer_list<int64_t> marks) {
    std::vector<ClientOrderId> ids;
    for (const int64_t mark : marks) {
      exchange = decode<Exchange>(encode(exchange)).value();
      set_price(mark);
      for (const OrderTriggeredEvent& event : finish_block<OrderTriggeredEvent>()) ids.push_back(event.client_order_id);
    }
    return ids;
  }

  void SetUp() override { trade(long_trader, short_trader, 10, 1'000); }

  const MarketId market = add_market(make_test_market(), 1'000);
  const AccountIndex long_trader = add_account(to_usd(100'000));
  const AccountIndex short_trader = add_account(to_usd(100'000));
};

TEST_F(TrailingStop, EachFollowsTheBestMarkSinceItsOwnStart) {
  const ClientOrderId older = place_trailing_stop(long_trader, -1, 500);
  EXPECT_THAT(run_marks({1'100, 1'050}), IsEmpty());
  const ClientOrderId newer = place_trailing_stop(long_trader, -1, 500);
  EXPECT_THAT(run_marks({1'060, 1'046}), IsEmpty());
  EXPECT_THAT(run_marks({1'045}), ElementsAre(older));
  EXPECT_THAT(run_marks({1'008}), IsEmpty());
  EXPECT_THAT(run_marks({1'007}), ElementsAre(newer));
}

TEST_F(TrailingStop, ABuyStartsAtItsActivationPrice) {
  const ClientOrderId id = place_trailing_stop(short_trader, 10, 100, 950);
  EXPECT_THAT(run_marks({960, 1'000, 950, 900, 908}), IsEmpty());
  place(long_trader, -10, 910);
  EXPECT_THAT(run_marks({909}), ElementsAre(id));
  EXPECT_EQ(get_position(short_trader), 0);
}

TEST_F(TrailingStop, FiresBeforeAMoveWouldCloseItsAccount) {
  const AccountIndex trader = add_account(to_usd(1'000));
  trade(trader, short_trader, 10, 1'000);
  const ClientOrderId id = place_trailing_stop(trader, -10, 200);
  place(long_trader, 10, 905);
  set_price(850);
  EXPECT_EQ(finish_block<FillEvent>(trader).at(0).client_order_id, id);
}

}  // namespace
}  // namespace tuvalo::exchange
