// The API's endpoints. Handlers run on the account's loop.
#pragma once

#include "gateway/account_service.hpp"
#include "gateway/known_parameters.hpp"

namespace tuvalo::gateway {

class MarketDataService;
class ReferenceVenue;
class StatementService;
class Upstream;
struct AccountIdentity;

// Each is null unless it is configured.
struct Upstreams {
  Upstream* observer = nullptr;
  ReferenceVenue* reference_venue = nullptr;
};

// What a request without an API key may use.
struct PublicServices {
  const ChainConnection& chain;
  TaskRunner& query_runner;        // Formats long replies.
  MarketDataService& market_data;  // Use it on `query_runner` only.
  Upstreams upstreams;
};

// Those of the account whose API key the request has.
struct Services : PublicServices {
  AccountService& account;
  UserStream& streams;
  StatementService& statement;
  const AccountIdentity& identity;
};

// Either it fails, or it calls `reply` exactly once, now or later.
using Handler = std::function<ApiResult<>(Services& services, const Parameters& parameters, const Reply& reply)>;
using PublicHandler = std::function<ApiResult<>(PublicServices&, const Parameters& parameters, const Reply& reply)>;

enum class Access : uint8_t { open, api_key, signature };

struct Route {
  Access access = Access::signature;
  Handler handler;
  PublicHandler public_handler{};    // With Access::open, for a request that names no account.
  bool describes_account = false;    // With Access::open: `handler` tells more than `public_handler`.
  ParameterNames parameter_names{};  // set by the Router
};

// By method and path, such as "GET /fapi/v1/time".
using Routes = std::map<std::string, Route, std::less<>>;

void add_order_routes(Routes& routes);
void add_history_routes(Routes& routes);
void add_market_routes(Routes& routes);
void add_candle_routes(Routes& routes);
void add_account_routes(Routes& routes);

inline Route make_public_route(const PublicHandler& handler, Access access = Access::open) {
  return {access, handler, handler};
}

// Fails while the gateway knows only the markets of the genesis.
[[nodiscard]] ApiResult<MarketsPtr> get_read_markets(const ChainConnection& chain);

// For an endpoint that answers at once.
inline Handler make_query_handler(std::function<ApiResult<json::value>(Services&, const Parameters&)> query) {
  return [query = std::move(query)](Services& services, const Parameters& parameters, const Reply& reply) {
    reply(query(services, parameters));
    return ApiResult<>();
  };
}

inline Handler make_constant_handler(const ApiResult<json::value>& result) {
  return make_query_handler([result](Services&, const Parameters&) { return result; });
}

// Runs `next` if a wait succeeds, and replies with the error of either.
inline CompletionHandler make_continuation(const Reply& reply, std::function<ApiResult<>()> next) {
  return [reply, next = std::move(next)](const ApiResult<>& waited) {
    if (const ApiResult<> started = waited.and_then(next); !started) reply(tl::unexpected(started.error()));
  };
}

// For an endpoint whose answer would be wrong while the gateway lacks some of the account's updates.
inline Route require_synchronization(Route route) {
  return {route.access,
          [handler = std::move(route.handler)](Services& services, const Parameters& parameters, const Reply& reply) {
            services.account.wait_until_synchronized(
                make_continuation(reply, [=, &services] { return handler(services, parameters, reply); }));
            return ApiResult<>();
          }};
}

// Submits `action`, and replies with `success` once it has executed.
[[nodiscard]] ApiResult<> execute_action(AccountService& account, protocol::MarketId market,
                                         const protocol::TradingAction& action, json::value success,
                                         const Reply& reply);

}  // namespace tuvalo::gateway
