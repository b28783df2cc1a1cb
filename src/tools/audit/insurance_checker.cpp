#include "audit/insurance_checker.hpp"

namespace tuvalo::audit {

InsuranceChecker::InsuranceChecker(const std::vector<MarketParameters>& markets) {
  for (size_t market = 0; market < markets.size(); ++market)
    budgets_[market] = {markets[market].insurance_budget.value};
}

std::optional<std::string> InsuranceChecker::check_block(const PublicResult& result,
                                                         std::span<const UpdateRecord* const> updates) {
  fund_ += result.insurance_deposit.value;
  for (const auto& [market, parameters] : result.market_changes) budgets_[market] = {parameters.insurance_budget.value};
  for (const UpdateRecord* record : updates) {
    for (const TradingEvent& event : record->update.events) {
      const auto* fill = std::get_if<FillEvent>(&event);
      if (fill == nullptr) continue;
      ++fund_;  // The most that the rounding of its funding can add.
      if (fill->type != FillType::liquidation) continue;
      fund_ += fill->fee.value;
      budgets_[fill->market].drawn -= fill->fee.value;
    }
  }
  if (fund_ < 0) return "the insurance fund paid more than it had";
  for (auto& [market, budget] : budgets_) {
    if (budget.drawn > budget.limit) return fmt::format("market {} drew more than its insurance budget", market);
    budget.drawn = std::max<__int128>(budget.drawn, 0);
  }
  return std::nullopt;
}

}  // namespace tuvalo::audit
