#include "gateway/router.hpp"

#include "gateway/page_routes.hpp"

namespace tuvalo::gateway {
namespace {

constexpr Duration height_report_lifetime = 30s;

bool reports_height(std::string_view error) { return error.find("finalized height is") != std::string_view::npos; }

}  // namespace

Router::Router(const SharedServices& shared, const AccountRegistry& registry, size_t max_unanswered_count)
    : registry_(registry),
      public_lane_{
          {shared.loop, shared.platform.clock}, {shared.query_runner, shared.platform.clock}, max_unanswered_count},
      public_services_{shared.connection, public_lane_.query_runner, shared.market_data, shared.upstreams},
      clock_(shared.platform.clock) {
  add_order_routes(routes_);
  add_history_routes(routes_);
  add_market_routes(routes_);
  add_candle_routes(routes_);
  add_account_routes(routes_);
  add_page_routes(routes_);
  for (auto& [name, route] : routes_) route.parameter_names = find_parameter_names(name);
}

const Route* Router::find_route(std::string_view name) const {
  const auto found = routes_.find(name);
  return found != routes_.end() ? &found->second : nullptr;
}

ApiResult<ServedAccount*> Router::find_account(Access access, std::optional<std::string_view> api_key,
                                               std::string_view source) const {
  if (ServedAccount* account = registry_.find_account(api_key)) return account;
  if (access == Access::open) return nullptr;
  if (registry_.is_expected(api_key))
    return make_api_error(ErrorCode::unavailable, "The gateway is loading the account.");
  return make_api_error(ErrorCode::not_authorized, "The {} is missing or not this gateway's key.", source);
}

void Router::set_connection_error(const Error& error) {
  const std::lock_guard lock(mutex_);
  // In a halt, the errors of dead validators would otherwise hide the height and age that the others report.
  if (reports_height(connection_error_) && !reports_height(error.message) &&
      clock_.get_now() - connection_error_time_ < height_report_lifetime) {
    return;
  }
  connection_error_ = error.message;
  connection_error_time_ = clock_.get_now();
}

std::string Router::describe_connection_error() {
  const std::lock_guard lock(mutex_);
  if (connection_error_.empty() || only_account_ == nullptr) return "";
  return fmt::format(" A connection failed {} ms ago: {}.", (clock_.get_now() - connection_error_time_) / 1ms,
                     connection_error_);
}

void Router::start(const Route& route, ServedAccount* account, Parameters parameters, Reply reply) {
  if (const ApiResult<> checked = check_known_parameters(parameters, route.parameter_names); !checked)
    return reply(tl::unexpected(checked.error()));
  if (!is_ready_) {
    return reply(make_api_error(ErrorCode::unavailable, "The gateway is connecting and catching up.{}",
                                describe_connection_error()));
  }
  RequestLane& lane = account != nullptr ? account->lane : public_lane_;
  if (lane.max_unanswered_count != SIZE_MAX) {
    reply = [&lane, send = std::move(reply)](ApiResult<ReplyBody> body) {
      --lane.unanswered_count;
      send(std::move(body));
    };
    if (++lane.unanswered_count > lane.max_unanswered_count) {
      return reply(make_api_error(ErrorCode::too_many_requests,
                                  "{} requests await their reply, which is max_account_pending_requests.",
                                  lane.max_unanswered_count));
    }
  }
  if (account == nullptr && route.describes_account) account = only_account_;
  lane.loop.post([this, &route, account, parameters = std::move(parameters), reply = std::move(reply)] {
    const ApiResult<> started = account == nullptr ? route.public_handler(public_services_, parameters, reply)
                                                   : account->service.admit_request().and_then([&] {
                                                       return route.handler(account->services, parameters, reply);
                                                     });
    if (!started) reply(tl::unexpected(started.error()));
  });
}

}  // namespace tuvalo::gateway
