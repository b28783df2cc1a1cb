// What an entry opens is covered by its take-profit and stop-loss, of which only one fires.
#include "exchange/assertions_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;
using testing::ElementsAre;
using testing::IsEmpty;

class AttachedOrders : public VenueTest {
 protected:
  // A buy of 10 at 100, with a take-profit at 105 and a stop-loss at 97.
  PlaceOrder make_entry() {
    PlaceOrder order = make_order(10, 100);
    order.take_profit_price = Price(105);
    order.stop_loss_price = Price(97);
    return order;
  }
  // The entry, if it is open, then the take-profit and the stop-loss.
  std::vector<int64_t> list_open_sizes() const {
    std::vector<int64_t> sizes;
    for (const OpenOrderView& open : get_view(trader).open_orders) sizes.push_back(open.order.size.value);
    return sizes;
  }

  const MarketId market = add_market(make_test_market(), 100);
  const AccountIndex trader = add_account(to_usd(10'000));
  const AccountIndex maker = add_account(to_usd(1'000'000));
};

TEST_F(AttachedOrders, CloseOnlyWhatTheEntryOpened) {
  trade(trader, maker, 50, 100);
  const PlaceOrder entry = make_entry();
  ASSERT_EQ(apply(trader, entry), "ok");
  place(maker, -3, 100);
  place(maker, -1, 100);
  EXPECT_THAT(list_open_sizes(), ElementsAre(6, 4, 4));
  set_price(97);
  place(maker, 100, 97);
  EXPECT_THAT(finish_block_with_cancels(trader), ElementsAre("linked_order", "linked_order"));
  EXPECT_EQ(select_events<OrderTriggeredEvent>(block_events).at(0).client_order_id,
            get_attached_order_id(entry.client_order_id, TriggerType::stop));
  EXPECT_EQ(get_position(trader), 50);
  EXPECT_THAT(list_open_sizes(), IsEmpty());
}

TEST_F(AttachedOrders, DoNotFireBeforeTheEntryFillsAndEndWithIt) {
  trade(trader, maker, 50, 100);
  const PlaceOrder entry = make_entry();
  ASSERT_EQ(apply(trader, entry), "ok");
  set_price(106);
  EXPECT_THAT(finish_block<OrderTriggeredEvent>(), IsEmpty());
  ASSERT_EQ(apply(trader, CancelOrder{entry.client_order_id, market}), "ok");
  EXPECT_THAT(finish_block_with_cancels(trader), ElementsAre("requested", "requested", "requested"));
}

TEST_F(AttachedOrders, AFiredOneKeepsTryingUntilItHasClosed) {
  place(maker, -10, 100);
  ASSERT_EQ(apply(trader, make_entry()), "ok");
  set_price(105);
  EXPECT_THAT(finish_block_with_cancels(trader), ElementsAre("linked_order"));
  place(maker, 10, 104);
  advance_block();
  EXPECT_EQ(get_position(trader), 0);
}

TEST_F(AttachedOrders, CoverTheRestOfTheEntryAfterAManualClose) {
  ASSERT_EQ(apply(trader, make_entry()), "ok");
  place(maker, -4, 100);
  trade(maker, trader, 4, 102);
  place(maker, -2, 100);
  EXPECT_THAT(list_open_sizes(), ElementsAre(4, 2, 2));
}

TEST_F(AttachedOrders, DoNotCoverLotsThatClosedAShort) {
  trade(maker, trader, 7, 100);
  place(maker, -10, 100);
  ASSERT_EQ(apply(trader, make_entry()), "ok");
  EXPECT_THAT(list_open_sizes(), ElementsAre(3, 3));
}

TEST_F(AttachedOrders, FollowTheSizeOfAChangedEntryUntilItFills) {
  ASSERT_EQ(apply(trader, make_entry()), "ok");
  const ClientOrderId id = last_id;
  ASSERT_EQ(apply(trader, ModifyOrder{id, market, Price(99), Size(20)}), "ok");
  EXPECT_THAT(list_open_sizes(), ElementsAre(20, 20, 20));
  ASSERT_EQ(apply(trader, AmendOrder{id, market, std::nullopt, Size(8)}), "ok");
  EXPECT_THAT(list_open_sizes(), ElementsAre(8, 8, 8));
  place(maker, -3, 99);
  ASSERT_EQ(apply(trader, ModifyOrder{id, market, Price(99), Size(20)}), "ok");
  EXPECT_THAT(list_open_sizes(), ElementsAre(20, 3, 3));
}

TEST_F(AttachedOrders, AChangeCannotMoveTheEntryPastThem) {
  ASSERT_EQ(apply(trader, make_entry()), "ok");
  const ClientOrderId id = last_id;
  EXPECT_EQ(apply(trader, AmendOrder{id, market, Price(97)}), "would_trigger_immediately");
  set_price(106);
  EXPECT_EQ(apply(trader, AmendOrder{id, market, Price(105)}), "would_trigger_immediately");
  EXPECT_EQ(apply(trader, AmendOrder{id, market, Price(104)}), "ok");
  set_price(96);
  EXPECT_EQ(apply(trader, AmendOrder{id, market, std::nullopt, Size(1)}), "ok");
}

TEST_F(AttachedOrders, ARefusalPlacesNothing) {
  PlaceOrder entry = make_entry();
  entry.stop_loss_price = Price(100);
  EXPECT_EQ(apply(trader, entry), "would_trigger_immediately");
  for (uint32_t count = 1; count < max_triggers_per_account; ++count) ASSERT_EQ(apply(trader, make_stop(-1, 90)), "ok");
  EXPECT_EQ(apply(trader, make_entry()), "too_many_orders");
  EXPECT_EQ(list_open_sizes().size(), max_triggers_per_account - 1);
}

TEST_F(AttachedOrders, ALossOfCollateralLeavesNoEntryWithoutThem) {
  MarketParameters parameters = make_test_market("SMALLUSDC");
  parameters.tick = {1, 4};
  parameters.tick_lot_value = 100;
  const MarketId small_market = add_market(parameters, 100);
  const AccountIndex account = add_account(to_usd(150));
  trade(account, maker, 2, 100);
  for (int count = 0; count < 70; ++count) {
    PlaceOrder entry = make_entry();
    entry.market = small_market;
    ASSERT_EQ(apply(account, entry), "ok");
  }
  // The loss leaves 10 USD, which backs 104 entries of each kind.
  set_price(30);
  for (int count = 0; count < 3; ++count) advance_block();
  EXPECT_EQ(get_position(account), 2);
  EXPECT_THAT(get_view(account).open_orders.size(), testing::AnyOf(0, 210));
}

}  // namespace
}  // namespace tuvalo::exchange
