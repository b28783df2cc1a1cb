// Runs the engine and the naive model side by side on seeded random steps. After every step they must agree on the
// result, the events and every account, positions must sum to zero, and money must be conserved to the micro-USD.
#include <gtest/gtest.h>

#include <cstdlib>
#include <random>

#include "exchange/model_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;
using model::Bug;
using model::Refusal;

constexpr uint32_t account_count = 7;
constexpr MarketId market_count = 3;
constexpr int steps_per_seed = 1'200;

// The random steps of one seed. Seeds differ in the magnitudes of prices and sizes, up to the engine's limits.
class StepSource {
 public:
  explicit StepSource(uint64_t seed)
      : random_(seed),
        base_price_(pick<int64_t>({12, 100, 100, 1'000, 1'000'003})),
        size_unit_(pick<int64_t>({1, 1, 1, 977, int64_t{1} << 34})),
        tick_lot_value_(pick<int64_t>({1, 7, 1'000})) {
    size_unit_ = std::min(size_unit_, (int64_t{1} << 50) / (base_price_ * tick_lot_value_));
  }

  int64_t draw(int64_t low, int64_t high) {
    return low + static_cast<int64_t>(random_() % static_cast<uint64_t>(high - low + 1));
  }
  bool draw_chance(int percent) { return draw(0, 99) < percent; }
  template <class T>
  T pick(std::initializer_list<T> values) {
    return values.begin()[draw(0, std::ssize(values) - 1)];
  }

  // Usually `value`, and sometimes a number at or past a limit.
  int64_t perturb(int64_t value) {
    if (!draw_chance(2)) return value;
    return pick<int64_t>({0, -1, 1, INT64_MAX, INT64_MIN, int64_t{1} << draw(30, 62), (int64_t{1} << 40) + 1,
                          (int64_t{1} << 46) / tick_lot_value_});
  }

  Money draw_money(int64_t lots) { return Money(draw(1, lots * size_unit_ * base_price_ * tick_lot_value_)); }
  AccountIndex draw_account() { return static_cast<AccountIndex>(draw(0, account_count - 1)); }

  MarketParameters draw_market(MarketId market) {
    const auto maintenance_bps = pick<uint16_t>({125, 500, 500, 1'000});
    MarketParameters parameters{fmt::format("M{}", market), {1, 0}, {tick_lot_value_, 6}, tick_lot_value_};
    parameters.tiers = {{Money(0), static_cast<uint16_t>(maintenance_bps + pick({40, 500})), maintenance_bps}};
    if (draw_chance(60)) parameters.tiers.push_back({draw_money(25), 6'000, pick<uint16_t>({1'000, 2'000, 5'000})});
    parameters.min_notional = draw_chance(30) ? draw_money(2) : Money(0);
    parameters.maker_fee_ppm = pick<uint32_t>({0, 150});
    parameters.taker_fee_ppm = pick<uint32_t>({150, 450, 10'000});
    parameters.price_band_bps = pick<uint32_t>({500, 1'000, 10'000});
    parameters.impact_notional = draw_money(3);
    parameters.max_funding_rate_ppm = pick<uint32_t>({0, 500, 40'000, 40'000});
    parameters.liquidation_slice_notional = draw_money(10);
    parameters.insurance_budget = draw_money(pick({1, 10}));
    return parameters;
  }

  int64_t draw_mark(int64_t mark) {
    if (mark > 8 * base_price_ || mark < base_price_ / 8) return base_price_;
    if (draw_chance(6)) return draw_chance(70) ? mark * draw(2, 6) : 1 + mark / 4;
    const int64_t range = 1 + mark * pick({0, 1, 1, 3, 3, 8, 30}) / 100;
    return draw_chance(10) ? perturb(mark) : std::max<int64_t>(mark + draw(-range, range), 1);
  }

  TradingAction draw_action(const Exchange& exchange, AccountIndex account) {
    const auto market = static_cast<MarketId>(draw(0, market_count - 1));
    const auto scope = draw_chance(50) ? std::optional(market) : std::nullopt;
    const auto orders = exchange.get_account_view(account).open_orders;
    PlaceOrder target = draw_order(exchange, market);
    const int64_t kind = draw(0, 99);
    if (kind < 66) return target;
    if (!orders.empty() && draw_chance(85)) target = orders[draw(0, std::ssize(orders) - 1)].order;
    if (kind < 74)
      return CancelOrder{target.client_order_id + pick({0, 0, 0, 3}), draw_chance(95) ? target.market : market};
    if (kind < 85) {
      const PlaceOrder other = draw_order(exchange, target.market);
      return ModifyOrder{target.client_order_id, target.market, draw_chance(60) ? target.price : other.price,
                         draw_chance(20) ? target.size : other.size};
    }
    if (kind < 87) return CancelAll{scope, pick({CancelScope::all, CancelScope::resting, CancelScope::triggers})};
    if (kind < 89) return SetDeadManSwitch{scope, pick<uint32_t>({0, 99, 100, 5'000})};
    if (kind < 92)
      return SetLeverage{draw_chance(90) ? market : market_count, pick<uint16_t>({0, 1, 3, 6, 10, 18, 65'535})};
    if (kind < 96) return SetMarginMode{market, pick({MarginMode::cross, MarginMode::isolated})};
    return TransferIsolatedMargin{market, Money(perturb(draw_money(1).value / pick({-20, -2, 5})))};
  }

 private:
  PlaceOrder draw_order(const Exchange& exchange, MarketId market) {
    const int64_t mark = exchange.get_market_status(market).oracle_price.value;
    const auto draw_price = [&] {
      return Price(perturb(mark + (1 + mark / 100) * draw(-1, 1) * pick({1, 1, 1, 2, 4, 11})));
    };
    PlaceOrder order{draw_chance(3) ? static_cast<uint64_t>(draw(0, 9)) - 5 : ++last_id_, market,
                     pick({Side::buy, Side::sell}), draw_price(),
                     Size(perturb(draw(1, size_unit_ * pick({3, 10, 30}))))};
    order.time_in_force = pick({TimeInForce::gtc, TimeInForce::gtc, TimeInForce::gtc, TimeInForce::post_only,
                                TimeInForce::ioc, TimeInForce::fok});
    order.reduce_only = draw_chance(15);
    if (draw_chance(10)) {
      order.type = OrderType::market;
      order.price = Price(perturb(0));
      order.max_slippage_bps = pick<uint16_t>({0, 200, 65'535});
    }
    if (draw_chance(10)) order.trigger = pick({TriggerType::stop, TriggerType::take_profit});
    order.trigger_price = order.trigger == TriggerType::none ? Price(perturb(0)) : draw_price();
    return order;
  }

  std::mt19937_64 random_;
  int64_t base_price_;
  int64_t size_unit_;
  int64_t tick_lot_value_;
  uint64_t last_id_ = 10;
};

class Comparison {
 public:
  Comparison(uint64_t seed, Bug bug) : source_(seed), model_(add_markets(), account_count, bug) {
    for (AccountIndex account = 0; account < account_count; ++account) engine_.add_account();
  }

  // Returns the first disagreement or broken invariant.
  Result<> run(std::set<std::string>& coverage) {
    for (int step = 0; step < steps_per_seed; ++step) {
      const Result<> result = run_step(step, coverage);
      if (!result) return make_error("step {}: {}", step, result.error().message);
    }
    return {};
  }

 private:
  std::vector<MarketParameters> add_markets() {
    std::vector<MarketParameters> markets;
    for (MarketId market = 0; market < market_count; ++market)
      EXPECT_TRUE(engine_.add_market(markets.emplace_back(source_.draw_market(market))));
    return markets;
  }

  Result<> run_step(int step, std::set<std::string>& coverage) {
    const int64_t kind = step < 12 ? 0 : source_.draw(0, 99);
    if (kind < 12) {
      TUVALO_TRY(kind < 7 && step >= 12 ? advance_block(coverage) : transfer_money(coverage));
    } else if (kind < 20 || step < 12 + market_count) {
      const auto market = static_cast<MarketId>(step % market_count);
      const int64_t price = source_.draw_mark(engine_.get_market_status(market).oracle_price.value);
      TUVALO_TRY(compare_results(engine_.set_oracle_price(market, Price(price)), model_.set_oracle_price(market, price),
                                 coverage));
    } else if (kind == 20 && source_.draw_chance(30)) {
      const MarketParameters parameters = source_.draw_market(0);
      TUVALO_TRY(engine_.update_market(0, parameters));
      model_.update_market(0, parameters);
    } else {
      const AccountIndex account = source_.draw_account();
      const TradingAction action = source_.draw_action(engine_, account);
      const AccountIndex sender = source_.draw(0, 499) == 0 ? account_count : account;
      const auto hash = engine_.compute_state_hash();
      engine_.prefetch({{{sender, &action}}});
      const TradingResult result = engine_.apply(sender, action);
      TUVALO_TRY(compare_results(result, model_.apply(sender, action), coverage));
      if (!result && !std::holds_alternative<CancelOrder>(action) && hash != engine_.compute_state_hash())
        return make_error("a refusal changed the state");
    }
    TUVALO_TRY(compare_events(coverage));
    return compare_accounts();
  }

  Result<> transfer_money(std::set<std::string>& coverage) {
    const AccountIndex account = source_.draw_account();
    const Money amount(source_.draw_chance(10) ? source_.perturb(1) : source_.draw_money(account == 0 ? 200 : 4).value);
    if (source_.draw_chance(10))
      return compare_results(engine_.deposit_to_insurance_fund(amount), model_.deposit({}, amount.value), coverage);
    if (source_.draw_chance(60))
      return compare_results(engine_.deposit(account, amount), model_.deposit(account, amount.value), coverage);
    const Money limit = engine_.get_account_summary(account).withdrawable;
    const Money withdrawal = source_.draw_chance(50) && limit.value < INT64_MAX ? limit + source_.draw(0, 1) : amount;
    return compare_results(engine_.withdraw(account, withdrawal), model_.withdraw(account, withdrawal.value), coverage);
  }

  Result<> advance_block(std::set<std::string>& coverage) {
    engine_.end_block();
    model_.end_block();
    TUVALO_TRY(compare_events(coverage));
    // Continuing from a snapshot must change nothing.
    const Bytes bytes = encode(engine_);
    Exchange decoded = TUVALO_TRY(decode<Exchange>(bytes));
    if (encode(decoded) != bytes) return make_error("a round trip changed the encoding");
    if (source_.draw_chance(10)) engine_ = std::move(decoded);

    height_ += source_.pick({1, 1, 1, 1, 13, 40});
    time_ms_ += source_.draw_chance(5) ? 3'600'000 - time_ms_ % 3'600'000 : source_.pick({0, 50, 50, 50, 900, 5'000});
    engine_.begin_block(height_, time_ms_);
    model_.begin_block(height_, time_ms_);
    event_count_ = 0;
    for (MarketId market = 0; market < market_count; ++market) {
      const Price price = engine_.get_market_status(market).oracle_price;
      if (source_.draw_chance(70))
        TUVALO_TRY(compare_results(engine_.set_oracle_price(market, price),
                                   model_.set_oracle_price(market, price.value), coverage));
    }
    return {};
  }

  static Result<> compare_results(const TradingResult& actual, const Refusal& expected,
                                  std::set<std::string>& coverage) {
    const std::string_view actual_name = actual ? "success" : get_name(actual.error());
    const std::string_view expected_name = expected ? get_name(*expected) : "success";
    coverage.emplace(actual_name);
    if (actual_name != expected_name) return make_error("the result is {}, expected {}", actual_name, expected_name);
    return {};
  }

  Result<> compare_events(std::set<std::string>& coverage) {
    const auto actual = engine_.get_events().subspan(std::exchange(event_count_, engine_.get_events().size()));
    const std::vector<AccountEvent> expected = std::exchange(model_.events, {});
    const auto [left, right] = std::ranges::mismatch(actual, expected);
    if (left != actual.end() || right != expected.end()) {
      const auto describe = [](auto event, auto end) {
        return event == end ? "none" : to_hex(encode(event->account, event->event));
      };
      return make_error("event {} is {}, expected {}", left - actual.begin(), describe(left, actual.end()),
                        describe(right, expected.end()));
    }
    for (const auto& [account, event] : actual) {
      settled_[account] += get_cash_change(event).value_or(Money(0)).value;
      coverage.insert(fmt::format("event {}", event.index()));
      if (const auto* fill = std::get_if<FillEvent>(&event))
        coverage.insert(fmt::format("fill {}", get_name(fill->type)));
      if (const auto* cancel = std::get_if<OrderCancelledEvent>(&event))
        coverage.insert(fmt::format("cancel {}", get_name(cancel->reason)));
    }
    return {};
  }

  Result<> compare_accounts() const {
    std::array<int64_t, market_count> net_sizes{};
    for (AccountIndex account = 0; account < account_count; ++account) {
      AccountView view = engine_.get_account_view(account);
      for (const PositionView& position : std::exchange(view.positions, {})) {
        net_sizes[position.market] += position.size.value;
        const model::Holding& holding = model_.get_holding(account, position.market);
        if (holding.size != position.size.value || model::to_money(holding.margin) != position.isolated_margin)
          return make_error("a position of account {} differs", account);
      }
      if (view != model_.get_view(account)) return make_error("the view of account {} differs", account);
      if (view.balance != model::to_money(settled_[account]))
        return make_error("the events of account {} do not sum to its balance", account);
    }
    if (net_sizes != decltype(net_sizes){}) return make_error("positions do not sum to zero");
    const Totals totals = engine_.compute_totals();
    if (totals.equity + totals.insurance_fund + totals.fees - totals.bad_debt != totals.net_deposits)
      return make_error("money is not conserved");
    if (model_.get_fees() != totals.fees || model_.get_bad_debt() != totals.bad_debt)
      return make_error("the fees or the bad debt differ");
    return {};
  }

  StepSource source_;
  Exchange engine_;
  model::Model model_;
  std::array<model::Integer, account_count> settled_;
  size_t event_count_ = 0;
  uint64_t height_ = 0;
  uint64_t time_ms_ = 0;
};

// TUVALO_PROPERTY_SEEDS asks for a longer search.
uint64_t get_seed_count() {
  const char* text = std::getenv("TUVALO_PROPERTY_SEEDS");
  return text == nullptr ? 60 : std::stoull(text);
}

TEST(Property, EngineAgreesWithModel) {
  std::set<std::string> coverage;
  for (uint64_t seed = 0; seed < get_seed_count(); ++seed) {
    const Result<> result = Comparison(seed, Bug::none).run(coverage);
    ASSERT_TRUE(result) << "seed " << seed << ", " << result.error().message;
  }
  // The limits on counts and work are beyond these small states and have tests of their own.
  coverage.insert({"too_many_orders", "cancel match_limit"});
  const auto expect_all = [&]<class Enum>(std::string_view prefix, Enum last) {
    for (int value = 0; value <= static_cast<int>(last); ++value) {
      const std::string name = fmt::format("{}{}", prefix, get_name(static_cast<Enum>(value)));
      EXPECT_TRUE(coverage.contains(name)) << name << " never occurred";
    }
  };
  expect_all("", get_last_value(TradingRefusal{}));
  expect_all("cancel ", get_last_value(CancelReason{}));
  expect_all("fill ", get_last_value(FillType{}));
  for (size_t index = 0; index < std::variant_size_v<TradingEvent>; ++index)
    EXPECT_TRUE(coverage.contains(fmt::format("event {}", index))) << index;
}

class PlantedBug : public testing::TestWithParam<int> {};

TEST_P(PlantedBug, IsCaught) {
  std::set<std::string> coverage;
  uint64_t seed = 0;
  while (seed < 60 && Comparison(seed, static_cast<Bug>(GetParam())).run(coverage)) ++seed;
  EXPECT_LT(seed, 60);
}

INSTANTIATE_TEST_SUITE_P(Property, PlantedBug, testing::Range(1, static_cast<int>(get_last_value(Bug{})) + 1),
                         [](const auto& test) { return std::string(get_name(static_cast<Bug>(test.param))); });

}  // namespace
}  // namespace tuvalo::exchange
