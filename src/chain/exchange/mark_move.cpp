#include "exchange/mark_move.hpp"

#include "exchange/liquidation.hpp"
#include "exchange/margin.hpp"
#include "exchange/market_state.hpp"
#include "exchange/prefetch.hpp"
#include "exchange/review.hpp"

namespace tuvalo::exchange {
namespace {

// Rounded toward the start of the move.
int64_t compute_moved_ticks(const Market& market, int64_t step, int64_t step_count) {
  if (step == 0) return 0;
  const auto ticks = static_cast<int64_t>(divide_down(multiply(std::abs(market.move_ticks), step), step_count));
  return market.move_ticks < 0 ? -ticks : ticks;
}

// The equity of one margin group along the current move.
class EquityPath {
 public:
  EquityPath(const State& state, Wide cash, Wide kept_profit_limit = 0, Wide hedge_floor = 0)
      : state_(state),
        move_(state.move),
        start_equity_(cash),
        equity_(cash),
        kept_profit_limit_(kept_profit_limit),
        hedge_floor_(hedge_floor) {}

  void add_position(const Position& position) {
    const Market& market = state_.markets[position.market];
    const Wide tick_value = multiply(position.size, market.parameters.tick_lot_value);
    const Wide profit = compute_net_profit(market, position);
    equity_ += profit;
    const int64_t moved_ticks = compute_moved_ticks(market, move_.step, move_.step_count);
    start_equity_ += profit - tick_value * moved_ticks;
    if (market.move_funding != 0) {
      const Wide funding = compute_exact_funding(market, position) + position.size * market.move_funding;
      start_equity_ -= divide_up(funding, ppb_scale) - compute_unsettled_funding(market, position);
    }
    exact_funding_ += position.size * (market.move_funding + market.applied_funding);
    kept_profit_ += compute_kept_profit(market, position);
    const Wide change = tick_value * market.move_ticks;
    (change < 0 ? loss_ : gain_) += change < 0 ? -change : change;
    if (change != 0 && market.awaits_correction) {
      const Wide kept_profit = compute_frozen_gain(market, position, market.get_mark() - moved_ticks);
      corrected_profit_ = corrected_profit_.value_or(0) + std::clamp<Wide>(-change, 0, kept_profit);
    }
    // Rounding toward the start only delays a loss, but it can withhold one tick of a gain.
    if (change > 0 && std::abs(market.move_ticks) != move_.step_count)
      rounding_ += tick_value < 0 ? -tick_value : tick_value;
    is_moving_ = is_moving_ || market.is_moving();
  }

  // The step before the first later one at which the spendable equity may be used up. Two lines bound the equity from
  // below: one counts only the losses, and the other also counts the gains less their rounding.
  std::optional<int64_t> find_closing_step() const {
    const Wide start = start_equity_ - compute_floor();
    if (start >= loss_ || !is_moving_) return std::nullopt;
    const int64_t step = std::max(move_.step, start < 0 ? 0 : find_root(start, loss_));
    const Wide equity = start - rounding_;
    if (!is_product_at_least(gain_ - loss_, step + 1, -equity, move_.step_count)) return step;
    if (equity + gain_ >= loss_) return std::nullopt;
    return find_root(equity, loss_ - gain_);
  }

 private:
  // The equity that the move must leave. Another market's kept profit must not stop a correction, or the group would
  // close at the wrong mark. So a correction may take back its own kept profit. Only the end of the move counts, or
  // the first step's rounding or funding would close a group at its floor in a move that gains.
  Wide compute_floor() const {
    Wide floor = std::clamp<Wide>(equity_, 0, std::min(kept_profit_, kept_profit_limit_));
    if (corrected_profit_)
      floor = std::clamp<Wide>(start_equity_ + divide_up(exact_funding_, ppb_scale) - *corrected_profit_, 0, floor);
    floor = std::max(floor, std::min(equity_, hedge_floor_));
    return start_equity_ + gain_ - loss_ >= floor ? 0 : floor;
  }

  // The last step at which `equity` pays for its share of `loss`.
  int64_t find_root(Wide equity, Wide loss) const {
    return static_cast<int64_t>(scale_down(move_.step_count, equity, loss));
  }

