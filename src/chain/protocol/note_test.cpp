#include "protocol/note.hpp"

#include <gtest/gtest.h>

#include <set>

namespace tuvalo::protocol {
namespace {

const Hash mask = crypto::hash_encoded("test/mask", 0);

TEST(NoteTest, ANoteKeyAloneDisclosesTheTradeButNotTheAccountsState) {
  Note note = *make_note(
      FillEvent{7, 3, Side::sell, FillType::taker, Price(11), Size(13), {}, Money(19), Money(2), Money(17), Size(-23)},
      latest_protocol_version);
  note.balance = Money(29);
  const crypto::NoteBytes bytes = encode_note(note, mask);
  EXPECT_EQ(decode_note(bytes, mask).value(), note);
  EXPECT_EQ(decode_note(bytes, std::nullopt).value(),
            (Note{NoteKind::fill, 3, FillType::taker, Side::sell, Price(11), Size(13), Money(2)}));
}

TEST(NoteTest, AFillSaysWhetherItCompletesItsOrderFromVersion3) {
  EXPECT_EQ(make_note(FillEvent{.client_order_id = 7}, 3)->completes_order, true);
  EXPECT_EQ(make_note(FillEvent{.client_order_id = 7, .remaining_size = Size(1)}, 3)->completes_order, false);
  EXPECT_EQ(make_note(FillEvent{.type = FillType::liquidation}, 3)->completes_order, std::nullopt);
  EXPECT_EQ(make_note(FillEvent{.client_order_id = 7}, 2)->completes_order, std::nullopt);
}

TEST(NoteTest, TheMaskHidesWhetherAFillCompletesItsOrder) {
  const Note note{.completes_order = true};
  std::set<Bytes> details;
  for (uint8_t index = 0; index < 16; ++index) {
    const crypto::NoteBytes bytes = encode_note(note, Hash{index});
    EXPECT_EQ(decode_note(bytes, Hash{index}).value(), note);
    details.emplace(bytes.begin() + sizeof(Hash), bytes.end());
  }
  EXPECT_EQ(details.size(), 2);
}

TEST(NoteTest, TheLongestNoteKeepsItsZeroPadding) {
  Note note{.kind = NoteKind::withdrawal, .amount = Money(-5)};
  note.withdrawal_id.fill(0xff);
  note.destination.fill(0xff);
  crypto::NoteBytes bytes = encode_note(note, mask);
  EXPECT_EQ(decode_note(bytes, mask).value(), note);
  bytes[bytes.size() - 15] = 1;
  EXPECT_FALSE(decode_note(bytes, mask));
}

}  // namespace
}  // namespace tuvalo::protocol
