// Placing, changing and cancelling orders.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

OpenOrder* Model::find_order(AccountIndex account, ClientOrderId id) {
  for (OpenOrder& open : orders_) {
    if (open.owner == account && open.order.client_order_id == id) return &open;
  }
  return nullptr;
}

void Model::erase_order(AccountIndex account, ClientOrderId id) {
  orders_.erase(orders_.begin() + (find_order(account, id) - orders_.data()));
}

void Model::cancel_where(AccountIndex account, CancelReason reason,
                         const std::function<bool(const PlaceOrder&)>& predicate) {
  std::map<std::pair<bool, ClientOrderId>, PlaceOrder> selected;
  for (const auto& [owner, order, filled] : orders_) {
    if (owner == account && predicate(order))
      selected[{order.trigger != TriggerType::none, order.client_order_id}] = order;
  }
  for (const auto& [key, order] : selected) {
    events.push_back({account, OrderCancelledEvent{order.client_order_id, order.market, reason, order.size}});
    erase_order(account, order.client_order_id);
  }
}

int64_t Model::count_orders(AccountIndex account, bool is_trigger) const {
  return std::ranges::count_if(orders_, [&](const OpenOrder& open) {
    return open.owner == account && (open.order.trigger != TriggerType::none) == is_trigger;
  });
}

Integer Model::get_open_lots(AccountIndex account, MarketId market, int sign) const {
  Integer lots;
  for (const auto& [owner, order, filled] : orders_) {
    if (owner == account && order.market == market && to_sign(order.side) == sign && !order.reduce_only &&
        order.trigger == TriggerType::none) {
      lots += order.size.value;
    }
  }
  return lots;
}

Refusal Model::check_fields(const PlaceOrder& order) const {
  const auto check_price = [&](Price price) -> Refusal {
    if (price.value <= 0) return TradingRefusal::invalid_price;
    if (get_value(order.market, price.value, 1) > raise_two(46)) return TradingRefusal::overflow;
    return std::nullopt;
  };
  const bool is_whole_position = order.size.value == 0 && order.reduce_only && order.trigger != TriggerType::none;
  if (order.size.value <= 0 && !is_whole_position) return TradingRefusal::invalid_size;
  if (order.size.value > raise_two(40)) return TradingRefusal::overflow;
  if (order.type == OrderType::limit && check_price(order.price)) return check_price(order.price);
  if (order.type == OrderType::market && (order.price.value != 0 || order.time_in_force == TimeInForce::post_only)) {
    return TradingRefusal::invalid_order_type;
  }
  if (order.trigger != TriggerType::none) return check_price(order.trigger_price);
  if (order.trigger_price.value != 0) return TradingRefusal::invalid_order_type;
  return std::nullopt;
}

bool Model::is_closing(AccountIndex account, const PlaceOrder& order) const {
  const int sign = to_sign(order.side);
  const Integer opposing = -sign * get_holding(account, order.market).size;
  if (order.reduce_only) return opposing > 0;
  return order.trigger == TriggerType::none &&
         get_open_lots(account, order.market, sign) + order.size.value <= opposing;
}

Refusal Model::check_market(AccountIndex account, const PlaceOrder& order) const {
  const MarketState state = listings_[order.market].state;
  if (state == MarketState::paused) return TradingRefusal::market_paused;
  if (state == MarketState::settled) return TradingRefusal::market_settled;
  if (listings_[order.market].awaits_report && !is_fresh(order.market)) return TradingRefusal::stale_oracle;
  if (is_closing(account, order)) return std::nullopt;
  if (state == MarketState::delisted) return TradingRefusal::market_delisted;
  return is_fresh(order.market) ? Refusal() : TradingRefusal::stale_oracle;
}

