#include "exchange/liquidation.hpp"

#include "exchange/bulk_cancel.hpp"
#include "exchange/collateral.hpp"
#include "exchange/deleveraging.hpp"
#include "exchange/fees.hpp"
#include "exchange/margin.hpp"
#include "exchange/matching.hpp"
#include "exchange/prefetch.hpp"
#include "exchange/triggers.hpp"

namespace tuvalo::exchange {
namespace {

constexpr int64_t max_slices_per_position = 5;

enum class TurnKind : uint8_t {
  first,    // Restores maintenance margin.
  resumed,  // The same, after the previous block's budget interrupted it.
  closing   // Makes the group safe for the rest of the move.
};

// Of two prices, the better one for a taker on `side`.
int64_t select_better_price(Side side, int64_t first, int64_t second) {
  return side == Side::buy ? std::min(first, second) : std::max(first, second);
}

// The limit at which a liquidation's least fee leaves a net price no worse than `price`.
int64_t add_fee_to_limit(const Market& market, Side side, int64_t price) {
  const int64_t divisor = ppm_scale + get_sign(side) * get_min_liquidation_fee_ppm(market);
  return static_cast<int64_t>((side == Side::buy ? divide_down : divide_up)(multiply(price, ppm_scale), divisor));
}

int64_t compute_slice_lots(const Market& market, const Position& position) {
  return static_cast<int64_t>(std::max(divide_up(market.parameters.liquidation_slice_notional.value, market.lot_value),
                                       divide_up(position.get_lots(), max_slices_per_position)));
}

// One turn of one margin group.
class GroupLiquidation {
 public:
  GroupLiquidation(State& state, AccountIndex index, std::optional<MarketId> isolated_market, TurnKind kind,
                   ClosingStepFinder find_closing_step)
      : state_(state),
        index_(index),
        account_(state.accounts[index]),
        isolated_market_(isolated_market),
        kind_(kind),
        find_closing_step_(find_closing_step),
        is_limited_(state.rules.limits_forced_closes) {
    if (isolated_market) {
      add_position(*account_.positions.find(*isolated_market));
      return;
    }
    for (Position& position : account_.positions) {
      if (!position.is_isolated()) add_position(position);
    }
  }

  void run() {
    if (positions_.empty() || (kind_ != TurnKind::closing && !get_margins().is_under_water())) return;
    bool& is_liquidating = isolated_market_ ? positions_.front()->is_liquidating : account_.is_liquidating;
    if (!std::exchange(is_liquidating, true)) {
      const Margins margins = get_margins();
      state_.emit(index_, protocol::LiquidationEvent{isolated_market_, saturate_money(margins.equity),
                                                     saturate_money(margins.maintenance)});
    }
    const CancelFilter filter{
        .market = isolated_market_, .spares_protective = true, .spares_due_isolated_triggers = !isolated_market_};
    BlockBudget& budget = state_.budget;
    budget.liquidation_work -=
        std::ssize(positions_) + cancel_orders(state_, index_, filter, CancelReason::liquidation);
    std::ranges::sort(positions_, {}, [&](const Position* position) {
      return std::pair(-state_.markets[position->market].compute_maintenance_margin(position->get_lots()),
                       position->market);
    });

    if (is_limited_) fills_left_ = compute_turn_steps(notional_);
    const int64_t kept_steps = compute_kept_budget(&CascadeLimits::liquidation_steps);
    const int64_t kept_work = compute_kept_budget(&CascadeLimits::liquidation_work);
    budget.liquidation_steps -= kept_steps;
    budget.liquidation_work -= kept_work;
    for (Position* position : positions_) sell_on_book(*position);
    const bool is_allowance_used = !has_allowance();
    // Valuing the makers of one slice can overdraw the book's half. That is charged after deleveraging.
    const int64_t overdrawn_work = std::max<int64_t>(-budget.liquidation_work, 0);
    budget.liquidation_steps += kept_steps;
    budget.liquidation_work += kept_work + overdrawn_work;
    if (!is_limited_ || needs_deleveraging(is_allowance_used)) {
      for (Position* position : positions_) deleverage(*position);
    }
    budget.liquidation_work -= overdrawn_work;

    // A group that the book has only carried to a later step gets no second event there.
    is_liquidating = get_margins().is_under_water() ||
                     (is_limited_ && kind_ == TurnKind::closing && compute_margins_at_reports().is_under_water());
    if (kind_ != TurnKind::closing && !budget.can_liquidate() && get_margins().needs_backstop())
      state_.interrupted_liquidation = index_;
  }

 private:
  void add_position(Position& position) {
    const Market& market = state_.markets[position.market];
    if (position.size == 0 || !market.is_fresh(state_.time_ms)) return;
    positions_.push_back(&position);
    notional_ += multiply(position.get_lots(), market.lot_value);
    settled_maintenance_ += compute_settled_maintenance(market, position);
  }

