// Drives highly leveraged accounts through seeded price gaps, pauses, settlements, triggers, funding and withdrawals,
// and checks the promises of promise_checker_testing.hpp and guarantee_checker_testing.hpp after every step.
#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

#include "exchange/collusion_testing.hpp"
#include "exchange/exchange_testing.hpp"
#include "exchange/frozen_testing.hpp"
#include "exchange/guarantee_checker_testing.hpp"

namespace tuvalo::exchange::promises {
namespace {

using namespace protocol;

constexpr AccountIndex account_count = 8;
constexpr MarketId market_count = 3;

struct ScenarioOptions {
  bool has_transfers = false;  // Money leaves an account for another instead of the chain, and makers earn rebates.
  bool has_quotes = false;     // Post-only orders, stop-losses, and votes on margin rates and caps on open interest.
  ProtocolVersion version = latest_protocol_version;
};

class Scenario : private TestVenue {
 public:
  Scenario(uint64_t seed, const ScenarioOptions& options)
      : random_(seed),
        has_state_changes_(seed % 2 == 1),
        has_transfers_(options.has_transfers),
        has_quotes_(options.has_quotes) {
    exchange.set_version(options.version);
    std::vector<FeeTier> fee_tiers;
    if (has_transfers_) fee_tiers = {{Money(0), -100, 450}, {to_usd(50'000), -399, 400}};
    for (MarketId market = 0; market < market_count; ++market) {
      add_market({.name = fmt::format("M{}", market),
                  .insurance_budget = to_usd(seed % 4 < 2 ? 1'000'000 : 0),
                  .fee_tiers = fee_tiers},
                 10'000);
    }
    for (AccountIndex account = 0; account < account_count; ++account) {
      add_account(to_usd(10'000));
      if (account % 4 != 0) TUVALO_ASSERT(exchange.apply(account, SetMarginMode{0, MarginMode::isolated}));
    }
  }

  std::set<std::string> find_violations(int block_count) {
    checker_.emplace(Observation(exchange));
    run_step([&] { open_positions(); });
    for (int block = 0; block < block_count; ++block) run_block();
    violations_.insert(checker_->get_violations().begin(), checker_->get_violations().end());
    return violations_;
  }

 private:
  int64_t draw(int64_t low, int64_t high) { return low + static_cast<int64_t>(random_() % (high - low + 1)); }
  bool draw_chance(int percent) { return draw(0, 99) < percent; }

  void record_error(const auto& result) {
    if (!result) violations_.insert(result.error().message);
  }

  void run_step(const auto& call, StepKind kind = StepKind::action) {
    exchange.clear_events();
    const Observation before(exchange);
    call();
    checker_->check_step({kind, before, exchange.get_events(), Observation(exchange)});
  }

  void apply_action(AccountIndex account, const TradingAction& action) {
    TradingResult result;
    run_step([&] { result = exchange.apply(account, action); });
    if (!result && result.error() == TradingRefusal::post_only_would_cross)
      record_error(check_post_only_refusal(exchange, account, std::get<PlaceOrder>(action)));
  }

  // Account 0 starts with a cross position in every market, against several isolated ones in market 0.
  void open_positions() {
    TUVALO_ASSERT(exchange.deposit_to_insurance_fund(to_usd(draw(1, 20'000))));
    trade(7, 3, draw(1'000, 5'000), 10'000);
    for (AccountIndex account = 1; account < 4; ++account) trade(0, account, draw(5'000, 15'000), 10'000);
    for (MarketId market = 1; market < market_count; ++market)
      trade(0, 3 + market, market * draw(35'000, 48'000), 10'000, market);
  }

  void run_block() {
    if (draw_chance(30)) TUVALO_ASSERT(exchange.deposit_to_insurance_fund(to_usd(draw(1, 30'000))));
    if (draw_chance(70)) {
      MarketParameters parameters = exchange.get_market_parameters(0);
      parameters.insurance_budget = to_usd(draw(0, 10'000));
      record_error(exchange.update_market(0, parameters));
    }
    if (has_quotes_ && draw_chance(15)) change_parameters();
    if (has_quotes_) {
      for (int64_t count = draw(0, 12); count > 0; --count) place_quote();
    }
    const bool has_gap = height == 1 || draw_chance(30);
    const auto change_markets = [&] {
      for (MarketId market = 0; market < market_count; ++market) change_market(market, has_gap);
      exchange.update_marks();
    };
    run_step(change_markets, StepKind::prices);
    for (int64_t count = draw(-10, 30); count > 0; --count) run_action();
    run_step([&] { exchange.end_block(); }, StepKind::block_end);

    const Bytes bytes = encode(exchange);
    Result<Exchange> decoded = decode<Exchange>(bytes);
    record_error(decoded);
    if (decoded) exchange = std::move(*decoded);
    if (encode(exchange) != bytes) violations_.insert("a round trip changed the encoding");
    time_ms += draw_chance(8) ? funding_interval_ms : draw(50, 6'000);
    exchange.begin_block(++height, time_ms);
  }

  void change_parameters() {
    const auto market = static_cast<MarketId>(draw(0, market_count - 1));
    MarketParameters parameters = exchange.get_market_parameters(market);
    const uint16_t initial_bps = std::array<uint16_t, 4>{100, 500, 500, 2'000}[draw(0, 3)];
    parameters.tiers = {{Money(0), initial_bps, static_cast<uint16_t>(initial_bps / 2)}};
    parameters.max_open_interest = to_usd(draw_chance(40) ? draw(1, 100'000) : 0);
    record_error(exchange.update_market(market, parameters));
  }

  // A post-only order, or a stop-loss for about the whole position.
  void place_quote() {
    const auto account = static_cast<AccountIndex>(draw(0, account_count - 1));
    const auto market = static_cast<MarketId>(draw(0, market_count - 1));
    const int64_t size = get_position(account, market);
    PlaceOrder order = draw_order(account, market);
    order.time_in_force = TimeInForce::post_only;
    if (size != 0 && draw_chance(30)) {
      const int64_t mark = exchange.get_market_status(market).oracle_price.value;
      const int64_t distance = mark * draw(1, 50) / 1'000;
      order = make_stop(size > 0 ? -size - 1 : 1 - size, size > 0 ? mark - distance : mark + distance, market);
      order.reduce_only = draw_chance(70);
    }
    apply_action(account, order);
  }

  void change_market(MarketId market, bool has_gap) {
    const int64_t range_bps = has_gap && draw_chance(80) ? 2'000 + 2'000 * market : 100;
    const Price price(std::max<int64_t>(
        exchange.get_market_status(market).oracle_price.value * (10'000 + draw(-range_bps, range_bps)) / 10'000,
        1'000));
    if (has_state_changes_ && draw_chance(25)) {
      std::ignore = exchange.set_market_state(market, static_cast<MarketState>(std::max<int64_t>(draw(-5, 2), 0)));
    } else if (draw_chance(1)) {
      std::ignore = exchange.set_market_state(market, MarketState::settled, price);
    }
    if (draw_chance(20)) return;
    const Observation before(exchange);
    std::ignore = exchange.set_oracle_price(market, price);
    if (before.markets[market].status.state == MarketState::paused && Observation(exchange).accounts != before.accounts)
      violations_.insert("a price in a pause changed an account");
  }

  // A size that uses about all of the account's margin, or reverses its position, or is small.
  PlaceOrder draw_order(AccountIndex account, MarketId market) {
    const int64_t mark = exchange.get_market_status(market).oracle_price.value;
    const AccountView view = exchange.get_account_summary(account);
    const int64_t max_lots = 20 * std::max<int64_t>((view.cross_equity - view.initial_margin).value, 0) / (100 * mark);
    int64_t size = draw_chance(75) ? draw(-max_lots, max_lots) : draw(-200, 200);
    if (draw_chance(50)) size = max_lots * (draw_chance(50) ? 9 : -9) / 10;
    if (draw_chance(20)) size = size / 100 - get_position(account, market);
    const int64_t range = mark / (draw_chance(25) ? 10 : 500);
    return make_order(size, mark + draw(-range, range), market);
  }

  void run_action() {
    const auto account = static_cast<AccountIndex>(draw(0, account_count - 1));
    const auto market = static_cast<MarketId>(draw(0, market_count - 1));
    const AccountView view = exchange.get_account_summary(account);
    const Money amount(view.withdrawable.value / draw(1, 2));
    const int64_t kind = draw(0, 99);
    if (view.equity < to_usd(1'000) && kind < 50)
      return run_step([&] { std::ignore = exchange.deposit(account, to_usd(10'000)); });
    if (kind < 8 && has_transfers_) {
      const auto recipient = static_cast<AccountIndex>((account + draw(1, account_count - 1)) % account_count);
      return run_step([&] { std::ignore = exchange.transfer(account, recipient, amount); });
    }
    if (kind < 8) return run_step([&] { std::ignore = exchange.withdraw(account, amount); });
    if (kind < 14)
      return apply_action(account, TransferIsolatedMargin{market, draw_chance(50) ? amount : -to_usd(draw(1, 20'000))});
    if (kind < 26) return apply_action(account, SetMarginMode{market, static_cast<MarginMode>(draw(0, 1))});
    if (kind < 36) return apply_action(account, CancelAll{});
    PlaceOrder order = draw_order(account, market);
    order.reduce_only = draw_chance(15);
    if (kind < 50) {
      order.trigger = static_cast<TriggerType>(draw(1, 2));
      order.type = OrderType::market;
      order.trigger_price = std::exchange(order.price, Price(0));
    }
    apply_action(account, order);
    if (kind < 60) return;
    order.side = get_opposite(order.side);
    const int64_t counterparty_count = draw(1, 4);
    order.size.value /= counterparty_count;
    for (int64_t count = 0; count < counterparty_count; ++count)
      apply_action(static_cast<AccountIndex>(draw(0, account_count - 1)), order);
  }

  std::mt19937_64 random_;
  bool has_state_changes_;
  bool has_transfers_;
  bool has_quotes_;
  std::optional<PromiseChecker> checker_;
  std::set<std::string> violations_;
};

// Returns each broken promise with its first seed. Most scenarios end after the gap of their first block.
std::map<std::string, uint64_t> search_scenarios(uint64_t long_scenario_count, const ScenarioOptions& options = {}) {
  constexpr uint64_t long_scenario_interval = 41;
  constexpr int long_block_count = 40;
  std::map<std::string, uint64_t> violations;
  for (uint64_t seed = 0; seed < long_scenario_count * long_scenario_interval; ++seed) {
    const int block_count = seed % long_scenario_interval == 0 ? long_block_count : 1;
    for (const std::string& violation : Scenario(seed, options).find_violations(block_count))
      violations.emplace(violation, seed);
  }
  return violations;
}

TEST(Promises, HoldThroughGapsPausesAndSettlements) {
  EXPECT_THAT(search_scenarios(get_property_seed_count(100)), testing::IsEmpty());
}

TEST(Promises, HoldWithTransfersAndRebates) {
  EXPECT_THAT(search_scenarios(get_property_seed_count(50), {.has_transfers = true}), testing::IsEmpty());
}

TEST(Promises, HoldWithQuotesCapsAndMarginVotes) {
  EXPECT_THAT(search_scenarios(get_property_seed_count(100), {.has_quotes = true}), testing::IsEmpty());
}

TEST(Promises, SearchFindsTheViolatedGuaranteesOfVersion4) {
  const auto violations = search_scenarios(100, {.has_quotes = true, .version = 4});
  for (const char* violation :
       {"a group was deleveraged at a worse price than any mark", "a liquidation continued although its group was safe",
        "a group was liquidated before its due stop fired",
        "a close that would have left maintenance margin was refused", "an order that could not fill ended a quote",
        "an order that could not fill refused a post-only order", "a position opened in a delisted market",
        "a hedge lost its equity after one leg was deleveraged", "the cross balance paid a loss that was not its own",
        "a move closed a group that is solvent at the new prices"})
    EXPECT_THAT(violations, testing::Contains(testing::Key(violation)));
}

TEST(Promises, NoCoalitionGainsFromTheFund) {
  EXPECT_THAT(search_collusions<Exchange>(get_property_seed_count(2'000)), testing::IsEmpty());
}

TEST(Promises, SearchFindsX45AndX49InVersion3) {
  const auto violations = search_collusions<FrozenExchange<3>>(50);
  EXPECT_THAT(violations,
              testing::Contains(testing::Key("a coalition gained after the fund paid for a resting order")));
  EXPECT_THAT(violations, testing::Contains(testing::Key("a coalition gained after the fund paid for a deleveraging")));
}

}  // namespace
}  // namespace tuvalo::exchange::promises
