#include "audit/entry_rules.hpp"

#include <algorithm>

namespace tuvalo::audit {
namespace {

constexpr int64_t max_size = int64_t{1} << 40;
constexpr int64_t max_lot_value = int64_t{1} << 46;
constexpr int64_t max_notional = int64_t{1} << 56;
constexpr size_t max_account_trigger_count = 256;

Decision check_market(const ExchangeModel& model, const Market& market, bool is_closing) {
  if (market.state == MarketState::paused) return TradingRefusal::market_paused;
  if (market.is_settled()) return TradingRefusal::market_settled;
  if (market.awaits_report && !market.is_fresh(model.time_ms)) return TradingRefusal::stale_oracle;
  if (is_closing && model.version > 1) return {};
  if (market.state == MarketState::delisted) return TradingRefusal::market_delisted;
  return market.is_fresh(model.time_ms) ? Decision() : TradingRefusal::stale_oracle;
}

bool has_pending_bankruptcy(const ExchangeModel& model) {
  return std::ranges::any_of(
      model.markets, [&](const Market& market) { return market.has_deficit() && market.is_fresh(model.time_ms); });
}

bool is_closing_order(const Position& position, const RestingOrder& order, int64_t replaced_size) {
  const int64_t open_size = position.open_sizes[get_index(order.side)] - replaced_size + order.size;
  return position.get_closable_size(order.side) >= (order.is_reduce_only ? 1 : open_size);
}

Decision check_margin(const ExchangeModel& model, Account& account, const RestingOrder& order, int64_t replaced_size) {
  const Market& market = model.markets[order.market];
  Exposure exposure = model.get_exposure(account, order.market);
  const int64_t closable_size = exposure.position.get_closable_size(order.side);
  if (order.is_reduce_only) return closable_size > 0 ? Decision() : TradingRefusal::reduce_only_would_increase;
  exposure.add_open_size(market, order.side, order.size - replaced_size);
  const Position& position = exposure.position;
  if (position.open_sizes[get_index(order.side)] <= closable_size) return {};
  if (market.compute_notional(order.price, order.size) < market.parameters.min_notional)
    return TradingRefusal::below_min_notional;
  const int64_t largest_size = std::max(position.size + position.open_sizes[0], position.open_sizes[1] - position.size);
  if (largest_size > max_size || market.compute_notional(market.mark, largest_size) > max_notional)
    return TradingRefusal::overflow;
  const Int128 instant_loss =
      std::max<Int128>(get_sign(order.side) * market.compute_notional(order.price - market.mark, order.size), 0);
  const int64_t fee = market.compute_fee(order.price, order.size, market.parameters.taker_fee_ppm);
  const Margin& margin = exposure.margin;
  const Int128 free_equity = margin.equity - margin.reserve - fee - instant_loss - margin.initial;
  if (free_equity < 0) return TradingRefusal::insufficient_margin;
  return free_equity < margin.held ? TradingRefusal::stale_oracle : Decision();
}

}  // namespace

Decision check_fields(const ExchangeModel& model, const PlaceOrder& order) {
  const auto check_price = [&](int64_t price) -> Decision {
    if (price <= 0) return TradingRefusal::invalid_price;
    return model.markets[order.market].compute_notional(price, 1) > max_lot_value ? TradingRefusal::overflow
                                                                                  : Decision();
  };
  const bool can_omit_size = model.version > 1 && order.reduce_only && order.trigger != TriggerType::none;
  if (order.size < (can_omit_size ? 0 : 1)) return TradingRefusal::invalid_size;
  if (order.size > max_size) return TradingRefusal::overflow;
  if (order.type == OrderType::market && (order.price != 0 || order.time_in_force == TimeInForce::post_only))
    return TradingRefusal::invalid_order_type;
  if (const Decision refusal = order.type == OrderType::limit ? check_price(order.price) : Decision()) return refusal;
  if (order.trigger != TriggerType::none) return check_price(order.trigger_price);
  return order.trigger_price == 0 ? Decision() : TradingRefusal::invalid_order_type;
}

RestingOrder make_entering_order(const ExchangeModel& model, const PlaceOrder& order) {
  const Market& market = model.markets[order.market];
  const int64_t distance_bps = std::min<int64_t>(order.max_slippage_bps, market.parameters.price_band_bps);
  const int64_t market_limit =
      std::max<int64_t>(market.mark + get_sign(order.side) * (market.mark * distance_bps / bps_scale), 1);
  const int64_t price = order.type == OrderType::limit ? order.price : market_limit;
  const bool is_post_only = order.time_in_force == TimeInForce::post_only;
  return {order.client_order_id, order.market, order.side, is_post_only, order.reduce_only, price, order.size};
}

Decision check_entry(const ExchangeModel& model, Account& account, const RestingOrder& order, int64_t replaced_size) {
  const Market& market = model.markets[order.market];
  const bool is_closing = is_closing_order(account.positions[order.market], order, replaced_size);
  if (const Decision refusal = check_market(model, market, is_closing)) return refusal;
  if (!market.is_within_band(order.side, order.price)) return TradingRefusal::outside_price_band;
  if (market.compute_notional(order.price, order.size) > max_notional) return TradingRefusal::overflow;
  if (const Decision refusal = check_margin(model, account, order, replaced_size)) return refusal;
  if (order.is_post_only && is_crossing(model, order)) return TradingRefusal::post_only_would_cross;
  return {};
}

bool is_crossing(const ExchangeModel& model, const RestingOrder& order) {
  const auto& book = model.markets[order.market].books[get_index(get_opposite(order.side))];
  return !book.empty() && is_within_limit(order, std::abs(book.begin()->first.first));
}

Decision check_trigger(const ExchangeModel& model, Account& account, const PlaceOrder& order) {
  const Market& market = model.markets[order.market];
  if (account.triggers.size() >= max_account_trigger_count ||
      account.cancelled_triggers.size() > max_account_trigger_count)
    return TradingRefusal::too_many_orders;
  if (!model.can_back_entry(account, account.triggers.size())) return TradingRefusal::insufficient_collateral;
  const auto [margin, position] = model.get_exposure(account, order.market);
  if (const Decision refusal =
          check_market(model, market, order.reduce_only && position.get_closable_size(order.side) > 0))
    return refusal;
  const TriggerOrder trigger{order};
  const auto was_reached = [&](const auto& entry) { return trigger.is_reached(entry.second); };
  if (trigger.is_reached(market.mark) && std::ranges::all_of(market.replaced_marks, was_reached))
    return TradingRefusal::would_trigger_immediately;
  if (margin.equity <= 0 && (!order.reduce_only || position.size == 0)) return TradingRefusal::insufficient_margin;
  return {};
}

Decision check_withdrawal(const ExchangeModel& model, Account& account, int64_t amount) {
  if (has_pending_bankruptcy(model)) return TradingRefusal::liquidation_pending;
  return check_removal(model, account, amount);
}

Decision check_removal(const ExchangeModel& model, Account& account, int64_t amount) {
  const Margin margin = model.get_margin(account);
  Int128 notional = 0;
  Int128 stale_notional = 0;
  for (const auto& [id, position] : account.positions) {
    if (position.is_isolated) continue;
    const Market& market = model.markets[id];
    const Int128 position_notional = market.compute_notional(market.mark, std::abs(position.size));
    notional += position_notional;
    if (market.is_fresh(model.time_ms)) continue;
    stale_notional += position_notional;
    if (position.size < 0 && !market.reserves_profit) stale_notional += market.compute_daily_gain(position.size);
  }
  if (stale_notional > 0 && model.version == 1) return TradingRefusal::stale_oracle;
  const Int128 required_margin =
      std::max(margin.initial, divide_ceiling(notional, 10)) + stale_notional + margin.reserve;
  const Int128 isolated_collateral = model.get_collateral(account) - std::max<Int128>(margin.equity, 0);
  const Int128 required_collateral =
      (Int128{std::max({account.orders.size(), account.triggers.size(), account.switch_count})} - free_entry_count) *
          one_usd -
      isolated_collateral;
  if (model.version > 1 && std::min(required_collateral, margin.equity) > required_margin)
    return margin.equity - amount >= required_collateral ? Decision() : TradingRefusal::insufficient_collateral;
  if (margin.equity - amount >= required_margin) return {};
  if (stale_notional > 0) return TradingRefusal::stale_oracle;
  return margin.reserve > 0 && has_pending_bankruptcy(model) ? TradingRefusal::liquidation_pending
                                                             : TradingRefusal::insufficient_margin;
}

}  // namespace tuvalo::audit
