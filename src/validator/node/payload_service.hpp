// Joins a block's batches with what verification knows of them: tells consensus when it may vote for a proposed block,
// and gives the ledger a final block's batches with their verdicts.
#pragma once

#include "node/lane_service.hpp"

namespace tuvalo::node {

class PayloadService {
 public:
  using DurabilityHandler = std::function<void(const protocol::BlockPtr& block)>;

  PayloadService(ValidatorContext& context, LaneService& lanes, VerificationService& verification,
                 DurabilityHandler on_durable)
      : context_(context), lanes_(lanes), verification_(verification), on_durable_(std::move(on_durable)) {}

  // Calls the handler once the block, its batches and their witnesses would survive a power loss on every host, unless
  // another block is required first.
  void require_payload(const protocol::BlockPtr& block, const protocol::BlockPtr& parent);
  void on_payload_accepted(const lanes::AcceptPayload& accepted);
  void on_vote_permitted(const protocol::BlockPtr& block) { finish_stage(block, Stage::witnesses); }

  std::optional<protocol::FullBlock> collect_block(const protocol::LaneTips& parent_tips,
                                                   const protocol::BlockPtr& block, bool may_fetch);

 private:
  struct Requirement {
    protocol::BlockPtr block;
    Instant stage_start_time;
    bool is_log_synced = false;
    bool are_witnesses_durable = false;
  };

  void sync_block(const protocol::BlockPtr& block, std::span<const protocol::BatchPtr> batches);
  bool is_required(const protocol::BlockPtr& block) const {
    return requirement_ && requirement_->block->hash == block->hash;
  }
  void finish_stage(const protocol::BlockPtr& block, Stage stage);

  ValidatorContext& context_;
  LaneService& lanes_;
  VerificationService& verification_;
  DurabilityHandler on_durable_;
  std::optional<Requirement> requirement_;
};

}  // namespace tuvalo::node
