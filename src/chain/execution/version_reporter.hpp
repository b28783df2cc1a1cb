// Tells the chain which protocol version this validator supports: whenever the chain holds another, and
// repeatedly while a voted version waits for supporters.
#pragma once

#include "execution/state.hpp"

namespace tuvalo::execution {

// Returns a record for this validator's lane if one is due. Call it after each block.
std::optional<Bytes> poll_version_report(const State& state, const crypto::SigningKey& consensus_key);

}  // namespace tuvalo::execution
