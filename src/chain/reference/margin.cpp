// Equity, margin requirements and margin settings.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Integer Model::get_value(MarketId market, const Integer& price, const Integer& size) const {
  return price * size * listings_[market].parameters.tick_lot_value;
}

Integer Model::get_notional(AccountIndex account, MarketId market) const {
  return get_value(market, listings_[market].mark, abs(get_holding(account, market).size));
}

Integer Model::get_initial(AccountIndex account, MarketId market, const Integer& lots) const {
  const Integer notional = get_value(market, listings_[market].mark, lots);
  Integer margin;
  for (const MarginTier& tier : listings_[market].parameters.tiers) {
    if (notional >= tier.notional_floor.value) margin = round_up(notional * tier.initial_margin_bps, 10'000);
  }
  const int leverage = get_holding(account, market).leverage;
  return leverage == 0 ? margin : std::max(margin, round_up(notional, leverage));
}

Integer Model::get_initial(AccountIndex account, Group group) const {
  if (group) return get_initial(account, *group, abs(get_holding(account, *group).size));
  Integer margin;
  for (size_t market = 0; market < listings_.size(); ++market) {
    margin += get_initial(account, market, get_exposure(account, market));
    if (get_holding(account, market).is_isolated) margin -= get_initial(account, Group(market));
  }
  return margin;
}

Integer Model::get_exposure(AccountIndex account, MarketId market) const {
  const Integer& size = get_holding(account, market).size;
  return std::max(abs(size + get_open_lots(account, market, 1)), abs(size - get_open_lots(account, market, -1)));
}

// Each band of notional pays its own tier's rate, like a progressive tax.
Integer Model::get_position_maintenance(AccountIndex account, MarketId market) const {
  const auto& tiers = listings_[market].parameters.tiers;
  Integer rest = get_notional(account, market);
  Integer total;
  for (auto tier = tiers.rbegin(); tier != tiers.rend(); ++tier) {
    if (rest < tier->notional_floor.value) continue;
    const Integer band = bug_ == Bug::no_tier_deduction ? rest : rest - tier->notional_floor.value;
    total += band * tier->maintenance_margin_bps;
    rest -= band;
  }
  return round_up(total, 10'000);
}

Group Model::get_group(AccountIndex account, MarketId market) const {
  return get_holding(account, market).is_isolated ? Group(market) : std::nullopt;
}

std::vector<Group> Model::list_groups(AccountIndex account) const {
  std::vector<Group> groups;
  for (size_t market = 0; market < listings_.size(); ++market) {
    if (get_holding(account, market).is_isolated) groups.emplace_back(market);
  }
  groups.emplace_back();
  return groups;
}

std::vector<MarketId> Model::list_markets(AccountIndex account, Group group) const {
  std::vector<MarketId> markets;
  for (size_t market = 0; market < listings_.size(); ++market) {
    if (get_group(account, market) == group && get_holding(account, market).size != 0) markets.push_back(market);
  }
  return markets;
}

std::vector<MarketId> Model::list_fresh_markets(AccountIndex account, Group group) const {
  std::vector<MarketId> markets = list_markets(account, group);
  std::erase_if(markets, [&](MarketId market) { return !is_fresh(market); });
  return markets;
}

Integer Model::get_equity(AccountIndex account, Group group) const {
  Integer equity = group ? get_holding(account, *group).margin : traders_[account].cash;
  for (const MarketId market : list_markets(account, group)) {
    const Holding& holding = get_holding(account, market);
    equity += holding.size.sign() * (get_notional(account, market) - holding.entry_notional) -
              get_owed_funding(account, market);
  }
  return equity;
}

Integer Model::get_maintenance(AccountIndex account, Group group) const {
  Integer margin;
  for (const MarketId market : list_markets(account, group)) margin += get_position_maintenance(account, market);
  return margin;
}

bool Model::can_change_settings(AccountIndex account, MarketId market) const {
  const auto has_settings = [](const Holding& holding) { return holding.leverage != 0 || holding.is_isolated; };
  return has_settings(get_holding(account, market)) ||
         can_add_entry(account, std::ranges::count_if(traders_[account].holdings, has_settings));
}

Refusal Model::report_settings(AccountIndex account, MarketId market) {
  const Holding& holding = get_holding(account, market);
  const int highest = 10'000 / listings_[market].parameters.tiers[0].initial_margin_bps;
  const auto leverage = static_cast<uint16_t>(holding.leverage == 0 ? highest : std::min(holding.leverage, highest));
  events.push_back(
      {account, MarginSettingsEvent{market, leverage, holding.is_isolated ? MarginMode::isolated : MarginMode::cross,
                                    to_money(holding.margin)}});
  return std::nullopt;
}

Refusal Model::act(AccountIndex account, const SetLeverage& action) {
  if (action.leverage < 1 ||
      action.leverage * listings_[action.market].parameters.tiers[0].initial_margin_bps > 10'000) {
    return TradingRefusal::invalid_leverage;
  }
  if (!can_change_settings(account, action.market)) return TradingRefusal::insufficient_collateral;
  Model after = *this;
  after.traders_[account].holdings[action.market].leverage = action.leverage;
  for (const Group group : {Group(), get_group(account, action.market)}) {
    if (after.get_initial(account, group) > std::max(get_initial(account, group), get_equity(account, group))) {
      return TradingRefusal::insufficient_margin;
    }
  }
  *this = after;
  return report_settings(account, action.market);
}

Refusal Model::act(AccountIndex account, const SetMarginMode& action) {
  Holding& holding = traders_[account].holdings[action.market];
  const bool has_orders = std::ranges::any_of(orders_, [&](const OpenOrder& open) {
    return open.owner == account && open.order.market == action.market && open.order.trigger == TriggerType::none;
  });
  const bool is_isolated = action.mode == MarginMode::isolated;
  if (is_isolated != holding.is_isolated && (holding.size != 0 || has_orders))
    return TradingRefusal::position_or_orders_open;
  if (is_isolated && !can_change_settings(account, action.market)) return TradingRefusal::insufficient_collateral;
  holding.is_isolated = is_isolated;
  return report_settings(account, action.market);
}

Refusal Model::act(AccountIndex account, const TransferIsolatedMargin& action) {
  const Integer amount = action.amount.value;
  Holding& holding = traders_[account].holdings[action.market];
  if (amount == 0) return TradingRefusal::invalid_amount;
  if (!holding.is_isolated || holding.size == 0) return TradingRefusal::no_isolated_position;
  if (const Refusal refusal = check_removal(account, amount > 0 ? Group() : Group(action.market), abs(amount)))
    return refusal;
  holding.margin += amount;
  traders_[account].cash -= amount;
  return report_settings(account, action.market);
}

}  // namespace tuvalo::reference
