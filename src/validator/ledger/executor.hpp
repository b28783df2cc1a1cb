// The three steps of execution as a pipeline: while one block is applied, the next is opened and the previous one is
// settled. Results leave in height order. A block passes from step to step without the core runner.
//
// While the pipeline is idle, a proposed block can enter it speculatively. Its result leaves if the same block is
// submitted with the same verdicts, and otherwise never: the state is then rolled back, by replacing it with a copy of
// the replica. Nothing reads this state, so no read can show a block that is not final.
#pragma once

#include <deque>
#include <mutex>

#include "execution/state.hpp"
#include "ledger/block_queue.hpp"
#include "ledger/context.hpp"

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
  using StateHandler = std::function<void(std::shared_ptr<execution::State>)>;

  struct Handlers {
    std::function<void(ExecutedBlockPtr)> on_executed;
    Task on_ready;  // can_submit() may have become true
    // Passes a copy of the state after the last block given to `on_executed` to its argument, on any runner.
    std::function<void(StateHandler)> copy_executed_state;
  };

  // After a rollback, speculation pauses for this multiple of the rollback's duration. That bounds the share of time
  // which faulty leaders and traders can make execution spend on rollbacks, whatever the size of the state.
  static constexpr int rollback_pause_factor = 50;

  Executor(Context& context, Handlers handlers) : context_(context), handlers_(std::move(handlers)) {}

  // Discards the state and the blocks in progress. It moves the state out of `checkpoint`, unless that is null.
  void reset(Checkpoint* checkpoint);

  bool has_state() const { return pipeline_ != nullptr; }
  // These five require has_state(), and `block` must be the next one.
  bool can_speculate() const;
  bool can_submit(const protocol::FullBlock& block) const;
  bool has_required_keys(const protocol::Block& block, const execution::KeyRing& keys) const;
  void submit(ReadyBlock block, const execution::KeyRing& keys);
  // Requires can_speculate().
  void speculate(const protocol::FullBlock& block, const execution::KeyRing& keys);

 private:
  struct AppliedBlock {
    std::shared_ptr<ExecutedBlock> block;
    execution::Effects effects;
  };
  struct Speculation {
    std::shared_ptr<ExecutedBlock> block;  // belongs to the pipeline's steps until `is_settled`, apart from `source`
    protocol::Hash block_hash{};
    protocol::Hash verdict_hash{};
    Bytes previous_settler_encoding;
    bool is_settled = false;

    bool matches(const protocol::FullBlock& final_block) const {
      return block_hash == final_block.block->hash && verdict_hash == final_block.compute_verdict_hash();
    }
  };
  struct Pipeline {
    std::optional<execution::State> state;  // belongs to the execution runner
    execution::Settler settler;             // belongs to the one settling task
    execution::EpochCursor cursor;          // at the last block submitted
    size_t block_count = 0;                 // without the block of `speculation`
    std::optional<Speculation> speculation;
    bool is_opening = false;  // also during the rollback that precedes a block

    std::mutex mutex;
    // Guarded by `mutex`. While it is not empty, one task is settling its first block.
    std::deque<std::shared_ptr<AppliedBlock>> applied_blocks;
  };
  using PipelinePtr = std::shared_ptr<Pipeline>;

  // Returns the task that opens `source` for `block`, and passes it to the next step. No other block can enter the
  // pipeline until that task has run.
  Task prepare_opening(const std::shared_ptr<ExecutedBlock>& block, protocol::FullBlock source,
                       const execution::KeyRing& keys);
  // Restores the state and the settler from before `speculation`, and then posts `opening` to the compute pool.
  void roll_back(const Speculation& speculation, Task opening);
  void post_apply(const PipelinePtr& pipeline, const std::shared_ptr<ExecutedBlock>& block);
  void post_settle(const PipelinePtr& pipeline, std::shared_ptr<AppliedBlock> applied);
  // `applied` is the first of the pipeline's applied blocks.
  void settle(const PipelinePtr& pipeline, const AppliedBlock& applied);
  void on_settled(const std::shared_ptr<ExecutedBlock>& block);

  Context& context_;
  Handlers handlers_;
  PipelinePtr pipeline_;
  Instant speculation_resumes_at_;
};

}  // namespace tuvalo::ledger
