// What an account's collateral backs: the state that it may hold, and the match steps that no other account can use up.
// docs/trading-rules.md, "Work and state", has the rule.
#pragma once

#include "exchange/margin.hpp"

namespace tuvalo::exchange {

inline int64_t compute_collateral(const Account& account, const Margins& cross) {
  return clamp_to(cross.equity, 0, max_money - 1) + account.isolated_collateral;
}

inline int64_t get_collateral(const State& state, Account& account) {
  return compute_collateral(account, get_cross_margins(state, account));
}

// Whether an account with `entry_count` entries of one kind may add another.
[[nodiscard]] inline TradingResult check_backing(const State& state, Account& account, int64_t entry_count) {
  if (entry_count < unfunded_entries) return {};
  const int64_t required = std::max<int64_t>((entry_count + 1 - base_entries) * collateral_per_entry, 1);
  return get_collateral(state, account) >= required ? TradingResult() : refuse(TradingRefusal::insufficient_collateral);
}

// The entries that `account` may hold in a chain-wide table that has reached `shared_size`.
int64_t compute_reserved_entries(const State& state, Account& account, size_t table_size, uint32_t shared_size);

// check_backing() for an entry in a chain-wide table of `table_size` entries.
[[nodiscard]] inline TradingResult check_table_entry(const State& state, Account& account, int64_t entry_count,
                                                     size_t table_size, uint32_t shared_size) {
  if (table_size >= shared_size && entry_count >= compute_reserved_entries(state, account, table_size, shared_size)) {
    return refuse(TradingRefusal::too_many_orders);
  }
  return check_backing(state, account, entry_count);
}

// Whether `account` may add `count` trigger orders.
[[nodiscard]] TradingResult check_trigger_entries(const State& state, Account& account, int64_t count);

// Cancels the orders of an account that has lost most of the collateral that backed them.
void cancel_unbacked_orders(State& state, AccountIndex index);

// For the accounts whose turn this block is, removes the ids, settings and orders that no collateral backs any more.
void trim_unbacked_state(State& state);

struct WithdrawalLimit {
  Wide amount = 0;
  TradingRefusal refusal = TradingRefusal::insufficient_margin;  // For more than `amount`.
};

// What may leave the cross group.
WithdrawalLimit compute_withdrawal_limit(const State& state, AccountIndex index);

// A failed fill-or-kill check pays no fee, so it has shared steps of its own and uses none that fills need.
enum class StepKind : uint8_t { match, fill_or_kill_check };

// The most steps that the next order of `account` may take.
int64_t compute_step_limit(const State& state, Account& account, StepKind kind);
// Takes `step_count` from the account's own steps first, and the rest from the block's shared steps.
void charge_steps(State& state, Account& account, int64_t step_count, StepKind kind);

// The match steps of one turn of a liquidation, for positions worth `notional`.
inline int64_t compute_turn_steps(Wide notional) {
  return base_turn_steps + clamp_to(divide_down(notional, notional_per_turn_step), 0, order_match_steps_per_block);
}

// The height by which an attempt is repeated, if repeating it in every block takes `required_notional`. Dividing a
// position among accounts or orders therefore gains no attempts.
inline uint64_t compute_retry_deadline(const State& state, Wide required_notional, Wide notional) {
  return state.height + clamp_to(required_notional / std::max<Wide>(notional, 1), 0, max_retry_delay_blocks);
}

// Charges the block's liquidation work for valuing a counterparty, once per block.
inline void charge_valuation(State& state, Account& account) {
  if (std::exchange(state.get_block_work(account).is_valuation_charged, true)) return;
  state.budget.liquidation_work -= account.open_position_count / positions_per_work_unit;
}

}  // namespace tuvalo::exchange
