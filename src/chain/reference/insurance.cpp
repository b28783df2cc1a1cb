// The insurance fund, fees and bad debt.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Integer Model::get_available_fund(MarketId market) const {
  if (bug_ == Bug::no_insurance_budget) return fund_;
  return std::min(fund_, listings_[market].parameters.insurance_budget.value - listings_[market].drawn);
}

void Model::receive_income(Integer& balance, const Integer& amount) {
  balance += std::max<Integer>(amount - bad_debt_, 0);
  bad_debt_ = std::max<Integer>(bad_debt_ - amount, 0);
}

void Model::move_fund(MarketId market, const Integer& amount) {
  if (amount > 0) receive_income(fund_, amount);
  if (amount < 0) fund_ += amount;
  listings_[market].drawn = std::max<Integer>(listings_[market].drawn - amount, 0);
}

void Model::write_off(AccountIndex account, MarketId market, const Integer& amount) {
  const Integer covered = std::min<Integer>(amount, get_available_fund(market));
  move_fund(market, -covered);
  bad_debt_ += amount - covered;
  events.push_back({account, WriteOffEvent{to_money(amount)}});
  Holding holding = get_holding(account, market);
  (holding.is_isolated ? holding.margin : traders_[account].cash) += amount;
  set_holding(account, market, holding);
}

void Model::write_off_unexplained(AccountIndex account, MarketId market, const Integer& older_loss) {
  if (get_group(account, market)) return;
  Integer rest = -get_equity(account, Group());
  Integer corrected;
  for (const MarketId other : list_markets(account, Group())) {
    const auto loss = get_recent_loss(account, other);
    rest -= loss[0] + loss[1] + loss[2];
    if (is_corrected(other)) corrected += loss[1];
  }
  rest += std::min(older_loss, corrected);
  if (rest > 0) write_off(account, market, rest);
}

}  // namespace tuvalo::reference
