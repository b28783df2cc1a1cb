// Runs the engine and the reference model side by side on seeded random steps. After every step they must agree on the
// result, the events and every account, positions must sum to zero, and money must be conserved to the micro-USD.
#include <gtest/gtest.h>

#include "crypto/hash.hpp"
#include "exchange/exchange_testing.hpp"
#include "exchange/step_source_testing.hpp"
#include "protocol/heartbeat.hpp"
#include "reference/model.hpp"

namespace tuvalo::exchange {
namespace {

using namespace random_steps;
using reference::Bug;
using reference::Refusal;

constexpr int steps_per_seed = 1'200;

class Comparison {
 public:
  // The blocks that begin before `upgrade_step` have protocol version 4.
  Comparison(uint64_t seed, Bug bug, bool has_extensions, int upgrade_step = 0)
      : source_(seed),
        model_(add_markets(), account_count, bug),
        has_tight_limits_(seed % 2 == 1),
        has_extensions_(has_extensions),
        upgrade_step_(upgrade_step) {
    for (AccountIndex account = 0; account < account_count; ++account) engine_.add_account();
    set_version(0);
    engine_.begin_block(height_, time_ms_);
    model_.begin_block(height_, time_ms_);
  }

  // Returns the first disagreement or broken invariant.
  Result<> run(std::set<std::string>& coverage) {
    for (int step = 0; step < steps_per_seed; ++step) {
      const Result<> result = run_step(step, coverage);
      if (!result) return make_error("step {}: {}", step, result.error().message);
    }
    return {};
  }

  // Of every event, view and encoded state of the run.
  crypto::Hash finish_trace() { return trace_.finish(); }

 private:
  std::vector<MarketParameters> add_markets() {
    std::vector<MarketParameters> markets;
    for (MarketId market = 0; market < market_count; ++market)
      EXPECT_TRUE(engine_.add_market(markets.emplace_back(draw_market(market))));
    return markets;
  }

  MarketParameters draw_market(MarketId market) {
    MarketParameters parameters = source_.draw_market(market);
    source_.add_fee_tiers(parameters);
    return parameters;
  }

  void set_version(int step) {
    version_ = step < upgrade_step_ ? 4 : latest_protocol_version;
    engine_.set_version(version_);
    model_.set_version(version_);
  }

  void update_marks() {
    engine_.update_marks();
    model_.update_marks();
    are_marks_updated_ = true;
  }

  Result<> run_step(int step, std::set<std::string>& coverage) {
    const int64_t kind = step < 12 ? 0 : source_.draw(0, 99);
    if (kind < 12) {
      TUVALO_TRY(kind < 7 && step >= 12 ? advance_block(step, coverage) : transfer_money(coverage));
    } else if (kind < 20 || step < 12 + market_count) {
      const auto market = static_cast<MarketId>(step % market_count);
      const int64_t price = source_.draw_mark(engine_.get_market_status(market).oracle_price.value);
      TUVALO_TRY(compare_results(engine_.set_oracle_price(market, Price(price)), model_.set_oracle_price(market, price),
                                 coverage));
      are_marks_updated_ = false;
      // Otherwise the mark lags until it moves together with a later one.
      if (source_.draw_chance(70)) update_marks();
    } else if (kind == 20 && source_.draw_chance(30)) {
      const MarketParameters parameters = draw_market(0);
      TUVALO_TRY(engine_.update_market(0, parameters));
      model_.update_market(0, parameters);
      are_marks_updated_ = false;
    } else if (kind == 21) {
      are_marks_updated_ = false;
      TUVALO_TRY(change_market_state(step));
    } else {
      const AccountIndex account = source_.draw_account();
      const TradingAction action = draw_action(account);
      const AccountIndex sender = source_.draw(0, 499) == 0 ? account_count : account;
      const auto hash = engine_.compute_state_hash();
      engine_.prefetch({{{sender, &action}}});
      const auto* cancel = std::get_if<CancelOrder>(&action);
      const bool is_resting_cancel = cancel != nullptr && engine_.is_resting(sender, *cancel);
      const TradingResult result = engine_.apply(sender, action);
      // Execution moves such a cancel to the front of its block, and rebuilds its event from the size alone.
      if (is_resting_cancel && engine_.get_events().size() != event_count_ + 1)
        return make_error("the cancel of a resting order has no single event");
      TUVALO_TRY(compare_results(result, model_.apply(sender, action), coverage));
      if (!result && cancel == nullptr && hash != engine_.compute_state_hash())
        return make_error("a refusal changed the state");
    }
    TUVALO_TRY(compare_events(coverage));
    return compare_accounts();
  }

