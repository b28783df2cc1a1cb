// How the actions of the log show in the orders, until their outcomes.
#include "gateway/order_store.hpp"
#include "protocol/single_action.hpp"

namespace tuvalo::gateway {

using namespace protocol;

uint64_t OrderStore::add_unsent_action(const std::optional<TradingAction>& action, const std::string& order_name,
                                       uint64_t time_us) {
  std::optional<LocalOrderId> placed_order_id;
  if (const PlaceOrder* terms = action ? std::get_if<PlaceOrder>(&*action) : nullptr) {
    Order* known = find_mutable_order(terms->client_order_id);
    const bool was_queued = known != nullptr && std::exchange(known->is_queued, false);
    Order& order = was_queued ? *known : add_order(*terms, order_name, time_us / 1000);
    order.timeline.submit_time_us = time_us;
    placed_order_id = order.id;
    if (identity_ && !was_queued) identity_->next_order_id = order.id + 1;
  } else if (const CancelOrder* cancel = action ? std::get_if<CancelOrder>(&*action) : nullptr) {
    if (Order* order = find_mutable_order(cancel->client_order_id)) ++order->pending_cancel_count;
  }
  return actions_.add_unsigned_action(action, placed_order_id);
}

void OrderStore::apply_record(const ActionSent& record) {
  add_unsent_action(find_trading_action(decode_action(record.action.action)), record.order_name, record.time_us);
  actions_.add_single_action(record.id, decode_expiry(record.action.action).height);
}

void OrderStore::apply_record(const BundleSent& record) {
  if (record.entries.empty()) return;
  if (actions_.get_unsigned_count() < record.entries.size()) {
    std::vector<BundledAction> actions;
    if (!decode_bundle(record.bundle->get_view(), actions) || actions.size() != record.entries.size()) return;
    for (size_t index = 0; index < actions.size(); ++index) {
      const BundleSent::Entry& entry = record.entries[index];
      add_unsent_action(find_trading_action(actions[index].action), entry.order_name, entry.time_us);
    }
  }
  std::vector<OrderId> ids(record.entries.size());
  std::ranges::transform(record.entries, ids.begin(), &BundleSent::Entry::id);
  actions_.add_bundle(record.bundle, ids);
}

}  // namespace tuvalo::gateway
