#include "gateway/refusals.hpp"
#include "gateway/view_format.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;

const char* format_side(Side side) { return side == Side::buy ? "BUY" : "SELL"; }

const char* format_time_in_force(const PlaceOrder& terms) {
  if (terms.time_in_force == TimeInForce::gtc && terms.expiry_time_ms != 0) return "GTD";
  return std::array{"GTC", "IOC", "FOK", "GTX"}.at(static_cast<size_t>(terms.time_in_force));
}

// In percent.
std::string format_callback_rate(const PlaceOrder& terms) {
  return exchange::format_multiple(terms.trailing_bps / 10, {1, 1});
}

// A trailing stop has none: its `trigger_price` is Binance's activation price.
std::string format_trigger_price(const PlaceOrder& terms, const Market& market) {
  return format_price(terms.trigger == TriggerType::trailing_stop ? Price(0) : terms.trigger_price, market);
}

const char* format_type(OrderType type, TriggerType trigger) {
  const bool is_market = type == OrderType::market;
  if (trigger == TriggerType::trailing_stop) return "TRAILING_STOP_MARKET";
  if (trigger == TriggerType::stop) return is_market ? "STOP_MARKET" : "STOP";
  if (trigger == TriggerType::take_profit) return is_market ? "TAKE_PROFIT_MARKET" : "TAKE_PROFIT";
  return is_market ? "MARKET" : "LIMIT";
}

const char* format_current_type(const Order& order) {
  return format_type(order.terms.type, order.awaits_trigger() ? order.terms.trigger : TriggerType::none);
}

const char* format_status(const Order& order) {
  switch (order.status) {
    case OrderStatus::pending:
    case OrderStatus::open:
      return order.filled_size.value > 0 ? "PARTIALLY_FILLED" : "NEW";
    case OrderStatus::filled:
      return "FILLED";
    case OrderStatus::cancelled:
      return "CANCELED";
    case OrderStatus::expired:
      return order.reason == get_name(CancelReason::self_trade) ? "EXPIRED_IN_MATCH" : "EXPIRED";
    case OrderStatus::rejected:
      return "REJECTED";
    case OrderStatus::dropped:
      return "EXPIRED";
    case OrderStatus::unknown:
      break;
  }
  return "UNKNOWN";
}

const char* format_algo_status(const Order& order) {
  if (!order.is_triggered) return format_status(order);
  if (!order.has_ended()) return "TRIGGERED";
  return order.filled_size.value > 0 ? "FINISHED" : format_status(order);
}

const char* format_stage(const Order& order) {
  if (order.status == OrderStatus::dropped) return "dropped";
  if (order.status == OrderStatus::unknown) return "unknown";
  if (order.status != OrderStatus::pending) return "saved";
  if (order.is_queued) return "queued";
  if (order.timeline.leader) return "preconfirmed";
  return order.reason.empty() ? "sent" : "refused";
}

// Each of these is null while an outage leaves its value unknown.
json::value describe_filled_size(const Order& order, const Market& market) {
  return order.is_filled_size_known() ? json::value(format_size(order.filled_size, market)) : json::value();
}

json::value describe_price(const Order& order, const Market& market) {
  const bool is_known = !order.is_price_unknown || order.had_no_effect();
  return is_known ? json::value(format_price(order.terms.price, market)) : json::value();
}

json::value describe_size(const Order& order, const Market& market) {
  const bool is_known = !order.is_size_unknown || order.had_no_effect();
  return is_known ? json::value(format_size(order.terms.size, market)) : json::value();
}

void clear_unknown_terms(json::object& object, const Order& order, std::initializer_list<std::string_view> keys) {
  if (!order.is_type_unknown) return;
  for (const std::string_view key : keys) object[key] = nullptr;
}

// Clients replace a null cost with the filled size times the limit price.
std::string describe_filled_notional(const Order& order) {
  return order.is_filled_notional_known() ? format_money(order.filled_notional) : unknown_amount;
}

std::string describe_average_price(const Order& order, const Market& market) {
  return order.is_filled_notional_known() ? format_average_price(order.filled_notional, order.filled_size, market)
                                          : unknown_amount;
}

// The fields that Binance does not have.
void add_timeline(json::object& object, const Order& order, const Market& market) {
  const Timeline& timeline = order.timeline;
  const auto set_if_reached = [&](std::string_view key, uint64_t value) {
    object[key] = value != 0 ? json::value(value) : json::value();
  };
  object["stage"] = format_stage(order);
  object["reason"] = order.reason.empty() ? json::value() : json::value(order.reason);
  if (!order.reason.empty()) object["reasonText"] = explain_refusal(order.reason, market);
  if (!order.forced_fill_type) object["chainOrderId"] = std::to_string(order.terms.client_order_id);
  set_if_reached("submitTimeUs", timeline.submit_time_us);
  set_if_reached("preconfirmedTimeUs", timeline.preconfirmed_time_us);
  set_if_reached("savedTimeUs", timeline.saved_time_us);
  set_if_reached("height", timeline.height.value);
  object["leader"] = timeline.leader ? json::value(*timeline.leader) : json::value();
}

