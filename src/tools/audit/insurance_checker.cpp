#include "audit/insurance_checker.hpp"

namespace tuvalo::audit {

std::optional<std::string> InsuranceChecker::check_block(const ExchangeModel& model, const PublicResult& result,
                                                         std::span<const UpdateRecord* const> updates) {
  fund_ += result.insurance_deposit;
  for (const auto& [market, parameters] : result.market_changes) drawn_amounts_.erase(market);
  for (const UpdateRecord* record : updates) {
    for (const TradingEvent& event : record->update.events) {
      const auto* fill = std::get_if<FillEvent>(&event);
      if (fill == nullptr) continue;
      ++fund_;  // The most that the rounding of its funding can add.
      if (fill->type != FillType::liquidation) continue;
      fund_ += fill->fee;
      drawn_amounts_[fill->market] -= fill->fee;
    }
  }
  // Versions 1 and 2 can overdraw both, and version 3 starts by repairing that.
  const bool may_overdraw = model.version < 3;
  if (fund_ < 0 && !may_overdraw) return "the insurance fund paid more than it had";
  fund_ = std::max<Int128>(fund_, 0);
  for (auto& [market, drawn] : drawn_amounts_) {
    const int64_t budget = model.markets.at(market).parameters.insurance_budget;
    if (drawn > budget && !may_overdraw) return fmt::format("market {} drew more than its insurance budget", market);
    drawn = std::clamp<Int128>(drawn, 0, budget);
  }
  return {};
}

}  // namespace tuvalo::audit
