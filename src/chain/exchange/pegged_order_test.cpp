// Pegged orders follow the report, keep their priority, and pass the same checks as fixed ones.
#include "exchange/assertions_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;
using testing::ElementsAre;
using testing::IsEmpty;

class PeggedOrder : public VenueTest {
 protected:
  PlaceOrder make_peg(int64_t size, int32_t offset, int64_t limit, TimeInForce time_in_force = TimeInForce::gtc) {
    PlaceOrder order = make_order(size, limit);
    order.peg_offset = offset;
    order.time_in_force = time_in_force;
    return order;
  }
  ClientOrderId submit(AccountIndex account, const PlaceOrder& order) {
    EXPECT_EQ(apply(account, order), "ok");
    return order.client_order_id;
  }
  // The id and the price of each fill of `maker` in the block, which it ends.
  std::vector<std::pair<ClientOrderId, int64_t>> finish_block_with_fills() {
    std::vector<std::pair<ClientOrderId, int64_t>> fills;
    for (const FillEvent& fill : finish_block<FillEvent>(maker))
      fills.emplace_back(fill.client_order_id.value_or(0), fill.price.value);
    return fills;
  }

  const MarketId market = add_market(make_test_market(), 1'000);
  const AccountIndex maker = add_account(to_usd(1'000'000));
  const AccountIndex taker = add_account(to_usd(1'000'000));
};

TEST_F(PeggedOrder, PriorityIsByPriceThenFixedFirstThenByTime) {
  const ClientOrderId first_peg = submit(maker, make_peg(-1, 2, 1));
  const ClientOrderId second_peg = submit(maker, make_peg(-1, 2, 1));
  const ClientOrderId best_peg = submit(maker, make_peg(-1, 1, 1));
  const ClientOrderId equal_fixed = place(maker, -1, 1'012);
  const ClientOrderId worst_fixed = place(maker, -1, 1'013);
  set_price(1'010);
  advance_block();
  exchange = decode<Exchange>(encode(exchange)).value();
  ASSERT_EQ(apply(taker, make_fill_or_kill(5, 1'013)), "ok");
  using Fill = std::pair<ClientOrderId, int64_t>;
  EXPECT_THAT(finish_block_with_fills(),
              ElementsAre(Fill(best_peg, 1'011), Fill(equal_fixed, 1'012), Fill(first_peg, 1'012),
                          Fill(second_peg, 1'012), Fill(worst_fixed, 1'013)));
}

TEST_F(PeggedOrder, NeverFillsBeyondItsLimit) {
  EXPECT_EQ(apply(maker, make_peg(1, -2, 997)), "peg_limit");
  const ClientOrderId id = submit(maker, make_peg(2, -2, 1'005));
  set_price(1'020);
  advance_block();
  set_price(1'007);
  place(taker, -1, 1'000);
  EXPECT_THAT(finish_block_with_fills(), ElementsAre(std::pair(id, 1'005)));
  set_price(1'008);
  place(taker, -1, 1'000);
  EXPECT_THAT(finish_block_with_cancels(maker), ElementsAre("peg_limit"));
  EXPECT_EQ(get_position(maker), 1);
}

TEST_F(PeggedOrder, NeverFillsOnAStaleReport) {
  trade(taker, maker, 1, 1'000);
  submit(maker, make_peg(1, -2, 2'000));
  advance_block(11'000);
  EXPECT_EQ(apply(taker, make_peg(-1, 2, 1)), "stale_oracle");
  place(taker, -1, 990);
  EXPECT_THAT(finish_block_with_cancels(maker), ElementsAre("stale_oracle"));
}

TEST_F(PeggedOrder, TakesAFixedOrderThatItCrossesUnlessItIsPostOnly) {
  submit(maker, make_peg(1, -1, 2'000, TimeInForce::post_only));
  const ClientOrderId id = submit(maker, make_peg(3, -2, 2'000));
  place(taker, -2, 1'003);
  advance_block();
  set_price(1'010);
  EXPECT_THAT(finish_block_with_fills(), ElementsAre(std::pair(id, 1'003)));
  EXPECT_EQ(select_events<FillEvent>(block_events, maker).at(0).type, FillType::taker);
  EXPECT_EQ(select_events<OrderCancelledEvent>(block_events).at(0).refusal, TradingRefusal::post_only_would_cross);
  ASSERT_EQ(get_view(maker).open_orders.size(), 1);
  EXPECT_EQ(get_view(maker).open_orders[0].order.peg_offset, -2);
  EXPECT_EQ(get_view(maker).open_orders[0].filled_size, Size(2));
}

TEST_F(PeggedOrder, ACancelInTheReportsBlockPrecedesTheCross) {
  submit(maker, make_peg(1, -2, 2'000));
  const ClientOrderId id = place(taker, -1, 1'003);
  advance_block();
  set_price(1'010);
  ASSERT_EQ(apply(taker, CancelOrder{id, market}), "ok");
  EXPECT_THAT(finish_block_with_fills(), IsEmpty());
}

TEST_F(PeggedOrder, ARisingPriceDoesNotEvadeMargin) {
  const AccountIndex small = add_account(to_usd(1'000));
  submit(small, make_peg(10, 0, 5'000));
  set_price(1'100);
  place(taker, -10, 1'100);
  EXPECT_THAT(finish_block_with_cancels(small), ElementsAre("insufficient_margin"));
  EXPECT_EQ(get_position(small), 0);
}

TEST_F(PeggedOrder, ACrossDoesNotEvadeTheOpenInterestCapOrADelisting) {
  MarketParameters parameters = make_test_market();
  parameters.max_open_interest = to_usd(10'000);
  ASSERT_TRUE(exchange.update_market(market, parameters));
  submit(maker, make_peg(10, 0, 2'000));
  submit(maker, make_peg(1, -20, 2'000));
  place(taker, -10, 1'005);
  set_price(1'010);
  EXPECT_THAT(finish_block_with_cancels(taker), ElementsAre("open_interest_cap"));
  place(taker, -1, 1'020);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::delisted));
  set_price(1'030);
  EXPECT_EQ(finish_block<OrderCancelledEvent>(maker).at(0).refusal, TradingRefusal::market_delisted);
  EXPECT_EQ(get_position(maker), 0);
}

TEST_F(PeggedOrder, SettlementCancelsOneWhosePriceIsNegative) {
  submit(maker, make_peg(1, -900, 2'000));
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::settled, Price(500)));
  EXPECT_THAT(finish_block_with_cancels(maker), ElementsAre("market_settled"));
}

TEST_F(PeggedOrder, CrossesBeyondTheBudgetContinueInTheNextBlock) {
  for (int64_t count = 0; count < crossed_pegs_per_block + 7; ++count)
    submit(maker, make_peg(1, -1, 2'000, TimeInForce::post_only));
  place(taker, -1, 1'000);
  set_price(1'001);
  EXPECT_EQ(finish_block_with_cancels(maker).size(), crossed_pegs_per_block);
  exchange = decode<Exchange>(encode(exchange)).value();
  EXPECT_EQ(finish_block_with_cancels(maker).size(), 7);
}

TEST_F(PeggedOrder, FillOrKillSeesEveryLevelOfAWideBook) {
  set_price(100'000);
  const AccountIndex rich = add_account(to_usd(100'000'000));
  for (int32_t offset = -2'100; offset < 2'100; offset += 7) submit(rich, make_peg(-1, offset, 1));
  EXPECT_EQ(apply(add_account(to_usd(100'000'000)), make_fill_or_kill(601, 103'000)), "fill_or_kill_unfilled");
  EXPECT_EQ(apply(add_account(to_usd(100'000'000)), make_fill_or_kill(600, 103'000)), "ok");
}

TEST_F(PeggedOrder, BeyondItsLimitItBlocksNoPostOnlyOrder) {
  submit(taker, make_peg(1, 50, 1'050));
  place(taker, 1, 1'005);
  set_price(1'001);
  advance_block();
  PlaceOrder ask = make_order(-1, 1'005);
  ask.time_in_force = TimeInForce::post_only;
  EXPECT_EQ(apply(maker, ask), "post_only_would_cross");
  ask.price = Price(1'006);
  const std::array ladder{ask, make_peg(-1, 6, 1, TimeInForce::post_only)};
  EXPECT_TRUE(exchange.place_all_or_none(maker, ladder));
  EXPECT_THAT(finish_block_with_cancels(taker), ElementsAre("peg_limit"));
  EXPECT_EQ(get_view(maker).open_orders.size(), 2);
  EXPECT_EQ(get_position(maker), 0);
}

TEST_F(PeggedOrder, APostOnlyOneSurvivesACrossOfAnOrderThatCannotFill) {
  for (int64_t count = 0; count < crossed_pegs_per_block + 7; ++count) submit(taker, make_peg(-1, -5, 995));
  set_price(999);
  submit(maker, make_peg(1, -1, 2'000, TimeInForce::post_only));
  EXPECT_EQ(finish_block_with_cancels(taker).size(), crossed_pegs_per_block + 7);
  exchange = decode<Exchange>(encode(exchange)).value();
  advance_block();
  EXPECT_EQ(get_view(maker).open_orders.size(), 1);
}

TEST_F(PeggedOrder, TheCheckOfAPostOnlyOrderHasALimitOfSteps) {
  for (int64_t count = 0; count <= shared_step_threshold + max_account_steps; ++count)
    submit(add_account(to_usd(1'000)), make_peg(1, 0, 1'000));
  set_price(1'001);
  EXPECT_EQ(apply(maker, make_peg(-1, 0, 1, TimeInForce::post_only)), "work_limit");
}

}  // namespace
}  // namespace tuvalo::exchange
