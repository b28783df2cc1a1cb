// The linker's --wrap option sends the calls of three production functions through this file.
#include "sim/processor_time.hpp"

#include "execution/state.hpp"

namespace tuvalo::sim {
namespace {

ProcessorTime* instance = nullptr;

void charge_running_thread(Duration ProcessorTime::* order_duration, size_t order_count) {
  if (instance != nullptr)
    instance->scheduler.occupy_running_queue(instance->*order_duration * static_cast<int64_t>(order_count));
}

void charge_execution(const execution::OpenedBlock& block) {
  charge_running_thread(&ProcessorTime::execution_duration, block.order_count);
  if (instance == nullptr) return;
  for (const auto& [signer, duration] : instance->extra_execution_durations) {
    for (const std::vector<execution::OpenedOrder>& orders : block.orders)
      instance->scheduler.occupy_running_queue(duration *
                                               std::ranges::count(orders, signer, &execution::OpenedOrder::signer));
  }
}

}  // namespace

ProcessorTime::ProcessorTime(Scheduler& simulation_scheduler) : scheduler(simulation_scheduler) { instance = this; }
ProcessorTime::~ProcessorTime() { instance = nullptr; }

using VerifyItems = std::vector<bool>(std::span<const crypto::VerificationItem>, uint32_t);
using ApplyBlock = execution::Effects(execution::State*, const execution::OpenedBlockPtr&, WorkerPool& pool);
using FollowBlock = void(execution::State*, const execution::OpenedBlockPtr&);
VerifyItems verify_items_untimed asm("__real_" TUVALO_VERIFY_ITEMS_SYMBOL);
VerifyItems verify_items_timed asm("__wrap_" TUVALO_VERIFY_ITEMS_SYMBOL);
ApplyBlock apply_block_untimed asm("__real_" TUVALO_APPLY_BLOCK_SYMBOL);
ApplyBlock apply_block_timed asm("__wrap_" TUVALO_APPLY_BLOCK_SYMBOL);
FollowBlock follow_block_untimed asm("__real_" TUVALO_FOLLOW_BLOCK_SYMBOL);
FollowBlock follow_block_timed asm("__wrap_" TUVALO_FOLLOW_BLOCK_SYMBOL);

std::vector<bool> verify_items_timed(std::span<const crypto::VerificationItem> items, uint32_t proof_iteration_count) {
  charge_running_thread(&ProcessorTime::check_duration, items.size());
  return verify_items_untimed(items, proof_iteration_count);
}

execution::Effects apply_block_timed(execution::State* state, const execution::OpenedBlockPtr& block,
                                     WorkerPool& pool) {
  charge_execution(*block);
  return apply_block_untimed(state, block, pool);
}

void follow_block_timed(execution::State* state, const execution::OpenedBlockPtr& block) {
  charge_execution(*block);
  follow_block_untimed(state, block);
}

}  // namespace tuvalo::sim
