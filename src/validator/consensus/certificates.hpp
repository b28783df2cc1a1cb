// The certificates that end a round or finalize a block, and the checks on them.
#pragma once

#include "protocol/block.hpp"
#include "protocol/signature_checker.hpp"

namespace tuvalo::consensus {

using protocol::Block;
using protocol::BlockPtr;
using protocol::BlockRef;
using protocol::Committee;
using protocol::CommitteePtr;
using protocol::Epoch;
using protocol::Hash;
using protocol::Height;
using protocol::QuorumCertificate;
using protocol::Round;
using protocol::Signature;
using protocol::SignatureChecker;
using protocol::Stake;
using protocol::Threshold;
using protocol::ValidatorIndex;

struct TimeoutStatement {
  static constexpr std::string_view tag = "tuvalo/timeout";
  Epoch epoch;
  Round round;
  Round qc_round;  // of the signer's highest quorum certificate
  TUVALO_FIELDS(epoch, round, qc_round)
};

// A quorum of timeouts for one round.
struct TimeoutCertificate {
  struct Entry {
    protocol::ValidatorSignature signature;
    Round qc_round;
    TUVALO_FIELDS(signature, qc_round)
  };
  Epoch epoch;
  Round round;
  std::vector<Entry> entries;  // ascending by signer
  TUVALO_FIELDS(epoch, round, entries)

  Round get_highest_qc_round() const;
};

// The certificates that justify being in a round.
struct RoundCertificates {
  QuorumCertificate qc;
  std::optional<TimeoutCertificate> tc;  // present only if it is for a later round than `qc`
  TUVALO_FIELDS(qc, tc)

  Epoch get_epoch() const { return qc.statement.epoch; }
  // The highest round that is known to have ended.
  Round get_ended_round() const { return tc ? std::max(tc->round, qc.statement.round) : qc.statement.round; }
};

struct CommitCertificate {
  protocol::CommitStatement statement;
  protocol::SignatureSet signatures;
  TUVALO_FIELDS(statement, signatures)
};

// Proves one block final to anyone who knows the committee of the block's epoch. The certificate names the last of
// `descendants`, or the block itself if there are none.
struct FinalityProof {
  std::vector<BlockPtr> descendants;  // the block's child first
  std::variant<CommitCertificate, QuorumCertificate> certificate;
  TUVALO_FIELDS(descendants, certificate)
};

struct ProvenBlock {
  BlockPtr block;
  FinalityProof proof;
  TUVALO_FIELDS(block, proof)
};

inline BlockRef get_block_ref(const protocol::Hashed<Block>& block) { return {block.epoch, block.round, block.hash}; }

// The certificate of round 0, which names the block that the epoch builds on.
QuorumCertificate make_epoch_start_qc(Epoch epoch, const Hash& block_hash);

// The epoch of the block's children, epoch tails apart.
Epoch get_next_block_epoch(const Block& block);

[[nodiscard]] Result<> check_timeout_certificate(const Committee& committee, const TimeoutCertificate& certificate,
                                                 SignatureChecker& checker);
[[nodiscard]] Result<> check_finality(const Committee& committee, const ProvenBlock& proven, SignatureChecker& checker);

}  // namespace tuvalo::consensus
