#include "exchange/review.hpp"

#include "exchange/collateral.hpp"
#include "exchange/liquidation.hpp"
#include "exchange/prefetch.hpp"

namespace tuvalo::exchange {
namespace {

// Every mark crosses it, so the account is found as soon as the market is fresh.
constexpr int64_t crossed_level = INT64_MAX;

// What the review of one margin group needs.
struct GroupReview {
  Margins margins;
  Wide floor = 0;
  Wide notional = 0;
  Wide settled_maintenance = 0;
  int64_t position_count = 0;
  bool has_fresh_position = false;

  void add_position(const State& state, const Position& position) {
    const Market& market = state.markets[position.market];
    notional += multiply(position.get_lots(), market.lot_value);
    settled_maintenance += compute_settled_maintenance(market, position);
    ++position_count;
    has_fresh_position = has_fresh_position || market.is_fresh(state.time_ms);
  }

  Margins get_required_margins() const { return release_settled_maintenance(margins, settled_maintenance); }
  bool is_under_water() const { return position_count > 0 && get_required_margins().is_under_water(); }

  // Lowest first. A group that already had its turn and waits only for liquidity goes behind all others, so that an
  // empty book cannot keep the others from theirs.
  int64_t compute_priority(const State& state, const Account& account, bool is_liquidating) const {
    const Margins required = get_required_margins();
    const int64_t ratio = clamp_to(divide_down(required.equity * ratio_scale, required.maintenance), 0, ratio_scale);
    if (!is_liquidating || required.needs_backstop()) return ratio;
    if (!state.rules.shares_retries_by_notional) return ratio + ratio_scale;
    const Wide required_notional =
        multiply(notional_per_liquidation_work, compute_turn_work(account) + account.trigger_count);
    return ratio_scale + static_cast<int64_t>(compute_retry_deadline(state, required_notional, notional));
  }

