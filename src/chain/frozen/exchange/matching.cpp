#include "frozen/exchange/matching.hpp"

#include "frozen/exchange/bulk_cancel.hpp"
#include "frozen/exchange/collateral.hpp"
#include "frozen/exchange/dead_man_switch.hpp"
#include "frozen/exchange/open_orders.hpp"
#include "frozen/exchange/prefetch.hpp"
#include "frozen/exchange/settlement.hpp"

namespace tuvalo::frozen::exchange {
namespace {

constexpr uint32_t liquidation_fee_ppm = 10'000;

struct Trade {
  FillOutcome maker;
  FillOutcome taker;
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

// Per lot, what a liquidated account gains over its bankruptcy price by trading at `price`.
int64_t compute_surplus(const Market& market, const Taker& taker, int64_t price) {
  return get_sign(taker.side) * (*taker.bankruptcy_price - price) * market.parameters.tick_lot_value;
}

int64_t compute_taker_capacity(const State& state, const Market& market, const Taker& taker, const Position& position,
                               int64_t price) {
  int64_t lots = taker.remaining_size;
  if (taker.reduce_only) lots = std::min(lots, position.get_closable_lots(taker.side));
  if (taker.bankruptcy_price) {
    const int64_t surplus = compute_surplus(market, taker, price);
    if (surplus < 0) lots = std::min(lots, get_available_insurance(state, market) / -surplus);
  }
  return lots;
}

int64_t compute_taker_fee(const Market& market, const Taker& taker, int64_t price, int64_t size) {
  const Wide notional = market.get_notional(price, size);
  if (!taker.bankruptcy_price) return static_cast<int64_t>(compute_fee(notional, market.parameters.taker_fee_ppm));
  return static_cast<int64_t>(
      std::min(compute_fee(notional, liquidation_fee_ppm), multiply(compute_surplus(market, taker, price), size)));
}

FillOutcome compute_maker_fill(const State& state, const Market& market, const Ledger& ledger, const Order& order,
                               int64_t size) {
  const auto fee =
      static_cast<int64_t>(compute_fee(market.get_notional(order.price, size), market.parameters.maker_fee_ppm));
  return compute_fill(state, market, ledger, {order.side, order.price, size, fee, !order.reduce_only});
}

void simulate_cancel(const Market& market, const Order& order, Ledger& ledger) {
  if (!order.reduce_only) add_open_size(market, ledger.position, order.side, -order.size, ledger.cross);
}

Result<Trade, Obstacle> plan_trade(const State& state, const Market& market, const Order& order,
                                   const Ledger& maker_ledger, const Taker& taker, const Ledger& taker_ledger) {
  const auto end_maker = [](CancelReason reason) { return tl::unexpected(Obstacle{false, reason}); };
  const auto end_taker = [](CancelReason reason) { return tl::unexpected(Obstacle{true, reason}); };

  int64_t size = std::min(order.size, compute_taker_capacity(state, market, taker, taker_ledger.position, order.price));
  if (size == 0) return end_taker(CancelReason::reduce_only);
  if (has_expired_switch(state, order.account, order.market)) return end_maker(CancelReason::dead_man_switch);
  if (order.account == taker.account) return end_maker(CancelReason::self_trade);
  if (order.reduce_only) size = std::min(size, maker_ledger.position.get_closable_lots(order.side));
  if (size == 0) return end_maker(CancelReason::reduce_only);
  // A position that opened on a stale mark could be neither valued nor liquidated.
  if (state.version >= 3 && market.is_mark_stale(state.time_ms)) {
    size = std::min(size, maker_ledger.position.get_closable_lots(order.side));
    if (size == 0) return end_maker(CancelReason::stale_oracle);
  }
  // Before version 3 an overdrawn budget makes `size` negative. Such a fill is undefined for a flat maker.
  if (size < 0 && maker_ledger.position.size == 0) return end_taker(CancelReason::reduce_only);

  const int64_t taker_fee = compute_taker_fee(market, taker, order.price, size);
  Trade trade{compute_maker_fill(state, market, maker_ledger, order, size),
              compute_fill(state, market, taker_ledger, {taker.side, order.price, size, taker_fee})};
  if (!is_fill_allowed(market, maker_ledger, trade.maker)) return end_maker(CancelReason::insufficient_margin);
  if (!taker.bankruptcy_price && !is_fill_allowed(market, taker_ledger, trade.taker)) {
    return end_taker(CancelReason::insufficient_margin);
  }
  return trade;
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
  const auto type = taker.bankruptcy_price ? protocol::FillType::liquidation : protocol::FillType::taker;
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
  visit_open_orders(state, market.id, get_opposite(taker.side), taker.limit_price, [&](const Order& order) {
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
  visit_open_orders(state, market.id, get_opposite(taker.side), taker.limit_price, [&](const Order& order) {
    if (!take_step(taker)) return false;
    Ledger& maker_ledger = order.account == taker.account ? taker_ledger : makers.get_ledger(order.account);
    const auto trade = plan_trade(state, market, order, maker_ledger, taker, taker_ledger);
    if (!trade) {
      simulate_cancel(market, order, maker_ledger);
      return !trade.error().ends_taker;
    }
    maker_ledger = trade->maker.ledger;
    taker_ledger = trade->taker.ledger;
    taker.remaining_size -= trade->taker.terms.size;
    return taker.remaining_size > 0;
  });
  return taker.remaining_size == 0;
}

}  // namespace

Ledger& MakerSimulator::get_ledger(AccountIndex account) {
  const auto [entry, is_new] = ledgers_.try_emplace(account);
  if (is_new) entry->second = copy_ledger(state_, account, market_.id);
  return entry->second;
}

int64_t MakerSimulator::fill_order(const Order& order, int64_t max_lots) {
  Ledger& ledger = get_ledger(order.account);
  int64_t size = std::min(order.size, max_lots);
  if (order.reduce_only) size = std::min(size, ledger.position.get_closable_lots(order.side));
  if (size > 0 && !has_expired_switch(state_, order.account, order.market)) {
    const FillOutcome outcome = compute_maker_fill(state_, market_, ledger, order, size);
    if (is_fill_allowed(market_, ledger, outcome)) {
      ledger = outcome.ledger;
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
    if (taker.bankruptcy_price) charge_valuation(state, state.accounts[order.account]);
    const Ledger maker_ledger = copy_ledger(state, order.account, market.id);
    const auto trade =
        plan_trade(state, market, order, maker_ledger, taker, copy_ledger(state, taker.account, market.id));
    if (trade) {
      execute_trade(state, market, index, taker, *trade);
    } else if (trade.error().ends_taker) {
      return trade.error().reason;
    } else {
      cancel_resting_order(state, index, trade.error().reason);
    }
  }
  return std::nullopt;
}

TradingResult check_fill_or_kill(State& state, const Market& market, Taker taker) {
  Account& account = state.accounts[taker.account];
  const int64_t step_limit = compute_step_limit(state, account, StepKind::fill_or_kill_check);
  taker.steps_left = step_limit;
  const bool can_fill =
      (state.is_version_1() || has_enough_depth(state, market, taker)) && simulate_match(state, market, taker);
  if (!can_fill || state.is_version_1())
    charge_steps(state, account, step_limit - taker.steps_left, StepKind::fill_or_kill_check);
  if (can_fill) return {};
  return refuse(taker.is_out_of_steps && !state.is_version_1() ? TradingRefusal::work_limit
                                                               : TradingRefusal::fill_or_kill_unfilled);
}

}  // namespace tuvalo::frozen::exchange
