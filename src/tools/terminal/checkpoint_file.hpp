// Keeps what a command has verified of a chain's epochs for the next command. The file is only a cache: without it, or
// with a damaged one, a command verifies every epoch.
#pragma once

#include "client/chain_verifier.hpp"
#include "wallet/order_id_counter.hpp"

namespace tuvalo::terminal {

void load_checkpoint_file(client::ChainVerifier& verifier,
                          const launch::Path& state_directory = wallet::get_state_directory());
// Does nothing for a young chain, or if the file is current.
void store_checkpoint_file(const client::ChainVerifier& verifier,
                           const launch::Path& state_directory = wallet::get_state_directory());

}  // namespace tuvalo::terminal
