// The records that stand in for updates which the gateway never received.
#include "exchange/limits.hpp"
#include "gateway/order_store.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;

TradingEvent make_event(const Note& note) {
  if (note.kind == NoteKind::funding) return FundingEvent{note.market, note.amount};
  if (note.kind == NoteKind::deposit) return DepositEvent{note.amount};
  if (note.kind == NoteKind::withdrawal) return WithdrawalEvent{note.amount};
  if (note.kind == NoteKind::write_off) return WriteOffEvent{note.amount};
  return FillEvent{.client_order_id = find_filled_order_id(note),
                   .market = note.market,
                   .side = note.side,
                   .type = note.fill_type,
                   .price = note.price,
                   .size = note.size,
                   .realized_pnl = note.amount + note.fee,
                   .fee = note.fee,
                   .amount = note.amount,
                   .position_size = note.position_size};
}

template <class Row>
void insert_rows(std::deque<Row>& rows, const std::vector<Row>& new_rows, size_t max_row_count) {
  if (new_rows.empty()) return;
  rows.insert(std::ranges::lower_bound(rows, new_rows.front().id, {}, &Row::id), new_rows.begin(), new_rows.end());
  while (rows.size() > max_row_count) rows.pop_front();
}

}  // namespace

std::optional<ClientOrderId> find_filled_order_id(const Note& note) {
  const bool has_order = note.kind == NoteKind::fill && note.fill_type <= FillType::taker;
  return has_order ? std::optional(note.client_order_id) : std::nullopt;
}

void OrderStore::apply_record(const UpdatesMissed& record) {
  if (const std::optional<Height> delivered_height = get_delivered_height()) {
    history_gaps_.push_back(
        {*delivered_height, record.height, update_time_ms_, record.max_block_time_ms, last_trade_id_, last_income_id_});
    update_height_ = std::max(update_height_, record.height);
    needs_reload_ = true;
    for (auto& [id, order] : orders_) {
      if (order.missed_after_height || order.is_queued || (order.has_ended() && !order.is_acceptance_unknown)) continue;
      order.missed_after_height = std::max(*delivered_height, order.snapshot_height);
    }
  }
  last_trade_id_ = std::max(last_trade_id_, compute_max_row_id(record.height));
  last_income_id_ = std::max(last_income_id_, compute_max_row_id(record.height));
}

void OrderStore::apply_record(const UsedIdsLoaded& record) {
  if (unseen_chain_ids_.size() > max_ended_order_count) unseen_chain_ids_.clear();
  for (const auto& [first, last] : record.runs) {
    // A derived id is a hash, and so a run of its own.
    const Order* known = find_order_by_chain_id(first);
    if (first != last || (known != nullptr && !known->had_no_effect()) || !unseen_chain_ids_.insert(first).second)
      continue;
    // A gateway sent this order in the gap, so the journal may be a backup, even if it ends with a clean stop.
    if (is_derived_chain_order_id(first) && !history_gaps_.empty() && lost_orders_ == LostOrders::resolved) {
      lost_orders_ = LostOrders::unprovable;
      first_lost_id_ = get_first_id_of_run();
    }
  }
  if (lost_orders_ == LostOrders::unprovable && includes_lost_orders(record, first_lost_id_))
    lost_orders_ = LostOrders::resolved;
  for (auto& [id, order] : orders_) {
    if (order.is_acceptance_unknown) resolve_acceptance(order, record);
  }
}

// The order expired before `record` was read.
void OrderStore::resolve_acceptance(Order& order, const UsedIdsLoaded& record) {
  const ClientOrderId id = order.terms.client_order_id;
  if (std::ranges::any_of(record.runs, [&](const auto& run) { return run.first <= id && id <= run.second; })) {
    order.is_acceptance_unknown = false;
  } else if (is_derived_chain_order_id(id) && includes_lost_orders(record, order.id)) {
    reopen_order(order);
    end_order(order, OrderStatus::dropped, "dropped");
  }
}

