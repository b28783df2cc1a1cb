#include "ledger/executor.hpp"

#include "util/assert.hpp"

namespace tuvalo::ledger {

// One per step, and one waiting. More would only delay reads of the state.
constexpr size_t max_pipeline_block_count = 4;

void Executor::reset(Checkpoint* checkpoint) {
  if (pipeline_ != nullptr) {
    pipeline_->speculative_state.discard();
    context_.runners.execution.post([pipeline = std::exchange(pipeline_, nullptr)] { pipeline->state.reset(); });
  }
  if (checkpoint == nullptr) return;
  pipeline_ = std::make_shared<Pipeline>(context_.runners.speculation);
  pipeline_->cursor = checkpoint->state.get_cursor();
  pipeline_->state = std::move(checkpoint->state);
  pipeline_->settler = std::move(checkpoint->settler);
}

bool Executor::can_submit(const protocol::FullBlock& block) const {
  if (pipeline_->is_opening) return false;
  // A wrong guess holds the settler until it ends.
  const std::optional<Speculation>& speculation = pipeline_->speculation;
  if (speculation && !speculation->is_settled && !speculation->matches(block)) return false;
  return pipeline_->block_count + pipeline_->unapplied_block_count < max_pipeline_block_count;
}

bool Executor::has_required_keys(const protocol::Block& block, const execution::KeyRing& keys) const {
  return std::ranges::all_of(pipeline_->cursor.get_required_key_epochs(block),
                             [&](protocol::Epoch epoch) { return keys.has_key(epoch); });
}

void Executor::submit(ReadyBlock ready, const execution::KeyRing& keys) {
  const execution::EpochCursor cursor = pipeline_->cursor;
  pipeline_->cursor.advance(*ready.block.block);
  if (const std::optional<Speculation> speculation = std::exchange(pipeline_->speculation, std::nullopt)) {
    if (speculation->matches(ready.block)) {
      speculation->block->source = std::move(ready);
      return confirm_speculation(*speculation);
    }
    ++context_.counters.discarded_speculation_count;
    pipeline_->speculative_state.replace(ready.block.block->height);
    pipeline_->settler = decode<execution::Settler>(speculation->previous_settler_encoding).value();
  }

  auto block = std::make_shared<ExecutedBlock>(ExecutedBlock{std::move(ready)});
  pipeline_->is_opening = true;
  ++pipeline_->block_count;
  context_.runners.compute.post([this, pipeline = pipeline_, block, cursor, keys] {
    auto opened = execution::open_block(block->source.block, cursor, keys, context_.runners.compute);
    TUVALO_ASSERT(opened);
    block->opened = std::move(*opened);
    post_apply(pipeline, block);
    context_.runners.core.post([this, pipeline] {
      pipeline->is_opening = false;
      on_ready_();
    });
  });
}

bool Executor::try_speculate(const protocol::FullBlock& block, const execution::KeyRing& keys) {
  SpeculativeState::StatePtr state = pipeline_->speculative_state.acquire(block.block->height);
  if (state == nullptr) return false;
  const auto applied = std::make_shared<AppliedBlock>(AppliedBlock{std::make_shared<ExecutedBlock>(), {}, true});
  pipeline_->speculation = Speculation{applied->block, encode(pipeline_->settler)};
  pipeline_->is_opening = true;
  context_.runners.speculation.post(
      [this, pipeline = pipeline_, state = std::move(state), applied, block, cursor = pipeline_->cursor, keys] {
        {
          const std::lock_guard lock(pipeline->mutex);
          pipeline->applied_blocks.push_back(applied);
        }
        const execution::OpenedBlockPtr opened =
            execution::open_block(block, cursor, keys, context_.runners.compute).value();
        context_.runners.core.post([this, pipeline, opened] {
          pipeline->speculation->opened = opened;
          pipeline->is_opening = false;
          on_ready_();
        });
        applied->block->opened = opened;
        applied->effects = state->apply(opened, context_.runners.compute);
        applied->block->evidence_window_blocks = state->get_parameters().evidence_window_blocks;
        settle(pipeline, *applied);
      });
  return true;
}

// Reads of the state are queued behind the block, so they see it once its result has left.
void Executor::confirm_speculation(const Speculation& speculation) {
  ++context_.counters.confirmed_speculation_count;
  ++pipeline_->unapplied_block_count;
  context_.runners.execution.post([this, pipeline = pipeline_, opened = speculation.opened] {
    pipeline->state->follow_block(opened);
    context_.runners.core.post([this, pipeline] {
      --pipeline->unapplied_block_count;
      on_ready_();
    });
  });
  context_.runners.core.post(on_ready_);
  if (speculation.is_settled) return on_executed_(speculation.block);
  ++pipeline_->block_count;
}

std::function<void(SpeculativeState::StatePtr)> Executor::get_copy_handler(protocol::Height height) const {
  if (!has_state() || !pipeline_->speculative_state.needs_copy(height)) return nullptr;
  return [pipeline = pipeline_](SpeculativeState::StatePtr state) {
    pipeline->speculative_state.set_copy(std::move(state));
  };
}

void Executor::read_state(std::function<void(const execution::State*)> read) {
  context_.runners.execution.post(
      [pipeline = pipeline_, read = std::move(read)] { read(pipeline ? &*pipeline->state : nullptr); });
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
  context_.runners.core.post([this, pipeline, executed = applied.block, is_speculative = applied.is_speculative] {
    if (pipeline == pipeline_) on_settled(executed, is_speculative);
  });
  pipeline->applied_blocks.pop_front();
  if (pipeline->applied_blocks.empty()) return;
  std::shared_ptr<AppliedBlock> next = pipeline->applied_blocks.front();
  lock.unlock();
  post_settle(pipeline, std::move(next));
}

void Executor::on_settled(const std::shared_ptr<ExecutedBlock>& block, bool is_speculative) {
  if (pipeline_->speculation) {
    pipeline_->speculation->is_settled = true;
  } else {
    --pipeline_->block_count;
    if (!is_speculative) pipeline_->speculative_state.follow(block->opened);
    on_executed_(block);
  }
  on_ready_();
}

}  // namespace tuvalo::ledger
