#include "ledger/speculative_state.hpp"

namespace tuvalo::ledger {

using protocol::Height;

SpeculativeState::StatePtr SpeculativeState::acquire(Height height) {
  if (*backlog_block_count_ > 1) return nullptr;
  if (state_ != nullptr) {
    used_height_ = height;
  } else if (!copy_height_) {
    copy_height_ = used_height_ = height;
  }
  return state_;
}

void SpeculativeState::follow(execution::OpenedBlockPtr block) {
  if (state_ == nullptr && !copy_height_) return;
  const Height height = block->block->height;
  if (height >= used_height_ + idle_block_count) return discard();
  if (state_ != nullptr) return apply(std::move(block));
  if (height > *copy_height_) pending_blocks_.push_back(std::move(block));
}

void SpeculativeState::discard() {
  // Freeing a large state takes too long for the core runner.
  runner_.post([state = std::exchange(state_, nullptr)] {});
  copy_height_.reset();
  pending_blocks_.clear();
}

void SpeculativeState::replace(Height height) {
  discard();
  copy_height_ = used_height_ = height;
}

void SpeculativeState::set_copy(StatePtr state) {
  if (!needs_copy(state->get_height())) return runner_.post([state = std::move(state)] {});
  state_ = std::move(state);
  copy_height_.reset();
  for (execution::OpenedBlockPtr& block : std::exchange(pending_blocks_, {})) apply(std::move(block));
}

void SpeculativeState::apply(execution::OpenedBlockPtr block) {
  ++*backlog_block_count_;
  runner_.post([state = state_, block = std::move(block), backlog_block_count = backlog_block_count_] {
    state->follow_block(block);
    --*backlog_block_count;
  });
}

}  // namespace tuvalo::ledger
