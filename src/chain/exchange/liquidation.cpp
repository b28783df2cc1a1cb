#include "exchange/liquidation.hpp"

#include "exchange/bulk_cancel.hpp"
#include "exchange/deleveraging.hpp"
#include "exchange/margin.hpp"
#include "exchange/matching.hpp"
#include "exchange/prefetch.hpp"
#include "exchange/triggers.hpp"

namespace tuvalo::exchange {
namespace {

constexpr int64_t max_slices_per_position = 5;
// The fixed cost of one account's turn, in the units of `liquidation_work_per_block`.
constexpr int64_t work_per_account = 4;

enum class TurnKind : uint8_t {
  first,    // Restores maintenance margin.
  resumed,  // The same, after the previous block's budget interrupted it.
  closing   // Closes every position.
};

// One turn of one margin group.
class GroupLiquidation {
 public:
  GroupLiquidation(State& state, AccountIndex index, std::optional<MarketId> isolated_market, TurnKind kind)
      : state_(state), index_(index), account_(state.accounts[index]), isolated_market_(isolated_market), kind_(kind) {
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

    // Half of the budget stays for deleveraging, or a supply of one-lot orders would make the turns last for ever.
    const int64_t kept_steps = kind_ == TurnKind::first ? 0 : budget.liquidation_steps / 2;
    const int64_t kept_work = kind_ == TurnKind::first ? 0 : budget.liquidation_work / 2;
    budget.liquidation_steps -= kept_steps;
    budget.liquidation_work -= kept_work;
    for (Position* position : positions_) sell_on_book(*position);
    // Valuing the makers of one slice can overdraw the book's half. That is charged after deleveraging.
    const int64_t overdrawn_work = std::max<int64_t>(-budget.liquidation_work, 0);
    budget.liquidation_steps += kept_steps;
    budget.liquidation_work += kept_work + overdrawn_work;
    for (Position* position : positions_) deleverage(*position);
    budget.liquidation_work -= overdrawn_work;

    is_liquidating = get_margins().is_under_water();
    if (kind_ != TurnKind::closing && !budget.can_liquidate() && get_margins().needs_backstop())
      state_.interrupted_liquidation = index_;
  }

 private:
  void add_position(Position& position) {
    const Market& market = state_.markets[position.market];
    if (position.size == 0 || !market.is_fresh(state_.time_ms)) return;
    positions_.push_back(&position);
    settled_maintenance_ += compute_settled_maintenance(market, position);
  }

  // Its cost does not depend on the number of positions.
  Margins get_margins() const {
    return release_settled_maintenance(get_group_margins(state_, account_, *positions_.front()), settled_maintenance_);
  }

  // Sends slices of `position` to the book until the turn's goal is met or a slice does not fill.
  void sell_on_book(Position& position) {
    Market& market = state_.markets[position.market];
    const Side side = get_opposite(position.get_side());
    const auto slice =
        static_cast<int64_t>(std::max(divide_up(market.parameters.liquidation_slice_notional.value, market.lot_value),
                                      divide_up(position.get_lots(), max_slices_per_position)));
    while (position.size != 0 && !market.is_settled() && state_.budget.can_liquidate()) {
      const Margins margins = get_margins();
      if (kind_ != TurnKind::closing && !margins.is_under_water()) return;
      Taker taker{.account = index_,
                  .side = side,
                  .limit_price = compute_bankruptcy_price(market, position, margins, account_.kept_profit_limit),
                  .remaining_size = std::min(slice, position.get_lots()),
                  .reduce_only = true,
                  .is_liquidation = true,
                  .steps_left = state_.budget.liquidation_steps};
      match(state_, market, taker);
      state_.budget.liquidation_steps = taker.steps_left;
      if (taker.remaining_size > 0) return;
    }
  }

  void deleverage(Position& position) {
    if (position.size == 0 || !state_.budget.can_liquidate()) return;
    const Market& market = state_.markets[position.market];
    const Margins margins = get_margins();
    if (kind_ != TurnKind::closing && !margins.needs_backstop()) return;
    // Final settlement closes a solvent group's position at a better price.
    if (market.has_final_mark() && margins.equity >= 0) return;
    settled_maintenance_ -= compute_settled_maintenance(market, position);
    deleverage_position(state_, index_, position,
                        compute_bankruptcy_price(market, position, margins, account_.kept_profit_limit));
    settled_maintenance_ += compute_settled_maintenance(market, position);
  }

  State& state_;
  AccountIndex index_;
  Account& account_;
  std::optional<MarketId> isolated_market_;
  TurnKind kind_;
  boost::container::small_vector<Position*, 8> positions_;  // The group's open positions that have a fresh mark.
  Wide settled_maintenance_ = 0;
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

void run_turn(State& state, AccountIndex index, TurnKind kind, absl::FunctionRef<GroupList()> list_groups) {
  const int64_t trigger_steps = state.accounts[index].trigger_count > 0 ? fire_account_triggers(state, index) : 0;
  state.budget.liquidation_work -= work_per_account + state.accounts[index].open_position_count;
  for (const std::optional<MarketId> group : list_groups()) GroupLiquidation(state, index, group, kind).run();
  // Charged last, so that an account's trigger orders cannot exhaust the budget of its own liquidation.
  state.budget.liquidation_steps -= trigger_steps;
  // The review gives it new levels, and another turn if it is still under water.
  state.queue_review(index);
}

void liquidate_account(State& state, AccountIndex index, TurnKind kind) {
  run_turn(state, index, kind,
           [&] { return select_groups(state.accounts[index], [](const Position& /*position*/) { return true; }); });
}

GroupList list_bankrupt_groups(State& state, AccountIndex index, bool needs_fresh_mark) {
  Account& account = state.accounts[index];
  return select_groups(account, [&](const Position& position) {
    return (!needs_fresh_mark || state.markets[position.market].is_fresh(state.time_ms)) &&
           get_group_margins(state, account, position).equity < 0;
  });
}

}  // namespace

void close_groups(State& state, AccountIndex index, absl::FunctionRef<GroupList()> list_groups) {
  run_turn(state, index, TurnKind::closing, list_groups);
}

void close_inherited_bankruptcies(State& state) {
  std::erase_if(state.inherited_bankruptcies, [&](AccountIndex index) {
    const auto list_groups = [&] { return list_bankrupt_groups(state, index, /*needs_fresh_mark=*/true); };
    if (!list_groups().empty()) {
      const int64_t steps = std::exchange(state.budget.liquidation_steps, max_money);
      const int64_t work = std::exchange(state.budget.liquidation_work, max_money);
      close_groups(state, index, list_groups);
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
