// Runs the audit against the node's exchange, on what a devnet's load does not reach: margin tiers, fill-or-kill and
// reduce-only orders, stale marks, market states and funding hours.
#include <gmock/gmock.h>

#include <random>

#include "audit/exchange_chain_testing.hpp"
#include "audit/insurance_checker.hpp"
#include "exchange/exchange_testing.hpp"

namespace tuvalo::audit {
namespace {

class RandomChain : public ExchangeChain {
 public:
  using ActionSource = std::function<AccountOperation(uint32_t position)>;

  explicit RandomChain(uint64_t seed) : random_(seed) {}

  void crash_prices() {
    for (int64_t& price : prices_) price -= price / 8;
  }

  // By default the actions are random.
  void check_next_block(FillChecker& checker, size_t order_count = 50, const ActionSource& make_action = {}) {
    begin_block(draw(0, 20) == 0 ? 600'000 : 1'000);
    if (draw(0, 30) == 0) change_market_state();
    move_prices();
    std::vector<std::pair<TraderIndex, AccountOperation>> orders;
    for (uint32_t position = 0; position < order_count; ++position) {
      const auto trader = static_cast<TraderIndex>(draw(0, trader_count - 1));
      orders.emplace_back(trader, make_action ? make_action(position) : draw_action(trader));
    }
    apply_orders(orders);
    for (size_t count = 0; count < ladders_per_block; ++count) place_random_ladder();
    end_block();
    check_block(checker);
  }

  uint64_t get_time_ms() const { return result_.block.time_ms; }

  bool has_extensions = false;  // Maker protection, and pegged, expiring, attached and trailing orders.
  size_t ladders_per_block = 0;
  std::array<size_t, 2> ladder_counts{};  // refused, and placed