const char* format_execution_type(const OrderChange& change) {
  if (change.kind == ChangeKind::traded) return "TRADE";
  if (change.kind == ChangeKind::modified) return "AMENDMENT";
  if (change.kind == ChangeKind::change_failed) return "REJECTED";
  if (change.kind != ChangeKind::ended) return "NEW";
  if (change.order.status == OrderStatus::unknown) return "UNKNOWN";
  return change.order.status == OrderStatus::cancelled ? "CANCELED" : "EXPIRED";
}

// The fields that both kinds of event have.
json::object describe_event_terms(const Order& order, const Market& market) {
  const PlaceOrder& terms = order.terms;
  return {{"s", market.parameters.name},
          {"S", format_side(terms.side)},
          {"ps", "BOTH"},
          {"f", format_time_in_force(terms)},
          {"q", describe_size(order, market)},
          {"p", describe_price(order, market)},
          {"ap", describe_average_price(order, market)},
          {"R", terms.reduce_only},
          {"wt", "MARK_PRICE"},
          {"cp", order.closes_position},
          {"pP", false},
          {"V", "EXPIRE_MAKER"},
          {"pm", "NONE"},
          {"gtd", terms.expiry_time_ms},
          {"T", order.update_time_ms},
          {"reason", order.reason}};
}

json::object describe_algo_event(const Order& order, const Market& market) {
  json::object fields = describe_event_terms(order, market);
  fields.insert({{"caid", order.name},
                 {"aid", order.id},
                 {"at", "CONDITIONAL"},
                 {"o", format_type(order.terms.type, order.terms.trigger)},
                 {"X", format_algo_status(order)},
                 {"ai", order.is_triggered ? std::to_string(order.id) : ""},
                 {"aq", describe_filled_size(order, market)},
                 {"z", describe_filled_size(order, market)},
                 {"rm", order.reason},
                 {"tp", format_trigger_price(order.terms, market)}});
  return fields;
}

json::object describe_trade_event(const OrderChange& change, const Market& market) {
  const Order& order = change.order;
  const Trade trade = change.trade.value_or(Trade{});
  json::object fields = describe_event_terms(order, market);
  fields.insert({{"c", order.name},
                 {"i", order.id},
                 {"o", order.forced_fill_type == FillType::liquidation ? "LIQUIDATION" : format_current_type(order)},
                 {"ot", format_type(order.terms.type, order.terms.trigger)},
                 {"sp", format_trigger_price(order.terms, market)},
                 {"x", format_execution_type(change)},
                 {"X", format_status(order)},
                 {"z", describe_filled_size(order, market)},
                 {"l", format_size(trade.fill.size, market)},
                 {"L", format_price(trade.fill.price, market)},
                 {"n", format_money(trade.fill.fee)},
                 {"N", settlement_asset},
                 {"t", trade.id},
                 {"m", trade.fill.type == FillType::maker},
                 {"b", unknown_amount},
                 {"a", unknown_amount},
                 {"si", 0},
                 {"ss", 0},
                 {"rp", format_money(trade.fill.realized_pnl)}});
  if (order.terms.trigger == TriggerType::trailing_stop)
    fields.insert({{"AP", format_price(order.terms.trigger_price, market)}, {"cr", format_callback_rate(order.terms)}});
  clear_unknown_terms(fields, order, {"o", "ot", "f", "sp", "R", "cp"});
  return fields;
}

