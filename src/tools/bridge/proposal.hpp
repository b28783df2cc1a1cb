// A lock, a recovery or a move for operator keys, as a text file that one operator writes, each reads and signs
// offline, and anyone submits.
#pragma once

#include "bridge/config.hpp"
#include "bridge/contract_reader.hpp"

namespace tuvalo::bridge {

// The transfer of a contract's balance to its successor. Its recovery installs a set whose consensus keys are the
// operator keys. That set signs a checkpoint of one leaf, and the lock that follows its payment.
struct Move {
  evm::Address successor{};
  uint64_t amount_micro_usd = 0;

  // The leaf with its path.
  ProvenWithdrawal prove_leaf() const;
  Hash compute_root() const;
};

struct Proposal {
  ContractIdentity contract;
  Statement statement;  // Its hash is not in the file, but follows from `next_set`.
  BridgeSet next_set;
  std::optional<Move> move;  // If present, `statement` is its recovery.
};

[[nodiscard]] Result<Proposal> read_proposal(const Path& path);
std::string format_proposal(Proposal proposal);
// Fails if the recovery would install a consensus key that `present_set` lacks.
[[nodiscard]] Result<> check_recovery_keys(const Proposal& proposal, const BridgeSet& present_set);
// Returns the content of a signature file.
std::string sign_proposal(const Proposal& proposal, const crypto::SigningKey& operator_key);
// Encodes the statement of `kind`, of which only a move has several. Fails if `contract` would refuse it for its
// generation, its expiry or its signatures.
[[nodiscard]] Result<Bytes> encode_proposal_call(const Proposal& proposal, StatementKind kind,
                                                 std::span<const Path> signature_files, const ContractState& contract);

}  // namespace tuvalo::bridge
