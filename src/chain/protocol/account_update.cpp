#include "protocol/account_update.hpp"

namespace tuvalo::protocol {

std::string_view get_name(const Refusal& refusal) {
  return std::visit([](auto reason) { return get_name(reason); }, refusal);
}

bool has_advanced_stream(const std::optional<Refusal>& refusal) {
  using enum ActionRefusal;
  const auto* cause = refusal ? std::get_if<ActionRefusal>(&*refusal) : nullptr;
  return cause == nullptr || (*cause != malformed_action && *cause != not_registered && *cause != unauthorized_key &&
                              *cause != skipped && *cause != too_many_streams);
}

std::span<const TradingEvent> AccountUpdate::get_events(const OrderOutcome& outcome) const {
  if (size_t{outcome.first_event_index} + outcome.event_count > events.size()) return {};
  return std::span(events).subspan(outcome.first_event_index, outcome.event_count);
}

Hash AccountUpdate::compute_leaf_hash() const { return compute_hash(*this); }

bool ProvenUpdate::is_under_root(const Hash& update_root) const {
  return crypto::compute_root_from_path(update.compute_leaf_hash(), path) == update_root;
}

}  // namespace tuvalo::protocol
