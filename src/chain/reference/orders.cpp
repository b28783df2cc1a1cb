// Placing, changing and cancelling orders.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Refusal Model::check_price(MarketId market, int64_t price) const {
  if (price <= 0) return TradingRefusal::invalid_price;
  return get_value(market, price, 1) > raise_two(46) ? TradingRefusal::overflow : Refusal();
}

Refusal Model::check_extension(const PlaceOrder& order) const {
  const bool is_trailing = order.trigger == TriggerType::trailing_stop;
  if (order.peg_offset && (is_trigger(order) || order.type == OrderType::market))
    return TradingRefusal::invalid_order_type;
  if (order.expiry_time_ms > 0 && !is_trigger(order) && !can_rest(order)) return TradingRefusal::invalid_order_type;
  if (order.has_attachments() && (!is_quote(order) || order.client_order_id >= first_attached_order_id))
    return TradingRefusal::invalid_order_type;
  if (order.trailing_bps > 0 && !is_trailing) return TradingRefusal::invalid_order_type;
  for (const Price price : {order.take_profit_price, order.stop_loss_price}) {
    if (const Refusal refusal = price.value != 0 ? check_price(order.market, price.value) : Refusal()) return refusal;
  }
  if (!is_trailing) return std::nullopt;
  if (order.type == OrderType::limit) return TradingRefusal::invalid_order_type;
  const bool is_rate_valid = order.trailing_bps >= 10 && order.trailing_bps <= 1'000 && order.trailing_bps % 10 == 0;
  return is_rate_valid ? Refusal() : TradingRefusal::invalid_trailing_bps;
}

Refusal Model::check_fields(const PlaceOrder& order) const {
  const bool is_whole_position = order.size.value == 0 && order.reduce_only && order.trigger != TriggerType::none;
  if (order.size.value <= 0 && !is_whole_position) return TradingRefusal::invalid_size;
  if (order.size.value > raise_two(40)) return TradingRefusal::overflow;
  if (const Refusal refusal = check_price(order.market, order.price.value); refusal && order.type == OrderType::limit)
    return refusal;
  if (order.type == OrderType::market && (order.price.value != 0 || order.time_in_force == TimeInForce::post_only)) {
    return TradingRefusal::invalid_order_type;
  }
  if (const Refusal refusal = check_extension(order)) return refusal;
  if (order.trigger == TriggerType::trailing_stop && order.trigger_price.value == 0) return std::nullopt;
  if (order.trigger != TriggerType::none) return check_price(order.market, order.trigger_price.value);
  if (order.trigger_price.value != 0) return TradingRefusal::invalid_order_type;
  return std::nullopt;
}

