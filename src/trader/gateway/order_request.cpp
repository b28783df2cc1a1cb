#include "gateway/order_request.hpp"

#include "exchange/decimal.hpp"
#include "exchange/limits.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;

constexpr size_t max_name_length = 36;

template <class T>
ApiResult<T> check_positive(const Result<T>& value, std::string_view name, ErrorCode code) {
  if (!value) return make_api_error(ErrorCode::precision, "Parameter '{}': {}.", name, value.error().message);
  if (value->value <= 0) return make_api_error(code, "Parameter '{}' must be above zero.", name);
  return *value;
}

ApiResult<> check_trigger_parameters(const Parameters& parameters) {
  TUVALO_TRY(parameters.get_choice<bool>("workingType", {{"MARK_PRICE", true}}, true));
  if (!TUVALO_TRY(parameters.get_flag("priceProtect"))) return {};
  return make_api_error(ErrorCode::unsupported, "priceProtect is not supported: there is no public last price.");
}

ApiResult<> parse_size_and_reduce_only(const Parameters& parameters, const Market& market, PlaceOrder& order) {
  if (!TUVALO_TRY(parameters.get_flag("closePosition"))) {
    order.size = TUVALO_TRY(parse_quantity(parameters, market));
    order.reduce_only = TUVALO_TRY(parameters.get_flag("reduceOnly"));
    return {};
  }
  order.reduce_only = true;
  if (order.type == OrderType::market && order.trigger != TriggerType::none && !parameters.find("quantity")) return {};
  return make_api_error(ErrorCode::invalid_parameter,
                        "closePosition needs STOP_MARKET or TAKE_PROFIT_MARKET, and no 'quantity'.");
}

ApiResult<TimeInForce> parse_time_in_force(const Parameters& parameters, TimeInForce fallback) {
  return parameters.get_choice<TimeInForce>("timeInForce",
                                            {{"GTC", TimeInForce::gtc},
                                             {"IOC", TimeInForce::ioc},
                                             {"FOK", TimeInForce::fok},
                                             {"GTX", TimeInForce::post_only},
                                             {"GTD", TimeInForce::gtc}},
                                            fallback);
}

// Binance's `GTD` is a `gtc` order with an expiry. Here a `GTX` order can have one too.
ApiResult<uint64_t> parse_expiry(const Parameters& parameters) {
  const std::string_view time_in_force = parameters.find("timeInForce").value_or("");
  const bool needs_expiry = is_equal_ignoring_case(time_in_force, "GTD");
  if (!needs_expiry && !parameters.find("goodTillDate")) return 0;
  if (!needs_expiry && !is_equal_ignoring_case(time_in_force, "GTX"))
    return make_api_error(ErrorCode::invalid_parameter, "Parameter 'goodTillDate' needs the timeInForce GTD or GTX.");
  const uint64_t expiry_time_ms = TUVALO_TRY(parameters.get_integer("goodTillDate"));
  if (expiry_time_ms != 0) return expiry_time_ms;
  return make_api_error(ErrorCode::invalid_parameter, "Parameter 'goodTillDate' must be above zero.");
}

ApiResult<uint16_t> parse_callback_rate(const Parameters& parameters) {
  constexpr int64_t millionths_per_bps = 10'000;
  const Result<Money> percent = exchange::parse_money(TUVALO_TRY(parameters.get_text("callbackRate")));
  if (!percent || percent->value <= 0 || percent->value > exchange::max_trailing_bps * millionths_per_bps ||
      percent->value % (exchange::trailing_step_bps * millionths_per_bps) != 0)
    return make_api_error(ErrorCode::invalid_parameter,
                          "Parameter 'callbackRate' must be from 0.1 to 10, in steps of 0.1.");
  return static_cast<uint16_t>(percent->value / millionths_per_bps);
}

// The first of `names` that is present, or else the last.
std::string_view choose_name(const Parameters& parameters, std::initializer_list<std::string_view> names) {
  return *std::find_if(names.begin(), names.end() - 1,
                       [&](std::string_view name) { return parameters.find(name).has_value(); });
}

