#include <ranges>

#include "gateway/view_format.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;

std::string_view get_cause(const TradingEvent& event) {
  if (std::holds_alternative<DepositEvent>(event)) return "DEPOSIT";
  if (std::holds_alternative<WithdrawalEvent>(event)) return "WITHDRAW";
  if (std::holds_alternative<TransferEvent>(event)) return "ASSET_TRANSFER";
  if (std::holds_alternative<FundingEvent>(event)) return "FUNDING_FEE";
  return std::holds_alternative<WriteOffEvent>(event) ? "INSURANCE_CLEAR" : "ORDER";
}

// The margin balance is net of unsettled funding, and clients expect it to equal the wallet balance plus these profits.
Money compute_net_profit(const PositionView& position) { return position.unrealized_pnl - position.unsettled_funding; }

Money compute_cross_balance(const AccountView& account) {
  Money balance = account.balance;
  for (const PositionView& position : account.positions) balance += -position.isolated_margin;
  return balance;
}

json::object describe_balance_change(const BalanceChange& change, const Markets& markets) {
  json::object balance{
      {"a", settlement_asset}, {"wb", format_money(change.balance)}, {"bc", format_money(change.transfer)}};
  auto margins = change.isolated_margins;
  if (margins) {
    Money cross_balance = change.balance;
    for (const auto& [market, margin] : *margins) cross_balance += -margin;
    balance["cw"] = format_money(cross_balance);
  }
  json::array positions;
  for (const auto& [position, mode] : change.positions) {
    const Market& market = markets.get_market(position.market);
    const Money cost = position.size.value < 0 ? -position.entry_notional : position.entry_notional;
    json::object fields{{"s", market.parameters.name},
                        {"pa", format_size(position.size, market)},
                        {"ep", format_average_price(position.entry_notional, position.size, market)},
                        {"cr", unknown_amount},
                        {"mt", get_name(mode)},
                        {"ps", "BOTH"}};
    if (position.size == Size()) {
      fields["up"] = format_money(Money());
    } else if (const auto found = change.views.find(position.market); found != change.views.end()) {
      // If a later fill has changed the position, that fill has settled its funding and has an event of its own.
      const PositionView& view = found->second;
      const bool is_current = view.size == position.size && view.entry_notional == position.entry_notional;
      fields["up"] = format_money(is_current ? compute_net_profit(view)
                                             : compute_notional(view.mark_price, position.size, market) - cost);
    }
    if (margins) fields["iw"] = format_money((*margins)[position.market]);
    positions.push_back(std::move(fields));
  }
  json::object fields{{"m", change.cause}, {"B", json::array(1, balance)}, {"P", std::move(positions)}};
  if (change.funding_market) fields["S"] = markets.get_market(*change.funding_market).parameters.name;
  return fields;
}

// The market's last settings among `events`, or else those in `store`. The leverage is zero if it is unknown.
MarginSettingsEvent find_settings(MarketId market, std::span<const TradingEvent> events, const OrderStore& store) {
  for (const TradingEvent& event : std::views::reverse(events)) {
    const auto* settings = std::get_if<MarginSettingsEvent>(&event);
    if (settings != nullptr && settings->market == market) return *settings;
  }
  return {market, store.find_leverage(market).value_or(0), store.get_margin_mode(market)};
}

// The market's position after the last fill among `events`, or else the one in `store`.
std::optional<PositionUpdate> find_position(MarketId market, std::span<const TradingEvent> events,
                                            const OrderStore& store) {
  for (const TradingEvent& event : std::views::reverse(events)) {
    const auto* fill = std::get_if<FillEvent>(&event);
    if (fill != nullptr && fill->market == market)
      return PositionUpdate{market, fill->position_size, fill->entry_notional};
  }
  return store.find_position(market);
}

