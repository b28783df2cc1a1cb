#include "gateway/known_parameters.hpp"

#include <fmt/ranges.h>

#include <charconv>
#include <cmath>
#include <map>

namespace tuvalo::gateway {
namespace {

using Names = std::vector<std::string_view>;

// The gateway has no rate limit to return, so returnRateLimits changes nothing.
constexpr std::string_view common_names[] = {"timestamp", "signature", "recvWindow", "apiKey", "returnRateLimits"};

constexpr std::pair<std::string_view, std::string_view> synonyms[] = {
    {"stopPrice", "triggerPrice"},         {"orderId", "algoId"}, {"newClientOrderId", "clientAlgoId"},
    {"origClientOrderId", "clientAlgoId"}, {"symbol", "pair"},    {"orderIdList", "origClientOrderIdList"},
    {"activationPrice", "activatePrice"}};

Names join_names(Names names, const Names& other_names) {
  names.insert(names.end(), other_names.begin(), other_names.end());
  return names;
}

Names list_order_term_names() {
  return {"symbol",
          "side",
          "type",
          "quantity",
          "price",
          "timeInForce",
          "reduceOnly",
          "closePosition",
          "newClientOrderId",
          "clientAlgoId",
          "newOrderRespType",
          "stopPrice",
          "triggerPrice",
          "maxSlippageBps",
          "positionSide",
          "priceMatch",
          "selfTradePreventionMode",
          "algoType",
          "workingType",
          "priceProtect",
          "goodTillDate"};
}

std::map<std::string_view, Names> list_names_by_route() {
  const Names terms = list_order_term_names();
  const Names reference{"symbol", "orderId", "origClientOrderId", "algoId", "clientAlgoId"};
  const Names page{"symbol", "startTime", "endTime", "limit", "page"};
  const std::pair<Names, Names> groups[] = {
      {{"POST /fapi/v1/order", "POST /fapi/v1/order/test", "POST /fapi/v1/algoOrder"},
       join_names(terms, {"callbackRate", "activationPrice", "activatePrice", "oraclePegOffset",
                          "attachedTakeProfitPrice", "attachedStopLossPrice"})},
      {{"PUT /fapi/v1/order"}, join_names(terms, {"orderId", "origClientOrderId", "algoId"})},
      {{"GET /fapi/v1/order", "GET /fapi/v1/openOrder", "GET /fapi/v1/algoOrder"}, reference},
      {{"DELETE /fapi/v1/order", "DELETE /fapi/v1/algoOrder"}, join_names(reference, {"newOrderRespType"})},
      {{"POST /fapi/v1/batchOrders"}, {"batchOrders", "newOrderRespType", "atomic", "cancelOrders"}},
      {{"PUT /fapi/v1/batchOrders"}, {"batchOrders", "newOrderRespType"}},
      {{"DELETE /fapi/v1/batchOrders"}, {"symbol", "orderIdList", "origClientOrderIdList", "newOrderRespType"}},
      {{"GET /fapi/v1/openOrders", "DELETE /fapi/v1/allOpenOrders", "DELETE /fapi/v1/algoOpenOrders",
        "GET /fapi/v2/account", "GET /fapi/v3/account", "GET /fapi/v2/positionRisk", "GET /fapi/v3/positionRisk",
        "GET /fapi/v1/symbolConfig", "GET /fapi/v1/premiumIndex", "GET /fapi/v1/leverageBracket",
        "GET /fapi/v1/commissionRate"},
       {"symbol"}},
      {{"GET /fapi/v1/openAlgoOrders"}, {"symbol", "algoId", "algoType"}},
      {{"GET /fapi/v1/allOrders"}, join_names(page, {"orderId"})},
      {{"GET /fapi/v1/allAlgoOrders"}, join_names(page, {"algoId", "algoType"})},
      {{"GET /fapi/v1/forceOrders"}, join_names(page, {"autoCloseType"})},
      {{"GET /fapi/v1/userTrades"}, join_names(page, {"orderId", "fromId"})},
      {{"GET /fapi/v1/income"}, join_names(page, {"incomeType"})},
      {{"GET /fapi/v1/fundingRate"}, page},
      {{"GET /fapi/v1/klines", "GET /fapi/v1/markPriceKlines", "GET /fapi/v1/indexPriceKlines"},
       join_names(page, {"pair", "interval"})},
      {{"GET /fapi/v1/depth"}, {"symbol", "limit"}},
      {{"GET /fapi/v1/ticker/24hr", "GET /fapi/v1/ticker/bookTicker", "GET /fapi/v1/ticker/price",
        "GET /fapi/v2/ticker/price"},
       {"symbol"}},
      // These always fail, with a more useful cause.
      {{"GET /fapi/v1/trades", "GET /fapi/v1/historicalTrades", "GET /fapi/v1/aggTrades", "GET /fapi/v1/openInterest"},
       join_names(page, {"fromId"})},
      {{"POST /fapi/v1/positionSide/dual"}, {"dualSidePosition"}},
      {{"POST /fapi/v1/multiAssetsMargin"}, {"multiAssetsMargin"}},
      {{"POST /fapi/v1/leverage"}, {"symbol", "leverage"}},
      {{"POST /fapi/v1/marginType"}, {"symbol", "marginType"}},
      {{"POST /fapi/v1/positionMargin"}, {"symbol", "amount", "type", "positionSide"}},
      {{"POST /fapi/v1/countdownCancelAll"}, {"symbol", "countdownTime", "scope"}},
      {{"POST /tuvalo/v1/makerProtection"}, {"symbol", "windowMs", "maxQuantity", "maxFillCount"}},
      // An account has one listen key.
      {{"PUT /fapi/v1/listenKey", "DELETE /fapi/v1/listenKey"}, {"listenKey"}},
      {{"GET /tuvalo/v1/orders"}, {"limit"}},
      {{"GET /tuvalo/v1/prices"}, {"symbol", "startTime"}},
      {{"GET /tuvalo/v1/statement", "GET /tuvalo/v2/statement"}, {"limit", "fromIndex", "proveComplete"}}};
  std::map<std::string_view, Names> names_by_route;
  for (const auto& [route_names, names] : groups) {
    for (const std::string_view route_name : route_names) names_by_route.emplace(route_name, names);
  }
  return names_by_route;
}

bool contains_name(ParameterNames names, std::string_view name) {
  return std::ranges::any_of(names, [&](std::string_view known) { return is_equal_ignoring_case(known, name); });
}

// Returns NaN unless `text` is a number.
double parse_number(std::string_view text) {
  double number = NAN;
  return std::from_chars(text.begin(), text.end(), number).ptr == text.end() ? number : NAN;
}

// ccxt's WebSocket methods send each of its own options beside the Binance parameter to which they translate it.
// Returns whether `name` is such an option, and the other parameters already have its effect.
bool is_redundant_option(const Parameters& parameters, ParameterNames names, std::string_view name,
                         std::string_view value) {
  const auto has_name = [&](std::string_view option) { return is_equal_ignoring_case(name, option); };
  if (has_name("clientOrderId"))
    return parameters.find_any({"origClientOrderId", "newClientOrderId", "clientAlgoId"}) == value;
  // These two have selected the endpoint.
  if (has_name("useV2")) return value == "true" || value == "false";
  if (has_name("type")) return value == "swap" || value == "future";
  if (!contains_name(names, "timeInForce")) return false;
  if (has_name("selfTradePrevention"))
    return is_equal_ignoring_case(parameters.find("selfTradePreventionMode").value_or(""), value);
  if (has_name("hedged")) return value == "false";
  if (has_name("postOnly"))
    return value == (is_equal_ignoring_case(parameters.find("timeInForce").value_or(""), "GTX") ? "true" : "false");
  if (!has_name("stopLossPrice") && !has_name("takeProfitPrice")) return false;
  // ccxt rounds the trigger price to the tick, and not the option.
  constexpr double max_rounding_error = 0.001;
  const double trigger_price = parse_number(parameters.find_any({"stopPrice", "triggerPrice"}).value_or(""));
  return parameters.find("type").value_or("").starts_with(has_name("stopLossPrice") ? "STOP" : "TAKE_PROFIT") &&
         std::abs(parse_number(value) / trigger_price - 1) <= max_rounding_error;
}

tl::unexpected<ApiError> make_unknown_parameter_error(std::string_view name, ParameterNames names) {
  // Binance defines these, for features that the chain lacks.
  constexpr std::string_view unsupported_names[] = {"icebergQty", "modifyId"};
  if (contains_name(unsupported_names, name))
    return make_api_error(ErrorCode::unsupported, "Parameter '{}' is not supported.", name);
  return make_api_error(ErrorCode::unknown_parameter, "Unknown parameter '{:.64}'. This endpoint takes: {}.",
                        net::encode_url_component(name),
                        names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", ")));
}