  // Its cost does not depend on the number of positions.
  Margins get_margins() const {
    return release_settled_maintenance(get_group_margins(state_, account_, *positions_.front()), settled_maintenance_);
  }

  Margins compute_margins_at_reports() const {
    Margins margins = get_margins();
    for (const Position* position : positions_) {
      const Market& market = state_.markets[position->market];
      if (market.get_mark() == market.get_report()) continue;
      margins.equity -= compute_loss(market, *position, market.get_report());
      margins.maintenance -= market.compute_maintenance_margin(position->get_lots());
      if (!market.is_settled())
        margins.maintenance +=
            market.compute_tiered_maintenance_margin(market.get_notional(market.get_report(), position->get_lots()));
    }
    return margins;
  }

  // What the book may not use of the block's `budget`. A turn gets up to half of a whole block's, so a
  // supply of one-lot orders cannot postpone deleveraging. A turn that gets less leaves no budget for deleveraging, and
  // so waits for the next block.
  int64_t compute_kept_budget(int64_t CascadeLimits::* budget) const {
    const int64_t remainder = state_.budget.*budget;
    if (!is_limited_) return kind_ == TurnKind::first ? 0 : remainder / 2;
    const int64_t limit = state_.budget.initial_limits.*budget;
    return std::max<int64_t>(remainder - (limit - limit / 2), 0);
  }

  // Cancelling an order that cannot fill uses the block's budget, but none of `fills_left_`.
  bool has_allowance() const { return fills_left_ > 0 && state_.budget.can_liquidate(); }

  // Whether the turn has reached its goal.
  bool check_safety() {
    if (get_margins().is_under_water()) return false;
    if (kind_ != TurnKind::closing) return true;
    if (!is_limited_) return false;
    state_.budget.liquidation_work -= std::ssize(positions_) / positions_per_work_unit;
    return !compute_margins_at_reports().is_under_water() && !find_closing_step_(isolated_market_);
  }

  // A group that the book has carried to a later step gets another turn there, unless it has used its allowance.
  bool needs_deleveraging(bool is_allowance_used) const {
    if (kind_ != TurnKind::closing) return get_margins().needs_backstop();
    const std::optional<int64_t> step = find_closing_step_(isolated_market_);
    return step && (*step == state_.move.step || is_allowance_used);
  }

  int64_t compute_limit_price(const Market& market, const Position& position) const {
    const Margins margins = get_margins();
    const Wide floor = std::max<Wide>(margins.get_floor(account_.kept_profit_limit),
                                      isolated_market_ ? 0 : state_.move.get_floor(index_));
    const int64_t price = compute_bankruptcy_price(market, position, margins, floor);
    const Side side = get_opposite(position.get_side());
    return is_limited_ ? select_better_price(side, price, market.compute_band_limit(market.get_mark(), side)) : price;
  }

  // Sends slices of `position` to the book until the turn's goal is met or a slice does not fill.
  void sell_on_book(Position& position) {
    Market& market = state_.markets[position.market];
    const Side side = get_opposite(position.get_side());
    const int64_t slice = compute_slice_lots(market, position);
    while (position.size != 0 && !market.is_settled() && has_allowance() && !check_safety()) {
      const int64_t size = std::min(slice, position.get_lots());
      Taker taker{.account = index_,
                  .side = side,
                  .limit_price = add_fee_to_limit(market, side, compute_limit_price(market, position)),
                  .remaining_size = size,
                  .reduce_only = true,
                  .is_liquidation = true,
                  .stops_after_fill = is_limited_,
                  .steps_left = state_.budget.liquidation_steps};
      match(state_, market, taker);
      state_.budget.liquidation_steps = taker.steps_left;
      if (is_limited_ ? taker.remaining_size == size : taker.remaining_size > 0) return;
      --fills_left_;
    }
  }

  void deleverage(Position& position) {
    if (position.size == 0 || !state_.budget.can_liquidate()) return;
    const Market& market = state_.markets[position.market];
    const Margins margins = get_margins();
    if (is_limited_ ? check_safety() : kind_ != TurnKind::closing && !margins.needs_backstop()) return;
    // Final settlement closes a solvent group's position at a better price.
    if (market.has_final_mark() && margins.equity >= 0) return;
    int64_t price = compute_limit_price(market, position);
    int64_t max_lots = max_size;
    if (is_limited_) {
      // The other side gets the mark. Only from a group that the reports bankrupt does it get more, up to the report.
      state_.budget.liquidation_work -= std::ssize(positions_) / positions_per_work_unit;
      const bool is_solvent = compute_margins_at_reports().equity >= 0;
      const Side side = get_opposite(position.get_side());
      const int64_t worst_price = is_solvent
                                      ? market.get_mark()
                                      : select_better_price(get_opposite(side), market.get_mark(), market.get_report());
      price = select_better_price(side, price, worst_price);
      if (is_solvent) max_lots = compute_slice_lots(market, position);
    }
    settled_maintenance_ -= compute_settled_maintenance(market, position);
    deleverage_position(state_, index_, position, price, max_lots, [&] { return is_limited_ && check_safety(); });
    settled_maintenance_ += compute_settled_maintenance(market, position);
  }

