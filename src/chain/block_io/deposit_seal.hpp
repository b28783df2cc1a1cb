// Encrypts a list of deposits for the validators of one epoch. The public learns only its padded length.
#pragma once

#include "block_io/key_ring.hpp"
#include "protocol/records.hpp"

namespace tuvalo::execution {

[[nodiscard]] Result<> validate_deposit(const protocol::Deposit& deposit);

// The ciphertext is bound to `attester`, so that no validator can attest by copying another's record. A `sequence` of
// zero is left out.
protocol::DepositAttestation seal_deposits(const EpochKey& key, const protocol::PublicKey& attester,
                                           const std::vector<protocol::Deposit>& deposits, crypto::RandomSource& random,
                                           uint64_t sequence = 0);

struct OpenedDeposits {
  std::vector<protocol::Deposit> deposits;
  uint64_t sequence = 0;
};
// Fails unless every deposit is valid or a retraction.
[[nodiscard]] Result<OpenedDeposits> open_deposits(const EpochKey& key, const protocol::PublicKey& attester,
                                                   const protocol::DepositAttestation& attestation);

}  // namespace tuvalo::execution
