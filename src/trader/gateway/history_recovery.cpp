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

// The order of `trade`, with an id below all that the store has.
Order make_earliest_order(const Trade& trade) {
  return {.terms = {.market = trade.fill.market},
          .create_time_ms = trade.time_ms,
          .id = OrderStore::min_order_id,
          .forced_fill_type = trade.fill.client_order_id ? std::nullopt : std::optional(trade.fill.type)};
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

void EntrySelector::add_entry(const statement::Entry& entry) {
  note_id = compute_note_id(note_id, entry.height);
  if (entry.note.kind == NoteKind::fill && entry.epoch >= first_numbered_epoch) ++fill_number;
  const std::optional<ClientOrderId> id = find_filled_order_id(entry.note);
  if (query.is_in_gap(entry.height) || (entry.height <= query.height && id && query.chain_order_ids.contains(*id)))
    entries.push_back({.entry = entry, .note_id = note_id, .fill_number = fill_number});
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

RowsEvicted evict_excess_entries(HistoryRecovered& record, const OrderStore& store) {
  std::vector<HistoryRecovered::Entry>& entries = record.entries;
  size_t first_kept_index = entries.size() - std::min(entries.size(), max_recovered_entry_count);
  const std::vector<HistoryGap>& gaps = store.get_history_gaps();
  // Rows from before counted ones would get higher ids than those, and a bot's cursor would take them for new.
  const bool precedes_counted_rows = store.has_counted_row_ids() && !gaps.empty() && gaps[0].after_height == Height();
  const auto is_unlistable = [&](const auto& recovered) {
    return precedes_counted_rows && gaps[0].contains(recovered.entry.height);
  };
  while (first_kept_index < entries.size() && is_unlistable(entries[first_kept_index])) ++first_kept_index;
  // The store sums the fills of an order that it lacks, so it needs all of them.
  std::set<std::optional<ClientOrderId>> kept_order_ids;
  for (const auto& kept : std::span(entries).subspan(first_kept_index))
    kept_order_ids.insert(find_filled_order_id(kept.entry.note));
  kept_order_ids.erase(std::nullopt);

  RowsEvicted evicted;
  std::vector<HistoryRecovered::Entry> kept_entries;
  for (size_t index = 0; index < entries.size(); ++index) {
    const HistoryRecovered::Entry& recovered = entries[index];
    if (index >= first_kept_index ||
        (!is_unlistable(recovered) && kept_order_ids.contains(find_filled_order_id(recovered.entry.note)))) {
      kept_entries.push_back(recovered);
      continue;
    }
    for (Income& income : recovered.make_incomes()) {
      if (is_unlistable(recovered)) income.id = 1;
      add_evicted_row(evicted.rows, income);
    }
    if (std::optional<Trade> trade = recovered.make_trade()) {
      if (is_unlistable(recovered)) trade->id = 1;
      add_evicted_row(evicted.rows, *trade);
      add_evicted_row(evicted.rows, make_earliest_order(*trade));
    }
  }
  entries = std::move(kept_entries);
  return evicted;
}

}  // namespace tuvalo::gateway
