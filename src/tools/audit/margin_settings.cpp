#include "audit/margin_settings.hpp"

#include <algorithm>

namespace tuvalo::audit {
namespace {

int64_t count_settings(const Account& account) {
  return std::ranges::count_if(account.positions, [](const auto& entry) { return entry.second.has_settings(); });
}

bool can_change_settings(const ExchangeModel& model, Account& account, const Position& position) {
  return position.has_settings() || model.can_back_entry(account, count_settings(account));
}

bool has_position_or_order(Account& account, MarketId market) {
  return account.positions[market].size != 0 ||
         std::ranges::any_of(account.orders, [&](const auto& entry) { return entry.second.market == market; });
}

void store_settings(ExchangeModel& model, Account& account, MarketId market, const Position& position) {
  account.positions[market] = position;
  account.has_used_isolation |= position.is_isolated;
  account.mark_version = 0;
  const uint16_t max_leverage = model.markets[market].get_max_leverage();
  model.emit_event(
      account,
      MarginSettingsEvent{market, position.leverage == 0 ? max_leverage : std::min(position.leverage, max_leverage),
                          position.is_isolated ? MarginMode::isolated : MarginMode::cross, position.isolated_margin});
}

}  // namespace

Decision change_settings(ExchangeModel& model, Account& account, const SetLeverage& action) {
  const Market& market = model.markets[action.market];
  if (action.leverage == 0 || action.leverage > market.get_max_leverage()) return TradingRefusal::invalid_leverage;
  const Exposure before = model.get_exposure(account, action.market);
  if (!can_change_settings(model, account, before.position)) return TradingRefusal::insufficient_collateral;
  Exposure after = before;
  after.position.leverage = action.leverage;
  after.margin.initial += market.compute_share(after.position).initial - market.compute_share(before.position).initial;
  const auto lacks_margin = [](const Margin& old_margin, const Margin& margin) {
    return margin.initial > std::max(old_margin.initial, margin.equity);
  };
  if (lacks_margin(before.margin, after.margin) ||
      lacks_margin(before.get_group_margin(market), after.get_group_margin(market)))
    return TradingRefusal::insufficient_margin;
  store_settings(model, account, action.market, after.position);
  return {};
}

Decision change_settings(ExchangeModel& model, Account& account, const SetMarginMode& action) {
  Position position = account.positions[action.market];
  if (position.is_isolated != (action.mode == MarginMode::isolated)) {
    if (has_position_or_order(account, action.market)) return TradingRefusal::position_or_orders_open;
    if (!can_change_settings(model, account, position)) return TradingRefusal::insufficient_collateral;
    position.is_isolated = !position.is_isolated;
  }
  store_settings(model, account, action.market, position);
  return {};
}

Decision change_settings(ExchangeModel& model, Account& account, const TransferIsolatedMargin& action) {
  const Market& market = model.markets[action.market];
  Position position = account.positions[action.market];
  if (action.amount == 0) return TradingRefusal::invalid_amount;
  if (!position.is_isolated || position.size == 0) return TradingRefusal::no_isolated_position;
  if (action.amount > 0) {
    if (const Decision refusal = check_removal(model, account, action.amount)) return refusal;
  } else {
    if (!market.is_fresh(model.time_ms)) return TradingRefusal::stale_oracle;
    const Margin own = market.compute_own_margin(position);
    const Int128 notional = market.compute_notional(market.mark, std::abs(position.size));
    if (own.equity - own.reserve + action.amount < std::max(own.initial, divide_ceiling(notional, 10)))
      return TradingRefusal::insufficient_margin;
  }
  position.isolated_margin += action.amount;
  model.add_cash(account, -action.amount);
  model.queue_review(account);
  store_settings(model, account, action.market, position);
  return {};
}

bool reset_settings(ExchangeModel& model, Account& account, MarketId market) {
  if (market >= model.markets.size() || !account.positions[market].has_settings() ||
      has_position_or_order(account, market) ||
      count_settings(account) <= free_entry_count + 4 * (model.get_collateral(account) / one_usd))
    return false;
  store_settings(model, account, market, {});
  return true;
}

}  // namespace tuvalo::audit
