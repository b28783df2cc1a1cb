#include "exchange/settings.hpp"

#include "exchange/margin.hpp"
#include "exchange/open_orders.hpp"

namespace tuvalo::exchange {
namespace {

void emit_settings(State& state, AccountIndex account, const Position& position) {
  state.emit(account,
             protocol::MarginSettingsEvent{position.market, get_leverage(state.markets[position.market], position),
                                           position.mode, saturate_money(position.isolated_margin)});
}

bool is_requirement_met(const Margins& before, const Margins& after) {
  return after.initial <= before.initial || after.equity >= after.initial;
}

}  // namespace

TradingResult apply_action(State& state, AccountIndex account, const protocol::SetLeverage& action) {
  const Market& market = state.markets[action.market];
  if (action.leverage == 0 || action.leverage > market.get_max_leverage())
    return refuse(TradingRefusal::invalid_leverage);
  Account& owner = state.accounts[account];
  Position& position = owner.positions.find_or_add(action.market);
  Position changed = position;
  changed.leverage = action.leverage;

  Margins& cross = get_cross_margins(state, owner);
  const Margins changed_cross = cross - compute_cross_share(market, position) + compute_cross_share(market, changed);
  if (!is_requirement_met(cross, changed_cross) ||
      (position.is_isolated() &&
       !is_requirement_met(compute_position_margins(market, position), compute_position_margins(market, changed)))) {
    return refuse(TradingRefusal::insufficient_margin);
  }
  position = changed;
  cross = changed_cross;
  emit_settings(state, account, position);
  return {};
}

TradingResult apply_action(State& state, AccountIndex account, const protocol::SetMarginMode& action) {
  Position& position = state.accounts[account].positions.find_or_add(action.market);
  if (position.mode != action.mode && (position.size != 0 || position.has_orders())) {
    return refuse(TradingRefusal::position_or_orders_open);
  }
  position.mode = action.mode;
  emit_settings(state, account, position);
  return {};
}

TradingResult apply_action(State& state, AccountIndex account, const protocol::TransferIsolatedMargin& action) {
  const Market& market = state.markets[action.market];
  const Wide amount = action.amount.value;
  if (amount == 0) return refuse(TradingRefusal::invalid_amount);
  Account& owner = state.accounts[account];
  Position* position = owner.positions.find(action.market);
  if (position == nullptr || !position->is_isolated() || position->size == 0) {
    return refuse(TradingRefusal::no_isolated_position);
  }
  if (amount < 0 && !market.is_fresh(state.time_ms)) return refuse(TradingRefusal::stale_oracle);
  const Wide available = amount > 0 ? TUVALO_TRY(compute_withdrawable(state, owner))
                                    : compute_free_equity(compute_position_margins(market, *position),
                                                          multiply(position->get_lots(), market.lot_value));
  if (std::max(amount, -amount) > available) return refuse(TradingRefusal::insufficient_margin);

  position->isolated_margin += amount;
  add_cash(owner, -amount);
  state.queue_review(account);
  emit_settings(state, account, *position);
  return {};
}

TradingResult apply_action(State& state, AccountIndex account, const protocol::SetDeadManSwitch& action) {
  if (action.timeout_ms != 0 && action.timeout_ms < min_dead_man_timeout_ms)
    return refuse(TradingRefusal::invalid_timeout);
  const DeadManKey key{account, action.market};
  if (const auto entry = state.dead_man_deadlines_ms.extract(key)) state.dead_man_queue.erase({entry.mapped(), key});
  if (action.timeout_ms != 0) {
    state.dead_man_deadlines_ms.emplace(key, state.time_ms + action.timeout_ms);
    state.dead_man_queue.emplace(state.time_ms + action.timeout_ms, key);
  }
  return {};
}

void fire_dead_man_switches(State& state) {
  auto& queue = state.dead_man_queue;
  for (int64_t work = dead_man_cancels_per_block;
       work > 0 && !queue.empty() && queue.begin()->first <= state.time_ms;) {
    const DeadManKey key = queue.extract(queue.begin()).value().second;
    state.dead_man_deadlines_ms.erase(key);
    // Stop orders stay: they protect the positions of a trader who has lost the connection.
    work -= 1 + cancel_orders(state, key.first, {key.second, protocol::CancelScope::resting},
                              CancelReason::dead_man_switch);
  }
}

}  // namespace tuvalo::exchange
