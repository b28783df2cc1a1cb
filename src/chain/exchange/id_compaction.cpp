#include "exchange/id_compaction.hpp"

#include "exchange/collateral.hpp"

namespace tuvalo::exchange {
namespace {

IdRunLimits compute_id_limits(const State& state, Account& account) {
  const int64_t collateral = get_collateral(state, account);
  const size_t recent_count = account.used_ids.get_recent_count(state.height / recent_period_blocks);
  const size_t gap_count =
      std::min(std::max<size_t>(recent_count, base_id_runs + collateral / collateral_per_id_run), remembered_id_runs);
  const size_t backed_count = std::min(base_scattered_ids + collateral / collateral_per_entry, max_scattered_ids);
  return {gap_count, std::max(backed_count, gap_count),
          std::clamp<size_t>(recent_count, backed_count, max_scattered_ids)};
}

// Returns the next `Account::id_run_threshold`.
uint32_t compact_ids(State& state, Account& account) {
  const IdCompaction result = account.used_ids.compact_runs(compute_id_limits(state, account));
  state.budget.id_work -= result.work;
  return std::min<size_t>(result.next_run_count, max_id_runs - 1);
}

}  // namespace

void queue_id_compaction(State& state, AccountIndex index) {
  if (std::exchange(state.accounts[index].id_run_threshold, max_id_runs) != max_id_runs)
    state.id_compaction_queue.push_back(index);
}

[[gnu::noinline]] void handle_id_growth(State& state, AccountIndex index) {
  queue_id_compaction(state, index);
  Account& account = state.accounts[index];
  if (account.used_ids.get_run_count() >= max_id_runs) compact_ids(state, account);
}

void compact_queued_ids(State& state) {
  auto& queue = state.id_compaction_queue;
  for (; !queue.empty() && state.budget.id_work > 0; queue.pop_front()) {
    Account& account = state.accounts[queue.front()];
    account.id_run_threshold = compact_ids(state, account);
  }
}

}  // namespace tuvalo::exchange
