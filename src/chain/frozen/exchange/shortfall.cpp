#include "frozen/exchange/shortfall.hpp"

#include "frozen/exchange/margin.hpp"
#include "frozen/exchange/prefetch.hpp"
#include "frozen/exchange/review.hpp"

namespace tuvalo::frozen::exchange {
namespace {

// Adds the account's bankrupt positions to `shortfalls`, which is indexed by market. Returns whether it has any.
bool add_bankrupt_positions(const State& state, Account& account, std::span<BySide<Shortfall>> shortfalls) {
  bool is_bankrupt = false;
  std::optional<RecentLoss> cross_loss;
  for (const Position& position : account.positions) {
    if (position.size == 0) continue;
    const Margins group = get_group_margins(state, account, position);
    if (group.equity >= 0) continue;
    is_bankrupt = true;
    const Market& market = state.markets[position.market];
    if (!position.is_isolated() && !cross_loss) cross_loss = compute_group_loss(state, account, position);
    const RecentLoss group_loss = position.is_isolated() ? compute_recent_loss(market, position) : *cross_loss;
    const int64_t ticks = get_sign(position.get_side()) *
                          (compute_bankruptcy_price(market, position, group, group_loss) - market.get_mark());
    const int64_t per_lot = std::max<int64_t>(ticks, 0) * market.parameters.tick_lot_value;
    shortfalls[market.id][get_opposite(position.get_side())].add_position(position.get_lots(), per_lot);
  }
  return is_bankrupt;
}

// Whether deleveraging may take more than the account's cross equity. Closing its positions can cost it their
// maintenance margin before that.
bool may_exceed_equity(const State& state, Account& account, std::span<const BySide<Shortfall>> shortfalls) {
  Wide reserve = 0;
  for (const Position& position : account.positions) {
    if (position.size != 0 && !position.is_isolated() && state.markets[position.market].is_fresh(state.time_ms))
      reserve += shortfalls[position.market][position.get_side()].compute_reserve(position.get_lots());
  }
  const Margins& cross = get_cross_margins(state, account);
  return reserve > 0 && reserve > cross.equity - cross.maintenance;
}

std::vector<AccountIndex> list_reserving_accounts(const State& state, std::span<const BySide<Shortfall>> shortfalls,
                                                  std::vector<bool> is_excluded) {
  std::vector<AccountIndex> accounts;
  for (const Market& market : state.markets) {
    for (const Side side : both_sides) {
      if (shortfalls[market.id][side].total == 0 || !market.is_fresh(state.time_ms)) continue;
      const AccountSet& holders = market.holders[side];
      for (AccountIndex index = holders.find_from(0); index != no_index; index = holders.find_from(index + 1)) {
        if (!is_excluded[index]) accounts.push_back(index);
        is_excluded[index] = true;
      }
    }
  }
  return accounts;
}

// Adds the positions through which a holder that cannot pay would pass a deficit on, to any depth.
void add_hedges(State& state, std::span<BySide<Shortfall>> shortfalls) {
  std::vector<bool> is_added(state.accounts.get_count());
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    const std::vector<AccountIndex> holders = list_reserving_accounts(state, shortfalls, is_added);
    AccountPrefetcher prefetcher(state);
    for (auto index = holders.begin(); index != holders.end(); ++index) {
      prefetcher.advance(index, holders.end());
      if (!may_exceed_equity(state, state.accounts[*index], shortfalls)) continue;
      is_added[*index] = true;
      for (const Position& position : state.accounts[*index].positions) {
        const int64_t per_lot = compute_recoverable_loss(state, position);
        if (per_lot == 0) continue;
        shortfalls[position.market][get_opposite(position.get_side())].add_position(position.get_lots(), per_lot);
        has_grown = true;
      }
    }
  }
}

}  // namespace

void compute_shortfalls(State& state) {
  state.are_shortfalls_current = true;
  if (state.is_before_version_3()) return;
  std::vector<BySide<Shortfall>> shortfalls(state.markets.size());
  state.bankrupt_accounts.clear();
  const std::vector<AccountIndex> candidates = list_accounts_at_risk(state);
  AccountPrefetcher prefetcher(state);
  for (auto index = candidates.begin(); index != candidates.end(); ++index) {
    prefetcher.advance(index, candidates.end());
    if (add_bankrupt_positions(state, state.accounts[*index], shortfalls)) state.bankrupt_accounts.push_back(*index);
  }
  if (!state.bankrupt_accounts.empty()) add_hedges(state, shortfalls);
  for (Market& market : state.markets) {
    if (market.shortfalls.values == shortfalls[market.id].values &&
        market.reserves_profit == market.is_mark_distrusted() &&
        market.holds_notional != market.is_fresh(state.time_ms))
      continue;
    market.reserves_profit = market.is_mark_distrusted();
    market.holds_notional = !market.is_fresh(state.time_ms);
    market.shortfalls = shortfalls[market.id];
    ++state.valuation_epoch;
  }
}

bool has_pending_bankruptcy(const State& state) {
  return !state.bankrupt_accounts.empty() && std::ranges::any_of(state.markets, [&](const Market& market) {
    return market.has_shortfall() && market.is_fresh(state.time_ms);
  });
}

}  // namespace tuvalo::frozen::exchange
