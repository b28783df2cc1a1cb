#include "sync/executor.hpp"

#include "util/assert.hpp"

namespace tuvalo::sync {

// One per step, and one waiting. More would only delay reads of the state.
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

bool Executor::can_submit() const {
  return has_state() && !pipeline_->is_opening && pipeline_->block_count < max_pipeline_block_count;
}

bool Executor::has_required_keys(const protocol::Block& block, const execution::KeyRing& keys) const {
  return std::ranges::all_of(pipeline_->cursor.get_required_key_epochs(block),
                             [&](protocol::Epoch epoch) { return keys.has_key(epoch); });
}

void Executor::submit(ReadyBlock ready, const execution::KeyRing& keys) {
  auto block = std::make_shared<ExecutedBlock>(ExecutedBlock{std::move(ready)});
  const execution::EpochCursor cursor = pipeline_->cursor;
  pipeline_->cursor.advance(*block->source.block.block);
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

void Executor::read_state(std::function<void(const execution::State*)> read) {
  context_.runners.execution.post(
      [pipeline = pipeline_, read = std::move(read)] { read(pipeline ? &*pipeline->state : nullptr); });
}

void Executor::post_apply(const PipelinePtr& pipeline, const std::shared_ptr<ExecutedBlock>& block) {
  context_.runners.execution.post([this, pipeline, block] {
    if (!pipeline->state) return;
    auto applied = std::make_shared<AppliedBlock>(AppliedBlock{block, pipeline->state->apply(block->opened)});
    std::unique_lock lock(pipeline->mutex);
    pipeline->applied_blocks.push_back(applied);
    if (pipeline->applied_blocks.size() > 1) return;
    lock.unlock();
    post_settle(pipeline, std::move(applied));
  });
}

void Executor::post_settle(const PipelinePtr& pipeline, std::shared_ptr<AppliedBlock> applied) {
  context_.runners.compute.post([this, pipeline, applied = std::move(applied)] {
    ExecutedBlock& block = *applied->block;
    block.result = pipeline->settler.settle(applied->effects, context_.runners.compute);
    if (block.result->is_snapshot_height) block.settler_encoding = encode(pipeline->settler);
    context_.runners.core.post([this, pipeline, executed = applied->block] {
      if (pipeline != pipeline_) return;
      --pipeline->block_count;
      on_executed_(executed);
      on_ready_();
    });
    std::unique_lock lock(pipeline->mutex);
    pipeline->applied_blocks.pop_front();
    if (pipeline->applied_blocks.empty()) return;
    std::shared_ptr<AppliedBlock> next = pipeline->applied_blocks.front();
    lock.unlock();
    post_settle(pipeline, std::move(next));
  });
}

}  // namespace tuvalo::sync