 private:
  // Some ladders repeat an id, cross themselves, name no market or exceed the margin only in their sum.
  void place_random_ladder() {
    const auto trader = static_cast<TraderIndex>(draw(0, trader_count - 1));
    std::vector<PlaceOrder> orders;
    for (int64_t count = draw(1, 6); count > 0; --count) {
      const auto market = static_cast<MarketId>(draw(0, 3) == 0 ? draw(0, market_count - 1) : 0);
      const auto side = static_cast<Side>(draw(0, 1));
      const Price price(prices_[market] + (side == Side::buy ? -1 : 1) * draw(-20, 400));
      orders.push_back({draw(0, 30) == 0 ? next_ids_[trader] : ++next_ids_[trader],
                        draw(0, 100) == 0 ? market_count : market, side, price, Size(draw(5, 1'500)),
                        TimeInForce::post_only, draw(0, 20) == 0});
    }
    const bool is_placed = place_ladder(trader, orders);
    ++ladder_counts[is_placed ? 1 : 0];
    if (!is_placed && draw(0, 1) == 0) next_ids_[trader] = orders.front().client_order_id - 1;
  }

  int64_t draw(int64_t low, int64_t high) { return low + static_cast<int64_t>(random_() % (high - low + 1)); }

  void change_market_state() {
    const auto market = static_cast<MarketId>(draw(1, market_count - 1));
    const auto state = static_cast<protocol::MarketState>(draw(0, 8) == 0 ? 3 : std::max<int64_t>(draw(-2, 2), 0));
    const bool is_announced = state != protocol::MarketState::trading && market == 1 && prices_[market] % 4 != 0;
    const protocol::Price price(state == protocol::MarketState::settled || is_announced ? prices_[market] + 100 : 0);
    if (exchange_.set_market_state(market, state, price))
      result_.public_result.market_states.push_back({market, state, price});
  }

  void move_prices() {
    for (MarketId market = 0; market < market_count; ++market) {
      if (draw(0, 3) == 0 || exchange_.get_market_status(market).state == protocol::MarketState::settled) continue;
      prices_[market] += prices_[market] * (draw(0, 40) == 0 ? draw(-900, 1000) : draw(-20, 20)) / 10'000;
      const protocol::MarketStatus status = exchange_.get_market_status(market);
      const bool keeps_mark = status.state == protocol::MarketState::paused;
      const auto result = exchange_.set_oracle_price(market, protocol::Price(prices_[market]));
      EXPECT_EQ(result.has_value(), !keeps_mark || status.oracle_price.value == prices_[market]);
      EXPECT_TRUE(result || result.error() == protocol::TradingRefusal::market_paused);
      if (result) result_.public_result.oracle_prices.push_back({market, Price(prices_[market])});
    }
  }

  AccountOperation draw_action(TraderIndex trader) {
    const auto market = static_cast<MarketId>(draw(0, market_count - 1));
    const Price price(prices_[market] * (draw(0, 30) == 0 ? draw(8'500, 11'500) : draw(9'950, 10'050)) / 10'000);
    const Size size(draw(0, 5) == 0 ? draw(0, 20) : draw(1, 4'000));
    const uint64_t recent_id = next_ids_[trader] - draw(-1, 4);
    const int64_t kind = draw(0, 40);
    const std::optional<MarketId> scope = draw(0, 1) == 0 ? std::optional(market) : std::nullopt;
    if (draw(0, 100) == 0) return make_withdrawal(draw(1, 100));
    if (draw(0, 50) == 0) {
      // The recipient may be no trader.
      const auto recipient = static_cast<TraderIndex>((trader + draw(1, trader_count)) % (trader_count + 1));
      return protocol::Transfer{Money(draw(1, 300) * one_usd), make_account_id(recipient)};
    }
    if (draw(0, 100) == 0)
      return SetDeadManSwitch{scope, static_cast<uint32_t>(std::max<int64_t>(draw(-100, 100), 0) * 60)};
    if (draw(0, 100) == 0) return SetLeverage{market, static_cast<uint16_t>(draw(10, 21))};
    if (trader % 3 == 0 && draw(0, 10) == 0)
      return SetMarginMode{market, draw(0, 3) == 0 ? MarginMode::cross : MarginMode::isolated};
    if (trader % 3 == 0 && draw(0, 20) == 0) return TransferIsolatedMargin{market, Money(draw(-50, 50) * one_usd)};
    if (kind == 0) return CancelAll{scope, static_cast<CancelScope>(draw(0, 2))};
    if (kind < 6) return CancelOrder{recent_id, market};
    if (kind < 10)
      return AmendOrder{recent_id, market, draw(0, 2) == 0 ? std::nullopt : std::optional(price),
                        draw(0, 2) == 0 ? std::nullopt : std::optional(size)};
    if (kind < 14) return ModifyOrder{recent_id, market, price, size};
    PlaceOrder order{kind == 14 ? recent_id : ++next_ids_[trader],
                     market,
                     static_cast<Side>(draw(0, 1)),
                     price,
                     size,
                     static_cast<TimeInForce>(std::max<int64_t>(draw(-2, 3), 0)),
                     draw(0, 7) == 0};
    if (draw(0, 9) == 0) {
      order.type = OrderType::market;
      order.price = {};
      order.max_slippage_bps = draw(0, 1'200);
    }
    if (draw(0, 5) == 0) {
      order.trigger = static_cast<TriggerType>(draw(1, 2));
      order.trigger_price = price;
      if (order.reduce_only && draw(0, 1) == 0) order.size = {};
    }
    return has_extensions ? extend_order(order) : order;
  }

  protocol::TradingAction extend_order(PlaceOrder order) {
    if (draw(0, 30) == 0)
      return protocol::SetMakerProtection{order.market, 500, Size(draw(0, 4'000)), static_cast<uint16_t>(draw(0, 3))};
    const int64_t mark = prices_[order.market];
    const int64_t gain = (order.side == Side::buy ? 1 : -1) * mark * draw(1, 200) / 10'000;
    if (order.trigger != TriggerType::none && draw(0, 1) == 0) {
      order = {order.client_order_id,
               order.market,
               order.side,
               {},
               order.size,
               TimeInForce::ioc,
               order.reduce_only,
               OrderType::market,
               500,
               TriggerType::trailing_stop,
               draw(0, 1) == 0 ? order.trigger_price : Price()};
      order.trailing_bps = 10 * draw(1, 10);
    } else if (draw(0, 2) == 0) {
      order.peg_offset = order.price.value - mark;
      order.price += Price(gain);
    }
    if (draw(0, 4) == 0)
      std::tie(order.take_profit_price, order.stop_loss_price) = std::pair(Price(mark + gain), Price(mark - gain));
    if (draw(0, 4) == 0) order.expiry_time_ms = result_.block.time_ms + draw(0, 5'000);
    return order;
  }

  std::mt19937_64 random_;
  std::vector<int64_t> prices_ = std::vector<int64_t>(market_count, 20'000);
  std::vector<uint64_t> next_ids_ = std::vector<uint64_t>(trader_count, 10);
};

TEST(AuditTest, TradingRulesAgreeWithExchangeOnRandomBlocks) {
  Findings findings;
  for (uint64_t seed = 0; seed < exchange::get_property_seed_count(40); ++seed) {
    RandomChain chain(seed);
    FillChecker checker(chain.get_genesis(), {trader_count, initial_balance, {}, make_account_id}, findings);
    for (int count = 0; count < 500; ++count) chain.check_next_block(checker);
    checker.finish(true);
  }
  ASSERT_THAT(findings.get_messages(), testing::IsEmpty());
  for (const auto& [name, count] : findings.get_counts()) EXPECT_GT(count, 100) << name;
}

TEST(AuditTest, TradingRulesAgreeWithExchangeOnProtectedPeggedAndLinkedOrders) {
  Findings findings;
  for (uint64_t seed = 0; seed < exchange::get_property_seed_count(10); ++seed) {
    RandomChain chain(seed);
    chain.has_extensions = true;
    FillChecker checker(chain.get_genesis(), {trader_count, initial_balance, {}, make_account_id}, findings);
    for (int count = 0; count < 500; ++count) chain.check_next_block(checker);
    // These exceed a block's budgets for expiries and bulk cancels.
    const uint64_t expiry_time_ms = chain.get_time_ms() + 20'000;
    chain.check_next_block(checker, 24'000, [&](uint32_t position) {
      PlaceOrder order{100'000 + position, 0, Side::buy, Price(100'000), Size(20), TimeInForce::post_only};
      order.peg_offset = -300 - static_cast<int32_t>(position % 50);
      order.expiry_time_ms = expiry_time_ms;
      if (position % 10 == 0) order.stop_loss_price = Price(1'000);
      return order;
    });
    if (seed % 2 == 0) chain.check_next_block(checker, 300, [](uint32_t) { return CancelAll{}; });
    for (int count = 0; count < 100; ++count) chain.check_next_block(checker);
    checker.finish(true);
  }
  EXPECT_THAT(findings.get_messages(), testing::IsEmpty());
  for (const char* name : {"triggers_fired", "extended_orders", "protection_trips"})
    EXPECT_GT(findings.get_count(name), 100) << name;
}

TEST(AuditTest, TradingRulesAgreeWithExchangeOnAtomicBundles) {
  Findings findings;
  for (uint64_t seed = 0; seed < exchange::get_property_seed_count(10); ++seed) {
    RandomChain chain(seed);
    chain.ladders_per_block = 8;
    FillChecker checker(chain.get_genesis(), {trader_count, initial_balance, {}, make_account_id}, findings);
    for (int count = 0; count < 300; ++count) chain.check_next_block(checker);
    checker.finish(true);
    EXPECT_THAT(chain.ladder_counts, testing::Each(testing::Gt(50)));
  }
  EXPECT_THAT(findings.get_messages(), testing::IsEmpty());
}

TEST(AuditTest, TradingRulesAgreeWithExchangeWhenCancelsAndTriggersExceedABlock) {
  const auto make_bid = [](uint32_t position) {
    return PlaceOrder{100'000 + position, 0, Side::buy, Price(1'000), Size(101)};
  };
  const auto make_stop = [](uint32_t position) {
    return PlaceOrder{200'000 + position, 0,   Side::sell,        Price(),      Size(6), TimeInForce::ioc, false,
                      OrderType::market,  500, TriggerType::stop, Price(18'500)};
  };
  Findings findings;
  for (uint64_t seed = 0; seed < 10; ++seed) {
    RandomChain chain(seed);
    FillChecker checker(chain.get_genesis(), {trader_count, initial_balance, {}, make_account_id}, findings);
    chain.check_next_block(checker, 12'000, make_bid);
    chain.check_next_block(checker, 12'000, make_stop);
    chain.check_next_block(checker, 300, [](uint32_t) { return CancelAll{}; });
    for (int count = 0; count < 30; ++count) chain.check_next_block(checker);
    chain.check_next_block(checker, 12'000, [&](uint32_t position) { return make_stop(100'000 + position); });
    chain.crash_prices();
    for (int count = 0; count < 30; ++count) chain.check_next_block(checker);
    checker.finish(true);
  }
  EXPECT_THAT(findings.get_messages(), testing::IsEmpty());
  EXPECT_GT(findings.get_count("triggers_fired"), 50'000);
}

TEST(AuditTest, CopyOfARegistrationIsNotAnotherClientsOrder) {
  for (const bool is_copy : {true, false}) {
    Findings findings;
    FillChecker checker({}, {1, initial_balance}, findings);
    PublishedResult result{};
    result.block.height.value = 1;
    result.certificate.header.order_count = 4;  // A registration has three slots.
    checker.check_block(result, {}, {},
                        {.presented = {{Hash{1}, 1}, {Hash{2}, 1}, {Hash{3}, 1}, {is_copy ? Hash{1} : Hash{4}, 1}}});

    result.block.height.value = 2;
    result.certificate.header.order_count = 0;
    AccountUpdate update{};
    update.previous_height = protocol::Height(1);
    update.events = {DepositEvent{Money(5)}};
    checker.check_block(result, {}, std::array{HeightRecords{.updates = {{0, update}}}});
    // With another client's order on the chain, the unexplained deposit may be that client's.
    EXPECT_EQ(findings.get_violation_count(), is_copy ? 1 : 0);
  }
}

// Checks a block with `registration_count` registrations, and then one with a deposit that no history requested.
std::vector<std::string> check_unrequested_deposit(const InitialAccounts& accounts, uint32_t registration_count,
                                                   bool is_update_missing = false) {
  Findings findings;
  FillChecker checker({}, accounts, findings);
  PublishedResult result{};
  result.block.height.value = 1;
  result.certificate.header.order_count = 3 * registration_count;
  checker.check_block(result, {}, {});

  result.certificate.header.order_count = 0;
  const auto check_deposit = [&](Height height, Height previous_height, std::vector<DepositRecord> requests) {
    result.block.height.value = height;
    AccountUpdate update{};
    update.previous_height = protocol::Height(previous_height);
    update.events = {DepositEvent{Money(5)}};
    update.balance = Money(initial_balance + 5);
    checker.check_block(result, {},
                        std::array{HeightRecords{.updates = {{0, update}}, .deposits = std::move(requests)}});
  };
  check_deposit(2, 1, {{2, 0, 5}});
  check_deposit(4, is_update_missing ? 3 : 2, {});
  checker.finish(true);
  return findings.get_messages();
}

TEST(AuditTest, RetriedRegistrationIsNotAnotherClientsOrder) {
  const InitialAccounts accounts{.trader_count = 1, .balance = initial_balance, .registration_retry_count = 2};
  EXPECT_THAT(check_unrequested_deposit(accounts, 3),
              testing::Contains(testing::HasSubstr("wrong result at height 4")));
  EXPECT_THAT(check_unrequested_deposit(accounts, 4),
              testing::ElementsAre(testing::HasSubstr("block 1 holds orders that are in none of the histories")));
}

TEST(AuditTest, ReportsEachKindOfMissingInput) {
  const InitialAccounts accounts{.trader_count = 1, .balance = initial_balance, .missing_order_cause = "no record"};
  EXPECT_THAT(check_unrequested_deposit(accounts, 2, /*is_update_missing=*/true),
              testing::ElementsAre(testing::HasSubstr(
                  "because no record, and block 1 holds orders that are in none of the histories, and no history holds "
                  "the update of trader 0 at height 3")));
}

TEST(AuditTest, PaymentByTheFundIsFound) {
  const auto check_event = [](const TradingEvent& event) {
    const UpdateRecord record{.update = {.events = {event}}};
    return find_fund_payment(std::array{&record}).value_or("");
  };
  EXPECT_EQ(check_event(FillEvent{.type = FillType::liquidation}), "");
  EXPECT_THAT(check_event(FillEvent{.type = FillType::liquidation, .fee = Money(-1)}), testing::HasSubstr("fund paid"));
  EXPECT_THAT(check_event(protocol::WriteOffEvent{Money(1)}), testing::HasSubstr("fund paid"));
}

}  // namespace
}  // namespace tuvalo::audit
