// Stop and take-profit orders.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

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

bool Model::is_due(const PlaceOrder& order) const {
  return order.trigger != TriggerType::none && is_fresh(order.market) &&
         listings_[order.market].state != MarketState::settled &&
         get_direction(order) * (listings_[order.market].mark - order.trigger_price.value) >= 0;
}

void Model::fire_trigger(const OpenOrder& open) {
  PlaceOrder order = open.order;
  if (order.size.value == 0)
    order.size.value =
        static_cast<int64_t>(std::max<Integer>(-to_sign(order.side) * get_holding(open.owner, order.market).size, 0));
  if (find_order(open.owner, order.client_order_id) == nullptr) return;
  erase_order(open.owner, order.client_order_id);
  events.push_back({open.owner, OrderTriggeredEvent{order.client_order_id, order.market}});
  if (const Refusal refusal = enter_new(open.owner, order, std::nullopt)) {
    events.push_back({open.owner, OrderCancelledEvent{order.client_order_id, order.market,
                                                      CancelReason::trigger_refused, order.size, refusal}});
  }
}

void Model::run_triggers() {
  // Markets take turns going first. Within one, upward triggers precede downward ones, the nearest and oldest first.
  std::multimap<std::tuple<size_t, int, int64_t>, OpenOrder> due;
  for (const OpenOrder& open : orders_) {
    const PlaceOrder& order = open.order;
    const int direction = get_direction(order);
    if (!is_due(order) || is_suspended(order.market)) continue;
    const size_t turn = (order.market + listings_.size() - height_ % listings_.size()) % listings_.size();
    due.emplace(std::tuple(turn, -direction, direction * order.trigger_price.value), open);
  }
  for (const auto& [key, open] : due) fire_trigger(open);
}

void Model::run_account_triggers(AccountIndex account) {
  std::map<ClientOrderId, OpenOrder> due;
  for (const OpenOrder& open : orders_) {
    if (open.owner == account && is_due(open.order)) due.emplace(open.order.client_order_id, open);
  }
  for (const auto& [id, open] : due) {
    const PlaceOrder& order = open.order;
    const Group group = get_group(account, order.market);
    const Integer opposing = -to_sign(order.side) * get_holding(account, order.market).size;
    const bool only_reduces = opposing > 0 && (order.reduce_only || order.size.value <= opposing);
    if (!is_suspended(order.market) || (only_reduces && get_equity(account, group) < get_maintenance(account, group)))
      fire_trigger(open);
  }
}

}  // namespace tuvalo::reference
