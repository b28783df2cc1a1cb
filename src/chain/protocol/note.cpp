#include "protocol/note.hpp"

#include "crypto/merkle.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::protocol {
namespace {

// Note indexes count up from zero, so the upper half of the index space is free for masks.
constexpr uint64_t mask_index_bit = uint64_t{1} << 63;
constexpr ProtocolVersion completion_version = 3;

// The masked numbers open the encoding and are exactly as long as the mask.
void apply_mask(crypto::NoteBytes& bytes, const Hash& mask) {
  for (size_t i = 0; i < mask.size(); ++i) bytes[i] ^= mask[i];
}

// Masks or unmasks `completes_order`.
void apply_completion_mask(Note& note, const Hash& mask) {
  if (!note.completes_order) return;
  const bool mask_bit = crypto::compute_tagged_hash("tuvalo/note-completion", mask)[0] % 2 == 1;
  note.completes_order = *note.completes_order != mask_bit;
}

// Calls `visit` with the encoded fields, in order. The fields after `kind` depend on it.
void visit_fields(auto& note, auto visit) {
  visit(note.amount, note.balance, note.position_size, note.client_order_id, note.kind);
  if (note.kind == NoteKind::fill)
    visit(note.market, note.fill_type, note.side, note.price, note.size, note.fee, note.completes_order);
  if (note.kind == NoteKind::funding) visit(note.market);
  if (note.kind == NoteKind::withdrawal) visit(note.withdrawal_id, note.destination);
  if (note.kind == NoteKind::transfer) visit(note.fee);
}

Note make_fill_note(const FillEvent& fill, ProtocolVersion version) {
  const bool has_completion = version >= completion_version && fill.client_order_id;
  return {.kind = NoteKind::fill,
          .market = fill.market,
          .fill_type = fill.type,
          .side = fill.side,
          .price = fill.price,
          .size = fill.size,
          .fee = fill.fee,
          .amount = fill.amount,
          .position_size = fill.position_size,
          .client_order_id = fill.client_order_id.value_or(0),
          .completes_order = has_completion ? std::optional(fill.remaining_size == Size()) : std::nullopt};
}

}  // namespace

std::optional<Note> make_note(const TradingEvent& event, ProtocolVersion version) {
  using MaybeNote = std::optional<Note>;
  return std::visit(Overloaded{[=](const FillEvent& fill) -> MaybeNote { return make_fill_note(fill, version); },
                               [](const FundingEvent& funding) -> MaybeNote {
                                 return Note{
                                     .kind = NoteKind::funding, .market = funding.market, .amount = funding.amount};
                               },
                               [](const DepositEvent& change) -> MaybeNote {
                                 return Note{.kind = NoteKind::deposit, .amount = change.amount};
                               },
                               [](const WithdrawalEvent& change) -> MaybeNote {
                                 return Note{.kind = NoteKind::withdrawal, .amount = change.amount};
                               },
                               [](const WriteOffEvent& change) -> MaybeNote {
                                 return Note{.kind = NoteKind::write_off, .amount = change.amount};
                               },
                               [](const TransferEvent& change) -> MaybeNote {
                                 return Note{.kind = NoteKind::transfer, .fee = change.fee, .amount = change.amount};
                               },
                               [](const auto& other) -> MaybeNote {
                                 static_assert(!requires { other.amount; }, "every event that settles needs a note");
                                 return std::nullopt;
                               }},
                    event);
}

Hash derive_note_mask(const crypto::StealthChannel& channel, uint64_t index) {
  return channel.derive_note_key(index | mask_index_bit);
}

crypto::NoteBytes encode_note(const Note& note, const Hash& mask) {
  Bytes encoded;
  encoded.reserve(crypto::note_size);
  Note masked = note;
  apply_completion_mask(masked, mask);
  visit_fields(masked, [&](const auto&... fields) { Encoder(encoded).write(fields...); });
  crypto::NoteBytes bytes{};
  std::ranges::copy(encoded, bytes.begin());
  apply_mask(bytes, mask);
  return bytes;
}

Result<Note> decode_note(const crypto::NoteBytes& bytes, const std::optional<Hash>& mask) {
  crypto::NoteBytes unmasked = bytes;
  apply_mask(unmasked, mask.value_or(crypto::truncate_bytes<32>(bytes)));
  Decoder decoder(unmasked);
  Note note;
  visit_fields(note, [&](auto&... fields) { decoder.read(fields...); });
  if (std::ranges::any_of(decoder.get_remaining(), std::identity())) decoder.fail("the padding is not zero");
  if (!decoder.is_valid()) return make_error("malformed note: {}", decoder.get_failure());
  mask ? apply_completion_mask(note, *mask) : note.completes_order.reset();
  return note;
}

Hash compute_output_leaf(const crypto::StealthOutput& output) { return crypto::hash_encoded("tuvalo/output", output); }

Hash compute_output_root(std::span<const crypto::StealthOutput> outputs) {
  return crypto::compute_merkle_root(
      outputs.size(), [&](size_t index) { return compute_output_leaf(outputs[index]); }, get_inline_pool());
}

}  // namespace tuvalo::protocol
