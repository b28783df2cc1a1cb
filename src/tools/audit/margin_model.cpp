#include "audit/margin_model.hpp"

#include <boost/multiprecision/cpp_int.hpp>

namespace tuvalo::audit {
namespace {

int64_t compute_missing_margin(const MarketRisk& market, const Position& position) {
  const Margin margin = market.compute_own_margin(position);
  return static_cast<int64_t>(std::max<Int128>(margin.initial - margin.equity, 0));
}

void trade_position(const MarketRisk& market, Position& position, FillEvent& fill) {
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
}

// Whether `planned` may open, enlarge or reverse the isolated position `before`.
bool allows_isolated_growth(const MarketRisk& market, const Position& before, const PlannedFill& planned) {
  const auto& [cross, after] = planned.exposure;
  const Margin own = market.compute_own_margin(after);
  if (own.equity < own.reserve || cross.equity - cross.reserve < cross.initial) return false;
  if (!market.isolates_losses) return true;
  if (before.get_closable_size(planned.fill.side) == 0) return !market.compute_own_margin(before).is_under_water();
  return before.isolated_margin + planned.fill.realized_pnl - divide_ceiling(planned.exact_funding, ppb_scale) >=
         divide_ceiling(Int128{planned.fill.fee} * std::abs(before.size), planned.fill.size);
}

// Whether a bankrupt cross group repays as much of its deficit as the loss of the closed lots explains.
bool repays_deficit(const MarketRisk& market, const Exposure& before, const PlannedFill& planned) {
  if (before.margin.equity >= 0 || before.position.is_isolated || !market.isolates_losses) return true;
  const auto loss = market.compute_recent_loss(before.position);
  const int64_t size = std::abs(before.position.size);
  return (planned.exposure.margin.equity - before.margin.equity) * size >=
         std::min(-before.margin.equity, loss[0] + loss[1] + loss[2] + loss[3]) * std::min(planned.fill.size, size);
}

}  // namespace

void Margin::add_share(const Margin& share, int sign) {
  equity += sign * share.equity;
  initial += sign * share.initial;
  maintenance += sign * share.maintenance;
  reserve += sign * share.reserve;
  held += sign * share.held;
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
          (after.maintenance < maintenance && after.equity - after.reserve >= after.maintenance) ||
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

Int128 MarketRisk::compute_initial_margin(int64_t size, uint16_t leverage) const {
  const Int128 notional = compute_notional(mark, std::abs(size));
  uint16_t initial_bps = 0;
  for (const MarginTier& tier : parameters.tiers) {
    if (notional >= tier.notional_floor) initial_bps = tier.initial_margin_bps;
  }
  return std::max(divide_ceiling(notional * initial_bps, bps_scale),
                  leverage == 0 ? 0 : divide_ceiling(notional, leverage));
}

Int128 MarketRisk::compute_daily_gain(int64_t size) const {
  Int128 gain = 0;
  for (const auto& range : daily_marks) {
    if (range) gain = std::max(gain, compute_notional(mark - (size > 0 ? range->first : range->second), size));
  }
  return gain;
}

Int128 MarketRisk::compute_net_profit(const Position& position) const {
  return compute_notional(mark, position.size) - position.cost -
         divide_ceiling(position.size * (funding_index - position.funding_index), ppb_scale);
}

std::array<Int128, 4> MarketRisk::compute_recent_loss(const Position& position) const {
  Int128 loss = 0;
  for (const auto& [height, old_mark] : replaced_marks)
    loss = std::max(loss, compute_notional(old_mark - mark, position.size));
  if (state == MarketState::paused) return {0, 0, loss};
  const Int128 entry_loss = std::max<Int128>(-compute_net_profit(position), 0);
  const Int128 part = std::min(entry_loss, loss);
  return {part, loss - part, 0, entry_loss - part};
}

Margin MarketRisk::compute_own_margin(const Position& position) const {
  const Int128 profit = compute_notional(mark, position.size) - position.cost;
  Int128 reserve = compute_deficit_reserve(position.size);
  if (announced_price != 0) reserve = std::max(reserve, compute_notional(mark - announced_price, position.size));
  if (reserves_profit) reserve = std::max({reserve, profit, compute_daily_gain(position.size)});
  return {position.isolated_margin + compute_net_profit(position),
          compute_initial_margin(position.size, position.leverage), compute_maintenance_margin(position.size), reserve};
}

Margin MarketRisk::compute_share(const Position& position) const {
  Margin share = compute_own_margin(position);
  const int64_t largest_size = std::max(position.size + position.open_sizes[0], position.open_sizes[1] - position.size);
  const Int128 order_margin = largest_size == std::abs(position.size)
                                  ? 0
                                  : compute_initial_margin(largest_size, position.leverage) - share.initial;
  if (holds_notional) share.held = compute_notional(mark, std::abs(position.size));
  if (position.is_isolated) share = {};
  share.initial += order_margin;
  return share;
}

void Exposure::add_open_size(const MarketRisk& market, Side side, int64_t size) {
  margin.add_share(market.compute_share(position), -1);
  position.open_sizes[get_index(side)] += size;
  margin.add_share(market.compute_share(position), 1);
}

PlannedFill plan_fill(const MarketRisk& market, const Exposure& before, const FillEvent& terms, int64_t released_size) {
  PlannedFill planned{before, terms, before.position.size * (market.funding_index - before.position.funding_index)};
  auto& [margin, position] = planned.exposure;
  position.open_sizes[get_index(terms.side)] -= released_size;
  trade_position(market, position, planned.fill);
  planned.cash_change = planned.fill.amount - static_cast<int64_t>(divide_ceiling(planned.exact_funding, ppb_scale));
  const int64_t closable_size = before.position.get_closable_size(terms.side);
  const bool has_grown = terms.size > closable_size;
  if (position.is_isolated) {
    position.isolated_margin += planned.cash_change;
    planned.cash_change = position.size == 0 ? std::max<int64_t>(position.isolated_margin, 0) : 0;
    const int64_t kept_loss =
        market.isolates_losses && closable_size == 0 ? compute_missing_margin(market, before.position) : 0;
    if (has_grown) planned.cash_change = std::min<int64_t>(kept_loss - compute_missing_margin(market, position), 0);
    position.isolated_margin -= planned.cash_change;
  }
  margin.add_share(market.compute_share(before.position), -1);
  margin.add_share(market.compute_share(position), 1);
  margin.equity += planned.cash_change;
  planned.is_allowed = position.is_isolated && has_grown
                           ? allows_isolated_growth(market, before.position, planned)
                           : before.get_group_margin(market).allows_change(planned.exposure.get_group_margin(market));
  planned.is_allowed &= repays_deficit(market, before, planned);
  if (has_grown && margin.held > 0)
    planned.is_allowed &= margin.equity - margin.reserve - margin.held >= margin.initial;
  return planned;
}

}  // namespace tuvalo::audit
