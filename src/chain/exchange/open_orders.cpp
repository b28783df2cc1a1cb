#include "exchange/open_orders.hpp"

namespace tuvalo::exchange {
namespace {

TriggerIndex& get_trigger_index(State& state, const protocol::PlaceOrder& order) {
  return state.trigger_indexes[order.market][get_trigger_direction(order)];
}

TriggerIndex::key_type get_trigger_key(const TriggerOrder& trigger) {
  if (trigger.phase != TriggerPhase::armed) return {INT64_MAX, trigger.sequence};
  return {get_sign(get_trigger_direction(trigger.order)) * trigger.order.trigger_price.value, trigger.sequence};
}

}  // namespace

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
  if (trigger.phase == TriggerPhase::fired) state.fired_triggers.emplace(trigger.sequence, key);
  ++state.accounts[account].trigger_count;
  state.accounts[account].protective_count += trigger.is_protective() ? 1 : 0;
}

void queue_fired_trigger(State& state, AccountIndex account, TriggerOrder trigger) {
  trigger.phase = TriggerPhase::fired;
  trigger.sequence = state.trigger_sequence++;
  add_trigger_order(state, account, trigger);
}

TriggerOrder remove_trigger_order(State& state, OrderKey key) {
  const TriggerOrder trigger = state.triggers.extract(key).mapped();
  get_trigger_index(state, trigger.order).erase(get_trigger_key(trigger));
  if (trigger.phase == TriggerPhase::fired) state.fired_triggers.erase(trigger.sequence);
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
