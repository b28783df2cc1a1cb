#include "exchange/market_state.hpp"

#include "exchange/bulk_cancel.hpp"
#include "exchange/collateral.hpp"
#include "exchange/open_orders.hpp"
#include "exchange/review.hpp"
#include "exchange/settlement.hpp"
#include "util/assert.hpp"

namespace tuvalo::exchange {
namespace {

TradingResult check_mark(const Market& market, Price price) {
  if (market.is_settled()) return refuse(TradingRefusal::market_settled);
  if (price.value <= 0) return refuse(TradingRefusal::invalid_price);
  if (price == market.status.oracle_price) return {};
  if (price.value > market.max_price ||
      market.get_notional(price.value, 1) * market.open_interest > max_open_notional) {
    return refuse(TradingRefusal::overflow);
  }
  return {};
}

// Call it before a jump replaces the report of `market`.
void record_jump(Market& market) {
  market.jump_marks.front().add_mark(market.get_report());
  if (!market.rules.keeps_only_earned_profit) return;
  if (market.recent_jumps.size() == max_recent_jumps) market.recent_jumps.erase(market.recent_jumps.begin());
  market.recent_jumps.push_back(market.get_report());
  ++market.jump_count;
}

// Returns false if `market` has no order left.
bool cancel_next_order(State& state, const Market& market) {
  for (const Side side : both_sides) {
    const OrderIndex index = find_open_match(state, market.id, side, get_widest_limit(side));
    if (index == no_index) continue;
    cancel_resting_order(state, index, CancelReason::market_settled);
    return true;
  }
  for (const Side direction : both_sides) {
    const TriggerIndex& index = state.trigger_indexes[market.id][direction];
    if (index.empty()) continue;
    cancel_trigger_order(state, index.begin()->second, CancelReason::market_settled);
    return true;
  }
  return false;
}

// Trades the first long with the first short, so that positions sum to zero after every block.
void close_next_pair(State& state, Market& market) {
  BySide<AccountIndex> holders;
  BySide<Ledger> ledgers;
  for (const Side side : both_sides) {
    holders[side] = market.holders[side].find_from(0);
    Account& account = state.accounts[holders[side]];
    charge_valuation(state, account);
    ledgers[side] = copy_ledger(state, account, *account.positions.find(market.id));
  }
  const int64_t size = std::min(ledgers[Side::buy].position.get_lots(), ledgers[Side::sell].position.get_lots());
  const FillOutcome sale = compute_fill(market, ledgers[Side::buy], {Side::sell, market.get_mark(), size});
  const FillOutcome purchase = compute_fill(market, ledgers[Side::sell], {Side::buy, market.get_mark(), size});
  settle_trade(state, market, {holders[Side::buy], std::nullopt, protocol::FillType::settlement, 0, sale},
               {holders[Side::sell], std::nullopt, protocol::FillType::settlement, 0, purchase});
}

}  // namespace

void update_mark_trust(State& state, Market& market) {
  const bool holds_notional = !market.is_mark_trusted(state.time_ms);
  if (std::exchange(market.holds_notional, holds_notional) != holds_notional) state.invalidate_valuations();
  const bool keeps_profit = market.is_mark_frozen(state.time_ms);
  market.awaits_correction = market.awaits_correction || keeps_profit;
  if (std::exchange(market.keeps_profit, keeps_profit) == keeps_profit) return;
  state.invalidate_valuations();
  if (keeps_profit) raise_equity_floors(state, market);
}

TradingResult report_price(State& state, Market& market, Price price) {
  TUVALO_TRY(check_mark(market, price));
  // A correction may take back the kept profit, so the marks that define it must not expire before.
  if (state.time_ms / mark_day_ms != market.status.oracle_time_ms / mark_day_ms && !market.awaits_correction) {
    market.daily_marks = {MarkRange(), market.daily_marks.front()};
    market.jump_marks = {MarkRange(), market.jump_marks.front()};
  }
  market.status.oracle_time_ms = state.time_ms;
  market.has_kept_mark = false;
  if (price != market.status.oracle_price) {
    if (market.get_report() == 0) {
      market.mark = price.value;
    } else {
      market.recent_marks.front().add_mark(market.get_report());
      market.daily_marks.front().add_mark(market.get_report());
      if (market.is_jump(price.value)) record_jump(market);
    }
    market.status.oracle_price = price;
    market.derive_values();
    state.books.set_peg_reference(market.id, price.value);
    state.invalidate_valuations();
  }
  update_mark_trust(state, market);
  return {};
}

Result<> check_state_change(const Market& market, MarketState market_state, Price settlement_price) {
  const std::string& name = market.parameters.name;
  if (market.is_settled()) return make_error("market {} is already settled", name);
  if (settlement_price.value == 0) return {};
  if (market_state != MarketState::settled && market_state != MarketState::delisted) {
    return make_error("settlement_price is {}, expected 0 for the state {}", settlement_price.value,
                      get_name(market_state));
  }
  if (!check_mark(market, settlement_price)) {
    return make_error("settlement_price {} is out of range for market {}", settlement_price.value, name);
  }
  return {};
}

void change_state(State& state, Market& market, MarketState market_state, Price settlement_price) {
  if (market_state == MarketState::settled || market_state == market.status.state ||
      (market_state == MarketState::trading && !market.is_paused()))
    market.announced_price = 0;
  if (settlement_price.value != 0 && market_state != MarketState::settled) {
    market.announced_price = settlement_price.value;
  } else if (settlement_price.value != 0) {
    const TradingResult result = report_price(state, market, settlement_price);
    TUVALO_ASSERT(result);
  }
  market.has_kept_mark = (market.is_paused() || market.has_kept_mark) && market_state != MarketState::settled;
  market.status.state = market_state;
  update_mark_trust(state, market);
  state.invalidate_valuations();
  if (!market.is_settled() && !(market.is_paused() && state.rules.drops_premium_at_pause)) return;
  // Otherwise the unfinished hour would charge only the positions that happen to close last, or follow a wrong mark.
  market.premium_integral = 0;
  market.premium_duration_ms = 0;
}

void close_settled_markets(State& state) {
  // Accounts that wait for liquidity elsewhere can use the whole budget in every block.
  BlockBudget& budget = state.budget;
  budget.liquidation_steps = std::max(budget.liquidation_steps, liquidation_match_steps_per_block / 4);
  budget.liquidation_work = std::max(budget.liquidation_work, liquidation_work_per_block / 4);
  for (Market& market : state.markets) {
    for (; market.has_final_mark() && budget.can_liquidate(); --budget.liquidation_steps) {
      if (cancel_next_order(state, market)) continue;
      if (market.open_interest == 0) break;
      close_next_pair(state, market);
    }
  }
}

}  // namespace tuvalo::exchange
