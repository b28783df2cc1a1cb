// Equity that backs no new risk and cannot be withdrawn.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Integer Model::get_daily_gain(AccountIndex account, MarketId market) const {
  Integer gain;
  for (const std::set<int64_t>& marks : listings_[market].daily_marks) {
    for (const int64_t mark : marks)
      gain = std::max(gain, get_value(market, listings_[market].mark - mark, get_holding(account, market).size));
  }
  return gain;
}

Integer Model::get_deficit_reserve(AccountIndex account, MarketId market) const {
  const Integer& size = get_holding(account, market).size;
  Integer total;
  Integer worst;
  for (const auto& [sign, deficit] : listings_[market].bankrupt_positions) {
    if (sign != -size.sign()) continue;
    total += deficit.first * deficit.second;
    worst = std::max(worst, abs(size) * deficit.second);
  }
  return std::min(total, worst);
}

Integer Model::get_reserve(AccountIndex account, MarketId market) const {
  const Integer& size = get_holding(account, market).size;
  const Integer profit = size.sign() * (get_notional(account, market) - get_holding(account, market).entry_notional);
  const int64_t announced = listings_[market].announced_price;
  const Integer settlement_loss =
      announced == 0 ? Integer() : get_value(market, listings_[market].mark - announced, size);
  return std::max(std::max(get_deficit_reserve(account, market), settlement_loss),
                  listings_[market].reserves_profit ? std::max(profit, get_daily_gain(account, market)) : Integer());
}

Integer Model::get_usable_equity(AccountIndex account, Group group) const {
  return get_equity(account, group) - (group ? get_reserve(account, *group) : get_valuation(account).reserve);
}

Integer Model::get_unpriced_notional(AccountIndex account) const { return get_valuation(account).unpriced_notional; }

std::pair<Integer, TradingRefusal> Model::get_free_equity(AccountIndex account, Group group) const {
  Integer notional;
  Integer reserve;
  for (const MarketId market : list_markets(account, group)) {
    if (!is_fresh(market) && group) return {0, TradingRefusal::stale_oracle};
    if (!is_fresh(market)) reserve += get_notional(account, market);
    if (!is_fresh(market) && !listings_[market].reserves_profit && get_holding(account, market).size < 0)
      reserve += get_daily_gain(account, market);
    notional += get_notional(account, market);
  }
  const Integer amount = std::max<Integer>(
      get_usable_equity(account, group) - reserve - std::max(get_initial(account, group), round_up(notional, 10)), 0);
  const int64_t backed_count = std::max({count_orders(account, false), count_orders(account, true),
                                         std::ssize(traders_[account].dead_man_deadlines_ms)}) -
                               16;
  const Integer spare = std::max<Integer>(get_collateral(account) - backed_count * 1'000'000, 0);
  if (!group && spare < amount) return {spare, TradingRefusal::insufficient_collateral};
  if (!group && reserve == 0 && has_pending_bankruptcy() &&
      get_usable_equity(account, group) < get_equity(account, group))
    return {amount, TradingRefusal::liquidation_pending};
  return {amount, reserve > 0 ? TradingRefusal::stale_oracle : TradingRefusal::insufficient_margin};
}

Refusal Model::check_removal(AccountIndex account, Group group, const Integer& amount) const {
  const auto [limit, refusal] = get_free_equity(account, group);
  return amount > limit ? Refusal(refusal) : std::nullopt;
}

void Model::find_bankrupt_positions() {
  if (std::exchange(has_found_bankrupt_positions_, true)) return;
  for (size_t market = 0; market < listings_.size(); ++market) {
    listings_[market].bankrupt_positions.clear();
    listings_[market].reserves_profit =
        listings_[market].state == MarketState::paused || listings_[market].awaits_report;
  }
  for (AccountIndex account = 0; account < traders_.size(); ++account) {
    for (const auto& [market, holding] : traders_[account].holdings) {
      const Integer& size = holding.size;
      if (size == 0 || get_equity(account, get_group(account, market)) >= 0) continue;
      const Integer deficit =
          get_value(market, get_bankruptcy_price(account, market) - listings_[market].mark, size.sign());
      listings_[market].bankrupt_positions.emplace(size.sign(), std::pair(abs(size), std::max<Integer>(deficit, 0)));
    }
  }
  add_hedges();
  invalidate_valuations();
}

Integer Model::get_recoverable_loss(AccountIndex account, MarketId market) const {
  const auto loss = get_recent_loss(account, market);
  return loss[0] + loss[1];
}

void Model::add_hedges() {
  std::set<AccountIndex> added;
  for (size_t turn = 0; turn < traders_.size() * (added.size() + 1); ++turn) {
    const AccountIndex account = turn % traders_.size();
    const std::vector<MarketId> markets = list_fresh_markets(account, Group());
    Integer reserve;
    for (const MarketId market : markets) reserve += get_deficit_reserve(account, market);
    if (reserve == 0 || reserve + get_maintenance(account, Group()) <= get_equity(account, Group()) ||
        !added.insert(account).second)
      continue;
    for (const MarketId market : markets) {
      const Integer& size = get_holding(account, market).size;
      listings_[market].bankrupt_positions.emplace(
          size.sign(), std::pair(abs(size), get_recoverable_loss(account, market) / abs(size)));
    }
  }
}

bool Model::is_suspended(MarketId market) const {
  return has_deficit(market) && listings_[market].state != MarketState::settled;
}

bool Model::has_pending_bankruptcy() const {
  for (size_t market = 0; market < listings_.size(); ++market) {
    if (has_deficit(market)) return true;
  }
  return false;
}

bool Model::has_deficit(MarketId market) const {
  return is_fresh(market) && std::ranges::any_of(listings_[market].bankrupt_positions,
                                                 [](const auto& entry) { return entry.second.second > 0; });
}

}  // namespace tuvalo::reference
