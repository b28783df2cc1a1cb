// Errors in Binance's form: a negative code, which bots branch on, and a message that names the cause.
#pragma once

#include <boost/json/value.hpp>

#include "net/http.hpp"
#include "protocol/client_messages.hpp"

namespace tuvalo::gateway {

namespace json = boost::json;

enum class ErrorCode : int16_t {
  unavailable = -1001,  // Nothing took effect.
  too_many_requests = -1003,
  outcome_unknown = -1007,
  overloaded = -1008,
  unsupported = -1020,
  timestamp = -1021,
  signature = -1022,
  malformed_parameter = -1100,
  duplicate_parameter = -1101,
  missing_parameter = -1102,
  unknown_parameter = -1103,
  precision = -1111,
  invalid_order_type = -1116,
  invalid_symbol = -1121,
  invalid_listen_key = -1125,
  invalid_parameter = -1130,
  order_rejected = -2010,
  cancel_rejected = -2011,
  no_such_order = -2013,
  not_authorized = -2015,
  insufficient_margin = -2019,
  would_trigger_immediately = -2021,
  reduce_only = -2022,
  too_many_open_orders = -2025,
  max_position = -2027,
  invalid_price = -4001,
  invalid_quantity = -4003,
  invalid_client_order_id = -4015,
  invalid_leverage = -4028,
  margin_type_locked = -4048,
  no_isolated_position = -4054,
  hedge_mode = -4061,
  duplicate_client_order_id = -4116,
  price_band = -4131,
  market_not_trading = -4140,
  market_closed = -4141,
  min_notional = -4164,
  fill_or_kill = -5021,
  post_only = -5022,
};

struct ApiError {
  ErrorCode code = ErrorCode::unavailable;
  std::string message;
  json::value data = nullptr;  // Further details, if any.
};

template <class T = void>
using ApiResult = Result<T, ApiError>;

template <class... Args>
[[nodiscard]] tl::unexpected<ApiError> make_api_error(ErrorCode code, fmt::format_string<Args...> format,
                                                      Args&&... args) {
  return tl::unexpected(ApiError{code, fmt::format(format, std::forward<Args>(args)...)});
}

json::value describe_error(const ApiError& error);
unsigned get_http_status(const ApiResult<json::value>& result);
std::string format_body(const ApiResult<json::value>& result);
net::HttpResponse make_response(const ApiResult<json::value>& result);
// Fails unless the request asks for an upgrade.
[[nodiscard]] ApiResult<> accept_websocket(net::HttpResponder& responder, net::WebSocketHandlers handlers);

}  // namespace tuvalo::gateway
