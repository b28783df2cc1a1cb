#include "exchange/matching.hpp"

#include "exchange/bulk_cancel.hpp"
#include "exchange/collateral.hpp"
#include "exchange/dead_man_switch.hpp"
#include "exchange/fees.hpp"
#include "exchange/maker_protection.hpp"
#include "exchange/open_orders.hpp"
#include "exchange/prefetch.hpp"
#include "exchange/settlement.hpp"

namespace tuvalo::exchange {
namespace {

struct Trade {
  FillOutcome maker;
  FillOutcome taker;
  int64_t open_interest_change = 0;
  bool is_capped = false;  // The cap on open interest shrank it.
};

// Why a maker and a taker cannot trade, and which of the two orders ends.
struct Obstacle {
  bool ends_taker = false;
  CancelReason reason = CancelReason::requested;
};

Ledger copy_ledger(State& state, AccountIndex index, MarketId market) {
  Account& account = state.accounts[index];
  return copy_ledger(state, account, *account.positions.find(market));
}

int64_t compute_taker_fee(const State& state, const Market& market, const Taker& taker, int64_t price, int64_t size) {
  const Wide notional = market.get_notional(price, size);
  if (!taker.is_liquidation)
    return static_cast<int64_t>(compute_fee(notional, get_fee_rates(state, market, taker.account).taker_fee_ppm));
  const Wide surplus = market.get_notional(get_sign(taker.side) * (taker.limit_price - price), size);
  return static_cast<int64_t>(std::clamp(surplus, compute_fee(notional, get_min_liquidation_fee_ppm(market)),
                                         compute_fee(notional, liquidation_fee_ppm)));
}

bool exceeds_open_interest_cap(const Market& market, Wide open_interest) {
  const int64_t cap = market.parameters.max_open_interest.value;
  return cap != 0 && open_interest * market.lot_value > cap;
}

bool allows_only_closes(const Market& market) {
  return market.rules.ignores_unfillable_orders && market.status.state == protocol::MarketState::delisted;
}

FillOutcome compute_maker_fill(const State& state, const Market& market, const Ledger& ledger, const Order& order,
                               int64_t size, bool omits_rebate = false) {
  const int64_t price = state.books.get_price(order);
  const int32_t fee_ppm = get_fee_rates(state, market, order.account).maker_fee_ppm;
  const auto fee = static_cast<int64_t>(
      compute_fee(market.get_notional(price, size), omits_rebate ? std::max(fee_ppm, 0) : fee_ppm));
  return compute_fill(market, ledger, {order.side, price, size, fee, !order.reduce_only});
}

void simulate_cancel(const Market& market, const Order& order, Ledger& ledger) {
  if (!order.reduce_only) add_open_size(market, ledger.position, order.side, -order.size, ledger.cross);
}

const MakerProtection* find_quote_protection(const State& state, const Order& order) {
  return order.reduce_only ? nullptr : find_maker_protection(state, order.account, order.market);
}

// `allowance` is the most lots that maker protection lets `order` fill, and is above zero.
Result<Trade, Obstacle> plan_trade(const State& state, const Market& market, const Order& order,
                                   const Ledger& maker_ledger, const Taker& taker, const Ledger& taker_ledger,
                                   Wide open_interest, int64_t allowance) {
  const auto end_maker = [](CancelReason reason) { return tl::unexpected(Obstacle{false, reason}); };
  const auto end_taker = [](CancelReason reason) { return tl::unexpected(Obstacle{true, reason}); };

  const int64_t taker_closable = taker_ledger.position.get_closable_lots(taker.side);
  const int64_t maker_closable = maker_ledger.position.get_closable_lots(order.side);
  int64_t size = std::min({order.size, taker.remaining_size, allowance});
  if (taker.reduce_only) size = std::min(size, taker_closable);
  if (size == 0) return end_taker(CancelReason::reduce_only);
  if (has_expired_switch(state, order.account, order.market)) return end_maker(CancelReason::dead_man_switch);
  if (order.has_terms) {
    if (const std::optional<CancelReason> reason = find_violated_term(state, order)) return end_maker(*reason);
  }
  if (order.account == taker.account) return end_maker(CancelReason::self_trade);
  if (order.reduce_only) size = std::min(size, maker_closable);
  if (size == 0) return end_maker(CancelReason::reduce_only);
  // A position that opened on a stale mark could be neither valued nor liquidated.
  if (market.is_mark_stale(state.time_ms)) {
    size = std::min(size, maker_closable);
    if (size == 0) return end_maker(CancelReason::stale_oracle);
  }
  if (allows_only_closes(market)) size = std::min(size, maker_closable);
  if (size == 0) return end_maker(CancelReason::reduce_only);
  // A fill up to the cap would show the open interest, so a capped fill trades only the lots that do not raise it.
  const int64_t neutral_size = taker_closable + maker_closable;
  const bool is_capped = size > neutral_size && exceeds_open_interest_cap(market, open_interest + size - neutral_size);
  if (is_capped) size = neutral_size;
  const int64_t price = state.books.get_price(order);
  if (size == 0) {
    // An order priced through the report yields, so each side can always quote up to the report. If every order
    // yielded, one taker could empty the book.
    const bool does_maker_yield =
        state.rules.ignores_unfillable_orders && get_sign(order.side) * (price - market.get_report()) > 0;
    return does_maker_yield ? end_maker(CancelReason::open_interest_cap) : end_taker(CancelReason::open_interest_cap);
  }

  while (true) {
    const int64_t taker_fee = compute_taker_fee(state, market, taker, price, size);
    const bool omits_rebate = taker.is_liquidation && !state.rules.pays_rebates_in_liquidations;
    Trade trade{compute_maker_fill(state, market, maker_ledger, order, size, omits_rebate),
                compute_fill(market, taker_ledger, {taker.side, price, size, taker_fee}),
                size - std::min(size, taker_closable) - std::min(size, maker_closable), is_capped};
    const bool can_maker_fill = is_fill_allowed(market, maker_ledger, trade.maker);
    if (can_maker_fill && (taker.is_liquidation || is_fill_allowed(market, taker_ledger, trade.taker))) return trade;
    // The party that lacks margin may still be able to close its position.
    const int64_t closable = can_maker_fill ? taker_closable : maker_closable;
    if (!state.rules.splits_reversing_fills || closable == 0 || closable >= size)
      return tl::unexpected(Obstacle{can_maker_fill, CancelReason::insufficient_margin});
    size = closable;
  }
}

void execute_trade(State& state, Market& market, OrderIndex index, Taker& taker, const Trade& trade) {
  const Order& order = state.books[index];
  const int64_t size = trade.maker.terms.size;
  const TradeParty maker{order.account, order.client_order_id, protocol::FillType::maker, order.size - size,
                         trade.maker};
  if (size < order.size) {
    state.books.reduce(index, size, size);
  } else {
    remove_resting_order(state, index);
  }
  taker.remaining_size -= size;
  const auto type = taker.is_liquidation ? protocol::FillType::liquidation : protocol::FillType::taker;
  settle_trade(state, market, maker, {taker.account, taker.client_order_id, type, taker.remaining_size, trade.taker});
}

bool take_step(Taker& taker) {
  taker.is_out_of_steps = taker.steps_left <= 0;
  if (!taker.is_out_of_steps) --taker.steps_left;
  return !taker.is_out_of_steps;
}

// Whether the orders within the taker's limit and steps add up to its size. It values no account, so it is many times
// faster than simulate_match(). Only a failure takes steps.
bool has_enough_depth(State& state, const Market& market, Taker& taker) {
  const int64_t step_limit = taker.steps_left;
  int64_t depth = 0;
  visit_open_orders(state, market.id, get_opposite(taker.side), taker.limit_price, [&](OrderIndex index) {
    const Order& order = state.books[index];
    if (!take_step(taker)) return false;
    if (order.account != taker.account) depth += order.size;
    return depth < taker.remaining_size;
  });
  if (depth < taker.remaining_size) return false;
  taker.steps_left = step_limit;
  return true;
}

// Takes the steps that match() would take, on copies of the accounts.
bool simulate_match(State& state, const Market& market, Taker& taker) {
  Ledger taker_ledger = copy_ledger(state, taker.account, market.id);
  MakerSimulator makers(state, market);
  Wide open_interest = market.open_interest;
  visit_open_orders(state, market.id, get_opposite(taker.side), taker.limit_price, [&](OrderIndex index) {
    for (Order order = state.books[index]; order.size > 0;) {
      if (!take_step(taker)) return false;
      const int64_t allowance = makers.get_allowance(order);
      if (allowance == 0) return true;
      Ledger& maker_ledger = order.account == taker.account ? taker_ledger : makers.get_ledger(order.account);
      const auto trade = plan_trade(state, market, order, maker_ledger, taker, taker_ledger, open_interest, allowance);
      if (!trade) {
        simulate_cancel(market, order, maker_ledger);
        return !trade.error().ends_taker;
      }
      const int64_t size = trade->maker.terms.size;
      maker_ledger = trade->maker.ledger;
      makers.count_fill(order, size);
      taker_ledger = trade->taker.ledger;
      order.size -= size;
      taker.remaining_size -= size;
      open_interest += trade->open_interest_change;
      if (taker.remaining_size == 0) return false;
      if (!state.rules.splits_reversing_fills) return !trade->is_capped;
    }
    return true;
  });
  return taker.remaining_size == 0;
}

// Why match() would cancel `order` and continue, unless the reason is a self-trade.
std::optional<CancelReason> simulate_maker_cancel(State& state, const Market& market, MakerSimulator& makers,
                                                  const Order& order, const Taker& taker) {
  Ledger& ledger = makers.get_ledger(order.account);
  const auto trade = plan_trade(state, market, order, ledger, taker, copy_ledger(state, taker.account, market.id),
                                market.open_interest, makers.get_allowance(order));
  if (trade || trade.error().ends_taker || trade.error().reason == CancelReason::self_trade) return std::nullopt;
  simulate_cancel(market, order, ledger);
  return trade.error().reason;
}

}  // namespace

Ledger& MakerSimulator::get_ledger(AccountIndex account) {
  const auto [entry, is_new] = ledgers_.try_emplace(account);
  if (is_new) entry->second = copy_ledger(state_, account, market_.id);
  return entry->second;
}

MakerProtection* MakerSimulator::find_protection(const Order& order) {
  const MakerProtection* stored = find_quote_protection(state_, order);
  return stored == nullptr ? nullptr : &protections_.try_emplace(order.account, *stored).first->second;
}

int64_t MakerSimulator::get_allowance(const Order& order) {
  const MakerProtection* protection = find_protection(order);
  return protection == nullptr ? max_size : protection->get_allowance(state_.time_ms);
}

void MakerSimulator::count_fill(const Order& order, int64_t size) {
  MakerProtection* protection = find_protection(order);
  if (protection == nullptr) return;
  protection->add_fill(state_.time_ms, size);
  if (!protection->is_tripped()) return;
  Ledger& ledger = get_ledger(order.account);
  for (const Side side : both_sides)
    add_open_size(market_, ledger.position, side, -ledger.position.open_size[side], ledger.cross);
}

int64_t MakerSimulator::fill_order(const Order& order, int64_t max_lots) {
  const int64_t allowance = get_allowance(order);
  if (allowance == 0) return 0;
  Account& account = state_.accounts[order.account];
  const BlockWork& work = state_.get_block_work(account);
  const bool is_first_order = !ledgers_.contains(order.account);
  Ledger& ledger = get_ledger(order.account);
  if (is_first_order)
    ledger.cross.equity -= std::max<Wide>(Wide{get_free_margin(state_, account)} - work.lowest_free_margin, 0);
  int64_t size = std::min({order.size, max_lots, allowance});
  const int64_t closable_lots = ledger.position.get_closable_lots(order.side);
  const bool is_capped = state_.rules.ignores_unfillable_orders &&
                         exceeds_open_interest_cap(market_, market_.open_interest + size - closable_lots);
  if (order.reduce_only || is_capped || allows_only_closes(market_)) size = std::min(size, closable_lots);
  if (size > 0 && !work.has_changed_margin && !has_expired_switch(state_, order.account, order.market) &&
      !find_violated_term(state_, order)) {
    const FillOutcome outcome = compute_maker_fill(state_, market_, ledger, order, size);
    if (is_fill_allowed(market_, ledger, outcome)) {
      ledger = outcome.ledger;
      count_fill(order, size);
      return size;
    }
  }
  simulate_cancel(market_, order, ledger);
  return 0;
}

std::optional<CancelReason> match(State& state, Market& market, Taker& taker) {
  SweepPrefetcher prefetcher(state);
  while (taker.remaining_size > 0) {
    if (taker.reduce_only && state.accounts[taker.account].positions.find(market.id)->size == 0) {
      return CancelReason::reduce_only;
    }
    const OrderIndex index = find_open_match(state, market.id, get_opposite(taker.side), taker.limit_price);
    if (index == no_index) break;
    if (!take_step(taker)) return CancelReason::match_limit;

    const Order& order = state.books[index];
    prefetcher.advance(order);
    if (taker.is_liquidation) charge_valuation(state, state.accounts[order.account]);
    record_free_margin(state, state.accounts[order.account]);
    const Ledger maker_ledger = copy_ledger(state, order.account, market.id);
    const MakerProtection* protection = find_quote_protection(state, order);
    const auto trade =
        plan_trade(state, market, order, maker_ledger, taker, copy_ledger(state, taker.account, market.id),
                   market.open_interest, protection == nullptr ? max_size : protection->get_allowance(state.time_ms));
    if (trade) {
      const AccountIndex maker = order.account;
      execute_trade(state, market, index, taker, *trade);
      if (protection != nullptr) count_quote_fill(state, maker, market.id, trade->maker.terms.size);
      if (taker.stops_after_fill) break;
    } else if (trade.error().ends_taker) {
      return trade.error().reason;
    } else {
      cancel_resting_order(state, index, trade.error().reason);
    }
  }
  return std::nullopt;
}

TradingResult check_post_only(State& state, const Market& market, Taker taker) {
  Account& account = state.accounts[taker.account];
  const int64_t step_limit = compute_step_limit(state, account, StepKind::fill_or_kill_check);
  int64_t step_count = 0;
  TradingResult result;
  MakerSimulator makers(state, market);
  const bool checks_makers = state.rules.ignores_unfillable_orders;
  visit_open_orders(state, market.id, get_opposite(taker.side), taker.limit_price, [&](OrderIndex index) {
    const Order& order = state.books[index];
    const std::optional<CancelReason> reason =
        checks_makers ? simulate_maker_cancel(state, market, makers, order, taker) : find_violated_term(state, order);
    if (!reason) {
      result = refuse(TradingRefusal::post_only_would_cross);
    } else if (step_count == step_limit) {
      result = refuse(TradingRefusal::work_limit);
    } else {
      ++step_count;
      if (checks_makers) mark_unfillable(state, order, *reason);
    }
    return result.has_value();
  });
  charge_steps(state, account, step_count, StepKind::fill_or_kill_check);
  return result;
}

TradingResult check_fill_or_kill(State& state, const Market& market, Taker taker) {
  Account& account = state.accounts[taker.account];
  const int64_t step_limit = compute_step_limit(state, account, StepKind::fill_or_kill_check);
  taker.steps_left = step_limit;
  if (has_enough_depth(state, market, taker) && simulate_match(state, market, taker)) return {};
  charge_steps(state, account, step_limit - taker.steps_left, StepKind::fill_or_kill_check);
  return refuse(taker.is_out_of_steps ? TradingRefusal::work_limit : TradingRefusal::fill_or_kill_unfilled);
}

}  // namespace tuvalo::exchange
