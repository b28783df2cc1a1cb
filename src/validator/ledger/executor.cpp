#include "ledger/executor.hpp"

#include "util/assert.hpp"

namespace tuvalo::ledger {

// One per step, and one waiting.
constexpr size_t max_pipeline_block_count = 4;

void Executor::reset(Checkpoint* checkpoint) {
  if (pipeline_ != nullptr) {
    context_.runners.execution.post([pipeline = std::exchange(pipeline_, nullptr)] { pipeline->state.reset(); });
  }
  if (checkpoint == nullptr) return;
  pipeline_ = std::make_shared<Pipeline>();
  pipeline_->cursor = checkpoint->state.get_cursor();
  pipeline_->state = std::move(checkpoint->state);
  pipeline_->settler = std::move(checkpoint->settler);
}

bool Executor::can_speculate() const {
  return pipeline_->block_count == 0 && !pipeline_->is_opening && !pipeline_->speculation &&
         context_.clock.get_now() >= speculation_resumes_at_;
}

bool Executor::can_submit(const protocol::FullBlock& block) const {
  if (pipeline_->is_opening) return false;
  // A misprediction holds the settler until it ends.
  const std::optional<Speculation>& speculation = pipeline_->speculation;
  if (speculation && !speculation->is_settled && !speculation->matches(block)) return false;
  return pipeline_->block_count < max_pipeline_block_count;
}

bool Executor::has_required_keys(const protocol::Block& block, const execution::KeyRing& keys) const {
  return std::ranges::all_of(pipeline_->cursor.get_required_key_epochs(block),
                             [&](protocol::Epoch epoch) { return keys.has_key(epoch); });
}

void Executor::submit(ReadyBlock ready, const execution::KeyRing& keys) {
  const protocol::BlockPtr header = ready.block.block;
  const std::optional<Speculation> speculation = std::exchange(pipeline_->speculation, std::nullopt);
  ++pipeline_->block_count;
  if (speculation && speculation->matches(ready.block)) {
    ++context_.counters.confirmed_speculation_count;
    speculation->block->source = std::move(ready);
    pipeline_->cursor.advance(*header);
    context_.runners.core.post(handlers_.on_ready);
    if (!speculation->is_settled) return;
    --pipeline_->block_count;
    return handlers_.on_executed(speculation->block);
  }
  const auto block = std::make_shared<ExecutedBlock>(ExecutedBlock{std::move(ready)});
  Task opening = prepare_opening(block, block->source.block, keys);
  pipeline_->cursor.advance(*header);
  speculation ? roll_back(*speculation, std::move(opening)) : context_.runners.compute.post(std::move(opening));
}

void Executor::speculate(const protocol::FullBlock& block, const execution::KeyRing& keys) {
  pipeline_->speculation = Speculation{std::make_shared<ExecutedBlock>(), block.block->hash,
                                       block.compute_verdict_hash(), encode(pipeline_->settler)};
  context_.runners.compute.post(prepare_opening(pipeline_->speculation->block, block, keys));
}

Task Executor::prepare_opening(const std::shared_ptr<ExecutedBlock>& block, protocol::FullBlock source,
                               const execution::KeyRing& keys) {
  pipeline_->is_opening = true;
  return [this, pipeline = pipeline_, block, source = std::move(source), cursor = pipeline_->cursor, keys] {
    auto opened = execution::open_block(source, cursor, keys, context_.runners.compute);
    TUVALO_ASSERT(opened);
    block->opened = std::move(*opened);
    post_apply(pipeline, block);
    context_.runners.core.post([this, pipeline] {
      pipeline->is_opening = false;
      handlers_.on_ready();
    });
  };
}

void Executor::roll_back(const Speculation& speculation, Task opening) {
  ++context_.counters.discarded_speculation_count;
  // This also drops the stealth channels, which the block may have cached under a wrong account index.
  pipeline_->settler = decode_trusted<execution::Settler>(speculation.previous_settler_encoding).value();
  const Instant started_at = context_.clock.get_now();
  handlers_.copy_executed_state([this, pipeline = pipeline_, started_at,
                                 opening = std::move(opening)](const std::shared_ptr<execution::State>& copy) {
    const Instant now = context_.clock.get_now();
    context_.runners.core.post([this, resumes_at = now + (now - started_at) * rollback_pause_factor] {
      speculation_resumes_at_ = resumes_at;
    });
    context_.runners.execution.post([this, pipeline, copy] {
      if (pipeline->state) std::swap(*pipeline->state, *copy);
      // Freeing the discarded state would delay the block.
      context_.runners.snapshot.post([copy] { *copy = {}; });
    });
    context_.runners.compute.post(opening);
  });
}

void Executor::post_apply(const PipelinePtr& pipeline, const std::shared_ptr<ExecutedBlock>& block) {
  context_.runners.execution.post([this, pipeline, block] {
    if (!pipeline->state) return;
    auto applied = std::make_shared<AppliedBlock>(
        AppliedBlock{block, pipeline->state->apply(block->opened, context_.runners.compute)});
    block->evidence_window_blocks = pipeline->state->get_parameters().evidence_window_blocks;
    std::unique_lock lock(pipeline->mutex);
    pipeline->applied_blocks.push_back(applied);
    if (pipeline->applied_blocks.size() > 1) return;
    lock.unlock();
    post_settle(pipeline, std::move(applied));
  });
}

void Executor::post_settle(const PipelinePtr& pipeline, std::shared_ptr<AppliedBlock> applied) {
  context_.runners.compute.post([this, pipeline, applied = std::move(applied)] { settle(pipeline, *applied); });
}

void Executor::settle(const PipelinePtr& pipeline, const AppliedBlock& applied) {
  ExecutedBlock& block = *applied.block;
  block.result = pipeline->settler.settle(applied.effects, context_.runners.compute, &block.state_proofs);
  if (block.result->is_snapshot_height) block.settler_encoding = encode(pipeline->settler);

  // Posting under the lock keeps the results in order, and the next speculation behind this removal.
  std::unique_lock lock(pipeline->mutex);
  context_.runners.core.post([this, pipeline, executed = applied.block] {
    if (pipeline == pipeline_) on_settled(executed);
  });
  pipeline->applied_blocks.pop_front();
  if (pipeline->applied_blocks.empty()) return;
  std::shared_ptr<AppliedBlock> next = pipeline->applied_blocks.front();
  lock.unlock();
  post_settle(pipeline, std::move(next));
}

void Executor::on_settled(const std::shared_ptr<ExecutedBlock>& block) {
  if (pipeline_->speculation) {
    pipeline_->speculation->is_settled = true;
  } else {
    --pipeline_->block_count;
    handlers_.on_executed(block);
  }
  handlers_.on_ready();
}

}  // namespace tuvalo::ledger
