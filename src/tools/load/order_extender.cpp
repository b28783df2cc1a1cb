#include "load/order_extender.hpp"

#include <random>

namespace tuvalo::load {
namespace {

using namespace protocol;

// `order` has no trigger.
TradingAction extend_order(PlaceOrder order, int64_t oracle_price, uint64_t time_ms, std::minstd_rand& random) {
  const int64_t sign = order.side == Side::buy ? 1 : -1;
  // Up to 0.2%, which the generated prices cover within seconds.
  const auto draw_distance = [&] { return sign * (1 + oracle_price * static_cast<int64_t>(random() % 20) / 10'000); };
  const bool can_rest = order.type == OrderType::limit &&
                        (order.time_in_force == TimeInForce::gtc || order.time_in_force == TimeInForce::post_only);
  if (random() % 10 == 0) return SetMakerProtection{order.market, 1'000, Size(2 * order.size.value), 3};
  if (can_rest && random() % 2 == 0) {
    order.peg_offset =
        static_cast<int32_t>(std::clamp<int64_t>(order.price.value - oracle_price, INT32_MIN, INT32_MAX));
    order.price += Price(draw_distance());
  }
  if (can_rest && random() % 2 == 0) order.expiry_time_ms = time_ms + 100 + random() % 3'000;
  if (!can_rest && random() % 2 == 0) {
    order.type = OrderType::market;
    order.price = Price(0);
    order.trigger = TriggerType::trailing_stop;
    order.trailing_bps = 10;
  } else if (!order.reduce_only && (!order.has_extension() || random() % 4 == 0)) {
    order.take_profit_price = Price(oracle_price + draw_distance());
    order.stop_loss_price = Price(oracle_price - draw_distance());
  }
  return order;
}

}  // namespace

OrderExtender::OrderExtender(const trace::TraceHeader& header, uint32_t percent) : percent_(percent) {
  for (const trace::TraceMarket& market : header.markets) prices_.push_back(market.initial_price);
}

void OrderExtender::extend_event(trace::TraceEvent& event) {
  if (percent_ == 0) return;
  if (const auto* price = std::get_if<trace::OraclePrice>(&event.payload)) prices_.at(price->market) = price->price;
  const auto* order = std::get_if<PlaceOrder>(std::get_if<TradingAction>(&event.payload));
  if (order == nullptr || order->trigger != TriggerType::none) return;
  std::seed_seq seed{uint64_t{event.trader}, order->client_order_id};
  std::minstd_rand random(seed);
  if (random() % 100 < percent_)
    event.payload = extend_order(*order, prices_.at(order->market).value, event.time_us / 1'000, random);
}

}  // namespace tuvalo::load
