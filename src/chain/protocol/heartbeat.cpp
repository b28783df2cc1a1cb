#include "protocol/heartbeat.hpp"

namespace tuvalo::protocol {

std::optional<ClientOrderId> find_client_order_id(const TradingEvent& event) {
  return std::visit(
      [](const auto& alternative) -> std::optional<ClientOrderId> {
        if constexpr (requires { alternative.order.client_order_id; }) return alternative.order.client_order_id;
        if constexpr (requires { alternative.client_order_id; }) return alternative.client_order_id;
        return std::nullopt;
      },
      event);
}

void append_id_run(std::vector<ClientOrderIdRun>& runs, ClientOrderIdRun run) {
  if (runs.empty() || (run.first > runs.back().second && run.first - runs.back().second > 1)) {
    runs.push_back(run);
  } else {
    runs.back().second = std::max(runs.back().second, run.second);
  }
}

}  // namespace tuvalo::protocol
