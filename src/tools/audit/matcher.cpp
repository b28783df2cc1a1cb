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

Matcher::Decision Matcher::check_fields(const RestingOrder& order) const {
  if (order.size <= 0) return TradingRefusal::invalid_size;
  if (order.size > max_size) return TradingRefusal::overflow;
  if (order.price <= 0) return TradingRefusal::invalid_price;
  if (model_.markets[order.market].compute_notional(order.price, 1) > max_lot_value) return TradingRefusal::overflow;
  return {};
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

Matcher::Decision Matcher::apply(Account& account, const PlaceOrder& action) {
  if (action.type != 0 || action.trigger != 0) throw std::runtime_error("market and trigger orders are not modelled");
  const bool is_post_only = action.time_in_force == TimeInForce::post_only;
  const bool can_rest = is_post_only || action.time_in_force == TimeInForce::gtc;
  const RestingOrder order{action.client_order_id, action.market, action.side, is_post_only,
                           action.reduce_only,     action.price,  action.size};
  if (const Decision refusal = check_fields(order)) return refusal;
  if (is_id_used(account, order.id)) return TradingRefusal::duplicate_client_order_id;
  if (account.blocked_ids.contains(order.id)) return TradingRefusal::cancelled_before_arrival;
  if (can_rest && account.orders.size() >= max_account_order_count) return TradingRefusal::too_many_orders;
  if (const Decision refusal = check_entry(account, order, 0)) return refusal;
  const int64_t step_budget = get_step_budget();
  if (action.time_in_force == TimeInForce::fok && !can_fill_completely(account, order))
    return TradingRefusal::fill_or_kill_unfilled;
  add_used_id(account, order.id);
  model_.emit_event(account, OrderAcceptedEvent{action});
  execute_order(account, order, can_rest, step_budget);
  return {};
}

Matcher::Decision Matcher::apply(Account& account, const ModifyOrder& action) {
  const auto entry = account.orders.find(action.client_order_id);
  if (entry == account.orders.end() || entry->second.market != action.market) return TradingRefusal::unknown_order;
  const RestingOrder old_order = entry->second;
  RestingOrder order = old_order;
  order.price = action.price;
  order.size = action.size;
  if (const Decision refusal = check_fields(order)) return refusal;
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
  if (!is_id_used(account, id) && account.blocked_ids.size() < max_account_blocked_count &&
      account.blocked_ids.insert(id).second) {
    blocked_ids_.push_back({model_.height, account.trader, id});
  }
  return TradingRefusal::unknown_order;
}

Matcher::Decision Matcher::apply(Account& account, const CancelAll& action) {
  if (action.scope != CancelScope::triggers) model_.cancel_orders(account, action.market, CancelReason::cancel_all);
  return {};
}

}  // namespace tuvalo::audit
