#include "gateway/api_error.hpp"

#include <boost/json/serialize.hpp>

namespace tuvalo::gateway {
namespace {

// Hummingbot recognizes these errors by Binance's text, and without it takes an unknown outcome for a failure.
std::string_view get_binance_text(ErrorCode code) {
  switch (code) {
    case ErrorCode::outcome_unknown:
      return "Unknown error, please check your request or try again later.";
    case ErrorCode::cancel_rejected:
      return "Unknown order sent.";
    case ErrorCode::no_such_order:
      return "Order does not exist.";
    case ErrorCode::timestamp:
      return "Timestamp for this request is outside of the recvWindow.";
    default:
      return "";
  }
}

}  // namespace

unsigned get_http_status(const ApiResult<json::value>& result) {
  if (result) return 200;
  switch (result.error().code) {
    case ErrorCode::unavailable:
    case ErrorCode::outcome_unknown:
    case ErrorCode::overloaded:
      return 503;
    case ErrorCode::too_many_requests:
      return 429;
    case ErrorCode::not_authorized:
      return 401;
    default:
      return 400;
  }
}

json::value describe_error(const ApiError& error) {
  std::string message = error.message;
  if (const std::string_view text = get_binance_text(error.code); message.find(text) == std::string::npos)
    message.append(" ").append(text);
  json::object object{{"code", static_cast<int>(error.code)}, {"msg", message}};
  if (!error.data.is_null()) object["data"] = error.data;
  return object;
}

std::string format_body(const ApiResult<json::value>& result) {
  return result ? json::serialize(*result) : json::serialize(describe_error(result.error()));
}

net::HttpResponse make_response(const ApiResult<json::value>& result) {
  return {.status = get_http_status(result), .body = format_body(result), .headers = {{"Cache-Control", "no-store"}}};
}

ApiResult<> accept_websocket(net::HttpResponder& responder, net::WebSocketHandlers handlers) {
  if (!responder.is_websocket_upgrade()) return make_api_error(ErrorCode::unsupported, "Expected a WebSocket upgrade.");
  responder.accept_websocket(std::move(handlers));
  return {};
}

}  // namespace tuvalo::gateway
