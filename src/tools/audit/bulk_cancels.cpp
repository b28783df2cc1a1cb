// The part of ExchangeModel that cancels many orders at once, and defers their removal beyond a block's budget.
#include <algorithm>

#include "audit/exchange_model.hpp"

namespace tuvalo::audit {
namespace {

constexpr int64_t max_undeferred_cancel_count = 4;
constexpr int64_t min_block_removal_count = 4'096;
constexpr int64_t removals_per_turn = 16;

// The liquidation of the cross group leaves such an order to fire.
bool is_due_for_isolated_position(const ExchangeModel& model, const Account& account, const TriggerOrder& trigger) {
  const PlaceOrder& order = trigger.order;
  const Market& market = model.markets[order.market];
  return account.get_group(order.market) && account.positions.at(order.market).get_closable_size(order.side) > 0 &&
         market.is_active(model.time_ms) && trigger.is_reached(market.mark);
}

// Returns the work: 1 for each trigger order, and for each market's plain and reduce-only orders.
int64_t defer_cancels(ExchangeModel& model, Account& account, const std::vector<uint64_t>& order_ids,
                      const std::vector<uint64_t>& trigger_ids, CancelReason reason) {
  absl::btree_set<std::pair<MarketId, bool>> lists;
  for (const uint64_t id : order_ids) {
    const RestingOrder order = account.orders.at(id);
    lists.emplace(order.market, order.is_reduce_only);
    account.deferred_cancels[id] = {{id, order.market, reason, order.size}, model.height};
    model.reduce_order(account, id, order.size);
  }
  for (const uint64_t id : trigger_ids) {
    const PlaceOrder order = (account.cancelled_triggers[id] = account.triggers.at(id)).order;
    account.deferred_cancels[id] = {{id, order.market, reason, order.size}, model.height};
    account.triggers.erase(id);
  }
  model.deferred_counts[account.index] += std::ssize(order_ids);
  return std::ssize(lists) + std::ssize(trigger_ids);
}

}  // namespace

int64_t ExchangeModel::cancel_orders(Account& account, std::optional<MarketId> market, CancelReason reason,
                                     CancelScope scope) {
  const auto is_selected = [&](MarketId order_market, bool is_reduce_only) {
    return market.value_or(order_market) == order_market && (is_reduce_only || reason != CancelReason::reduce_only);
  };
  std::vector<uint64_t> order_ids;
  if (scope != CancelScope::triggers && (reason != CancelReason::reduce_only || account.reduce_only_count > 0)) {
    for (const auto& [id, order] : account.orders) {
      if (is_selected(order.market, order.is_reduce_only)) order_ids.push_back(id);
    }
  }
  std::ranges::sort(order_ids);
  std::vector<uint64_t> trigger_ids;
  for (const auto& [id, trigger] : account.triggers) {
    if (version > 2 && reason == CancelReason::liquidation && !market &&
        is_due_for_isolated_position(*this, account, trigger))
      continue;
    if (scope != CancelScope::resting && is_selected(trigger.order.market, trigger.order.reduce_only))
      trigger_ids.push_back(id);
  }

  const int64_t cancel_count = std::ssize(order_ids) + std::ssize(trigger_ids);
  if (version > 1 && cancel_count > std::max(removal_budget, max_undeferred_cancel_count))
    return defer_cancels(*this, account, order_ids, trigger_ids, reason);
  removal_budget -= cancel_count;
  for (const uint64_t id : order_ids) cancel_order(account, id, reason);
  for (const uint64_t id : trigger_ids) cancel_trigger(account, id, reason);
  return cancel_count;
}

void ExchangeModel::cancel_unbacked_orders(Account& account, int64_t max_count) {
  if (std::ssize(account.orders) > max_count)
    cancel_orders(account, std::nullopt, CancelReason::insufficient_collateral, CancelScope::resting);
  if (std::ssize(account.triggers) > max_count)
    cancel_orders(account, std::nullopt, CancelReason::insufficient_collateral, CancelScope::triggers);
}

bool ExchangeModel::remove_cancelled_trigger(Account& account, uint64_t id) {
  const auto entry = account.cancelled_triggers.find(id);
  if (entry == account.cancelled_triggers.end()) return false;
  const TriggerOrder& trigger = entry->second;
  markets[trigger.order.market].triggers[get_index(trigger.get_direction())].erase(trigger.get_priority());
  account.cancelled_triggers.erase(entry);
  return true;
}

void ExchangeModel::remove_cancelled_orders() {
  for (int64_t budget = std::max(removal_budget, min_block_removal_count); budget > 0 && !deferred_counts.empty();) {
    auto entry = deferred_counts.lower_bound(next_removal_account);
    if (entry == deferred_counts.end()) entry = deferred_counts.begin();
    Account& account = accounts[entry->first];
    int64_t count = std::min(entry->second, removals_per_turn);
    entry->second -= count;
    for (; count < removals_per_turn && !account.cancelled_triggers.empty(); ++count)
      remove_cancelled_trigger(account, account.cancelled_triggers.begin()->first);
    budget -= count;
    if (count > 0) next_removal_account = account.index + 1;
    if (count < removals_per_turn) deferred_counts.erase(entry);
  }
}

bool ExchangeModel::take_deferred_cancel(Account& account, const TradingEvent& event) {
  const auto* cancel = std::get_if<OrderCancelledEvent>(&event);
  if (cancel == nullptr) return false;
  const auto entry = account.deferred_cancels.find(cancel->client_order_id);
  if (entry == account.deferred_cancels.end() || entry->second.event != *cancel) return false;
  account.deferred_cancels.erase(entry);
  return true;
}

}  // namespace tuvalo::audit
