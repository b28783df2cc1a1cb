// Storing and cancelling resting and trigger orders.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

namespace {

OrderQueue::key_type get_priority(const OpenOrder& open) {
  const PlaceOrder& order = open.order;
  if (open.is_dormant || open.has_fired || open.is_unfilled || open.is_trailing) return {INT64_MAX, open.sequence};
  if (is_trigger(order) && order.trigger_price.value == 0) return {INT64_MIN, open.sequence};
  if (order.peg_offset) return {-to_sign(order.side) * int64_t{*order.peg_offset}, open.sequence};
  return {
      is_trigger(order) ? get_direction(order) * order.trigger_price.value : -to_sign(order.side) * order.price.value,
      open.sequence};
}

OrderCancelledEvent make_cancel_event(const PlaceOrder& order, CancelReason reason) {
  return {order.client_order_id, order.market, reason, order.size};
}

}  // namespace

const OpenOrder* Model::find_order(AccountIndex account, ClientOrderId id) const {
  for (const auto* orders : {&traders_[account].resting_orders, &traders_[account].triggers}) {
    if (const auto entry = orders->find(id); entry != orders->end()) return &entry->second;
  }
  return nullptr;
}

// Whether an attached order's id, which never counts as used, belongs to an order that is open or awaits its cancel
// event.
bool Model::is_id_taken(AccountIndex account, ClientOrderId id) const {
  if (id < first_attached_order_id) return false;
  const auto deferred = deferred_cancels_.find(account);
  return find_order(account, id) != nullptr ||
         (deferred != deferred_cancels_.end() &&
          (deferred->second.triggers.contains(id) ||
           std::ranges::count(deferred->second.resting_orders, id, &OrderCancelledEvent::client_order_id) > 0));
}

// Of a limit order.
int64_t Model::get_price(const PlaceOrder& order) const {
  return order.peg_offset ? listings_[order.market].report + *order.peg_offset : order.price.value;
}

// Calls `visit` for the resting orders of one side, best first, while it returns true. Fixed orders win a tie.
void Model::visit_book(MarketId market, int sign, absl::FunctionRef<bool(const OpenOrder&)> visit) const {
  const Listing& listing = listings_[market];
  const OrderQueue& fixed_orders = listing.books[sign];
  const OrderQueue& pegged_orders = listing.pegged_books[sign];
  const int64_t shift = sign * listing.report + (bug_ == Bug::pegged_order_first ? 1 : 0);
  for (auto fixed = fixed_orders.begin(), pegged = pegged_orders.begin();
       fixed != fixed_orders.end() || pegged != pegged_orders.end();) {
    const bool is_pegged_next = fixed == fixed_orders.end() ||
                                (pegged != pegged_orders.end() && pegged->first.first - shift < fixed->first.first);
    const auto [account, id] = (is_pegged_next ? pegged++ : fixed++)->second;
    if (!visit(*find_order(account, id))) return;
  }
}

OrderQueue& Model::get_queue(const PlaceOrder& order) {
  Listing& listing = listings_[order.market];
  if (order.peg_offset) return listing.pegged_books[to_sign(order.side)];
  return is_trigger(order) ? listing.triggers[get_direction(order)] : listing.books[to_sign(order.side)];
}

void Model::add_open_lots(AccountIndex account, const PlaceOrder& order, int64_t lots) {
  if (order.reduce_only || is_trigger(order)) return;
  Holding holding = get_holding(account, order.market);
  holding.open_lots[to_sign(order.side)] += lots;
  set_holding(account, order.market, std::move(holding));
}

void Model::insert_order(AccountIndex account, const PlaceOrder& order, int64_t filled,
                         std::optional<int64_t> sequence) {
  next_sequence_ += bug_ == Bug::newest_order_first ? -1 : 1;
  const bool is_dormant = is_trigger(order) && order.reduce_only && !is_protective(account, order);
  store_order({account, order, filled, sequence.value_or(next_sequence_), is_dormant});
}

void Model::store_order(const OpenOrder& open) {
  const PlaceOrder& order = open.order;
  const std::pair key(open.owner, order.client_order_id);
  Trader& trader = traders_[open.owner];
  (is_trigger(order) ? trader.triggers : trader.resting_orders).emplace(order.client_order_id, open);
  get_queue(order).emplace(get_priority(open), key);
  if (open.has_fired) fired_triggers_.emplace(std::pair(open.retry_deadline, open.sequence), key);
  if (order.expiry_time_ms != 0 && !open.has_fired)
    expiries_.emplace(order.expiry_time_ms, open.owner, order.client_order_id);
  add_open_lots(open.owner, order, order.size.value);
}

void Model::dequeue_order(const OpenOrder& open) {
  get_queue(open.order).erase(get_priority(open));
  if (open.has_fired) fired_triggers_.erase({open.retry_deadline, open.sequence});
  const PlaceOrder& order = open.order;
  if (open.is_trailing)
    listings_[order.market].trailing_stops[to_sign(order.side)].erase({order.trailing_bps, open.sequence});
  if (order.expiry_time_ms != 0) expiries_.erase({order.expiry_time_ms, open.owner, order.client_order_id});
}

// Lowers a resting order's remaining size by `lots`, of which `filled_lots` have traded.
void Model::reduce_order(AccountIndex account, ClientOrderId id, int64_t lots, int64_t filled_lots) {
  OpenOrder& open = traders_[account].resting_orders.at(id);
  add_open_lots(account, open.order, -lots);
  open.order.size.value -= lots;
  open.filled += filled_lots;
  if (open.order.size.value == 0) erase_order(account, id);
}

