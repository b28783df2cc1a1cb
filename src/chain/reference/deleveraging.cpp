// Closing a position against ranked opposite positions.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

void Model::rank(MarketId market, int sign) {
  std::set<std::tuple<bool, Integer, AccountIndex>> keys;
  for (const AccountIndex account : listings_[market].holders[sign]) {
    const Holding& holding = get_holding(account, market);
    const Integer equity = get_equity(account, get_group(account, market));
    const Integer notional = get_notional(account, market);
    const auto to_ratio = [](const Integer& numerator, const Integer& denominator) {
      return std::clamp<Integer>(round_down(numerator * raise_two(20), denominator), -raise_two(62), raise_two(62));
    };
    const Integer profit = sign * (notional - holding.entry_notional);
    keys.emplace(equity <= 0, equity <= 0 ? 0 : -to_ratio(profit, holding.entry_notional) * to_ratio(notional, equity),
                 account);
  }
  auto& [time_ms, accounts] = listings_[market].rankings[sign];
  time_ms = time_ms_;
  accounts.clear();
  for (const auto& key : keys) accounts.push_back(std::get<2>(key));
}

// Returns whether a holder paid less than it was asked to.
bool Model::close_down_ranking(AccountIndex account, MarketId market, int64_t base_price, int64_t& covered_ticks,
                               const Integer& recent_ticks, bool uses_hedges) {
  const Integer& size = get_holding(account, market).size;
  const int sign = size.sign();
  if (sign == 0) return false;
  bool is_unpaid = false;
  std::vector<AccountIndex>& ranking = listings_[market].rankings[-sign].second;
  while (size != 0 && !ranking.empty()) {
    if (get_value(market, covered_ticks, abs(size)) > get_available_fund(market))
      covered_ticks = static_cast<int64_t>(get_available_fund(market) / get_value(market, 1, abs(size)));
    const AccountIndex other = ranking.front();
    const Holding& holding = get_holding(other, market);
    const Integer profit =
        sign * (holding.entry_notional - get_notional(other, market)) - get_owed_funding(other, market);
    const Integer profit_ticks = holding.size == 0 ? Integer() : profit / get_value(market, 1, abs(holding.size));
    const Integer full_ticks = sign * (base_price - listings_[market].mark) - covered_ticks;
    const Integer ticks = std::min(full_ticks, std::max(recent_ticks, profit_ticks));
    const auto price = static_cast<int64_t>(listings_[market].mark + sign * ticks);
    const Integer loss_per_lot = get_value(market, ticks, 1);
    Integer lots = std::min(abs(size), -sign * get_holding(other, market).size);
    Integer available = get_equity(other, get_group(other, market));
    for (const MarketId hedge : list_fresh_markets(other, get_group(other, market))) {
      if (uses_hedges && hedge != market) available += get_recoverable_loss(other, hedge);
    }
    if (loss_per_lot > 0 && bug_ != Bug::deleverage_below_zero) lots = std::min(lots, available / loss_per_lot);
    if (lots < abs(size)) ranking.erase(ranking.begin());
    if (lots <= 0) continue;
    execute_trade({other, {}, FillType::auto_deleverage, sign, 0, 0},
                  {account,
                   {},
                   FillType::liquidation,
                   -sign,
                   -get_value(market, covered_ticks, lots),
                   static_cast<int64_t>(abs(size) - lots)},
                  market, price, static_cast<int64_t>(lots));
    if (uses_hedges) queue_liquidation(other);
    is_unpaid |= ticks < full_ticks;
  }
  return is_unpaid;
}

void Model::deleverage(AccountIndex account, MarketId market) {
  const Integer& size = get_holding(account, market).size;
  const int sign = size.sign();
  const int64_t mark = listings_[market].mark;
  const int64_t bankruptcy_price = get_bankruptcy_price(account, market);
  auto covered_ticks =
      static_cast<int64_t>(std::min<Integer>(std::max<int64_t>(sign * (bankruptcy_price - mark), 0),
                                             get_available_fund(market) / get_value(market, 1, abs(size))));
  const auto loss = get_recent_loss(account, market);
  const Integer recent_ticks = round_up(
      loss[0] + loss[1] - (is_corrected(market) ? std::min(loss[1], listings_[market].losses_in_pause[account]) : 0),
      get_value(market, 1, abs(size)));
  bool is_unpaid = false;
  if (time_ms_ < listings_[market].rankings[-sign].first + 1'000)
    is_unpaid |= close_down_ranking(account, market, bankruptcy_price, covered_ticks, recent_ticks);
  if (size != 0) rank(market, -sign);
  is_unpaid |= close_down_ranking(account, market, bankruptcy_price, covered_ticks, recent_ticks);
  if (size != 0) rank(market, -sign);
  is_unpaid |= close_down_ranking(account, market, bankruptcy_price, covered_ticks, recent_ticks, /*uses_hedges=*/true);
  if (size != 0) rank(market, -sign);
  if (size == 0 && !is_unpaid) return;
  covered_ticks = 0;
  close_down_ranking(account, market, mark, covered_ticks, recent_ticks);
  write_off_unexplained(account, market, loss[3]);
}

}  // namespace tuvalo::reference