  // Turns some actions into whole-position triggers and amendments.
  TradingAction draw_action(AccountIndex account) {
    TradingAction action = source_.draw_action(engine_, account);
    if (auto* order = std::get_if<PlaceOrder>(&action);
        order && order->trigger != TriggerType::none && source_.draw_chance(20)) {
      order->size = Size(0);
      order->reduce_only = true;
    }
    if (has_extensions_) action = source_.extend_action(action, engine_, time_ms_);
    if (auto* order = std::get_if<PlaceOrder>(&action); order && version_ > 4 && order->client_order_id % 3 == 0)
      order->max_slippage_bps = 0;
    const auto* modify = std::get_if<ModifyOrder>(&action);
    if (modify == nullptr || source_.draw_chance(40)) return action;
    return AmendOrder{modify->client_order_id, modify->market, source_.pick<std::optional<Price>>({{}, modify->price}),
                      source_.pick<std::optional<Size>>({{}, Size(1), modify->size, modify->size})};
  }

  Result<> change_market_state(int step) {
    const auto market = static_cast<MarketId>(source_.draw(1, market_count - 1));
    auto state = source_.pick(
        {MarketState::trading, MarketState::trading, MarketState::trading, MarketState::paused, MarketState::delisted});
    if (step > steps_per_seed * 3 / 4 && source_.draw_chance(50)) state = MarketState::settled;
    const bool has_price = source_.draw_chance(state == MarketState::settled ? 80 : 5);
    const int64_t price = has_price ? source_.draw_mark(engine_.get_market_status(market).oracle_price.value) : 0;
    if (engine_.set_market_state(market, state, Price(price)).has_value() ==
        model_.set_market_state(market, state, price))
      return {};
    return make_error("the results of setting market {} to {} at {} differ", market, get_name(state), price);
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
    if (source_.draw_chance(50))
      return compare_results(engine_.withdraw(account, withdrawal), model_.withdraw(account, withdrawal.value),
                             coverage);
    std::optional<AccountIndex> recipient = source_.draw_account();
    if (recipient == account) recipient.reset();
    const Money fee(withdrawal.value > 0 ? withdrawal.value / source_.pick({1, 7, INT32_MAX, INT32_MAX}) : 0);
    return compare_results(engine_.transfer(account, recipient, withdrawal, fee),
                           model_.transfer(account, recipient, withdrawal.value, fee.value), coverage);
  }

