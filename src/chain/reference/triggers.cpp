// Stop and take-profit orders.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

namespace {

bool is_conditional(const PlaceOrder& order) {
  return order.time_in_force == TimeInForce::fok || order.time_in_force == TimeInForce::post_only;
}

// `sign` is that of the order's side.
bool has_retreated(const TrailingStop& stop, int sign, int64_t rate_bps, int64_t mark) {
  return Integer(sign) * (mark - stop.best_mark) * 10'000 >= Integer(stop.best_mark) * rate_bps;
}

}  // namespace

bool Model::is_protective(AccountIndex account, const PlaceOrder& order) const {
  if (!is_trigger(order) || !order.reduce_only || !is_closing(account, order)) return false;
  return !order.is_attached || !find_order(account, order.client_order_id)->is_unfilled;
}

Refusal Model::check_trigger_entries(AccountIndex account, int64_t count) const {
  const auto deferred = deferred_cancels_.find(account);
  if (count_orders(account, true) + count > 256 ||
      (deferred != deferred_cancels_.end() && deferred->second.triggers.size() > 256))
    return TradingRefusal::too_many_orders;
  return can_add_entry(account, count_orders(account, true) + count - 1) ? Refusal()
                                                                         : TradingRefusal::insufficient_collateral;
}

Refusal Model::add_trigger(AccountIndex account, const PlaceOrder& order) {
  if (order.reduce_only && is_conditional(order)) return TradingRefusal::invalid_order_type;
  if (const Refusal refusal = check_trigger_entries(account, 1)) return refusal;
  if (const Refusal refusal = check_market(account, order)) return refusal;
  if (has_expired(order)) return TradingRefusal::invalid_expiry;
  const auto would_wait = [&](int64_t mark) { return get_direction(order) * (mark - order.trigger_price.value) < 0; };
  bool is_plausible = order.trigger_price.value == 0 || would_wait(listings_[order.market].report);
  for (const auto& [height, mark] : listings_[order.market].replaced_marks) is_plausible |= would_wait(mark);
  if (!is_plausible) return TradingRefusal::would_trigger_immediately;
  const bool protects_position = order.reduce_only && get_holding(account, order.market).size != 0;
  if (!protects_position && get_equity(account, Group()) <= 0) return TradingRefusal::insufficient_margin;
  insert_order(account, order);
  events.push_back({account, OrderAcceptedEvent{order}});
  return std::nullopt;
}

// Whether a mark of `price` would fire the order, or let its remainder try again.
bool Model::is_due(const OpenOrder& open, int64_t price) const {
  const PlaceOrder& order = open.order;
  const Listing& listing = listings_[order.market];
  if (!is_trigger(order) || !is_fresh(order.market) || listing.state == MarketState::settled) return false;
  if (open.has_fired) return true;
  if (order.trigger != TriggerType::trailing_stop)
    return get_direction(order) * (price - order.trigger_price.value) >= 0;
  const int sign = to_sign(order.side);
  return open.is_trailing && has_retreated(listing.trailing_stops[sign].at({order.trailing_bps, open.sequence}), sign,
                                           order.trailing_bps, price);
}

void Model::start_trailing(OpenOrder open) {
  next_sequence_ += bug_ == Bug::newest_order_first ? -1 : 1;
  open.sequence = next_sequence_;
  open.is_trailing = true;
  store_order(open);
  const PlaceOrder& order = open.order;
  Listing& listing = listings_[order.market];
  listing.trailing_stops[to_sign(order.side)][{order.trailing_bps, open.sequence}] = {open.owner, order.client_order_id,
                                                                                      listing.mark};
}

// Call it when the mark has changed.
void Model::update_trailing_stops(MarketId market) {
  if (bug_ == Bug::trailing_peak_stays) return;
  Listing& listing = listings_[market];
  for (auto& [rank, stop] : listing.trailing_stops[1]) stop.best_mark = std::min(stop.best_mark, listing.mark);
  for (auto& [rank, stop] : listing.trailing_stops[-1]) stop.best_mark = std::max(stop.best_mark, listing.mark);
}

bool Model::is_active(MarketId market) const {
  return is_fresh(market) && listings_[market].state != MarketState::settled && !is_suspended(market);
}

// Call it when a position of `account` has opened.
void Model::arm_triggers(AccountIndex account, MarketId market) {
  std::vector<ClientOrderId> ids;
  for (const auto& [id, open] : traders_[account].triggers) {
    if (open.is_dormant && open.order.market == market && is_protective(account, open.order)) ids.push_back(id);
  }
  for (const ClientOrderId id : ids) {
    const OpenOrder open = erase_order(account, id);
    insert_order(account, open.order, 0, open.sequence);
  }
}

