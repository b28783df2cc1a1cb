// Premium samples, hourly rates and funding payments.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Integer Model::get_owed_funding(AccountIndex account, MarketId market) const {
  const Holding& holding = get_holding(account, market);
  return round_up(holding.size * (listings_[market].funding_index - holding.funding_index), billion);
}

void Model::pay_funding(AccountIndex account, MarketId market) {
  Holding& holding = traders_[account].holdings[market];
  const Integer owed = get_owed_funding(account, market);
  funding_dust_ += owed * billion - holding.size * (listings_[market].funding_index - holding.funding_index);
  receive_income(fund_, funding_dust_ / billion);
  funding_dust_ %= billion;
  holding.funding_index = listings_[market].funding_index;
  (holding.is_isolated ? holding.margin : traders_[account].cash) -= owed;
  if (owed != 0) events.push_back({account, FundingEvent{market, to_money(-owed)}});
}

// max(impact price - mark, 0) x `lots` for the bids (`sign` 1), and the mirror image for the asks.
Integer Model::get_impact_excess(MarketId market, int sign, Integer lots) const {
  Model book = *this;
  const int64_t limit = get_band_limit(market, -sign);
  Integer excess;
  for (std::optional<OpenOrder> best; lots > 0 && (best = book.find_best(market, -sign, limit));) {
    const PlaceOrder& order = best->order;
    auto size = static_cast<int64_t>(std::min<Integer>(lots, order.size.value));
    if (order.reduce_only)
      size = static_cast<int64_t>(std::clamp<Integer>(-sign * book.get_holding(best->owner, market).size, 0, size));
    const Integer fee =
        round_up(get_value(market, order.price.value, size) * listings_[market].parameters.maker_fee_ppm, 1'000'000);
    const Leg leg{best->owner, order.client_order_id, FillType::maker, sign, fee};
    if (size > 0 && !book.would_allow_fill(leg, market, order.price.value, size, true)) size = 0;
    if (size > 0) {
      book.pay_funding(best->owner, market);
      book.book_fill(leg, market, order.price.value, size);
    }
    book.erase_order(best->owner, order.client_order_id);
    excess += Integer(size) * sign * (order.price.value - listings_[market].mark);
    lots -= size;
  }
  return lots > 0 || excess < 0 ? 0 : excess;
}

void Model::run_funding() {
  for (size_t market = 0; market < listings_.size(); ++market) {
    Listing& listing = listings_[market];
    const Integer lot_value = get_value(market, listing.mark, 1);
    if (time_ms_ / 3'600'000 > previous_block_time_ms_ / 3'600'000 && !listing.premiums.empty()) {
      const Integer mean =
          std::accumulate(listing.premiums.begin(), listing.premiums.end(), Integer()) / listing.premiums.size();
      const Integer cap = Integer(listing.parameters.max_funding_rate_ppm) * 1'000;
      const Integer rate =
          std::clamp<Integer>((mean + std::clamp<Integer>(100'000 - mean, -500'000, 500'000)) / 8, -cap, cap);
      listing.funding_index +=
          rate * (bug_ == Bug::funding_charges_halts ? 720 : listing.premiums.size()) / 720 * lot_value;
      listing.premiums.clear();
      has_found_bankrupt_positions_ = false;
    }
    if (time_ms_ / 5'000 > previous_block_time_ms_ / 5'000 && is_fresh(market) &&
        listing.state != MarketState::settled) {
      const Integer lots = round_up(listing.parameters.impact_notional.value, lot_value);
      listing.premiums.push_back((get_impact_excess(market, 1, lots) - get_impact_excess(market, -1, lots)) * billion /
                                 (lots * listing.mark));
    }
  }
}

}  // namespace tuvalo::reference