  // The share of its value that every position can lose within the slack. A short's maintenance margin grows by up to
  // half of its loss, and each position can lose 2 micro-USD more to rounding.
  int64_t compute_safe_move() const {
    const Wide required = std::max(is_under_water() ? 0 : get_required_margins().maintenance, floor);
    const Wide slack = std::max<Wide>(margins.equity - required - 2 * Wide{position_count}, 0);
    // The cap keeps the levels of well-funded accounts from moving with every fill.
    return slack >= notional ? ratio_scale / 2
                             : clamp_to(divide_down(2 * slack * ratio_scale, 3 * notional), 0, ratio_scale / 2);
  }
};

// `safe_move` is that of the position's group.
void index_position(State& state, AccountIndex account, Position& position, int64_t safe_move, bool is_under_water) {
  Market& market = state.markets[position.market];
  const int64_t current = market.get_review_level(position.get_side());
  const auto distance = static_cast<int64_t>(multiply(market.lot_value, safe_move) / ratio_scale);
  const bool awaits_mark = is_under_water && !market.is_fresh(state.time_ms);
  if (!awaits_mark && position.review_level >= current - distance && position.review_level <= current) return;
  auto& index = market.review_index[position.get_side()];
  if (position.review_level != no_level) index.erase({position.review_level, account});
  // Using only 3/4 of the distance lets the level stay through most later fills.
  position.review_level = awaits_mark ? crossed_level : current - distance * 3 / 4;
  index.emplace(position.review_level, account);
}

// Sets the floor of `account` to `floor`, or to its `cross` equity if that is lower.
void set_floor(Account& account, const Margins& cross, Wide floor) {
  account.kept_profit_limit = clamp_to(std::min(floor, cross.equity), 0, max_money);
}

void queue_liquidation(State& state, AccountIndex index, int64_t priority) {
  const int64_t old_priority = state.accounts[index].liquidation_priority;
  // A waiting account keeps its deadline.
  if (state.rules.shares_retries_by_notional && old_priority >= ratio_scale && old_priority <= priority) return;
  state.accounts[index].liquidation_priority = priority;
  if (old_priority != no_level) state.liquidation_queue.erase({old_priority, index});
  state.liquidation_queue.emplace(priority, index);
}

void review_account(State& state, AccountIndex index) {
  Account& account = state.accounts[index];
  int64_t priority = INT64_MAX;
  bool is_under_water = false;
  const auto assess_group = [&](const GroupReview& group, bool& is_liquidating) {
    is_liquidating = is_liquidating && group.is_under_water();
    if (!group.is_under_water()) return;
    is_under_water = true;
    if (group.has_fresh_position) priority = std::min(priority, group.compute_priority(state, account, is_liquidating));
  };

  GroupReview cross{get_cross_margins(state, account)};
  // A correction or the cost of a closing fill can leave the equity below the floor.
  set_floor(account, cross.margins, cross.margins.get_floor(account.kept_profit_limit));
  cross.floor = account.kept_profit_limit;
  for (Position& position : account.positions) {
    if (position.size == 0) continue;
    if (!position.is_isolated()) {
      cross.add_position(state, position);
      continue;
    }
    GroupReview isolated{compute_position_margins(state.markets[position.market], position)};
    isolated.add_position(state, position);
    assess_group(isolated, position.is_liquidating);
    index_position(state, index, position, isolated.compute_safe_move(), isolated.is_under_water());
  }
  assess_group(cross, account.is_liquidating);
  const int64_t cross_move = cross.compute_safe_move();
  const bool is_cross_under_water = cross.is_under_water();
  for (Position& position : account.positions) {
    if (position.size != 0 && !position.is_isolated())
      index_position(state, index, position, cross_move, is_cross_under_water);
  }
  if (priority != INT64_MAX) queue_liquidation(state, index, priority);
  if (!is_under_water) cancel_unbacked_orders(state, index);
}

// The kept profit of `account` less the recent losses of its cross positions outside `frozen_market`, which are
// measured in the same way. A gain that they offset is that of a hedge, whose losing leg pays for a true fall of the
// frozen mark. With `counts_only_jumps`, both omit the profit since entry.
Wide compute_net_kept_profit(const State& state, const Account& account, MarketId frozen_market,
                             bool counts_only_jumps) {
  Wide profit = 0;
  for (Position position : account.positions) {
    if (position.size == 0 || position.is_isolated()) continue;
    const Market& market = state.markets[position.market];
    if (counts_only_jumps) position.cost = static_cast<int64_t>(market.get_notional(market.get_mark(), position.size));
    profit += compute_kept_profit(market, position);
    if (position.market == frozen_market) continue;
    position.size = -position.size;
    position.cost = -position.cost;
    profit -= compute_frozen_gain(market, position, market.get_mark());
  }
  return profit;
}

bool discover_side(State& state, Market& market, Side side, int64_t level) {
  auto& index = market.review_index[side];
  int64_t& work = state.budget.discovery_work;
  AccountPrefetcher prefetcher(state, market.id);
  auto entry = index.begin();
  for (; entry != index.end() && entry->first > level && work > 0; ++entry, --work) {
    prefetcher.advance(entry, index.end(), &RankedAccount::second);
    Account& account = state.accounts[entry->second];
    account.positions.find(market.id)->review_level = no_level;
    if (state.add_to_review_queue(entry->second)) work -= account.open_position_count;
  }
  index.erase(index.begin(), entry);
  return index.empty() || index.begin()->first <= level;
}

}  // namespace

bool discover_accounts(State& state, absl::FunctionRef<int64_t(const Market&, Side)> get_level) {
  for (Market& market : state.markets) {
    if (!market.is_fresh(state.time_ms)) continue;
    for (const Side side : both_sides) {
      if (!discover_side(state, market, side, get_level(market, side))) return false;
    }
  }
  return true;
}

void raise_equity_floors(State& state, const Market& market) {
  for (const Side side : both_sides) {
    const AccountSet& holders = market.holders[side];
    for (AccountIndex index = holders.find_from(0); index != no_index; index = holders.find_from(index + 1)) {
      Account& account = state.accounts[index];
      const Position& position = *account.positions.find(market.id);
      const Wide profit = position.is_isolated() ? 0 : compute_kept_profit(market, position);
      if (profit == 0) continue;
      const Margins& cross = get_cross_margins(state, account);
      const Wide old_floor = std::min<Wide>(cross.kept_profit - profit, account.kept_profit_limit);
      // A gradual loss does not hedge the gain of a jump.
      const Wide net_profit =
          state.rules.keeps_only_earned_profit
              ? std::max(compute_net_kept_profit(state, account, market.id, /*counts_only_jumps=*/false),
                         compute_net_kept_profit(state, account, market.id, /*counts_only_jumps=*/true))
              : cross.kept_profit;
      set_floor(account, cross, std::clamp(net_profit, old_floor, old_floor + profit));
      if (account.open_position_count < 2) continue;
      if (!state.add_to_review_queue(index) && state.move.is_active()) state.move.changed_accounts.push_back(index);
    }
  }
}

bool review_accounts(State& state) {
  const bool is_discovered =
      discover_accounts(state, [](const Market& market, Side side) { return market.get_review_level(side); });
  AccountPrefetcher prefetcher(state);
  while (!state.review_queue.empty() && state.budget.review_work > 0) {
    prefetcher.advance(state.review_queue.begin(), state.review_queue.end());
    const AccountIndex index = state.review_queue.front();
    state.review_queue.pop_front();
    state.accounts[index].is_in_review_queue = false;
    if (--state.budget.free_reviews < 0) state.budget.review_work -= 1 + state.accounts[index].open_position_count;
    review_account(state, index);
  }
  return is_discovered && state.review_queue.empty();
}

}  // namespace tuvalo::exchange
