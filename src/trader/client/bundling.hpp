// Decides which of an account's queued actions share a bundle. Pure functions.
//
// A validator admits a bundle whole, and with the priority of a cancel only if all its actions lower risk. So bundles
// are as large as possible, except for a while after a refusal.
#pragma once

#include "client/options.hpp"

namespace tuvalo::client {

struct BundlingRules {
  size_t max_action_count = crypto::max_bundle_slot_count;
  bool separates_cancels = false;  // No action that lowers risk shares a bundle with one that does not.
};

// The length of the longest prefix of `actions`, which must not be empty, that may be one bundle.
size_t count_bundled_actions(std::span<const QueuedAction> actions, const BundlingRules& rules);

bool fits_one_bundle(std::span<const QueuedAction> actions);

// Moves each CancelOrder to the front, so that separating cancels from alternating orders takes two bundles. The chain
// keeps no such cancel behind other actions either. It stays if it is last or an earlier action names its order, and
// nothing moves if an action requires its predecessor.
void move_cancels_first(std::span<QueuedAction> actions);
// False if an enum of `operation` is out of range, which would make its whole bundle malformed.
bool is_encodable(const protocol::AccountOperation& operation);

}  // namespace tuvalo::client
