#include "terminal/report.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/json.hpp>

#include "gateway/view_format.hpp"
#include "util/text_table.hpp"

namespace tuvalo::terminal {
namespace {

namespace json = boost::json;
using namespace protocol;
using exchange::format_money;
using gateway::Market;
using gateway::Markets;

// Zero stands for no price.
json::value describe_price(Price price, const Market& market) {
  return price.value != 0 ? json::value(format_price(price, market)) : json::value();
}

std::string_view describe_state(const Market& market) {
  const MarketStatus& status = market.status;
  return status.state == MarketState::trading && status.is_mark_stale ? "stale_price" : get_name(status.state);
}

json::object describe_terms(const PlaceOrder& order, const Market& market) {
  return {
      {"id", std::to_string(order.client_order_id)},
      {"market", market.parameters.name},
      {"side", get_name(order.side)},
      {"type", get_name(order.type)},
      {"price", describe_price(order.price, market)},
      {"time_in_force", get_name(order.time_in_force)},
      {"reduce_only", order.reduce_only},
      {"trigger", order.trigger != TriggerType::none ? json::value(get_name(order.trigger)) : json::value()},
      {"trigger_price", describe_price(order.trigger_price, market)},
      {"trailing_bps", order.trailing_bps != 0 ? json::value(order.trailing_bps) : json::value()},
      {"peg_offset", order.peg_offset ? json::value(format_price(Price(*order.peg_offset), market)) : json::value()},
      {"expiry_time_ms", order.expiry_time_ms != 0 ? json::value(order.expiry_time_ms) : json::value()}};
}

json::array describe_fills(const client::Outcome& outcome, const Markets& markets) {
  json::array fills;
  size_t address_index = 0;
  for (const TradingEvent& event : outcome.events) {
    if (const auto* fill = std::get_if<FillEvent>(&event)) {
      const Market& market = markets.get_market(fill->market);
      fills.emplace_back(json::object{{"price", format_price(fill->price, market)},
                                      {"size", format_size(fill->size, market)},
                                      {"fee", format_money(fill->fee)},
                                      {"realized_pnl", format_money(fill->realized_pnl)},
                                      {"stealth_address", to_hex(outcome.stealth_addresses.at(address_index))}});
    }
    if (get_cash_change(event)) ++address_index;
  }
  return fills;
}

// Self-trade prevention also cancels other orders of the account.
std::optional<CancelReason> find_cancel_reason(const client::Outcome& outcome, ClientOrderId id) {
  for (const TradingEvent& event : outcome.events) {
    const auto* cancelled = std::get_if<OrderCancelledEvent>(&event);
    if (cancelled != nullptr && cancelled->client_order_id == id) return cancelled->reason;
  }
  return std::nullopt;
}

void add_order_outcome(Report& report, std::optional<CancelReason> cancel_reason, bool is_filled,
                       const client::OrderProgress& progress, const Markets& markets) {
  report["status"] = cancel_reason ? "cancelled" : is_filled ? "filled" : "open";
  report["cancel_reason"] = cancel_reason ? json::value(get_name(*cancel_reason)) : json::value();
  for (const auto& [key, value] : describe_finality(progress)) report[key] = value;
  report["fills"] = describe_fills(*progress.outcome, markets);
}

std::string format_cell(const json::value& value) {
  if (value.is_null()) return "-";
  if (value.is_bool()) return value.get_bool() ? "yes" : "no";
  return value.is_string() ? std::string(value.get_string()) : json::serialize(value);
}

std::string format_label(std::string key) {
  std::ranges::replace(key, '_', ' ');
  return key;
}

// `rows` holds objects with the same keys. A column of numbers is aligned right.
std::string format_rows(const json::array& rows) {
  std::vector<TableRow> table(1);
  for (const auto& [key, value] : rows.front().as_object()) table[0].push_back(boost::to_upper_copy(format_label(key)));
  std::string alignments(table[0].size(), '>');
  for (const json::value& row : rows) {
    TableRow& cells = table.emplace_back();
    for (const auto& [key, value] : row.as_object()) {
      cells.push_back(format_cell(value));
      if (cells.back().find_first_not_of("-.0123456789") != std::string::npos) alignments.at(cells.size() - 1) = '<';
    }
  }
  return format_table(alignments, table);
}

}  // namespace

Report describe_markets(const Markets& markets) {
  json::array rows;
  for (const Market& market : markets.get_all()) {
    const MarketParameters& parameters = market.parameters;
    rows.emplace_back(json::object{{"market", parameters.name},
                                   {"oracle_price", describe_price(market.status.oracle_price, market)},
                                   {"funding_rate", exchange::format_multiple(market.status.funding_rate_ppb, {1, 9})},
                                   {"tick", format_price(Price(1), market)},
                                   {"lot", format_size(Size(1), market)},
                                   {"min_notional", format_money(parameters.min_notional)},
                                   {"max_leverage", 10'000 / parameters.tiers.front().initial_margin_bps},
                                   {"state", describe_state(market)}});
  }
  return {{"markets", std::move(rows)}};
}

Report describe_balance(const AccountId& account, const AccountSnapshot& snapshot) {
  const AccountView& view = snapshot.view;
  return {{"height", snapshot.height.value},
          {"account", crypto::format_account_id(account)},
          {"balance", format_money(view.balance)},
          {"equity", format_money(view.equity)},
          {"cross_equity", format_money(view.cross_equity)},
          {"initial_margin", format_money(view.initial_margin)},
          {"maintenance_margin", format_money(view.maintenance_margin)},
          {"available", format_money(view.available)},
          {"withdrawable", format_money(view.withdrawable)}};
}

Report describe_positions(const AccountSnapshot& snapshot, const Markets& markets) {
  json::array rows;
  for (const PositionView& position : snapshot.view.positions) {
    if (position.size.value == 0) continue;
    const Market& market = markets.get_market(position.market);
    rows.emplace_back(
        json::object{{"market", market.parameters.name},
                     {"size", format_size(position.size, market)},
                     {"entry_price", format_average_price(position.entry_notional, position.size, market)},
                     {"mark_price", describe_price(position.mark_price, market)},
                     {"unrealized_pnl", format_money(position.unrealized_pnl)},
                     {"unsettled_funding", format_money(position.unsettled_funding)},
                     {"liquidation_price", describe_price(position.liquidation_price, market)},
                     {"leverage", position.leverage},
                     {"margin_mode", get_name(position.mode)},
                     {"market_state", describe_state(market)}});
  }
  return {{"height", snapshot.height.value}, {"positions", std::move(rows)}};
}

Report describe_open_orders(const AccountSnapshot& snapshot, const Markets& markets,
                            std::optional<MarketId> only_market) {
  json::array rows;
  for (const auto& [order, filled_size] : snapshot.view.open_orders) {
    if (order.market != only_market.value_or(order.market)) continue;
    const Market& market = markets.get_market(order.market);
    json::object row = describe_terms(order, market);
    row.insert(
        {{"remaining_size", format_size(order.size, market)}, {"filled_size", format_size(filled_size, market)}});
    rows.emplace_back(std::move(row));
  }
  return {{"height", snapshot.height.value}, {"orders", std::move(rows)}};
}

Report describe_finality(const client::OrderProgress& progress) {
  return {
      {"height", progress.outcome->height.value},
      {"preconfirmed_us", progress.preconfirmed ? json::value(progress.preconfirmation_latency / 1us) : json::value()},
      {"sequenced_us", progress.sequenced ? json::value(progress.sequencing_latency / 1us) : json::value()},
      {"saved_us", progress.final_latency / 1us}};
}

Report describe_placed_order(const PlaceOrder& order, const client::OrderProgress& progress, const Markets& markets) {
  Size filled_size;
  for (const TradingEvent& event : progress.outcome->events) {
    if (const auto* fill = std::get_if<FillEvent>(&event)) filled_size += fill->size;
  }
  const Market& market = markets.get_market(order.market);
  Report report = describe_terms(order, market);
  report.insert({{"size", format_size(order.size, market)}, {"filled_size", format_size(filled_size, market)}});
  if (order.take_profit_price.value != 0)
    report["take_profit_id"] = std::to_string(get_attached_order_id(order.client_order_id, TriggerType::take_profit));
  if (order.stop_loss_price.value != 0)
    report["stop_loss_id"] = std::to_string(get_attached_order_id(order.client_order_id, TriggerType::stop));
  add_order_outcome(report, find_cancel_reason(*progress.outcome, order.client_order_id), filled_size == order.size,
                    progress, markets);
  return report;
}

Report describe_amendment(const AmendOrder& amendment, const client::OrderProgress& progress, const Markets& markets) {
  OrderModifiedEvent order;
  const auto cancel_reason = find_cancel_reason(*progress.outcome, amendment.client_order_id);
  for (const TradingEvent& event : progress.outcome->events) {
    if (const auto* modified = std::get_if<OrderModifiedEvent>(&event)) order = *modified;
    if (const auto* fill = std::get_if<FillEvent>(&event)) order.remaining_size = fill->remaining_size;
  }
  const Market& market = markets.get_market(amendment.market);
  Report report{{"id", std::to_string(amendment.client_order_id)},
                {"market", market.parameters.name},
                {"price", describe_price(order.price, market)},
                {"remaining_size", format_size(cancel_reason ? Size(0) : order.remaining_size, market)}};
  add_order_outcome(report, cancel_reason, order.remaining_size == Size(0), progress, markets);
  return report;
}

Report describe_cancellations(const client::OrderProgress& progress, const Markets& markets) {
  json::array rows;
  for (const TradingEvent& event : progress.outcome->events) {
    const auto* cancelled = std::get_if<OrderCancelledEvent>(&event);
    if (cancelled == nullptr) continue;
    const Market& market = markets.get_market(cancelled->market);
    rows.emplace_back(json::object{{"id", std::to_string(cancelled->client_order_id)},
                                   {"market", market.parameters.name},
                                   {"cancelled_size", format_size(cancelled->remaining_size, market)}});
  }
  Report report = describe_finality(progress);
  report["cancelled_orders"] = std::move(rows);
  return report;
}

std::string format_report(const Report& report) {
  std::vector<TableRow> lines;
  std::string tables;
  for (const auto& [key, value] : report) {
    const json::array* rows = value.if_array();
    if (rows != nullptr && !rows->empty()) {
      tables += (lines.empty() ? "" : "\n") + format_rows(*rows);
    } else if (!value.is_null()) {
      lines.push_back({format_label(key), rows != nullptr ? "none" : format_cell(value)});
    }
  }
  return format_table("<<", lines) + tables;
}

}  // namespace tuvalo::terminal
