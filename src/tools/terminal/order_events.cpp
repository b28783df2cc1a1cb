#include "terminal/order_events.hpp"

#include <set>

namespace tuvalo::terminal {
namespace {

using namespace protocol;

std::optional<ClientOrderId> get_order_id(const TradingEvent& event) {
  const auto get_id = [](const auto& each) -> std::optional<ClientOrderId> {
    if constexpr (requires { each.order; }) return each.order.client_order_id;
    if constexpr (requires { each.client_order_id; }) return each.client_order_id;
    return std::nullopt;
  };
  return std::visit(get_id, event);
}

std::optional<ClientOrderId> get_ended_order_id(const TradingEvent& event) {
  const auto* fill = std::get_if<FillEvent>(&event);
  const bool is_end =
      fill != nullptr ? fill->remaining_size == Size(0) : std::holds_alternative<OrderCancelledEvent>(event);
  return is_end ? get_order_id(event) : std::nullopt;
}

}  // namespace

client::Outcome select_order_events(const SavedAction& action, ClientOrderId id) {
  const AccountUpdate& update = action.update;
  client::Outcome selected{.height = update.height};
  size_t address_index = 0;
  for (size_t index = 0; index < update.events.size(); ++index) {
    const TradingEvent& event = update.events[index];
    const bool is_selected = index >= action.outcome.first_event_index && get_order_id(event) == id;
    if (is_selected) selected.events.push_back(event);
    if (!get_cash_change(event)) continue;
    if (is_selected) selected.stealth_addresses.push_back(update.stealth_addresses.at(address_index));
    ++address_index;
  }
  return selected;
}

std::optional<std::vector<TradingEvent>> collect_cancellations(const AccountSnapshot& snapshot,
                                                               std::span<const AccountUpdate> updates,
                                                               const SavedAction& action,
                                                               std::optional<MarketId> market) {
  std::set<ClientOrderId> open_ids;
  const auto add_order = [&](const PlaceOrder& order) {
    if (order.market == market.value_or(order.market)) open_ids.insert(order.client_order_id);
  };
  for (const OpenOrderView& open : snapshot.view.open_orders) add_order(open.order);

  const std::pair<Height, size_t> action_begin{action.update.height, action.outcome.first_event_index};
  const std::pair<Height, size_t> action_end{action.update.height, action_begin.second + action.outcome.event_count};
  std::vector<TradingEvent> cancellations;
  for (const AccountUpdate& update : updates) {
    if (update.height <= snapshot.height) continue;
    for (size_t index = 0; index < update.events.size(); ++index) {
      const TradingEvent& event = update.events[index];
      const std::pair position{update.height, index};
      const auto* accepted = std::get_if<OrderAcceptedEvent>(&event);
      if (accepted != nullptr && position < action_begin) add_order(accepted->order);
      const std::optional<ClientOrderId> ended_id = get_ended_order_id(event);
      const bool was_open = ended_id && open_ids.erase(*ended_id) > 0;
      const auto* cancelled = std::get_if<OrderCancelledEvent>(&event);
      if (cancelled == nullptr || cancelled->reason != CancelReason::cancel_all || position < action_begin) continue;
      if (was_open || position < action_end) cancellations.push_back(event);
    }
  }
  if (!open_ids.empty()) return std::nullopt;
  return cancellations;
}

std::optional<AccountSnapshot> choose_initial_snapshot(Result<AccountSnapshot> read,
                                                       std::span<const AccountUpdate> updates,
                                                       const SavedAction& action) {
  if (read && read->height < action.update.height) {
    const auto next = std::ranges::upper_bound(updates, read->height, {}, &AccountUpdate::height);
    if (next != updates.end() && next->previous_height <= read->height) return std::move(*read);
  }
  // A cancel is deferred as a whole, so an outcome with an event has them all.
  if (action.outcome.event_count == 0) return std::nullopt;
  return AccountSnapshot{action.update.height - 1};
}

}  // namespace tuvalo::terminal
