// A group closes before a mark or a funding payment can bankrupt it, so no profit exists that nobody can pay.
#include "exchange/assertions_testing.hpp"
#include "exchange/limits.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

// The loser is short 100 at 100, and bankrupt at 110. The fund has 1,000,000 USD, and must keep them.
class PriceGap : public VenueTest {
 public:
  PriceGap() {
    add_to_fund(to_usd(1'000'000));
    trade(winner, loser, 100, 100);
    advance_block();
  }

  void TearDown() override {
    for (int block = 0; block < 5; ++block) advance_block();
    EXPECT_GE(get_fund(), to_usd(1'000'000));
    EXPECT_EQ(exchange.get_bad_debt(), Money(0));
    for (AccountIndex account = 0; account < exchange.get_account_count(); ++account)
      ASSERT_GE(get_view(account).cross_equity, Money(0)) << "account " << account;
    VenueTest::TearDown();
  }

  // Shorts of one lot against the winner, which take three blocks to close. They are bankrupt at `bankruptcy_price`.
  void add_cluster(int64_t bankruptcy_price = 110) {
    ASSERT_TRUE(exchange.deposit(winner, to_usd(10 * cluster_size)));
    for (int64_t count = 0; count < cluster_size; ++count)
      trade(winner, add_account(to_usd(bankruptcy_price - 100)), 1, 100);
    advance_block();
  }

