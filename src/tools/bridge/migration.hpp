// Moves a contract's funds to a new contract, with the operator keys of its governing set. It needs no support from the
// old contract, so it works for that of release 0.6.0. docs/bridge.md has the steps.
#pragma once

#include <ostream>

#include "bridge/proposal.hpp"

namespace tuvalo::bridge {

// Sets the move, the set and the limits of `proposal`. Fails unless `contract` is locked and `successor` names it as
// its predecessor.
[[nodiscard]] Result<> prepare_move(evm::RpcClient& rpc, const ContractState& contract, const evm::Address& successor,
                                    Proposal& proposal);

// Sends whichever of the recovery, the checkpoint, the payment and the lock the contract lacks, so it is safe to
// repeat. It blocks for one dispute period, and returns the last receipt.
[[nodiscard]] Result<evm::Receipt> execute_move(const Proposal& proposal, std::span<const Path> signature_files,
                                                ContractReader& reader, evm::TransactionSender& sender,
                                                std::ostream& progress);

}  // namespace tuvalo::bridge