OpenOrder Model::erase_order(AccountIndex account, ClientOrderId id) {
  const OpenOrder open = *find_order(account, id);
  (is_trigger(open.order) ? traders_[account].triggers : traders_[account].resting_orders).erase(id);
  dequeue_order(open);
  add_open_lots(account, open.order, -open.order.size.value);
  return open;
}

void Model::report_cancel(AccountIndex account, const OrderCancelledEvent& event) {
  events.push_back({account, event});
  ended_orders_.emplace_back(account, event.client_order_id, event.reason);
}

void Model::cancel_order(AccountIndex account, ClientOrderId id, CancelReason reason) {
  report_cancel(account, make_cancel_event(erase_order(account, id).order, reason));
}

// A bulk cancel: resting orders, then trigger orders, each by id. Returns its work.
int64_t Model::cancel_where(AccountIndex account, CancelReason reason,
                            const std::function<bool(const PlaceOrder&)>& predicate) {
  std::vector<OpenOrder> selected;
  for (const auto* orders : {&traders_[account].resting_orders, &traders_[account].triggers}) {
    for (const auto& [id, open] : *orders) {
      if (predicate(open.order)) selected.push_back(open);
    }
  }
  if (std::ssize(selected) > std::max<int64_t>(bulk_cancels_left_, 4))
    return defer_cancels(account, reason, std::move(selected));
  bulk_cancels_left_ -= std::ssize(selected);
  for (const OpenOrder& open : selected) cancel_order(account, open.order.client_order_id, reason);
  return std::ssize(selected);
}

// Returns the work: 1 for each trigger order, and for each market's reduce-only and other resting orders.
int64_t Model::defer_cancels(AccountIndex account, CancelReason reason, std::vector<OpenOrder> orders) {
  std::ranges::sort(orders, {}, [](const OpenOrder& open) {
    return std::tuple(open.order.market, !open.order.reduce_only, -open.sequence);
  });
  DeferredCancels& deferred = deferred_cancels_[account];
  std::set<std::pair<MarketId, bool>> lists;
  int64_t trigger_count = 0;
  for (const OpenOrder& open : orders) {
    const ClientOrderId id = open.order.client_order_id;
    if (is_trigger(open.order)) {
      traders_[account].triggers.erase(id);
      expiries_.erase({open.order.expiry_time_ms, account, id});
      deferred.triggers.emplace(id, std::pair(open, reason));
      ++trigger_count;
    } else {
      deferred.resting_orders.push_back(make_cancel_event(erase_order(account, id).order, reason));
      if (const uint64_t expiry_time_ms = open.order.expiry_time_ms; expiry_time_ms != 0) {
        expiries_.emplace(expiry_time_ms, account, id);
        deferred.expiry_times_ms.emplace(id, expiry_time_ms);
      }
      lists.emplace(open.order.market, open.order.reduce_only);
    }
  }
  return trigger_count + std::ssize(lists);
}

// Returns false unless `id` is a trigger order whose cancel was deferred.
bool Model::finish_trigger_cancel(AccountIndex account, ClientOrderId id) {
  const auto entry = deferred_cancels_.find(account);
  if (entry == deferred_cancels_.end() || !entry->second.triggers.contains(id)) return false;
  const auto [open, reason] = entry->second.triggers.extract(id).mapped();
  dequeue_order(open);
  events.push_back({account, make_cancel_event(open.order, reason)});
  return true;
}

// The accounts take turns of 16 events.
void Model::finish_deferred_cancels() {
  for (int64_t budget = std::max<int64_t>(bulk_cancels_left_, 4'096); budget > 0 && !deferred_cancels_.empty();) {
    auto entry = deferred_cancels_.lower_bound(next_deferred_account_);
    if (entry == deferred_cancels_.end()) entry = deferred_cancels_.begin();
    auto& [account, deferred] = *entry;
    int64_t count = 0;
    for (; count < 16 && !deferred.resting_orders.empty(); ++count, deferred.resting_orders.pop_front()) {
      const OrderCancelledEvent& event = deferred.resting_orders.front();
      report_cancel(account, event);
      if (const auto expiry = deferred.expiry_times_ms.extract(event.client_order_id))
        expiries_.erase({expiry.mapped(), account, event.client_order_id});
    }
    for (; count < 16 && !deferred.triggers.empty(); ++count)
      finish_trigger_cancel(account, deferred.triggers.begin()->first);
    budget -= count;
    if (count > 0) next_deferred_account_ = account + 1;
    if (count < 16) deferred_cancels_.erase(entry);
  }
}

bool Model::has_expired(const PlaceOrder& order) const {
  return order.expiry_time_ms > 0 && time_ms_ >= order.expiry_time_ms;
}

void Model::cancel_expired_orders() {
  for (int count = 0; count < 8'192 && !expiries_.empty(); ++count) {
    const auto [time_ms, account, id] = *expiries_.begin();
    if (time_ms > time_ms_) return;
    expiries_.erase(expiries_.begin());
    if (find_order(account, id) != nullptr) cancel_order(account, id, CancelReason::good_till_date);
  }
}

// An order that has moved to another price since then stays.
void Model::cancel_unfillable_orders() {
  for (const auto& [open, reason] : std::exchange(unfillable_orders_, {})) {
    const ClientOrderId id = open.order.client_order_id;
    if (is_resting(open.owner, {id, open.order.market}) &&
        get_price(find_order(open.owner, id)->order) == get_price(open.order))
      cancel_order(open.owner, id, reason);
  }
}

bool Model::has_resting_order(AccountIndex account, MarketId market) const {
  return std::ranges::any_of(traders_[account].resting_orders,
                             [&](const auto& entry) { return entry.second.order.market == market; });
}

int64_t Model::count_orders(AccountIndex account, bool counts_triggers) const {
  return std::ssize(counts_triggers ? traders_[account].triggers : traders_[account].resting_orders);
}

}  // namespace tuvalo::reference