// The chain forgets the least recently extended runs first, and keeps at least base_id_runs. So it remembers every lost
// order if it still has a run that was complete before them, or if too few ids can have followed them.
bool OrderStore::includes_lost_orders(const UsedIdsLoaded& record, LocalOrderId first_lost_id) const {
  const auto is_earlier = [&](ClientOrderId id) {
    const Order* order = find_order_by_chain_id(id);
    // Only the gateway's own orders have a height. Another client may have reused an id that the chain forgot.
    return order != nullptr && order->id < first_lost_id && order->timeline.height != Height() &&
           !order->had_no_effect();
  };
  constexpr auto min_run_count = static_cast<uint64_t>(exchange::base_id_runs);
  uint64_t later_count = 0;
  for (const auto& [first, last] : record.runs) {
    ClientOrderId id = first;
    while (id < last && is_earlier(id)) ++id;
    if (is_earlier(id)) return true;
    later_count += std::min(last - id, min_run_count) + 1;
  }
  return later_count < min_run_count;
}

void OrderStore::apply_record(const AccountLoaded& record) {
  const auto& [height, view] = record.snapshot;
  const uint64_t time_ms = record.time_us / 1000;
  if (!first_height_) first_height_ = record.delivered_height;
  needs_reload_ = false;
  isolated_markets_.clear();
  leverages_.clear();
  for (const PositionView& position : view.positions) {
    leverages_[position.market] = position.leverage;
    if (position.mode == MarginMode::isolated) isolated_markets_.insert(position.market);
  }
  for (const auto& [terms, filled_size] : view.open_orders) {
    Order& order = adopt_order(terms, time_ms);
    order.status = OrderStatus::open;
    order.is_triggered = order.terms.trigger != terms.trigger;
    order.terms.price = terms.price;
    order.terms.size = terms.size + filled_size;
    order.is_notional_estimated |= filled_size != order.filled_size;
    order.filled_size = filled_size;
    order.snapshot_height = height;
  }
  for (const LocalOrderId id : std::vector(unended_ids_.begin(), unended_ids_.end())) {
    Order& order = orders_.at(id);
    if (order.status != OrderStatus::open || order.snapshot_height == height) continue;
    order.update_time_ms = time_ms;
    end_order(order, OrderStatus::unknown, outcome_unavailable_reason);
  }
}

void OrderStore::apply_record(const HistoryGapsAcknowledged& /*record*/) {
  for (HistoryGap& gap : history_gaps_) gap.is_acknowledged = true;
}

void OrderStore::apply_record(const HistoryRecovered& record) {
  for (const HistoryGap& gap : std::exchange(history_gaps_, {})) fill_history_gap(gap, record.entries);
  for (const HistoryRecovered::OrderFills& fills : record.orders) {
    if (const auto found = orders_.find(fills.id); found != orders_.end()) set_order_fills(found->second, fills);
  }
}

// The rows get the ids that they would have had without the gap.
void OrderStore::fill_history_gap(const HistoryGap& gap, const std::vector<HistoryRecovered::Entry>& entries) {
  std::vector<Trade> trades;
  std::vector<Income> incomes;
  for (const auto& [entry, notional] : entries) {
    if (!gap.contains(entry.height)) continue;
    const TradingEvent event = make_event(entry.note);
    uint64_t trade_id = 0;
    if (const auto* fill = std::get_if<FillEvent>(&event)) {
      trade_id = gap.previous_trade_id + trades.size() + 1;
      Trade& trade = trades.emplace_back(Trade{trade_id, entry.time_ms, entry.height, *fill, notional, entry.address});
      link_trade(trade);
    }
    for (const Income& row : list_incomes(event)) {
      incomes.push_back(
          {row.type, row.amount, row.market, gap.previous_income_id + incomes.size() + 1, entry.time_ms, trade_id});
    }
  }
  insert_rows(trades_, trades, max_trade_count);
  insert_rows(incomes_, incomes, max_income_count);
}

void OrderStore::set_order_fills(Order& order, const HistoryRecovered::OrderFills& fills) {
  order.filled_size = fills.size;
  order.filled_notional = fills.notional;
  order.missed_after_height.reset();
  order.is_notional_estimated = false;
  order.is_triggered |= order.terms.trigger != TriggerType::none && fills.size > Size();
  order.terms.size = std::max(order.terms.size, fills.size);
  if (order.status == OrderStatus::filled) order.terms.size = fills.size;
  if (order.status != OrderStatus::unknown || (order.is_acceptance_unknown && fills.size == Size())) return;
  const bool is_filled = order.closes_position ? fills.has_closed_position : fills.size == order.terms.size;
  reopen_order(order);
  end_order(order, is_filled ? OrderStatus::filled : OrderStatus::cancelled, is_filled ? "" : ended_in_outage_reason);
}

}  // namespace tuvalo::gateway
