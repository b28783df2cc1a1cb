// A lock or a recovery for operator keys, as a text file that one operator writes, each reads and signs offline, and
// anyone submits.
#pragma once

#include "bridge/config.hpp"
#include "bridge/contract_reader.hpp"

namespace tuvalo::bridge {

struct Proposal {
  ContractIdentity contract;
  Statement statement;  // Its hash is not in the file, but follows from `next_set`.
  BridgeSet next_set;
};

[[nodiscard]] Result<Proposal> read_proposal(const Path& path);
std::string format_proposal(Proposal proposal);
// Returns the content of a signature file.
std::string sign_proposal(const Proposal& proposal, const crypto::SigningKey& operator_key);
// Fails if `contract` would refuse it for its generation, its expiry or its signatures.
[[nodiscard]] Result<Bytes> encode_proposal_call(const Proposal& proposal, std::span<const Path> signature_files,
                                                 const ContractState& contract);

}  // namespace tuvalo::bridge
