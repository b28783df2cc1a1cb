#include "client/bundling.hpp"

#include <boost/unordered/unordered_flat_set.hpp>

namespace tuvalo::client {
namespace {

std::optional<protocol::ClientOrderId> find_client_order_id(const protocol::AccountOperation& operation) {
  std::optional<protocol::ClientOrderId> id;
  const auto read_id = [&id](const auto& action) {
    if constexpr (requires { action.client_order_id; }) id = action.client_order_id;
  };
  if (const auto* action = std::get_if<protocol::TradingAction>(&operation)) std::visit(read_id, *action);
  return id;
}

bool can_share_bundle(const QueuedAction& first, const QueuedAction& other, const BundlingRules& rules) {
  // A revocation has an allowance of its own at admission, but only alone.
  const auto is_revocation = [](const QueuedAction& action) { return protocol::is_revocation(action.operation); };
  return !is_revocation(first) && !is_revocation(other) && first.options.expiry_blocks == other.options.expiry_blocks &&
         (!rules.separates_cancels || protocol::lowers_risk(first.operation) == protocol::lowers_risk(other.operation));
}

}  // namespace

size_t count_bundled_actions(std::span<const QueuedAction> actions, const BundlingRules& rules) {
  const size_t max_count = std::min(actions.size(), rules.max_action_count);
  if (max_count == 1) return 1;
  size_t slot_count = 0;
  for (size_t index = 0; index < max_count; ++index) {
    slot_count += protocol::count_slots({{}, protocol::AccountAction{{}, actions[index].operation}});
    if (slot_count > crypto::max_bundle_slot_count) return index;
    if (index > 0 && !can_share_bundle(actions.front(), actions[index], rules)) return index;
  }
  return max_count;
}

bool is_encodable(const protocol::AccountOperation& operation) {
  thread_local Bytes encoding;
  encoding.clear();
  Encoder(encoding).write(operation);
  Decoder decoder(encoding);
  decoder.read<protocol::AccountOperation>();
  return decoder.is_valid();
}

bool fits_one_bundle(std::span<const QueuedAction> actions) {
  size_t slot_count = 0;
  for (const QueuedAction& action : actions)
    slot_count += protocol::count_slots({{}, protocol::AccountAction{{}, action.operation}});
  return crypto::is_valid_slot_count(slot_count);
}

void move_cancels_first(std::span<QueuedAction> actions) {
  if (std::ranges::any_of(actions, [](const QueuedAction& action) { return action.options.requires_predecessor; }))
    return;
  // The next action that is submitted may require the last one.
  if (!actions.empty()) actions = actions.first(actions.size() - 1);
  boost::unordered_flat_set<protocol::ClientOrderId> named_ids;
  std::vector<QueuedAction> others;
  size_t cancel_count = 0;
  for (const QueuedAction& action : actions) {
    const std::optional<protocol::ClientOrderId> id = find_client_order_id(action.operation);
    if (protocol::is_named_cancel(action.operation) && !named_ids.contains(*id)) {
      actions[cancel_count++] = action;
      continue;
    }
    others.push_back(action);
    if (id) named_ids.insert(*id);
  }
  std::ranges::copy(others, actions.subspan(cancel_count).begin());
}

}  // namespace tuvalo::client
