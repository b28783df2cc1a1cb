// Closing a position against ranked opposite positions.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

// An account with 8 or more positions keeps its cross equity for as long as the rankings last.
Integer Model::get_ranking_equity(AccountIndex account, MarketId market) {
  const Group group = get_group(account, market);
  if (group || count_positions(account) < 8) return get_equity(account, group);
  if (!ranking_equities_.contains(account)) {
    charge_valuation(account);
    ranking_equities_[account] = static_cast<int64_t>(get_equity(account, group));
  }
  return ranking_equities_[account];
}

// Adds the next 16 holders to an unfinished ranking.
void Model::rank_holders(MarketId market, int sign) {
  Ranking& ranking = listings_[market].rankings[sign];
  const std::set<AccountIndex>& holders = listings_[market].holders[sign];
  auto holder = holders.lower_bound(*ranking.next_holder);
  for (int count = 0; count < 16 && holder != holders.end(); ++count, ++holder, --work_.liquidation) {
    const Integer& entry_notional = get_holding(*holder, market).entry_notional;
    const Integer equity = get_ranking_equity(*holder, market);
    const Integer notional = get_notional(*holder, market);
    const auto to_ratio = [](const Integer& numerator, const Integer& denominator) {
      return std::clamp<Integer>(round_down(numerator * raise_two(20), denominator), -raise_two(62), raise_two(62));
    };
    Integer profit = sign * (notional - entry_notional);
    if (rules_.protects_deleveraged_hedges && !get_group(*holder, market)) {
      const Integer other_profit = equity - traders_[*holder].cash - get_profit(*holder, market);
      profit += std::min<Integer>(other_profit, 0);
    }
    const Integer profit_ratio = to_ratio(profit, std::max<Integer>(entry_notional, 1));
    ranking.keys.emplace(equity <= 0, equity <= 0 ? 0 : -profit_ratio * to_ratio(notional, equity), *holder);
  }
  ranking.next_holder = holder == holders.end() ? std::nullopt : std::optional(*holder);
  ranking.time_ms = time_ms_;
}

void Model::expire_rankings() {
  if (is_review_behind_ || interrupted_account_ ||
      (!liquidation_queue_.empty() && liquidation_queue_.begin()->first < 2 * raise_two(20) / 3))
    return;
  ranking_equities_.clear();
  for (Listing& listing : listings_) {
    for (Ranking& ranking : listing.rankings.values) {
      if (time_ms_ >= ranking.time_ms + 1'000 || ranking.next_holder) ranking = {};
    }
  }
}

// The rest of the move must leave nine tenths of the account's equity, or of its equity at the reports if that is less.
void Model::set_hedge_floor(AccountIndex account) {
  const Integer equity = get_equity(account, Group());
  const Integer floor = round_up(9 * std::min({equity, get_equity_at_reports(account, Group()), raise_two(62)}), 10);
  Integer lowest_equity = equity;
  for (const MarketId market : list_fresh_markets(account, Group())) {
    const Listing& listing = listings_[market];
    lowest_equity +=
        std::min<Integer>(get_value(market, listing.report - listing.mark, get_holding(account, market).size), 0);
  }
  if (count_positions(account) > 1 && floor > 0 && lowest_equity < floor) move_.floors.emplace(account, floor);
}

// Never above the group's equity.
Integer Model::get_hedge_floor(AccountIndex account, Group group) const {
  return group || !move_.floors.contains(account) ? 0 : std::min(move_.floors.at(account), get_equity(account, group));
}

void Model::deleverage(AccountIndex account, MarketId market, Turn turn) {
  const Integer& size = get_holding(account, market).size;
  const int sign = size.sign();
  const Group group = get_group(account, market);
  const bool is_limited = rules_.limits_forced_closes;
  int64_t price = get_closing_limit(account, market);
  Integer max_lots = abs(size);
  if (is_limited) {
    work_.liquidation -= turn_position_count_ / 8;
    const Listing& listing = listings_[market];
    if (get_equity_at_reports(account, group) < 0) {
      price = std::clamp(price, std::min(listing.mark, listing.report), std::max(listing.mark, listing.report));
    } else {
      if (bug_ != Bug::deleverage_at_bankruptcy_price) price = listing.mark;
      max_lots = get_slice(account, market);
    }
  }
  Ranking& ranking = listings_[market].rankings[-sign];
  while (size != 0 && can_liquidate()) {
    if (ranking.keys.empty() && !ranking.next_holder) ranking.next_holder = 0;
    if (ranking.next_holder) {
      rank_holders(market, -sign);
      continue;
    }
    --work_.liquidation;
    const AccountIndex other = std::get<2>(*ranking.keys.begin());
    const Integer other_lots = -sign * get_holding(other, market).size;
    if (other_lots <= std::min(abs(size), max_lots)) ranking.keys.erase(ranking.keys.begin());
    if (other_lots <= 0) continue;
    --work_.steps;
    charge_valuation(other);
    if (rules_.protects_deleveraged_hedges && move_.step_count > 0 && !get_group(other, market)) set_hedge_floor(other);
    const Integer lots = std::min({abs(size), other_lots, max_lots});
    execute_trade({other, {}, FillType::auto_deleverage, sign, 0, 0},
                  {account, {}, FillType::liquidation, -sign, 0, static_cast<int64_t>(abs(size) - lots)}, market, price,
                  static_cast<int64_t>(lots));
    if (is_limited && size != 0 && check_safety(account, group, turn)) return;
  }
}

}  // namespace tuvalo::reference
