// Marks, market parameters and states, and final settlement.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

bool Model::is_fresh(MarketId market) const {
  const Listing& listing = listings_[market];
  if (listing.state == MarketState::settled) return true;
  return listing.state != MarketState::paused && listing.mark != 0 &&
         time_ms_ <= listing.mark_time_ms + listing.parameters.oracle_max_age_ms;
}

int64_t Model::get_band_limit(MarketId market, int sign) const {
  const Listing& listing = listings_[market];
  const Integer limit = listing.mark + sign * (Integer(listing.mark) * listing.parameters.price_band_bps / 10'000);
  return static_cast<int64_t>(std::clamp<Integer>(limit, 1, raise_two(46) / listing.parameters.tick_lot_value));
}

Refusal Model::set_oracle_price(MarketId market, int64_t price) {
  if (listings_[market].state == MarketState::settled) return TradingRefusal::market_settled;
  if (listings_[market].state == MarketState::paused && price != listings_[market].mark)
    return TradingRefusal::market_paused;
  if (price <= 0) return TradingRefusal::invalid_price;
  Integer long_lots;
  for (const Trader& trader : traders_) long_lots += std::max<Integer>(trader.holdings[market].size, 0);
  if (price != listings_[market].mark &&
      (get_value(market, price, 1) > raise_two(46) || get_value(market, price, long_lots) > raise_two(60))) {
    return TradingRefusal::overflow;
  }
  if (listings_[market].mark != 0) listings_[market].replaced_marks.emplace(height_, listings_[market].mark);
  auto& daily_marks = listings_[market].daily_marks;
  if (time_ms_ / 86'400'000 > listings_[market].mark_time_ms / 86'400'000 &&
      listings_[market].state != MarketState::paused)
    daily_marks[1] = std::exchange(daily_marks[0], {});
  if (listings_[market].mark != 0 && price != listings_[market].mark) daily_marks[0].insert(listings_[market].mark);
  if (price != listings_[market].mark) has_found_bankrupt_positions_ = false;
  if (std::exchange(listings_[market].awaits_report, false)) {
    listings_[market].correction_height = height_;
    has_found_bankrupt_positions_ = false;
  }
  listings_[market].mark = price;
  listings_[market].mark_time_ms = time_ms_;
  return std::nullopt;
}

void Model::expire_recent_marks() {
  for (Listing& listing : listings_)
    std::erase_if(listing.replaced_marks, [&](const auto& entry) { return entry.first / 64 + 1 < height_ / 64; });
}

bool Model::set_market_state(MarketId market, MarketState state, int64_t price) {
  if (listings_[market].state == MarketState::settled) return false;
  const MarketState old_state = std::exchange(listings_[market].state, MarketState::trading);
  const bool is_announced =
      (state == MarketState::delisted || state == MarketState::paused) && !Model(*this).set_oracle_price(market, price);
  const bool is_valid =
      price == 0 || is_announced || (state == MarketState::settled && !set_oracle_price(market, price));
  listings_[market].state = is_valid ? state : old_state;
  if (!is_valid) return false;
  if (is_announced || state == old_state || state == MarketState::settled ||
      (state == MarketState::trading && old_state != MarketState::paused))
    listings_[market].announced_price = is_announced ? price : 0;
  if (state == MarketState::paused && old_state != state && !listings_[market].awaits_report)
    listings_[market].losses_in_pause.clear();
  if (old_state == MarketState::paused) listings_[market].awaits_report = true;
  if (price != 0 && !is_announced && listings_[market].awaits_report) listings_[market].correction_height = height_;
  if (state == MarketState::settled) listings_[market].awaits_report = false;
  has_found_bankrupt_positions_ = false;
  if (state == MarketState::settled) listings_[market].premiums.clear();
  return true;
}

void Model::update_market(MarketId market, const MarketParameters& parameters) {
  listings_[market].parameters = parameters;
  listings_[market].drawn = 0;
  has_found_bankrupt_positions_ = false;
}

void Model::close_settled_market(MarketId market) {
  std::multimap<std::tuple<bool, int, int64_t>, OpenOrder> orders;
  for (const OpenOrder& open : orders_) {
    const PlaceOrder& order = open.order;
    const bool is_trigger = order.trigger != TriggerType::none;
    const int sign = is_trigger ? get_direction(order) : to_sign(order.side);
    if (order.market == market)
      orders.emplace(std::tuple(is_trigger, -sign, sign * (is_trigger ? order.trigger_price : -order.price).value),
                     open);
  }
  for (const auto& [key, open] : orders) {
    cancel_where(open.owner, CancelReason::market_settled,
                 [id = open.order.client_order_id](const PlaceOrder& order) { return order.client_order_id == id; });
  }
  const auto find_holder = [&](int sign) {
    const auto has_sign = [&](const Trader& trader) { return trader.holdings[market].size.sign() == sign; };
    return static_cast<AccountIndex>(std::ranges::find_if(traders_, has_sign) - traders_.begin());
  };
  while (find_holder(1) < traders_.size()) {
    const Integer lots = std::min(get_holding(find_holder(1), market).size, -get_holding(find_holder(-1), market).size);
    execute_trade({find_holder(1), {}, FillType::settlement, -1, 0, 0},
                  {find_holder(-1), {}, FillType::settlement, 1, 0, 0}, market, listings_[market].mark,
                  static_cast<int64_t>(lots));
  }
}

bool Model::is_corrected(MarketId market) const {
  const auto height = listings_[market].correction_height;
  return height && *height / 64 + 1 >= height_ / 64;
}

}  // namespace tuvalo::reference
