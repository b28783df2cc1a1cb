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
  return get_initial_at(account, market, listings_[market].mark, lots);
}

Integer Model::get_initial_at(AccountIndex account, MarketId market, int64_t price, const Integer& lots) const {
  const Integer notional = get_value(market, price, lots);
  Integer margin;
  for (const MarginTier& tier : listings_[market].parameters.tiers) {
    if (notional >= tier.notional_floor.value) margin = round_up(notional * tier.initial_margin_bps, 10'000);
  }
  const int leverage = get_holding(account, market).leverage;
  return leverage == 0 ? margin : std::max(margin, round_up(notional, leverage));
}

Integer Model::get_initial(AccountIndex account, Group group) const {
  return group ? get_initial(account, *group, abs(get_holding(account, *group).size)) : get_valuation(account).initial;
}

// Net of funding.
Integer Model::get_profit(AccountIndex account, MarketId market) const {
  const Holding& holding = get_holding(account, market);
  return holding.size.sign() * (get_notional(account, market) - holding.entry_notional) -
         get_owed_funding(account, market);
}

Integer Model::get_position_maintenance(AccountIndex account, MarketId market) const {
  return get_maintenance_of(market, get_notional(account, market));
}

// Each band of notional pays its own tier's rate, like a progressive tax.
Integer Model::get_maintenance_of(MarketId market, Integer notional) const {
  const auto& tiers = listings_[market].parameters.tiers;
  Integer rest = std::move(notional);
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
  for (const auto& [market, holding] : traders_[account].holdings) {
    if (holding.is_isolated) groups.emplace_back(market);
  }
  groups.emplace_back();
  return groups;
}

std::vector<MarketId> Model::list_markets(AccountIndex account, Group group) const {
  std::vector<MarketId> markets;
  for (const auto& [market, holding] : traders_[account].holdings) {
    if (holding.size != 0 && (holding.is_isolated ? group == market : !group)) markets.push_back(market);
  }
  return markets;
}

std::vector<MarketId> Model::list_fresh_markets(AccountIndex account, Group group) const {
  std::vector<MarketId> markets = list_markets(account, group);
  std::erase_if(markets, [&](MarketId market) { return !is_fresh(market); });
  return markets;
}

Integer Model::get_equity(AccountIndex account, Group group) const {
  if (group) return get_holding(account, *group).margin + get_profit(account, *group);
  return traders_[account].cash + get_valuation(account).profit;
}

Integer Model::get_maintenance(AccountIndex account, Group group) const {
  return group ? get_position_maintenance(account, *group) : get_valuation(account).maintenance;
}

bool Model::can_change_settings(AccountIndex account, MarketId market) const {
  const auto has_settings = [](const auto& entry) { return entry.second.has_settings(); };
  return get_holding(account, market).has_settings() ||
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
  const Group group = get_group(account, action.market);
  const auto get_limit = [&](Group limited) {
    return std::max(get_initial(account, limited), get_equity(account, limited));
  };
  const Integer cross_limit = get_limit(Group());
  const Integer group_limit = get_limit(group);
  const Holding old = get_holding(account, action.market);
  Holding holding = old;
  holding.leverage = action.leverage;
  set_holding(account, action.market, holding);
  if (get_initial(account, Group()) > cross_limit || get_initial(account, group) > group_limit) {
    set_holding(account, action.market, old);
    return TradingRefusal::insufficient_margin;
  }
  traders_[account].margin_change_block = block_count_;
  return report_settings(account, action.market);
}

Refusal Model::act(AccountIndex account, const SetMarginMode& action) {
  Holding holding = get_holding(account, action.market);
  const bool is_isolated = action.mode == MarginMode::isolated;
  if (is_isolated != holding.is_isolated && (holding.size != 0 || has_resting_order(account, action.market)))
    return TradingRefusal::position_or_orders_open;
  if (is_isolated && !can_change_settings(account, action.market)) return TradingRefusal::insufficient_collateral;
  holding.is_isolated = is_isolated;
  set_holding(account, action.market, holding);
  return report_settings(account, action.market);
}

Refusal Model::act(AccountIndex account, const TransferIsolatedMargin& action) {
  const Integer amount = action.amount.value;
  Holding holding = get_holding(account, action.market);
  if (amount == 0) return TradingRefusal::invalid_amount;
  if (!holding.is_isolated || holding.size == 0) return TradingRefusal::no_isolated_position;
  if (const Refusal refusal = check_removal(account, amount > 0 ? Group() : Group(action.market), abs(amount)))
    return refusal;
  holding.margin += amount;
  set_holding(account, action.market, holding);
  traders_[account].cash -= amount;
  traders_[account].margin_change_block = block_count_;
  queue_review(account);
  return report_settings(account, action.market);
}

}  // namespace tuvalo::reference
