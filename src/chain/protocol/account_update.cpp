#include "protocol/account_update.hpp"

namespace tuvalo::protocol {
namespace {

// Versions 1 and 2 have only the first two. With the last, `first_fill_number` follows the other fields.
TUVALO_NAMED_ENUM(UpdateKind, unregistered, registered, with_fill_number)

void visit_fields(auto& update, auto& kind, const auto& visit) {
  visit(update.account, update.height, kind, update.previous_height, update.salt, update.outcomes, update.events,
        update.balance, update.positions, update.first_note_index, update.stealth_addresses, update.withdrawals);
}

}  // namespace

std::string_view get_name(const Refusal& refusal) {
  return std::visit([](auto reason) { return get_name(reason); }, refusal);
}

bool has_advanced_stream(const std::optional<Refusal>& refusal) {
  using enum ActionRefusal;
  const auto* cause = refusal ? std::get_if<ActionRefusal>(&*refusal) : nullptr;
  return cause == nullptr || (*cause != malformed_action && *cause != not_registered && *cause != unauthorized_key &&
                              *cause != skipped && *cause != too_many_streams);
}

void AccountUpdate::encode_to(Encoder& encoder) const {
  UpdateKind kind = is_registered ? UpdateKind::registered : UpdateKind::unregistered;
  if (first_fill_number != 0) kind = UpdateKind::with_fill_number;
  visit_fields(*this, kind, [&](const auto&... fields) { encoder.write(fields...); });
  if (first_fill_number != 0) encoder.write(first_fill_number);
}

void AccountUpdate::decode_from(Decoder& decoder) {
  UpdateKind kind{};
  visit_fields(*this, kind, [&](auto&... fields) { decoder.read(fields...); });
  is_registered = kind != UpdateKind::unregistered;
  first_fill_number = 0;
  if (kind != UpdateKind::with_fill_number) return;
  decoder.read(first_fill_number);
  if (first_fill_number == 0) decoder.fail("first_fill_number is zero");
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
