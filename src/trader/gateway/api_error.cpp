#include "gateway/api_error.hpp"

#include <boost/json/serialize.hpp>
#include <map>

namespace tuvalo::gateway {
namespace {

using protocol::ActionRefusal;
using protocol::AdmissionRefusal;
using protocol::TradingRefusal;

unsigned get_http_status(ErrorCode code) {
  switch (code) {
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

}  // namespace

ApiError make_refusal_error(const protocol::Refusal& refusal) {
  static const std::map<protocol::Refusal, ErrorCode> codes{
      {TradingRefusal::unknown_market, ErrorCode::invalid_symbol},
      {TradingRefusal::unknown_order, ErrorCode::no_such_order},
      {TradingRefusal::duplicate_client_order_id, ErrorCode::duplicate_client_order_id},
      {TradingRefusal::invalid_price, ErrorCode::invalid_price},
      {TradingRefusal::invalid_size, ErrorCode::invalid_quantity},
      {TradingRefusal::invalid_amount, ErrorCode::invalid_parameter},
      {TradingRefusal::invalid_timeout, ErrorCode::invalid_parameter},
      {TradingRefusal::invalid_order_type, ErrorCode::invalid_order_type},
      {TradingRefusal::invalid_leverage, ErrorCode::invalid_leverage},
      {TradingRefusal::below_min_notional, ErrorCode::min_notional},
      {TradingRefusal::outside_price_band, ErrorCode::price_band},
      {TradingRefusal::stale_oracle, ErrorCode::unavailable},
      {TradingRefusal::insufficient_margin, ErrorCode::insufficient_margin},
      {TradingRefusal::reduce_only_would_increase, ErrorCode::reduce_only},
      {TradingRefusal::post_only_would_cross, ErrorCode::post_only},
      {TradingRefusal::fill_or_kill_unfilled, ErrorCode::fill_or_kill},
      {TradingRefusal::would_trigger_immediately, ErrorCode::would_trigger_immediately},
      {TradingRefusal::too_many_orders, ErrorCode::too_many_open_orders},
      {TradingRefusal::position_or_orders_open, ErrorCode::margin_type_locked},
      {TradingRefusal::no_isolated_position, ErrorCode::no_isolated_position},
      {ActionRefusal::expired, ErrorCode::unavailable},
      {ActionRefusal::not_registered, ErrorCode::not_authorized},
      {ActionRefusal::unauthorized_key, ErrorCode::not_authorized},
  };
  const auto found = codes.find(refusal);
  return {found != codes.end() ? found->second : ErrorCode::order_rejected,
          fmt::format("The chain refused the action: {}.", protocol::get_name(refusal))};
}

ApiError make_admission_error(AdmissionRefusal reason) {
  ErrorCode code = ErrorCode::overloaded;
  if (reason == AdmissionRefusal::not_logged_in) code = ErrorCode::not_authorized;
  if (reason == AdmissionRefusal::connection_quota || reason == AdmissionRefusal::account_quota) {
    code = ErrorCode::too_many_requests;
  }
  return {code, fmt::format("The validator did not admit the action: {}.", get_name(reason))};
}

json::value describe_error(const ApiError& error) {
  return json::object{{"code", static_cast<int>(error.code)}, {"msg", error.message}};
}

net::HttpResponse make_response(const ApiResult<json::value>& result) {
  return {.status = result ? 200 : get_http_status(result.error().code),
          .body = result ? json::serialize(*result) : json::serialize(describe_error(result.error())),
          .headers = {{"Cache-Control", "no-store"}}};
}

}  // namespace tuvalo::gateway
