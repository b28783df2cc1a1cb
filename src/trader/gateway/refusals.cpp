#include "gateway/refusals.hpp"

#include "exchange/limits.hpp"
#include "gateway/view_format.hpp"

namespace tuvalo::gateway {
namespace {

using protocol::ActionRefusal;
using protocol::AdmissionRefusal;
using protocol::TradingRefusal;

struct RefusalRule {
  protocol::Refusal refusal;
  ErrorCode code;
  std::string_view explanation;  // A format string with the named arguments of explain_refusal().
};

constexpr RefusalRule rules[] = {
    {TradingRefusal::unknown_market, ErrorCode::invalid_symbol, "The market is not listed."},
    {TradingRefusal::unknown_order, ErrorCode::no_such_order, "The order is not open."},
    {TradingRefusal::duplicate_client_order_id, ErrorCode::duplicate_client_order_id,
     "An earlier order with this client order id was accepted."},
    {TradingRefusal::invalid_price, ErrorCode::invalid_price, "The price must be from {tick} to {max_price}."},
    {TradingRefusal::invalid_size, ErrorCode::invalid_quantity, "The quantity must be from {lot} to {max_size}."},
    {TradingRefusal::invalid_amount, ErrorCode::invalid_parameter,
     "The amount must be above 0 and at most {max_money} USDC."},
    {TradingRefusal::invalid_timeout, ErrorCode::invalid_parameter,
     "The countdown must be 0 or at least {min_timeout_ms} ms."},
    {TradingRefusal::invalid_order_type, ErrorCode::invalid_order_type,
     "A market order cannot be post-only, and a reduce-only stop or take-profit neither post-only nor fill-or-kill. "
     "Only an order that can rest or has a trigger can expire. Only a limit order without a trigger can be pegged. An "
     "order with an attached take-profit or stop-loss can be neither reduce-only nor a trigger order."},
    {TradingRefusal::invalid_leverage, ErrorCode::invalid_leverage, "The leverage must be from 1 to {max_leverage}."},
    {TradingRefusal::overflow, ErrorCode::max_position,
     "An order or position can be worth at most {max_notional} USDC."},
    {TradingRefusal::below_min_notional, ErrorCode::min_notional,
     "The order must be worth at least {min_notional} USDC, unless it only closes a position."},
    {TradingRefusal::outside_price_band, ErrorCode::price_band,
     "A buy can be at most {band_percent}% above the mark price, and a sell at most {band_percent}% below it."},
    {TradingRefusal::stale_oracle, ErrorCode::unavailable,
     "The mark price of {symbol} is older than {max_age_ms} ms, or a position in a stale or paused market holds the "
     "collateral."},
    {TradingRefusal::insufficient_margin, ErrorCode::insufficient_margin,
     "The available balance must cover the initial margin, the fee and any loss against the mark price."},
    {TradingRefusal::reduce_only_would_increase, ErrorCode::reduce_only, "There is no opposing position in {symbol}."},
    {TradingRefusal::post_only_would_cross, ErrorCode::post_only, "The post-only order would have traded as a taker."},
    {TradingRefusal::fill_or_kill_unfilled, ErrorCode::fill_or_kill, "The order could not fill completely."},
    {TradingRefusal::would_trigger_immediately, ErrorCode::would_trigger_immediately,
     "The mark price was already past the trigger price."},
    {TradingRefusal::too_many_orders, ErrorCode::too_many_open_orders,
     "An account can have {max_resting_count} resting orders and {max_trigger_count} trigger orders."},
    {TradingRefusal::insufficient_collateral, ErrorCode::too_many_open_orders,
     "An account can have 16 orders or settings, and one more for each USDC of collateral."},
    {TradingRefusal::position_or_orders_open, ErrorCode::margin_type_locked,
     "The margin type changes only without a position and orders in {symbol}."},
    {TradingRefusal::no_isolated_position, ErrorCode::no_isolated_position,
     "There is no isolated position in {symbol}."},
    {TradingRefusal::market_paused, ErrorCode::market_not_trading, "{symbol} is paused, and takes only cancels."},
    {TradingRefusal::market_delisted, ErrorCode::market_not_trading,
     "{symbol} is delisted, and takes only orders that close a position."},
    {TradingRefusal::market_settled, ErrorCode::market_closed, "{symbol} is settled, and takes no orders."},
    {TradingRefusal::dead_man_switch_fired, ErrorCode::order_rejected,
     "The countdown has just expired. Send countdownCancelAll again to resume."},
    {TradingRefusal::work_limit, ErrorCode::too_many_requests,
     "The account has used its share of the block's matching work."},
    {TradingRefusal::client_order_id_too_old, ErrorCode::order_rejected,
     "The chain cannot tell whether an earlier order had this id. Use another client order id."},
    {TradingRefusal::liquidation_pending, ErrorCode::unavailable,
     "Liquidations are in progress in this market. Send the request again."},
    {TradingRefusal::maker_protection_tripped, ErrorCode::order_rejected,
     "The maker protection of {symbol} has tripped. Set it again to resume quoting."},
    {TradingRefusal::peg_limit, ErrorCode::order_rejected,
     "The oracle price plus the offset is beyond the order's limit price."},
    {TradingRefusal::invalid_expiry, ErrorCode::invalid_parameter, "The order's expiry is not after the block's time."},
    {TradingRefusal::invalid_trailing_bps, ErrorCode::invalid_parameter,
     "A trailing stop's rate must be from 0.1% to 10%, in steps of 0.1%."},
    {ActionRefusal::expired, ErrorCode::unavailable, "It reached a block after its expiry time."},
    {ActionRefusal::skipped, ErrorCode::unavailable, "A later action of this gateway executed before it arrived."},
    {ActionRefusal::too_many_streams, ErrorCode::unavailable, "The account has too many active clients."},
    {ActionRefusal::predecessor_failed, ErrorCode::order_rejected,
     "The change of leverage or margin type before the order did not take effect."},
    {ActionRefusal::bundle_failed, ErrorCode::order_rejected, "Another element of its atomic batch failed."},
    {ActionRefusal::not_registered, ErrorCode::not_authorized, "The account is not registered."},
    {ActionRefusal::unauthorized_key, ErrorCode::not_authorized, "The gateway's key is revoked or expired."},
};

const RefusalRule* find_rule(std::string_view reason) {
  const RefusalRule* rule =
      std::ranges::find(rules, reason, [](const RefusalRule& entry) { return protocol::get_name(entry.refusal); });
  return rule != std::end(rules) ? rule : nullptr;
}

std::string format_short_money(protocol::Money amount) {
  std::string text = format_money(amount);
  text.erase(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return text;
}

}  // namespace

std::string explain_refusal(std::string_view reason, const Market& market) {
  const RefusalRule* rule = find_rule(reason);
  if (rule == nullptr) return "";
  const protocol::MarketParameters& parameters = market.parameters;
  return fmt::format(
      fmt::runtime(rule->explanation), fmt::arg("symbol", parameters.name),
      fmt::arg("tick", format_price(protocol::Price(1), market)),
      fmt::arg("max_price", format_price(get_max_price(market), market)),
      fmt::arg("lot", format_size(protocol::Size(1), market)),
      fmt::arg("max_size", format_size(protocol::Size(exchange::max_size), market)),
      fmt::arg("max_money", format_short_money(protocol::Money(exchange::max_money))),
      fmt::arg("max_notional", format_short_money(protocol::Money(exchange::max_notional))),
      fmt::arg("min_notional", format_short_money(parameters.min_notional)),
      fmt::arg("min_timeout_ms", exchange::min_dead_man_timeout_ms), fmt::arg("max_leverage", get_max_leverage(market)),
      fmt::arg("band_percent", parameters.price_band_bps / 100.0), fmt::arg("max_age_ms", parameters.oracle_max_age_ms),
      fmt::arg("max_resting_count", exchange::max_resting_orders_per_account),
      fmt::arg("max_trigger_count", exchange::max_triggers_per_account));
}

ApiError make_refusal_error(const protocol::Refusal& refusal, const Market& market) {
  const std::string_view reason = protocol::get_name(refusal);
  const std::string message = fmt::format("The chain refused the action: {}.", reason);
  const RefusalRule* rule = find_rule(reason);
  if (rule == nullptr) return {ErrorCode::order_rejected, message};
  return {rule->code, fmt::format("{} {}", message, explain_refusal(reason, market))};
}

ApiError make_admission_error(AdmissionRefusal reason) {
  ErrorCode code = ErrorCode::overloaded;
  if (reason == AdmissionRefusal::not_logged_in || reason == AdmissionRefusal::read_only_key)
    code = ErrorCode::not_authorized;
  if (reason == AdmissionRefusal::connection_quota || reason == AdmissionRefusal::account_quota) {
    code = ErrorCode::too_many_requests;
  }
  return {code, fmt::format("The validator did not admit the action: {}. It had no effect and never will.",
                            get_name(reason))};
}

}  // namespace tuvalo::gateway
