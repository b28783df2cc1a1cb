// The copy of the state that executes a proposed block ahead of its finality and verdicts. Nothing is ever undone in
// it: after a wrong guess it is discarded, and copied again from the replica, so the live state never
// pauses. It exists only while it is used.
#pragma once

#include <atomic>

#include "execution/state.hpp"

namespace tuvalo::ledger {

class SpeculativeState {
 public:
  using StatePtr = std::shared_ptr<execution::State>;

  // It is discarded after this many blocks without use.
  static constexpr uint64_t idle_block_count = 100;

  // `runner` is the only one that touches the state.
  explicit SpeculativeState(TaskRunner& runner) : runner_(runner) {}

  // For executing the block of `height`, which follows the last one that was executed, in the next task on the runner.
  // Returns null while the state lags, or while there is no copy, and then asks for one.
  StatePtr acquire(protocol::Height height);
  // `block` is final, and was executed without this state.
  void follow(execution::OpenedBlockPtr block);
  void discard();
  // Discards the state, and asks for a copy of the one after the block of `height`, which is not executed yet.
  void replace(protocol::Height height);

  bool needs_copy(protocol::Height height) const { return copy_height_ == height; }
  void set_copy(StatePtr state);

 private:
  void apply(execution::OpenedBlockPtr block);

  TaskRunner& runner_;
  StatePtr state_;
  // While a copy of this height is awaited, the later blocks are kept for it.
  std::optional<protocol::Height> copy_height_;
  std::vector<execution::OpenedBlockPtr> pending_blocks_;
  std::shared_ptr<std::atomic<size_t>> backlog_block_count_ = std::make_shared<std::atomic<size_t>>();
  protocol::Height used_height_;
};

}  // namespace tuvalo::ledger
