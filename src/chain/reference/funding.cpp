// Premium samples, hourly rates and funding payments.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Integer Model::get_owed_funding(AccountIndex account, MarketId market) const {
  const Holding& holding = get_holding(account, market);
  return round_up(holding.size * (listings_[market].funding_index - holding.funding_index), billion);
}

// The account's side of pay_funding().
void Model::deduct_funding(AccountIndex account, MarketId market) {
  Holding holding = get_holding(account, market);
  if (holding.funding_index == listings_[market].funding_index) return;
  (holding.is_isolated ? holding.margin : traders_[account].cash) -= get_owed_funding(account, market);
  holding.funding_index = listings_[market].funding_index;
  set_holding(account, market, holding);
}

void Model::pay_funding(AccountIndex account, MarketId market) {
  const Holding& holding = get_holding(account, market);
  const Integer owed = get_owed_funding(account, market);
  funding_dust_ += owed * billion - holding.size * (listings_[market].funding_index - holding.funding_index);
  fund_ += funding_dust_ / billion;
  funding_dust_ %= billion;
  deduct_funding(account, market);
  if (owed != 0) events.push_back({account, FundingEvent{market, to_money(-owed)}});
}

// max(impact price - mark, 0) x `lots` for the bids (`sign` 1), and the mirror image for the asks.
Integer Model::get_impact_excess(MarketId market, int sign, Integer lots) {
  Trial trial(*this, market);
  Integer excess;
  std::set<int64_t> prices;
  int64_t order_count = 0;
  for (const auto& [priority, key] : listings_[market].books[sign]) {
    const OpenOrder& resting = *find_order(key.first, key.second);
    const PlaceOrder& order = resting.order;
    prices.insert(order.price.value);
    if (lots == 0 || sign * order.price.value < sign * get_band_limit(market, -sign) || prices.size() > 1'000 ||
        ++order_count > 4'096)
      break;
    auto size = static_cast<int64_t>(std::min<Integer>(lots, order.size.value));
    if (order.reduce_only)
      size = static_cast<int64_t>(std::clamp<Integer>(-sign * get_holding(resting.owner, market).size, 0, size));
    const Leg leg = make_maker_leg(resting, size);
    const bool can_fill =
        size > 0 && !has_switch_expired(resting.owner, order) && would_allow_fill(leg, order, order.price.value, size);
    trial.save_account(resting.owner);
    add_open_lots(resting.owner, order, can_fill ? -size : -order.size.value);
    if (!can_fill) continue;
    apply_fill(leg, market, order.price.value, size);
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
      const Integer charged_rate = rate * (bug_ == Bug::funding_charges_halts ? 720 : listing.premiums.size()) / 720;
      listing.due_funding += charged_rate * lot_value;
      funding_rates_ppb.emplace_back(market, static_cast<int64_t>(charged_rate));
      listing.premiums.clear();
    }
    if (time_ms_ / 5'000 > previous_block_time_ms_ / 5'000 && is_fresh(market) && !is_suspended(market) &&
        listing.state != MarketState::settled) {
      const Integer lots = round_up(listing.parameters.impact_notional.value, lot_value);
      listing.premiums.push_back((get_impact_excess(market, 1, lots) - get_impact_excess(market, -1, lots)) * billion /
                                 (lots * listing.mark));
    }
  }
}

}  // namespace tuvalo::reference
