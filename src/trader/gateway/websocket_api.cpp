#include "gateway/websocket_api.hpp"

#include <boost/json/serialize.hpp>

#include "gateway/request_guard.hpp"

namespace tuvalo::gateway {
namespace {

constexpr std::pair<std::string_view, std::string_view> routes_by_method[] = {
    {"order.place", "POST /fapi/v1/order"},
    {"order.cancel", "DELETE /fapi/v1/order"},
    {"order.modify", "PUT /fapi/v1/order"},
    {"order.status", "GET /fapi/v1/order"},
    {"order.test", "POST /fapi/v1/order/test"},
    {"algoOrder.place", "POST /fapi/v1/algoOrder"},
    {"algoOrder.cancel", "DELETE /fapi/v1/algoOrder"},
    {"account.status", "GET /fapi/v2/account"},
    {"account.balance", "GET /fapi/v2/balance"},
    {"account.position", "GET /fapi/v2/positionRisk"},
    {"v2/account.status", "GET /fapi/v3/account"},
    {"v2/account.balance", "GET /fapi/v3/balance"},
    {"v2/account.position", "GET /fapi/v3/positionRisk"},
    {"userDataStream.start", "POST /fapi/v1/listenKey"},
    {"userDataStream.ping", "PUT /fapi/v1/listenKey"},
    {"userDataStream.stop", "DELETE /fapi/v1/listenKey"},
    {"ping", "GET /fapi/v1/ping"},
    {"time", "GET /fapi/v1/time"},
    {"depth", "GET /fapi/v1/depth"},
    {"ticker.book", "GET /fapi/v1/ticker/bookTicker"},
    {"ticker.price", "GET /fapi/v2/ticker/price"},
};

class ApiSession {
 public:
  ApiSession(Router& router, net::ConnectionTable& socket_table, const Clock& clock)
      : router_(router), share_(socket_table), clock_(clock), connect_time_ms_(clock.get_wall_time_ms()) {}

  void on_open(std::shared_ptr<net::WebSocket> socket) {
    socket_ = std::move(socket);
    share_.set_owner(socket_, {});
  }

  void on_message(std::string_view message) {
    const SocketRequest request = parse_socket_request(message);
    const Reply reply = [socket = socket_, id = json::serialize(request.id)](ApiResult<ReplyBody> body) {
      socket->send_deferred([id, body = std::move(body)]() mutable {
        const ApiResult<json::value> result = build_result(std::move(body));
        return fmt::format(R"({{"id":{},"status":{},"{}":{},"rateLimits":[]}})", id, get_http_status(result),
                           result ? "result" : "error", format_body(result));
      });
    };
    if (const ApiResult<> started = start(request, reply); !started) reply(tl::unexpected(started.error()));
  }

 private:
  ApiResult<> start(const SocketRequest& request, const Reply& reply) {
    if (request.error) return tl::unexpected(*request.error);
    if (request.method.empty()) {
      return make_api_error(ErrorCode::malformed_parameter, "A request must be a JSON object with a 'method'.");
    }
    if (account_ != nullptr && !account_->is_registered) account_ = nullptr;
    Parameters parameters;
    if (!request.parameters.is_null()) parameters = TUVALO_TRY(Parameters::parse_object(request.parameters));
    if (request.method.starts_with("session.")) TUVALO_TRY(check_known_parameters(parameters, {}));
    if (request.method == "session.logon") {
      ServedAccount* account = TUVALO_TRY(authenticate(Access::signature, parameters));
      TUVALO_TRY(check_timestamp(parameters, clock_.get_wall_time_ms()));
      account_ = account;
      logon_time_ms_ = clock_.get_wall_time_ms();
    } else if (request.method == "session.logout") {
      account_ = nullptr;
    } else if (request.method != "session.status") {
      return start_route(request.method, std::move(parameters), reply);
    }
    reply(describe_session());
    return {};
  }

  ApiResult<> start_route(std::string_view method, Parameters parameters, const Reply& reply) {
    const auto* entry = std::ranges::find(routes_by_method, method, [](const auto& pair) { return pair.first; });
    if (entry == std::end(routes_by_method))
      return make_api_error(ErrorCode::unsupported, "The gateway has no such method.");
    const Route& route = *router_.find_route(entry->second);
    ServedAccount* account = account_;
    if (account == nullptr || parameters.find("signature") ||
        parameters.find("apiKey").value_or(account->credentials.api_key) != account->credentials.api_key) {
      account = TUVALO_TRY(authenticate(route.access, parameters));
    }
    if (route.access == Access::signature) TUVALO_TRY(check_timestamp(parameters, clock_.get_wall_time_ms()));
    router_.start(route, account, std::move(parameters), reply);
    return {};
  }

  ApiResult<ServedAccount*> authenticate(Access access, const Parameters& parameters) {
    ServedAccount* account = TUVALO_TRY(router_.find_account(access, parameters.find("apiKey"), "parameter 'apiKey'"));
    if (access == Access::signature) TUVALO_TRY(check_signature(parameters, account->credentials));
    if (access != Access::open) share_.set_owner(socket_, account->stream.get_listen_key());
    return account;
  }

  json::object describe_session() const {
    return {{"apiKey", account_ != nullptr ? json::value(account_->credentials.api_key) : json::value()},
            {"authorizedSince", account_ != nullptr ? json::value(logon_time_ms_) : json::value()},
            {"connectedSince", connect_time_ms_},
            {"returnRateLimits", false},
            {"serverTime", clock_.get_wall_time_ms()}};
  }

  Router& router_;
  SocketShare share_;
  const Clock& clock_;
  uint64_t connect_time_ms_;
  ServedAccount* account_ = nullptr;  // Of session.logon.
  uint64_t logon_time_ms_ = 0;
  std::shared_ptr<net::WebSocket> socket_;
};

}  // namespace

net::WebSocketHandlers make_websocket_api_handlers(Router& router, net::ConnectionTable& socket_table,
                                                   const Clock& clock) {
  const auto session = std::make_shared<ApiSession>(router, socket_table, clock);
  return {.on_open = [session](std::shared_ptr<net::WebSocket> socket) { session->on_open(std::move(socket)); },
          .on_message = [session](std::string_view message) { session->on_message(message); }};
}

}  // namespace tuvalo::gateway
