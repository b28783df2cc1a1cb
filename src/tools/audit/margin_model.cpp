#include "audit/margin_model.hpp"

#include <boost/multiprecision/cpp_int.hpp>

namespace tuvalo::audit {

void Margin::add_share(const Margin& share, int sign) {
  equity += sign * share.equity;
  initial += sign * share.initial;
  maintenance += sign * share.maintenance;
  reserve += sign * share.reserve;
}

bool Margin::allows_change(const Margin& after) const {
  using boost::multiprecision::int256_t;
  const auto allows_equity = [&](Int128 old_equity, Int128 new_equity) {
    return new_equity >= after.initial ||
           (after.maintenance <= maintenance &&
            int256_t(new_equity) * maintenance >= int256_t(old_equity) * after.maintenance);
  };
  return allows_equity(equity, after.equity) &&
         (maintenance - after.maintenance > std::max<Int128>(equity - after.equity, 0) ||
          allows_equity(equity - reserve, after.equity - after.reserve));
}

int64_t MarketRisk::compute_fee(int64_t price, int64_t size, uint32_t fee_ppm) const {
  return static_cast<int64_t>(divide_ceiling(compute_notional(price, size) * fee_ppm, 1'000'000));
}

// Each tier's rate applies to the part of the notional within it, which equals the rule with deductions.
Int128 MarketRisk::compute_maintenance_margin(int64_t size) const {
  Int128 notional = compute_notional(mark, std::abs(size));
  Int128 scaled_margin = 0;
  for (auto tier = parameters.tiers.rbegin(); tier != parameters.tiers.rend(); ++tier) {
    if (notional <= tier->notional_floor) continue;
    scaled_margin += (notional - tier->notional_floor) * tier->maintenance_margin_bps;
    notional = tier->notional_floor;
  }
  return divide_ceiling(scaled_margin, bps_scale);
}

Margin MarketRisk::compute_share(const Position& position) const {
  const int64_t largest_size = std::max(position.size + position.open_sizes[0], position.open_sizes[1] - position.size);
  const Int128 notional = compute_notional(mark, largest_size);
  uint16_t initial_bps = 0;
  for (const MarginTier& tier : parameters.tiers) {
    if (notional >= tier.notional_floor) initial_bps = tier.initial_margin_bps;
  }
  const Int128 funding = divide_ceiling(position.size * (funding_index - position.funding_index), ppb_scale);
  const Deficit& deficit = deficits[position.size > 0 ? 1 : 0];
  const Int128 profit = compute_notional(mark, position.size) - position.cost;
  return {
      profit - funding, divide_ceiling(notional * initial_bps, bps_scale), compute_maintenance_margin(position.size),
      std::max(std::min(deficit.total, deficit.max_per_lot * std::abs(position.size)), reserves_profit ? profit : 0)};
}

void Exposure::add_open_size(const MarketRisk& market, Side side, int64_t size) {
  margin.add_share(market.compute_share(position), -1);
  position.open_sizes[get_index(side)] += size;
  margin.add_share(market.compute_share(position), 1);
}

std::optional<FundingEvent> Exposure::apply_fill(const MarketRisk& market, FillEvent& fill) {
  margin.add_share(market.compute_share(position), -1);
  const auto funding =
      static_cast<int64_t>(divide_ceiling(position.size * (market.funding_index - position.funding_index), ppb_scale));
  const int64_t sign = get_sign(fill.side);
  const int64_t closed_size = std::min(fill.size, position.get_closable_size(fill.side));
  const Int128 closed_cost =
      closed_size == 0 ? 0 : divide_ceiling(Int128{position.cost} * closed_size, std::abs(position.size));
  position.cost +=
      static_cast<int64_t>(sign * market.compute_notional(fill.price, fill.size - closed_size) - closed_cost);
  position.size += sign * fill.size;
  position.funding_index = market.funding_index;
  fill.realized_pnl = static_cast<int64_t>(-sign * market.compute_notional(fill.price, closed_size) - closed_cost);
  fill.amount = fill.realized_pnl - fill.fee;
  fill.position_size = position.size;
  fill.entry_notional = std::abs(position.cost);
  margin.equity += fill.amount - funding;
  margin.add_share(market.compute_share(position), 1);
  if (funding == 0) return std::nullopt;
  return FundingEvent{fill.market, -funding};
}

}  // namespace tuvalo::audit
