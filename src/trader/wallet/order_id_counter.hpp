// Client order ids for programs that place an order and exit. The chain stores an account's used ids as runs of
// consecutive ids, so ids from a clock would cost it one run each, and ids from this counter cost one run in all.
#pragma once

#include "launch/text_file.hpp"
#include "protocol/action.hpp"

namespace tuvalo::wallet {

// $XDG_STATE_HOME/tuvalo, or ~/.local/state/tuvalo. Empty if the environment names neither.
launch::Path get_state_directory();

// Returns the next id of the account's counter, a file under `state_directory` that starts at a random value.
// Concurrent processes get distinct ids. Where the file cannot be written, every id is random, which is as safe.
protocol::ClientOrderId reserve_order_id(const protocol::ChainId& chain_id, const protocol::AccountId& account,
                                         const launch::Path& state_directory = get_state_directory());

}  // namespace tuvalo::wallet
