// What validators send each other for consensus. The transport authenticates the sender, who is the signer of votes,
// commit votes and timeouts. Any message may be lost.
#pragma once

#include "consensus/certificates.hpp"
#include "health/peer_health.hpp"
#include "protocol/trading.hpp"

namespace tuvalo::consensus {

// Signed by the round's leader over a protocol::ProposalStatement. Other validators forward it on request.
struct Proposal {
  BlockPtr block;
  std::optional<TimeoutCertificate> tc;  // of the previous round, unless the block's parent is from that round
  Signature signature{};
  uint16_t build_time_us = 0;  // how long the payload took; it only paces the next block, so it is not signed
  TUVALO_FIELDS(block, tc, signature, build_time_us)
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

struct ClockReading {
  uint64_t wall_time_ms = 0;
  std::optional<uint64_t> chain_time_ms;  // absent until the sender has compared its clock with a quorum's
  TUVALO_FIELDS(wall_time_ms, chain_time_ms)
};

struct Probe {
  health::RoundTripProbe round_trip;
  ClockReading clock;
  // The sender has seen no quorum certificate above this height. Absent while it may not sign, because it may have
  // forgotten one.
  std::optional<Height> max_certified_height;
  // An upper bound on the age of the sender's newest block, if the sender has measured one.
  std::optional<uint64_t> block_age_ms{};
  TUVALO_FIELDS(round_trip, clock, max_certified_height, block_age_ms)
};

// Unsigned and non-binding: it affects timing, never safety.
struct Heartbeat {
  std::optional<Probe> probe;  // only in heartbeats that the transport does not defer
  Progress progress;
  health::HealthReport report;
  std::optional<Round> first_leader_round;  // the sender proposes in no earlier round; absent if in none at all
  std::vector<ValidatorIndex> suspects;     // the leaders whose rounds the sender would skip
  TUVALO_FIELDS(probe, progress, report, first_leader_round, suspects)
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
  bool has_record = false;  // RestartRule::has_record() of the sender
  TUVALO_FIELDS(nonce, finalized, certificates, requester_signatures, has_record)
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
