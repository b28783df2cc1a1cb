// Follows orders through verified updates. An action's outcome holds only the events of its own step, and a block can
// do more to the same orders afterwards.
#pragma once

#include "client/trader.hpp"

namespace tuvalo::terminal {

// Where an action's outcome lies in the account's updates.
struct SavedAction {
  protocol::AccountUpdate update;
  protocol::OrderOutcome outcome;
};

// The events of the order `id` from `action` to the end of its block, with their stealth addresses.
client::Outcome select_order_events(const SavedAction& action, protocol::ClientOrderId id);

// The orders that a CancelAll ended, or nothing while the events of some are still deferred. `snapshot` precedes
// `action`, and `updates` holds every later update, in order.
std::optional<std::vector<protocol::TradingEvent>> collect_cancellations(
    const protocol::AccountSnapshot& snapshot, std::span<const protocol::AccountUpdate> updates,
    const SavedAction& action, std::optional<protocol::MarketId> market);

// The snapshot from which collect_cancellations() finds every event of the CancelAll `action`. Nothing if its events
// may have been deferred, and `read` does not precede it or `updates` lacks an update between the two.
std::optional<protocol::AccountSnapshot> choose_initial_snapshot(Result<protocol::AccountSnapshot> read,
                                                                 std::span<const protocol::AccountUpdate> updates,
                                                                 const SavedAction& action);

}  // namespace tuvalo::terminal
