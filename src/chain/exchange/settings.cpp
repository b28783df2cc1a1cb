#include "exchange/settings.hpp"

#include <bitset>

#include "exchange/collateral.hpp"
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

// Settings are an entry from the first change of either in a market.
TradingResult check_settings_backing(const State& state, Account& account, const Position& position) {
  if (position.has_settings()) return {};
  return check_backing(state, account, std::ranges::count_if(account.positions, &Position::has_settings));
}

}  // namespace

TradingResult apply_action(State& state, AccountIndex account, const protocol::SetLeverage& action) {
  const Market& market = state.markets[action.market];
  if (action.leverage == 0 || action.leverage > market.get_max_leverage())
    return refuse(TradingRefusal::invalid_leverage);
  Account& owner = state.accounts[account];
  Position& position = owner.positions.find_or_add(action.market);
  TUVALO_TRY(check_settings_backing(state, owner, position));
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
  state.get_block_work(owner).has_changed_margin = true;
  emit_settings(state, account, position);
  return {};
}

TradingResult apply_action(State& state, AccountIndex account, const protocol::SetMarginMode& action) {
  Position& position = state.accounts[account].positions.find_or_add(action.market);
  if (position.mode != action.mode && (position.size != 0 || position.has_orders())) {
    return refuse(TradingRefusal::position_or_orders_open);
  }
  if (position.mode != action.mode) TUVALO_TRY(check_settings_backing(state, state.accounts[account], position));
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
  if (amount < 0 && market.is_lagging(state.time_ms)) return refuse(TradingRefusal::liquidation_pending);
  const WithdrawalLimit limit =
      amount > 0 ? compute_withdrawal_limit(state, account)
                 : WithdrawalLimit{compute_free_equity(compute_position_margins(market, *position),
                                                       multiply(position->get_lots(), market.lot_value))};
  if (std::max(amount, -amount) > limit.amount) return refuse(limit.refusal);

  owner.set_isolated_margin(*position, position->isolated_margin + amount);
  add_cash(owner, -amount);
  state.get_block_work(owner).has_changed_margin = true;
  state.queue_review(account);
  emit_settings(state, account, *position);
  return {};
}

void reset_idle_settings(State& state, AccountIndex account, int64_t kept_count) {
  std::bitset<max_market_count> has_trigger;
  visit_trigger_orders(state, account, [&](const TriggerOrder& trigger) { has_trigger.set(trigger.order.market); });
  for (Position& position : state.accounts[account].positions) {
    const bool is_idle = position.size == 0 && !position.has_orders() && !has_trigger[position.market];
    if (!position.has_settings() || !is_idle || kept_count-- > 0) continue;
    position.leverage = 0;
    position.mode = protocol::MarginMode::cross;
    emit_settings(state, account, position);
  }
}

}  // namespace tuvalo::exchange
