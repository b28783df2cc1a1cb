// The actions that the gateway has sent, until their outcomes.
#include "gateway/order_store.hpp"
#include "protocol/single_action.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;

std::optional<TradingAction> find_trading_action(const std::optional<Action>& action) {
  const auto* account_action = action ? std::get_if<AccountAction>(&action->body) : nullptr;
  const auto* trading = account_action != nullptr ? std::get_if<TradingAction>(&account_action->operation) : nullptr;
  return trading != nullptr ? std::optional(*trading) : std::nullopt;
}

// A PendingAction in a checkpoint before format 5.
struct SingleAction {
  uint64_t sequence = 0;
  crypto::SignedAction action;
  std::optional<LocalOrderId> placed_order_id;
  bool is_refused = false;
  TUVALO_FIELDS(sequence, action, placed_order_id, is_refused)
};

}  // namespace

PendingAction OrderStore::begin_action(const std::optional<TradingAction>& action, const std::string& order_name,
                                       uint64_t time_us) {
  PendingAction pending{++last_sequence_, action};
  if (const PlaceOrder* terms = action ? std::get_if<PlaceOrder>(&*action) : nullptr) {
    Order* known = find_mutable_order(terms->client_order_id);
    const bool was_queued = known != nullptr && std::exchange(known->is_queued, false);
    Order& order = was_queued ? *known : add_order(*terms, order_name, time_us / 1000);
    order.timeline.submit_time_us = time_us;
    pending.placed_order_id = order.id;
    if (identity_ && !was_queued) identity_->next_order_id = order.id + 1;
  } else if (const CancelOrder* cancel = action ? std::get_if<CancelOrder>(&*action) : nullptr) {
    if (Order* order = find_mutable_order(cancel->client_order_id)) ++order->pending_cancel_count;
  }
  return pending;
}

uint64_t OrderStore::add_unsent_action(const TradingAction& action, const std::string& order_name, uint64_t time_us) {
  return unsent_actions_.emplace_back(begin_action(action, order_name, time_us)).sequence;
}

void OrderStore::apply_record(const ActionSent& record) {
  PendingAction& pending = pending_actions_[record.id] =
      begin_action(find_trading_action(decode_action(record.action.action)), record.order_name, record.time_us);
  pending.id = record.id;
  pending.expiry_height = decode_expiry(record.action.action).height;
}

void OrderStore::apply_record(const BundleSent& record) {
  if (record.entries.empty()) return;
  if (unsent_actions_.size() < record.entries.size()) {
    std::vector<BundledAction> actions;
    if (!decode_bundle(record.bundle->get_view(), actions) || actions.size() != record.entries.size()) return;
    for (size_t index = 0; index < actions.size(); ++index) {
      const BundleSent::Entry& entry = record.entries[index];
      unsent_actions_.push_back(
          begin_action(find_trading_action(actions[index].action), entry.order_name, entry.time_us));
    }
  }
  const OrderId& bundle_id = record.entries.front().id;
  const Height expiry_height = decode_bundle_header(record.bundle->header).expiry.height;
  pending_bundles_[bundle_id] = {record.bundle, static_cast<uint32_t>(record.entries.size())};
  for (size_t index = 0; index < record.entries.size(); ++index, unsent_actions_.pop_front()) {
    PendingAction& pending = pending_actions_[record.entries[index].id] = unsent_actions_.front();
    pending.id = record.entries[index].id;
    pending.expiry_height = expiry_height;
    pending.bundle_id = bundle_id;
    pending.bundle_index = static_cast<uint8_t>(index);
  }
}

void OrderStore::decode_single_actions(Decoder& decoder) {
  for (const auto& [id, single] : decoder.read<std::map<OrderId, SingleAction>>()) {
    const crypto::ActionBytes& bytes = single.action.action;
    pending_actions_[id] = {single.sequence,
                            find_trading_action(decode_action(bytes)),
                            single.placed_order_id,
                            single.is_refused,
                            id,
                            decode_expiry(bytes).height};
  }
}

std::vector<PendingAction> OrderStore::get_pending_actions() const {
  std::vector<PendingAction> actions;
  actions.reserve(pending_actions_.size());
  for (const auto& [id, action] : pending_actions_) actions.push_back(action);
  std::ranges::sort(actions, {}, &PendingAction::sequence);
  return actions;
}

std::optional<client::SignedAction> OrderStore::find_signed_action(const PendingAction& pending) const {
  const auto found = pending.bundle_id ? pending_bundles_.find(*pending.bundle_id) : pending_bundles_.end();
  if (found == pending_bundles_.end()) return std::nullopt;
  return client::SignedAction{found->second.bundle, pending.bundle_index};
}

bool OrderStore::has_pending_action_up_to(uint64_t sequence) const {
  return (!unsent_actions_.empty() && unsent_actions_.front().sequence <= sequence) ||
         std::ranges::any_of(pending_actions_, [=](const auto& entry) { return entry.second.sequence <= sequence; });
}

std::optional<TradingAction> OrderStore::find_pending_action(const OrderId& id) const {
  const auto found = pending_actions_.find(id);
  return found != pending_actions_.end() ? found->second.action : std::nullopt;
}

}  // namespace tuvalo::gateway