  Result<> advance_block(int step, std::set<std::string>& coverage) {
    engine_.end_block();
    model_.end_block();
    TUVALO_TRY(compare_events(coverage));
    are_marks_updated_ = true;
    TUVALO_TRY(compare_accounts());
    are_marks_updated_ = false;
    // Continuing from a snapshot must change nothing.
    const Bytes bytes = encode(engine_);
    trace_.update(bytes);
    Exchange decoded = TUVALO_TRY(decode<Exchange>(bytes));
    if (encode(decoded) != bytes) return make_error("a round trip changed the encoding");
    if (source_.draw_chance(10)) engine_ = std::move(decoded);

    height_ += source_.pick({1, 1, 1, 1, 13, 40});
    time_ms_ += source_.draw_chance(5) ? 3'600'000 - time_ms_ % 3'600'000 : source_.pick({0, 50, 50, 50, 900, 5'000});
    if (source_.draw_chance(2)) time_ms_ += source_.draw(1, 15) * volume_day_ms;
    CascadeLimits limits;
    if (has_tight_limits_) limits = {source_.draw(1, 9), source_.draw(1, 9), source_.draw(8, 40), source_.draw(1, 5)};
    set_version(step);
    engine_.begin_block(height_, time_ms_, limits);
    model_.begin_block(height_, time_ms_,
                       {limits.discovery_work, limits.review_work, limits.liquidation_work, limits.liquidation_steps});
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

  // The taker's fill follows the maker's.
  static Result<> check_trade_fees(std::span<const AccountEvent> events, std::set<std::string>& coverage) {
    const std::vector<FillEvent> fills = select_events<FillEvent>(events);
    for (size_t index = 0; index < fills.size(); ++index) {
      if (fills[index].fee >= Money(0)) continue;
      coverage.insert("rebate");
      const bool is_covered = fills[index].type == FillType::maker && index + 1 < fills.size() &&
                              fills[index].fee + fills[index + 1].fee > Money(0);
      if (!is_covered) return make_error("the rebate of fill {} is not below its taker's fee", index);
    }
    return {};
  }

  Result<> compare_events(std::set<std::string>& coverage) {
    const auto actual = engine_.get_events().subspan(std::exchange(event_count_, engine_.get_events().size()));
    const std::vector<reference::AccountEvent> expected = std::exchange(model_.events, {});
    const auto [left, right] = std::ranges::mismatch(actual, expected, [](const auto& first, const auto& second) {
      return first.account == second.account && first.event == second.event;
    });
    if (left != actual.end() || right != expected.end()) {
      const auto describe = [](auto event, auto end) {
        return event == end ? "none" : to_hex(encode(event->account, event->event));
      };
      return make_error("event {} is {}, expected {}", left - actual.begin(), describe(left, actual.end()),
                        describe(right, expected.end()));
    }
    TUVALO_TRY(check_trade_fees(actual, coverage));
    for (const auto& [account, event] : actual) {
      trace_.update(encode(account, event));
      if (const auto id = protocol::find_client_order_id(event)) unchanged_orders_[account].erase(*id);
      settled_[account] += get_cash_change(event).value_or(Money(0)).value;
      coverage.insert(fmt::format("event {}", event.index()));
      if (const auto* fill = std::get_if<FillEvent>(&event))
        coverage.insert(fmt::format("fill {}", get_name(fill->type)));
      if (const auto* cancel = std::get_if<OrderCancelledEvent>(&event))
        coverage.insert(fmt::format("cancel {}", get_name(cancel->reason)));
    }
    return {};
  }

  // The pages of a heartbeat rely on this.
  Result<> check_unchanged_orders(AccountIndex account, const std::vector<OpenOrderView>& open_orders) {
    std::vector<ClientOrderId> ids;
    std::map<ClientOrderId, OpenOrderView> orders;
    for (const OpenOrderView& view : open_orders) orders[ids.emplace_back(view.order.client_order_id)] = view;
    if (engine_.find_open_orders(account, ids) != open_orders)
      return make_error("the orders of account {} differ by their ids", account);
    const std::vector<ClientOrderId> deferred_ids = engine_.list_deferred_cancels(account, 0);
    for (const auto& [id, view] : std::exchange(unchanged_orders_[account], orders)) {
      const bool is_open = orders.contains(id);
      if (is_open ? orders[id] != view
                  : std::ranges::count(deferred_ids, id) != 1 || !engine_.find_open_orders(account, {&id, 1}).empty())
        return make_error("order {} of account {} changed without an event", id, account);
    }
    return {};
  }

  Result<> compare_accounts() {
    std::array<int64_t, market_count> net_sizes{};
    std::optional<reference::Model> model_at_reports;
    for (AccountIndex account = 0; account < account_count; ++account) {
      AccountView view = engine_.get_account_view(account);
      if (are_marks_updated_) trace_.update(encode(view));
      TUVALO_TRY(check_unchanged_orders(account, view.open_orders));
      bool has_model_marks = true;
      for (const PositionView& position : std::exchange(view.positions, {})) {
        has_model_marks &= position.mark_price.value == model_.get_mark(position.market);
        net_sizes[position.market] += position.size.value;
        const reference::Holding& holding = model_.get_holding(account, position.market);
        if (holding.size != position.size.value || reference::to_money(holding.margin) != position.isolated_margin)
          return make_error("a position of account {} differs", account);
      }
      // While a mark lags, a view uses the report, but the withdrawable amount still follows the mark.
      AccountView expected = model_.get_view(account);
      if (!has_model_marks) {
        if (!model_at_reports) model_at_reports.emplace(model_.copy_at_reports());
        // A chain serves no read between a report or a vote and the next update of the marks.
        AccountView reported = are_marks_updated_ ? model_at_reports->get_view(account) : view;
        reported.withdrawable = expected.withdrawable;
        reported.open_orders = expected.open_orders;
        expected = reported;
      }
      if (view != expected) return make_error("the view of account {} differs", account);
      if (model_.has_negative_equity(account)) return make_error("a group of account {} has negative equity", account);
      if (view.balance != reference::to_money(settled_[account]))
        return make_error("the events of account {} do not sum to its balance", account);
    }
    if (net_sizes != decltype(net_sizes){}) return make_error("positions do not sum to zero");
    const Totals totals = engine_.compute_totals();
    if (totals.equity + totals.insurance_fund + totals.fees - totals.bad_debt != totals.net_deposits)
      return make_error("money is not conserved");
    if (totals.bad_debt != 0) return make_error("there is bad debt");
    if (model_.get_fees() != totals.fees || model_.get_fund() != engine_.get_insurance_fund().value)
      return make_error("the fees or the fund differ");
    return {};
  }

  crypto::Hasher trace_;
  StepSource source_;
  Exchange engine_;
  reference::Model model_;
  bool has_tight_limits_;  // Moves and liquidations then take many blocks.
  bool has_extensions_;    // Maker protection, and pegged, expiring, attached and trailing orders.
  int upgrade_step_;
  ProtocolVersion version_ = latest_protocol_version;
  bool are_marks_updated_ = false;
  std::array<reference::Integer, account_count> settled_;
  std::array<std::map<ClientOrderId, OpenOrderView>, account_count> unchanged_orders_;  // No event has named them.
  size_t event_count_ = 0;
  uint64_t height_ = 0;
  uint64_t time_ms_ = 0;
};

TEST(Property, EngineAgreesWithModel) {
  std::set<std::string> coverage;
  for (uint64_t seed = 0; seed < get_property_seed_count(150); ++seed) {
    for (const bool has_extensions : {false, true}) {
      const Result<> result = Comparison(seed, Bug::none, has_extensions).run(coverage);
      ASSERT_TRUE(result) << "seed " << seed << ", has_extensions " << has_extensions << ", " << result.error().message;
    }
  }
  // The limits on counts and work are beyond these small states and have tests of their own, as has bad debt.
  coverage.insert({"too_many_orders", "work_limit", "client_order_id_too_old", "cancel match_limit",
                   "cancel insufficient_collateral", "withdrawals_gated",
                   fmt::format("event {}", TradingEvent(WriteOffEvent()).index())});
  const auto expect_all = [&]<class Enum>(std::string_view prefix, Enum last) {
    for (int value = 0; value <= static_cast<int>(last); ++value) {
      const std::string name = fmt::format("{}{}", prefix, get_name(static_cast<Enum>(value)));
      EXPECT_TRUE(coverage.contains(name)) << name << " never occurred";
    }
  };
  EXPECT_TRUE(coverage.contains("rebate"));
  expect_all("", get_last_value(TradingRefusal{}));
  expect_all("cancel ", get_last_value(CancelReason{}));
  expect_all("fill ", get_last_value(FillType{}));
  for (size_t index = 0; index < std::variant_size_v<TradingEvent>; ++index)
    EXPECT_TRUE(coverage.contains(fmt::format("event {}", index))) << index;
}

TEST(Property, EngineAgreesWithModelInVersion4AndAcrossTheUpgrade) {
  std::set<std::string> coverage;
  for (uint64_t seed = 0; seed < get_property_seed_count(150); ++seed) {
    const int upgrade_step = seed % 3 == 0 ? steps_per_seed : static_cast<int>(seed * 97 % steps_per_seed);
    const Result<> result = Comparison(seed, Bug::none, /*has_extensions=*/true, upgrade_step).run(coverage);
    ASSERT_TRUE(result) << "seed " << seed << ", " << result.error().message;
  }
}

// The expected hash is that of the same steps on release 0.6.0.
TEST(Property, Version4HasTheEventsViewsAndStatesOfItsRelease) {
  std::set<std::string> coverage;
  crypto::Hasher hasher;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Comparison comparison(seed, Bug::none, /*has_extensions=*/true, /*upgrade_step=*/steps_per_seed);
    ASSERT_TRUE(comparison.run(coverage));
    hasher.update(comparison.finish_trace());
  }
  EXPECT_EQ(to_hex(hasher.finish()), "0bf263c1f9bf8f5fcda506fe402a9cab1c4522ef865c757375c02373c7abcdec");
}

class PlantedBug : public testing::TestWithParam<int> {};

TEST_P(PlantedBug, IsCaught) {
  std::set<std::string> coverage;
  uint64_t seed = 0;
  const auto bug = static_cast<Bug>(GetParam());
  while (seed < 60 && Comparison(seed, bug, /*has_extensions=*/bug >= Bug::protection_caps_no_fill).run(coverage))
    ++seed;
  EXPECT_LT(seed, 60);
}

INSTANTIATE_TEST_SUITE_P(Property, PlantedBug, testing::Range(1, static_cast<int>(get_last_value(Bug{})) + 1),
                         [](const auto& test) { return std::string(get_name(static_cast<Bug>(test.param))); });

}  // namespace
}  // namespace tuvalo::exchange