  const State& state_;
  const MarkMove& move_;
  Wide start_equity_;  // At the marks of step 0, after the move's funding.
  Wide equity_;        // At the current marks.
  Wide kept_profit_limit_;
  Wide hedge_floor_;  // See MarkMove::floors.
  Wide kept_profit_ = 0;
  // If the move corrects a kept mark of the group, the formerly kept profit that it takes back.
  std::optional<Wide> corrected_profit_;
  Wide exact_funding_ = 0;  // What the move charges, in 10^-9 micro-USD.
  Wide loss_ = 0;
  Wide gain_ = 0;
  Wide rounding_ = 0;
  bool is_moving_ = false;
};

std::optional<int64_t> find_closing_step(const State& state, AccountIndex index,
                                         std::optional<MarketId> isolated_market) {
  const Account& account = state.accounts[index];
  if (isolated_market) {
    const Position& position = *account.positions.find(*isolated_market);
    EquityPath isolated(state, position.isolated_margin);
    if (position.size != 0) isolated.add_position(position);
    return isolated.find_closing_step();
  }
  EquityPath cross(state, account.cash, account.kept_profit_limit, state.move.get_floor(index));
  for (const Position& position : account.positions) {
    if (position.size != 0 && !position.is_isolated()) cross.add_position(position);
  }
  return cross.find_closing_step();
}

// Calls `visit(isolated_market, step)` for each group of `account` that must close during the move.
void visit_closing_groups(const State& state, AccountIndex account, const auto& visit) {
  const auto visit_group = [&](std::optional<MarketId> group) {
    if (const auto step = find_closing_step(state, account, group)) visit(group, *step);
  };
  for (const Position& position : state.accounts[account].positions) {
    if (position.size != 0 && position.is_isolated()) visit_group(position.market);
  }
  visit_group(std::nullopt);
}

void check_account(State& state, AccountIndex index) {
  int64_t closing_step = no_level;
  visit_closing_groups(state, index, [&](std::optional<MarketId> /*isolated_market*/, int64_t step) {
    closing_step = closing_step == no_level ? step : std::min(closing_step, step);
  });
  state.move.set_closing_step(index, closing_step);
}

void start_move(State& state) {
  for (Market& market : state.markets) {
    if (!market.is_fresh(state.time_ms)) continue;
    market.move_ticks = market.get_report() - market.get_mark();
    market.move_funding = market.due_funding;
    if (market.is_moving())
      state.move.step_count = std::max<int64_t>({state.move.step_count, std::abs(market.move_ticks), 1});
  }
  if (state.move.is_active()) state.move.changed_accounts.assign(state.review_queue.begin(), state.review_queue.end());
}

// The move ends early if a market lost its fresh price, or if a later report has taken back a part of its distance.
int64_t find_last_step(const State& state) {
  const MarkMove& move = state.move;
  int64_t last_step = move.step_count;
  for (const Market& market : state.markets) {
    if (!market.is_moving()) continue;
    if (!market.is_fresh(state.time_ms)) return move.step;
    const int64_t start = market.get_mark() - compute_moved_ticks(market, move.step, move.step_count);
    const int64_t reported_ticks = market.move_ticks > 0 ? market.get_report() - start : start - market.get_report();
    const int64_t max_ticks = std::max<int64_t>(reported_ticks, 0) + market.compute_lag_tolerance();
    if (max_ticks < std::abs(market.move_ticks))
      last_step = std::min<int64_t>(last_step, multiply(max_ticks, move.step_count) / std::abs(market.move_ticks));
  }
  return std::max(last_step, move.step);
}

void advance_marks(State& state, int64_t step) {
  MarkMove& move = state.move;
  if (step == move.step) return;
  for (Market& market : state.markets) {
    if (market.move_funding != 0) {
      market.funding_drift += compute_funding_drift(market.move_funding);
      market.funding_index += market.move_funding;
      market.applied_funding = std::exchange(market.move_funding, 0);
      market.due_funding -= market.applied_funding;
    }
    if (market.move_ticks == 0) continue;
    market.set_mark(market.get_mark() + compute_moved_ticks(market, step, move.step_count) -
                    compute_moved_ticks(market, move.step, move.step_count));
    for (const Side side : both_sides)
      state.trailing_stops[market.id][side].record_mark(-get_sign(side) * market.get_mark());
  }
  move.step = step;
  state.budget.liquidation_work -= std::ssize(state.markets) / positions_per_work_unit;
  state.invalidate_valuations();
}

// Finds the accounts whose review level lies within the move. Returns false if the block's budget ran out first.
bool discover_closing_accounts(State& state) {
  const MarkMove& move = state.move;
  return discover_accounts(state, [&](const Market& market, Side side) {
    const int64_t ticks_left = market.move_ticks - compute_moved_ticks(market, move.step, move.step_count);
    return market.get_review_level(side) - compute_funding_drift(market.move_funding) +
           std::min<int64_t>(get_sign(side) * ticks_left, 0) * market.parameters.tick_lot_value;
  });
}

void close_account(State& state, AccountIndex index, int64_t last_step) {
  const auto list_groups = [&] {
    GroupList groups;
    visit_closing_groups(state, index, [&](std::optional<MarketId> isolated_market, int64_t step) {
      if (step == state.move.step) groups.push_back(isolated_market);
    });
    return groups;
  };
  close_groups(state, index, list_groups, [&](std::optional<MarketId> group) {
    const std::optional<int64_t> step = find_closing_step(state, index, group);
    return step && *step < last_step ? step : std::nullopt;
  });
  state.budget.liquidation_work -= check_changed_accounts(state);
}

// Returns false if the block's budget ran out before the move's last step.
bool continue_move(State& state) {
  MarkMove& move = state.move;
  const int64_t last_step = find_last_step(state);
  const bool is_discovered = last_step == move.step || discover_closing_accounts(state);
  check_changed_accounts(state);
  if (!is_discovered) return false;
  AccountPrefetcher prefetcher(state);
  while (!move.closing_queue.empty() && move.closing_queue.begin()->first < last_step) {
    if (!state.budget.can_liquidate()) return false;
    prefetcher.advance(move.closing_queue.begin(), move.closing_queue.end(), &RankedAccount::second);
    const auto [step, account] = *move.closing_queue.begin();
    advance_marks(state, step);
    close_account(state, account, last_step);
  }
  advance_marks(state, last_step);
  return true;
}

void finish_move(State& state) {
  const bool is_complete = state.move.step == state.move.step_count;
  state.move = {};
  for (Market& market : state.markets) {
    const bool has_reached_report = (is_complete && market.move_ticks != 0) || market.get_mark() == market.get_report();
    if (has_reached_report && market.is_mark_trusted(state.time_ms)) market.awaits_correction = false;
    market.move_ticks = 0;
    market.move_funding = 0;
    market.applied_funding = 0;
  }
}

}  // namespace

void move_marks(State& state) {
  close_inherited_bankruptcies(state);
  // A move checks the whole review queue, so it waits until that holds no more than one block's accounts.
  if (!state.move.is_active() && !state.is_review_behind) start_move(state);
  if (!state.move.is_active() || continue_move(state)) finish_move(state);
  derive_reported_markets(state);
}

int64_t check_changed_accounts(State& state) {
  std::vector<AccountIndex>& accounts = state.move.changed_accounts;
  std::ranges::sort(accounts);
  accounts.erase(std::unique(accounts.begin(), accounts.end()), accounts.end());
  int64_t work = 0;
  AccountPrefetcher prefetcher(state);
  for (auto account = accounts.begin(); account != accounts.end(); ++account) {
    prefetcher.advance(account, accounts.end());
    check_account(state, *account);
    work += state.accounts[*account].open_position_count / positions_per_work_unit;
  }
  accounts.clear();
  return work;
}

void derive_reported_markets(State& state) {
  for (Market& market : state.markets) {
    market.at_report.reset();
    if (!market.is_lagging(state.time_ms)) continue;
    Market reported{.status = market.status, .parameters = market.parameters, .funding_index = market.funding_index};
    reported.rules = market.rules;
    reported.mark = market.get_report();
    reported.announced_price = market.announced_price;
    reported.holds_notional = market.holds_notional;
    reported.daily_marks = market.daily_marks;
    reported.derive_values();
    market.at_report = std::make_shared<const Market>(std::move(reported));
  }
}

}  // namespace tuvalo::exchange
