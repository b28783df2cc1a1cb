// The naive model: prices, transfers and traders' actions.
#include "exchange/model_testing.hpp"

namespace tuvalo::exchange::model {

using namespace protocol;

Refusal Model::set_oracle_price(MarketId market, int64_t price) {
  if (listings_[market].state == MarketState::settled) return TradingRefusal::market_settled;
  if (listings_[market].state == MarketState::paused && price != listings_[market].mark && version_ > 2)
    return TradingRefusal::market_paused;
  if (price <= 0) return TradingRefusal::invalid_price;
  Integer long_lots;
  for (const Trader& trader : traders_) long_lots += std::max<Integer>(trader.holdings[market].size, 0);
  if (price != listings_[market].mark &&
      (get_value(market, price, 1) > raise_two(46) || get_value(market, price, long_lots) > raise_two(60))) {
    return TradingRefusal::overflow;
  }
  if (version_ > 1 && listings_[market].mark != 0)
    listings_[market].replaced_marks.emplace(height_, listings_[market].mark);
  auto& daily_marks = listings_[market].daily_marks;
  if (time_ms_ / 86'400'000 > listings_[market].mark_time_ms / 86'400'000 &&
      listings_[market].state != MarketState::paused)
    daily_marks[1] = std::exchange(daily_marks[0], {});
  if (version_ > 2 && listings_[market].mark != 0 && price != listings_[market].mark)
    daily_marks[0].insert(listings_[market].mark);
  if (price != listings_[market].mark) has_found_bankrupt_positions_ = false;
  if (std::exchange(listings_[market].awaits_report, false)) {
    listings_[market].correction_height = height_;
    has_found_bankrupt_positions_ = false;
  }
  listings_[market].mark = price;
  listings_[market].mark_time_ms = time_ms_;
  return std::nullopt;
}

bool Model::set_market_state(MarketId market, MarketState state, int64_t price) {
  if (version_ == 1 || listings_[market].state == MarketState::settled) return false;
  const MarketState old_state = std::exchange(listings_[market].state, MarketState::trading);
  const bool is_announced = version_ > 2 && (state == MarketState::delisted || state == MarketState::paused) &&
                            !Model(*this).set_oracle_price(market, price);
  const bool is_valid =
      price == 0 || is_announced || (state == MarketState::settled && !set_oracle_price(market, price));
  listings_[market].state = is_valid ? state : old_state;
  if (!is_valid) return false;
  if (is_announced || state == old_state || state == MarketState::settled ||
      (state == MarketState::trading && old_state != MarketState::paused))
    listings_[market].announced_price = is_announced ? price : 0;
  if (state == MarketState::paused && old_state != state && !listings_[market].awaits_report)
    listings_[market].losses_in_pause.clear();
  if (old_state == MarketState::paused && version_ > 2) listings_[market].awaits_report = true;
  if (price != 0 && !is_announced && listings_[market].awaits_report) listings_[market].correction_height = height_;
  if (state == MarketState::settled) listings_[market].awaits_report = false;
  has_found_bankrupt_positions_ = false;
  if (state == MarketState::settled) listings_[market].premiums.clear();
  return true;
}

void Model::update_market(MarketId market, const MarketParameters& parameters) {
  listings_[market].parameters = parameters;
  listings_[market].drawn = 0;
  has_found_bankrupt_positions_ = false;
}

// Without `account`, the deposit goes to the insurance fund.
Refusal Model::deposit(std::optional<AccountIndex> account, int64_t amount) {
  if (amount <= 0) return TradingRefusal::invalid_amount;
  if (net_deposits_ + amount > raise_two(62)) return TradingRefusal::overflow;
  net_deposits_ += amount;
  if (account) {
    traders_[*account].cash += amount;
    events.push_back({*account, DepositEvent{Money(amount)}});
  } else {
    receive_income(fund_, amount);
  }
  return std::nullopt;
}

Refusal Model::withdraw(AccountIndex account, int64_t amount) {
  if (amount <= 0) return TradingRefusal::invalid_amount;
  if (bad_debt_ > 0) return TradingRefusal::withdrawals_gated;
  find_bankrupt_positions();
  if (has_pending_bankruptcy()) return TradingRefusal::liquidation_pending;
  if (const Refusal refusal = check_removal(account, Group(), amount)) return refusal;
  if (amount > net_deposits_) return TradingRefusal::withdrawals_gated;
  net_deposits_ -= amount;
  traders_[account].cash -= amount;
  events.push_back({account, WithdrawalEvent{Money(-amount)}});
  return std::nullopt;
}

Refusal Model::apply(AccountIndex account, const TradingAction& action) {
  if (account >= traders_.size()) return TradingRefusal::unknown_account;
  find_bankrupt_positions();
  const auto market =
      std::visit([](const auto& alternative) { return std::optional<MarketId>(alternative.market); }, action);
  if (market && *market >= listings_.size()) return TradingRefusal::unknown_market;
  return std::visit([&](const auto& alternative) { return act(account, alternative); }, action);
}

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

Refusal Model::check_fields(const PlaceOrder& order) const {
  const auto check_price = [&](Price price) -> Refusal {
    if (price.value <= 0) return TradingRefusal::invalid_price;
    if (get_value(order.market, price.value, 1) > raise_two(46)) return TradingRefusal::overflow;
    return std::nullopt;
  };
  const bool is_whole_position =
      version_ > 1 && order.size.value == 0 && order.reduce_only && order.trigger != TriggerType::none;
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
  if (version_ > 1 && is_closing(account, order)) return std::nullopt;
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

Refusal Model::add_trigger(AccountIndex account, const PlaceOrder& order) {
  if (!can_add_entry(account, count_orders(account, true))) return TradingRefusal::insufficient_collateral;
  if (const Refusal refusal = check_market(account, order)) return refusal;
  const auto would_wait = [&](int64_t mark) { return get_direction(order) * (mark - order.trigger_price.value) < 0; };
  bool is_plausible = would_wait(listings_[order.market].mark);
  for (const auto& [height, mark] : listings_[order.market].replaced_marks) is_plausible |= would_wait(mark);
  if (!is_plausible) return TradingRefusal::would_trigger_immediately;
  const bool protects_position = order.reduce_only && get_holding(account, order.market).size != 0;
  if (!protects_position && get_equity(account, Group()) <= 0) return TradingRefusal::insufficient_margin;
  orders_.push_back({account, order});
  events.push_back({account, OrderAcceptedEvent{order}});
  return std::nullopt;
}

Refusal Model::act(AccountIndex account, const PlaceOrder& action) {
  if (const Refusal refusal = check_fields(action)) return refusal;
  const ClientOrderId id = action.client_order_id;
  if (traders_[account].used_ids.contains(id)) return TradingRefusal::duplicate_client_order_id;
  if (traders_[account].blocked_at_height.contains(id)) return TradingRefusal::cancelled_before_arrival;
  const auto& fired = traders_[account].switch_fired_at_height;
  if ((version_ > 2 || (action.trigger == TriggerType::none && can_rest(action))) &&
      (fired.contains(std::nullopt) || fired.contains(action.market)))
    return TradingRefusal::dead_man_switch_fired;
  if (action.trigger == TriggerType::none) {
    if (must_wait(action)) return TradingRefusal::liquidation_pending;
    if (const Refusal refusal = enter_new(account, action, OrderAcceptedEvent{action})) return refusal;
  } else if (const Refusal refusal = add_trigger(account, action)) {
    return refusal;
  }
  traders_[account].used_ids.insert(id);
  return std::nullopt;
}

Refusal Model::act(AccountIndex account, const CancelOrder& action) {
  const ClientOrderId id = action.client_order_id;
  if (!traders_[account].used_ids.contains(id) && bug_ != Bug::no_id_blocking) {
    if (version_ > 2) traders_[account].blocked_at_height.erase(id);
    traders_[account].blocked_at_height.emplace(id, height_);
  }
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

Refusal Model::act(AccountIndex account, const SetDeadManSwitch& action) {
  if (action.timeout_ms > 0 && action.timeout_ms < 100) return TradingRefusal::invalid_timeout;
  const auto& deadlines_ms = traders_[account].dead_man_deadlines_ms;
  if (action.timeout_ms > 0 && !deadlines_ms.contains(action.market) &&
      !can_add_entry(account, std::ssize(deadlines_ms)))
    return TradingRefusal::insufficient_collateral;
  traders_[account].switch_fired_at_height.erase(action.market);
  traders_[account].dead_man_deadlines_ms.erase(action.market);
  if (action.timeout_ms > 0) traders_[account].dead_man_deadlines_ms[action.market] = time_ms_ + action.timeout_ms;
  return std::nullopt;
}

bool Model::can_change_settings(AccountIndex account, MarketId market) const {
  const auto has_settings = [](const Holding& holding) { return holding.leverage != 0 || holding.is_isolated; };
  return has_settings(get_holding(account, market)) ||
         can_add_entry(account, std::ranges::count_if(traders_[account].holdings, has_settings));
}

Refusal Model::report_settings(AccountIndex account, MarketId market) {
  const Holding& holding = get_holding(account, market);
  const int highest = 10'000 / listings_[market].parameters.tiers[0].initial_margin_bps;
  const auto leverage = static_cast<uint16_t>(holding.leverage == 0 ? highest : std::min(holding.leverage, highest));
  events.push_back(
      {account, MarginSettingsEvent{market, leverage, holding.is_isolated ? MarginMode::isolated : MarginMode::cross,
                                    to_money(holding.margin)}});
  return std::nullopt;
}

Refusal Model::act(AccountIndex account, const SetLeverage& action) {
  if (action.leverage < 1 ||
      action.leverage * listings_[action.market].parameters.tiers[0].initial_margin_bps > 10'000) {
    return TradingRefusal::invalid_leverage;
  }
  if (!can_change_settings(account, action.market)) return TradingRefusal::insufficient_collateral;
  Model after = *this;
  after.traders_[account].holdings[action.market].leverage = action.leverage;
  for (const Group group : {Group(), get_group(account, action.market)}) {
    if (after.get_initial(account, group) > std::max(get_initial(account, group), get_equity(account, group))) {
      return TradingRefusal::insufficient_margin;
    }
  }
  *this = after;
  return report_settings(account, action.market);
}

Refusal Model::act(AccountIndex account, const SetMarginMode& action) {
  Holding& holding = traders_[account].holdings[action.market];
  const bool has_orders = std::ranges::any_of(orders_, [&](const OpenOrder& open) {
    return open.owner == account && open.order.market == action.market && open.order.trigger == TriggerType::none;
  });
  const bool is_isolated = action.mode == MarginMode::isolated;
  if (is_isolated != holding.is_isolated && (holding.size != 0 || has_orders))
    return TradingRefusal::position_or_orders_open;
  if (is_isolated && !can_change_settings(account, action.market)) return TradingRefusal::insufficient_collateral;
  holding.is_isolated = is_isolated;
  return report_settings(account, action.market);
}

Refusal Model::act(AccountIndex account, const TransferIsolatedMargin& action) {
  const Integer amount = action.amount.value;
  Holding& holding = traders_[account].holdings[action.market];
  if (amount == 0) return TradingRefusal::invalid_amount;
  if (!holding.is_isolated || holding.size == 0) return TradingRefusal::no_isolated_position;
  if (const Refusal refusal = check_removal(account, amount > 0 ? Group() : Group(action.market), abs(amount)))
    return refusal;
  holding.margin += amount;
  traders_[account].cash -= amount;
  return report_settings(account, action.market);
}

}  // namespace tuvalo::exchange::model
