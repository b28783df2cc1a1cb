#include "gateway/api_error.hpp"

#include <boost/json/serialize.hpp>

namespace tuvalo::gateway {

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
  json::object object{{"code", static_cast<int>(error.code)}, {"msg", error.message}};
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
