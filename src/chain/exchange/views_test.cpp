// Each figure of an account's view is exactly the limit that the engine applies, on seeded random accounts with tiers,
// isolated positions, open orders, funding owed and stale marks.
#include <ranges>

#include "exchange/assertions_testing.hpp"
#include "exchange/step_source_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

constexpr int64_t start_price = 10'000;
// One lot here needs one micro-USD of initial margin, and no fee.
constexpr MarketId probe_market = 3;

// `trader` has a position in each of three markets, and is above its maintenance margin.
class RandomAccount : public TestVenue {
 public:
  explicit RandomAccount(uint64_t seed) : source(seed) {
    for (MarketId market = 0; market < probe_market; ++market) open_position(market);
    MarketParameters probe{"PROBE", {1, 0}, {1, 6}, 1, {{Money(0), 1'000, 500}}, Money(0), 0, 0};
    add_market(probe, 10);
    accrue_funding();
    for (MarketId market = 0; market < probe_market; ++market) {
      if (source.draw_chance(30)) place(trader, source.draw(1, 50), 9'000, market);
    }
    const Money withdrawable = get_view().withdrawable;
    TUVALO_ASSERT(exchange.withdraw(trader, Money(withdrawable.value - source.draw(0, withdrawable.value / 3'000))));
  }

  AccountView get_view() const { return exchange.get_account_summary(trader); }

  // Whether a report of `price` liquidates the group of `position`.
  bool is_liquidated_at(const PositionView& position, int64_t price) const {
    TestVenue copy = *this;
    copy.set_price(price, position.market);
    copy.advance_block();
    return !select_events<LiquidationEvent>(copy.block_events, trader).empty();
  }

  std::string_view try_action(const TradingAction& action) const {
    return describe(Exchange(exchange).apply(trader, action));
  }

  random_steps::StepSource source;
  const AccountIndex trader = add_account(to_usd(1'000'000));
  const AccountIndex maker = add_account(to_usd(1'000'000'000));

 private:
  void open_position(MarketId market) {
    const int64_t tick_lot_value = source.pick({7, 100, 1'000});
    const int64_t lots = source.draw(100, 2'000);
    const int64_t notional = lots * start_price * tick_lot_value;
    MarketParameters parameters{fmt::format("M{}", market), {1, 0}, {tick_lot_value, 6}, tick_lot_value};
    parameters.tiers = {{Money(0), 250, 125},
                        {Money(notional * source.draw(70, 104) / 100), 500, 250},
                        {Money(notional * source.draw(105, 130) / 100), 1'500, 1'000}};
    parameters.min_notional = Money(0);
    parameters.impact_notional = Money(1);
    add_market(parameters, start_price);
    if (source.draw_chance(35)) TUVALO_ASSERT(exchange.apply(trader, SetMarginMode{market, MarginMode::isolated}));
    TUVALO_ASSERT(exchange.apply(trader, SetLeverage{market, source.pick<uint16_t>({2, 3, 5})}));
    source.draw_chance(50) ? trade(trader, maker, lots, start_price, market)
                           : trade(maker, trader, lots, start_price, market);
  }

  // A premium of -5 ticks would give a rate of zero.
  void accrue_funding() {
    for (MarketId market = 0; market < probe_market; ++market) {
      const int64_t sign = source.pick({1, -1});
      place(maker, sign, start_price + sign * source.draw(10, 900), market);
    }
    while (time_ms <= funding_interval_ms) {
      advance_block(100'000);
      set_prices({start_price, start_price, start_price, 10});
    }
    advance_block();
    TUVALO_ASSERT(exchange.apply(maker, CancelAll()));
    for (MarketId market = 0; market < probe_market; ++market) set_price(start_price + source.draw(-300, 300), market);
  }
};

void check_random_accounts(const std::function<void(RandomAccount&)>& check) {
  for (uint64_t seed = 0; seed < get_property_seed_count(200) && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomAccount account(seed);
    check(account);
  }
}

// Lets the mark of market 0 go stale, pauses that market, announces its settlement, or does nothing.
void disturb_market(RandomAccount& account) {
  const int64_t kind = account.source.draw(0, 3);
  const Price price(account.source.draw(9'000, 11'000));
  if (kind == 0) {
    ASSERT_TRUE(account.exchange.set_market_state(0, MarketState::paused));
  }
  if (kind == 1) {
    ASSERT_TRUE(account.exchange.set_market_state(0, MarketState::delisted, price));
  }
  if (kind != 2) return;
  account.advance_block(20'000);
  for (MarketId market = 1; market <= probe_market; ++market)
    account.set_price(account.exchange.get_market_status(market).oracle_price.value, market);
}

TEST(Figures, LiquidationPriceIsTheFirstMarkThatLiquidates) {
  int checked_count = 0;
  check_random_accounts([&](RandomAccount& account) {
    for (const PositionView& position : account.get_view().positions) {
      const int64_t price = position.liquidation_price.value;
      ASSERT_NE(position.unsettled_funding, Money(0));
      if (price == 0) {
        ASSERT_GT(position.size, Size(0));
        EXPECT_FALSE(account.is_liquidated_at(position, 1));
        continue;
      }
      EXPECT_TRUE(account.is_liquidated_at(position, price));
      EXPECT_FALSE(account.is_liquidated_at(position, price + (position.size.value > 0 ? 1 : -1)));
      ++checked_count;
    }
  });
  EXPECT_GT(checked_count, 200);
}

TEST(Figures, LiquidationPriceOmitsProfitAtAPausedMark) {
  int changed_count = 0;
  check_random_accounts([&](RandomAccount& account) {
    account.set_price(start_price + account.get_position(account.trader) / 2);
    const AccountView old_view = account.get_view();
    ASSERT_TRUE(account.exchange.set_market_state(0, MarketState::paused));
    for (const PositionView& position : account.get_view().positions) {
      const int64_t price = position.liquidation_price.value;
      if (position.market == 0 || price == 0) continue;
      EXPECT_TRUE(account.is_liquidated_at(position, price));
      EXPECT_FALSE(account.is_liquidated_at(position, price + (position.size.value > 0 ? 1 : -1)));
      if (position.liquidation_price != old_view.positions.at(position.market).liquidation_price) ++changed_count;
    }
  });
  EXPECT_GT(changed_count, 20);
}

TEST(Figures, AvailableIsWhatANewOrderMayUse) {
  check_random_accounts([](RandomAccount& account) {
    ASSERT_TRUE(account.exchange.deposit(account.trader, to_usd(account.source.draw(1, 20'000))));
    disturb_market(account);
    const int64_t available = account.get_view().available.value;
    if (available > 0) {
      EXPECT_EQ(account.try_action(account.make_order(available, 10, probe_market)), "ok");
    }
    EXPECT_THAT(account.try_action(account.make_order(available + 1, 10, probe_market)),
                testing::AnyOf("insufficient_margin", "stale_oracle"));
  });
}

TEST(Figures, WithdrawableIsTheLargestWithdrawal) {
  check_random_accounts([](RandomAccount& account) {
    disturb_market(account);
    const Money withdrawable = account.get_view().withdrawable;
    EXPECT_FALSE(account.exchange.withdraw(account.trader, withdrawable + 1));
    if (withdrawable > Money(0)) {
      EXPECT_TRUE(account.exchange.withdraw(account.trader, withdrawable));
    }
  });
}

TEST(Figures, ProfitIsWhatAClosingTradeAtTheMarkPays) {
  check_random_accounts([](RandomAccount& account) {
    const AccountView view = account.get_view();
    ASSERT_TRUE(account.exchange.apply(account.trader, CancelAll()));
    Money total;
    for (const PositionView& position : view.positions) {
      account.advance_block();
      account.place(account.maker, position.size.value, position.mark_price.value, position.market);
      account.place(account.trader, -position.size.value, position.mark_price.value, position.market);
      const auto events = account.exchange.get_events();
      EXPECT_EQ(select_events<FillEvent>(events, account.trader).at(0).realized_pnl, position.unrealized_pnl);
      EXPECT_EQ(select_events<FundingEvent>(events, account.trader).at(0).amount, -position.unsettled_funding);
      total += position.unrealized_pnl - position.unsettled_funding;
    }
    EXPECT_EQ(view.equity, view.balance + total);
  });
}

// The largest size for which `order` is accepted.
int64_t find_largest_size(const RandomAccount& account, PlaceOrder order) {
  const auto sizes = std::views::iota(int64_t{1}, int64_t{1'000'000});
  return *std::ranges::partition_point(sizes, [&](int64_t size) {
    order.size = Size(size);
    return account.try_action(order) == "ok";
  }) - 1;
}

TEST(Figures, AMarketOrderFillsWhateverALimitOrderCanAfford) {
  check_random_accounts([](RandomAccount& account) {
    ASSERT_TRUE(account.exchange.apply(account.trader, CancelAll()));
    ASSERT_TRUE(account.exchange.deposit(account.trader, to_usd(1'000)));
    const int64_t sign = account.source.pick({1, -1});
    const int64_t price = account.get_view().positions.at(0).mark_price.value + account.source.draw(-100, 100);
    account.place(account.maker, -sign * 1'000'000, price);
    PlaceOrder order = account.make_order(sign, price + sign * account.source.pick({0, 0, 100}));
    order.time_in_force = TimeInForce::ioc;
    order.size = Size(find_largest_size(account, order));
    if (order.size == Size(0)) return;
    Exchange with_limit_order = account.exchange;
    ASSERT_TRUE(with_limit_order.apply(account.trader, order));
    order.type = OrderType::market;
    order.price = Price(0);
    ASSERT_EQ(describe(account.exchange.apply(account.trader, order)), "ok");
    EXPECT_EQ(account.get_view(), with_limit_order.get_account_summary(account.trader));
  });
}

}  // namespace
}  // namespace tuvalo::exchange
