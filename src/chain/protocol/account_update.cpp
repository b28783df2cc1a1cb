#include "protocol/account_update.hpp"

#include "util/compact_codec.hpp"

namespace tuvalo::protocol {
namespace {

// Versions 1 and 2 have only the first two. With the others, `first_fill_number` follows the other fields.
enum class UpdateKind : uint8_t { unregistered, registered, with_fill_number, compact };
constexpr UpdateKind get_last_value(UpdateKind) { return UpdateKind::compact; }

void visit_body(auto& update, const auto& visit) {
  visit(update.previous_height, update.salt, update.outcomes, update.events, update.balance, update.positions,
        update.first_note_index, update.stealth_addresses, update.withdrawals);
}

UpdateKind get_kind(const AccountUpdate& update) {
  if (update.is_compact) return UpdateKind::compact;
  if (update.first_fill_number != 0) return UpdateKind::with_fill_number;
  return update.is_registered ? UpdateKind::registered : UpdateKind::unregistered;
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
  encoder.write(account, height, get_kind(*this));
  if (is_compact)
    return visit_body(*this,
                      [&](const auto&... fields) { CompactEncoder(encoder).write(fields..., first_fill_number); });
  visit_body(*this, [&](const auto&... fields) { encoder.write(fields...); });
  if (first_fill_number != 0) encoder.write(first_fill_number);
}

void AccountUpdate::decode_from(Decoder& decoder) {
  UpdateKind kind{};
  decoder.read(account, height, kind);
  is_registered = kind != UpdateKind::unregistered;
  is_compact = kind == UpdateKind::compact;
  if (is_compact)
    return visit_body(*this, [&](auto&... fields) { CompactDecoder(decoder).read(fields..., first_fill_number); });
  visit_body(*this, [&](auto&... fields) { decoder.read(fields...); });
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
