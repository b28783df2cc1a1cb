#include "terminal/order_request.hpp"

#include "exchange/decimal.hpp"

namespace tuvalo::terminal {
namespace {

using namespace protocol;
using gateway::is_equal_ignoring_case;

template <class Enum>
Result<Enum> parse_enumerator(std::string text) {
  std::ranges::replace(text, '-', '_');
  std::vector<std::string_view> names;
  for (uint8_t value = 0; value <= static_cast<uint8_t>(get_last_value(Enum{})); ++value) {
    if (is_equal_ignoring_case(text, names.emplace_back(get_name(static_cast<Enum>(value))))) {
      return static_cast<Enum>(value);
    }
  }
  return make_error("\"{}\" is not one of {}", text, fmt::join(names, ", "));
}

template <class T>
Result<T> require_positive(std::string_view name, const Result<T>& value) {
  if (!value) return make_error("{}: {}", name, value.error().message);
  if (value->value <= 0) return make_error("{} must be above zero", name);
  return value;
}

// Zero for an absent option.
Result<Price> parse_optional_price(std::string_view name, const std::optional<std::string>& text,
                                   const MarketParameters& market) {
  return text ? require_positive(name, exchange::parse_price(*text, market)) : Price(0);
}

Result<> set_price(PlaceOrder& order, const OrderRequest& request, const MarketParameters& market) {
  if (!is_equal_ignoring_case(request.price, "market")) {
    if (request.max_slippage_bps) return make_error("--max-slippage-bps needs --price market");
    order.price = TUVALO_TRY(require_positive("--price", exchange::parse_price(request.price, market)));
    order.time_in_force = request.time_in_force.value_or(TimeInForce::gtc);
    return {};
  }
  order.type = OrderType::market;
  order.max_slippage_bps = request.max_slippage_bps.value_or(order.max_slippage_bps);
  order.time_in_force = request.time_in_force.value_or(TimeInForce::ioc);
  if (order.time_in_force == TimeInForce::ioc || order.time_in_force == TimeInForce::fok) return {};
  return make_error("a market order never rests, so --time-in-force must be ioc or fok");
}

Result<> set_trigger(PlaceOrder& order, const OrderRequest& request, const MarketParameters& market) {
  if (request.stop_price && request.take_profit_price) return make_error("--stop excludes --take-profit");
  if (request.activation_price && !request.trailing_bps) return make_error("--activation-price needs --trailing-bps");
  if (request.trailing_bps) {
    if (request.stop_price || request.take_profit_price)
      return make_error("--trailing-bps excludes --stop and --take-profit");
    if (order.type != OrderType::market) return make_error("--trailing-bps needs --price market");
    order.trigger = TriggerType::trailing_stop;
    order.trailing_bps = *request.trailing_bps;
    order.trigger_price = TUVALO_TRY(parse_optional_price("--activation-price", request.activation_price, market));
  } else if (request.stop_price) {
    order.trigger = TriggerType::stop;
    order.trigger_price = TUVALO_TRY(require_positive("--stop", exchange::parse_price(*request.stop_price, market)));
  } else if (request.take_profit_price) {
    order.trigger = TriggerType::take_profit;
    order.trigger_price =
        TUVALO_TRY(require_positive("--take-profit", exchange::parse_price(*request.take_profit_price, market)));
  }
  return {};
}

}  // namespace

Result<Side> parse_side(const std::string& text) { return parse_enumerator<Side>(text); }

Result<TimeInForce> parse_time_in_force(const std::string& text) { return parse_enumerator<TimeInForce>(text); }

Result<const gateway::Market*> find_market(const gateway::Markets& markets, std::string_view name) {
  for (const gateway::Market& market : markets.get_all()) {
    if (is_equal_ignoring_case(market.parameters.name, name)) return &market;
  }
  return make_error("there is no market \"{}\"; `tuvalo markets` lists them", name);
}

Result<PlaceOrder> make_order(const OrderRequest& request, const gateway::Markets& markets, uint64_t now_ms) {
  if (request.reduce_only && request.may_open_position) return make_error("--reduce-only excludes --no-reduce-only");
  const gateway::Market& market = *TUVALO_TRY(find_market(markets, request.market));
  PlaceOrder order{.client_order_id = request.id.value_or(0),
                   .market = market.id,
                   .side = request.side,
                   .reduce_only = request.reduce_only};
  order.size = TUVALO_TRY(require_positive("size", exchange::parse_size(request.size, market.parameters)));
  TUVALO_TRY(set_price(order, request, market.parameters));
  TUVALO_TRY(set_trigger(order, request, market.parameters));
  if (request.peg_offset) {
    const Result<int32_t> offset = exchange::parse_peg_offset(*request.peg_offset, market.parameters);
    if (!offset) return make_error("--peg: {}", offset.error().message);
    order.peg_offset = *offset;
  }
  if (request.lifetime_seconds == 0) return make_error("--good-for must be above zero");
  if (request.lifetime_seconds) order.expiry_time_ms = now_ms + uint64_t{*request.lifetime_seconds} * 1'000;
  order.take_profit_price =
      TUVALO_TRY(parse_optional_price("--attach-take-profit", request.attached_take_profit_price, market.parameters));
  order.stop_loss_price =
      TUVALO_TRY(parse_optional_price("--attach-stop-loss", request.attached_stop_loss_price, market.parameters));
  return order;
}

Result<SetMakerProtection> make_protection(const ProtectionRequest& request, const gateway::Market& market) {
  SetMakerProtection setting{market.id, request.window_ms, Size(0), request.max_fill_count};
  if (request.max_size)
    setting.max_size =
        TUVALO_TRY(require_positive("--max-size", exchange::parse_size(*request.max_size, market.parameters)));
  if (setting.has_limit() == (setting.window_ms != 0)) return setting;
  return make_error("expected a window above 0 with --max-size or --max-fills, or a window of 0 with neither");
}

Result<AmendOrder> make_amendment(const ModifyRequest& request, const gateway::Market& market) {
  if (!request.price && !request.total_size) return make_error("expected --price, --size or both");
  AmendOrder amendment{request.id, market.id};
  if (request.price) {
    amendment.price = TUVALO_TRY(require_positive("--price", exchange::parse_price(*request.price, market.parameters)));
  }
  if (request.total_size) {
    amendment.total_size =
        TUVALO_TRY(require_positive("--size", exchange::parse_size(*request.total_size, market.parameters)));
  }
  return amendment;
}

}  // namespace tuvalo::terminal
