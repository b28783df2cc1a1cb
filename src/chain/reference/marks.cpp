// Reports, market parameters and states, and final settlement.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

namespace {

// How far the mark has moved in the direction of `sign` since a jump that counts for `holding`.
int64_t compute_jump_ticks(const Listing& listing, const Holding& holding, int sign) {
  int64_t daily_ticks = 0;
  for (const std::set<int64_t>& marks : listing.jump_marks) {
    for (const int64_t mark : marks) daily_ticks = std::max(daily_ticks, sign * (listing.mark - mark));
  }
  int64_t own_ticks = 0;
  for (size_t index = holding.jump_count; index < listing.jumps.size(); ++index) {
    if (index + 16 >= listing.jumps.size())
      own_ticks = std::max(own_ticks, sign * (listing.mark - listing.jumps[index]));
  }
  return std::min(daily_ticks, own_ticks);
}

}  // namespace

bool Model::is_fresh(MarketId market) const {
  const Listing& listing = listings_[market];
  if (listing.state == MarketState::settled) return true;
  return listing.state != MarketState::paused && listing.mark != 0 &&
         time_ms_ <= listing.mark_time_ms + listing.parameters.oracle_max_age_ms;
}

int64_t Model::get_band_limit(MarketId market, int sign, int64_t center) const {
  const Listing& listing = listings_[market];
  const Integer limit = center + sign * (Integer(center) * listing.parameters.price_band_bps / 10'000);
  return static_cast<int64_t>(std::clamp<Integer>(limit, 1, raise_two(46) / listing.parameters.tick_lot_value));
}

bool Model::has_final_mark(MarketId market) const {
  const Listing& listing = listings_[market];
  return listing.state == MarketState::settled && listing.mark == listing.report && listing.move_ticks == 0 &&
         listing.due_funding == 0;
}

int64_t Model::get_lag_tolerance(MarketId market) const {
  return listings_[market].report * listings_[market].parameters.tiers[0].maintenance_margin_bps / 20'000;
}

bool Model::is_suspended(MarketId market) const {
  return is_fresh(market) && std::abs(listings_[market].report - listings_[market].mark) > get_lag_tolerance(market);
}

Refusal Model::check_mark(MarketId market, int64_t price) const {
  if (price <= 0) return TradingRefusal::invalid_price;
  if (price != listings_[market].report && (get_value(market, price, 1) > raise_two(46) ||
                                            get_value(market, price, listings_[market].long_lots) > raise_two(60)))
    return TradingRefusal::overflow;
  return std::nullopt;
}

Refusal Model::set_oracle_price(MarketId market, int64_t price) {
  Listing& listing = listings_[market];
  if (listing.state == MarketState::settled) return TradingRefusal::market_settled;
  if (listing.state == MarketState::paused && price != listing.report) return TradingRefusal::market_paused;
  if (const Refusal refusal = check_mark(market, price)) return refusal;
  invalidate_valuations();
  if (time_ms_ / 86'400'000 > listing.mark_time_ms / 86'400'000 && !listing.awaits_correction) {
    listing.daily_marks[1] = std::exchange(listing.daily_marks[0], {});
    listing.jump_marks[1] = std::exchange(listing.jump_marks[0], {});
  }
  if (listing.report == 0) {
    listing.mark = price;
  } else if (price != listing.report) {
    listing.replaced_marks.emplace(height_, listing.report);
    listing.daily_marks[0].insert(listing.report);
    if (abs(Integer(price - listing.report)) * 10'000 >
        Integer(listing.report) * listing.parameters.tiers[0].maintenance_margin_bps) {
      listing.jump_marks[0].insert(listing.report);
      if (rules_.keeps_only_earned_profit) listing.jumps.push_back(listing.report);
    }
  }
  listing.awaits_report = false;
  listing.report = price;
  listing.mark_time_ms = time_ms_;
  update_freeze(market);
  return std::nullopt;
}

// Review levels assume that all profit can pay for losses, so a freeze queues the accounts in which it no longer can.
void Model::update_freeze(MarketId market) {
  Listing& listing = listings_[market];
  const bool is_frozen = listing.state == MarketState::paused || (listing.awaits_report && !is_fresh(market));
  listing.awaits_correction |= is_frozen;
  if (std::exchange(listing.is_frozen, is_frozen) == is_frozen) return;
  invalidate_valuations();
  for (const int sign : {1, -1}) {
    for (const AccountIndex account : listing.holders[sign]) {
      const Integer profit = get_kept_profit(account, market);
      if (profit == 0) continue;
      const Integer other_profit = get_valuation(account).kept_profit - profit;
      const Integer old_floor = std::min(other_profit, traders_[account].kept_profit_limit);
      Integer net_profit = other_profit + profit;
      Integer net_jump_gain;
      for (const MarketId other : list_markets(account, Group())) {
        if (!rules_.keeps_only_earned_profit) break;
        const Holding& holding = get_holding(account, other);
        const auto get_jump_gain = [&](int direction) {
          const Integer size = direction * holding.size;
          return get_value(other, compute_jump_ticks(listings_[other], holding, size.sign()), abs(size));
        };
        if (get_kept_profit(account, other) > 0) net_jump_gain += get_jump_gain(1);
        if (other == market) continue;
        net_profit -= get_doubtful_gain(account, other, listings_[other].mark, -1);
        net_jump_gain -= get_jump_gain(-1);
      }
      // Only the losses of jumps offset the gains of jumps.
      net_profit = std::max(net_profit, net_jump_gain);
      set_floor(account, std::max(old_floor, std::min(old_floor + profit, net_profit)));
      if (count_positions(account) < 2) continue;
      add_to_review_queue(account);
      if (move_.step_count > 0) move_.changed_accounts.insert(account);
    }
  }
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
  if (old_state == MarketState::paused) listings_[market].awaits_report = true;
  if (state == MarketState::settled) listings_[market].awaits_report = false;
  update_freeze(market);
  if (state == MarketState::settled || (state == MarketState::paused && rules_.drops_premium_at_pause))
    listings_[market].premium_integral = listings_[market].measured_ms = 0;
  has_settled_market_ |= state == MarketState::settled;
  return true;
}

void Model::add_market(const MarketParameters& parameters) { listings_.push_back({parameters}); }

void Model::update_market(MarketId market, const MarketParameters& parameters) {
  Listing& listing = listings_[market];
  if (parameters.tiers != listing.parameters.tiers) {
    for (const int sign : {1, -1}) {
      for (const AccountIndex account : listing.holders[sign]) add_to_review_queue(account);
    }
  }
  listing.parameters = parameters;
  invalidate_valuations();
  update_freeze(market);
}

// Cancels one order or trades one pair. Returns false if neither is left.
bool Model::run_settlement_step(MarketId market) {
  const Listing& listing = listings_[market];
  for (const int taker_sign : {-1, 1}) {
    const OpenOrder* best = find_best(market, taker_sign, taker_sign * INT64_MAX);
    if (best == nullptr) continue;
    cancel_order(best->owner, best->order.client_order_id, CancelReason::market_settled);
    return true;
  }
  for (const OrderQueue* queue : {&listing.triggers[1], &listing.triggers[-1]}) {
    if (queue->empty()) continue;
    const auto [account, id] = queue->begin()->second;
    if (!finish_trigger_cancel(account, id)) cancel_order(account, id, CancelReason::market_settled);
    return true;
  }
  if (listing.long_lots == 0) return false;
  const AccountIndex seller = *listing.holders[1].begin();
  const AccountIndex buyer = *listing.holders[-1].begin();
  for (const AccountIndex account : {seller, buyer}) charge_valuation(account);
  const Integer lots = std::min(get_holding(seller, market).size, -get_holding(buyer, market).size);
  execute_trade({seller, {}, FillType::settlement, -1, 0, 0}, {buyer, {}, FillType::settlement, 1, 0, 0}, market,
                listing.mark, static_cast<int64_t>(lots));
  return true;
}

void Model::close_settled_markets() {
  work_.steps = std::max<int64_t>(work_.steps, 1'024);
  work_.liquidation = std::max<int64_t>(work_.liquidation, 7'500);
  for (size_t market = 0; market < listings_.size(); ++market) {
    while (has_final_mark(market) && can_liquidate() && run_settlement_step(market)) --work_.steps;
  }
}

}  // namespace tuvalo::reference
