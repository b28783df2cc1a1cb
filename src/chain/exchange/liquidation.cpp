#include "exchange/liquidation.hpp"

#include "exchange/deleveraging.hpp"
#include "exchange/margin.hpp"
#include "exchange/matching.hpp"
#include "exchange/open_orders.hpp"
#include "exchange/prefetch.hpp"
#include "exchange/review.hpp"

namespace tuvalo::exchange {
namespace {

constexpr int64_t max_slices_per_position = 5;
// The fixed cost of one account's turn, in the units of `liquidation_work_per_block`.
constexpr int64_t work_per_account = 4;

// The price at which closing `position` uses up its share of the group's equity, rounded in the account's favor.
int64_t compute_bankruptcy_price(const Market& market, const Position& position, const Margins& group) {
  const Wide equity =
      scale_down(group.equity, market.compute_maintenance_margin(position.get_lots()), group.maintenance);
  const Wide ticks = divide_down(equity, multiply(position.get_lots(), market.parameters.tick_lot_value));
  // The cap keeps a fill's amounts within 64 bits. What it leaves unpaid is written off.
  const int64_t highest = clamp_to(
      divide_down(max_money, multiply(position.get_lots(), market.parameters.tick_lot_value)), 1, market.max_price);
  return clamp_to(market.get_mark() - get_sign(position.get_side()) * ticks, 1, highest);
}

// Sends slices of `position` to the book until the group is healthy or a slice does not fill.
void liquidate_on_book(State& state, AccountIndex account, Position& position) {
  Market& market = state.markets[position.market];
  const Side side = get_opposite(position.get_side());
  const auto slice =
      static_cast<int64_t>(std::max(divide_up(market.parameters.liquidation_slice_notional.value, market.lot_value),
                                    divide_up(position.get_lots(), max_slices_per_position)));
  while (position.size != 0) {
    const Margins margins = get_group_margins(state, state.accounts[account], position);
    if (!margins.is_under_water()) return;
    const int64_t bankruptcy_price = compute_bankruptcy_price(market, position, margins);
    const bool may_use_fund =
        margins.needs_backstop() && get_sign(side) * (market.band_limit[side] - bankruptcy_price) > 0;
    Taker taker{account,
                std::nullopt,
                side,
                may_use_fund ? market.band_limit[side] : bankruptcy_price,
                std::min(slice, position.get_lots()),
                true,
                bankruptcy_price,
                state.match_steps_left};
    match(state, market, taker);
    if (taker.remaining_size > 0) return;
  }
}

// `group` holds the group's open positions that have a fresh mark. Returns the work done.
int64_t liquidate_group(State& state, AccountIndex index, std::span<Position*> group) {
  Account& account = state.accounts[index];
  Position& first = *group.front();
  const auto get_margins = [&] { return get_group_margins(state, account, first); };
  const Margins margins = get_margins();
  if (!margins.is_under_water()) return 0;

  const auto isolated_market = first.is_isolated() ? std::optional(first.market) : std::nullopt;
  bool& is_liquidating = first.is_isolated() ? first.is_liquidating : account.is_liquidating;
  if (!std::exchange(is_liquidating, true)) {
    state.emit(index, protocol::LiquidationEvent{isolated_market, saturate_money(margins.equity),
                                                 saturate_money(margins.maintenance)});
  }
  int64_t work = std::ssize(group) + cancel_orders(state, index, {isolated_market}, CancelReason::liquidation);

  std::ranges::sort(group, {}, [&](const Position* position) {
    return std::pair(-state.markets[position->market].compute_maintenance_margin(position->get_lots()),
                     position->market);
  });
  for (Position* position : group) liquidate_on_book(state, index, *position);
  for (Position* position : group) {
    if (position->size == 0 || state.match_steps_left <= 0 || !get_margins().needs_backstop()) continue;
    const int64_t price = compute_bankruptcy_price(state.markets[position->market], *position, get_margins());
    work += deleverage_position(state, index, *position, price);
  }
  is_liquidating = get_margins().is_under_water();
  return work;
}

int64_t liquidate_account(State& state, AccountIndex index) {
  int64_t work = work_per_account;
  boost::container::small_vector<Position*, 8> cross_group;
  for (Position& position : state.accounts[index].positions) {
    if (position.size == 0) continue;
    ++work;
    if (!state.markets[position.market].is_fresh(state.time_ms)) continue;
    if (position.is_isolated()) {
      std::array isolated_group{&position};
      work += liquidate_group(state, index, isolated_group);
    } else {
      cross_group.push_back(&position);
    }
  }
  if (!cross_group.empty()) work += liquidate_group(state, index, {cross_group.data(), cross_group.size()});
  // The review gives it new levels, or another turn if it is still under water.
  state.queue_review(index);
  return work;
}

}  // namespace

void run_liquidations(State& state) {
  if (review_accounts(state)) {
    state.discovery_wait_blocks = 0;
  } else if (state.discovery_wait_blocks < max_discovery_wait_blocks) {
    ++state.discovery_wait_blocks;
    return;
  }
  state.match_steps_left = liquidation_match_steps_per_block;
  auto& queue = state.liquidation_queue;
  AccountPrefetcher prefetcher(state);
  for (int64_t work = liquidation_work_per_block; work > 0 && state.match_steps_left > 0 && !queue.empty();) {
    prefetcher.advance(queue.begin(), queue.end(), &RankedAccount::second);
    const AccountIndex index = queue.extract(queue.begin()).value().second;
    state.accounts[index].liquidation_priority = no_level;
    work -= liquidate_account(state, index);
  }
}

}  // namespace tuvalo::exchange
