// The worked examples of docs/trading-rules.md, and the limits that the property test's small states cannot reach.
#include "exchange/assertions_testing.hpp"
#include "exchange/limits.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;
using testing::HasSubstr;
using Rules = VenueTest;
using Limits = VenueTest;

TEST_F(Rules, MaintenanceMarginIsContinuousAcrossTiers) {
  MarketParameters parameters = make_test_market();
  parameters.tiers = {{Money(0), 250, 125}, {to_usd(1'000'000), 500, 250}};
  add_market(parameters, 1'000);
  const AccountIndex trader = add_account(to_usd(150'000));
  trade(trader, add_account(to_usd(150'000)), 3'000, 1'000);
  EXPECT_EQ(get_view(trader).maintenance_margin, to_usd(62'500));
  EXPECT_EQ(get_view(trader).initial_margin, to_usd(150'000));
}

TEST_F(Rules, EntryCountsTheInstantLoss) {
  add_market(make_test_market(), 100);
  EXPECT_EQ(apply(add_account(to_usd(130) - 1), make_order(10, 103)), "insufficient_margin");
  EXPECT_EQ(apply(add_account(to_usd(130)), make_order(10, 103)), "ok");
}

TEST_F(Rules, FeesRoundUpAndCanBeTaken) {
  MarketParameters parameters;
  parameters.name = "BTCUSDC";
  add_market(parameters, 1'000'001);
  const AccountIndex taker = add_account(to_usd(1'000));
  const AccountIndex maker = add_account(to_usd(1'000));
  trade(taker, maker, 1, 1'000'001);
  EXPECT_EQ(exchange.get_balance(maker), to_usd(1'000) - 15'001);
  EXPECT_EQ(exchange.get_balance(taker), to_usd(1'000) - 45'001);
  EXPECT_EQ(exchange.take_collected_fees(), Money(60'002));
  EXPECT_EQ(exchange.take_collected_fees(), Money(0));
}

class Funding : public VenueTest {
 protected:
  // Runs an hour at a premium of 1% in which blocks stop after `live_ms`, then closes the position.
  Money compute_payment(uint64_t live_ms) {
    add_market(make_test_market(), 10'000);
    const AccountIndex trader = add_account(to_usd(20'000));
    const AccountIndex maker = add_account(to_usd(1'000'000));
    advance_block(funding_interval_ms);
    set_price(10'000);
    advance_block(0);
    trade(trader, maker, 10, 10'000);
    place(maker, 20, 10'100);
    for (uint64_t elapsed_ms = 5'000; elapsed_ms <= live_ms; elapsed_ms += 5'000) {
      advance_block(elapsed_ms < live_ms ? 5'000 : funding_interval_ms - live_ms + 5'000);
      set_price(10'000);
    }
    advance_block();
    const Money unsettled = get_view(trader).positions.at(0).unsettled_funding;
    place(trader, -10, 10'100);
    EXPECT_THAT(finish_block<FundingEvent>(trader), testing::ElementsAre(FundingEvent{0, -unsettled}));
    return unsettled;
  }
};

TEST_F(Funding, HourAtOnePercentPremium) {
  EXPECT_EQ(compute_payment(funding_interval_ms), Money(118'750'000));
  EXPECT_EQ(exchange.get_market_status(0).funding_rate_ppb, 1'187'500);
}

TEST_F(Funding, HaltIsNotCharged) { EXPECT_EQ(compute_payment(funding_interval_ms / 2), Money(59'375'000)); }

TEST_F(Rules, LiquidationFeeIsAtMostOnePercent) {
  add_market(make_test_market(), 100);
  const AccountIndex trader = add_account(to_usd(100));
  const AccountIndex maker = add_account(to_usd(10'000));
  trade(trader, maker, 10, 100);
  EXPECT_EQ(get_view(trader).positions.at(0).liquidation_price, Price(94));
  place(maker, 10, 91);
  set_price(92);
  EXPECT_THAT(finish_block<LiquidationEvent>(), testing::ElementsAre(LiquidationEvent{{}, to_usd(20), to_usd(46)}));
  EXPECT_EQ(get_fund(), Money(9'100'000));
  EXPECT_EQ(exchange.get_balance(trader), Money(900'000));
}

TEST_F(Rules, LiquidationStopsOnceHealthy) {
  add_market(make_test_market(), 100);
  const AccountIndex trader = add_account(to_usd(100'000));
  const AccountIndex maker = add_account(to_usd(10'000'000));
  trade(trader, maker, 10'000, 100);
  place(maker, 10'000, 94);
  set_price(94);
  advance_block();
  EXPECT_EQ(get_position(trader), 8'000);
}

TEST_F(Rules, IsolatedLossStopsAtItsMargin) {
  add_market(make_test_market(), 100);
  const AccountIndex trader = add_account(to_usd(1'000));
  ASSERT_EQ(apply(trader, SetMarginMode{0, MarginMode::isolated}), "ok");
  ASSERT_EQ(apply(trader, SetLeverage{0, 5}), "ok");
  trade(trader, add_account(to_usd(10'000)), 10, 100);
  EXPECT_EQ(get_view(trader).positions.at(0).isolated_margin, to_usd(200));
  set_price(50);
  advance_block();
  EXPECT_EQ(get_position(trader), 0);
  EXPECT_EQ(exchange.get_balance(trader), to_usd(800));
}

TEST_F(Rules, OpenInterestCapBlocksOnlyFillsThatRaiseIt) {
  MarketParameters parameters = make_test_market();
  parameters.max_open_interest = to_usd(1'000);
  add_market(parameters, 100);
  const AccountIndex buyer = add_account(to_usd(10'000));
  const AccountIndex seller = add_account(to_usd(10'000));
  const AccountIndex newcomer = add_account(to_usd(10'000));
  trade(buyer, seller, 8, 100);
  place(seller, -20, 100);
  EXPECT_EQ(apply(newcomer, make_fill_or_kill(3, 100)), "fill_or_kill_unfilled");
  // A partial fill of 2 would show the open interest.
  const ClientOrderId id = place(newcomer, 3, 100);
  EXPECT_THAT(finish_block<OrderCancelledEvent>(),
              testing::ElementsAre(OrderCancelledEvent{id, 0, CancelReason::open_interest_cap, Size(3)}));
  place(newcomer, 2, 100);
  ASSERT_EQ(apply(seller, CancelAll{}), "ok");

  // Above the cap, a position closes against a new one, and a reversal stops at zero.
  set_price(105);
  place(newcomer, 20, 105);
  place(buyer, -12, 105);
  EXPECT_EQ(get_position(buyer), 0);
  EXPECT_EQ(get_position(newcomer), 10);
}

TEST_F(Rules, EarlyCancelBlocksItsOrderFor40Blocks) {
  add_market(make_test_market(), 100);
  const AccountIndex trader = add_account(to_usd(1'000));
  const PlaceOrder order = make_order(1, 100);
  EXPECT_EQ(apply(trader, CancelOrder{order.client_order_id}), "unknown_order");
  for (int block = 0; block <= 40; ++block, advance_block())
    EXPECT_EQ(apply(trader, order), "cancelled_before_arrival");
  EXPECT_EQ(apply(trader, order), "ok");
}

TEST_F(Rules, InvalidMarketsAreRefusedByField) {
  const auto get_error = [&](auto&& change) {
    MarketParameters parameters = make_test_market("NEWUSDC");
    change(parameters);
    const Result<MarketId> result = exchange.add_market(parameters);
    return result ? "ok" : result.error().message;
  };
  add_market(make_test_market(), 100);
  EXPECT_THAT(get_error([](auto& market) { market.name = "a<b"; }), HasSubstr("name"));
  EXPECT_THAT(get_error([](auto& market) { market.name = "TESTUSDC"; }), HasSubstr("already exists"));
  EXPECT_THAT(get_error([](auto& market) { market.tick = {1, 7}; }), HasSubstr("tick x lot"));
  EXPECT_THAT(get_error([](auto& market) { market.tiers.clear(); }), HasSubstr("tiers"));
  EXPECT_THAT(get_error([](auto& market) { market.tiers.push_back(market.tiers[0]); }), HasSubstr("notional_floor"));
  EXPECT_THAT(get_error([](auto& market) { market.tiers[0].maintenance_margin_bps = 1'000; }),
              HasSubstr("maintenance_margin_bps"));
  EXPECT_THAT(get_error([](auto& market) { market.maker_fee_ppm = 1; }), HasSubstr("maker_fee_ppm"));
  EXPECT_THAT(exchange.update_market(0, make_test_market("NEWUSDC")).error().message, HasSubstr("cannot change"));
  EXPECT_THAT(exchange.update_market(1, make_test_market()).error().message, HasSubstr("does not exist"));
}

TEST_F(Limits, LargestActionHasTheDeclaredSize) { EXPECT_EQ(encode(TradingAction(PlaceOrder{})).size(), 42); }

TEST_F(Limits, OneOrderFillsNoMoreThanABlockCanSettle) {
  add_market(make_test_market(), 100);
  const AccountIndex maker = add_account(to_usd(100'000'000));
  const AccountIndex taker = add_account(to_usd(100'000'000));
  for (int count = 0; count < 60'000; ++count) place(maker, -1, 100);
  EXPECT_EQ(apply(taker, make_fill_or_kill(9'217, 100)), "work_limit");
  advance_block();
  for (int count = 0; count < 2; ++count) place(taker, 60'000, 100);
  EXPECT_EQ(get_position(taker), 9'216 + guaranteed_match_steps_per_order);
  EXPECT_EQ(finish_block<OrderCancelledEvent>().at(0).reason, CancelReason::match_limit);
}

TEST_F(Limits, MatchStepsAreBoundedPerBlock) {
  add_market(make_test_market(), 100);
  const AccountIndex maker = add_account(to_usd(100'000'000));
  const AccountIndex taker = add_account(to_usd(100'000'000));
  for (uint32_t count = 0; count < max_resting_orders_per_account; ++count) place(maker, -1, 100);
  EXPECT_EQ(apply(maker, make_order(-1, 100)), "too_many_orders");

  place(taker, 4'000, 100);
  EXPECT_EQ(get_position(taker), 4'000);
  advance_block();
  place(taker, 80'000, 100);
  place(taker, 40'000, 100);
  EXPECT_EQ(get_position(taker), 4'000 + max_account_steps + shared_step_threshold + guaranteed_match_steps_per_order);
  EXPECT_THAT(finish_block<OrderCancelledEvent>(),
              testing::AllOf(testing::SizeIs(2),
                             testing::Each(testing::Field(&OrderCancelledEvent::reason, CancelReason::match_limit))));
  EXPECT_EQ(apply(maker, CancelAll{}), "ok");
  EXPECT_THAT(get_view(maker).open_orders, testing::IsEmpty());
  for (int block = 0; block < 16; ++block) advance_block();
  EXPECT_EQ(exchange.get_resting_order_count(), 0);
}

TEST_F(Limits, TriggersBeyondTheBlocksLimitFireInTheNext) {
  add_market(make_test_market(), 100);
  const auto make_stop = [&] {
    PlaceOrder order = make_order(1, 90);
    order.trigger = TriggerType::stop;
    order.trigger_price = Price(101);
    return order;
  };
  for (int index = 0; index < 20; ++index) {
    const AccountIndex account = add_account(to_usd(100'000));
    for (uint32_t count = 0; count < max_triggers_per_account; ++count) ASSERT_EQ(apply(account, make_stop()), "ok");
    EXPECT_EQ(apply(account, make_stop()), "too_many_orders");
  }
  set_price(101);
  EXPECT_EQ(finish_block<OrderTriggeredEvent>().size(), triggers_per_block);
  EXPECT_EQ(finish_block<OrderTriggeredEvent>().size(), 20 * max_triggers_per_account - triggers_per_block);
}

TEST_F(Limits, OpenOrderKeepsItsIdAfterTheIdIsForgotten) {
  add_market(make_test_market(), 100);
  const AccountIndex trader = add_account(to_usd(1'000));
  const PlaceOrder resting = make_order(1, 90);
  ASSERT_EQ(apply(trader, resting), "ok");
  for (size_t count = 0; count < 4 * remembered_id_runs; ++count) {
    ++last_id;
    ASSERT_EQ(apply(trader, CancelOrder{place(trader, 1, 90)}), "ok");
  }
  EXPECT_EQ(apply(trader, resting), "duplicate_client_order_id");
}

TEST_F(Limits, DeleveragingAWhaleSpansBlocks) {
  add_market(make_test_market(), 100);
  const AccountIndex whale = add_account(to_usd(100'000));
  for (int index = 0; index < 10'000; ++index) trade(whale, add_account(to_usd(100)), 1, 100);
  for (int block = 0; block < 3; ++block) advance_block();
  set_price(80);
  for (int block = 0; block < 10'000 / liquidation_match_steps_per_block; ++block)
    EXPECT_EQ(finish_block<FillEvent>(whale).size(), liquidation_match_steps_per_block);
  advance_block();
  EXPECT_EQ(get_position(whale), 0);
  EXPECT_EQ(exchange.get_balance(whale), Money(0));
}

TEST(Cascade, ElevenThousandAccountsAreHandledWorstFirstWithinTenBlocks) {
  CascadeVenue venue;
  venue.crash();
  std::vector<LiquidationEvent> liquidations;
  for (int block = 0; block < 10; ++block) {
    // A validator that starts from a snapshot in the middle of the cascade does the same work in each block.
    CascadeVenue restored = venue;
    restored.exchange = decode<Exchange>(encode(venue.exchange)).value();
    const auto earlier_event_count = std::ssize(venue.exchange.get_events());
    venue.advance_block();
    restored.advance_block();
    ASSERT_TRUE(std::ranges::equal(std::span(venue.block_events).subspan(earlier_event_count), restored.block_events));
    ASSERT_EQ(venue.exchange.compute_state_hash(), restored.exchange.compute_state_hash());
    std::ranges::copy(select_events<LiquidationEvent>(venue.block_events), std::back_inserter(liquidations));
  }
  EXPECT_EQ(liquidations.size(), CascadeVenue<>::liquidation_count);
  // All have the same maintenance margin.
  EXPECT_TRUE(std::ranges::is_sorted(liquidations, {}, &LiquidationEvent::equity));
  for (AccountIndex account = 0; account < venue.exchange.get_account_count(); ++account) {
    const AccountView view = venue.exchange.get_account_summary(account);
    ASSERT_GE(3 * view.equity.value, 2 * view.maintenance_margin.value) << "account " << account;
  }
}

}  // namespace
}  // namespace tuvalo::exchange