int64_t Model::get_limit_price(const PlaceOrder& order) const {
  if (order.type == OrderType::limit) return order.price.value;
  const int sign = to_sign(order.side);
  const int64_t mark = listings_[order.market].mark;
  return sign *
         std::min(sign * mark + mark * order.max_slippage_bps / 10'000, sign * get_band_limit(order.market, sign));
}

bool Model::must_wait(const PlaceOrder& order) const {
  return is_suspended(order.market) && order.time_in_force != TimeInForce::post_only &&
         find_best(order.market, to_sign(order.side), get_limit_price(order));
}

Refusal Model::check_margin(AccountIndex account, const PlaceOrder& order) const {
  const MarketId market = order.market;
  const Listing& listing = listings_[market];
  const int sign = to_sign(order.side);
  if (is_closing(account, order)) return std::nullopt;
  if (order.reduce_only) return TradingRefusal::reduce_only_would_increase;

  const Integer notional = get_value(market, order.price.value, order.size.value);
  if (notional < listing.parameters.min_notional.value) return TradingRefusal::below_min_notional;
  Model after = *this;
  after.orders_.push_back({account, order});
  const Integer exposure = after.get_exposure(account, market);
  if (exposure > raise_two(40) || get_value(market, listing.mark, exposure) > raise_two(56))
    return TradingRefusal::overflow;
  Integer loss = std::max<Integer>(get_value(market, sign * (order.price.value - listing.mark), order.size.value), 0);
  if (bug_ == Bug::no_instant_loss) loss = 0;
  const Integer fee = round_up(notional * listing.parameters.taker_fee_ppm, 1'000'000);
  if (get_usable_equity(account, Group()) - loss - fee < after.get_initial(account, Group()))
    return TradingRefusal::insufficient_margin;
  if (get_usable_equity(account, Group()) - loss - fee <
      after.get_initial(account, Group()) + get_unpriced_notional(account))
    return TradingRefusal::stale_oracle;
  return std::nullopt;
}

Refusal Model::enter(AccountIndex account, PlaceOrder order, int64_t filled, const std::optional<TradingEvent>& event) {
  const MarketId market = order.market;
  const int sign = to_sign(order.side);
  order.trigger = TriggerType::none;
  if (const Refusal refusal = check_market(account, order)) return refusal;
  const int64_t band_limit = get_band_limit(market, sign);
  if (order.type == OrderType::market) {
    order.price.value = get_limit_price(order);
    if (order.time_in_force != TimeInForce::fok) order.time_in_force = TimeInForce::ioc;
  }
  order = {order.client_order_id, market, order.side, order.price, order.size, order.time_in_force, order.reduce_only};
  if (sign * order.price.value > sign * band_limit) return TradingRefusal::outside_price_band;
  if (get_value(market, order.price.value, order.size.value) > raise_two(56)) return TradingRefusal::overflow;
  if (const Refusal refusal = check_margin(account, order)) return refusal;
  if (order.time_in_force == TimeInForce::post_only && find_best(market, sign, order.price.value)) {
    return TradingRefusal::post_only_would_cross;
  }

  const Model before = *this;
  if (event) events.push_back({account, *event});
  filled += order.size.value;
  std::optional<CancelReason> reason = match(account, order, std::nullopt);
  if (order.size.value == 0) return std::nullopt;
  if (order.time_in_force == TimeInForce::fok) {
    *this = before;
    return TradingRefusal::fill_or_kill_unfilled;
  }
  if (!reason && order.time_in_force == TimeInForce::ioc) reason = CancelReason::immediate_or_cancel;
  if (reason) {
    events.push_back({account, OrderCancelledEvent{order.client_order_id, market, *reason, order.size}});
  } else {
    orders_.push_back({account, order, filled - order.size.value});
  }
  return std::nullopt;
}

Refusal Model::enter_new(AccountIndex account, const PlaceOrder& order, const std::optional<TradingEvent>& event) {
  if (can_rest(order) && !can_add_entry(account, count_orders(account, false)))
    return TradingRefusal::insufficient_collateral;
  return enter(account, order, 0, event);
}

Refusal Model::act(AccountIndex account, const PlaceOrder& action) {
  if (const Refusal refusal = check_fields(action)) return refusal;
  const ClientOrderId id = action.client_order_id;
  if (const Refusal refusal = check_id(account, id)) return refusal;
  if (has_switch_fired(account, action)) return TradingRefusal::dead_man_switch_fired;
  if (action.trigger == TriggerType::none) {
    if (must_wait(action)) return TradingRefusal::liquidation_pending;
    if (const Refusal refusal = enter_new(account, action, OrderAcceptedEvent{action})) return refusal;
  } else if (const Refusal refusal = add_trigger(account, action)) {
    return refusal;
  }
  use_id(account, id);
  return std::nullopt;
}

Refusal Model::act(AccountIndex account, const CancelOrder& action) {
  const ClientOrderId id = action.client_order_id;
  block_unused_id(account, id);
  const OpenOrder* open = find_order(account, id);
  if (open == nullptr || open->order.market != action.market) return TradingRefusal::unknown_order;
  cancel_where(account, CancelReason::requested, [&](const PlaceOrder& order) { return order.client_order_id == id; });
  return std::nullopt;
}

Refusal Model::act(AccountIndex account, const ModifyOrder& action) {
  OpenOrder* open = find_order(account, action.client_order_id);
  if (open == nullptr || open->order.market != action.market || open->order.trigger != TriggerType::none)
    return TradingRefusal::unknown_order;
  OpenOrder changed = *open;
  changed.order.price = action.price;
  changed.order.size = action.size;
  if (const Refusal refusal = check_fields(changed.order)) return refusal;
  const OrderModifiedEvent event{action.client_order_id, action.market, action.price, action.size};
  const bool has_same_price = action.price == open->order.price;
  if (has_same_price && action.size < open->order.size) {
    *open = changed;
    events.push_back({account, event});
    return std::nullopt;
  }
  if (must_wait(changed.order)) return TradingRefusal::liquidation_pending;
  const Model before = *this;
  const ptrdiff_t old_index = open - orders_.data();
  erase_order(account, action.client_order_id);
  const Refusal refusal = enter(account, changed.order, changed.filled, event);
  if (refusal) {
    *this = before;
  } else if (has_same_price && bug_ == Bug::larger_modify_keeps_priority) {
    std::rotate(orders_.begin() + old_index, orders_.end() - 1, orders_.end());
  }
  return refusal;
}

Refusal Model::act(AccountIndex account, const AmendOrder& action) {
  const ClientOrderId id = action.client_order_id;
  const OpenOrder* open = find_order(account, id);
  if (open == nullptr || open->order.market != action.market || open->order.trigger != TriggerType::none)
    return TradingRefusal::unknown_order;
  const int64_t total = action.total_size.value_or(open->order.size + open->filled).value;
  if (total <= 0) return TradingRefusal::invalid_size;
  if (total <= open->filled) {
    cancel_where(account, CancelReason::total_size_filled,
                 [&](const PlaceOrder& order) { return order.client_order_id == id; });
    return std::nullopt;
  }
  const ModifyOrder modify{id, action.market, action.price.value_or(open->order.price), Size(total - open->filled)};
  if (modify.price != open->order.price || modify.size != open->order.size) return act(account, modify);
  events.push_back({account, OrderModifiedEvent{id, action.market, modify.price, modify.size}});
  return std::nullopt;
}

Refusal Model::act(AccountIndex account, const CancelAll& action) {
  cancel_where(account, CancelReason::cancel_all, [&](const PlaceOrder& order) {
    const CancelScope scope = order.trigger == TriggerType::none ? CancelScope::resting : CancelScope::triggers;
    return (!action.market || action.market == order.market) &&
           (action.scope == CancelScope::all || action.scope == scope);
  });
  return std::nullopt;
}

}  // namespace tuvalo::reference