// Zero if the parameter is absent.
ApiResult<Price> parse_optional_price(const Parameters& parameters, std::string_view name, const Market& market) {
  return parameters.find(name) ? parse_price(parameters, name, market) : Price(0);
}

ApiResult<> parse_trigger(const Parameters& parameters, const Market& market, PlaceOrder& order) {
  const std::string_view trigger_name = choose_name(parameters, {"stopPrice", "triggerPrice"});
  const std::string_view activation_name = choose_name(parameters, {"activationPrice", "activatePrice"});
  const bool is_trailing = order.trigger == TriggerType::trailing_stop;
  const bool has_trigger_price = order.trigger != TriggerType::none && !is_trailing;
  const bool is_plain = order.trigger == TriggerType::none;
  const std::pair<std::string_view, bool> rules[] = {
      {trigger_name, has_trigger_price},     {activation_name, is_trailing},
      {"callbackRate", is_trailing},         {"oraclePegOffset", is_plain && order.type == OrderType::limit},
      {"attachedTakeProfitPrice", is_plain}, {"attachedStopLossPrice", is_plain}};
  for (const auto& [name, is_allowed] : rules) {
    if (!is_allowed && parameters.find(name))
      return make_api_error(ErrorCode::invalid_parameter, "This order type takes no '{}'.", name);
  }
  if (has_trigger_price) order.trigger_price = TUVALO_TRY(parse_price(parameters, trigger_name, market));
  if (!is_trailing) return {};
  order.trigger_price = TUVALO_TRY(parse_optional_price(parameters, activation_name, market));
  order.trailing_bps = TUVALO_TRY(parse_callback_rate(parameters));
  return {};
}

ApiResult<std::optional<int32_t>> parse_peg_offset(const Parameters& parameters, const Market& market) {
  const std::optional<std::string_view> text = parameters.find("oraclePegOffset");
  if (!text) return std::nullopt;
  const Result<int32_t> offset = exchange::parse_peg_offset(*text, market.parameters);
  if (!offset) return make_api_error(ErrorCode::precision, "Parameter 'oraclePegOffset': {}.", offset.error().message);
  return *offset;
}

ApiResult<std::string> parse_name(const Parameters& parameters) {
  const std::string_view name = parameters.find_any({"newClientOrderId", "clientAlgoId"}).value_or("");
  const auto is_allowed = [](char character) {
    return std::isalnum(static_cast<unsigned char>(character)) != 0 ||
           std::string_view(".:/_-").find(character) != std::string_view::npos;
  };
  if (name.size() <= max_name_length && std::ranges::all_of(name, is_allowed)) return std::string(name);
  return make_api_error(ErrorCode::invalid_client_order_id,
                        "A client order id has at most {} letters, digits and characters of .:/_-", max_name_length);
}

}  // namespace

ApiResult<Price> parse_price(const Parameters& parameters, std::string_view name, const Market& market) {
  return check_positive(exchange::parse_price(TUVALO_TRY(parameters.get_text(name)), market.parameters), name,
                        ErrorCode::invalid_price);
}

ApiResult<Size> parse_quantity(const Parameters& parameters, const Market& market, std::string_view name) {
  return check_positive(exchange::parse_size(TUVALO_TRY(parameters.get_text(name)), market.parameters), name,
                        ErrorCode::invalid_quantity);
}

ApiResult<Side> parse_side(const Parameters& parameters) {
  return parameters.get_choice<Side>("side", {{"BUY", Side::buy}, {"SELL", Side::sell}});
}

ApiResult<ReplyStage> parse_reply_stage(const Parameters& parameters, ReplyStage fallback) {
  return parameters.get_choice<ReplyStage>(
      "newOrderRespType",
      {{"ACK", ReplyStage::preconfirmed}, {"SEQUENCED", ReplyStage::sequenced}, {"RESULT", ReplyStage::saved}},
      fallback);
}

