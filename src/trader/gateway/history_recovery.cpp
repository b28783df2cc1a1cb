#include "gateway/history_recovery.hpp"

#include "gateway/view_format.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;

struct Fill {
  Height height;
  Note note;
  Money notional;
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
      size += fill.note.size;
    }
  }
  // The oldest fills can belong to an earlier order with the same chain id.
  HistoryRecovered::OrderFills sum{order.id};
  for (auto fill = fills.rbegin(); fill != fills.rend() && sum.size < size; ++fill) {
    sum.size += fill->note.size;
    sum.notional += fill->notional;
    sum.has_closed_position |= fill->note.position_size == Size();
  }
  if (sum.size > Size()) sum.set_last_fill(fills.back().note);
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

std::vector<HistoryRecovered::Entry> RecoveryQuery::select_entries(std::span<const statement::Entry> entries,
                                                                   Epoch first_numbered_epoch) const {
  std::vector<HistoryRecovered::Entry> selected;
  uint64_t note_id = 0;
  uint64_t fill_number = 0;
  for (const statement::Entry& entry : entries) {
    note_id = compute_note_id(note_id, entry.height);
    if (entry.note.kind == NoteKind::fill && entry.epoch >= first_numbered_epoch) ++fill_number;
    const std::optional<ClientOrderId> id = find_filled_order_id(entry.note);
    if (is_in_gap(entry.height) || (entry.height <= height && id && chain_order_ids.contains(*id)))
      selected.push_back({.entry = entry, .note_id = note_id, .fill_number = fill_number});
  }
  return selected;
}

HistoryRecovered make_recovery_record(const OrderStore& store, const RecoveryQuery& query,
                                      const std::vector<HistoryRecovered::Entry>& entries, const Markets& markets) {
  HistoryRecovered record;
  std::map<ClientOrderId, std::vector<Fill>> fills;
  for (HistoryRecovered::Entry selected : entries) {
    const Note& note = selected.entry.note;
    selected.notional = compute_notional(note.price, note.size, markets.get_market(note.market));
    if (query.is_in_gap(selected.entry.height)) record.entries.push_back(selected);
    if (const auto id = find_filled_order_id(note))
      fills[*id].push_back({selected.entry.height, note, selected.notional});
  }
  for (const Trade& trade : store.get_trades()) {
    const FillEvent& fill = trade.fill;
    if (trade.height <= query.height || !fill.client_order_id) continue;
    fills[*fill.client_order_id].push_back(
        {trade.height, make_note(fill, latest_protocol_version).value(), trade.notional});
  }
  for (const auto& [id, order] : store.get_orders()) {
    if (!needs_fills(order)) continue;
    if (const auto sum = sum_fills(order, fills[order.terms.client_order_id], query)) record.orders.push_back(*sum);
  }
  return record;
}

}  // namespace tuvalo::gateway