// The fields that plain and algo orders share.
json::object describe_terms(const Order& order, const Market& market) {
  constexpr size_t max_field_count = 40;
  const PlaceOrder& terms = order.terms;
  json::object object(max_field_count);
  object.insert({{"symbol", market.parameters.name},
                 {"side", format_side(terms.side)},
                 {"positionSide", "BOTH"},
                 {"timeInForce", format_time_in_force(terms)},
                 {"price", describe_price(order, market)},
                 {"executedQty", describe_filled_size(order, market)},
                 {"reduceOnly", terms.reduce_only},
                 {"closePosition", order.closes_position},
                 {"workingType", "MARK_PRICE"},
                 {"priceProtect", false},
                 {"priceMatch", "NONE"},
                 {"selfTradePreventionMode", "EXPIRE_MAKER"},
                 {"goodTillDate", terms.expiry_time_ms},
                 {"updateTime", order.update_time_ms}});
  if (terms.trigger == TriggerType::trailing_stop) {
    object.insert({{"activatePrice", format_price(terms.trigger_price, market)},
                   {"priceRate", format_callback_rate(terms)},
                   {"callbackRate", format_callback_rate(terms)}});
  }
  if (terms.peg_offset) object["oraclePegOffset"] = format_price(Price(*terms.peg_offset), market);
  for (const auto& [key, trigger, price] :
       {std::tuple("takeProfitChainOrderId", TriggerType::take_profit, terms.take_profit_price),
        std::tuple("stopLossChainOrderId", TriggerType::stop, terms.stop_loss_price)}) {
    if (price.value != 0) object[key] = std::to_string(get_attached_order_id(terms.client_order_id, trigger));
  }
  add_timeline(object, order, market);
  return object;
}

}  // namespace

json::object describe_order(const Order& order, const Market& market) {
  const PlaceOrder& terms = order.terms;
  json::object object = describe_terms(order, market);
  object.insert({{"orderId", order.id},
                 {"clientOrderId", order.name},
                 {"status", format_status(order)},
                 {"type", format_current_type(order)},
                 {"origType", format_type(terms.type, terms.trigger)},
                 {"stopPrice", format_trigger_price(terms, market)},
                 {"origQty", describe_size(order, market)},
                 {"cumQty", describe_filled_size(order, market)},
                 {"cumQuote", describe_filled_notional(order)},
                 {"avgPrice", describe_average_price(order, market)},
                 {"time", order.create_time_ms}});
  clear_unknown_terms(object, order, {"type", "origType", "timeInForce", "stopPrice", "reduceOnly", "closePosition"});
  return object;
}

json::object describe_algo_order(const Order& order, const Market& market) {
  const PlaceOrder& terms = order.terms;
  json::object object = describe_terms(order, market);
  object.insert({{"algoId", order.id},
                 {"clientAlgoId", order.name},
                 {"algoType", "CONDITIONAL"},
                 {"algoStatus", format_algo_status(order)},
                 {"orderType", format_type(terms.type, terms.trigger)},
                 {"triggerPrice", format_trigger_price(terms, market)},
                 {"quantity", describe_size(order, market)},
                 {"actualOrderId", order.is_triggered ? std::to_string(order.id) : ""},
                 {"actualQty", describe_filled_size(order, market)},
                 {"actualPrice", describe_average_price(order, market)},
                 {"createTime", order.create_time_ms}});
  if (order.is_triggered)
    object.insert({{"cumQuote", describe_filled_notional(order)}, {"avgPrice", describe_average_price(order, market)}});
  return object;
}

json::object describe_trade(const Trade& trade, const Market& market) {
  const FillEvent& fill = trade.fill;
  return {{"id", trade.id},
          {"orderId", trade.order_id},
          {"symbol", market.parameters.name},
          {"side", format_side(fill.side)},
          {"positionSide", "BOTH"},
          {"buyer", fill.side == Side::buy},
          {"maker", fill.type == FillType::maker},
          {"price", format_price(fill.price, market)},
          {"qty", format_size(fill.size, market)},
          {"quoteQty", format_money(trade.notional)},
          {"realizedPnl", format_money(fill.realized_pnl)},
          {"commission", format_money(fill.fee)},
          {"commissionAsset", settlement_asset},
          {"marginAsset", settlement_asset},
          {"time", trade.time_ms},
          {"fillType", get_name(fill.type)},
          {"height", trade.height.value},
          {"stealthAddress", to_hex(trade.stealth_address)}};
}

std::vector<json::object> describe_order_change(const OrderChange& change, const Market& market, uint64_t now_ms) {
  std::vector<json::object> events;
  const auto add_event = [&](const char* type, json::object fields) {
    if (!change.order.is_filled_notional_known()) fields["Z"] = unknown_amount;
    events.push_back({{"e", type}, {"E", now_ms}, {"T", change.order.update_time_ms}});
    events.back().emplace("o", std::move(fields));
  };
  const bool has_finished = change.order.is_triggered && change.order.has_ended();
  if (change.order.awaits_trigger() || change.kind == ChangeKind::triggered || has_finished) {
    add_event("ALGO_UPDATE", describe_algo_event(change.order, market));
  }
  if (!change.order.awaits_trigger() || change.kind == ChangeKind::change_failed) {
    add_event("ORDER_TRADE_UPDATE", describe_trade_event(change, market));
  }
  return events;
}

}  // namespace tuvalo::gateway
