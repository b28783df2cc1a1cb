#include "exchange/margin.hpp"

namespace tuvalo::exchange {
namespace {

constexpr int64_t withdrawal_notional_divisor = 10;

// True if the fill opened, enlarged or reversed the position.
bool has_grown(const Position& before, const Position& after) {
  return after.size != 0 && (before.get_lots() < after.get_lots() || (before.size > 0) != (after.size > 0));
}

// Applies the trade to `position` and returns the realized profit. The rounding of a partial close stays in the cost of
// the rest, so no money is created or lost.
int64_t trade_position(const Market& market, Position& position, const FillTerms& terms) {
  const int64_t sign = get_sign(terms.side);
  const int64_t lot_value = terms.price * market.parameters.tick_lot_value;
  const int64_t closed = std::min(terms.size, position.get_closable_lots(terms.side));
  const auto released_cost =
      closed == 0 ? 0 : static_cast<int64_t>(divide_up(multiply(position.cost, closed), position.get_lots()));
  position.cost += sign * (terms.size - closed) * lot_value - released_cost;
  position.size += sign * terms.size;
  if (closed < terms.size) position.jump_count = market.jump_count;
  position.funding_index = position.size == 0 ? 0 : market.funding_index;
  return -sign * closed * lot_value - released_cost;
}

bool has_same_side(const Position& before, const Position& after) { return multiply(before.size, after.size) > 0; }

Wide compute_missing_margin(const Market& market, const Position& position) {
  const Margins margins = compute_position_margins(market, position);
  return std::max<Wide>(margins.initial - margins.equity, 0);
}

// The margin that a growing fill adds for the lots that it opens. A taker chose its loss against the current mark, and
// pays it too. A resting order did not, so its position bears that loss.
Wide compute_added_margin(const Market& market, const Position& before, const Position& after, const FillTerms& terms) {
  const int64_t kept_lots = has_same_side(before, after) ? before.get_lots() : 0;
  const bool is_resting = terms.releases_open_size;
  const int64_t price = is_resting ? std::min(terms.price, market.get_mark()) : market.get_mark();
  const auto compute_margin = [&](int64_t lots) {
    return market.compute_tiered_initial_margin(market.get_notional(price, lots), after.leverage);
  };
  const int64_t loss_ticks = is_resting ? 0 : std::max<int64_t>(get_sign(terms.side) * (terms.price - price), 0);
  return compute_margin(after.get_lots()) - compute_margin(kept_lots) +
         market.get_notional(loss_ticks, after.get_lots() - kept_lots);
}

// What moves from cross cash to an isolated position after a fill: the margin of the added lots, or everything back if
// it is flat.
Wide compute_isolated_transfer(const Market& market, const Position& before, const Position& after,
                               const FillTerms& terms) {
  if (after.size == 0) return -std::max<Wide>(after.isolated_margin, 0);
  if (!has_grown(before, after)) return 0;
  const bool keeps_loss = has_same_side(before, after);
  if (market.rules.isolates_added_margin)
    return compute_added_margin(market, before, after, terms) + (keeps_loss ? terms.fee : -after.isolated_margin);
  return std::max<Wide>(
      compute_missing_margin(market, after) - (keeps_loss ? compute_missing_margin(market, before) : 0), 0);
}

// Whether the fill enlarges an isolated position that is under water, or reverses one beyond its bankruptcy price.
bool breaks_isolation(const Market& market, const Position& before, const FillOutcome& outcome) {
  const Position& after = outcome.ledger.position;
  if (before.size == 0 || !has_grown(before, after)) return false;
  if (has_same_side(before, after)) return compute_position_margins(market, before).is_under_water();
  const Wide closing_fee = divide_up(multiply(outcome.terms.fee, before.get_lots()), outcome.terms.size);
  return before.isolated_margin + outcome.realized_pnl < closing_fee + compute_unsettled_funding(market, before);
}

bool exceeds_released_margin(const Margins& before, const Margins& after) {
  return before.equity - after.equity > before.maintenance - after.maintenance;
}

bool is_risk_acceptable(const Margins& before, const Margins& after) {
  if (after.equity >= after.initial) return true;
  return after.maintenance <= before.maintenance &&
         is_product_at_least(after.equity, before.maintenance, before.equity, after.maintenance);
}

// A close may cost what leaves maintenance margin beside the held losses. If those losses exceed the equity, the other
// side pays for the close, so it may cost only the maintenance margin that it releases.
bool is_close_acceptable(const Margins& before, const Margins& after) {
  if (after.equity - after.held_loss >= after.maintenance) return true;
  return is_risk_acceptable(before, after) &&
         (after.equity >= after.held_loss || !exceeds_released_margin(before, after));
}

// An account's first action in a block needs this for each of its positions. Inlining keeps the sums in registers.
[[gnu::always_inline]] inline void add_cross_share(Margins& margins, const Market& market, const Position& position) {
  margins.initial += market.compute_initial_margin(position.get_exposure(), position.leverage);
  if (position.size == 0) return;
  if (position.is_isolated()) {
    margins.initial -= market.compute_initial_margin(position.get_lots(), position.leverage);
    return;
  }
  margins.equity += compute_net_profit(market, position);
  margins.maintenance += market.compute_maintenance_margin(position.get_lots());
  if (!market.can_hold_equity()) return;
  margins.held += compute_held_equity(market, position);
  margins.held_loss += compute_held_loss(market, position);
  margins.kept_profit += compute_kept_profit(market, position);
}

// A group that had spent its kept profit before the pause can still close a position, at a cost of up to the
// maintenance margin that this releases.
bool spends_kept_profit(const Margins& before, const Margins& after, int64_t kept_profit_limit) {
  if (after.kept_profit == 0 || after.equity >= after.get_floor(kept_profit_limit)) return false;
  return before.equity >= before.kept_profit || exceeds_released_margin(before, after);
}

}  // namespace

Wide compute_frozen_gain(const Market& market, const Position& position, int64_t mark) {
  const auto compute_gain = [&](const std::array<MarkRange, 2>& ranges) {
    Wide gain = 0;
    for (const MarkRange& range : ranges) {
      if (range.high == 0) continue;
      gain = std::max(gain, market.get_notional(mark - (position.size > 0 ? range.low : range.high), position.size));
    }
    return gain;
  };
  Wide jump_gain = compute_gain(market.jump_marks);
  if (market.rules.keeps_only_earned_profit) {
    const size_t jump_count = std::min<size_t>(market.jump_count - position.jump_count, market.recent_jumps.size());
    MarkRange range;
    for (const int64_t old_mark : std::span(market.recent_jumps).last(jump_count)) range.add_mark(old_mark);
    jump_gain = std::min(jump_gain, compute_gain({range}));
  }
  return std::max(jump_gain,
                  std::min(compute_gain(market.daily_marks), market.get_notional(mark, position.size) - position.cost));
}

Margins compute_position_margins(const Market& market, const Position& position) {
  return {
      position.isolated_margin + compute_unrealized_pnl(market, position) - compute_unsettled_funding(market, position),
      market.compute_initial_margin(position.get_lots(), position.leverage),
      market.compute_maintenance_margin(position.get_lots()), compute_held_equity(market, position),
      compute_held_loss(market, position)};
}

Margins compute_cross_share(const Market& market, const Position& position) {
  Margins margins;
  add_cross_share(margins, market, position);
  return margins;
}

Margins compute_cross_margins(const State& state, const Account& account) {
  Margins margins{.equity = account.cash};
  for (const Position& position : account.positions) add_cross_share(margins, state.markets[position.market], position);
  return margins;
}

void update_cross_margins(const State& state, Account& account) {
  account.cross = compute_cross_margins(state, account);
  account.valuation_epoch = state.valuation_epoch;
}

int64_t compute_bankruptcy_price(const Market& market, const Position& position, const Margins& group, Wide floor) {
  const Wide spendable = std::max<Wide>(group.equity - floor, 0);
  // The deficit of an inherited bankruptcy falls on each position up to its loss since entry.
  const Wide equity = group.equity < 0 ? std::clamp<Wide>(compute_net_profit(market, position), group.equity, 0)
                                       : scale_down(spendable, market.compute_maintenance_margin(position.get_lots()),
                                                    group.maintenance);
  const Wide ticks = divide_down(equity, multiply(position.get_lots(), market.parameters.tick_lot_value));
  // The cap keeps a fill's amounts within 64 bits.
  const int64_t highest = clamp_to(
      divide_down(max_money, multiply(position.get_lots(), market.parameters.tick_lot_value)), 1, market.max_price);
  return clamp_to(market.get_mark() - get_sign(position.get_side()) * ticks, 1, highest);
}

Wide compute_free_equity(const Margins& margins, Wide notional) {
  const Wide required = std::max(margins.initial, divide_up(notional, withdrawal_notional_divisor));
  return std::max<Wide>(margins.equity - margins.held - required, 0);
}

TradingRefusal get_held_equity_refusal(const State& state, const Account& account) {
  const bool lacks_mark = std::ranges::any_of(account.positions, [&](const Position& position) {
    return position.size != 0 && !position.is_isolated() && state.markets[position.market].holds_notional;
  });
  return lacks_mark ? TradingRefusal::stale_oracle : TradingRefusal::insufficient_margin;
}

FillOutcome compute_fill(const Market& market, const Ledger& before, const FillTerms& terms) {
  FillOutcome outcome{terms, before, compute_exact_funding(market, before.position)};
  Ledger& after = outcome.ledger;
  outcome.realized_pnl = trade_position(market, after.position, terms);
  if (terms.releases_open_size) after.position.open_size[terms.side] -= terms.size;

  const Wide amount = Wide{outcome.realized_pnl} - terms.fee - divide_up(outcome.exact_funding, ppb_scale);
  if (after.position.is_isolated()) {
    after.position.isolated_margin += amount;
    const Wide transfer = compute_isolated_transfer(market, before.position, after.position, terms);
    after.position.isolated_margin += transfer;
    after.cash -= transfer;
    outcome.breaks_isolation = breaks_isolation(market, before.position, outcome);
  } else {
    after.cash += amount;
  }
  after.cross =
      before.cross - compute_cross_share(market, before.position) + compute_cross_share(market, after.position);
  after.cross.equity += after.cash - before.cash;
  return outcome;
}

bool is_fill_allowed(const Market& market, const Ledger& before, const FillOutcome& outcome) {
  const Ledger& after = outcome.ledger;
  const Position& position = after.position;
  const bool is_growing = has_grown(before.position, position);
  if (is_growing) {
    if (position.get_lots() > max_size || std::abs(position.cost) > max_notional ||
        multiply(position.get_lots(), market.lot_value) > max_notional) {
      return false;
    }
    if (position.is_isolated()) {
      const Margins own = compute_position_margins(market, position);
      if (market.rules.isolates_added_margin && outcome.terms.releases_open_size && own.is_under_water()) return false;
      return !outcome.breaks_isolation && own.equity >= own.held && after.cross.has_initial_margin();
    }
    if (after.cross.held > 0) return after.cross.has_initial_margin();
  }
  const auto is_acceptable =
      !is_growing && market.rules.allows_closes_above_maintenance ? is_close_acceptable : is_risk_acceptable;
  if (!position.is_isolated())
    return is_acceptable(before.cross, after.cross) &&
           !spends_kept_profit(before.cross, after.cross, before.kept_profit_limit);
  return is_acceptable(compute_position_margins(market, before.position), compute_position_margins(market, position));
}

}  // namespace tuvalo::exchange