  State& state_;
  AccountIndex index_;
  Account& account_;
  std::optional<MarketId> isolated_market_;
  TurnKind kind_;
  ClosingStepFinder find_closing_step_;
  bool is_limited_;                                         // Rules::limits_forced_closes.
  boost::container::small_vector<Position*, 8> positions_;  // The group's open positions that have a fresh mark.
  Wide settled_maintenance_ = 0;
  Wide notional_ = 0;  // Of `positions_`, when the turn began.
  int64_t fills_left_ = INT64_MAX;
};

// The groups of `account` that have a position for which `is_selected` is true.
GroupList select_groups(const Account& account, const auto& is_selected) {
  GroupList groups;
  bool has_cross_position = false;
  for (const Position& position : account.positions) {
    if (position.size == 0 || !is_selected(position)) continue;
    if (position.is_isolated()) groups.emplace_back(position.market);
    has_cross_position = has_cross_position || !position.is_isolated();
  }
  if (has_cross_position) groups.emplace_back();
  return groups;
}

void run_turn(State& state, AccountIndex index, TurnKind kind, absl::FunctionRef<GroupList()> list_groups,
              ClosingStepFinder find_closing_step) {
  const bool has_triggers = state.accounts[index].trigger_count > 0;
  const bool has_closing_stops = has_triggers && kind == TurnKind::closing && state.rules.fires_stops_before_closing;
  GroupList groups = has_closing_stops ? list_groups() : GroupList();
  const int64_t trigger_steps = has_triggers ? fire_account_triggers(state, index, groups) : 0;
  state.budget.liquidation_work -= compute_turn_work(state.accounts[index]);
  if (!has_closing_stops) groups = list_groups();
  for (const std::optional<MarketId> group : groups) {
    // Stops that only postpone the closing step would otherwise gain a turn each.
    if (!has_closing_stops || find_closing_step(group))
      GroupLiquidation(state, index, group, kind, find_closing_step).run();
  }
  // Charged last, so that an account's trigger orders cannot exhaust the budget of its own liquidation.
  state.budget.liquidation_steps -= trigger_steps;
  // The review gives it new levels, and another turn if it is still under water.
  state.queue_review(index);
}

void liquidate_account(State& state, AccountIndex index, TurnKind kind) {
  run_turn(
      state, index, kind,
      [&] { return select_groups(state.accounts[index], [](const Position& /*position*/) { return true; }); },
      [](std::optional<MarketId> /*group*/) { return std::optional<int64_t>(); });
}

GroupList list_bankrupt_groups(State& state, AccountIndex index, bool needs_fresh_mark) {
  Account& account = state.accounts[index];
  return select_groups(account, [&](const Position& position) {
    return (!needs_fresh_mark || state.markets[position.market].is_fresh(state.time_ms)) &&
           get_group_margins(state, account, position).equity < 0;
  });
}

}  // namespace

void close_groups(State& state, AccountIndex index, absl::FunctionRef<GroupList()> list_groups,
                  ClosingStepFinder find_closing_step) {
  run_turn(state, index, TurnKind::closing, list_groups, find_closing_step);
}

void close_inherited_bankruptcies(State& state) {
  std::erase_if(state.inherited_bankruptcies, [&](AccountIndex index) {
    const auto list_groups = [&] { return list_bankrupt_groups(state, index, /*needs_fresh_mark=*/true); };
    if (!list_groups().empty()) {
      const int64_t steps = std::exchange(state.budget.liquidation_steps, max_money);
      const int64_t work = std::exchange(state.budget.liquidation_work, max_money);
      close_groups(state, index, list_groups,
                   [&](std::optional<MarketId> /*group*/) { return std::optional(state.move.step); });
      state.budget.liquidation_steps = steps;
      state.budget.liquidation_work = work;
    }
    return list_bankrupt_groups(state, index, /*needs_fresh_mark=*/false).empty();
  });
}

void run_liquidations(State& state) {
  if (const auto index = std::exchange(state.interrupted_liquidation, std::nullopt))
    liquidate_account(state, *index, TurnKind::resumed);
  auto& queue = state.liquidation_queue;
  AccountPrefetcher prefetcher(state);
  while (state.budget.can_liquidate() && !queue.empty()) {
    prefetcher.advance(queue.begin(), queue.end(), &RankedAccount::second);
    const AccountIndex index = queue.extract(queue.begin()).value().second;
    state.accounts[index].liquidation_priority = no_level;
    liquidate_account(state, index, TurnKind::first);
  }
}

}  // namespace tuvalo::exchange
