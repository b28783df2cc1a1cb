#include "exchange/funding.hpp"

#include "exchange/bulk_cancel.hpp"
#include "exchange/matching.hpp"

namespace tuvalo::exchange {
namespace {

constexpr int64_t interest_rate_ppb = 100'000;
constexpr int64_t max_interest_adjustment_ppb = 500'000;
constexpr int64_t intervals_per_premium_period = 8;

// In ticks x lots, how much better than the mark a taker of `lots` does against `side`. Zero if `side` is too thin.
Wide compute_impact_excess(State& state, const Market& market, Side side, int64_t lots) {
  if (find_open_match(state, market.id, side, market.get_mark()) == no_index) return 0;
  Wide excess = 0;
  int level_count = 0;
  int order_count = 0;
  int64_t price = 0;
  const int64_t limit_price = market.band_limit[get_opposite(side)];
  MakerSimulator makers(state, market);
  visit_open_orders(state, market.id, side, limit_price, [&](const Order& order) {
    if (std::exchange(price, order.price) != order.price && ++level_count > max_impact_levels) return false;
    if (++order_count > max_impact_orders) return false;
    const int64_t taken = makers.fill_order(order, lots);
    if (taken == 0) return true;
    excess += multiply(get_sign(side) * (price - market.get_mark()), taken);
    lots -= taken;
    // Later orders are no better, so a sum that is not positive stays so.
    return lots > 0 && excess > 0;
  });
  return lots == 0 ? std::max<Wide>(excess, 0) : 0;
}

void sample_premium(State& state, Market& market) {
  const auto lots = static_cast<int64_t>(divide_up(market.parameters.impact_notional.value, market.lot_value));
  const Wide excess =
      compute_impact_excess(state, market, Side::buy, lots) - compute_impact_excess(state, market, Side::sell, lots);
  market.premium_sum_ppb += excess * ppb_scale / multiply(lots, market.get_mark());
  ++market.premium_sample_count;
}

// The rate is scaled by the share of the interval that was sampled, so a halt or a stale mark is never charged.
void settle_interval(Market& market, uint64_t time_ms) {
  const Wide premium = std::exchange(market.premium_sum_ppb, 0) / market.premium_sample_count;
  const int64_t adjustment =
      clamp_to(interest_rate_ppb - premium, -max_interest_adjustment_ppb, max_interest_adjustment_ppb);
  const int64_t cap = market.parameters.max_funding_rate_ppm * (ppb_scale / ppm_scale);
  const int64_t rate = clamp_to((premium + adjustment) / intervals_per_premium_period, -cap, cap) *
                       std::exchange(market.premium_sample_count, 0) / funding_samples_per_interval;
  market.due_funding += multiply(rate, market.lot_value);
  market.status.funding_rate_ppb = rate;
  market.status.funding_time_ms = time_ms - time_ms % protocol::funding_interval_ms;
}

}  // namespace

void update_funding(State& state) {
  const uint64_t previous_ms = state.funding_sample_time_ms;
  if (state.time_ms / funding_sample_interval_ms == previous_ms / funding_sample_interval_ms) return;
  state.funding_sample_time_ms = state.time_ms;
  const bool has_interval_ended =
      state.time_ms / protocol::funding_interval_ms != previous_ms / protocol::funding_interval_ms;
  for (Market& market : state.markets) {
    if (has_interval_ended && market.premium_sample_count > 0) settle_interval(market, state.time_ms);
    if (market.is_active(state.time_ms) && !market.is_matching_suspended(state.time_ms)) sample_premium(state, market);
  }
}

}  // namespace tuvalo::exchange
