#include "audit/matcher.hpp"

#include <map>

namespace tuvalo::audit {
namespace {

// The limits of docs/trading-rules.md.
constexpr int64_t max_size = int64_t{1} << 40;
constexpr int64_t max_lot_value = int64_t{1} << 46;
constexpr int64_t max_notional = int64_t{1} << 56;
constexpr size_t max_account_order_count = 131'072;
constexpr size_t max_account_blocked_count = 65'536;
constexpr int64_t max_block_step_count = 65'536;
constexpr int64_t min_order_step_count = 64;
constexpr size_t max_account_trigger_count = 256;
constexpr int max_block_trigger_count = 4'096;
constexpr uint32_t min_switch_timeout_ms = 100;
constexpr Height blocked_id_blocks = 40;

bool is_id_used(const Account& account, uint64_t id) {
  const auto next = account.used_id_runs.upper_bound(id);
  return next != account.used_id_runs.begin() && std::prev(next)->second >= id;
}

void add_used_id(Account& account, uint64_t id) {
  const auto next = account.used_id_runs.upper_bound(id);
  if (next != account.used_id_runs.begin() && std::prev(next)->second + 1 == id) {
    std::prev(next)->second = id;
  } else {
    account.used_id_runs.emplace_hint(next, id, id);
  }
}

bool is_within_limit(const RestingOrder& taker, int64_t price) {
  return get_sign(taker.side) * (taker.price - price) >= 0;
}

}  // namespace

void Matcher::begin_block() {
  block_step_count_ = 0;
  for (; !blocked_ids_.empty() && blocked_ids_.front().height + blocked_id_blocks < model_.height;
       blocked_ids_.pop_front()) {
    model_.accounts[blocked_ids_.front().trader].blocked_ids.erase(blocked_ids_.front().id);
  }
  while (!switch_queue_.empty() && switch_queue_.begin()->first <= model_.time_ms) {
    const SwitchKey key = switch_queue_.extract(switch_queue_.begin()).value().second;
    switch_deadlines_ms_.erase(key);
    model_.cancel_orders(model_.accounts[key.first], key.second, CancelReason::dead_man_switch, CancelScope::resting);
  }
}

Matcher::Decision Matcher::apply_action(Account& account, const TradingAction& action) {
  return std::visit(
      [&](const auto& alternative) -> Decision {
        const std::optional<MarketId> market = alternative.market;
        if (market && *market >= model_.markets.size()) return TradingRefusal::unknown_market;
        return apply(account, alternative);
      },
      action);
}

Matcher::Decision Matcher::check_fields(const PlaceOrder& order) const {
  const auto check_price = [&](int64_t price) -> Decision {
    if (price <= 0) return TradingRefusal::invalid_price;
    return model_.markets[order.market].compute_notional(price, 1) > max_lot_value ? TradingRefusal::overflow
                                                                                   : Decision();
  };
  if (order.size <= 0) return TradingRefusal::invalid_size;
  if (order.size > max_size) return TradingRefusal::overflow;
  if (order.type == OrderType::market && (order.price != 0 || order.time_in_force == TimeInForce::post_only))
    return TradingRefusal::invalid_order_type;
  if (const Decision refusal = order.type == OrderType::limit ? check_price(order.price) : Decision()) return refusal;
  if (order.trigger != TriggerType::none) return check_price(order.trigger_price);
  return order.trigger_price == 0 ? Decision() : TradingRefusal::invalid_order_type;
}

int64_t Matcher::compute_limit_price(const PlaceOrder& order) const {
  if (order.type == OrderType::limit) return order.price;
  const Market& market = model_.markets[order.market];
  const int64_t distance_bps = std::min<int64_t>(order.max_slippage_bps, market.parameters.price_band_bps);
  return std::max<int64_t>(market.mark + get_sign(order.side) * (market.mark * distance_bps / bps_scale), 1);
}

Matcher::Decision Matcher::check_margin(Account& account, const RestingOrder& order, int64_t replaced_size) const {
  const Market& market = model_.markets[order.market];
  Exposure exposure = model_.get_exposure(account, order.market);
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
  if (exposure.margin.equity - fee - instant_loss < exposure.margin.initial) return TradingRefusal::insufficient_margin;
  return {};
}

Matcher::Decision Matcher::check_entry(Account& account, const RestingOrder& order, int64_t replaced_size) const {
  const Market& market = model_.markets[order.market];
  if (!market.is_fresh(model_.time_ms)) return TradingRefusal::stale_oracle;
  if (Int128{get_sign(order.side)} * (order.price - market.mark) * bps_scale >
      Int128{market.mark} * market.parameters.price_band_bps) {
    return TradingRefusal::outside_price_band;
  }
  if (market.compute_notional(order.price, order.size) > max_notional) return TradingRefusal::overflow;
  if (const Decision refusal = check_margin(account, order, replaced_size)) return refusal;
  if (order.is_post_only && is_crossing(order)) return TradingRefusal::post_only_would_cross;
  return {};
}

bool Matcher::is_crossing(const RestingOrder& order) const {
  const auto& book = model_.markets[order.market].books[get_index(get_opposite(order.side))];
  return !book.empty() && is_within_limit(order, std::abs(book.begin()->first.first));
}

int64_t Matcher::get_step_budget() const {
  return std::max(max_block_step_count - block_step_count_, min_order_step_count);
}

Matcher::Step Matcher::plan_step(const RestingOrder& taker, const Exposure& taker_exposure, const RestingOrder& maker,
                                 const Exposure& maker_exposure, bool is_same_account) const {
  int64_t size = std::min(taker.size, maker.size);
  if (taker.is_reduce_only) size = std::min(size, taker_exposure.position.get_closable_size(taker.side));
  if (size == 0) return {.taker_end = CancelReason::reduce_only};
  if (is_same_account) return {.maker_end = CancelReason::self_trade};
  if (maker.is_reduce_only) size = std::min(size, maker_exposure.position.get_closable_size(maker.side));
  if (size == 0) return {.maker_end = CancelReason::reduce_only};

  const Market& market = model_.markets[taker.market];
  FillEvent terms{taker.id, taker.market, taker.side, FillType::taker, maker.price, size, taker.size - size};
  terms.fee = market.compute_fee(maker.price, size, market.parameters.taker_fee_ppm);
  Step step{.maker = model_.plan_maker_fill(maker_exposure, maker, size),
            .taker = model_.plan_fill(taker_exposure, terms)};
  if (!maker_exposure.margin.allows_change(step.maker.exposure.margin)) {
    step.maker_end = CancelReason::insufficient_margin;
  } else if (!taker_exposure.margin.allows_change(step.taker.exposure.margin)) {
    step.taker_end = CancelReason::insufficient_margin;
  }
  return step;
}

bool Matcher::can_fill_completely(Account& account, RestingOrder order) {
  const Market& market = model_.markets[order.market];
  std::map<TraderIndex, Exposure> exposures{{account.trader, model_.get_exposure(account, order.market)}};
  int64_t step_budget = get_step_budget();
  for (const auto& [priority, key] : market.books[get_index(get_opposite(order.side))]) {
    Account& owner = model_.accounts[key.first];
    const RestingOrder& maker = owner.orders.at(key.second);
    if (!is_within_limit(order, maker.price) || step_budget-- == 0) return false;
    ++block_step_count_;
    Exposure& exposure = exposures.try_emplace(owner.trader, model_.get_exposure(owner, order.market)).first->second;
    const Step step = plan_step(order, exposures[account.trader], maker, exposure, &owner == &account);
    if (step.taker_end) return false;
    if (step.maker_end) {
      if (!maker.is_reduce_only) exposure.add_open_size(market, maker.side, -maker.size);
      continue;
    }
    exposure = step.maker.exposure;
    exposures[account.trader] = step.taker.exposure;
    order.size -= step.taker.fill.size;
    if (order.size == 0) return true;
  }
  return false;
}

void Matcher::execute_order(Account& account, RestingOrder order, bool can_rest, int64_t step_budget) {
  const auto cancel_remainder = [&](CancelReason reason) {
    model_.emit_event(account, OrderCancelledEvent{order.id, order.market, reason, order.size});
  };
  while (is_crossing(order)) {
    if (step_budget-- == 0) return cancel_remainder(CancelReason::match_limit);
    ++block_step_count_;
    const auto [trader, id] = model_.markets[order.market].books[get_index(get_opposite(order.side))].begin()->second;
    Account& owner = model_.accounts[trader];
    const Step step = plan_step(order, model_.get_exposure(account, order.market), owner.orders.at(id),
                                model_.get_exposure(owner, order.market), &owner == &account);
    if (step.taker_end) return cancel_remainder(*step.taker_end);
    if (step.maker_end) {
      model_.cancel_order(owner, id, *step.maker_end);
      continue;
    }
    model_.apply_fill(owner, step.maker);
    model_.apply_fill(account, step.taker);
    order.size -= step.taker.fill.size;
    if (order.size == 0) return;
    if (order.is_reduce_only && step.taker.fill.position_size == 0) return cancel_remainder(CancelReason::reduce_only);
  }
  if (!can_rest) return cancel_remainder(CancelReason::immediate_or_cancel);
  model_.insert_order(account, order);
}

// `action` is a new order without a trigger, or one whose trigger has fired.
Matcher::Decision Matcher::enter_order(Account& account, const PlaceOrder& action) {
  const bool is_post_only = action.time_in_force == TimeInForce::post_only;
  const bool can_rest = action.type == OrderType::limit && (is_post_only || action.time_in_force == TimeInForce::gtc);
  const RestingOrder order{action.client_order_id,      action.market, action.side, is_post_only, action.reduce_only,
                           compute_limit_price(action), action.size};
  if (can_rest && account.orders.size() >= max_account_order_count) return TradingRefusal::too_many_orders;
  if (const Decision refusal = check_entry(account, order, 0)) return refusal;
  const int64_t step_budget = get_step_budget();
  if (action.time_in_force == TimeInForce::fok && !can_fill_completely(account, order))
    return TradingRefusal::fill_or_kill_unfilled;
  if (action.trigger == TriggerType::none) model_.emit_event(account, OrderAcceptedEvent{action});
  execute_order(account, order, can_rest, step_budget);
  return {};
}

Matcher::Decision Matcher::place_trigger(Account& account, const PlaceOrder& action) {
  const Market& market = model_.markets[action.market];
  if (account.triggers.size() >= max_account_trigger_count) return TradingRefusal::too_many_orders;
  if (!market.is_fresh(model_.time_ms)) return TradingRefusal::stale_oracle;
  if (TriggerOrder{action}.is_reached(market.mark)) return TradingRefusal::would_trigger_immediately;
  const Exposure exposure = model_.get_exposure(account, action.market);
  if (exposure.margin.equity <= 0 && (!action.reduce_only || exposure.position.size == 0))
    return TradingRefusal::insufficient_margin;
  model_.insert_trigger(account, action);
  model_.emit_event(account, OrderAcceptedEvent{action});
  return {};
}

Matcher::Decision Matcher::apply(Account& account, const PlaceOrder& action) {
  if (const Decision refusal = check_fields(action)) return refusal;
  if (is_id_used(account, action.client_order_id)) return TradingRefusal::duplicate_client_order_id;
  if (account.blocked_ids.contains(action.client_order_id)) return TradingRefusal::cancelled_before_arrival;
  const Decision refusal =
      action.trigger == TriggerType::none ? enter_order(account, action) : place_trigger(account, action);
  if (!refusal) add_used_id(account, action.client_order_id);
  return refusal;
}

Matcher::Decision Matcher::apply(Account& account, const ModifyOrder& action) {
  const auto entry = account.orders.find(action.client_order_id);
  if (entry == account.orders.end() || entry->second.market != action.market) return TradingRefusal::unknown_order;
  const RestingOrder old_order = entry->second;
  RestingOrder order = old_order;
  order.price = action.price;
  order.size = action.size;
  if (const Decision refusal = check_fields({order.id, order.market, order.side, order.price, order.size}))
    return refusal;
  const bool keeps_priority = order.price == old_order.price && order.size < old_order.size;
  if (const Decision refusal = keeps_priority ? Decision() : check_entry(account, order, old_order.size))
    return refusal;
  model_.emit_event(account, OrderModifiedEvent{order.id, order.market, order.price, order.size});
  model_.reduce_order(account, order.id, keeps_priority ? old_order.size - order.size : old_order.size);
  if (!keeps_priority) execute_order(account, order, true, get_step_budget());
  return {};
}

Matcher::Decision Matcher::apply(Account& account, const CancelOrder& action) {
  const uint64_t id = action.client_order_id;
  if (const auto entry = account.orders.find(id); entry != account.orders.end()) {
    if (entry->second.market != action.market) return TradingRefusal::unknown_order;
    model_.cancel_order(account, id, CancelReason::requested);
    return {};
  }
  if (const auto entry = account.triggers.find(id);
      entry != account.triggers.end() && entry->second.order.market == action.market) {
    model_.cancel_trigger(account, id, CancelReason::requested);
    return {};
  }
  if (!is_id_used(account, id) && account.blocked_ids.size() < max_account_blocked_count &&
      account.blocked_ids.insert(id).second) {
    blocked_ids_.push_back({model_.height, account.trader, id});
  }
  return TradingRefusal::unknown_order;
}

Matcher::Decision Matcher::apply(Account& account, const CancelAll& action) {
  model_.cancel_orders(account, action.market, CancelReason::cancel_all, action.scope);
  return {};
}

Matcher::Decision Matcher::apply(Account& account, const SetDeadManSwitch& action) {
  if (action.timeout_ms != 0 && action.timeout_ms < min_switch_timeout_ms) return TradingRefusal::invalid_timeout;
  const SwitchKey key{account.trader, action.market};
  if (const auto armed = switch_deadlines_ms_.extract(key)) switch_queue_.erase({armed.mapped(), key});
  if (action.timeout_ms != 0)
    switch_queue_.emplace(switch_deadlines_ms_[key] = model_.time_ms + action.timeout_ms, key);
  return {};
}

void Matcher::fire_trigger(Account& account, uint64_t id) {
  const PlaceOrder order = model_.remove_trigger(account, id);
  model_.emit_event(account, OrderTriggeredEvent{id, order.market});
  if (const Decision refusal = enter_order(account, order))
    model_.emit_event(account,
                      OrderCancelledEvent{id, order.market, CancelReason::trigger_refused, order.size, refusal});
}

void Matcher::fire_triggers() {
  int fired_count = 0;
  for (size_t offset = 0; offset < model_.markets.size(); ++offset) {
    const Market& market = model_.markets[(model_.height + offset) % model_.markets.size()];
    if (!market.is_fresh(model_.time_ms)) continue;
    for (const Side direction : {Side::buy, Side::sell}) {
      const Market::Queue& queue = market.triggers[get_index(direction)];
      while (!queue.empty() && queue.begin()->first.first <= get_sign(direction) * market.mark) {
        if (fired_count++ == max_block_trigger_count || block_step_count_ >= max_block_step_count) return;
        const auto [trader, id] = queue.begin()->second;
        fire_trigger(model_.accounts[trader], id);
      }
    }
  }
}

}  // namespace tuvalo::audit
