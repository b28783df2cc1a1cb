#include "protocol/note.hpp"

#include <gtest/gtest.h>

namespace tuvalo::protocol {
namespace {

const Hash mask = crypto::hash_encoded("test/mask", 0);

TEST(NoteTest, ANoteKeyAloneDisclosesTheTradeButNotTheAccountsState) {
  Note note = *make_note(
      FillEvent{7, 3, Side::sell, FillType::taker, Price(11), Size(13), {}, Money(19), Money(2), Money(17), Size(-23)});
  note.balance = Money(29);
  const crypto::NoteBytes bytes = encode_note(note, mask);
  EXPECT_EQ(decode_note(bytes, mask).value(), note);
  EXPECT_EQ(decode_note(bytes, std::nullopt).value(),
            (Note{NoteKind::fill, 3, FillType::taker, Side::sell, Price(11), Size(13), Money(2)}));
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
