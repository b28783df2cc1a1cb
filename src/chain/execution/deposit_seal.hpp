// Encrypts a list of deposits for the validators of one epoch. The public learns only its padded length.
#pragma once

#include "execution/key_ring.hpp"
#include "protocol/records.hpp"

namespace tuvalo::execution {

[[nodiscard]] Result<> validate_deposit(const protocol::Deposit& deposit);

// The ciphertext is bound to `attester`, so that no validator can attest by copying another's record.
protocol::DepositAttestation seal_deposits(const EpochKey& key, const protocol::PublicKey& attester,
                                           const std::vector<protocol::Deposit>& deposits,
                                           crypto::RandomSource& random);
// Fails unless every deposit is valid or a retraction.
[[nodiscard]] Result<std::vector<protocol::Deposit>> open_deposits(const EpochKey& key,
                                                                   const protocol::PublicKey& attester,
                                                                   const protocol::DepositAttestation& attestation);

}  // namespace tuvalo::execution
