#include "node/payload_service.hpp"

#include "node/block_timeline.hpp"

namespace tuvalo::node {

void PayloadService::require_payload(const protocol::BlockPtr& block, const protocol::BlockPtr& parent) {
  const Instant now = context_.clock.get_now();
  requirement_ = {block, now};
  if (block->is_epoch_tail) return sync_block(block, {});
  lanes_.edit_lanes().check_payload(now, block, parent);
  verification_.edit_scheduler().on_tips_proposed(now, block->payload.lane_tips);
}

void PayloadService::on_payload_accepted(const lanes::AcceptPayload& accepted) {
  sync_block(accepted.block, accepted.batches);
  context_.ledger.on_block_proposed(accepted.block, accepted.batches);
}

void PayloadService::sync_block(const protocol::BlockPtr& block, std::span<const protocol::BatchPtr> batches) {
  context_.ledger.append_block(block);
  if (!is_required(block)) return;
  const Instant now = context_.clock.get_now();
  log_block_event(block->height, get_name(Stage::payload), now);
  context_.metrics.observe(Stage::payload, now - std::exchange(requirement_->stage_start_time, now));
  verification_.edit_witnesses().require_block(now, block, batches);
  verification_.sync_log([this, block] { finish_stage(block, Stage::log_sync); });
}

void PayloadService::finish_stage(const protocol::BlockPtr& block, Stage stage) {
  if (!is_required(block)) return;
  const Instant now = context_.clock.get_now();
  log_block_event(block->height, get_name(stage), now);
  context_.metrics.observe(stage, now - requirement_->stage_start_time);
  (stage == Stage::log_sync ? requirement_->is_log_synced : requirement_->are_witnesses_durable) = true;
  if (!requirement_->is_log_synced || !requirement_->are_witnesses_durable) return;
  requirement_.reset();
  on_durable_(block);
}

std::optional<protocol::FullBlock> PayloadService::collect_block(const protocol::LaneTips& parent_tips,
                                                                 const protocol::BlockPtr& block, bool may_fetch) {
  const verification::Scheduler& scheduler = verification_.get_scheduler();
  // The ledger asks for every unexecuted block on every event, so a backlog must not cost a walk of all its batches.
  if (scheduler.is_awaiting_verdicts(block->height)) return std::nullopt;
  const auto is_decided = [&](const protocol::Hash& digest) { return scheduler.is_decided(digest); };
  if (!may_fetch && !lanes_.get_lanes().holds_batches(parent_tips, *block, is_decided)) return std::nullopt;
  const Instant now = context_.clock.get_now();
  const auto batches = lanes_.edit_lanes().collect_batches(now, parent_tips, *block);
  if (!batches) return std::nullopt;
  auto verified = verification_.edit_scheduler().require_verdicts(now, block->height, *batches);
  if (!verified) {
    verification_.edit_witnesses().mark_final(now, *batches);
    return std::nullopt;
  }
  protocol::sort_for_execution(*verified, block->height);
  return protocol::FullBlock{block, std::move(*verified)};
}

}  // namespace tuvalo::node
