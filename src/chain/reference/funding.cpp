// Premiums, hourly rates and funding payments.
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

Integer Model::get_free_margin(AccountIndex account) const {
  return std::clamp<Integer>(get_usable_equity(account, Group()) - get_initial(account, Group()), -raise_two(62),
                             raise_two(62));
}

void Model::record_free_margin(AccountIndex account) {
  Trader& trader = traders_[account];
  const bool is_first = std::exchange(trader.free_margin_block, block_count_) != block_count_;
  const Integer margin = get_free_margin(account);
  if (is_first || margin < trader.lowest_free_margin) trader.lowest_free_margin = margin;
}

// max(impact price - mark, 0) x `lots` for the bids (`sign` 1), and the mirror image for the asks. Only orders that
// rested through the whole block count, with their owner's lowest free margin of the block.
Integer Model::get_impact_excess(MarketId market, int sign, Integer lots, int64_t& orders_left) {
  Trial trial(*this, market);
  Integer excess;
  std::set<AccountIndex> owners;
  const Listing& listing = listings_[market];
  const Integer long_lots = listing.long_lots;
  const bool has_whole_budget = orders_left == 4'096;
  std::vector<std::pair<OpenOrder, CancelReason>> small_orders;  // They add under 5 USD.
  visit_book(market, sign, [&](const OpenOrder& resting) {
    const PlaceOrder& order = resting.order;
    const int64_t signed_price = sign * get_price(order);
    const bool cannot_gain = excess <= 0 && signed_price <= sign * listings_[market].mark;
    if (lots == 0 || signed_price < sign * get_band_limit(market, -sign) || cannot_gain) return false;
    if (std::abs(resting.sequence) > std::abs(last_old_sequence_)) return true;
    if (orders_left == 0) {
      if (has_whole_budget && rules_.ignores_unfillable_orders)
        unfillable_orders_.insert(unfillable_orders_.end(), small_orders.begin(), small_orders.end());
      return false;
    }
    --orders_left;
    small_orders.emplace_back(resting, CancelReason::match_limit);
    if (is_protection_tripped(resting.owner, order)) return true;
    auto size = cap_quote_fill(resting, static_cast<int64_t>(std::min<Integer>(lots, order.size.value)));
    const Integer closable_lots = std::clamp<Integer>(-sign * get_holding(resting.owner, market).size, 0, size);
    const int64_t cap = listing.parameters.max_open_interest.value;
    const bool can_open = listing.state != MarketState::delisted &&
                          (cap == 0 || get_value(market, listing.mark, long_lots + size - closable_lots) <= cap);
    if (order.reduce_only || (!can_open && rules_.ignores_unfillable_orders))
      size = static_cast<int64_t>(closable_lots);
    const Leg leg = make_maker_leg(resting, size);
    trial.save_account(resting.owner);
    Trader& owner = traders_[resting.owner];
    if (owners.insert(resting.owner).second && owner.free_margin_block == block_count_)
      owner.cash -= std::max<Integer>(get_free_margin(resting.owner) - owner.lowest_free_margin, 0);
    const bool can_fill = size > 0 && owner.margin_change_block != block_count_ && !find_lapse(resting) &&
                          would_allow_fill(leg, order, get_price(order), size);
    add_open_lots(resting.owner, order, can_fill ? -size : -order.size.value);
    if (!can_fill) return true;
    if (get_value(market, listing.mark, size) >= 5'000'000) small_orders.pop_back();
    apply_fill(leg, market, get_price(order), size);
    simulate_quote_fill(resting, size);
    excess += Integer(size) * sign * (get_price(order) - listings_[market].mark);
    lots -= size;
    return true;
  });
  return lots > 0 || excess < 0 ? 0 : excess;
}

// In ppb. A market visits 64 orders of its own, and then `shared_orders`.
Integer Model::measure_premium(MarketId market, int64_t& shared_orders) {
  const Listing& listing = listings_[market];
  const Integer lots = round_up(listing.parameters.impact_notional.value, get_value(market, listing.mark, 1));
  const int64_t order_limit = std::min<int64_t>(64 + shared_orders, 4'096);
  int64_t orders_left = order_limit;
  Integer excess;
  for (const int sign : {1, -1}) excess += sign * get_impact_excess(market, sign, lots, orders_left);
  shared_orders -= std::max<int64_t>(order_limit - orders_left - 64, 0);
  return excess * billion / (lots * listing.mark);
}

void Model::settle_funding_hour(MarketId market) {
  Listing& listing = listings_[market];
  if (listing.measured_ms == 0) return;
  const Integer mean = listing.premium_integral / listing.measured_ms;
  const Integer cap = Integer(listing.parameters.max_funding_rate_ppm) * 1'000;
  const Integer rate =
      std::clamp<Integer>((mean + std::clamp<Integer>(100'000 - mean, -500'000, 500'000)) / 8, -cap, cap);
  const Integer charged_rate = bug_ == Bug::funding_charges_halts ? rate : rate * listing.measured_ms / 3'600'000;
  listing.due_funding += charged_rate * get_value(market, listing.mark, 1);
  funding_rates_ppb.emplace_back(market, static_cast<int64_t>(charged_rate));
  listing.premium_integral = listing.measured_ms = 0;
}

// A block's premium counts for the time since the previous block, up to 5 s.
void Model::run_funding() {
  if (time_ms_ == previous_block_time_ms_) return;
  const uint64_t start_ms = time_ms_ - std::min<uint64_t>(time_ms_ - previous_block_time_ms_, 5'000);
  const uint64_t hour_ms = time_ms_ - time_ms_ % 3'600'000;
  std::vector<std::optional<Integer>> premiums(listings_.size());
  int64_t shared_orders = 16'384;
  for (size_t turn = 0; turn < listings_.size(); ++turn) {
    const MarketId market = (height_ + turn) % listings_.size();
    if (is_active(market)) premiums[market] = measure_premium(market, shared_orders);
  }
  for (size_t market = 0; market < listings_.size(); ++market) {
    const auto add_premium = [&](uint64_t from_ms, uint64_t to_ms) {
      if (!premiums[market] || to_ms < from_ms) return;
      listings_[market].premium_integral += *premiums[market] * (to_ms - from_ms);
      listings_[market].measured_ms += to_ms - from_ms;
    };
    add_premium(start_ms, hour_ms);
    if (hour_ms > previous_block_time_ms_) settle_funding_hour(market);
    add_premium(std::max(start_ms, hour_ms), time_ms_);
  }
}

}  // namespace tuvalo::reference
