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

// Whether `updates` holds the event of a CancelAll after the outcome of `action`.
bool has_deferred_cancellation(std::span<const protocol::AccountUpdate> updates, const SavedAction& action);

}  // namespace tuvalo::terminal
