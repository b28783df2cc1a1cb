// Assembles, from public data, the proof of a withdrawal and the evidence of a broken version 1 promise.
#pragma once

#include "operator_tools/chain_session.hpp"

namespace tuvalo::operator_tools {

// It is the server's word, which a proof's verifier checks against its own copy.
[[nodiscard]] Result<protocol::CommitteePtr> fetch_committee(ChainSession& session, protocol::Epoch epoch);
tl::unexpected<Error> make_void_promise_error(protocol::Epoch epoch, protocol::Round round);

// The withdrawal executed at a height from `first_height` to `last_height`. Waits for its publication, and returns only
// a proof that verifies for someone who knows the validator sets up to `trusted_epoch`.
[[nodiscard]] Result<protocol::WithdrawalProof> build_withdrawal_proof(
    ChainSession& session, const protocol::WithdrawalAuthorization& authorization, protocol::Height first_height,
    protocol::Height last_height, protocol::Epoch trusted_epoch);

// `header` is that of a batch in `promise`. Fails, saying why, if the promise was kept or is void.
[[nodiscard]] Result<protocol::BrokenBatchPromise> build_broken_promise(api::ApiClient& client,
                                                                        const protocol::SignedBatchPromise& promise,
                                                                        const protocol::BatchHeader& header);

}  // namespace tuvalo::operator_tools
