// Seeded random markets, marks and actions. A seed must give the same steps with every compiler, so no expression may
// have two draws whose order the language leaves unspecified.
#pragma once

#include <fmt/format.h>

#include <random>

#include "exchange/exchange.hpp"

namespace tuvalo::exchange::random_steps {

using namespace protocol;

inline constexpr uint32_t account_count = 7;
inline constexpr MarketId market_count = 3;

// The random steps of one seed. Seeds differ in the magnitudes of prices and sizes, up to the engine's limits.
class StepSource {
 public:
  explicit StepSource(uint64_t seed)
      : random_(seed),
        base_price_(pick<int64_t>({12, 100, 100, 1'000, 1'000'003})),
        size_unit_(pick<int64_t>({1, 1, 1, 977, int64_t{1} << 34})),
        tick_lot_value_(pick<int64_t>({1, 7, 1'000})) {
    size_unit_ = std::min(size_unit_, (int64_t{1} << 50) / (base_price_ * tick_lot_value_));
  }

  int64_t draw(int64_t low, int64_t high) {
    return low + static_cast<int64_t>(random_() % static_cast<uint64_t>(high - low + 1));
  }
  bool draw_chance(int percent) { return draw(0, 99) < percent; }
  template <class T>
  T pick(std::initializer_list<T> values) {
    return values.begin()[draw(0, std::ssize(values) - 1)];
  }

  // Usually `value`, and sometimes a number at or past a limit.
  int64_t perturb(int64_t value) {
    if (!draw_chance(2)) return value;
    return pick<int64_t>({0, -1, 1, INT64_MAX, INT64_MIN, int64_t{1} << draw(30, 62), (int64_t{1} << 40) + 1,
                          (int64_t{1} << 46) / tick_lot_value_});
  }

  Money draw_money(int64_t lots) { return Money(draw(1, lots * size_unit_ * base_price_ * tick_lot_value_)); }
  AccountIndex draw_account() { return static_cast<AccountIndex>(draw(0, account_count - 1)); }

  MarketParameters draw_market(MarketId market) {
    const auto maintenance_bps = pick<uint16_t>({125, 500, 500, 1'000});
    MarketParameters parameters{fmt::format("M{}", market), {1, 0}, {tick_lot_value_, 6}, tick_lot_value_};
    parameters.tiers = {{Money(0), static_cast<uint16_t>(maintenance_bps + pick({40, 500})), maintenance_bps}};
    if (draw_chance(60)) parameters.tiers.push_back({draw_money(25), 6'000, pick<uint16_t>({1'000, 2'000, 5'000})});
    parameters.min_notional = draw_chance(30) ? draw_money(2) : Money(0);
    parameters.maker_fee_ppm = pick<uint32_t>({0, 150});
    parameters.taker_fee_ppm = pick<uint32_t>({150, 450, 10'000});
    parameters.price_band_bps = pick<uint32_t>({500, 1'000, 10'000});
    parameters.impact_notional = draw_money(3);
    parameters.max_funding_rate_ppm = pick<uint32_t>({0, 500, 40'000, 40'000});
    parameters.liquidation_slice_notional = draw_money(10);
    parameters.insurance_budget = draw_money(pick({1, 10}));
    if (draw_chance(25)) parameters.max_open_interest = draw_money(40);
    return parameters;
  }

  // Some tiers start at no volume, and some pay nearly the taker's whole fee as a rebate.
  void add_fee_tiers(MarketParameters& parameters) {
    FeeTier tier{Money(0), static_cast<int32_t>(parameters.maker_fee_ppm), parameters.taker_fee_ppm};
    for (int64_t count = draw(0, 3); count > 0; --count) {
      if (!parameters.fee_tiers.empty() || draw_chance(70)) tier.min_volume += draw_money(60);
      const int64_t taker_fee_ppm = draw(std::max(1, 1 - tier.maker_fee_ppm), tier.taker_fee_ppm);
      const int64_t maker_fee_ppm = draw(1 - taker_fee_ppm, std::min<int64_t>(tier.maker_fee_ppm, taker_fee_ppm));
      tier.taker_fee_ppm = static_cast<uint32_t>(taker_fee_ppm);
      tier.maker_fee_ppm = static_cast<int32_t>(draw_chance(30) ? 1 - taker_fee_ppm : maker_fee_ppm);
      parameters.fee_tiers.push_back(tier);
    }
  }

  int64_t draw_mark(int64_t mark) {
    if (mark > 8 * base_price_ || mark < base_price_ / 8) return base_price_;
    if (draw_chance(6)) return draw_chance(70) ? mark * draw(2, 6) : 1 + mark / 4;
    const int64_t range = 1 + mark * pick({0, 1, 1, 3, 3, 8, 30}) / 100;
    return draw_chance(10) ? perturb(mark) : std::max<int64_t>(mark + draw(-range, range), 1);
  }

  TradingAction draw_action(const Exchange& exchange, AccountIndex account) {
    const auto market = static_cast<MarketId>(draw(0, market_count - 1));
    const auto scope = draw_chance(50) ? std::optional(market) : std::nullopt;
    const auto orders = exchange.get_account_view(account).open_orders;
    PlaceOrder target = draw_order(exchange, market);
    const int64_t kind = draw(0, 99);
    if (kind < 66) return target;
    if (!orders.empty() && draw_chance(85)) target = orders[draw(0, std::ssize(orders) - 1)].order;
    if (kind < 74)
      return CancelOrder{target.client_order_id + pick({0, 0, 0, 3}), draw_chance(95) ? target.market : market};
    if (kind < 85) {
      const PlaceOrder other = draw_order(exchange, target.market);
      return ModifyOrder{target.client_order_id, target.market, draw_chance(60) ? target.price : other.price,
                         draw_chance(20) ? target.size : other.size};
    }
    if (kind < 87) return CancelAll{scope, pick({CancelScope::all, CancelScope::resting, CancelScope::triggers})};
    if (kind < 89)
      return SetDeadManSwitch{scope, pick<uint32_t>({0, 99, 100, 5'000}),
                              pick({DeadManScope::except_protective, DeadManScope::all})};
    if (kind < 92)
      return SetLeverage{draw_chance(90) ? market : market_count, pick<uint16_t>({0, 1, 3, 6, 10, 18, 65'535})};
    if (kind < 96) return SetMarginMode{market, pick({MarginMode::cross, MarginMode::isolated})};
    const Money amount = draw_money(1);
    return TransferIsolatedMargin{market, Money(perturb(amount.value / pick({-20, -2, 5})))};
  }

  // Turns some actions into those that protocol version 4 added.
  TradingAction extend_action(TradingAction action, const Exchange& exchange, uint64_t time_ms) {
    auto* order = std::get_if<PlaceOrder>(&action);
    if (order == nullptr) return action;
    if (draw_chance(4)) {
      return SetMakerProtection{order->market, pick<uint32_t>({0, 50, 1'000, 1'000, UINT32_MAX}),
                                draw_chance(30) ? Size(0) : order->size, pick<uint16_t>({0, 0, 1, 3})};
    }
    extend_order(*order, exchange.get_market_status(order->market).oracle_price.value, time_ms);
    return action;
  }

 private:
  void extend_order(PlaceOrder& order, int64_t mark, uint64_t time_ms) {
    const bool has_trigger = order.trigger != TriggerType::none;
    const int64_t sign = order.side == Side::buy ? 1 : -1;
    const auto draw_distance = [&] { return (1 + mark / 100) * pick({-1, 1, 1, 2, 4, 11, 40}); };
    if (draw_chance(has_trigger || order.type == OrderType::market ? 1 : 25)) {
      const int64_t offset = std::clamp<int64_t>(order.price.value, 0, INT32_MAX) - mark;
      order.peg_offset = static_cast<int32_t>(perturb(offset));
      order.price = Price(mark + offset + sign * draw_distance());
    }
    if (draw_chance(8)) order.expiry_time_ms = time_ms + pick<uint64_t>({0, 1, 100, 2'000, 20'000});
    if (draw_chance(has_trigger || order.reduce_only ? 1 : 15)) {
      if (draw_chance(80)) order.take_profit_price = Price(perturb(mark + sign * draw_distance()));
      if (draw_chance(80)) order.stop_loss_price = Price(perturb(mark - sign * draw_distance()));
    }
    if (has_trigger && draw_chance(30)) {
      order.trigger = TriggerType::trailing_stop;
      order.trailing_bps = pick<uint16_t>({10, 100, 100, 300, 300, 1'000, 1'000, 0, 15, 1'010});
      if (draw_chance(50)) order.trigger_price = Price(0);
      if (draw_chance(90)) std::tie(order.type, order.price) = std::pair(OrderType::market, Price(0));
    }
    if (draw(0, 299) == 0) order.is_attached = true;
    if (draw(0, 299) == 0) order.trailing_bps = 100;
    if (draw(0, 99) == 0) order.client_order_id = get_attached_order_id(last_id_ + draw(-5, 5), TriggerType::stop);
  }

  PlaceOrder draw_order(const Exchange& exchange, MarketId market) {
    const int64_t mark = exchange.get_market_status(market).oracle_price.value;
    const auto draw_price = [&] {
      const int64_t sign = draw(-1, 1);
      return Price(perturb(mark + (1 + mark / 100) * sign * pick({1, 1, 1, 2, 4, 11})));
    };
    PlaceOrder order{draw_chance(3) ? static_cast<uint64_t>(draw(0, 9)) - 5 : ++last_id_, market,
                     pick({Side::buy, Side::sell}), draw_price(),
                     Size(perturb(draw(1, size_unit_ * pick({3, 10, 30}))))};
    order.time_in_force = pick({TimeInForce::gtc, TimeInForce::gtc, TimeInForce::gtc, TimeInForce::post_only,
                                TimeInForce::ioc, TimeInForce::fok});
    order.reduce_only = draw_chance(15);
    if (draw_chance(10)) {
      order.type = OrderType::market;
      order.price = Price(perturb(0));
      order.max_slippage_bps = pick<uint16_t>({0, 200, 65'535});
    }
    if (draw_chance(10)) order.trigger = pick({TriggerType::stop, TriggerType::take_profit});
    order.trigger_price = order.trigger == TriggerType::none ? Price(perturb(0)) : draw_price();
    return order;
  }

  std::mt19937_64 random_;
  int64_t base_price_;
  int64_t size_unit_;
  int64_t tick_lot_value_;
  uint64_t last_id_ = 10;
};

}  // namespace tuvalo::exchange::random_steps
