// Review levels, which decide how much work finding the accounts at risk takes, and so in which block they are found.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

// Returns false if the account is in the queue already.
bool Model::add_to_review_queue(AccountIndex account) {
  if (std::exchange(traders_[account].is_in_review_queue, true)) return false;
  review_queue_.push_back(account);
  if (move_.step_count > 0) move_.changed_accounts.insert(account);
  return true;
}

void Model::queue_review(AccountIndex account) {
  if (add_to_review_queue(account)) ++work_.free_reviews;
  if (move_.step_count > 0) move_.changed_accounts.insert(account);
}

void Model::erase_level(AccountIndex account, MarketId market) {
  const auto entry = traders_[account].levels.extract(market);
  if (!entry) return;
  for (const int sign : {1, -1}) listings_[market].levels[sign].erase({entry.mapped(), account});
}

// Queues the accounts whose level a mark has crossed, or will cross in the current move. Returns false if the block's
// work ran out first.
bool Model::discover_accounts() {
  for (size_t market = 0; market < listings_.size(); ++market) {
    if (!is_fresh(market)) continue;
    const Listing& listing = listings_[market];
    for (const int sign : {1, -1}) {
      const int64_t worst_mark = std::min(sign * listing.mark, sign * get_mark_at_step(market, move_.step_count));
      const Integer lowest =
          get_value(market, worst_mark, 1) - listing.funding_drift - 2 * round_up(abs(listing.move_funding), billion);
      for (const auto& levels = listing.levels[sign]; !levels.empty() && levels.begin()->first > lowest;) {
        if (work_.discovery <= 0) return false;
        const AccountIndex account = levels.begin()->second;
        erase_level(account, market);
        --work_.discovery;
        if (add_to_review_queue(account)) work_.discovery -= count_positions(account);
      }
    }
  }
  return true;
}

void Model::set_levels(AccountIndex account, Group group, const std::vector<MarketId>& markets) {
  Integer notional;
  for (const MarketId market : markets) notional += get_notional(account, market);
  const bool is_low = is_under_water(account, group);
  const Integer surplus = get_equity(account, group) - (is_low ? 0 : get_required_equity(account, group));
  const Integer slack =
      std::max<Integer>(std::min(surplus, get_spendable_equity(account, group)) - 2 * std::ssize(markets), 0);
  const Integer share = std::min(2 * slack * raise_two(20) / (3 * notional), raise_two(19));
  for (const MarketId market : markets) {
    const int sign = get_holding(account, market).size.sign();
    const Integer current = get_value(market, listings_[market].mark, sign) - listings_[market].funding_drift;
    const Integer distance = get_value(market, listings_[market].mark, 1) * share / raise_two(20);
    const bool awaits_mark = is_low && !is_fresh(market);
    const auto old = traders_[account].levels.find(market);
    if (!awaits_mark && old != traders_[account].levels.end() && old->second >= current - distance &&
        old->second <= current)
      continue;
    erase_level(account, market);
    const int64_t level = awaits_mark ? INT64_MAX : static_cast<int64_t>(current - distance * 3 / 4);
    traders_[account].levels[market] = level;
    listings_[market].levels[sign].emplace(level, account);
  }
}

void Model::review_account(AccountIndex account) {
  Trader& trader = traders_[account];
  std::set<int64_t> priorities;
  bool is_healthy = true;
  set_floor(account, get_floor(account));
  for (const Group group : list_groups(account)) {
    const std::vector<MarketId> markets = list_markets(account, group);
    if (!markets.empty()) set_levels(account, group, markets);
    if (markets.empty() || !is_under_water(account, group)) {
      trader.groups_in_liquidation.erase(group);
      continue;
    }
    is_healthy = false;
    if (list_fresh_markets(account, group).empty()) continue;
    const bool is_waiting = trader.groups_in_liquidation.contains(group) && !needs_backstop(account, group);
    const Integer ratio = get_equity(account, group) * raise_two(20) / get_required_equity(account, group);
    Integer notional;
    for (const MarketId market : markets) notional += get_notional(account, market);
    const Integer rank =
        is_waiting && rules_.shares_retries_by_notional
            ? get_retry_deadline(10'000 * (4 + count_positions(account) + count_orders(account, true)), notional)
            : ratio;
    priorities.insert(static_cast<int64_t>(rank + (is_waiting ? raise_two(20) : 0)));
  }
  // A waiting account keeps its deadline.
  if (!priorities.empty() && rules_.shares_retries_by_notional && trader.priority >= raise_two(20) &&
      liquidation_queue_.contains({trader.priority, account}))
    priorities.insert(trader.priority);
  if (!priorities.empty()) {
    liquidation_queue_.erase({trader.priority, account});
    trader.priority = *priorities.begin() * (bug_ == Bug::best_account_liquidated_first ? -1 : 1);
    liquidation_queue_.emplace(trader.priority, account);
  }
  if (is_healthy) cancel_orders_above(account, 4 * (16 + get_collateral(account) / 1'000'000));
}

// Returns false if the block's work ran out first.
bool Model::review_accounts() {
  const bool is_discovered = discover_accounts();
  for (; work_.review > 0 && !review_queue_.empty(); review_queue_.pop_front()) {
    const AccountIndex account = review_queue_.front();
    traders_[account].is_in_review_queue = false;
    if (--work_.free_reviews < 0) work_.review -= 1 + count_positions(account);
    review_account(account);
  }
  return is_discovered && review_queue_.empty();
}

}  // namespace tuvalo::reference
