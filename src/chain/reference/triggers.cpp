// Stop and take-profit orders.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Refusal Model::add_trigger(AccountIndex account, const PlaceOrder& order) {
  const auto deferred = deferred_cancels_.find(account);
  if (count_orders(account, true) >= 256 ||
      (deferred != deferred_cancels_.end() && deferred->second.triggers.size() > 256))
    return TradingRefusal::too_many_orders;
  if (!can_add_entry(account, count_orders(account, true))) return TradingRefusal::insufficient_collateral;
  if (const Refusal refusal = check_market(account, order)) return refusal;
  const auto would_wait = [&](int64_t mark) { return get_direction(order) * (mark - order.trigger_price.value) < 0; };
  bool is_plausible = would_wait(listings_[order.market].report);
  for (const auto& [height, mark] : listings_[order.market].replaced_marks) is_plausible |= would_wait(mark);
  if (!is_plausible) return TradingRefusal::would_trigger_immediately;
  const bool protects_position = order.reduce_only && get_holding(account, order.market).size != 0;
  if (!protects_position && get_equity(account, Group()) <= 0) return TradingRefusal::insufficient_margin;
  insert_order(account, order);
  events.push_back({account, OrderAcceptedEvent{order}});
  return std::nullopt;
}

bool Model::is_due(const PlaceOrder& order, int64_t price) const {
  return order.trigger != TriggerType::none && is_fresh(order.market) &&
         listings_[order.market].state != MarketState::settled &&
         get_direction(order) * (price - order.trigger_price.value) >= 0;
}

void Model::fire_trigger(AccountIndex account, ClientOrderId id) {
  if (finish_trigger_cancel(account, id)) return;
  if (has_switch_expired(account, find_order(account, id)->order))
    return cancel_order(account, id, CancelReason::dead_man_switch);
  PlaceOrder order = erase_order(account, id).order;
  if (order.size.value == 0)
    order.size.value =
        static_cast<int64_t>(std::max<Integer>(-to_sign(order.side) * get_holding(account, order.market).size, 0));
  events.push_back({account, OrderTriggeredEvent{id, order.market}});
  if (const Refusal refusal = enter_new(account, order, std::nullopt))
    events.push_back(
        {account, OrderCancelledEvent{id, order.market, CancelReason::trigger_refused, order.size, refusal}});
}

// Upward triggers precede downward ones, the nearest and oldest first. Returns how many fired.
int64_t Model::fire_market_triggers(MarketId market, int64_t max_count) {
  const Listing& listing = listings_[market];
  if (!is_fresh(market) || listing.state == MarketState::settled || is_suspended(market)) return 0;
  int64_t count = 0;
  for (const int direction : {1, -1}) {
    const OrderQueue& queue = listing.triggers[direction];
    for (; count < max_count && steps_.total < 8'192 && !queue.empty() &&
           queue.begin()->first.first <= direction * listing.mark;
         ++count)
      fire_trigger(queue.begin()->second.first, queue.begin()->second.second);
  }
  return count;
}

// The markets take turns of 64 orders, and take turns at going first.
void Model::run_triggers() {
  const auto has_triggers = [](const Listing& listing) {
    return !listing.triggers[1].empty() || !listing.triggers[-1].empty();
  };
  if (std::ranges::none_of(listings_, has_triggers)) return;
  steps_ = {};
  int64_t triggers_left = 4'096;
  for (uint64_t turn = height_, idle_count = 0; idle_count < listings_.size(); ++turn) {
    const int64_t count = fire_market_triggers(turn % listings_.size(), std::min<int64_t>(64, triggers_left));
    triggers_left -= count;
    idle_count = count == 0 ? idle_count + 1 : 0;
  }
}

void Model::run_account_triggers(AccountIndex account) {
  std::vector<PlaceOrder> due;
  for (const auto& [id, open] : traders_[account].triggers) {
    if (is_due(open.order, listings_[open.order.market].mark)) due.push_back(open.order);
  }
  work_.liquidation -= count_orders(account, true);
  const StepCounts old_steps = steps_;
  steps_.shared = 0;
  for (const PlaceOrder& order : due) {
    const Group group = get_group(account, order.market);
    const Integer opposing = -to_sign(order.side) * get_holding(account, order.market).size;
    const bool only_reduces = opposing > 0 && (order.reduce_only || order.size.value <= opposing);
    if (is_suspended(order.market) && !(only_reduces && get_equity(account, group) < get_maintenance(account, group)))
      continue;
    // An earlier order may have closed the position, which cancels the reduce-only ones.
    if (!finish_trigger_cancel(account, order.client_order_id) && find_order(account, order.client_order_id) != nullptr)
      fire_trigger(account, order.client_order_id);
  }
  work_.steps -= steps_.total - old_steps.total;
  steps_.shared = old_steps.shared;
}

}  // namespace tuvalo::reference
