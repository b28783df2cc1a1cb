// The actions in a bundle's header and slots. Every list of actions has exactly one encoding.
//
// An action is packed: the zero bytes of its encoding are left out, and a mask byte for each group of eight bytes says
// which they were. So nearly every order or cancel fits one slot, and a new field costs nothing while it is zero.
#pragma once

#include "crypto/bundle.hpp"
#include "protocol/action.hpp"

namespace tuvalo::protocol {

// What a bundle's actions share.
struct BundleHeader {
  AccountId account{};  // Zero in the bundle of a Register, as are the stream's fields.
  Expiry expiry;
  uint64_t stream_id = 0;
  uint64_t first_sequence = 0;  // The actions have consecutive sequences. With 0, none is in a stream.
  uint16_t awaited_count = 0;   // Of the first action. Each later one also awaits those before it in the bundle.
  bool is_atomic = false;
  uint8_t reserved = 0;  // zero
  TUVALO_FIELDS(account, expiry, stream_id, first_sequence, awaited_count, is_atomic, reserved)

  // Of the action at `action_index`, without requires_predecessor.
  StreamPosition get_stream_position(size_t action_index) const;
};

// Any bytes have a header, so even a malformed bundle has an expiry, and is refused only once.
BundleHeader decode_bundle_header(const crypto::BundleHeaderBytes& bytes);

struct BundledAction {
  Action action;
  uint8_t slot_index = 0;  // Its order id is the commitment of this slot.
};

// Replaces the contents of `actions`. Returns false, and leaves it empty, unless the bundle is well formed.
[[nodiscard]] bool decode_bundle(const crypto::BundleView& bundle, std::vector<BundledAction>& actions);

size_t count_slots(const Action& action);

// Returns a bundle for crypto::sign_bundle(). The first action gives the header, and each later one only its operation
// and requires_predecessor. Requires that the actions fit crypto::max_bundle_slot_count, and that a Register is alone.
crypto::SignedBundle encode_bundle(std::span<const Action> actions, bool is_atomic = false);
inline crypto::SignedBundle encode_bundle(const Action& action) { return encode_bundle({&action, 1}); }

}  // namespace tuvalo::protocol
