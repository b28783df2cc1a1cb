// Equity that backs no new risk, and what may leave a group.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

// At the report or at an announced price.
Integer Model::get_held_loss(AccountIndex account, MarketId market) const {
  const Listing& listing = listings_[market];
  Integer loss;
  for (const int64_t price : {listing.report, listing.announced_price}) {
    if (price != 0) loss = std::max(loss, get_value(market, listing.mark - price, get_holding(account, market).size));
  }
  return loss;
}

Integer Model::get_held_equity(AccountIndex account, MarketId market) const {
  const Listing& listing = listings_[market];
  const Integer& size = get_holding(account, market).size;
  const auto get_loss = [&](int64_t price) { return get_value(market, listing.mark - price, size); };
  Integer loss = get_held_loss(account, market);
  if (is_trusted(market)) return loss;
  for (const std::set<int64_t>& marks : listing.daily_marks) {
    if (size < 0 && !marks.empty()) loss = std::max(loss, get_loss(*marks.rbegin()));
  }
  return loss + get_notional(account, market);
}

// What the position would lose if a frozen mark returned to one that a jump replaced, or to any recent one that is no
// worse than its entry price. A `sign` of -1 gives the same for the opposite position.
Integer Model::get_doubtful_gain(AccountIndex account, MarketId market, int64_t mark, int sign) const {
  const Listing& listing = listings_[market];
  const Holding& holding = get_holding(account, market);
  const Integer size = sign * holding.size;
  const auto get_gain = [&](const std::set<int64_t>& marks) -> Integer {
    if (marks.empty()) return 0;
    return get_value(market, mark - (size > 0 ? *marks.begin() : *marks.rbegin()), size);
  };
  const Integer profit = get_value(market, mark, size) - size.sign() * holding.entry_notional;
  // Only the last 16 jumps count, and only those since the position last grew.
  const auto own_jump_count = static_cast<ptrdiff_t>(std::min<size_t>(listing.jumps.size() - holding.jump_count, 16));
  const Integer own_jump_gain = get_gain({listing.jumps.end() - own_jump_count, listing.jumps.end()});
  Integer kept;
  for (const size_t day : {0, 1}) {
    Integer jump_gain = get_gain(listing.jump_marks[day]);
    if (rules_.keeps_only_earned_profit) jump_gain = std::min(jump_gain, own_jump_gain);
    kept = std::max({kept, jump_gain, std::min(profit, get_gain(listing.daily_marks[day]))});
  }
  return kept;
}

Integer Model::get_kept_profit(AccountIndex account, MarketId market) const {
  if (!listings_[market].is_frozen || get_holding(account, market).is_isolated || bug_ == Bug::kept_profit_pays_losses)
    return 0;
  return get_doubtful_gain(account, market, listings_[market].mark);
}

// The cross equity that the account's losses must leave.
Integer Model::get_floor(AccountIndex account) const {
  return std::min(get_valuation(account).kept_profit, traders_[account].kept_profit_limit);
}

void Model::set_floor(AccountIndex account, const Integer& floor) {
  traders_[account].kept_profit_limit = std::clamp<Integer>(get_equity(account, Group()), 0, floor);
}

// What the group can lose before its positions with a fresh mark close.
Integer Model::get_spendable_equity(AccountIndex account, Group group) const {
  const Integer equity = get_equity(account, group);
  return group ? equity : equity - std::clamp<Integer>(equity, 0, get_floor(account));
}

Integer Model::get_usable_equity(AccountIndex account, Group group) const {
  return get_equity(account, group) - (group ? get_held_equity(account, *group) : get_valuation(account).held);
}

TradingRefusal Model::get_held_refusal(AccountIndex account) const {
  const bool has_marks =
      std::ranges::all_of(list_markets(account, Group()), [&](MarketId market) { return is_trusted(market); });
  return has_marks ? TradingRefusal::insufficient_margin : TradingRefusal::stale_oracle;
}

std::pair<Integer, TradingRefusal> Model::get_free_equity(AccountIndex account, Group group) const {
  Integer notional;
  for (const MarketId market : list_markets(account, group)) {
    if (!is_fresh(market) && group) return {0, TradingRefusal::stale_oracle};
    if (is_fresh(market) && listings_[market].mark != listings_[market].report)
      return {0, TradingRefusal::liquidation_pending};
    notional += get_notional(account, market);
  }
  const Integer amount = std::max<Integer>(
      get_usable_equity(account, group) - std::max(get_initial(account, group), round_up(notional, 10)), 0);
  if (group) return {amount, TradingRefusal::insufficient_margin};
  const int64_t backed_count =
      std::max({count_orders(account, false), count_orders(account, true), std::ssize(traders_[account].armed_switches),
                std::ssize(traders_[account].protections)}) -
      16;
  const Integer spare = std::max<Integer>(get_collateral(account) - backed_count * 1'000'000, 0);
  if (spare < amount) return {spare, TradingRefusal::insufficient_collateral};
  return {amount, get_held_refusal(account)};
}

Refusal Model::check_removal(AccountIndex account, Group group, const Integer& amount) const {
  const auto [limit, refusal] = get_free_equity(account, group);
  return amount > limit ? Refusal(refusal) : std::nullopt;
}

}  // namespace tuvalo::reference
