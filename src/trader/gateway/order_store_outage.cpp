// The records that stand in for updates which the gateway never received.
#include "gateway/order_store.hpp"
#include "protocol/limits.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;

// The filled size does not show how a resting order ended: a modify may have lowered its size to it, or raised it.
OrderStatus deduce_status(const Order& order, const HistoryRecovered::OrderFills& fills) {
  if (fills.is_complete) return OrderStatus::filled;
  if (order.can_rest() || order.awaits_trigger()) return OrderStatus::unknown;
  const bool has_filled_its_size = !order.is_size_unknown && order.filled_size == order.terms.size;
  if (order.closes_position ? fills.has_closed_position : has_filled_its_size) return OrderStatus::filled;
  // A fired order that closes a position keeps its remainder, so it may have been cancelled.
  const bool may_have_stayed = order.is_triggered && (order.terms.reduce_only || order.terms.type == OrderType::market);
  return may_have_stayed ? OrderStatus::unknown : OrderStatus::expired;
}

template <class Row>
uint64_t get_last_id(const std::deque<Row>& rows) {
  return rows.empty() ? 0 : rows.back().id;
}

template <class Row>
void insert_rows(std::deque<Row>& rows, const std::vector<Row>& new_rows) {
  if (new_rows.empty()) return;
  rows.insert(std::ranges::lower_bound(rows, new_rows.front().id, {}, &Row::id), new_rows.begin(), new_rows.end());
}

TradingEvent make_event(const Note& note) {
  if (note.kind == NoteKind::funding) return FundingEvent{note.market, note.amount};
  if (note.kind == NoteKind::deposit) return DepositEvent{note.amount};
  if (note.kind == NoteKind::withdrawal) return WithdrawalEvent{note.amount};
  if (note.kind == NoteKind::write_off) return WriteOffEvent{note.amount};
  if (note.kind == NoteKind::transfer) return TransferEvent{note.amount, note.fee};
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

}  // namespace

std::optional<Trade> HistoryRecovered::Entry::make_trade() const {
  if (entry.note.kind != NoteKind::fill) return std::nullopt;
  return Trade{compute_trade_id(note_id, fill_number),      entry.time_ms, entry.height,
               std::get<FillEvent>(make_event(entry.note)), notional,      entry.address};
}

std::vector<Income> HistoryRecovered::Entry::make_incomes() const {
  std::vector<Income> incomes = list_incomes(make_event(entry.note));
  uint64_t id = compute_first_income_id(note_id);
  const uint64_t trade_id = entry.note.kind == NoteKind::fill ? compute_trade_id(note_id, fill_number) : 0;
  for (Income& income : incomes) income = {income.type, income.amount, income.market, id++, entry.time_ms, trade_id};
  return incomes;
}

AccountLoaded::View AccountLoaded::View::create(const AccountView& view) {
  View stored{.open_orders = view.open_orders};
  for (const PositionView& position : view.positions) {
    stored.positions.push_back(
        {position.market, position.size, position.entry_notional, {}, position.leverage, position.mode});
  }
  return stored;
}

std::optional<ClientOrderId> find_filled_order_id(const Note& note) {
  const bool has_order = note.kind == NoteKind::fill && note.fill_type <= FillType::taker;
  return has_order ? std::optional(note.client_order_id) : std::nullopt;
}

void HistoryRecovered::OrderFills::set_last_fill(const Note& note) {
  is_complete = note.completes_order.value_or(false);
  last_maker_price = note.fill_type == FillType::maker ? std::optional(note.price) : std::nullopt;
}

bool OrderStore::may_have_missed_outcome(const OrderId& id) const {
  const PendingAction* action = actions_.find_action(id);
  return action != nullptr && action->sequence <= missed_sequence_ &&
         action->expiry_height <= missed_height_ + max_expiry_blocks;
}