bool Model::is_closing(AccountIndex account, const PlaceOrder& order) const {
  const int sign = to_sign(order.side);
  const Integer opposing = -sign * get_holding(account, order.market).size;
  if (order.reduce_only) return opposing > 0;
  return order.trigger == TriggerType::none &&
         get_holding(account, order.market).open_lots[sign] + order.size.value <= opposing;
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
  if (order.type == OrderType::limit) return get_price(order);
  const int sign = to_sign(order.side);
  const int64_t mark = listings_[order.market].mark;
  return sign *
         std::min(sign * mark + mark * order.max_slippage_bps / 10'000, sign * get_band_limit(order.market, sign));
}

bool Model::must_wait(const PlaceOrder& order) const {
  return is_suspended(order.market) && order.time_in_force != TimeInForce::post_only &&
         find_best(order.market, to_sign(order.side), get_limit_price(order)) != nullptr;
}

Refusal Model::check_margin(AccountIndex account, const PlaceOrder& order, bool is_market_order) const {
  const MarketId market = order.market;
  const Listing& listing = listings_[market];
  const int sign = to_sign(order.side);
  if (is_closing(account, order)) return std::nullopt;
  if (order.reduce_only) return TradingRefusal::reduce_only_would_increase;

  int64_t price = get_price(order);
  int64_t highest_price = price;
  if (is_market_order) {
    const OpenOrder* best = find_best(market, sign, price);
    const int64_t best_price = best == nullptr ? listing.mark : get_price(best->order);
    price = sign > 0 ? best_price : std::min(best_price, listing.mark);
    highest_price = std::max(best_price, listing.mark);
  }
  if (get_value(market, highest_price, order.size.value) < listing.parameters.min_notional.value)
    return TradingRefusal::below_min_notional;
  const Integer notional = get_value(market, price, order.size.value);
  Holding after = get_holding(account, market);
  const Integer old_initial = get_initial(account, market, after.get_exposure());
  after.open_lots[sign] += order.size.value;
  const Integer exposure = after.get_exposure();
  if (exposure > raise_two(40) || get_value(market, listing.mark, exposure) > raise_two(56))
    return TradingRefusal::overflow;
  Integer loss = std::max<Integer>(get_value(market, sign * (price - listing.mark), order.size.value), 0);
  if (bug_ == Bug::no_instant_loss) loss = 0;
  const Integer fee = round_up(notional * listing.parameters.taker_fee_ppm, 1'000'000);
  const Integer initial = get_initial(account, Group()) - old_initial + get_initial(account, market, exposure);
  const Integer spare = get_equity(account, Group()) - loss - fee - initial;
  if (spare < 0) return TradingRefusal::insufficient_margin;
  return spare < get_valuation(account).held ? get_held_refusal(account) : Refusal();
}

PlaceOrder Model::to_limit_order(const PlaceOrder& order) const {
  const bool is_immediate = order.type == OrderType::market && order.time_in_force != TimeInForce::fok;
  return {
      .client_order_id = order.client_order_id,
      .market = order.market,
      .side = order.side,
      .price = order.peg_offset ? order.price : Price(get_limit_price(order)),
      .size = order.size,
      .time_in_force = is_immediate ? TimeInForce::ioc : order.time_in_force,
      .reduce_only = order.reduce_only,
      .max_slippage_bps = static_cast<uint16_t>(order.max_slippage_bps == 0 && rules_.keeps_zero_slippage ? 0 : 500),
      .peg_offset = order.peg_offset,
      .expiry_time_ms = order.expiry_time_ms};
}

// Requires a limit order without a trigger.
Refusal Model::check_entry(AccountIndex account, const PlaceOrder& order, bool is_market_order) {
  const MarketId market = order.market;
  const int sign = to_sign(order.side);
  if (const Refusal refusal = check_market(account, order)) return refusal;
  if (has_expired(order)) return TradingRefusal::invalid_expiry;
  if (const Refusal refusal = check_peg(order)) return refusal;
  const int64_t price = get_price(order);
  if (sign * price > sign * get_band_limit(market, sign)) return TradingRefusal::outside_price_band;
  if (get_value(market, price, order.size.value) > raise_two(56)) return TradingRefusal::overflow;
  if (const Refusal refusal = check_margin(account, order, is_market_order)) return refusal;
  if (order.time_in_force == TimeInForce::post_only) return check_post_only(account, order);
  return order.time_in_force == TimeInForce::fok ? check_fill_or_kill(account, order) : std::nullopt;
}

Refusal Model::check_book_entry(AccountIndex account) const {
  if (count_orders(account, false) >= 131'072) return TradingRefusal::too_many_orders;
  return can_add_entry(account, count_orders(account, false)) ? Refusal() : TradingRefusal::insufficient_collateral;
}

// match() within the account's steps.
std::optional<CancelReason> Model::match_order(AccountIndex account, PlaceOrder& order) {
  const int64_t step_limit = get_step_limit(account, /*is_check=*/false);
  int64_t steps_left = step_limit;
  const std::optional<CancelReason> reason = match(account, order, /*is_liquidation=*/false, steps_left);
  charge_steps(account, step_limit - steps_left, /*is_check=*/false);
  return reason;
}

// Requires that check_entry() accepts `order`. `filled` is what it traded before a modify.
void Model::enter(AccountIndex account, PlaceOrder order, int64_t filled) {
  const int64_t size = order.size.value;
  std::optional<CancelReason> reason;
  if (order.time_in_force != TimeInForce::post_only) reason = match_order(account, order);
  if (order.size.value == 0) return;
  if (!reason && !can_rest(order)) reason = CancelReason::immediate_or_cancel;
  if (reason) {
    report_cancel(account, {order.client_order_id, order.market, *reason, order.size});
  } else {
    insert_order(account, order, filled + size - order.size.value);
  }
}

Refusal Model::enter_new(AccountIndex account, const PlaceOrder& order, const std::optional<TradingEvent>& event) {
  if (can_rest(order) && is_protection_tripped(account, order)) return TradingRefusal::maker_protection_tripped;
  if (const Refusal refusal = can_rest(order) ? check_book_entry(account) : Refusal()) return refusal;
  const PlaceOrder limit_order = to_limit_order(order);
  if (const Refusal refusal = check_entry(account, limit_order, order.type == OrderType::market)) return refusal;
  if (const Refusal refusal = check_attachments(account, order)) return refusal;
  if (event) events.push_back({account, *event});
  add_attachments(account, order);
  enter(account, limit_order, 0);
  return std::nullopt;
}

// Leaves the id unused.
Refusal Model::accept_order(AccountIndex account, const PlaceOrder& action) {
  if (const Refusal refusal = check_fields(action)) return refusal;
  if (action.is_attached) return TradingRefusal::invalid_order_type;
  const ClientOrderId id = action.client_order_id;
  if (const Refusal refusal = check_id(account, id)) return refusal;
  if (has_switch_fired(account, action)) return TradingRefusal::dead_man_switch_fired;
  if (action.trigger != TriggerType::none) return add_trigger(account, action);
  if (must_wait(action)) return TradingRefusal::liquidation_pending;
  return enter_new(account, action, OrderAcceptedEvent{action});
}

Refusal Model::act(AccountIndex account, const PlaceOrder& action) {
  if (const Refusal refusal = accept_order(account, action)) return refusal;
  use_id(account, action.client_order_id);
  ++bulk_cancels_left_;
  return std::nullopt;
}

std::optional<std::pair<size_t, TradingRefusal>> Model::place_all_or_none(AccountIndex account,
                                                                          std::span<const PlaceOrder> orders) {
  record_free_margin(account);
  for (size_t index = 0; index < orders.size(); ++index) {
    const PlaceOrder& order = orders[index];
    const Refusal refusal =
        order.market < listings_.size() ? accept_order(account, order) : TradingRefusal::unknown_market;
    if (!refusal) continue;
    for (const PlaceOrder& accepted : orders.first(index)) {
      erase_order(account, accepted.client_order_id);
      events.pop_back();
    }
    return std::pair(index, *refusal);
  }
  for (const PlaceOrder& order : orders) use_id(account, order.client_order_id);
  bulk_cancels_left_ += std::ssize(orders);
  return std::nullopt;
}

bool Model::is_resting(AccountIndex account, const CancelOrder& cancel) const {
  const OpenOrder* open = find_order(account, cancel.client_order_id);
  return open != nullptr && open->order.market == cancel.market && !is_trigger(open->order);
}

Refusal Model::act(AccountIndex account, const CancelOrder& action) {
  const ClientOrderId id = action.client_order_id;
  block_unused_id(account, id);
  const OpenOrder* open = find_order(account, id);
  if (open == nullptr || open->order.market != action.market) return TradingRefusal::unknown_order;
  cancel_order(account, id, CancelReason::requested);
  return std::nullopt;
}

Refusal Model::act(AccountIndex account, const ModifyOrder& action) {
  const ClientOrderId id = action.client_order_id;
  const OpenOrder* open = find_order(account, id);
  if (open == nullptr || open->order.market != action.market || is_trigger(open->order))
    return TradingRefusal::unknown_order;
  const OpenOrder old = *open;
  PlaceOrder order = old.order;
  order.price = action.price;
  order.size = action.size;
  if (const Refusal refusal = check_fields(order)) return refusal;
  const OrderModifiedEvent event{id, action.market, action.price, action.size};
  if (order.price == old.order.price && order.size < old.order.size) {
    reduce_order(account, id, old.order.size.value - order.size.value, 0);
    report_change(account, event);
    return std::nullopt;
  }
  if (has_switch_fired(account, order)) return TradingRefusal::dead_man_switch_fired;
  if (must_wait(order)) return TradingRefusal::liquidation_pending;
  erase_order(account, id);
  Refusal refusal = check_entry(account, order);
  if (!refusal && order.price != old.order.price) refusal = check_entry_price(account, order);
  if (refusal) {
    insert_order(account, old.order, old.filled, old.sequence);
    return refusal;
  }
  report_change(account, event);
  if (order.price == old.order.price && bug_ == Bug::larger_modify_keeps_priority) {
    insert_order(account, order, old.filled, old.sequence);
  } else {
    enter(account, order, old.filled);
  }
  return std::nullopt;
}

Refusal Model::act(AccountIndex account, const AmendOrder& action) {
  const ClientOrderId id = action.client_order_id;
  const OpenOrder* open = find_order(account, id);
  if (open == nullptr || open->order.market != action.market || open->order.trigger != TriggerType::none)
    return TradingRefusal::unknown_order;
  const int64_t total = action.total_size.value_or(open->order.size + open->filled).value;
  if (total <= 0) return TradingRefusal::invalid_size;
  if (total <= open->filled) {
    cancel_order(account, id, CancelReason::total_size_filled);
    return std::nullopt;
  }
  const ModifyOrder modify{id, action.market, action.price.value_or(open->order.price), Size(total - open->filled)};
  if (modify.price != open->order.price || modify.size != open->order.size) return act(account, modify);
  events.push_back({account, OrderModifiedEvent{id, action.market, modify.price, modify.size}});
  return std::nullopt;
}

Refusal Model::act(AccountIndex account, const CancelAll& action) {
  cancel_where(account, CancelReason::cancel_all, [&](const PlaceOrder& order) {
    const bool is_waiting = is_trigger(order) && !find_order(account, order.client_order_id)->has_fired;
    const CancelScope scope = is_waiting ? CancelScope::triggers : CancelScope::resting;
    return (!action.market || action.market == order.market) &&
           (action.scope == CancelScope::all || action.scope == scope);
  });
  return std::nullopt;
}

}  // namespace tuvalo::reference
