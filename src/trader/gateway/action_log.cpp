#include "gateway/action_log.hpp"

#include "crypto/single_orders.hpp"
#include "protocol/single_action.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;

// The smallest table. One that a burst has grown is freed once it is empty.
constexpr size_t max_idle_bucket_count = 29;

// A PendingAction in a checkpoint before format 5.
struct SingleAction {
  uint64_t sequence = 0;
  crypto::SignedAction action;
  std::optional<LocalOrderId> placed_order_id;
  bool is_refused = false;
  TUVALO_FIELDS(sequence, action, placed_order_id, is_refused)
};

}  // namespace

std::optional<TradingAction> find_trading_action(const std::optional<Action>& action) {
  const auto* account_action = action ? std::get_if<AccountAction>(&action->body) : nullptr;
  const auto* trading = account_action != nullptr ? std::get_if<TradingAction>(&account_action->operation) : nullptr;
  return trading != nullptr ? std::optional(*trading) : std::nullopt;
}

uint64_t ActionLog::add_unsigned_action(const std::optional<TradingAction>& action,
                                        std::optional<LocalOrderId> placed_order_id) {
  unsigned_actions_.push_back({++last_sequence_, action, placed_order_id});
  return last_sequence_;
}

PendingAction& ActionLog::assign_id(const OrderId& id, Height expiry_height) {
  PendingAction& pending = actions_[id] = unsigned_actions_.front();
  unsigned_actions_.pop_front();
  pending.id = id;
  pending.expiry_height = expiry_height;
  return pending;
}

void ActionLog::add_single_action(const OrderId& id, Height expiry_height) { assign_id(id, expiry_height); }

void ActionLog::add_bundle(const std::shared_ptr<const crypto::SignedBundle>& bundle, std::span<const OrderId> ids) {
  const Height expiry_height = decode_bundle_header(bundle->header).expiry.height;
  bundles_[ids.front()] = {bundle, static_cast<uint32_t>(ids.size())};
  for (size_t index = 0; index < ids.size(); ++index) {
    PendingAction& pending = assign_id(ids[index], expiry_height);
    pending.bundle_id = ids.front();
    pending.bundle_index = static_cast<uint8_t>(index);
  }
}

void ActionLog::mark_refused(const OrderId& id) {
  if (const auto found = actions_.find(id); found != actions_.end()) found->second.is_refused = true;
}

std::optional<PendingAction> ActionLog::remove_action(const OrderId& id) {
  const auto found = actions_.find(id);
  if (found == actions_.end()) return std::nullopt;
  const PendingAction pending = found->second;
  actions_.erase(found);
  if (actions_.empty() && actions_.bucket_count() > max_idle_bucket_count) actions_.rehash(0);
  const auto bundle = pending.bundle_id ? bundles_.find(*pending.bundle_id) : bundles_.end();
  if (bundle != bundles_.end() && --bundle->second.pending_count == 0) bundles_.erase(bundle);
  return pending;
}

const PendingAction* ActionLog::find_action(const OrderId& id) const {
  const auto found = actions_.find(id);
  return found != actions_.end() ? &found->second : nullptr;
}

std::vector<PendingAction> ActionLog::list_actions() const {
  std::vector<PendingAction> actions;
  actions.reserve(actions_.size());
  for (const auto& [id, action] : actions_) actions.push_back(action);
  std::ranges::sort(actions, {}, &PendingAction::sequence);
  return actions;
}

std::optional<client::SignedAction> ActionLog::find_signed_action(const PendingAction& pending) const {
  const auto found = pending.bundle_id ? bundles_.find(*pending.bundle_id) : bundles_.end();
  if (found == bundles_.end()) return std::nullopt;
  return client::SignedAction{found->second.bundle, pending.bundle_index};
}

bool ActionLog::has_action_up_to(uint64_t sequence) const {
  return (!unsigned_actions_.empty() && unsigned_actions_.front().sequence <= sequence) ||
         std::ranges::any_of(actions_, [=](const auto& entry) { return entry.second.sequence <= sequence; });
}

void ActionLog::encode_actions(Encoder& encoder) const {
  encoder.write(std::map<OrderId, PendingAction>(actions_.begin(), actions_.end()));
}

void ActionLog::decode_actions(Decoder& decoder) {
  if (decoder.get_format_version() >= 5) {
    const auto actions = decoder.read<std::map<OrderId, PendingAction>>();
    return actions_.insert(actions.begin(), actions.end());
  }
  for (const auto& [id, single] : decoder.read<std::map<OrderId, SingleAction>>()) {
    const crypto::ActionBytes& bytes = single.action.action;
    actions_[id] = {single.sequence,
                    find_trading_action(decode_action(bytes)),
                    single.placed_order_id,
                    single.is_refused,
                    id,
                    decode_expiry(bytes).height};
  }
}

}  // namespace tuvalo::gateway