void OrderStore::apply_record(const UpdatesMissed& record) {
  missed_height_ = std::max(missed_height_, record.height);
  missed_sequence_ = actions_.get_last_sequence();
  // Even after a clean stop, the journal may be a backup, or another gateway may have sent orders.
  if (lost_orders_ == LostOrders::resolved) first_lost_id_ = get_next_order_id();
  if (lost_orders_ != LostOrders::unprovable) lost_after_height_ = get_delivered_height().value_or(Height());
  apply_record(LostOrdersChecked{LostOrders::unprovable});
  if (const std::optional<Height> delivered_height = get_delivered_height()) {
    history_gaps_.push_back({*delivered_height, record.height, update_time_ms_, record.max_block_time_ms,
                             get_last_id(trades_), get_last_id(incomes_)});
    update_height_ = std::max(update_height_, record.height);
    needs_reload_ = true;
    for (auto& [id, order] : orders_) {
      if (order.is_queued || (order.has_ended() && !order.is_acceptance_unknown)) continue;
      order.is_price_unknown = order.can_rest();
      // The size of an attached order follows the fills of its entry.
      order.is_size_unknown = order.can_rest() || (order.terms.is_attached && order.awaits_trigger());
      order.remaining_size.reset();
      order.is_outage_acknowledged &= order.has_ended();
      if (!order.missed_after_height) order.missed_after_height = std::max(*delivered_height, order.snapshot_height);
    }
  }
}

void OrderStore::apply_record(const EarlierHistoryMissed& record) {
  has_added_earlier_history_gap_ = true;
  // Releases up to 0.4.0 did not store the used ids.
  const bool may_have_orders = !used_id_runs_.empty() || min_note_id_ != 0;
  HistoryGap gap{.last_height = first_height_.value_or(Height()),
                 .end_time_ms = record.max_block_time_ms,
                 .previous_trade_id = may_have_orders ? 0 : HistoryGap::no_trades};
  if (!trades_.empty()) gap.end_time_ms = std::min(gap.end_time_ms, trades_.front().time_ms);
  if (!incomes_.empty()) gap.end_time_ms = std::min(gap.end_time_ms, incomes_.front().time_ms);
  history_gaps_.insert(history_gaps_.begin(), gap);
  add_earlier_unlisted_ids(gap.end_time_ms);
  for (auto& [id, order] : orders_) {
    if (order.snapshot_height == gap.last_height) add_order_of_gap(order);
  }
}

void OrderStore::apply_record(const RowsEvicted& record) {
  for (const auto& [key, range] : record.rows.ranges) evicted_rows_.add_range(key, range);
}

void OrderStore::add_order_of_gap(Order& order) {
  order.start_time_ms.reset();
  const auto gap = std::ranges::find(history_gaps_, false, &HistoryGap::is_acknowledged);
  if (gap == history_gaps_.end()) return;
  const MissingRows range{gap->start_time_ms, order.create_time_ms};
  misdated_orders_.emplace(misdated_orders_.value_or(range)).merge(range);
  add_unlisted_attachments(order, *gap);
}

