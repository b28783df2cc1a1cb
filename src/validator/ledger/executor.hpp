// The three steps of execution as a pipeline: while one block is applied, the next is opened and the previous one is
// settled. Results leave in height order. A block passes from step to step without the core runner.
//
// While the pipeline is idle, a proposed block can be executed speculatively on another copy of the state. That result
// is only a cache: it leaves if the very same block is submitted with the very same verdicts, and otherwise never.
// Once it is submitted it counts as the first block of the pipeline, so a slow one delays no later block's other steps.
#pragma once

#include <deque>
#include <mutex>

#include "ledger/block_queue.hpp"
#include "ledger/context.hpp"
#include "ledger/speculative_state.hpp"

namespace tuvalo::ledger {

struct ExecutedBlock {
  ReadyBlock source;
  execution::OpenedBlockPtr opened;
  execution::BlockResultPtr result;
  execution::StateProofsPtr state_proofs;
  uint64_t evidence_window_blocks = 0;
  Bytes settler_encoding;  // at a snapshot height
};
using ExecutedBlockPtr = std::shared_ptr<const ExecutedBlock>;

// Everything that execution continues from.
struct Checkpoint {
  protocol::BlockPtr block;
  execution::Settler settler;
  execution::State state;
  TUVALO_FIELDS(block, settler, state)
};

class Executor {
 public:
  // `on_ready` is called when can_submit() may have become true.
  Executor(Context& context, std::function<void(ExecutedBlockPtr)> on_executed, Task on_ready)
      : context_(context), on_executed_(std::move(on_executed)), on_ready_(std::move(on_ready)) {}

  // Discards the state and the blocks in progress. It moves the state out of `checkpoint`, unless that is null.
  void reset(Checkpoint* checkpoint);

  bool has_state() const { return pipeline_ != nullptr; }
  // These five require has_state(), and `block` must be the next one.
  bool is_idle() const { return pipeline_->block_count == 0 && !pipeline_->is_opening && !pipeline_->speculation; }
  bool can_submit(const protocol::FullBlock& block) const;
  bool has_required_keys(const protocol::Block& block, const execution::KeyRing& keys) const;
  void submit(ReadyBlock block, const execution::KeyRing& keys);
  // Requires is_idle(). Returns whether it started.
  bool try_speculate(const protocol::FullBlock& block, const execution::KeyRing& keys);

  // Returns what takes the snapshotter's state of `height`, on the core runner, or null if no copy of it is needed.
  std::function<void(SpeculativeState::StatePtr)> get_copy_handler(protocol::Height height) const;

  void read_state(std::function<void(const execution::State*)> read);

 private:
  struct AppliedBlock {
    std::shared_ptr<ExecutedBlock> block;
    execution::Effects effects;
    bool is_speculative = false;
  };
  struct Speculation {
    std::shared_ptr<ExecutedBlock> block;  // belongs to the speculation runner until `is_settled`, apart from `source`
    Bytes previous_settler_encoding;
    execution::OpenedBlockPtr opened;  // null while it is being opened
    bool is_settled = false;

    bool matches(const protocol::FullBlock& final_block) const {
      return opened->block->hash == final_block.block->hash &&
             opened->verdict_hash == final_block.compute_verdict_hash();
    }
  };
  struct Pipeline {
    explicit Pipeline(TaskRunner& speculation_runner) : speculative_state(speculation_runner) {}

    SpeculativeState speculative_state;
    std::optional<execution::State> state;  // belongs to the execution runner
    execution::Settler settler;             // belongs to the one settling task
    execution::EpochCursor cursor;          // at the last block submitted
    size_t block_count = 0;
    size_t unapplied_block_count = 0;  // whose speculation is confirmed, but which `state` has yet to apply
    std::optional<Speculation> speculation;
    bool is_opening = false;

    std::mutex mutex;
    // Guarded by `mutex`. While it is not empty, one task is settling its first block.
    std::deque<std::shared_ptr<AppliedBlock>> applied_blocks;
  };
  using PipelinePtr = std::shared_ptr<Pipeline>;

  void confirm_speculation(const Speculation& speculation);
  void post_apply(const PipelinePtr& pipeline, const std::shared_ptr<ExecutedBlock>& block);
  void post_settle(const PipelinePtr& pipeline, std::shared_ptr<AppliedBlock> applied);
  // `applied` is the first of the pipeline's applied blocks.
  void settle(const PipelinePtr& pipeline, const AppliedBlock& applied);
  void on_settled(const std::shared_ptr<ExecutedBlock>& block, bool is_speculative);

  Context& context_;
  std::function<void(ExecutedBlockPtr)> on_executed_;
  Task on_ready_;
  PipelinePtr pipeline_;
};

}  // namespace tuvalo::ledger
