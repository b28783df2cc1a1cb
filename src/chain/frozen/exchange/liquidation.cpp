#include "frozen/exchange/liquidation.hpp"

#include "frozen/exchange/bulk_cancel.hpp"
#include "frozen/exchange/deleveraging.hpp"
#include "frozen/exchange/margin.hpp"
#include "frozen/exchange/matching.hpp"
#include "frozen/exchange/prefetch.hpp"
#include "frozen/exchange/review.hpp"
#include "frozen/exchange/settlement.hpp"
#include "frozen/exchange/triggers.hpp"

namespace tuvalo::frozen::exchange {
namespace {

constexpr int64_t max_slices_per_position = 5;
// The fixed cost of one account's turn, in the units of `liquidation_work_per_block`.
constexpr int64_t work_per_account = 4;

// Values one margin group while its positions close, at a cost that does not depend on their number.
class GroupValuation {
 public:
  GroupValuation(const State& state, Account& account, std::span<Position*> fresh_positions)
      : state_(state),
        account_(account),
        member_(*fresh_positions.front()),
        other_loss_(compute_group_loss(state, account, member_)) {
    for (const Position* position : fresh_positions)
      settled_maintenance_ += compute_settled_maintenance(state, *position);
  }

  Margins get_margins() const {
    return release_settled_maintenance(get_group_margins(state_, account_, member_), settled_maintenance_);
  }

  // Only `reduce` may change `position` or ask for its bankruptcy price.
  void reduce_position(const Position& position, const auto& reduce) {
    const Market& market = state_.markets[position.market];
    const Wide old_maintenance = compute_settled_maintenance(state_, position);
    other_loss_ = other_loss_ - compute_recent_loss(market, position);
    reduce();
    other_loss_ = other_loss_ + compute_recent_loss(market, position);
    settled_maintenance_ += compute_settled_maintenance(state_, position) - old_maintenance;
  }

  int64_t get_bankruptcy_price(const Position& position) const {
    const Market& market = state_.markets[position.market];
    if (state_.is_before_version_3()) return compute_bankruptcy_price(market, position, get_margins(), std::nullopt);
    return compute_bankruptcy_price(market, position, get_margins(),
                                    other_loss_ + compute_recent_loss(market, position));
  }

  // `older_loss` went unpaid. A corrected mark, whose profit hid it, does not explain it.
  Wide compute_unexplained_deficit(Wide older_loss) const {
    return -get_margins().equity - other_loss_.compute_total() + std::min(older_loss, other_loss_.corrected);
  }

