// Blocks. A block names batches by their lanes' tips and carries no order bodies.
#pragma once

#include "protocol/arrival_ranks.hpp"
#include "protocol/batch.hpp"
#include "protocol/result.hpp"

namespace tuvalo::protocol {

struct BlockRef {
  Epoch epoch;
  Round round;
  Hash block_hash{};
  TUVALO_FIELDS(epoch, round, block_hash)
  bool operator==(const BlockRef&) const = default;
};

// The three statements that validators sign about a block.
struct ProposalStatement : BlockRef {
  static constexpr std::string_view tag = "tuvalo/proposal";
};
struct VoteStatement : BlockRef {
  static constexpr std::string_view tag = "tuvalo/vote";
};
struct CommitStatement : BlockRef {
  static constexpr std::string_view tag = "tuvalo/commit-vote";
};

// A quorum of votes. Round 0 has no signatures and names the previous epoch's boundary block (in epoch 0, the genesis
// block).
struct QuorumCertificate {
  VoteStatement statement;
  SignatureSet signatures;
  TUVALO_FIELDS(statement, signatures)
};

// What the leader chooses to put in a block.
struct Payload {
  LaneTips lane_tips;  // of every lane that ever had a batch; the block carries the batches after its parent's tips
  std::optional<ResultCertificate> result_certificate;  // a quorum of this epoch, on an earlier height
  // Present if and only if `result_certificate` announces it. Such a block is its epoch's boundary block.
  std::optional<EpochInfo> next_epoch;
  ArrivalRanks arrival_ranks;  // from protocol version 2
};

struct Block {
  static constexpr std::string_view tag = "tuvalo/block";
  Epoch epoch;
  Round round;
  Height height;
  // Set on old-epoch descendants of a boundary block. They have an empty payload, repeat the boundary block's height
  // and are never executed.
  bool is_epoch_tail = false;
  ValidatorIndex proposer = 0;
  uint64_t time_ms = 0;
  QuorumCertificate parent;
  Payload payload;
  ProtocolVersion version = latest_protocol_version;  // that of its epoch

  // One byte holds `is_epoch_tail` in its lowest bit and `version` - 1 in the others.
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);

  const Hash& get_parent_hash() const { return parent.statement.block_hash; }
  // Present for a boundary block.
  std::optional<EpochProof> get_epoch_proof() const;
};
using BlockPtr = std::shared_ptr<const Hashed<Block>>;

// The block at height 0, which is final by definition.
BlockPtr make_genesis_block(const ChainId& chain_id);

// A finalized block with everything that execution needs.
struct FullBlock {
  BlockPtr block;
  std::vector<VerifiedBatch> batches;  // in execution order
  TUVALO_FIELDS(block, batches)

  Hash compute_verdict_hash() const;
};

// Sorts a block's batches into the order that arrival ranks refine. Each lane's batches are spread evenly over the
// block, and the lane that wins ties rotates with the height.
void sort_for_execution(std::vector<VerifiedBatch>& batches, Height height);

// Checks that the batches are exactly those between `parent_tips` and the block's tips, in execution order.
[[nodiscard]] Result<> check_batches(const FullBlock& block, const LaneTips& parent_tips);

}  // namespace tuvalo::protocol
