#include "exchange/funding.hpp"

#include "exchange/bulk_cancel.hpp"
#include "exchange/matching.hpp"
#include "exchange/open_orders.hpp"

namespace tuvalo::exchange {
namespace {

constexpr int64_t interest_rate_ppb = 100'000;
constexpr int64_t max_interest_adjustment_ppb = 500'000;
constexpr int64_t intervals_per_premium_period = 8;

constexpr auto interval_ms = static_cast<int64_t>(protocol::funding_interval_ms);

// In ticks x lots, how much better than the mark a taker of `lots` does against `side`. Zero if `side` is too thin, or
// if `orders_left` runs out. An order that entered in this block does not count: it may have been in the book only
// between the block's last action and the next block's first, where no taker can meet it.
// If it runs out of `max_impact_orders`, the small orders are cancelled, so that they hide the book only once.
Wide compute_impact_excess(State& state, const Market& market, Side side, int64_t lots, int64_t& orders_left) {
  if (find_open_match(state, market.id, side, market.get_mark() + get_sign(side)) == no_index) return 0;
  Wide excess = 0;
  MakerSimulator makers(state, market);
  const bool cancels_small_orders = state.rules.ignores_unfillable_orders && orders_left == max_impact_orders;
  std::vector<OrderIndex> small_orders;
  visit_open_orders(state, market.id, side, market.band_limit[get_opposite(side)], [&](OrderIndex index) {
    const Order& order = state.books[index];
    const int64_t ticks = get_sign(side) * (state.books.get_price(order) - market.get_mark());
    // Later orders are no better, so the sum cannot become positive any more.
    if (excess <= 0 && ticks <= 0) return false;
    if (is_new_order(state, index)) return true;
    if (orders_left == 0) {
      for (const OrderIndex small : small_orders) mark_unfillable(state, state.books[small], CancelReason::match_limit);
      return false;
    }
    --orders_left;
    const int64_t taken = makers.fill_order(order, lots);
    if (cancels_small_orders && multiply(taken, market.lot_value) < min_impact_order_notional)
      small_orders.push_back(index);
    excess += multiply(ticks, taken);
    lots -= taken;
    return lots > 0;
  });
  return lots == 0 ? std::max<Wide>(excess, 0) : 0;
}

// In ppb. It takes what it visits beyond the market's own orders from `shared_orders`.
Wide measure_premium(State& state, const Market& market, int64_t& shared_orders) {
  const auto lots = static_cast<int64_t>(divide_up(market.parameters.impact_notional.value, market.lot_value));
  const int64_t order_limit = std::min(impact_orders_per_market + shared_orders, max_impact_orders);
  int64_t orders_left = order_limit;
  Wide excess = 0;
  for (const Side side : both_sides)
    excess += get_sign(side) * compute_impact_excess(state, market, side, lots, orders_left);
  shared_orders -= std::max<int64_t>(order_limit - orders_left - impact_orders_per_market, 0);
  return excess == 0 ? 0 : excess * ppb_scale / multiply(lots, market.get_mark());
}

void add_premium(Market& market, Wide premium_ppb, int64_t duration_ms) {
  market.premium_integral += premium_ppb * duration_ms;
  market.premium_duration_ms += duration_ms;
}

// The rate is scaled by the share of the interval that was measured, so a halt or a stale mark is never charged.
void settle_interval(Market& market, uint64_t time_ms) {
  const Wide premium = std::exchange(market.premium_integral, 0) / market.premium_duration_ms;
  const int64_t adjustment =
      clamp_to(interest_rate_ppb - premium, -max_interest_adjustment_ppb, max_interest_adjustment_ppb);
  const int64_t cap = market.parameters.max_funding_rate_ppm * (ppb_scale / ppm_scale);
  const int64_t rate = clamp_to((premium + adjustment) / intervals_per_premium_period, -cap, cap) *
                       std::exchange(market.premium_duration_ms, 0) / interval_ms;
  market.due_funding += multiply(rate, market.lot_value);
  market.status.funding_rate_ppb = rate;
  market.status.funding_time_ms = time_ms - time_ms % protocol::funding_interval_ms;
}

}  // namespace

void update_funding(State& state) {
  const uint64_t previous_ms = std::exchange(state.premium_time_ms, state.time_ms);
  if (previous_ms == state.time_ms) return;
  const auto weight_ms = static_cast<int64_t>(std::min(state.time_ms - previous_ms, max_premium_weight_ms));
  const int64_t current_interval_ms = std::min(weight_ms, static_cast<int64_t>(state.time_ms % interval_ms));
  const bool has_interval_ended = state.time_ms / interval_ms != previous_ms / interval_ms;
  int64_t shared_orders = shared_impact_orders_per_block;
  for (size_t turn = 0; turn < state.markets.size(); ++turn) {
    Market& market = state.markets[(state.height + turn) % state.markets.size()];
    const bool is_measured = market.is_active(state.time_ms) && !market.is_matching_suspended(state.time_ms);
    const Wide premium_ppb = is_measured ? measure_premium(state, market, shared_orders) : 0;
    if (is_measured) add_premium(market, premium_ppb, weight_ms - current_interval_ms);
    if (has_interval_ended && market.premium_duration_ms > 0) settle_interval(market, state.time_ms);
    if (is_measured) add_premium(market, premium_ppb, current_interval_ms);
  }
}

}  // namespace tuvalo::exchange