ApiResult<> check_enumerations(const Parameters& parameters) {
  // Those of Binance. A type that the chain never produces has no rows.
  static const Names income_types{"TRANSFER",
                                  "REALIZED_PNL",
                                  "FUNDING_FEE",
                                  "COMMISSION",
                                  "INSURANCE_CLEAR",
                                  "WELCOME_BONUS",
                                  "REFERRAL_KICKBACK",
                                  "COMMISSION_REBATE",
                                  "API_REBATE",
                                  "CONTEST_REWARD",
                                  "CROSS_COLLATERAL_TRANSFER",
                                  "OPTIONS_PREMIUM_FEE",
                                  "OPTIONS_SETTLE_PROFIT",
                                  "INTERNAL_TRANSFER",
                                  "AUTO_EXCHANGE",
                                  "DELIVERED_SETTELMENT",
                                  "COIN_SWAP_DEPOSIT",
                                  "COIN_SWAP_WITHDRAW",
                                  "POSITION_LIMIT_INCREASE_FEE"};
  if (const auto type = parameters.find("incomeType"); type && std::ranges::count(income_types, *type) == 0) {
    return make_api_error(ErrorCode::invalid_parameter, "Parameter 'incomeType' must be one of: {}.",
                          fmt::join(income_types, " "));
  }
  if (!is_equal_ignoring_case(parameters.find("positionSide").value_or("BOTH"), "BOTH"))
    return make_api_error(ErrorCode::hedge_mode, "positionSide must be BOTH: there is no hedge mode.");
  TUVALO_TRY(parameters.get_choice<bool>("priceMatch", {{"NONE", true}}, true));
  TUVALO_TRY(parameters.get_choice<bool>("selfTradePreventionMode", {{"EXPIRE_MAKER", true}}, true));
  TUVALO_TRY(parameters.get_choice<bool>("algoType", {{"CONDITIONAL", true}}, true));
  // Clients send the next two with every order. They apply only to a trigger.
  TUVALO_TRY(parameters.get_choice<bool>("workingType", {{"MARK_PRICE", true}, {"CONTRACT_PRICE", true}}, true));
  TUVALO_TRY(parameters.get_flag("priceProtect"));
  TUVALO_TRY(parameters.get_flag("reduceOnly"));
  return {};
}

}  // namespace