void OrderStore::apply_record(const AccountLoaded& record) {
  const auto& [height, view] = record.snapshot;
  const uint64_t time_ms = record.time_us / 1000;
  if (!first_height_) first_height_ = record.delivered_height;
  needs_reload_ = false;
  isolated_markets_.clear();
  leverages_.clear();
  positions_.clear();
  for (const AccountLoaded::Position& position : view.positions) {
    leverages_[position.market] = position.leverage;
    positions_[position.market] = {position.market, position.size, position.entry_notional};
    if (position.mode == MarginMode::isolated) isolated_markets_.insert(position.market);
  }
  const auto gap = std::ranges::find(history_gaps_, false, &HistoryGap::is_acknowledged);
  for (const auto& [id, order] : orders_) {
    const bool may_have_begun_in_gap = order.missed_after_height && order.timeline.submit_time_us != 0 &&
                                       order.timeline.height == Height() && order.snapshot_height == Height();
    if (may_have_begun_in_gap && gap != history_gaps_.end()) add_unlisted_attachments(order, *gap);
  }
  for (const auto& [terms, filled_size] : view.open_orders) {
    const bool is_new = find_order_by_chain_id(terms.client_order_id) == nullptr;
    Order& order = adopt_order(terms, time_ms);
    if (is_new) add_order_of_gap(order);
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
  for (auto& [id, order] : orders_)
    order.is_outage_acknowledged = order.status == OrderStatus::unknown || order.missed_after_height;
  unlisted_chain_ids_.clear();
  evicted_rows_ = {};
  acknowledged_batch_count_ = archived_batch_count_;
  misdated_orders_.reset();
  unknown_attachments_.clear();
  has_forgotten_names_ = false;
}

const Order& OrderStore::add_order_of_trade(const Trade& trade) {
  const FillEvent& fill = trade.fill;
  Order& order = adopt_order({*fill.client_order_id, fill.market, fill.side}, trade.time_ms);
  order.is_price_unknown = order.is_size_unknown = order.is_type_unknown = true;
  order.missed_after_height = history_gaps_.front().after_height;
  // A later event or a snapshot reopens it. No change is reported, since the order may still be open.
  order.status = OrderStatus::unknown;
  order.reason = outcome_unavailable_reason;
  unended_ids_.erase(order.id);
  ended_ids_.push_back(order.id);
  add_order_of_gap(order);
  return order;
}

void OrderStore::apply_record(const HistoryRecovered& record) {
  const LocalOrderId first_new_id = get_next_order_id();
  for (const HistoryGap& gap : history_gaps_) fill_history_gap(gap, record.entries);
  for (auto added = orders_.lower_bound(first_new_id); added != orders_.end(); ++added) add_order_of_gap(added->second);
  history_gaps_.clear();
  // The orders that were just added have all their fills in the gaps.
  for (const auto& [entry, notional, note_id, fill_number] : record.entries) {
    const std::optional<ClientOrderId> chain_id = find_filled_order_id(entry.note);
    Order* order = chain_id ? find_mutable_order(*chain_id) : nullptr;
    if (order == nullptr || order->id < first_new_id) continue;
    order->update_time_ms = entry.time_ms;
    HistoryRecovered::OrderFills fills{order->id, order->filled_size + entry.note.size,
                                       order->filled_notional + notional};
    fills.set_last_fill(entry.note);
    set_order_fills(*order, fills);
  }
  for (const HistoryRecovered::OrderFills& fills : record.orders) {
    if (const auto found = orders_.find(fills.id); found != orders_.end()) set_order_fills(found->second, fills);
  }
}

void OrderStore::fill_history_gap(const HistoryGap& gap, const std::vector<HistoryRecovered::Entry>& entries) {
  std::vector<Trade> trades;
  std::vector<Income> incomes;
  for (const HistoryRecovered::Entry& recovered : entries) {
    if (!gap.contains(recovered.entry.height)) continue;
    if (const std::optional<Trade> trade = recovered.make_trade()) link_trade(trades.emplace_back(*trade));
    std::ranges::copy(recovered.make_incomes(), std::back_inserter(incomes));
  }
  // A deleted journal of a release up to 0.4.0 may have counted the trades from before protocol version 3.
  if (min_note_id_ == 0 && gap.after_height == Height() && !trades.empty() && !is_fill_number_id(trades.front().id))
    min_note_id_ = trades.front().id - 1;
  insert_rows(trades_, trades);
  insert_rows(incomes_, incomes);
}

void OrderStore::set_order_fills(Order& order, const HistoryRecovered::OrderFills& fills) {
  order.filled_size = fills.size;
  order.filled_notional = fills.notional;
  order.missed_after_height.reset();
  order.is_notional_estimated = false;
  order.is_triggered |= order.terms.trigger != TriggerType::none && fills.size > Size();
  if (order.remaining_size && std::exchange(order.is_size_unknown, false))
    order.terms.size = fills.size + *order.remaining_size;
  if (order.status != OrderStatus::unknown) return;
  order.has_recovered_fills = true;
  order.is_acceptance_unknown &= fills.size == Size();
  if (order.is_acceptance_unknown) return;
  order.reason = ended_in_outage_reason;
  const OrderStatus status = deduce_status(order, fills);
  if (status == OrderStatus::unknown) return;
  if (status == OrderStatus::filled) order.terms.size = fills.size;
  if (fills.last_maker_price) order.deduce_price(*fills.last_maker_price);
  order.is_size_unknown = order.closes_position && status != OrderStatus::filled;
  order.has_recovered_fills = false;
  order.status = status;
  if (status == OrderStatus::filled) order.reason.clear();
}

}  // namespace tuvalo::gateway
