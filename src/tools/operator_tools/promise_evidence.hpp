// Gathers from the validators the evidence that a pre-confirmation was broken.
#pragma once

#include "operator_tools/chain_session.hpp"

namespace tuvalo::operator_tools {

// Fails, saying why, if the promise is forged, void or kept, or if too few validators still hold its blocks.
[[nodiscard]] Result<protocol::BrokenPromise> gather_broken_promise(ChainSession& session,
                                                                    const protocol::Preconfirmation& preconfirmation);

}  // namespace tuvalo::operator_tools
