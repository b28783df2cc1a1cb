// The plaintext of a stealth output: one change of one account's balance. It names no counterparty or trade id.
//
// The fields that depend on the account's other trades are masked a second time, so that handing a third party one
// note key discloses that trade alone. The encoding ends in at least 15 zero bytes, which no second key can reproduce.
#pragma once

#include "protocol/withdrawal.hpp"

namespace tuvalo::protocol {

TUVALO_NAMED_ENUM(NoteKind, fill, funding, deposit, withdrawal, write_off, transfer)

struct Note {
  NoteKind kind = NoteKind::fill;
  MarketId market = 0;  // of a fill or funding

  // Of a fill.
  FillType fill_type = FillType::maker;
  Side side = Side::buy;
  Price price;
  Size size;
  Money fee;  // of a transfer too

  // Of a withdrawal, whose authorization is {withdrawal_id, -amount, destination}.
  WithdrawalId withdrawal_id{};
  ExternalAddress destination{};

  // Masked.
  Money amount;                       // the signed change of balance, fee included
  Money balance;                      // afterwards
  Size position_size;                 // after a fill
  ClientOrderId client_order_id = 0;  // of a maker or taker fill
  // Whether a maker or taker fill left its order no remaining size. Absent before version 3.
  std::optional<bool> completes_order{};

  bool operator==(const Note&) const = default;
};

// Returns nothing for an event that does not settle. Leaves `balance` and the withdrawal's fields zero.
std::optional<Note> make_note(const TradingEvent& event, ProtocolVersion version);

// The second mask of the note with this `index`.
Hash derive_note_mask(const crypto::StealthChannel& channel, uint64_t index);

crypto::NoteBytes encode_note(const Note& note, const Hash& mask);
// Without `mask`, the masked fields are zero.
[[nodiscard]] Result<Note> decode_note(const crypto::NoteBytes& bytes, const std::optional<Hash>& mask);

// The leaf of `output` under ResultHeader::output_root.
Hash compute_output_leaf(const crypto::StealthOutput& output);
// ResultHeader::output_root of a block's `outputs`, which are in their published order.
Hash compute_output_root(std::span<const crypto::StealthOutput> outputs);

}  // namespace tuvalo::protocol