// The gateway's action that caused `event`, an element of `update.events`.
std::optional<TradingAction> find_own_action(const AccountUpdate& update, const TradingEvent& event,
                                             const OrderStore& store) {
  for (const OrderOutcome& outcome : update.outcomes) {
    const std::span<const TradingEvent> events = update.get_events(outcome);
    if (!events.empty() && &event >= &events.front() && &event <= &events.back()) {
      const PendingAction* pending = store.get_actions().find_action(outcome.order_id);
      return pending != nullptr ? pending->action : std::nullopt;
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<AccountChange> list_account_changes(const UpdateSaved& record, const OrderStore& store) {
  std::vector<AccountChange> changes;
  Money balance = record.update.balance;
  bool has_later_fill = false;
  const std::span<const TradingEvent> events = record.update.events;
  for (size_t index = events.size(); index-- > 0;) {
    const TradingEvent& event = events[index];
    if (const auto* settings = std::get_if<MarginSettingsEvent>(&event)) {
      // Only the gateway's own actions are known. Another client's is a transfer if the position is isolated and the
      // leverage stays.
      const std::optional<TradingAction> action = find_own_action(record.update, event, store);
      const uint16_t previous_leverage = find_settings(settings->market, events.first(index), store).leverage;
      const bool may_be_transfer =
          action ? std::holds_alternative<TransferIsolatedMargin>(*action) : settings->isolated_margin != Money();
      if (!may_be_transfer || (!action && settings->leverage != previous_leverage))
        changes.push_back({record.block_time_ms, *settings});
      if (may_be_transfer && (settings->leverage == previous_leverage || previous_leverage == 0)) {
        BalanceChange change{
            .cause = "MARGIN_TRANSFER", .balance = balance, .margin_transfer_market = settings->market};
        if (const auto position = find_position(settings->market, events.first(index), store))
          change.positions.emplace_back(*position, settings->mode);
        changes.push_back({record.block_time_ms, std::move(change)});
      }
    }
    const std::optional<Money> amount = get_cash_change(event);
    if (!amount) continue;
    BalanceChange change{get_cause(event), std::exchange(balance, balance - *amount)};
    if (std::holds_alternative<FillEvent>(event)) {
      if (std::exchange(has_later_fill, true)) continue;
      for (const PositionUpdate& position : record.update.positions) {
        change.positions.emplace_back(position, find_settings(position.market, events, store).mode);
      }
    } else {
      change.transfer = *amount;
      if (const auto* funding = std::get_if<FundingEvent>(&event)) change.funding_market = funding->market;
    }
    changes.push_back({record.block_time_ms, std::move(change)});
  }
  std::ranges::reverse(changes);
  return changes;
}

bool has_positions(const AccountChange& change) {
  const auto* balance = std::get_if<BalanceChange>(&change.change);
  return balance != nullptr && (!balance->positions.empty() || balance->margin_transfer_market);
}

void set_account_details(AccountChange& change, const AccountView* account) {
  auto* balance = std::get_if<BalanceChange>(&change.change);
  if (balance == nullptr) return;
  if (account == nullptr) return balance->isolated_margins.reset();
  auto& margins = balance->isolated_margins.emplace();
  for (const PositionView& position : account->positions) {
    margins[position.market] = position.isolated_margin;
    balance->views[position.market] = position;
    // A checkpoint of format 2 has no positions.
    if (position.market != balance->margin_transfer_market || !balance->positions.empty()) continue;
    balance->positions.emplace_back(PositionUpdate{position.market, position.size, position.entry_notional},
                                    position.mode);
  }
}

json::object describe_account_change(const AccountChange& change, const Markets& markets, uint64_t now_ms) {
  const auto* settings = std::get_if<MarginSettingsEvent>(&change.change);
  json::object event{
      {"e", settings != nullptr ? "ACCOUNT_CONFIG_UPDATE" : "ACCOUNT_UPDATE"}, {"E", now_ms}, {"T", change.time_ms}};
  if (settings != nullptr) {
    event["ac"] = json::object{{"s", markets.get_market(settings->market).parameters.name}, {"l", settings->leverage}};
  } else {
    event["a"] = describe_balance_change(std::get<BalanceChange>(change.change), markets);
  }
  return event;
}

const char* format_income_type(IncomeType type) {
  return std::array{"TRANSFER", "REALIZED_PNL", "FUNDING_FEE", "COMMISSION", "INSURANCE_CLEAR", "INTERNAL_TRANSFER"}.at(
      static_cast<size_t>(type));
}

json::object describe_income(const Income& income, const Market& market) {
  return {{"symbol", income.market ? market.parameters.name : ""},
          {"incomeType", format_income_type(income.type)},
          {"income", format_money(income.amount)},
          {"asset", settlement_asset},
          {"info", format_income_type(income.type)},
          {"time", income.time_ms},
          {"tranId", income.id},
          {"tradeId", income.trade_id != 0 ? std::to_string(income.trade_id) : ""}};
}

json::object describe_balance(const AccountView& account, uint64_t now_ms) {
  Money initial_margin;
  Money position_margin;
  Money maintenance_margin;
  for (const PositionView& position : account.positions) {
    initial_margin += position.initial_margin;
    position_margin += position.position_initial_margin;
    maintenance_margin += position.maintenance_margin;
  }
  return {{"asset", settlement_asset},
          {"accountAlias", ""},
          {"balance", format_money(account.balance)},
          {"walletBalance", format_money(account.balance)},
          {"crossWalletBalance", format_money(compute_cross_balance(account))},
          {"crossUnPnl", format_money(account.cross_equity - compute_cross_balance(account))},
          {"unrealizedProfit", format_money(account.equity - account.balance)},
          {"marginBalance", format_money(account.equity)},
          {"initialMargin", format_money(initial_margin)},
          {"positionInitialMargin", format_money(position_margin)},
          {"openOrderInitialMargin", format_money(initial_margin - position_margin)},
          {"maintMargin", format_money(maintenance_margin)},
          {"crossMarginBalance", format_money(account.cross_equity)},
          {"crossMaintMargin", format_money(account.maintenance_margin)},
          {"availableBalance", format_money(account.available)},
          {"maxWithdrawAmount", format_money(account.withdrawable)},
          {"marginAvailable", true},
          {"updateTime", now_ms}};
}

json::object describe_account_settings() {
  return {{"canDeposit", true},         {"canWithdraw", false}, {"dualSidePosition", false},
          {"multiAssetsMargin", false}, {"tradeGroupId", -1},   {"updateTime", 0}};
}

json::object describe_account(const AccountView& account, uint64_t now_ms) {
  const json::object balance = describe_balance(account, now_ms);
  json::object object = describe_account_settings();
  // There is one asset, so each total is that asset's value.
  for (const std::string_view name :
       {"walletBalance", "crossWalletBalance", "crossUnPnl", "unrealizedProfit", "marginBalance", "initialMargin",
        "positionInitialMargin", "openOrderInitialMargin", "maintMargin", "crossMarginBalance", "crossMaintMargin"}) {
    object[fmt::format("total{:c}{}", std::toupper(name.front()), name.substr(1))] = balance.at(name);
  }
  for (const char* name : {"availableBalance", "maxWithdrawAmount"}) object[name] = balance.at(name);
  object["assets"] = json::array(1, balance);
  return object;
}

json::object describe_symbol_settings(const PositionView& position, const Market& market) {
  return {{"symbol", market.parameters.name},
          {"marginType", position.mode == MarginMode::isolated ? "ISOLATED" : "CROSSED"},
          {"isAutoAddMargin", false},
          {"leverage", position.leverage},
          {"maxNotionalValue", format_money(find_notional_cap(market, position.leverage))}};
}

json::object describe_position(const PositionView& position, const Market& market, uint64_t now_ms) {
  const bool is_isolated = position.mode == MarginMode::isolated;
  const Money position_margin = position.position_initial_margin;
  return {
      {"symbol", market.parameters.name},
      {"positionSide", "BOTH"},
      {"positionAmt", format_size(position.size, market)},
      {"entryPrice", format_average_price(position.entry_notional, position.size, market)},
      {"markPrice", format_price(position.mark_price, market)},
      {"notional", format_money(compute_notional(position.mark_price, position.size, market))},
      {"unRealizedProfit", format_money(compute_net_profit(position))},
      {"unrealizedProfit", format_money(compute_net_profit(position))},
      {"unsettledFunding", format_money(position.unsettled_funding)},
      {"liquidationPrice", format_price(position.liquidation_price, market)},
      {"leverage", std::to_string(position.leverage)},
      {"marginType", get_name(position.mode)},
      {"isolated", is_isolated},
      {"isolatedWallet", format_money(position.isolated_margin)},
      {"isolatedMargin", format_money(is_isolated ? position.isolated_margin + compute_net_profit(position) : Money())},
      {"initialMargin", format_money(position.initial_margin)},
      {"positionInitialMargin", format_money(position_margin)},
      {"openOrderInitialMargin", format_money(position.initial_margin - position_margin)},
      {"maxNotionalValue", format_money(find_notional_cap(market, position.leverage))},
      {"isAutoAddMargin", "false"},
      {"maintMargin", format_money(position.maintenance_margin)},
      {"marginAsset", settlement_asset},
      {"updateTime", now_ms}};
}

}  // namespace tuvalo::gateway