void Model::queue_retry(OpenOrder open) {
  next_sequence_ += bug_ == Bug::newest_order_first ? -1 : 1;
  open.sequence = next_sequence_;
  open.has_fired = true;
  open.is_trailing = false;
  if (rules_.shares_retries_by_notional) {
    open.retry_deadline =
        get_retry_deadline(100'000 * (count_orders(open.owner, true) + 1), get_notional(open.owner, open.order.market));
  }
  store_order(open);
}

// One attempt of a fired reduce-only order. It ends with the position, or as an `ioc` that has taken all within its
// limit.
void Model::close_position(OpenOrder open) {
  const int sign = to_sign(open.order.side);
  PlaceOrder order = to_limit_order(open.order);
  order.price = Price(sign * std::min(sign * order.price.value, sign * get_band_limit(order.market, sign)));
  std::optional<CancelReason> reason = match_order(open.owner, order);
  if (order.size.value == 0) return;
  open.filled += open.order.size.value - order.size.value;
  open.order.size = order.size;
  const bool has_reached_limit = !reason && order.price == open.order.price && open.order.type == OrderType::limit;
  if (has_reached_limit && !can_rest(order)) reason = CancelReason::immediate_or_cancel;
  if (reason == CancelReason::reduce_only || reason == CancelReason::immediate_or_cancel) {
    events.push_back({open.owner, OrderCancelledEvent{order.client_order_id, order.market, *reason, order.size}});
  } else if (has_reached_limit && !check_book_entry(open.owner) &&
             get_value(order.market, order.price.value, order.size.value) <= raise_two(56)) {
    insert_order(open.owner, order, open.filled);
  } else {
    queue_retry(open);
  }
}

void Model::fire_trigger(AccountIndex account, ClientOrderId id) {
  if (finish_trigger_cancel(account, id)) return;
  if (has_switch_expired(account, find_order(account, id)->order))
    return cancel_order(account, id, CancelReason::dead_man_switch);
  if (const OpenOrder& stored = *find_order(account, id); !stored.has_fired && has_expired(stored.order))
    return cancel_order(account, id, CancelReason::good_till_date);
  OpenOrder open = erase_order(account, id);
  PlaceOrder& order = open.order;
  if (order.trigger == TriggerType::trailing_stop && !open.is_trailing && !open.has_fired) return start_trailing(open);
  const Integer opposing = -to_sign(order.side) * get_holding(account, order.market).size;
  if (order.size.value == 0) order.size.value = static_cast<int64_t>(opposing);
  if (!open.has_fired) events.push_back({account, OrderTriggeredEvent{id, order.market}});
  if (!open.has_fired && order.is_attached) cancel_linked_orders(open);

  const bool may_close = opposing > 0 && !is_conditional(order);
  const bool must_close = order.size.value <= opposing ? order.type == OrderType::market : is_suspended(order.market);
  if (!order.reduce_only && !(may_close && must_close)) {
    const Refusal refusal = enter_new(account, order, std::nullopt);
    if (!refusal) return;
    if (!may_close) {
      events.push_back(
          {account, OrderCancelledEvent{id, order.market, CancelReason::trigger_refused, order.size, refusal}});
      return;
    }
  }
  order.reduce_only = true;
  close_position(open);
}

// The fired orders go by their deadlines, each once, with half of the steps.
void Model::retry_fired_triggers() {
  int count = 0;
  for (const auto& [rank, key] : std::vector(fired_triggers_.begin(), fired_triggers_.end())) {
    if (!fired_triggers_.contains(rank)) continue;
    if (++count > 1'024 || steps_.total >= 4'096) return;
    const auto [account, id] = key;
    if (finish_trigger_cancel(account, id)) continue;
    if (is_active(find_order(account, id)->order.market)) {
      fire_trigger(account, id);
    } else {
      queue_retry(erase_order(account, id));
    }
  }
}

// Upward triggers precede downward ones, the nearest and oldest first. Trailing stops follow, by rate and age. Returns
// how many fired.
int64_t Model::fire_market_triggers(MarketId market, int64_t max_count) {
  const Listing& listing = listings_[market];
  if (!is_active(market)) return 0;
  int64_t count = 0;
  for (const int direction : {1, -1}) {
    const OrderQueue& queue = listing.triggers[direction];
    for (; count < max_count && steps_.total < 8'192 && !queue.empty() &&
           queue.begin()->first.first <= direction * listing.mark;
         ++count)
      fire_trigger(queue.begin()->second.first, queue.begin()->second.second);
  }
  for (const int sign : {1, -1}) {
    const auto& stops = listing.trailing_stops[sign];
    for (; count < max_count && steps_.total < 8'192; ++count) {
      const auto due = std::ranges::find_if(
          stops, [&](const auto& entry) { return has_retreated(entry.second, sign, entry.first.first, listing.mark); });
      if (due == stops.end()) break;
      fire_trigger(due->second.owner, due->second.id);
    }
  }
  return count;
}

void Model::fire_remaining_trigger(AccountIndex account, ClientOrderId id) {
  if (finish_trigger_cancel(account, id)) return;
  if (const OpenOrder* open = find_order(account, id); open != nullptr && !open->is_unfilled) fire_trigger(account, id);
}

bool Model::has_due_trigger(MarketId market) const {
  const Listing& listing = listings_[market];
  for (const int sign : {1, -1}) {
    if (!listing.triggers[sign].empty() && listing.triggers[sign].begin()->first.first <= sign * listing.mark)
      return true;
    for (const auto& [rank, stop] : listing.trailing_stops[sign]) {
      if (has_retreated(stop, sign, rank.first, listing.mark)) return true;
    }
  }
  return false;
}

// A position is large with 1,000 USD for each trigger order of its account. Returns the work.
int64_t Model::fire_large_position_stops(AccountIndex account, MarketId market) {
  const int64_t trigger_count = count_orders(account, true);
  if (get_notional(account, market) < trigger_count * 1'000'000'000) return 1;
  std::vector<ClientOrderId> ids;
  for (const auto& [id, open] : traders_[account].triggers) {
    if (open.order.market == market && is_protective(account, open.order) && !open.has_fired &&
        is_due(open, listings_[market].mark))
      ids.push_back(id);
  }
  for (const ClientOrderId id : ids) fire_remaining_trigger(account, id);
  return 1 + trigger_count + 16 * std::ssize(ids);
}

// In each market with a backlog, it visits the longs and then the shorts, from an account that depends on the height.
void Model::fire_large_stops() {
  steps_ = {};
  int64_t work = 0;
  const uint64_t first = std::min<uint64_t>(height_ * 8'191 % (uint64_t{65'536} << height_ % 7), traders_.size());
  for (size_t turn = 0; turn < listings_.size(); ++turn) {
    const MarketId market = (height_ + turn) % listings_.size();
    if (!is_active(market) || !has_due_trigger(market)) continue;
    for (const int sign : {1, -1}) {
      for (size_t offset = 0; offset < traders_.size(); ++offset) {
        const AccountIndex account = (first + offset) % traders_.size();
        if (!listings_[market].holders[sign].contains(account)) continue;
        if (work >= 32'768 || steps_.total >= 4'096) return;
        work += fire_large_position_stops(account, market);
      }
    }
  }
}

