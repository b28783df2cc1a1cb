// The figures of the REST replies and of the user stream, against the engine, over seeded random steps.
#include <gmock/gmock.h>

#include "exchange/exchange_testing.hpp"
#include "exchange/step_source_testing.hpp"
#include "gateway/view_format.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;
using exchange::AccountIndex;
using exchange::random_steps::account_count;
using exchange::random_steps::market_count;

int64_t read_money(const json::value& object, std::string_view name) {
  std::string digits(object.at(name).as_string());
  std::erase(digits, '.');
  return std::stoll(digits);
}

class Scenario : private exchange::TestVenue {
 public:
  explicit Scenario(uint64_t seed) : source_(seed) {
    for (MarketId market = 0; market < market_count; ++market)
      add_market(source_.draw_market(market), source_.draw_mark(0));
    for (AccountIndex account = 0; account < account_count; ++account) add_account(source_.draw_money(40));
  }

  void run_block() {
    for (MarketId market = 0; market < market_count; ++market) {
      const int64_t mark = exchange.get_market_status(market).oracle_price.value;
      if (source_.draw_chance(90)) std::ignore = exchange.set_oracle_price(market, Price(source_.draw_mark(mark)));
    }
    exchange.update_marks();
    for (int count = 0; count < 20; ++count) {
      const AccountIndex account = source_.draw_account();
      std::ignore = exchange.apply(account, source_.draw_action(exchange, account));
    }
    advance_block(source_.draw_chance(20) ? funding_interval_ms : 1'000);
    for (AccountIndex account = 0; account < account_count; ++account) check_account(account);
  }

  size_t owing_position_count = 0;
  size_t isolated_position_count = 0;

 private:
  void check_account(AccountIndex account) {
    std::vector<MarketView> views;
    views.reserve(market_count);
    for (MarketId market = 0; market < market_count; ++market)
      views.push_back({exchange.get_market_parameters(market), exchange.get_market_status(market)});
    const MarketsPtr markets = Markets::create(views, nullptr).value();
    const AccountView view = exchange.get_account_summary(account);
    const json::value totals = describe_account(view, 0);
    std::map<std::string_view, int64_t> sums;
    for (const PositionView& position : view.positions) {
      const json::value row = describe_position(position, markets->get_market(position.market), 0);
      for (const char* name : {"unrealizedProfit", "isolatedMargin", "isolatedWallet", "initialMargin",
                               "positionInitialMargin", "openOrderInitialMargin", "maintMargin"})
        sums[name] += read_money(row, name);
      if (position.mode == MarginMode::cross) {
        sums["crossProfit"] += read_money(row, "unRealizedProfit");
        sums["crossMaintMargin"] += read_money(row, "maintMargin");
      }
      // The position of an isolated market has its own margin, and its orders use cross margin.
      sums["crossInitialMargin"] +=
          read_money(row, position.mode == MarginMode::cross ? "initialMargin" : "openOrderInitialMargin");
      check_position(position, row, view, *markets);
    }
    const auto get_total = [&](std::string_view name) { return read_money(totals, fmt::format("total{}", name)); };
    EXPECT_EQ(get_total("WalletBalance"), view.balance.value);
    EXPECT_EQ(get_total("MarginBalance"), view.equity.value);
    EXPECT_EQ(get_total("MarginBalance"), get_total("WalletBalance") + sums["unrealizedProfit"]);
    EXPECT_EQ(get_total("MarginBalance"), get_total("CrossMarginBalance") + sums["isolatedMargin"]);
    EXPECT_EQ(get_total("UnrealizedProfit"), sums["unrealizedProfit"]);
    EXPECT_EQ(get_total("CrossUnPnl"), sums["crossProfit"]);
    EXPECT_EQ(get_total("CrossWalletBalance") + sums["isolatedWallet"], view.balance.value);
    EXPECT_EQ(get_total("CrossWalletBalance") + get_total("CrossUnPnl"), view.cross_equity.value);
    EXPECT_EQ(get_total("InitialMargin"), sums["initialMargin"]);
    EXPECT_EQ(get_total("PositionInitialMargin"), sums["positionInitialMargin"]);
    EXPECT_EQ(get_total("OpenOrderInitialMargin"), sums["openOrderInitialMargin"]);
    EXPECT_EQ(get_total("MaintMargin"), sums["maintMargin"]);
    EXPECT_EQ(get_total("CrossMaintMargin"), sums["crossMaintMargin"]);
    EXPECT_EQ(sums["crossInitialMargin"], view.initial_margin.value);
    EXPECT_EQ(read_money(totals, "availableBalance"), view.available.value);
    EXPECT_EQ(read_money(totals, "maxWithdrawAmount"), view.withdrawable.value);
  }

  void check_position(const PositionView& position, const json::value& row, const AccountView& view,
                      const Markets& markets) {
    owing_position_count += position.unsettled_funding != Money() ? 1 : 0;
    isolated_position_count += position.isolated_margin != Money() ? 1 : 0;
    const Market& market = markets.get_market(position.market);
    EXPECT_EQ(row.at("liquidationPrice").as_string(), format_price(position.liquidation_price, market));
    const int64_t cost = position.size < Size() ? -position.entry_notional.value : position.entry_notional.value;
    EXPECT_EQ(read_money(row, "unrealizedProfit"),
              read_money(row, "notional") - cost - read_money(row, "unsettledFunding"));

    BalanceChange balance{"MARGIN_TRANSFER", view.balance};
    balance.positions.emplace_back(PositionUpdate{position.market, position.size, position.entry_notional},
                                   position.mode);
    AccountChange change{0, balance};
    set_account_details(change, &view);
    const json::value event = describe_account_change(change, markets, 0).at("a");
    EXPECT_EQ(event.at("P").at(0).at("up"), row.at("unrealizedProfit"));
    EXPECT_EQ(event.at("P").at(0).at("iw"), row.at("isolatedWallet"));
    EXPECT_EQ(event.at("B").at(0).at("cw"), describe_balance(view, 0).at("crossWalletBalance"));
  }

  exchange::random_steps::StepSource source_;
};

TEST(AccountViewsTest, FiguresAgreeWithTheEngineAndWithEachOther) {
  size_t owing_position_count = 0;
  size_t isolated_position_count = 0;
  for (uint64_t seed = 0; seed < exchange::get_property_seed_count(60) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario(seed);
    for (int block = 0; block < 60 && !HasFailure(); ++block) scenario.run_block();
    owing_position_count += scenario.owing_position_count;
    isolated_position_count += scenario.isolated_position_count;
  }
  EXPECT_GT(owing_position_count, 100);
  EXPECT_GT(isolated_position_count, 100);
}

}  // namespace
}  // namespace tuvalo::gateway
