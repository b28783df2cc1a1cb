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

Refusal Model::check_mark(MarketId market, int64_t price) const {
  if (price <= 0) return TradingRefusal::invalid_price;
  if (price != listings_[market].mark && (get_value(market, price, 1) > raise_two(46) ||
                                          get_value(market, price, listings_[market].long_lots) > raise_two(60)))
    return TradingRefusal::overflow;
  return std::nullopt;
}

Refusal Model::set_oracle_price(MarketId market, int64_t price) {
  if (listings_[market].state == MarketState::settled) return TradingRefusal::market_settled;
  if (listings_[market].state == MarketState::paused && price != listings_[market].mark)
    return TradingRefusal::market_paused;
  if (const Refusal refusal = check_mark(market, price)) return refusal;
  invalidate_valuations();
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
      (state == MarketState::delisted || state == MarketState::paused) && !check_mark(market, price);
  const bool is_valid =
      price == 0 || is_announced || (state == MarketState::settled && !set_oracle_price(market, price));
  listings_[market].state = is_valid ? state : old_state;
  if (!is_valid) return false;
  invalidate_valuations();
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

void Model::add_market(const MarketParameters& parameters) { listings_.push_back({parameters}); }

void Model::update_market(MarketId market, const MarketParameters& parameters) {
  listings_[market].parameters = parameters;
  listings_[market].drawn = 0;
  invalidate_valuations();
  has_found_bankrupt_positions_ = false;
}

void Model::close_settled_market(MarketId market) {
  const Listing& listing = listings_[market];
  for (const OrderQueue* queue : {&listing.books[1], &listing.books[-1], &listing.triggers[1], &listing.triggers[-1]}) {
    while (!queue->empty()) {
      const auto [account, id] = queue->begin()->second;
      if (!finish_trigger_cancel(account, id)) cancel_order(account, id, CancelReason::market_settled);
    }
  }
  while (listing.long_lots > 0) {
    const AccountIndex seller = *listing.holders[1].begin();
    const AccountIndex buyer = *listing.holders[-1].begin();
    const Integer lots = std::min(get_holding(seller, market).size, -get_holding(buyer, market).size);
    execute_trade({seller, {}, FillType::settlement, -1, 0, 0}, {buyer, {}, FillType::settlement, 1, 0, 0}, market,
                  listing.mark, static_cast<int64_t>(lots));
  }
}

bool Model::is_corrected(MarketId market) const {
  const auto height = listings_[market].correction_height;
  return height && *height / 64 + 1 >= height_ / 64;
}

}  // namespace tuvalo::reference
