#include "gateway/income.hpp"

namespace tuvalo::gateway {

using namespace protocol;

std::vector<Income> list_incomes(const TradingEvent& event) {
  std::vector<Income> incomes;
  if (const auto* fill = std::get_if<FillEvent>(&event)) {
    const IncomeType fee_type =
        fill->type == FillType::liquidation ? IncomeType::insurance_clear : IncomeType::commission;
    incomes = {{IncomeType::realized_pnl, fill->realized_pnl, fill->market}, {fee_type, -fill->fee, fill->market}};
  } else if (const auto* funding = std::get_if<FundingEvent>(&event)) {
    incomes.push_back({IncomeType::funding_fee, funding->amount, funding->market});
  } else if (const auto* transfer = std::get_if<TransferEvent>(&event)) {
    incomes.push_back({IncomeType::internal_transfer, transfer->amount});
  } else if (const std::optional<Money> amount = get_cash_change(event)) {
    const bool is_write_off = std::holds_alternative<WriteOffEvent>(event);
    incomes.push_back({is_write_off ? IncomeType::insurance_clear : IncomeType::transfer, *amount});
  }
  std::erase_if(incomes, [](const Income& income) { return income.amount.value == 0; });
  return incomes;
}

}  // namespace tuvalo::gateway
