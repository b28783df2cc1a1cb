#include "audit/insurance_checker.hpp"

namespace tuvalo::audit {

std::optional<std::string> find_fund_payment(std::span<const UpdateRecord* const> updates) {
  for (const UpdateRecord* record : updates) {
    for (const TradingEvent& event : record->update.events) {
      const auto* fill = std::get_if<FillEvent>(&event);
      if (std::holds_alternative<protocol::WriteOffEvent>(event) || (fill != nullptr && fill->fee.value < 0))
        return fmt::format("the insurance fund paid trader {} in the event {}", record->trader, format_value(event));
    }
  }
  return std::nullopt;
}

}  // namespace tuvalo::audit
