#include "exchange/open_orders.hpp"

#include "exchange/collateral.hpp"

namespace tuvalo::exchange {
namespace {

TriggerIndex& get_trigger_index(State& state, const protocol::PlaceOrder& order) {
  return state.trigger_indexes[order.market][get_trigger_direction(order)];
}

TriggerIndex::key_type get_trigger_key(const TriggerOrder& trigger) {
  if (trigger.phase != TriggerPhase::armed) return {INT64_MAX, trigger.sequence};
  if (trigger.order.trigger_price.value == 0) return {INT64_MIN, trigger.sequence};
  return {get_sign(get_trigger_direction(trigger.order)) * trigger.order.trigger_price.value, trigger.sequence};
}

}  // namespace

void add_order_terms(State& state, const OrderKey& key, const OrderTerms& terms) {
  state.order_terms.emplace(key, terms);
  if (terms.expiry_time_ms != 0) state.expiry_queue.emplace(terms.expiry_time_ms, key);
}

void erase_order_terms(State& state, const OrderKey& key) {
  const OrderTerms terms = state.order_terms.extract(key).mapped();
  if (terms.expiry_time_ms != 0) state.expiry_queue.erase({terms.expiry_time_ms, key});
}

std::optional<CancelReason> find_violated_term(const State& state, const Order& order) {
  if (!order.has_terms) return std::nullopt;
  const OrderTerms& terms = state.order_terms.at({order.account, order.client_order_id});
  if (has_expired(state, terms.expiry_time_ms)) return CancelReason::good_till_date;
  if (!order.is_pegged) return std::nullopt;
  const Market& market = state.markets[order.market];
  if (market.is_mark_stale(state.time_ms)) return CancelReason::stale_oracle;
  const int64_t price = state.books.get_price(order);
  const bool is_in_range =
      price > 0 && price <= market.max_price && market.get_notional(price, order.size) <= max_notional;
  if (!is_in_range || get_sign(order.side) * (price - terms.peg_limit) > 0) return CancelReason::peg_limit;
  return std::nullopt;
}

void shrink_resting_order(State& state, OrderIndex index, int64_t lots) {
  const Order& order = state.books[index];
  Account& account = state.accounts[order.account];
  if (!order.reduce_only) {
    add_open_size(state.markets[order.market], *account.positions.find(order.market), order.side, -lots, account.cross);
  }
  state.books.reduce(index, lots, 0);
}

Side get_trigger_direction(const protocol::PlaceOrder& order) {
  return order.trigger == protocol::TriggerType::stop ? order.side : get_opposite(order.side);
}

bool is_trigger_due(const State& state, const TriggerOrder& trigger, int64_t mark) {
  const protocol::PlaceOrder& order = trigger.order;
  if (order.trigger != protocol::TriggerType::trailing_stop) return is_trigger_due(order, mark);
  return trigger.phase == TriggerPhase::trailing &&
         state.trailing_stops[order.market][order.side].is_due(order.trailing_bps, trigger.sequence,
                                                               -get_sign(order.side) * mark);
}

TriggerPhase get_waiting_phase(const Account& account, const protocol::PlaceOrder& order) {
  const Position* position = account.positions.find(order.market);
  const bool has_position = position != nullptr && position->get_closable_lots(order.side) > 0;
  return order.reduce_only && !has_position ? TriggerPhase::dormant : TriggerPhase::armed;
}

void set_trigger_phase(State& state, OrderKey key, TriggerPhase phase) {
  TriggerOrder trigger = remove_trigger_order(state, key);
  trigger.phase = phase;
  add_trigger_order(state, key.account, trigger);
}

void arm_trigger_orders(State& state, AccountIndex account) {
  const Account& owner = state.accounts[account];
  if (owner.trigger_count == owner.protective_count) return;
  std::vector<ClientOrderId> ids;
  visit_trigger_orders(state, account, [&](const TriggerOrder& trigger) {
    if (trigger.phase == TriggerPhase::dormant && !trigger.cancel_reason &&
        get_waiting_phase(owner, trigger.order) == TriggerPhase::armed) {
      ids.push_back(trigger.order.client_order_id);
    }
  });
  for (const ClientOrderId id : ids) set_trigger_phase(state, {account, id}, TriggerPhase::armed);
}

void add_trigger_order(State& state, AccountIndex account, const TriggerOrder& trigger) {
  const OrderKey key{account, trigger.order.client_order_id};
  state.triggers.emplace(key, trigger);
  get_trigger_index(state, trigger.order).emplace(get_trigger_key(trigger), key);
  if (trigger.phase == TriggerPhase::fired)
    state.fired_triggers.emplace(std::pair(trigger.retry_deadline, trigger.sequence), key);
  if (trigger.get_expiry_time_ms() != 0) state.expiry_queue.emplace(trigger.get_expiry_time_ms(), key);
  ++state.accounts[account].trigger_count;
  state.accounts[account].protective_count += trigger.is_protective() ? 1 : 0;
}

void add_trailing_stop(State& state, AccountIndex account, TriggerOrder trigger, int64_t peak) {
  const protocol::PlaceOrder& order = trigger.order;
  trigger.phase = TriggerPhase::trailing;
  add_trigger_order(state, account, trigger);
  state.trailing_stops[order.market][order.side].add(order.trailing_bps, trigger.sequence,
                                                     {account, order.client_order_id}, peak);
}

void queue_fired_trigger(State& state, AccountIndex account, TriggerOrder trigger) {
  trigger.phase = TriggerPhase::fired;
  trigger.sequence = state.trigger_sequence++;
  if (state.rules.shares_retries_by_notional) {
    const Account& owner = state.accounts[account];
    const Position* position = owner.positions.find(trigger.order.market);
    trigger.retry_deadline = compute_retry_deadline(
        state, multiply(notional_per_trigger_retry, owner.trigger_count + 1),
        multiply(position == nullptr ? 0 : position->get_lots(), state.markets[trigger.order.market].lot_value));
  }
  add_trigger_order(state, account, trigger);
}

TriggerOrder remove_trigger_order(State& state, OrderKey key) {
  const TriggerOrder trigger = state.triggers.extract(key).mapped();
  get_trigger_index(state, trigger.order).erase(get_trigger_key(trigger));
  if (trigger.phase == TriggerPhase::fired) state.fired_triggers.erase({trigger.retry_deadline, trigger.sequence});
  if (trigger.phase == TriggerPhase::trailing)
    state.trailing_stops[trigger.order.market][trigger.order.side].remove(trigger.order.trailing_bps, trigger.sequence);
  if (trigger.get_expiry_time_ms() != 0) state.expiry_queue.erase({trigger.get_expiry_time_ms(), key});
  Account& account = state.accounts[key.account];
  account.protective_count -= trigger.is_protective() ? 1 : 0;
  --(trigger.cancel_reason ? account.cancelled_trigger_count : account.trigger_count);
  return trigger;
}

void cancel_trigger_order(State& state, OrderKey key, CancelReason reason) {
  const TriggerOrder trigger = remove_trigger_order(state, key);
  const protocol::PlaceOrder& order = trigger.order;
  state.emit(key.account, protocol::OrderCancelledEvent{order.client_order_id, order.market,
                                                        trigger.cancel_reason.value_or(reason), order.size});
}

}  // namespace tuvalo::exchange
