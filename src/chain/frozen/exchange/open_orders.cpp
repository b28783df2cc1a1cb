#include "frozen/exchange/open_orders.hpp"

namespace tuvalo::frozen::exchange {
namespace {

TriggerIndex& get_trigger_index(State& state, const protocol::PlaceOrder& order) {
  return state.trigger_indexes[order.market][get_trigger_direction(order)];
}

TriggerIndex::key_type get_trigger_key(const TriggerOrder& trigger) {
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

void add_trigger_order(State& state, AccountIndex account, const TriggerOrder& trigger) {
  const OrderKey key{account, trigger.order.client_order_id};
  state.triggers.emplace(key, trigger);
  get_trigger_index(state, trigger.order).emplace(get_trigger_key(trigger), key);
  ++state.accounts[account].trigger_count;
}

TriggerOrder remove_trigger_order(State& state, OrderKey key) {
  const TriggerOrder trigger = state.triggers.extract(key).mapped();
  get_trigger_index(state, trigger.order).erase(get_trigger_key(trigger));
  Account& account = state.accounts[key.account];
  --(trigger.cancel_reason ? account.cancelled_trigger_count : account.trigger_count);
  return trigger;
}

void cancel_trigger_order(State& state, OrderKey key, CancelReason reason) {
  const auto [order, sequence, earlier_reason] = remove_trigger_order(state, key);
  state.emit(key.account, protocol::OrderCancelledEvent{order.client_order_id, order.market,
                                                        earlier_reason.value_or(reason), order.size});
}

}  // namespace tuvalo::frozen::exchange
