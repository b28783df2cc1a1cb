// Binance's WebSocket API: requests {"id", "method", "params"} on one connection, which start in the order sent and are
// answered as each completes. Every method is an endpoint of the HTTP API.
#pragma once

#include "gateway/router.hpp"

namespace tuvalo::gateway {

inline constexpr std::string_view websocket_api_path = "/ws-fapi/v1";

// For one connection. The arguments must outlive the server.
net::WebSocketHandlers make_websocket_api_handlers(Router& router, net::ConnectionTable& socket_table,
                                                   const Clock& clock);

}  // namespace tuvalo::gateway
