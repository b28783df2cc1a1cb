#include "exchange/market.hpp"

#include "exchange/fees.hpp"

namespace tuvalo::exchange {
namespace {

constexpr size_t max_name_length = 32;
constexpr uint8_t max_decimal_scale = 12;
constexpr uint32_t max_fee_ppm = 10'000;
constexpr uint32_t max_funding_cap_ppm = 40'000;
// The review index relies on this bound.
constexpr int64_t max_maintenance_bps = 5'000;

Result<> check_range(std::string_view field, int64_t value, int64_t low, int64_t high) {
  if (value < low || value > high) return make_error("{} is {}, expected {} to {}", field, value, low, high);
  return {};
}

Wide raise_ten(int exponent) { return exponent == 0 ? 1 : 10 * raise_ten(exponent - 1); }

Result<> validate_grid(const protocol::MarketParameters& parameters) {
  TUVALO_TRY(check_range("tick_lot_value", parameters.tick_lot_value, 1, max_lot_value));
  TUVALO_TRY(check_range("tick mantissa", parameters.tick.mantissa, 1, max_lot_value));
  TUVALO_TRY(check_range("lot mantissa", parameters.lot.mantissa, 1, max_lot_value));
  TUVALO_TRY(check_range("tick scale", parameters.tick.scale, 0, max_decimal_scale));
  TUVALO_TRY(check_range("lot scale", parameters.lot.scale, 0, max_decimal_scale));
  if (multiply(parameters.tick.mantissa, parameters.lot.mantissa) * protocol::micro_usd_per_usd !=
      parameters.tick_lot_value * raise_ten(parameters.tick.scale + parameters.lot.scale)) {
    return make_error("tick_lot_value {} is not tick x lot in micro-USD", parameters.tick_lot_value);
  }
  return {};
}

Result<> validate_tiers(std::span<const protocol::MarginTier> tiers) {
  TUVALO_TRY(check_range("the number of tiers", std::ssize(tiers), 1, max_tier_count));
  protocol::MarginTier previous{protocol::Money(-1), 2, 1};
  for (const protocol::MarginTier& tier : tiers) {
    const int64_t highest_floor = &tier == &tiers.front() ? 0 : max_notional;
    const int64_t highest_maintenance = std::min<int64_t>(tier.initial_margin_bps - 1, max_maintenance_bps);
    TUVALO_TRY(
        check_range("notional_floor", tier.notional_floor.value, previous.notional_floor.value + 1, highest_floor));
    TUVALO_TRY(check_range("initial_margin_bps", tier.initial_margin_bps, previous.initial_margin_bps, bps_scale));
    TUVALO_TRY(check_range("maintenance_margin_bps", tier.maintenance_margin_bps, previous.maintenance_margin_bps,
                           highest_maintenance));
    previous = tier;
  }
  return {};
}

}  // namespace

Result<> validate_market_parameters(const protocol::MarketParameters& parameters) {
  const auto is_allowed = [](char letter) {
    return (letter >= 'A' && letter <= 'Z') || (letter >= '0' && letter <= '9');
  };
  if (parameters.name.empty() || parameters.name.size() > max_name_length ||
      !std::ranges::all_of(parameters.name, is_allowed)) {
    return make_error("name must be 1 to {} capital letters or digits", max_name_length);
  }
  TUVALO_TRY(validate_grid(parameters));
  TUVALO_TRY(validate_tiers(parameters.tiers));
  TUVALO_TRY(check_range("min_notional", parameters.min_notional.value, 0, max_notional));
  TUVALO_TRY(check_range("taker_fee_ppm", parameters.taker_fee_ppm, 0, max_fee_ppm));
  TUVALO_TRY(check_range("maker_fee_ppm", parameters.maker_fee_ppm, 0, parameters.taker_fee_ppm));
  TUVALO_TRY(validate_fee_tiers(parameters));
  TUVALO_TRY(check_range("price_band_bps", parameters.price_band_bps, 0, 100 * bps_scale));
  TUVALO_TRY(check_range("oracle_max_age_ms", parameters.oracle_max_age_ms, 1, protocol::funding_interval_ms));
  TUVALO_TRY(check_range("impact_notional", parameters.impact_notional.value, 1, max_notional));
  TUVALO_TRY(check_range("max_funding_rate_ppm", parameters.max_funding_rate_ppm, 0, max_funding_cap_ppm));
  TUVALO_TRY(check_range("liquidation_slice_notional", parameters.liquidation_slice_notional.value, 1, max_notional));
  TUVALO_TRY(check_range("max_open_interest", parameters.max_open_interest.value, 0, max_open_notional));
  return check_range("insurance_budget", parameters.insurance_budget.value, 0, max_notional);
}

void Market::derive_values() {
  max_price = max_lot_value / parameters.tick_lot_value;
  for (const Side side : both_sides) band_limit[side] = compute_band_limit(get_report(), side);

  tiers.clear();
  Tier previous;
  for (const protocol::MarginTier& tier : parameters.tiers) {
    const int64_t floor = tier.notional_floor.value;
    previous = {floor, tier.initial_margin_bps, tier.maintenance_margin_bps,
                previous.deduction + multiply(floor, tier.maintenance_margin_bps - previous.maintenance_bps)};
    tiers.push_back(previous);
  }
  set_mark(mark);
}

void Market::set_mark(int64_t price) {
  mark = price;
  lot_value = mark * parameters.tick_lot_value;
  const int64_t first_tier_end = tiers.size() > 1 ? tiers[1].notional_floor : INT64_MAX;
  max_small_lots = std::min(first_tier_end - 1, INT64_MAX / bps_scale) / std::max<int64_t>(lot_value, 1);
  initial_bps_per_lot = lot_value * tiers.front().initial_bps;
  maintenance_bps_per_lot = lot_value * tiers.front().maintenance_bps;
}

Wide Market::compute_tiered_initial_margin(Wide notional, uint16_t leverage) const {
  const Wide tier_margin = divide_up(notional * find_tier(notional).initial_bps, bps_scale);
  return leverage == 0 ? tier_margin : std::max(tier_margin, divide_up(notional, leverage));
}

}  // namespace tuvalo::exchange
