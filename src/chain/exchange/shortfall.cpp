#include "exchange/shortfall.hpp"

#include "exchange/margin.hpp"
#include "exchange/prefetch.hpp"
#include "exchange/review.hpp"

namespace tuvalo::exchange {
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
    Shortfall& shortfall = shortfalls[market.id][get_opposite(position.get_side())];
    shortfall.total += multiply(per_lot, position.get_lots());
    shortfall.max_per_lot = std::max(shortfall.max_per_lot, per_lot);
  }
  return is_bankrupt;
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
  for (Market& market : state.markets) {
    if (market.shortfalls.values == shortfalls[market.id].values && market.reserves_profit == market.is_paused())
      continue;
    market.reserves_profit = market.is_paused();
    market.shortfalls = shortfalls[market.id];
    ++state.valuation_epoch;
  }
}

bool has_pending_bankruptcy(const State& state) {
  return !state.bankrupt_accounts.empty() && std::ranges::any_of(state.markets, [&](const Market& market) {
    return market.has_shortfall() && market.is_fresh(state.time_ms);
  });
}

}  // namespace tuvalo::exchange
