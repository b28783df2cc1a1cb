// The encoding of an action in protocol versions 1 to 3, which is zero-padded to one size.
#pragma once

#include "crypto/single_orders.hpp"
#include "protocol/action.hpp"

namespace tuvalo::protocol {

// Returns nothing unless `bytes` is the canonical encoding of an action.
[[nodiscard]] std::optional<Action> decode_action(const crypto::ActionBytes& bytes);
// Any bytes have an expiry, so even a malformed action is refused only once.
Expiry decode_expiry(const crypto::ActionBytes& bytes);

}  // namespace tuvalo::protocol