ParameterNames find_parameter_names(std::string_view route_name) {
  static const std::map<std::string_view, Names> names_by_route = list_names_by_route();
  const auto entry = names_by_route.find(route_name);
  return entry != names_by_route.end() ? ParameterNames(entry->second) : ParameterNames();
}

ApiResult<> check_known_parameters(const Parameters& parameters, ParameterNames names) {
  for (const auto& [name, value] : parameters.get_all()) {
    if (value.empty() || contains_name(names, name) || contains_name(common_names, name)) continue;
    if (!is_redundant_option(parameters, names, name, value)) return make_unknown_parameter_error(name, names);
  }
  for (const auto& [name, other_name] : synonyms) {
    const std::optional<std::string_view> value = parameters.find(name);
    if (!value || parameters.find(other_name).value_or(*value) == *value) continue;
    return make_api_error(ErrorCode::invalid_parameter, "Parameters '{}' and '{}' differ. Send one of them.", name,
                          other_name);
  }
  return check_enumerations(parameters);
}

ApiResult<> check_stream_parameters(const net::HttpFields& query, std::span<const std::string> event_types) {
  constexpr std::string_view names[] = {"streams", "listenKey", "events"};
  // Those of Binance, of which the gateway sends the first four.
  constexpr std::string_view known_types[] = {
      "ORDER_TRADE_UPDATE",    "ALGO_UPDATE", "ACCOUNT_UPDATE",
      "ACCOUNT_CONFIG_UPDATE", "TRADE_LITE",  "MARGIN_CALL",
      "STRATEGY_UPDATE",       "GRID_UPDATE", "CONDITIONAL_ORDER_TRIGGER_REJECT",
      "listenKeyExpired"};
  for (const auto& [name, value] : query) {
    if (std::ranges::count(names, name) == 0) return make_unknown_parameter_error(name, names);
  }
  for (const std::string& type : event_types) {
    if (std::ranges::count(known_types, type) > 0) continue;
    return make_api_error(ErrorCode::invalid_parameter, "Parameter 'events' has the unknown type '{:.64}'.",
                          net::encode_url_component(type));
  }
  return {};
}

}  // namespace tuvalo::gateway