  // The winner's loss in `other_market` cancels its gain in `market`.
  void raise_prices_and_pause_other_market() {
    set_prices({150, 150});
    ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::paused));
  }

  static constexpr int64_t cluster_size = 5 * liquidation_match_steps_per_block / 2;
  const MarketId market = add_market(make_test_market(), 100);
  const MarketId other_market = add_market(make_test_market("OTHER"), 100);
  const AccountIndex winner = add_account(to_usd(1'000));
  const AccountIndex loser = add_account(to_usd(1'000));
};

TEST_F(PriceGap, WinnerWithdrawsNoMoreThanTheLoserHad) {
  for (const int64_t price : {2'300, 100}) {
    set_price(price);
    EXPECT_EQ(get_position(loser), 0);
    EXPECT_EQ(get_view(winner).withdrawable, to_usd(2'000));
    EXPECT_EQ(describe(exchange.withdraw(winner, to_usd(2'001))), "insufficient_margin");
    advance_block();
  }
}

TEST_F(PriceGap, UnpaidProfitCannotMoveToIsolatedMargin) {
  ASSERT_TRUE(exchange.deposit(winner, to_usd(10)));
  ASSERT_EQ(apply(winner, SetMarginMode{other_market, MarginMode::isolated}), "ok");
  trade(winner, add_account(to_usd(10)), 1, 100, other_market);
  set_price(130);
  EXPECT_EQ(apply(winner, TransferIsolatedMargin{other_market, to_usd(2'001)}), "insufficient_margin");
}

TEST_F(PriceGap, HedgedAccountIsNotLiquidatedWhileBothMarksMove) {
  ASSERT_TRUE(exchange.deposit(loser, to_usd(1'000)));
  trade(loser, add_account(to_usd(10'000)), 100, 100, other_market);
  set_prices({150, 149});
  EXPECT_THAT(finish_block<LiquidationEvent>(), testing::IsEmpty());
}

TEST_F(PriceGap, DeleveragingReachesTheWinnerBehindHedgedAccounts) {
  const MarketId third_market = add_market(make_test_market("THIRD"), 100);
  const AccountIndex outer_winner = add_account(to_usd(1'000));
  const AccountIndex hedged = add_account(to_usd(2'000));
  ASSERT_TRUE(exchange.deposit(winner, to_usd(1'000)));
  trade(hedged, winner, 100, 100, other_market);
  trade(outer_winner, hedged, 100, 100, third_market);
  set_prices({200, 200, 200});
  EXPECT_EQ(get_position(outer_winner, third_market), 0);
  EXPECT_EQ(get_view(outer_winner).withdrawable, to_usd(2'400));
  EXPECT_EQ(get_view(winner).equity + get_view(hedged).equity, to_usd(3'600));
}

TEST_F(PriceGap, UnmovedMarketPaysNothing) {
  const MarketId unmoved_market = add_market(make_test_market("UNMOVED"), 100);
  const AccountIndex bystander = add_account(to_usd(5'000));
  for (const AccountIndex account : {winner, loser}) ASSERT_TRUE(exchange.deposit(account, to_usd(1'000)));
  trade(add_account(to_usd(1'000)), winner, 100, 100, other_market);
  trade(loser, bystander, 1, 100, unmoved_market);
  raise_prices_and_pause_other_market();
  advance_block();
  EXPECT_GE(get_view(bystander).equity, to_usd(5'000));
}

TEST_F(PriceGap, UnmovedMarketPaysNothingInALaterBlock) {
  constexpr int64_t holder_count = 2 * liquidation_match_steps_per_block;
  const MarketId unmoved_market = add_market(make_test_market("UNMOVED"), 100);
  const AccountIndex bystander = add_account(to_usd(1'000'000));
  const AccountIndex outer_winner = add_account(to_usd(1'000'000));
  ASSERT_TRUE(exchange.deposit(loser, to_usd(10 * holder_count + 10)));
  for (int64_t count = 0; count < holder_count; ++count) {
    const AccountIndex holder = add_account(to_usd(20));
    trade(holder, loser, 1, 100);
    trade(outer_winner, holder, 1, 100, other_market);
  }
  trade(loser, bystander, 1, 100, unmoved_market);
  raise_prices_and_pause_other_market();
  for (int block = 0; block < 10; ++block) advance_block();
  EXPECT_EQ(get_position(loser), 0);
  EXPECT_GE(get_view(bystander).equity, to_usd(1'000'000));
}

TEST_F(PriceGap, PausedPositionHidesNoDeficit) {
  ASSERT_TRUE(exchange.deposit(loser, to_usd(1'000)));
  trade(loser, add_account(to_usd(5'000)), 1, 100, other_market);
  ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::paused));
  set_price(150);
  EXPECT_EQ(get_position(loser), 0);
  EXPECT_EQ(get_position(loser, other_market), 1);
  EXPECT_GE(get_view(loser).equity, Money(0));
}

TEST_F(PriceGap, ClosingGroupTakesTheBookAboveItsBankruptcyPrice) {
  const AccountIndex maker = add_account(to_usd(100'000));
  place(maker, -60, 101);
  place(maker, -40, 130);
  set_price(130);
  EXPECT_EQ(get_position(maker), -60);
  EXPECT_EQ(get_position(winner), 60);
  EXPECT_EQ(get_position(loser), 0);
}

TEST_F(PriceGap, TriggerOrdersOfTheWinnerFireAfterTheDeleveraging) {
  const AccountIndex buyer = add_account(to_usd(1'300));
  PlaceOrder bid = make_order(100, 130);
  bid.trigger = TriggerType::stop;
  bid.trigger_price = Price(105);
  PlaceOrder sale = make_stop(-100, 105);
  sale.trigger = TriggerType::take_profit;
  ASSERT_EQ(apply(buyer, bid), "ok");
  ASSERT_EQ(apply(winner, sale), "ok");
  set_price(130);
  EXPECT_EQ(finish_block<OrderTriggeredEvent>(buyer).size(), 1);
  EXPECT_EQ(get_position(buyer), 0);
  EXPECT_EQ(get_view(winner).equity, to_usd(2'000));
}

TEST_F(PriceGap, ClosingTurnFiresNoEntryStop) {
  const AccountIndex buyer = add_account(to_usd(1'400));
  ASSERT_EQ(apply(buyer, SetMarginMode{other_market, MarginMode::isolated}), "ok");
  trade(add_account(to_usd(100)), buyer, 1, 100, other_market);
  PlaceOrder bid = make_order(30, 130);
  bid.trigger = TriggerType::stop;
  bid.trigger_price = Price(101);
  ASSERT_EQ(apply(buyer, bid), "ok");
  place(winner, -100, 130);
  set_prices({130, 200});
  EXPECT_THAT(select_events<OrderTriggeredEvent>(exchange.get_events()), testing::IsEmpty());
  advance_block();
  EXPECT_EQ(get_view(buyer).equity, to_usd(1'390));
}

TEST_F(PriceGap, UnpaidProfitCannotPassThroughAnotherMarket) {
  const AccountIndex receiver = add_account(to_usd(10'000));
  set_price(130);
  place(receiver, -120, 110, other_market);
  EXPECT_EQ(apply(winner, make_order(120, 110, other_market)), "insufficient_margin");
  place(receiver, 120, 90, other_market);
  EXPECT_EQ(apply(winner, make_order(-120, 90, other_market)), "insufficient_margin");
}

TEST_F(PriceGap, LongCascadeSuspendsOnlyItsMarketAndItsHolders) {
  const AccountIndex buyer = add_account(to_usd(100'000));
  const AccountIndex seller = add_account(to_usd(100'000));
  add_cluster();
  set_price(130);
  advance_block();
  exchange = decode<Exchange>(encode(exchange)).value();
  ASSERT_GT(get_position(winner), cluster_size / 2);
  EXPECT_EQ(describe(exchange.withdraw(winner, Money(1))), "liquidation_pending");
  place(buyer, 100, 130);
  EXPECT_EQ(apply(winner, make_order(-100, 130)), "liquidation_pending");
  trade(buyer, seller, 1, 100, other_market);
  EXPECT_EQ(describe(exchange.withdraw(seller, to_usd(1))), "ok");
  EXPECT_EQ(apply(buyer, CancelAll{}), "ok");
  for (int block = 0; block < 2; ++block) advance_block();
  EXPECT_EQ(get_view(winner).withdrawable, to_usd(2'000 + 20 * cluster_size));
}

TEST_F(PriceGap, ReportThatReturnsEndsTheCascade) {
  add_cluster();
  set_price(130);
  advance_block();
  const int64_t position = get_position(winner);
  for (int block = 0; block < 5; ++block, advance_block()) set_price(100);
  EXPECT_EQ(get_position(winner), position);
  EXPECT_EQ(get_view(winner).positions.at(0).mark_price, Price(100));
  EXPECT_GT(get_view(winner).withdrawable, Money(0));
}

TEST_F(PriceGap, PauseEndsTheCascadeUntilTheMarketResumes) {
  add_cluster();
  set_price(130);
  advance_block();
  const int64_t position = get_position(winner);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::paused));
  for (int block = 0; block < 5; ++block) advance_block();
  EXPECT_EQ(get_position(winner), position);
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::trading));
  for (int block = 0; block < 3; ++block, advance_block()) set_price(130);
  EXPECT_EQ(get_position(winner), 0);
}

TEST_F(PriceGap, SettlementWaitsForItsCascade) {
  const AccountIndex solvent = add_account(to_usd(1'000));
  trade(add_account(to_usd(1'000'000)), solvent, 1, 100);
  add_cluster();
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::settled, Price(130)));
  advance_block();
  EXPECT_EQ(get_position(solvent), -1);
  for (int block = 0; block < 3; ++block) advance_block();
  EXPECT_EQ(get_position(solvent), 0);
  EXPECT_EQ(exchange.get_balance(solvent), to_usd(970));
}

// Two worlds differ only in the price at which a cluster is bankrupt, and so in where the mark waits.
TEST_F(PriceGap, NoReadShowsWhereTheMarkWaits) {
  const AccountIndex observer = add_account(to_usd(1'000));
  trade(add_account(to_usd(1'000'000)), observer, 1, 100);
  const TestVenue start = *this;
  const auto record_reads = [&](int64_t bankruptcy_price) {
    static_cast<TestVenue&>(*this) = start;
    add_cluster(bankruptcy_price);
    Bytes reads;
    for (int block = 0; block < 5; ++block, advance_block()) {
      set_price(130);
      EXPECT_EQ(get_position(winner) > 0, block < 2);
      Encoder(reads).write(exchange.get_market_status(market), get_view(observer));
      for (const int64_t price : {116, 117, 143, 144})
        Encoder(reads).write(std::string(apply(observer, make_fill_or_kill(price < 130 ? -1 : 1, price))));
    }
    return reads;
  };
  EXPECT_EQ(record_reads(112), record_reads(124));
}

TEST_F(PriceGap, OneLotOrdersCannotPostponeTheDeleveraging) {
  const AccountIndex buyer = add_account(to_usd(10'000'000));
  const AccountIndex seller = add_account(to_usd(1'000'000));
  trade(buyer, seller, 100'000, 100);
  for (int64_t count = 0; count < 2 * liquidation_match_steps_per_block; ++count) place(buyer, -1, 109);
  set_price(111);
  EXPECT_EQ(get_position(seller), 0);
}

// A bid sets the highest rate, at which an hour costs more than the payer has.
TEST_F(PriceGap, FundingBankruptsNobody) {
  MarketParameters parameters = make_test_market("THIN");
  parameters.tiers = {{Money(0), 200, 100}};
  parameters.price_band_bps = 10'000;
  parameters.impact_notional = to_usd(100);
  const MarketId thin_market = add_market(parameters, 100);
  const AccountIndex payer = add_account(to_usd(200));
  const AccountIndex receiver = add_account(to_usd(1'000));
  trade(payer, receiver, 100, 100, thin_market);
  const AccountIndex bidder = add_account(to_usd(1'000));
  place(bidder, 1, 150, thin_market);
  for (; time_ms < funding_interval_ms + 10'000; advance_block(5'000)) set_price(100, thin_market);
  ASSERT_GT(exchange.get_market_status(thin_market).funding_rate_ppb, 30'000'000);
  EXPECT_EQ(get_position(payer, thin_market), 0);
  EXPECT_LE(get_view(payer).equity + get_view(receiver).equity + get_view(bidder).equity, to_usd(2'200));
}

// The attacker is short 100 at 100 in isolation, and has due trigger orders in `other_market` at the start of its turn.
class TriggersInATurn : public PriceGap {
 public:
  AccountIndex add_attacker() {
    const AccountIndex attacker = add_account(to_usd(100'000));
    EXPECT_EQ(apply(attacker, SetMarginMode{market, MarginMode::isolated}), "ok");
    trade(maker, attacker, 100, 100);
    return attacker;
  }

  void add_bids(AccountIndex account) {
    for (int64_t count = 0; count < bid_count; ++count) place(account, 1, 95, other_market);
  }

  void add_sell_stop(AccountIndex account, TimeInForce time_in_force) {
    PlaceOrder order = make_order(-(bid_count + 1), 95, other_market);
    order.time_in_force = time_in_force;
    order.trigger = TriggerType::stop;
    order.trigger_price = Price(99);
    ASSERT_EQ(apply(account, order), "ok");
  }

  static constexpr int64_t bid_count = liquidation_match_steps_per_block;
  const AccountIndex maker = add_account(to_usd(1'000'000));
};

TEST_F(TriggersInATurn, FailedFillOrKillChecksDoNotDelayTheMove) {
  add_bids(maker);
  const std::array attackers{add_attacker(), add_attacker()};
  for (const AccountIndex attacker : attackers) add_sell_stop(attacker, TimeInForce::fok);
  advance_block();
  set_prices({111, 98});
  for (const AccountIndex attacker : attackers) EXPECT_EQ(get_position(attacker), 0);
  EXPECT_EQ(describe(exchange.withdraw(maker, to_usd(1))), "ok");
}

TEST_F(TriggersInATurn, MatchStepsDoNotPostponeTheAccountsOwnClosing) {
  const AccountIndex attacker = add_attacker();
  // The notional of this position buys the steps for all of the bids.
  trade(attacker, maker, 1'100, 100, other_market);
  add_bids(attacker);
  add_sell_stop(attacker, TimeInForce::ioc);
  advance_block();
  set_prices({111, 98});
  ASSERT_THAT(get_view(attacker).open_orders, testing::IsEmpty());
  EXPECT_EQ(get_position(attacker), 0);
}

// Each maker has a position in every other market, so valuing all of them exceeds the block's liquidation work.
TEST_F(PriceGap, MakersWithManyPositionsDoNotPreventDeleveraging) {
  constexpr int64_t position_count = 256;
  constexpr int64_t maker_count = 2 * (liquidation_work_per_block * positions_per_work_unit / position_count / 2 + 1);
  constexpr int64_t size = 10 * maker_count;
  std::vector<AccountIndex> makers(maker_count);
  for (AccountIndex& maker : makers) maker = add_account(to_usd(10'000));
  for (int64_t count = 0; count < position_count; ++count) {
    const MarketId id = add_market(make_test_market(fmt::format("M{}", count)), 100);
    for (size_t index = 0; index < makers.size(); index += 2) trade(makers[index], makers[index + 1], 1, 100, id);
  }
  const AccountIndex seller = add_account(to_usd(10 * size));
  trade(add_account(to_usd(10 * size)), seller, size, 100);
  ASSERT_TRUE(exchange.deposit(loser, to_usd(1'000)));
  for (const AccountIndex maker : makers) place(maker, -1, 109);
  advance_block();
  set_price(111);
  EXPECT_EQ(get_position(seller), 0);
}

TEST_F(PriceGap, AvailableAmountCountsAnAnnouncedPriceWhileTheMarkLags) {
  const AccountIndex holder = add_account(to_usd(1'000));
  trade(holder, add_account(to_usd(1'000)), 10, 100);
  add_cluster();
  ASSERT_TRUE(exchange.set_market_state(market, MarketState::delisted, Price(50)));
  set_price(120);
  ASSERT_EQ(describe(exchange.withdraw(holder, to_usd(1))), "liquidation_pending");
  // The equity at the announced price is 500, and the initial margin at the report is 120.
  EXPECT_EQ(get_view(holder).available, to_usd(380));
}

// The number of blocks is a measure of the work, because each block's work is bounded.
}  // namespace
}  // namespace tuvalo::exchange
