#include "exchange/open_orders.hpp"

namespace tuvalo::exchange {
namespace {

using IdentifiedOrders = boost::container::small_vector<std::pair<ClientOrderId, OrderIndex>, 16>;

void collect_orders(const State& state, const Position& position, bool only_reduce_only, IdentifiedOrders& orders) {
  for (OrderIndex index : {position.reduce_only_orders, only_reduce_only ? no_index : position.plain_orders}) {
    for (; index != no_index; index = state.books[index].next_in_position) {
      orders.emplace_back(state.books[index].client_order_id, index);
    }
  }
}

int64_t cancel_resting_orders(State& state, AccountIndex account, const CancelFilter& filter, CancelReason reason) {
  Positions& positions = state.accounts[account].positions;
  IdentifiedOrders orders;
  if (!filter.market) {
    for (const Position& position : positions) collect_orders(state, position, filter.only_reduce_only, orders);
  } else if (const Position* position = positions.find(*filter.market)) {
    collect_orders(state, *position, filter.only_reduce_only, orders);
  }
  // The order of a position's list differs after decoding a snapshot, so it must not reach the events.
  std::ranges::sort(orders);
  for (const auto& [client_order_id, index] : orders) cancel_resting_order(state, index, reason);
  return std::ssize(orders);
}

int64_t cancel_trigger_orders(State& state, AccountIndex account, const CancelFilter& filter, CancelReason reason) {
  std::vector<ClientOrderId> ids;
  visit_trigger_orders(state, account, [&](const protocol::PlaceOrder& order) {
    if (filter.market.value_or(order.market) == order.market && (order.reduce_only || !filter.only_reduce_only)) {
      ids.push_back(order.client_order_id);
    }
  });
  for (const ClientOrderId id : ids) cancel_trigger_order(state, {account, id}, reason);
  return std::ssize(ids);
}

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

protocol::PlaceOrder remove_trigger_order(State& state, OrderKey key) {
  const TriggerOrder trigger = state.triggers.extract(key).mapped();
  get_trigger_index(state, trigger.order).erase(get_trigger_key(trigger));
  --state.accounts[key.account].trigger_count;
  return trigger.order;
}

void cancel_trigger_order(State& state, OrderKey key, CancelReason reason) {
  const protocol::PlaceOrder order = remove_trigger_order(state, key);
  state.emit(key.account, protocol::OrderCancelledEvent{order.client_order_id, order.market, reason, order.size});
}

int64_t cancel_orders(State& state, AccountIndex account, const CancelFilter& filter, CancelReason reason) {
  int64_t count = 0;
  if (filter.scope != protocol::CancelScope::triggers) count += cancel_resting_orders(state, account, filter, reason);
  if (filter.scope != protocol::CancelScope::resting) count += cancel_trigger_orders(state, account, filter, reason);
  return count;
}

}  // namespace tuvalo::exchange
