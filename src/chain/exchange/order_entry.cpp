#include "exchange/order_entry.hpp"

#include "exchange/margin.hpp"
#include "exchange/matching.hpp"
#include "exchange/open_orders.hpp"

namespace tuvalo::exchange {
namespace {

using protocol::OrderType;
using protocol::PlaceOrder;
using protocol::TimeInForce;
using protocol::TriggerType;

// An order on its way into the book.
struct Entry {
  Market& market;
  Account& account;
  Position& position;
  Taker taker;
  TimeInForce time_in_force;
  bool is_crossing;
};

bool can_rest(TimeInForce time_in_force) {
  return time_in_force == TimeInForce::gtc || time_in_force == TimeInForce::post_only;
}

int64_t compute_limit_price(const Market& market, const PlaceOrder& order) {
  if (order.type == OrderType::limit) return order.price.value;
  const int64_t slippage = market.get_mark() * order.max_slippage_bps / bps_scale;
  return order.side == Side::buy ? std::min(market.get_mark() + slippage, market.band_limit[Side::buy])
                                 : std::max(market.get_mark() - slippage, market.band_limit[Side::sell]);
}

Entry make_entry(State& state, AccountIndex index, const PlaceOrder& order) {
  Market& market = state.markets[order.market];
  Account& account = state.accounts[index];
  const int64_t price = compute_limit_price(market, order);
  const bool is_immediate = order.type == OrderType::market && order.time_in_force != TimeInForce::fok;
  // Initialized field by field, because GCC clears a partly initialized aggregate with a slow string instruction.
  Taker taker;
  taker.account = index;
  taker.client_order_id = order.client_order_id;
  taker.side = order.side;
  taker.limit_price = price;
  taker.remaining_size = order.size.value;
  taker.reduce_only = order.reduce_only;
  taker.steps_left = std::max(state.match_steps_left, guaranteed_match_steps_per_order);
  return {market,
          account,
          account.positions.find_or_add(order.market),
          taker,
          is_immediate ? TimeInForce::ioc : order.time_in_force,
          state.books.is_crossing(order.market, order.side, price)};
}

// `replaced_size` is the open size that a modify gives back. Requires the order's notional to be within `max_notional`.
TradingResult check_margin(const State& state, const Entry& entry, int64_t replaced_size) {
  const auto& [market, account, position, taker, time_in_force, is_crossing] = entry;
  const int64_t closable = position.get_closable_lots(taker.side);
  if (taker.reduce_only) return closable > 0 ? TradingResult() : refuse(TradingRefusal::reduce_only_would_increase);

  // An order that can only close needs no margin at entry: each of its fills is checked.
  const int64_t open_size = position.open_size[taker.side] - replaced_size + taker.remaining_size;
  if (open_size <= closable) return {};

  const int64_t notional = taker.limit_price * market.parameters.tick_lot_value * taker.remaining_size;
  if (notional < market.parameters.min_notional.value) return refuse(TradingRefusal::below_min_notional);
  const int64_t old_exposure = position.get_exposure();
  const int64_t signed_size = get_sign(taker.side) * position.size;
  const int64_t other_open_size =
      position.open_size[Side::buy] + position.open_size[Side::sell] - position.open_size[taker.side];
  const int64_t exposure = std::max(signed_size + open_size, other_open_size - signed_size);
  if (exposure > max_size || multiply(exposure, market.lot_value) > max_notional)
    return refuse(TradingRefusal::overflow);

  const int64_t loss_per_lot =
      get_sign(taker.side) * (taker.limit_price * market.parameters.tick_lot_value - market.lot_value);
  const Wide loss = multiply(std::max<int64_t>(loss_per_lot, 0), taker.remaining_size);
  const Margins& cross = get_cross_margins(state, account);
  const Wide required = cross.initial +
                        market.compute_initial_margin_change(old_exposure, exposure, position.leverage) + loss +
                        compute_fee(notional, market.parameters.taker_fee_ppm);
  return cross.equity >= required ? TradingResult() : refuse(TradingRefusal::insufficient_margin);
}

TradingResult check_entry(State& state, const Entry& entry, int64_t replaced_size) {
  const Market& market = entry.market;
  const Taker& taker = entry.taker;
  if (!market.is_fresh(state.time_ms)) return refuse(TradingRefusal::stale_oracle);
  if (get_sign(taker.side) * (taker.limit_price - market.band_limit[taker.side]) > 0) {
    return refuse(TradingRefusal::outside_price_band);
  }
  if (market.get_notional(taker.limit_price, taker.remaining_size) > max_notional)
    return refuse(TradingRefusal::overflow);
  TUVALO_TRY(check_margin(state, entry, replaced_size));
  if (entry.time_in_force == TimeInForce::post_only && entry.is_crossing) {
    return refuse(TradingRefusal::post_only_would_cross);
  }
  if (entry.time_in_force == TimeInForce::fok && !can_fill_completely(state, market, taker)) {
    return refuse(TradingRefusal::fill_or_kill_unfilled);
  }
  return {};
}

TradingResult check_new_entry(State& state, const Entry& entry) {
  if (can_rest(entry.time_in_force) && (entry.account.resting_order_count >= max_resting_orders_per_account ||
                                        state.books.get_order_count() >= max_resting_orders)) {
    return refuse(TradingRefusal::too_many_orders);
  }
  return check_entry(state, entry, 0);
}

// `filled_size` is what the order traded before a modify.
void execute_entry(State& state, Entry& entry, int64_t filled_size) {
  Taker& taker = entry.taker;
  const int64_t size = taker.remaining_size;
  const auto cancel_remainder = [&](CancelReason reason) {
    state.emit(taker.account, protocol::OrderCancelledEvent{*taker.client_order_id, entry.market.id, reason,
                                                            Size(taker.remaining_size)});
  };
  if (entry.is_crossing) {
    // A copy, so that the entry of an order that only rests never needs an address.
    Taker matched = taker;
    const std::optional<CancelReason> reason = match(state, entry.market, matched);
    taker.remaining_size = matched.remaining_size;
    if (reason) return cancel_remainder(*reason);
    if (taker.remaining_size == 0) return;
  }
  if (!can_rest(entry.time_in_force)) return cancel_remainder(CancelReason::immediate_or_cancel);
  add_resting_order(state, entry.account, entry.position,
                    {*taker.client_order_id, taker.limit_price, taker.remaining_size,
                     clamp_to(Wide{filled_size} + size - taker.remaining_size, 0, INT64_MAX), taker.account,
                     entry.market.id, taker.side, entry.time_in_force == TimeInForce::post_only, taker.reduce_only});
}

[[gnu::noinline]] TradingResult place_trigger_order(State& state, AccountIndex account, const PlaceOrder& order) {
  const Market& market = state.markets[order.market];
  if (state.accounts[account].trigger_count >= max_triggers_per_account || state.triggers.size() >= max_triggers) {
    return refuse(TradingRefusal::too_many_orders);
  }
  if (!market.is_fresh(state.time_ms)) return refuse(TradingRefusal::stale_oracle);
  if (get_sign(get_trigger_direction(order)) * (market.get_mark() - order.trigger_price.value) >= 0) {
    return refuse(TradingRefusal::would_trigger_immediately);
  }
  // Trigger orders reserve no margin, so without this check empty accounts could fill the shared table for free.
  if (!order.reduce_only || state.accounts[account].positions.find_or_add(order.market).size == 0) {
    if (get_cross_margins(state, state.accounts[account]).equity <= 0)
      return refuse(TradingRefusal::insufficient_margin);
  }
  add_trigger_order(state, account, {order, state.trigger_sequence++});
  state.emit(account, protocol::OrderAcceptedEvent{order});
  return {};
}

TradingResult place_plain_order(State& state, AccountIndex account, const PlaceOrder& order) {
  Entry entry = make_entry(state, account, order);
  TUVALO_TRY(check_new_entry(state, entry));
  state.emit(account, protocol::OrderAcceptedEvent{order});
  execute_entry(state, entry, 0);
  return {};
}

const PlaceOrder* find_trigger_order(const State& state, const OrderKey& key) {
  if (state.accounts[key.account].trigger_count == 0) return nullptr;
  const auto entry = state.triggers.find(key);
  return entry == state.triggers.end() ? nullptr : &entry->second.order;
}

[[gnu::noinline]] void block_id(State& state, const OrderKey& key) {
  Account& account = state.accounts[key.account];
  if (account.blocked_id_count >= max_blocked_ids_per_account || !state.blocked_ids.insert(key).second) return;
  ++account.blocked_id_count;
  state.blocked_id_queue.push_back({key, state.height});
}

void fire_trigger(State& state, OrderKey key) {
  const PlaceOrder order = remove_trigger_order(state, key);
  state.emit(key.account, protocol::OrderTriggeredEvent{order.client_order_id, order.market});
  Entry entry = make_entry(state, key.account, order);
  if (const TradingResult result = check_new_entry(state, entry)) {
    execute_entry(state, entry, 0);
  } else {
    state.emit(key.account, protocol::OrderCancelledEvent{order.client_order_id, order.market,
                                                          CancelReason::trigger_refused, order.size, result.error()});
  }
}

TradingResult check_price(const Market& market, Price price) {
  if (price.value <= 0) return refuse(TradingRefusal::invalid_price);
  return price.value <= market.max_price ? TradingResult() : refuse(TradingRefusal::overflow);
}

}  // namespace

TradingResult check_order_fields(const Market& market, const PlaceOrder& order) {
  if (order.size.value <= 0) return refuse(TradingRefusal::invalid_size);
  if (order.size.value > max_size) return refuse(TradingRefusal::overflow);
  if (order.type == OrderType::limit) {
    TUVALO_TRY(check_price(market, order.price));
  } else if (order.price.value != 0 || order.time_in_force == TimeInForce::post_only) {
    return refuse(TradingRefusal::invalid_order_type);
  }
  if (order.trigger != TriggerType::none) return check_price(market, order.trigger_price);
  return order.trigger_price.value == 0 ? TradingResult() : refuse(TradingRefusal::invalid_order_type);
}

// Flattening keeps the entry and each check's result in registers (journal/exchange-speed.md).
[[gnu::flatten]] TradingResult apply_action(State& state, AccountIndex account, const PlaceOrder& action) {
  TUVALO_TRY(check_order_fields(state.markets[action.market], action));
  Account& owner = state.accounts[account];
  const OrderKey key{account, action.client_order_id};
  // An order can stay open after its id was forgotten.
  if (owner.used_ids.contains(action.client_order_id) || state.books.find_order(key) != no_index ||
      find_trigger_order(state, key) != nullptr) {
    return refuse(TradingRefusal::duplicate_client_order_id);
  }
  if (owner.blocked_id_count > 0 && state.blocked_ids.contains(key)) {
    return refuse(TradingRefusal::cancelled_before_arrival);
  }
  TUVALO_TRY(action.trigger == TriggerType::none ? place_plain_order(state, account, action)
                                                 : place_trigger_order(state, account, action));
  owner.used_ids.insert(action.client_order_id);
  return {};
}

[[gnu::flatten]] TradingResult apply_action(State& state, AccountIndex account, const protocol::ModifyOrder& action) {
  const OrderIndex index = state.books.find_order({account, action.client_order_id});
  if (index == no_index || state.books[index].market != action.market) return refuse(TradingRefusal::unknown_order);
  const Order old_order = state.books[index];
  PlaceOrder order = describe_order(old_order);
  order.price = action.price;
  order.size = action.size;
  TUVALO_TRY(check_order_fields(state.markets[action.market], order));

  const protocol::OrderModifiedEvent event{action.client_order_id, action.market, action.price, action.size};
  if (action.price.value == old_order.price && action.size.value < old_order.size) {
    shrink_resting_order(state, index, old_order.size - action.size.value);
    state.emit(account, event);
    return {};
  }
  Entry entry = make_entry(state, account, order);
  TUVALO_TRY(check_entry(state, entry, old_order.size));
  remove_resting_order(state, index);
  state.emit(account, event);
  execute_entry(state, entry, old_order.filled_size);
  return {};
}

TradingResult apply_action(State& state, AccountIndex account, const protocol::AmendOrder& action) {
  const OrderIndex index = state.books.find_order({account, action.client_order_id});
  if (index == no_index || state.books[index].market != action.market) return refuse(TradingRefusal::unknown_order);
  const Order& order = state.books[index];
  if (action.total_size && action.total_size->value <= 0) return refuse(TradingRefusal::invalid_size);
  const Price price = action.price.value_or(Price(order.price));
  const Size size(action.total_size ? action.total_size->value - order.filled_size : order.size);
  if (size.value <= 0) {
    cancel_resting_order(state, index, CancelReason::total_size_filled);
  } else if (price.value == order.price && size.value == order.size) {
    state.emit(account, protocol::OrderModifiedEvent{action.client_order_id, action.market, price, size});
  } else {
    return apply_action(state, account, protocol::ModifyOrder{action.client_order_id, action.market, price, size});
  }
  return {};
}

[[gnu::flatten]] TradingResult apply_action(State& state, AccountIndex account, const protocol::CancelOrder& action) {
  const OrderKey key{account, action.client_order_id};
  if (const OrderIndex index = state.books.find_order(key); index != no_index) {
    if (state.books[index].market != action.market) return refuse(TradingRefusal::unknown_order);
    cancel_resting_order(state, index, CancelReason::requested);
    return {};
  }
  if (const PlaceOrder* order = find_trigger_order(state, key)) {
    if (order->market != action.market) return refuse(TradingRefusal::unknown_order);
    cancel_trigger_order(state, key, CancelReason::requested);
    return {};
  }
  // The order may still be on its way through another validator.
  if (!state.accounts[account].used_ids.contains(action.client_order_id)) block_id(state, key);
  return refuse(TradingRefusal::unknown_order);
}

TradingResult apply_action(State& state, AccountIndex account, const protocol::CancelAll& action) {
  cancel_orders(state, account, {action.market, action.scope}, CancelReason::cancel_all);
  return {};
}

void expire_blocked_ids(State& state) {
  auto& queue = state.blocked_id_queue;
  for (; !queue.empty() && state.height - queue.front().height > blocked_id_blocks; queue.pop_front()) {
    state.blocked_ids.erase(queue.front().key);
    --state.accounts[queue.front().key.account].blocked_id_count;
  }
}

void fire_triggers(State& state) {
  if (state.triggers.empty()) return;
  int64_t triggers_left = triggers_per_block;
  // The first market rotates, so that one market's backlog cannot starve another.
  for (size_t offset = 0; offset < state.markets.size(); ++offset) {
    const Market& market = state.markets[(state.height + offset) % state.markets.size()];
    if (!market.is_fresh(state.time_ms)) continue;
    for (const Side direction : both_sides) {
      const TriggerIndex& index = state.trigger_indexes[market.id][direction];
      while (!index.empty() && index.begin()->first.first <= get_sign(direction) * market.get_mark()) {
        if (triggers_left-- == 0 || state.match_steps_left <= 0) return;
        fire_trigger(state, index.begin()->second);
      }
    }
  }
}

PlaceOrder describe_order(const Order& order) {
  return {order.client_order_id, order.market,     order.side,
          Price(order.price),    Size(order.size), order.post_only ? TimeInForce::post_only : TimeInForce::gtc,
          order.reduce_only};
}

}  // namespace tuvalo::exchange
