// What validators send each other for consensus. The transport authenticates the sender, who is the signer of votes,
// commit votes and timeouts. Any message may be lost.
#pragma once

#include "consensus/certificates.hpp"

namespace tuvalo::consensus {

// Signed by the round's leader over a protocol::ProposalStatement. Other validators forward it on request.
struct Proposal {
  BlockPtr block;
  std::optional<TimeoutCertificate> tc;  // of the previous round, unless the block's parent is from that round
  Signature signature{};
  TUVALO_FIELDS(block, tc, signature)
};

struct Vote {
  protocol::VoteStatement statement;
  Signature signature{};
  TUVALO_FIELDS(statement, signature)
};

struct CommitVote {
  protocol::CommitStatement statement;
  Signature signature{};
  TUVALO_FIELDS(statement, signature)
};

struct SignedTimeout {
  TimeoutStatement statement;
  Signature signature{};
  TUVALO_FIELDS(statement, signature)
};

struct Timeout {
  SignedTimeout timeout;
  RoundCertificates certificates;
  TUVALO_FIELDS(timeout, certificates)
};

// How far a validator has come.
struct Progress {
  Epoch epoch;
  Round round;
  Round qc_round;
  Height finalized_height;
  TUVALO_FIELDS(epoch, round, qc_round, finalized_height)
};

struct RoundTripProbe {
  uint64_t sent_us = 0;  // on the sender's monotonic clock
  // The receiver's latest `sent_us` plus the time for which the sender held it.
  std::optional<uint64_t> echo_us;
  TUVALO_FIELDS(sent_us, echo_us)
};

// Unsigned and non-binding: it affects timing, never safety.
struct Heartbeat {
  std::optional<RoundTripProbe> probe;  // only in heartbeats that the transport does not defer
  Progress progress;
  Height executed_height;
  std::optional<Round> first_leader_round;  // the sender proposes in no earlier round; absent if in none at all
  std::vector<ValidatorIndex> suspects;
  uint32_t node_value = 0;
  TUVALO_FIELDS(probe, progress, executed_height, first_leader_round, suspects, node_value)
};

struct StatusRequest {
  uint64_t nonce = 0;
  Height finalized_height;
  TUVALO_FIELDS(nonce, finalized_height)
};

// The newest statement of each type that one validator holds from another.
struct LatestSignatures {
  std::optional<Vote> vote;
  std::optional<CommitVote> commit_vote;
  std::optional<SignedTimeout> timeout;
  TUVALO_FIELDS(vote, commit_vote, timeout)
};

struct StatusResponse {
  uint64_t nonce = 0;
  std::optional<ProvenBlock> finalized;  // present if it is above the request's height
  RoundCertificates certificates;
  LatestSignatures requester_signatures;
  TUVALO_FIELDS(nonce, finalized, certificates, requester_signatures)
};

// Asks for a block and its ancestors above `known_height`.
struct BlockRequest {
  Hash block_hash{};
  Height known_height;
  TUVALO_FIELDS(block_hash, known_height)
};

struct BlockResponse {
  std::vector<BlockPtr> blocks;  // newest first
  TUVALO_FIELDS(blocks)
};

using Message = std::variant<Proposal, Vote, CommitVote, Timeout, Heartbeat, StatusRequest, StatusResponse,
                             BlockRequest, BlockResponse>;

}  // namespace tuvalo::consensus
