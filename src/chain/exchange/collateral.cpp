#include "exchange/collateral.hpp"

#include "exchange/attached_orders.hpp"
#include "exchange/bulk_cancel.hpp"
#include "exchange/dead_man_switch.hpp"
#include "exchange/id_compaction.hpp"
#include "exchange/maker_protection.hpp"
#include "exchange/settings.hpp"

namespace tuvalo::exchange {
namespace {

int64_t compute_account_steps_left(const State& state, Account& account, StepKind kind) {
  const bool has_check_steps = kind != StepKind::fill_or_kill_check || state.budget.account_check_steps > 0;
  const int64_t collateral = get_collateral(state, account);
  const int64_t step_count =
      state.budget.account_steps > 0 && has_check_steps
          ? std::min(base_account_steps + collateral / collateral_per_account_step, max_account_steps)
          : std::min(base_reserved_steps + collateral / collateral_per_reserved_step, max_reserved_steps);
  return std::max<int64_t>(step_count - state.get_block_work(account).account_steps, 0);
}

// A failed check that finds no step left is the cheapest of all, so without this a flood's cost per order would fall as
// its rate rises. `overdraft_count` covers all accounts, so splitting the flood among them does not avoid it.
int64_t compute_overdraft_work(int64_t overdraft_count) {
  constexpr int64_t overdrafts_per_work_unit = 4;
  return std::clamp<int64_t>(overdraft_count / overdrafts_per_work_unit, 0, max_account_steps);
}

bool is_trigger_table_crowded(const State& state) { return state.triggers.size() >= shared_triggers; }

// Cancels the resting orders if there are more than `limit`, and likewise the trigger orders. Protective orders count
// only while other accounts need their entries.
void cancel_orders_above(State& state, AccountIndex index, int64_t limit) {
  const Account& account = state.accounts[index];
  const auto cancel = [&](const CancelFilter& filter) {
    cancel_orders(state, index, filter, CancelReason::insufficient_collateral);
  };
  if (account.resting_order_count > limit) cancel({.scope = protocol::CancelScope::resting, .spares_protective = true});
  if (account.trigger_count - account.protective_count > limit) {
    // An entry must not outlive its attachments.
    cancel(
        {.scope = has_unfilled_attachments(state, index) ? protocol::CancelScope::all : protocol::CancelScope::triggers,
         .spares_protective = true});
  }
  if (account.trigger_count > limit && is_trigger_table_crowded(state)) cancel({});
}

}  // namespace

// The shares sum to half of `shared_size`, so no set of accounts can take another account's.
int64_t compute_reserved_entries(const State& state, Account& account, size_t table_size, uint32_t shared_size) {
  if (table_size >= size_t{2} * shared_size) return 0;
  const int64_t collateral = get_collateral(state, account);
  const Wide total = std::max<Wide>({state.treasury.net_deposits, collateral, 1});
  return base_reserved_entries + static_cast<int64_t>(multiply(collateral, shared_size / 2) / total);
}

TradingResult check_trigger_entries(const State& state, Account& account, int64_t count) {
  if (account.trigger_count + count > max_triggers_per_account ||
      account.cancelled_trigger_count > max_triggers_per_account)
    return refuse(TradingRefusal::too_many_orders);
  return check_table_entry(state, account, account.trigger_count + count - 1, state.triggers.size(), shared_triggers);
}

void cancel_unbacked_orders(State& state, AccountIndex index) {
  const int64_t backed_count = base_entries + get_collateral(state, state.accounts[index]) / collateral_per_entry;
  cancel_orders_above(state, index, unbacked_entry_factor * backed_count);
}

void trim_unbacked_state(State& state) {
  for (AccountIndex index = state.height % trim_interval_blocks; index < state.accounts.get_count();
       index += trim_interval_blocks) {
    Account& account = state.accounts[index];
    if (account.used_ids.get_run_count() > base_id_runs) queue_id_compaction(state, index);
    const int64_t kept_count =
        base_entries + unbacked_entry_factor * (get_collateral(state, account) / collateral_per_entry);
    reset_idle_settings(state, index, kept_count);
    trim_maker_protections(state, index, kept_count);
    if (account.open_position_count == 0 && get_collateral(state, account) < collateral_per_entry)
      cancel_orders_above(state, index, 0);
    if (is_trigger_table_crowded(state)) cancel_unbacked_orders(state, index);
    if (account.resting_order_count == 0) account.positions.release_memory();
  }
}

WithdrawalLimit compute_withdrawal_limit(const State& state, AccountIndex index) {
  const Account& account = state.accounts[index];
  Wide notional = 0;
  for (const Position& position : account.positions) {
    if (position.size == 0 || position.is_isolated()) continue;
    const Market& market = state.markets[position.market];
    // Any other limit would show the mark.
    if (market.is_lagging(state.time_ms)) return {0, TradingRefusal::liquidation_pending};
    notional += multiply(position.get_lots(), market.lot_value);
  }
  const Margins cross = compute_cross_margins(state, account);
  const Wide free_equity = compute_free_equity(cross, notional);

  const int64_t entry_count =
      std::max<int64_t>({account.resting_order_count, account.trigger_count, count_switches(state, index),
                         count_maker_protections(state, index), base_entries});
  const int64_t free_collateral =
      std::max<int64_t>(compute_collateral(account, cross) - (entry_count - base_entries) * collateral_per_entry, 0);
  if (free_collateral < std::min<Wide>(free_equity, max_money / 2))
    return {free_collateral, TradingRefusal::insufficient_collateral};
  return {free_equity, get_held_equity_refusal(state, account)};
}

int64_t compute_step_limit(const State& state, Account& account, StepKind kind) {
  const BlockBudget& budget = state.budget;
  const bool has_shared_steps = order_match_steps_per_block - budget.match_steps < shared_step_threshold;
  int64_t shared_steps = has_shared_steps ? shared_step_threshold : 0;
  if (kind == StepKind::fill_or_kill_check)
    shared_steps = std::clamp<int64_t>(budget.fill_or_kill_steps, 0, shared_steps);
  return std::max(std::min(compute_account_steps_left(state, account, kind) + shared_steps, budget.turn_steps),
                  guaranteed_match_steps_per_order);
}

void charge_steps(State& state, Account& account, int64_t step_count, StepKind kind) {
  const int64_t own_steps = std::min(step_count, compute_account_steps_left(state, account, kind));
  BlockWork& work = state.get_block_work(account);
  work.account_steps += own_steps;
  work.total += step_count;
  if (kind == StepKind::fill_or_kill_check) {
    state.budget.account_check_steps -= own_steps;
    state.budget.fill_or_kill_steps -= step_count - own_steps;
    if (step_count > own_steps) work.total += compute_overdraft_work(-state.budget.fill_or_kill_steps);
  } else {
    state.budget.trigger_steps -= step_count;
    state.budget.turn_steps -= step_count;
    state.budget.account_steps -= own_steps;
    state.budget.match_steps -= step_count - own_steps;
  }
}

}  // namespace tuvalo::exchange
