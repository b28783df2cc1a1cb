#include "gateway/router.hpp"

#include "gateway/page_routes.hpp"

namespace tuvalo::gateway {
namespace {

constexpr Duration height_report_lifetime = 30s;

bool reports_height(std::string_view error) { return error.find("finalized height is") != std::string_view::npos; }

}  // namespace

Router::Router(Services services, TaskRunner& loop, const Clock& clock)
    : services_(services), loop_(loop), clock_(clock) {
  add_order_routes(routes_);
  add_history_routes(routes_);
  add_market_routes(routes_);
  add_account_routes(routes_);
  add_page_routes(routes_);
  for (auto& [name, route] : routes_) route.parameter_names = find_parameter_names(name);
}

const Route* Router::find_route(std::string_view name) const {
  const auto found = routes_.find(name);
  return found != routes_.end() ? &found->second : nullptr;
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
  if (connection_error_.empty()) return "";
  return fmt::format(" A connection failed {} ms ago: {}.", (clock_.get_now() - connection_error_time_) / 1ms,
                     connection_error_);
}

void Router::start(const Route& route, Parameters parameters, Reply reply) {
  if (const ApiResult<> checked = check_known_parameters(parameters, route.parameter_names); !checked)
    return reply(tl::unexpected(checked.error()));
  if (!is_ready_) {
    return reply(make_api_error(ErrorCode::unavailable, "The gateway is connecting and catching up.{}",
                                describe_connection_error()));
  }
  loop_.post([this, &route, parameters = std::move(parameters), reply = std::move(reply)] {
    const ApiResult<> started = route.handler(services_, parameters, reply);
    if (!started) reply(tl::unexpected(started.error()));
  });
}

}  // namespace tuvalo::gateway
