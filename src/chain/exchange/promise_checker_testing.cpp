#include "exchange/promise_checker_testing.hpp"

#include "exchange/exchange_testing.hpp"

namespace tuvalo::exchange::promises {
namespace {

using namespace protocol;

int64_t compute_value(const MarketView& market, Price price, int64_t lots) {
  return price.value * market.parameters.tick_lot_value * lots;
}

bool is_active(const MarketStatus& status) {
  return !status.is_mark_stale && (status.state == MarketState::trading || status.state == MarketState::delisted);
}

Money get_cross_cash(const AccountView& view) {
  Money cash = view.balance;
  for (const PositionView& position : view.positions) cash -= position.isolated_margin;
  return cash;
}

struct Group {
  Money equity;
  Money maintenance;  // Without settled positions.
};

// The margin group of the account's position in `market`.
Group get_group(const Observation& state, AccountIndex account, MarketId market) {
  const PositionView own = state.get_position(account, market);
  const bool is_isolated = own.mode == MarginMode::isolated;
  Group group{is_isolated ? own.isolated_margin + own.unrealized_pnl - own.unsettled_funding
                          : state.accounts[account].cross_equity};
  for (const PositionView& position : state.accounts[account].positions) {
    const bool is_member = is_isolated ? position.market == market : position.mode == MarginMode::cross;
    if (is_member && state.markets[position.market].status.state != MarketState::settled)
      group.maintenance += position.maintenance_margin;
  }
  return group;
}

Result<> check_totals(const Observation& state) {
  const Totals& totals = state.totals;
  if (totals.equity + totals.insurance_fund + totals.fees - totals.bad_debt != totals.net_deposits)
    return make_error("money is not conserved");
  if (state.fund < Money(0)) return make_error("the fund is negative");
  for (size_t market = 0; market < state.markets.size(); ++market) {
    Size net_size;
    for (AccountIndex account = 0; account < state.accounts.size(); ++account)
      net_size += state.get_position(account, market).size;
    if (net_size != Size(0)) return make_error("the positions of market {} do not sum to zero", market);
  }
  return {};
}

Result<> check_fill(const MarketView& market, const FillEvent& fill) {
  if (fill.size <= Size(0)) return make_error("a fill has the size {}", fill.size.value);
  if (market.status.state == MarketState::paused) return make_error("a paused market traded");
  if (fill.type == FillType::maker || fill.type == FillType::taker) {
    if (market.status.state == MarketState::settled) return make_error("an order filled in a settled market");
    return {};
  }
  if (market.status.is_mark_stale) return make_error("a position was closed by force on a stale mark");
  if (fill.type == FillType::liquidation) {
    if (fill.fee.value > compute_value(market, fill.price, fill.size.value) / 100 + 1)
      return make_error("a liquidation fee exceeds 1%");
    return {};
  }
  if (fill.fee != Money(0)) return make_error("a fill of type {} has a fee", get_name(fill.type));
  if (fill.type == FillType::settlement && fill.price != market.status.oracle_price)
    return make_error("a position closed off the settlement price");
  return {};
}

// The cross balance pays only the fee of an isolated fill, and the margin and instant loss of the lots that it opens.
Result<> check_isolation(const Step& step, AccountIndex account) {
  if (!select_events<MarginSettingsEvent>(step.events, account).empty()) return {};
  Money min_cash = get_cross_cash(step.before.accounts[account]);
  for (const WithdrawalEvent& event : select_events<WithdrawalEvent>(step.events, account)) min_cash += event.amount;
  for (const FundingEvent& event : select_events<FundingEvent>(step.events, account)) {
    if (step.before.get_position(account, event.market).mode == MarginMode::cross) min_cash += event.amount;
  }
  for (const FillEvent& fill : select_events<FillEvent>(step.events, account)) {
    const PositionView position = step.before.get_position(account, fill.market);
    if (position.mode == MarginMode::cross) {
      min_cash += fill.amount;
      continue;
    }
    const MarketView& market = step.before.markets[fill.market];
    const Price mark = market.status.oracle_price;
    const int64_t opened =
        std::clamp<int64_t>(fill.position_size.value * (fill.side == Side::buy ? 1 : -1), 0, fill.size.value);
    if (opened > 0)
      min_cash -= fill.fee + compute_value(market, mark, opened) / position.leverage +
                  std::abs(compute_value(market, fill.price - mark, opened)) + 1;
  }
  if (get_cross_cash(step.after.accounts[account]) < min_cash)
    return make_error("the cross balance paid a loss that was not its own");
  return {};
}

Result<> check_funding(const Step& step, AccountIndex account, const PositionView& position) {
  const MarketView& market = step.after.markets[position.market];
  const bool is_due = market.status.funding_time_ms != step.before.markets[position.market].status.funding_time_ms;
  const __int128 expected = __int128{compute_value(market, position.mark_price, position.size.value)} *
                            (is_due ? market.status.funding_rate_ppb : 0) / 1'000'000'000;
  const Money actual = step.after.get_position(account, position.market).unsettled_funding - position.unsettled_funding;
  if (actual.value < expected - 1 || actual.value > expected + 1)
    return make_error("funding differs from the published rate");
  return {};
}

// Requires that nothing but the fills of `type` changed the account's equity in `step`.
Result<> check_forced_fills(const Step& step, AccountIndex account, const PositionView& position, FillType type) {
  const Group before = get_group(step.before, account, position.market);
  const Group after = get_group(step.after, account, position.market);
  const Size size = step.after.get_position(account, position.market).size;
  if (type == FillType::auto_deleverage) {
    if (before.equity >= Money(0) && after.equity < Money(0))
      return make_error("deleveraging took more than the equity");
    return {};
  }
  if (!is_active(step.after.markets[position.market].status)) return {};
  if (size != position.size && before.equity >= before.maintenance)
    return make_error("a group with its maintenance margin was liquidated");
  const auto needs_backstop = [](const Group& group) { return 3 * group.equity.value < 2 * group.maintenance.value; };
  if (size != Size(0) && needs_backstop(before) && needs_backstop(after))
    return make_error("a group stayed below two-thirds of its maintenance margin");
  return {};
}

Result<> check_account_at_block_end(const Step& step, AccountIndex account) {
  const AccountView& before = step.before.accounts[account];
  std::vector<FillEvent> fills = select_events<FillEvent>(step.events, account);
  const bool has_traded = !fills.empty();
  std::erase_if(fills, [](const FillEvent& fill) { return fill.type == FillType::settlement; });
  const auto get_funding_time_ms = [](const MarketView& market) { return market.status.funding_time_ms; };
  const bool has_funding =
      !std::ranges::equal(step.before.markets, step.after.markets, {}, get_funding_time_ms, get_funding_time_ms);
  if (!has_traded && !has_funding && step.after.accounts[account].equity != before.equity)
    return make_error("an account without a fill paid");
  for (const PositionView& position : before.positions) {
    if (!has_traded) TUVALO_TRY(check_funding(step, account, position));
    for (const FillType type : {FillType::liquidation, FillType::auto_deleverage}) {
      if (!has_funding && std::ranges::count(fills, type, &FillEvent::type) == std::ssize(fills))
        TUVALO_TRY(check_forced_fills(step, account, position, type));
    }
  }
  return {};
}

Result<> check_settlements(const Observation& state, const AccountView& view) {
  const auto is_settled = [&](MarketId market) { return state.markets[market].status.state == MarketState::settled; };
  for (const PositionView& position : view.positions) {
    if (position.size != Size(0) && is_settled(position.market)) return make_error("a settled market has a position");
  }
  for (const OpenOrderView& open : view.open_orders) {
    if (is_settled(open.order.market)) return make_error("a settled market has an order");
  }
  return {};
}

}  // namespace

Observation::Observation(const Exchange& exchange)
    : totals(exchange.compute_totals()), fund(exchange.get_insurance_fund()) {
  for (AccountIndex account = 0; account < exchange.get_account_count(); ++account)
    accounts.push_back(exchange.get_account_view(account));
  for (size_t market = 0; market < exchange.get_market_count(); ++market)
    markets.push_back({exchange.get_market_parameters(market), exchange.get_market_status(market)});
}

PositionView Observation::get_position(AccountIndex account, MarketId market) const {
  const std::vector<PositionView>& positions = accounts[account].positions;
  const auto position = std::ranges::find(positions, market, &PositionView::market);
  return position == positions.end() ? PositionView{market} : *position;
}

Result<> check_step(const Step& step) {
  TUVALO_TRY(check_totals(step.after));
  for (const FillEvent& fill : select_events<FillEvent>(step.events))
    TUVALO_TRY(check_fill(step.before.markets[fill.market], fill));
  for (const OrderAcceptedEvent& event : select_events<OrderAcceptedEvent>(step.events)) {
    const MarketState state = step.before.markets[event.order.market].status.state;
    if (state == MarketState::paused || state == MarketState::settled)
      return make_error("a {} market took an order", get_name(state));
  }
  if (step.before.totals.bad_debt > 0 && !select_events<WithdrawalEvent>(step.events).empty())
    return make_error("a withdrawal passed bad debt");
  for (AccountIndex account = 0; account < step.after.accounts.size(); ++account)
    TUVALO_TRY(check_isolation(step, account));
  return {};
}

Result<> check_block_end(const Step& step) {
  const std::vector<FillEvent> fills = select_events<FillEvent>(step.events);
  Money budget;
  for (size_t market = 0; market < step.after.markets.size(); ++market) {
    if (std::ranges::count(fills, market, &FillEvent::market) > 0)
      budget += step.after.markets[market].parameters.insurance_budget;
  }
  for (const FillEvent& fill : fills) {
    if (fill.type == FillType::liquidation) budget += std::max(fill.fee, Money(0));
  }
  if (step.before.fund - step.after.fund > budget) return make_error("the fund paid more than the markets' budgets");
  for (AccountIndex account = 0; account < step.after.accounts.size(); ++account) {
    TUVALO_TRY(check_account_at_block_end(step, account));
    TUVALO_TRY(check_settlements(step.after, step.after.accounts[account]));
  }
  return {};
}

}  // namespace tuvalo::exchange::promises
