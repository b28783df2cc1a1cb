#include "audit/insurance_checker.hpp"

namespace tuvalo::audit {

std::optional<std::string> find_fund_payment(std::span<const UpdateRecord* const> updates) {
  for (const UpdateRecord* record : updates) {
    for (const TradingEvent& event : record->update.events) {
      const auto* fill = std::get_if<FillEvent>(&event);
      // A maker's negative fee is a rebate, which the taker pays.
      const bool is_paid_fill = fill != nullptr && fill->type != FillType::maker && fill->fee.value < 0;
      if (std::holds_alternative<protocol::WriteOffEvent>(event) || is_paid_fill)
        return fmt::format("the insurance fund paid trader {} in the event {}", record->trader, format_value(event));
    }
  }
  return std::nullopt;
}

}  // namespace tuvalo::audit
