#include "exchange/attached_orders.hpp"

#include <boost/container/static_vector.hpp>

#include "exchange/collateral.hpp"
#include "exchange/open_orders.hpp"
#include "exchange/order_entry.hpp"

namespace tuvalo::exchange {
namespace {

using protocol::PlaceOrder;
using protocol::TriggerType;

template <class T>
using AttachmentList = boost::container::static_vector<T, 2>;

AttachmentList<PlaceOrder> make_attachments(const PlaceOrder& entry) {
  AttachmentList<PlaceOrder> orders;
  for (const auto& [trigger, price] : {std::pair(TriggerType::take_profit, entry.take_profit_price),
                                       std::pair(TriggerType::stop, entry.stop_loss_price)}) {
    if (price.value == 0) continue;
    orders.push_back({.client_order_id = get_attached_order_id(entry.client_order_id, trigger),
                      .market = entry.market,
                      .side = get_opposite(entry.side),
                      .size = entry.size,
                      .time_in_force = protocol::TimeInForce::ioc,
                      .reduce_only = true,
                      .type = protocol::OrderType::market,
                      .trigger = trigger,
                      .trigger_price = price,
                      .is_attached = true});
  }
  return orders;
}

// Those that have neither fired nor been cancelled.
AttachmentList<OrderKey> list_attachments(const State& state, OrderKey entry) {
  AttachmentList<OrderKey> keys;
  const OrderKey first{entry.account, get_attached_order_id(entry.client_order_id, TriggerType::take_profit)};
  const OrderKey last{entry.account, get_attached_order_id(entry.client_order_id, TriggerType::stop)};
  for (auto found = state.triggers.lower_bound(first); found != state.triggers.end() && found->first <= last; ++found) {
    const TriggerOrder& trigger = found->second;
    if (trigger.order.is_attached && trigger.entry_id == entry.client_order_id && !trigger.cancel_reason &&
        trigger.phase != TriggerPhase::fired)
      keys.push_back(found->first);
  }
  return keys;
}

void resize_attachment(State& state, OrderKey key, TriggerPhase phase, int64_t size) {
  if (state.triggers.at(key).phase != phase) set_trigger_phase(state, key, phase);
  PlaceOrder& order = state.triggers.at(key).order;
  order.size = Size(size);
  state.emit(key.account, protocol::OrderModifiedEvent{key.client_order_id, order.market, order.price, order.size});
}

// Whether `attachment` would fire at the mark at which an entry that is limited at `limit_price` is expected to fill.
bool is_due_at_entry(const State& state, const PlaceOrder& attachment, int64_t limit_price) {
  const int64_t sign = -get_sign(attachment.side);
  const int64_t report = state.markets[attachment.market].get_report();
  return is_trigger_due(attachment, sign * std::min(sign * limit_price, sign * report));
}

}  // namespace

TradingResult check_attachments(State& state, AccountIndex account, const PlaceOrder& entry, int64_t limit_price) {
  const AttachmentList<PlaceOrder> orders = make_attachments(entry);
  for (const PlaceOrder& order : orders) {
    const OrderKey key{account, order.client_order_id};
    if (state.books.find_order(key) != no_index || state.triggers.contains(key))
      return refuse(TradingRefusal::duplicate_client_order_id);
    if (is_due_at_entry(state, order, limit_price)) return refuse(TradingRefusal::would_trigger_immediately);
  }
  return check_trigger_entries(state, state.accounts[account], std::ssize(orders));
}

void add_attachments(State& state, AccountIndex account, const PlaceOrder& entry) {
  for (const PlaceOrder& order : make_attachments(entry)) {
    add_trigger_order(
        state, account,
        {order, state.trigger_sequence++, TriggerPhase::unfilled, 0, std::nullopt, entry.client_order_id});
    state.emit(account, protocol::OrderAcceptedEvent{order});
  }
}

bool has_unfilled_attachments(const State& state, AccountIndex account) {
  bool is_found = false;
  visit_trigger_orders(state, account, [&](const TriggerOrder& trigger) {
    is_found = is_found || (trigger.phase == TriggerPhase::unfilled && !trigger.cancel_reason);
  });
  return is_found;
}

TradingResult check_entry_price(const State& state, OrderKey entry, int64_t limit_price) {
  for (const OrderKey& key : list_attachments(state, entry)) {
    const TriggerOrder& trigger = state.triggers.at(key);
    if (trigger.phase == TriggerPhase::unfilled && is_due_at_entry(state, trigger.order, limit_price))
      return refuse(TradingRefusal::would_trigger_immediately);
  }
  return {};
}

void resize_unfilled_attachments(State& state, OrderKey entry, int64_t size) {
  for (const OrderKey& key : list_attachments(state, entry)) {
    const TriggerOrder& trigger = state.triggers.at(key);
    if (trigger.phase == TriggerPhase::unfilled && trigger.order.size.value != size)
      resize_attachment(state, key, TriggerPhase::unfilled, size);
  }
}

void cover_entry_fill(State& state, OrderKey entry, int64_t opened_size, int64_t remaining_size) {
  if (opened_size == 0) {
    if (remaining_size == 0) record_ended_entry(state, entry, CancelReason::linked_order);
    return;
  }
  for (const OrderKey& key : list_attachments(state, entry)) {
    const TriggerOrder& trigger = state.triggers.at(key);
    const int64_t covered_size = trigger.phase == TriggerPhase::armed ? trigger.order.size.value : 0;
    resize_attachment(state, key, TriggerPhase::armed, std::min(covered_size + opened_size, max_size));
  }
}

void record_ended_entry(State& state, OrderKey entry, CancelReason reason) {
  const AttachmentList<OrderKey> keys = list_attachments(state, entry);
  if (!keys.empty() && state.triggers.at(keys.front()).phase == TriggerPhase::unfilled)
    state.ended_entries.emplace_back(entry, reason);
}

void cancel_unfilled_attachments(State& state) {
  for (const auto& [entry, reason] : std::exchange(state.ended_entries, {})) {
    for (const OrderKey& key : list_attachments(state, entry)) {
      if (state.triggers.at(key).phase == TriggerPhase::unfilled) cancel_trigger_order(state, key, reason);
    }
  }
}

void disarm_attachments(State& state, AccountIndex account, MarketId market, Side closing_side) {
  std::vector<std::pair<OrderKey, int64_t>> sizes;
  visit_trigger_orders(state, account, [&](const TriggerOrder& trigger) {
    const PlaceOrder& order = trigger.order;
    if (!order.is_attached || order.market != market || order.side != closing_side ||
        trigger.phase != TriggerPhase::armed || trigger.cancel_reason)
      return;
    if (const OrderIndex entry = find_open_order(state, {account, trigger.entry_id}, market); entry != no_index)
      sizes.emplace_back(OrderKey{account, order.client_order_id}, state.books[entry].size);
  });
  for (const auto& [key, size] : sizes) resize_attachment(state, key, TriggerPhase::unfilled, size);
}

void cancel_linked_orders(State& state, OrderKey entry, MarketId market) {
  for (const OrderKey& key : list_attachments(state, entry))
    cancel_trigger_order(state, key, CancelReason::linked_order);
  if (const OrderIndex index = find_open_order(state, entry, market); index != no_index)
    cancel_resting_order(state, index, CancelReason::linked_order);
}

}  // namespace tuvalo::exchange