 private:
  const State& state_;
  Account& account_;
  const Position& member_;
  RecentLoss other_loss_;  // Of all positions but the one being reduced.
  Wide settled_maintenance_ = 0;
};

// Sends slices of `position` to the book until the group is healthy or a slice does not fill.
void liquidate_on_book(State& state, AccountIndex account, Position& position, const GroupValuation& valuation) {
  Market& market = state.markets[position.market];
  const Side side = get_opposite(position.get_side());
  const auto slice =
      static_cast<int64_t>(std::max(divide_up(market.parameters.liquidation_slice_notional.value, market.lot_value),
                                    divide_up(position.get_lots(), max_slices_per_position)));
  while (position.size != 0 && !market.is_settled() && state.can_continue_liquidation()) {
    const Margins margins = valuation.get_margins();
    if (!margins.is_under_water()) return;
    const int64_t bankruptcy_price = valuation.get_bankruptcy_price(position);
    const bool may_use_fund =
        margins.needs_backstop() && get_sign(side) * (market.band_limit[side] - bankruptcy_price) > 0;
    Taker taker{account,
                std::nullopt,
                side,
                may_use_fund ? market.band_limit[side] : bankruptcy_price,
                std::min(slice, position.get_lots()),
                true,
                bankruptcy_price,
                state.budget.match_steps};
    match(state, market, taker);
    state.budget.match_steps = taker.steps_left;
    if (taker.remaining_size > 0) return;
  }
}

void deleverage_group(State& state, AccountIndex index, std::span<Position*> group, GroupValuation& valuation) {
  const bool attributes_deficit = !state.is_before_version_3() && !group.front()->is_isolated();
  const auto write_off_unexplained = [&](const Position& position, Wide older_loss) {
    const Wide deficit = valuation.compute_unexplained_deficit(older_loss);
    if (attributes_deficit && deficit > 0) write_off_amount(state, state.markets[position.market], index, deficit);
  };
  for (Position* position : group) {
    if (position->size == 0 || !state.can_continue_liquidation() || !valuation.get_margins().needs_backstop()) continue;
    // Final settlement closes a solvent group's position at a better price.
    if (state.markets[position->market].is_settled() && valuation.get_margins().equity >= 0) continue;
    const Wide older_loss = compute_recent_loss(state.markets[position->market], *position).older;
    bool is_paid = true;
    valuation.reduce_position(*position, [&] {
      is_paid = deleverage_position(state, index, *position, valuation.get_bankruptcy_price(*position));
    });
    // At once, so that no other position bears more than its recent loss, in this block or a later one.
    if (!is_paid) write_off_unexplained(*position, older_loss);
  }
  if (std::ranges::none_of(group, &Position::get_lots)) write_off_unexplained(*group.front(), 0);
}

// `group` holds the group's open positions that have a fresh mark.
void liquidate_group(State& state, AccountIndex index, std::span<Position*> group, bool is_resumed) {
  Account& account = state.accounts[index];
  Position& first = *group.front();
  GroupValuation valuation(state, account, group);
  const Margins margins = valuation.get_margins();
  if (!margins.is_under_water()) return;

  const auto isolated_market = first.is_isolated() ? std::optional(first.market) : std::nullopt;
  bool& is_liquidating = first.is_isolated() ? first.is_liquidating : account.is_liquidating;
  if (!std::exchange(is_liquidating, true)) {
    state.emit(index, protocol::LiquidationEvent{isolated_market, saturate_money(margins.equity),
                                                 saturate_money(margins.maintenance)});
  }
  const CancelFilter filter{.market = isolated_market,
                            .spares_due_isolated_triggers = !isolated_market && !state.is_before_version_3()};
  state.budget.liquidation_work -= std::ssize(group) + cancel_orders(state, index, filter, CancelReason::liquidation);

  std::ranges::sort(group, {}, [&](const Position* position) {
    return std::pair(-state.markets[position->market].compute_maintenance_margin(position->get_lots()),
                     position->market);
  });
  // A resumed turn keeps half of the budget for deleveraging, or a supply of one-lot orders would make it last for
  // ever.
  const int64_t kept_steps = is_resumed ? state.budget.match_steps / 2 : 0;
  const int64_t kept_work = is_resumed ? state.budget.liquidation_work / 2 : 0;
  state.budget.match_steps -= kept_steps;
  state.budget.liquidation_work -= kept_work;
  for (Position* position : group) {
    valuation.reduce_position(*position, [&] { liquidate_on_book(state, index, *position, valuation); });
  }
  state.budget.match_steps += kept_steps;
  state.budget.liquidation_work += kept_work;
  deleverage_group(state, index, group, valuation);
  is_liquidating = valuation.get_margins().is_under_water();
  if (!state.budget.can_liquidate() && valuation.get_margins().needs_backstop() && !state.is_version_1()) {
    state.interrupted_liquidation = index;
  }
}

void liquidate_account(State& state, AccountIndex index, bool is_resumed) {
  if (state.accounts[index].trigger_count > 0 && !state.is_version_1()) fire_account_triggers(state, index);
  state.budget.liquidation_work -= work_per_account;
  boost::container::small_vector<Position*, 8> cross_group;
  for (Position& position : state.accounts[index].positions) {
    if (position.size == 0) continue;
    --state.budget.liquidation_work;
    if (!state.markets[position.market].is_fresh(state.time_ms)) continue;
    if (position.is_isolated()) {
      std::array isolated_group{&position};
      liquidate_group(state, index, isolated_group, is_resumed);
    } else {
      cross_group.push_back(&position);
    }
  }
  if (!cross_group.empty()) liquidate_group(state, index, {cross_group.data(), cross_group.size()}, is_resumed);
  // The review gives it new levels, or another turn if it is still under water.
  state.queue_review(index);
}

// Whether an account with E/MM below `ratio`, in units of `ratio_scale`, waits for its turn or for the rest of it.
bool has_backlog_below(const State& state, int64_t ratio) {
  const auto& queue = state.liquidation_queue;
  return state.interrupted_liquidation || (!queue.empty() && queue.begin()->first < ratio);
}

}  // namespace

bool run_liquidations(State& state) {
  if (!state.is_version_1() && !has_backlog_below(state, 2 * ratio_scale / 3)) expire_rankings(state);
  const bool is_discovery_complete = review_accounts(state);
  if (is_discovery_complete) {
    state.discovery_wait_blocks = 0;
  } else if (state.discovery_wait_blocks < max_discovery_wait_blocks) {
    ++state.discovery_wait_blocks;
    return false;
  }
  state.budget.match_steps =
      state.is_version_1() ? version_1::liquidation_match_steps_per_block : liquidation_match_steps_per_block;
  if (const auto index = std::exchange(state.interrupted_liquidation, std::nullopt)) {
    liquidate_account(state, *index, /*is_resumed=*/!state.is_before_version_3());
  }
  auto& queue = state.liquidation_queue;
  AccountPrefetcher prefetcher(state);
  while (state.budget.can_liquidate() && !queue.empty()) {
    prefetcher.advance(queue.begin(), queue.end(), &RankedAccount::second);
    const AccountIndex index = queue.extract(queue.begin()).value().second;
    state.accounts[index].liquidation_priority = no_level;
    liquidate_account(state, index, /*is_resumed=*/false);
  }
  return is_discovery_complete && !has_backlog_below(state, 0);
}

}  // namespace tuvalo::frozen::exchange
