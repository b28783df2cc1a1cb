#include "gateway/history_recovery.hpp"

#include "gateway/view_format.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;

struct Fill {
  Height height;
  Size size;
  Money notional;
  Size position_size;
};

bool needs_fills(const Order& order) {
  return order.missed_after_height || (order.is_notional_estimated && order.status != OrderStatus::unknown);
}

// `fills` has those of the order's chain id, oldest first. Returns nothing if they do not add up to the order's size.
std::optional<HistoryRecovered::OrderFills> sum_fills(const Order& order, const std::vector<Fill>& fills,
                                                      const RecoveryQuery& query) {
  Size size = order.filled_size;
  for (const Fill& fill : fills) {
    if (order.missed_after_height && fill.height > *order.missed_after_height && query.is_in_gap(fill.height)) {
      size += fill.size;
    }
  }
  // The oldest fills can belong to an earlier order with the same chain id.
  HistoryRecovered::OrderFills sum{order.id};
  for (auto fill = fills.rbegin(); fill != fills.rend() && sum.size < size; ++fill) {
    sum.size += fill->size;
    sum.notional += fill->notional;
    sum.has_closed_position |= fill->position_size == Size();
  }
  return sum.size == size ? std::optional(sum) : std::nullopt;
}

}  // namespace

RecoveryQuery RecoveryQuery::create(const OrderStore& store) {
  RecoveryQuery query{store.get_delivered_height().value_or(Height()), store.get_history_gaps()};
  for (const auto& [id, order] : store.get_orders()) {
    if (!needs_fills(order)) continue;
    query.chain_order_ids.insert(order.terms.client_order_id);
    query.height = std::max(query.height, order.snapshot_height);
  }
  return query;
}

bool RecoveryQuery::is_in_gap(Height entry_height) const {
  return std::ranges::any_of(gaps, [&](const HistoryGap& gap) { return gap.contains(entry_height); });
}

bool RecoveryQuery::selects(const statement::Entry& entry) const {
  const std::optional<ClientOrderId> id = find_filled_order_id(entry.note);
  return is_in_gap(entry.height) || (entry.height <= height && id && chain_order_ids.contains(*id));
}

HistoryRecovered make_recovery_record(const OrderStore& store, const RecoveryQuery& query,
                                      const std::vector<statement::Entry>& entries, const Markets& markets) {
  HistoryRecovered record;
  std::map<ClientOrderId, std::vector<Fill>> fills;
  for (const statement::Entry& entry : entries) {
    const Note& note = entry.note;
    const Money notional = compute_notional(note.price, note.size, markets.get_market(note.market));
    if (query.is_in_gap(entry.height)) record.entries.push_back({entry, notional});
    if (const auto id = find_filled_order_id(note)) {
      fills[*id].push_back({entry.height, note.size, notional, note.position_size});
    }
  }
  for (const Trade& trade : store.get_trades()) {
    const FillEvent& fill = trade.fill;
    if (trade.height <= query.height || !fill.client_order_id) continue;
    fills[*fill.client_order_id].push_back({trade.height, fill.size, trade.notional, fill.position_size});
  }
  for (const auto& [id, order] : store.get_orders()) {
    if (!needs_fills(order)) continue;
    if (const auto sum = sum_fills(order, fills[order.terms.client_order_id], query)) record.orders.push_back(*sum);
  }
  return record;
}

}  // namespace tuvalo::gateway