// The markets take turns of 64 orders, and take turns at going first.
void Model::run_triggers() {
  const auto has_triggers = [](const Listing& listing) {
    return !listing.triggers[1].empty() || !listing.triggers[-1].empty();
  };
  if (std::ranges::none_of(listings_, has_triggers)) return;
  steps_ = {};
  retry_fired_triggers();
  int64_t triggers_left = 4'096;
  for (uint64_t turn = height_, idle_count = 0; idle_count < listings_.size(); ++turn) {
    const int64_t count = fire_market_triggers(turn % listings_.size(), std::min<int64_t>(64, triggers_left));
    triggers_left -= count;
    idle_count = count == 0 ? idle_count + 1 : 0;
  }
  if (rules_.fires_large_stops_in_backlog && (triggers_left == 0 || steps_.total >= 8'192)) fire_large_stops();
}

// Returns the match steps taken.
int64_t Model::run_account_triggers(AccountIndex account, const std::vector<Group>& closing_groups) {
  std::vector<PlaceOrder> due;
  for (const auto& [id, open] : traders_[account].triggers) {
    const Listing& listing = listings_[open.order.market];
    const bool is_closing_stop = open.order.reduce_only && open.order.trigger != TriggerType::take_profit &&
                                 std::ranges::count(closing_groups, get_group(account, open.order.market)) > 0;
    if (!open.is_dormant && !open.is_unfilled &&
        (is_due(open, listing.mark) || (is_closing_stop && is_due(open, listing.report))))
      due.push_back(open.order);
  }
  work_.liquidation -= count_orders(account, true);
  const StepCounts old_steps = steps_;
  steps_.shared = 0;
  if (rules_.limits_forced_closes) {
    std::vector<MarketId> markets;
    for (const auto& [market, holding] : traders_[account].holdings) markets.push_back(market);
    last_turn_step_ = steps_.total + get_turn_steps(account, markets);
  }
  for (const PlaceOrder& order : due) {
    const Group group = get_group(account, order.market);
    const Integer opposing = -to_sign(order.side) * get_holding(account, order.market).size;
    const bool only_reduces = opposing > 0 && (order.reduce_only || order.size.value <= opposing ||
                                               (rules_.fires_stops_before_closing && !is_conditional(order)));
    const bool is_at_risk =
        std::ranges::count(closing_groups, group) > 0 || get_equity(account, group) < get_maintenance(account, group);
    if (is_suspended(order.market) && !(only_reduces && is_at_risk)) continue;
    fire_remaining_trigger(account, order.client_order_id);
  }
  steps_.shared = old_steps.shared;
  last_turn_step_ = INT64_MAX;
  return steps_.total - old_steps.total;
}

}  // namespace tuvalo::reference