ApiResult<> check_modify_parameters(const Parameters& parameters, const PlaceOrder& terms) {
  const std::pair<const char*, bool> changes[] = {
      {"side", parameters.find("side") && TUVALO_TRY(parse_side(parameters)) != terms.side},
      {"type", !is_equal_ignoring_case(parameters.find("type").value_or("LIMIT"), "LIMIT")},
      {"timeInForce", TUVALO_TRY(parse_time_in_force(parameters, terms.time_in_force)) != terms.time_in_force},
      {"reduceOnly",
       parameters.find("reduceOnly") && TUVALO_TRY(parameters.get_flag("reduceOnly")) != terms.reduce_only},
      {"closePosition", TUVALO_TRY(parameters.get_flag("closePosition"))},
      {"maxSlippageBps", parameters.find("maxSlippageBps").has_value()},
      {"stopPrice", parameters.find("stopPrice").has_value()},
      {"triggerPrice", parameters.find("triggerPrice").has_value()},
      {"timeInForce",
       terms.expiry_time_ms == 0 && is_equal_ignoring_case(parameters.find("timeInForce").value_or(""), "GTD")},
      {"goodTillDate",
       TUVALO_TRY(parameters.get_integer("goodTillDate", UINT64_MAX, terms.expiry_time_ms)) != terms.expiry_time_ms}};
  for (const auto& [name, is_changed] : changes) {
    if (!is_changed) continue;
    return make_api_error(ErrorCode::invalid_parameter, "A modify cannot change '{}', only 'price' and 'quantity'.",
                          name);
  }
  return check_trigger_parameters(parameters);
}

ApiResult<OrderRequest> parse_order_request(const Parameters& parameters, const Markets& markets) {
  const Market& market = *TUVALO_TRY(markets.require_symbol(parameters));
  using Kind = std::pair<OrderType, TriggerType>;
  const auto [type, trigger] = TUVALO_TRY(
      parameters.get_choice<Kind>("type", {{"LIMIT", {OrderType::limit, TriggerType::none}},
                                           {"MARKET", {OrderType::market, TriggerType::none}},
                                           {"STOP", {OrderType::limit, TriggerType::stop}},
                                           {"STOP_MARKET", {OrderType::market, TriggerType::stop}},
                                           {"TAKE_PROFIT", {OrderType::limit, TriggerType::take_profit}},
                                           {"TAKE_PROFIT_MARKET", {OrderType::market, TriggerType::take_profit}},
                                           {"TRAILING_STOP_MARKET", {OrderType::market, TriggerType::trailing_stop}}}));
  PlaceOrder order{.market = market.id, .type = type, .trigger = trigger};
  order.side = TUVALO_TRY(parse_side(parameters));
  if (trigger != TriggerType::none) TUVALO_TRY(check_trigger_parameters(parameters));
  TUVALO_TRY(parse_size_and_reduce_only(parameters, market, order));
  order.time_in_force = TUVALO_TRY(parse_time_in_force(parameters, TimeInForce::gtc));
  order.max_slippage_bps = TUVALO_TRY(parameters.get_integer("maxSlippageBps", 10'000, order.max_slippage_bps));

  if (type == OrderType::limit) order.price = TUVALO_TRY(parse_price(parameters, "price", market));
  TUVALO_TRY(parse_trigger(parameters, market, order));
  if (type == OrderType::market && parameters.find("price")) {
    return make_api_error(ErrorCode::invalid_parameter, "A market order takes no 'price'.");
  }
  if (type == OrderType::limit && parameters.find("maxSlippageBps")) {
    return make_api_error(ErrorCode::invalid_parameter, "A limit order takes no 'maxSlippageBps'.");
  }
  order.peg_offset = TUVALO_TRY(parse_peg_offset(parameters, market));
  order.expiry_time_ms = TUVALO_TRY(parse_expiry(parameters));
  order.take_profit_price = TUVALO_TRY(parse_optional_price(parameters, "attachedTakeProfitPrice", market));
  order.stop_loss_price = TUVALO_TRY(parse_optional_price(parameters, "attachedStopLossPrice", market));
  const ReplyStage reply_stage = TUVALO_TRY(parse_reply_stage(parameters, ReplyStage::preconfirmed));
  return OrderRequest{order, TUVALO_TRY(parse_name(parameters)), reply_stage};
}

}  // namespace tuvalo::gateway
