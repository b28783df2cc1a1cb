// The public result of executing one block, and the validators' signatures on it.
#pragma once

#include "protocol/committee.hpp"

namespace tuvalo::protocol {

// The commitments to the state after a block, from protocol version 4.
struct StateRoots {
  Hash heartbeat_root{};  // Merkle root over the block's salted heartbeats
  Hash markets_hash{};
  uint64_t withdrawal_count = 0;
  Hash withdrawal_root{};  // accumulator over the published withdrawals
  TUVALO_FIELDS(heartbeat_root, markets_hash, withdrawal_count, withdrawal_root)
  bool operator==(const StateRoots&) const = default;
};

// Its hash is the result root.
struct ResultHeader {
  static constexpr std::string_view tag = "tuvalo/result";
  Epoch epoch;
  Height height;
  Hash block_hash{};
  uint64_t time_ms = 0;
  Hash previous_root{};
  Hash history_root{};  // accumulator over the result roots of all earlier heights
  uint32_t order_count = 0;
  Hash verdict_hash{};
  Hash update_root{};  // Merkle root over the salted account updates
  uint32_t output_count = 0;
  Hash output_root{};  // Merkle root over the stealth outputs, sorted by tag
  Hash public_hash{};  // oracle prices, funding rates, staking and parameter changes
  // The hash of the next EpochInfo, in every result from its announcement to the end of this epoch.
  std::optional<Hash> next_epoch_hash;
  std::optional<StateRoots> state_roots;  // absent in protocol versions 1 to 3

  // The two optional fields share one byte of flags, so a header without `state_roots` has the bytes of version 3.
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
};

struct ResultStatement {
  static constexpr std::string_view tag = "tuvalo/result-vote";
  Epoch epoch;
  Height height;
  Hash block_hash{};
  Hash result_root{};
  TUVALO_FIELDS(epoch, height, block_hash, result_root)
  bool operator==(const ResultStatement&) const = default;
};

// A result with signatures of its epoch's validators. Threshold::one_honest convinces a client or an observer; blocks
// and epoch changes need Threshold::quorum.
struct ResultCertificate {
  Hashed<ResultHeader> header;
  SignatureSet signatures;
  TUVALO_FIELDS(header, signatures)

  ResultStatement get_statement() const { return {header.epoch, header.height, header.block_hash, header.hash}; }
};

// One step of the chain of validator sets, which anyone can follow from the genesis.
struct EpochProof {
  ResultCertificate certificate;  // a quorum of the previous epoch, with the hash of `info` as next_epoch_hash
  EpochInfo info;
  TUVALO_FIELDS(certificate, info)
};

class SignatureChecker;

// Returns the committee that follows `committee`.
[[nodiscard]] Result<CommitteePtr> verify_epoch_proof(const Committee& committee, const EpochProof& proof,
                                                      SignatureChecker& checker);

}  // namespace tuvalo::protocol
