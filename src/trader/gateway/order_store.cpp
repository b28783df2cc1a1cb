#include "gateway/order_store.hpp"

#include <charconv>

#include "exchange/limits.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;

// For an order that another client of the account placed.
std::string make_external_name(ClientOrderId id) { return fmt::format("external_{}", id); }

bool is_requested(CancelReason reason) {
  return reason == CancelReason::requested || reason == CancelReason::cancel_all ||
         reason == CancelReason::dead_man_switch || reason == CancelReason::total_size_filled;
}

OrderStatus get_refused_status(const Refusal& refusal) {
  if (refusal == Refusal(TradingRefusal::cancelled_before_arrival)) return OrderStatus::cancelled;
  // The chain has accepted an order of this name, of which the gateway knows nothing.
  return refusal == Refusal(TradingRefusal::duplicate_client_order_id) ? OrderStatus::unknown : OrderStatus::rejected;
}

// Binance's names for the orders with which the exchange closes a position.
std::string make_forced_name(const Trade& trade) {
  if (trade.fill.type == FillType::auto_deleverage) return "adl_autoclose";
  return fmt::format("{}autoclose-{}", trade.fill.type == FillType::settlement ? "settlement_" : "", trade.id);
}

std::optional<ClientOrderId> find_changed_order_id(const TradingAction& action) {
  if (const auto* cancel = std::get_if<CancelOrder>(&action)) return cancel->client_order_id;
  if (const auto* amend = std::get_if<AmendOrder>(&action)) return amend->client_order_id;
  return std::nullopt;
}

// A block's time can be ahead of this host's clock, which dates the gateway's own orders.
uint64_t get_creation_time_ms(const UpdateSaved& record) {
  return std::min(record.block_time_ms, record.time_us / 1000);
}

// Paging by time needs creation times that never fall as ids rise.
void set_creation_time(Order& order, const std::map<LocalOrderId, Order>& earlier_orders, uint64_t time_ms) {
  order.create_time_ms = std::max(time_ms, earlier_orders.empty() ? 0 : earlier_orders.rbegin()->second.create_time_ms);
  if (order.create_time_ms > time_ms) order.start_time_ms = time_ms;
}

// Whether `listed`, which has no trigger once it has fired, cannot be the order that was sent with `sent`.
bool has_other_terms(const PlaceOrder& listed, const PlaceOrder& sent) {
  const auto tie_fixed_terms = [](const PlaceOrder& terms) {
    return std::tie(terms.market, terms.side, terms.type, terms.time_in_force, terms.reduce_only, terms.peg_offset,
                    terms.expiry_time_ms, terms.take_profit_price, terms.stop_loss_price);
  };
  return tie_fixed_terms(listed) != tie_fixed_terms(sent) ||
         (listed.trigger != TriggerType::none &&
          (listed.trigger != sent.trigger || listed.trigger_price != sent.trigger_price));
}

void set_terms(Order& order, const PlaceOrder& terms) {
  order.terms = terms;
  order.closes_position = closes_whole_position(terms);
}

// Another client's order with the same id can be accepted among the update's own events.
bool is_duplicate(const OrderOutcome& outcome) {
  return outcome.refusal == Refusal(TradingRefusal::duplicate_client_order_id);
}

// An event's remaining size gives the size of an order that may have been modified in a gap, once the fills are known.
void update_unknown_size(Order& order, Size remaining_size) {
  if (!order.is_size_unknown) return;
  order.remaining_size = remaining_size;
  order.terms.size = order.filled_size + remaining_size;
  order.is_size_unknown = order.missed_after_height.has_value();
}

template <class Index>
void erase_entry(Index& index, const typename Index::key_type& key, LocalOrderId id) {
  if (const auto found = index.find(key); found != index.end() && found->second == id) index.erase(found);
}

}  // namespace

// The range from 2^62 to 2^63 is above all local ids, so a request can name an order by either.
ClientOrderId derive_chain_order_id(std::string_view name) {
  const crypto::Hash hash = crypto::compute_tagged_hash("tuvalo/gateway-order-name", to_bytes(name));
  return (Decoder(hash).read<uint64_t>() >> 2) | (uint64_t{1} << 62);
}

std::optional<ClientOrderId> parse_numbered_name(std::string_view name) {
  constexpr std::string_view prefix = "order_";
  if (!name.starts_with(prefix)) return std::nullopt;
  ClientOrderId id = 0;
  const bool is_number = std::from_chars(name.begin() + prefix.size(), name.end(), id).ptr == name.end();
  return is_number && id >= OrderStore::min_order_id ? std::optional(id) : std::nullopt;
}

void add_evicted_row(EvictedRows& evicted, const Trade& trade) {
  evicted.add_range({RowKind::trade, trade.fill.market}, locate_row(trade));
}

void add_evicted_row(EvictedRows& evicted, const Income& income) {
  evicted.add_range({income.market ? RowKind::income : RowKind::transfer, income.market}, locate_row(income));
}

void add_evicted_row(EvictedRows& evicted, const Order& order) {
  const MissingRows range = locate_row(order);
  evicted.add_range({RowKind::order, order.terms.market}, range);
  if (order.terms.trigger != TriggerType::none) evicted.add_range({RowKind::trigger_order, order.terms.market}, range);
  if (order.forced_fill_type) evicted.add_range({RowKind::forced_order, order.terms.market}, range);
}

void OrderStore::apply(const Record& record, std::vector<OrderChange>* changes) {
  changes_ = changes;
  std::visit([this](const auto& alternative) { apply_record(alternative); }, record);
  changes_ = nullptr;
}

void OrderStore::apply_record(const GatewayStarted& record) {
  skipped_ranges_[record.next_order_id] = identity_ ? identity_->next_order_id : min_order_id;
  if (identity_ && is_running_ && has_started_numbering_ && lost_orders_ == LostOrders::resolved) {
    lost_orders_ = LostOrders::unchecked;
    first_lost_id_ = identity_->next_order_id;
  }
  is_running_ = true;
  identity_ = record;
  end_orders_queued_before_run();
}

// Such an order may have been sent after its run's last durable record, so it shares the fate of the lost orders.
void OrderStore::end_orders_queued_before_run() {
  if (lost_orders_ == LostOrders::unchecked) return;
  for (const LocalOrderId id : std::vector(unended_ids_.begin(), unended_ids_.lower_bound(get_first_id_of_run()))) {
    Order& order = orders_.at(id);
    if (lost_orders_ == LostOrders::resolved) drop_queued_order(order);
    if (!std::exchange(order.is_queued, false)) continue;
    order.is_acceptance_unknown = needs_reload_ = true;
    end_order(order, OrderStatus::unknown, outcome_unavailable_reason);
  }
}

void OrderStore::apply_record(const GatewayStopped& /*record*/) { is_running_ = false; }

void OrderStore::apply_record(const LostOrdersChecked& record) {
  lost_orders_ = record.state;
  end_orders_queued_before_run();
}

// Other clients' orders with ids above the gateway's own would move a paging cursor past all later orders.
void OrderStore::apply_record(const NumberingStarted& /*record*/) {
  has_started_numbering_ = true;
  std::map<LocalOrderId, Order> moved_orders;
  while (!orders_.empty() && orders_.rbegin()->first >= identity_->next_order_id) {
    moved_orders.insert(orders_.extract(std::prev(orders_.end())));
  }
  for (auto& [old_id, order] : moved_orders) {
    order.id = identity_->next_order_id++;
    orders_.emplace(order.id, order);
  }
  const auto renumber = [&](LocalOrderId& id) {
    if (const auto moved = moved_orders.find(id); moved != moved_orders.end()) id = moved->second.id;
  };
  std::ranges::for_each(ended_ids_, renumber);
  for (Trade& trade : trades_) trade.fill.client_order_id ? renumber(trade.order_id) : add_forced_order(trade);
  build_indexes();
}

void OrderStore::apply_record(const ChainRowIdsStarted& /*record*/) {
  min_note_id_ = compute_first_note_id(get_delivered_height().value_or(Height()));
}

void OrderStore::apply_record(const OrderNamed& record) {
  const auto found = orders_.find(record.id);
  if (found == orders_.end()) return;
  erase_name(found->second);
  found->second.name = record.name;
  ids_by_name_[record.name] = record.id;
}

void OrderStore::apply_record(const OrderQueued& record) {
  add_order(record.terms, record.name, record.time_us / 1000).is_queued = true;
}

void OrderStore::apply_record(const QueuedOrderFailed& record) {
  const auto found = orders_.find(record.id);
  if (found == orders_.end()) return;
  found->second.update_time_ms = record.time_us / 1000;
  drop_queued_order(found->second);
}

void OrderStore::drop_queued_order(Order& order) {
  if (std::exchange(order.is_queued, false)) end_order(order, OrderStatus::dropped, "dropped: not_sent");
}

void OrderStore::apply_record(const ActionPreconfirmed& record) {
  Order* order = find_pending_order(record.id);
  if (order == nullptr || order->timeline.leader) return;
  order->timeline.preconfirmed_time_us = record.time_us;
  order->timeline.leader = record.leader;
  order->reason.clear();
}

void OrderStore::apply_record(const ActionRefused& record) {
  actions_.mark_refused(record.id);
  if (Order* order = find_pending_order(record.id)) order->reason = get_name(record.reason);
}

void OrderStore::apply_record(const ActionExpired& record) {
  if (Order* order = find_pending_order(record.id)) {
    order->update_time_ms = record.time_us / 1000;
    if (record.is_proven_dropped) {
      end_order(*order, OrderStatus::dropped, order->reason.empty() ? "dropped" : "dropped: " + order->reason);
    } else {
      order->is_acceptance_unknown = needs_reload_ = true;
      end_order(*order, OrderStatus::unknown, outcome_unavailable_reason);
    }
  }
  finish_action(record.id, record.is_proven_dropped ? "dropped" : "");
}

void OrderStore::apply_record(const UpdateSaved& record) {
  const AccountUpdate& update = record.update;
  update_height_ = update.height;
  update_time_ms_ = record.block_time_ms;
  std::multimap<size_t, CancelAll> cancels_by_end_index;
  for (const OrderOutcome& outcome : update.outcomes) {
    if (!is_duplicate(outcome)) apply_outcome(outcome, record);
    const PendingAction* pending = outcome.refusal ? nullptr : actions_.find_action(outcome.order_id);
    if (const auto* cancel =
            pending != nullptr && pending->action ? std::get_if<CancelAll>(&*pending->action) : nullptr)
      cancels_by_end_index.emplace(size_t{outcome.first_event_index} + outcome.event_count, *cancel);
  }
  const auto apply_cancels_before = [&](size_t index) {
    while (!cancels_by_end_index.empty() && cancels_by_end_index.begin()->first <= index)
      end_cancelled_orders(cancels_by_end_index.extract(cancels_by_end_index.begin()).mapped(), record);
  };
  for (const PositionUpdate& position : update.positions) positions_[position.market] = position;
  size_t address_index = 0;
  size_t fill_index = 0;
  for (size_t index = 0; index < update.events.size(); ++index) {
    apply_cancels_before(index);
    const TradingEvent& event = update.events[index];
    const bool has_note = get_cash_change(event).has_value();
    if (has_note) last_note_id_ = compute_note_id(last_note_id_, update.height);
    uint64_t trade_id = 0;
    if (const auto* fill = std::get_if<FillEvent>(&event)) {
      const uint64_t fill_number = update.first_fill_number != 0 ? update.first_fill_number + fill_index : 0;
      trade_id = has_chain_row_ids() ? compute_trade_id(last_note_id_, fill_number) : ++last_trade_id_;
      const Money notional(fill->price.value * fill->size.value * record.tick_lot_values.at(fill_index++));
      apply_trade(
          {trade_id, record.block_time_ms, update.height, *fill, notional, update.stealth_addresses.at(address_index)},
          record);
    } else {
      apply_event(index, record);
    }
    if (!has_note) continue;
    ++address_index;
    add_incomes(event, record.block_time_ms, trade_id);
  }
  apply_cancels_before(SIZE_MAX);
  for (const OrderOutcome& outcome : update.outcomes) {
    if (is_duplicate(outcome)) apply_outcome(outcome, record);
    finish_action(outcome.order_id, outcome.refusal ? get_name(*outcome.refusal) : "");
  }
}

// A cancel-all takes effect at once, although a busy block defers its events.
void OrderStore::end_cancelled_orders(const CancelAll& cancel, const UpdateSaved& record) {
  for (auto next = unended_ids_.begin(); next != unended_ids_.end();) {
    Order& order = orders_.at(*next++);
    const CancelScope scope = order.awaits_trigger() ? CancelScope::triggers : CancelScope::resting;
    if (order.status != OrderStatus::open || record.update.height <= order.snapshot_height ||
        cancel.market.value_or(order.terms.market) != order.terms.market ||
        (cancel.scope != CancelScope::all && cancel.scope != scope))
      continue;
    order.update_time_ms = record.block_time_ms;
    end_order(order, OrderStatus::cancelled, get_name(CancelReason::cancel_all));
  }
}

// `positions_` already has the sizes at the end of `update`.
std::optional<Size> OrderStore::find_position_size(MarketId market, const AccountUpdate& update, size_t index) const {
  for (const TradingEvent& event : std::span(update.events).subspan(index)) {
    if (const auto* fill = std::get_if<FillEvent>(&event); fill != nullptr && fill->market == market)
      return fill->side == Side::buy ? fill->position_size - fill->size : fill->position_size + fill->size;
  }
  const std::optional<PositionUpdate> position = find_position(market);
  return position ? std::optional(position->size) : std::nullopt;
}

// `failure_reason` is empty unless the action is known to have had no effect.
void OrderStore::finish_action(const OrderId& id, std::string_view failure_reason) {
  const std::optional<PendingAction> pending = actions_.remove_action(id);
  if (!pending || pending->placed_order_id) return;
  const std::optional<TradingAction>& action = pending->action;
  const std::optional<ClientOrderId> chain_id = action ? find_changed_order_id(*action) : std::nullopt;
  Order* order = chain_id ? find_mutable_order(*chain_id) : nullptr;
  if (order == nullptr) return;
  if (std::holds_alternative<CancelOrder>(*action)) {
    if (order->pending_cancel_count > 0) --order->pending_cancel_count;
    if (failure_reason == get_name(TradingRefusal::unknown_order))
      order->blocked_height = update_height_ + exchange::blocked_id_blocks;
  }
  if (failure_reason.empty() || changes_ == nullptr || order->status != OrderStatus::open) return;
  report_change(ChangeKind::change_failed, *order);
  changes_->back().order.reason = failure_reason;
}

void OrderStore::add_incomes(const TradingEvent& event, uint64_t time_ms, uint64_t trade_id) {
  uint64_t next_id = compute_first_income_id(last_note_id_);
  for (const Income& row : list_incomes(event)) {
    const uint64_t id = has_chain_row_ids() ? next_id++ : ++last_income_id_;
    incomes_.push_back({row.type, row.amount, row.market, id, time_ms, trade_id});
  }
}

void OrderStore::apply_outcome(const OrderOutcome& outcome, const UpdateSaved& record) {
  if (Order* order = find_pending_order(outcome.order_id)) {
    order->timeline.saved_time_us = record.time_us;
    order->timeline.height = record.update.height;
    order->update_time_ms = record.block_time_ms;
    if (outcome.refusal) end_order(*order, get_refused_status(*outcome.refusal), get_name(*outcome.refusal));
  }
}

void OrderStore::apply_event(size_t index, const UpdateSaved& record) {
  const auto on_accepted = [&](const OrderAcceptedEvent& accepted) {
    const ClientOrderId id = accepted.order.client_order_id;
    adopt_order(accepted.order, get_creation_time_ms(record));
    if (Order* order = touch_order(id, record)) {
      // Another client can have placed it, with the name of an order that this gateway sent without effect.
      set_terms(*order, accepted.order);
      order->status = OrderStatus::open;
      order->reason.clear();
      report_change(ChangeKind::accepted, *order);
    }
  };
  const auto on_modified = [&](const OrderModifiedEvent& modified) {
    if (Order* order = touch_order(modified.client_order_id, record)) {
      order->terms.price = modified.price;
      order->is_price_unknown = false;
      order->terms.size = order->filled_size + modified.remaining_size;
      update_unknown_size(*order, modified.remaining_size);
      report_change(ChangeKind::modified, *order);
    }
  };
  const auto on_triggered = [&](const OrderTriggeredEvent& triggered) {
    if (Order* order = touch_order(triggered.client_order_id, record)) {
      order->is_triggered = true;
      // An order cannot be modified before it fires, but the chain resizes an attached one.
      order->is_price_unknown = false;
      order->is_size_unknown &= order->terms.is_attached;
      if (order->closes_position) {
        const std::optional<Size> size = find_position_size(order->terms.market, record.update, index);
        order->terms.size = Size(std::abs(size.value_or(Size()).value));
        order->is_size_unknown = !size;
      }
      report_change(ChangeKind::triggered, *order);
    }
  };
  const auto on_cancelled = [&](const OrderCancelledEvent& cancelled) {
    if (Order* order = touch_order(cancelled.client_order_id, record)) {
      update_unknown_size(*order, cancelled.remaining_size);
      end_order(*order, is_requested(cancelled.reason) ? OrderStatus::cancelled : OrderStatus::expired,
                cancelled.refusal ? get_name(*cancelled.refusal) : get_name(cancelled.reason));
    }
  };
  const auto on_settings = [&](const MarginSettingsEvent& settings) {
    leverages_[settings.market] = settings.leverage;
    isolated_markets_.erase(settings.market);
    if (settings.mode == MarginMode::isolated) isolated_markets_.insert(settings.market);
  };
  std::visit(Overloaded{on_accepted, on_modified, on_triggered, on_cancelled, on_settings, [](const auto&) {}},
             record.update.events[index]);
}

void OrderStore::apply_trade(const Trade& new_trade, const UpdateSaved& record) {
  Trade& trade = trades_.emplace_back(new_trade);
  const FillEvent& fill = trade.fill;
  link_trade(trade);
  if (!fill.client_order_id) return;
  Order* order = touch_order(*fill.client_order_id, record);
  if (order == nullptr) return;
  order->filled_size += fill.size;
  order->filled_notional += trade.notional;
  if (order->closes_position) order->terms.size = order->filled_size + fill.remaining_size;
  update_unknown_size(*order, fill.remaining_size);
  if (fill.type == FillType::maker) order->deduce_price(fill.price);
  if (fill.remaining_size.value == 0) return end_order(*order, OrderStatus::filled, "", &trade);
  report_change(ChangeKind::traded, *order, &trade);
}

void OrderStore::link_trade(Trade& trade) {
  if (const std::optional<ClientOrderId> chain_id = trade.fill.client_order_id) {
    const Order* known = find_order_by_chain_id(*chain_id);
    // An order without an outcome can have had no effect, and another client can have used its name.
    const bool is_other_order = known == nullptr || known->had_no_effect() ||
                                (known->status == OrderStatus::unknown &&
                                 (known->terms.market != trade.fill.market || known->terms.side != trade.fill.side));
    if (is_other_order && !history_gaps_.empty()) known = &add_order_of_trade(trade);
    trade.order_id = known != nullptr ? known->id : *chain_id;
  } else if (has_started_numbering_) {
    add_forced_order(trade);
  }
}

void OrderStore::add_forced_order(Trade& trade) {
  const FillEvent& fill = trade.fill;
  trade.order_id = identity_->next_order_id++;
  Order added{.terms = {0, fill.market, fill.side, fill.price, fill.size, TimeInForce::ioc, true},
              .name = make_forced_name(trade),
              .filled_size = fill.size,
              .filled_notional = trade.notional,
              .update_time_ms = trade.time_ms,
              .timeline = {.height = trade.height},
              .id = trade.order_id,
              .forced_fill_type = fill.type};
  set_creation_time(added, orders_, trade.time_ms);
  Order& order = orders_[trade.order_id] = std::move(added);
  ids_by_name_[order.name] = order.id;
  end_order(order, OrderStatus::filled, "", &trade);
}

Order& OrderStore::adopt_order(const PlaceOrder& terms, uint64_t time_ms) {
  unseen_chain_ids_.erase(terms.client_order_id);
  const Order* known = find_order_by_chain_id(terms.client_order_id);
  // Release 0.3.0 used its local counter on the chain, and added 2^24 at each start. An unknown id that continues this
  // journal's counter is a lost order, whose name cannot be recognized.
  const auto continues_counter = [&](const auto& range) {
    return range.second > min_order_id && terms.client_order_id - range.second < (uint64_t{1} << 32);
  };
  if (known == nullptr && std::ranges::any_of(skipped_ranges_, continues_counter)) has_forgotten_names_ = true;
  if (known == nullptr) return add_order(terms, make_external_name(terms.client_order_id), time_ms);
  if (known->has_ended() && known->status != OrderStatus::unknown) return add_order(terms, known->name, time_ms);
  Order& order = orders_.at(known->id);
  // The accepted order can be an earlier one of the same name, with other terms.
  if (order.status == OrderStatus::pending || order.is_type_unknown ||
      order.reason == get_name(TradingRefusal::duplicate_client_order_id)) {
    order.terms = terms;
  } else if (order.status == OrderStatus::unknown && has_other_terms(terms, order.terms)) {
    set_terms(order, terms);
  }
  if (order.status == OrderStatus::unknown) reopen_order(order);
  order.is_queued = order.is_price_unknown = order.is_size_unknown = order.is_type_unknown = false;
  order.missed_after_height.reset();
  return order;
}

void OrderStore::reopen_order(Order& order) {
  ended_ids_.erase(std::prev(std::find(ended_ids_.rbegin(), ended_ids_.rend(), order.id).base()));
  unended_ids_.insert(order.id);
  order.status = OrderStatus::open;
  order.is_acceptance_unknown = order.has_recovered_fills = false;
  order.reason.clear();
}

Order& OrderStore::add_order(const PlaceOrder& terms, std::string name, uint64_t time_ms) {
  const LocalOrderId id = has_started_numbering_ ? identity_->next_order_id++ : terms.client_order_id;
  if (!has_started_numbering_ && orders_.erase(id) > 0) std::erase(ended_ids_, id);
  Order* earlier = find_mutable_order(terms.client_order_id);
  unlisted_chain_ids_.erase(terms.client_order_id);
  ids_by_name_[name] = id;
  ids_by_chain_id_[terms.client_order_id] = id;
  unended_ids_.insert(unended_ids_.end(), id);
  Order order{.terms = terms,
              .name = std::move(name),
              .update_time_ms = time_ms,
              .id = id,
              .closes_position = closes_whole_position(terms)};
  set_creation_time(order, orders_, time_ms);
  if (earlier != nullptr) {
    order.pending_cancel_count = std::exchange(earlier->pending_cancel_count, 0);
    order.blocked_height = earlier->blocked_height;
  }
  return orders_.emplace_hint(orders_.end(), id, std::move(order))->second;
}

Order* OrderStore::find_pending_order(const OrderId& id) {
  const PendingAction* action = actions_.find_action(id);
  if (action == nullptr || !action->placed_order_id) return nullptr;
  const auto order = orders_.find(*action->placed_order_id);
  return order != orders_.end() && order->second.status == OrderStatus::pending ? &order->second : nullptr;
}

Order* OrderStore::find_mutable_order(ClientOrderId chain_id) {
  const auto local_id = ids_by_chain_id_.find(chain_id);
  const auto found = local_id != ids_by_chain_id_.end() ? orders_.find(local_id->second) : orders_.end();
  return found != orders_.end() ? &found->second : nullptr;
}

Order* OrderStore::touch_order(ClientOrderId id, const UpdateSaved& record) {
  Order* order = find_mutable_order(id);
  if (order == nullptr || record.update.height <= order->snapshot_height) return nullptr;
  // A snapshot without the order can arrive before the update that ends it.
  if (order->reason == outcome_unavailable_reason || order->reason == ended_in_outage_reason) reopen_order(*order);
  if (order->has_ended()) return nullptr;
  order->update_time_ms = record.block_time_ms;
  return order;
}

void OrderStore::end_order(Order& order, OrderStatus status, std::string_view reason, const Trade* trade) {
  order.status = status;
  order.reason = reason;
  if (order.had_no_effect()) order.missed_after_height.reset();
  unended_ids_.erase(order.id);
  ended_ids_.push_back(order.id);
  report_change(trade != nullptr ? ChangeKind::traded : ChangeKind::ended, order, trade);
}

void OrderStore::report_change(ChangeKind kind, const Order& order, const Trade* trade) {
  if (changes_ != nullptr) changes_->push_back({kind, order, trade != nullptr ? std::optional(*trade) : std::nullopt});
}

void OrderStore::erase_order(LocalOrderId id) {
  const auto node = orders_.extract(id);
  if (!node) return;
  erase_name(node.mapped());
  erase_entry(ids_by_chain_id_, node.mapped().terms.client_order_id, id);
}

void OrderStore::erase_name(const Order& order) { erase_entry(ids_by_name_, order.name, order.id); }

// A name or an id on the chain is reused only by a later order, which has a higher local id.
void OrderStore::build_indexes() {
  unended_ids_.clear();
  for (auto& [id, order] : orders_) {
    ids_by_name_[order.name] = id;
    if (!order.forced_fill_type) ids_by_chain_id_[order.terms.client_order_id] = id;
    if (!order.has_ended()) unended_ids_.insert(id);
    order.pending_cancel_count = 0;
  }
  // Checkpoints up to format 6 can count cancels that have ended.
  for (const PendingAction& pending : actions_.list_actions()) {
    const auto* cancel = pending.action ? std::get_if<CancelOrder>(&*pending.action) : nullptr;
    if (Order* order = cancel != nullptr ? find_mutable_order(cancel->client_order_id) : nullptr)
      ++order->pending_cancel_count;
  }
}

std::optional<Height> OrderStore::get_delivered_height() const {
  return first_height_ ? std::optional(std::max(*first_height_, update_height_)) : std::nullopt;
}

MarginMode OrderStore::get_margin_mode(MarketId market) const {
  return isolated_markets_.contains(market) ? MarginMode::isolated : MarginMode::cross;
}

std::optional<PositionUpdate> OrderStore::find_position(MarketId market) const {
  const auto found = positions_.find(market);
  return found != positions_.end() ? std::optional(found->second) : std::nullopt;
}

std::optional<uint16_t> OrderStore::find_leverage(MarketId market) const {
  const auto found = leverages_.find(market);
  return found != leverages_.end() ? std::optional(found->second) : std::nullopt;
}

const Order* OrderStore::find_order(LocalOrderId id) const {
  const auto found = orders_.find(id);
  return found != orders_.end() ? &found->second : nullptr;
}

const Order* OrderStore::find_order_by_chain_id(ClientOrderId id) const {
  const auto found = ids_by_chain_id_.find(id);
  return found != ids_by_chain_id_.end() ? find_order(found->second) : nullptr;
}

const Order* OrderStore::find_order_by_name(const std::string& name) const {
  const auto found = ids_by_name_.find(name);
  if (found != ids_by_name_.end()) return find_order(found->second);
  if (const Order* order = find_order_by_chain_id(derive_chain_order_id(name))) return order;
  const std::optional<ClientOrderId> number = parse_numbered_name(name);
  return number ? find_order_by_chain_id(*number) : nullptr;
}

bool OrderStore::is_unseen_name(std::string_view name) const {
  if (unseen_chain_ids_.empty()) return false;
  const std::optional<ClientOrderId> number = parse_numbered_name(name);
  return unseen_chain_ids_.contains(derive_chain_order_id(name)) || (number && unseen_chain_ids_.contains(*number));
}

bool OrderStore::is_owner_of_chain_id(const Order& order) const {
  if (order.had_no_effect() || order.forced_fill_type) return false;
  const Order* latest = find_order_by_chain_id(order.terms.client_order_id);
  return latest == nullptr || latest->id == order.id || latest->had_no_effect();
}

bool OrderStore::is_blocked_id(ClientOrderId id, Height height) const {
  const Order* order = find_order_by_chain_id(id);
  if (order == nullptr || (!order->had_no_effect() && !order->is_queued)) return false;
  return order->pending_cancel_count > 0 || height < order->blocked_height;
}

bool OrderStore::is_skipped_id(LocalOrderId id) const {
  const auto range = skipped_ranges_.upper_bound(id);
  return range != skipped_ranges_.end() && range->second <= id;
}

bool OrderStore::is_lost_trade_id(uint64_t id) const { return id > last_trade_id_ && id < min_note_id_.value_or(0); }

Bytes OrderStore::encode_checkpoint() const { return encode(format_version, *this); }

Result<OrderStore> OrderStore::decode_checkpoint(ByteView bytes) {
  Decoder decoder(bytes);
  decoder.set_format_version(!bytes.empty() && bytes.front() > 1 ? decoder.read<uint8_t>() : 1);
  if (decoder.get_format_version() > format_version) {
    return make_error("its format version is {}, and this program reads up to {}", decoder.get_format_version(),
                      format_version);
  }
  auto store = decoder.read<OrderStore>();
  if (!decoder.get_remaining().empty()) decoder.fail("bytes follow the end of the checkpoint");
  if (!decoder.is_valid()) return make_error("malformed checkpoint: {}", decoder.get_failure());
  return store;
}

void OrderStore::encode_to(Encoder& encoder) const {
  encoder.write(identity_, first_height_, update_height_, actions_.get_last_sequence(), last_trade_id_);
  actions_.encode_actions(encoder);
  encoder.write(isolated_markets_, orders_, ended_ids_, trades_, has_started_numbering_, skipped_ranges_, incomes_,
                unseen_chain_ids_, is_running_, lost_orders_, first_lost_id_, last_income_id_, update_time_ms_,
                needs_reload_, history_gaps_, leverages_, protocol_version_, lost_after_height_, used_id_runs_,
                uncertain_chain_ids_, archived_batch_count_, unlisted_chain_ids_, unlisted_orders_, positions_,
                has_forgotten_names_, min_note_id_, last_note_id_, has_added_earlier_history_gap_, evicted_rows_,
                misdated_orders_);
  actions_.encode_bundles(encoder);
  encoder.write(acknowledged_batch_count_, batch_id_sum_, unknown_attachments_, missed_height_, missed_sequence_);
}

void OrderStore::decode_from(Decoder& decoder) {
  decoder.read(identity_, first_height_, update_height_);
  actions_.set_last_sequence(decoder.read<uint64_t>());
  decoder.read(last_trade_id_);
  actions_.decode_actions(decoder);
  decoder.read(isolated_markets_, orders_, ended_ids_, trades_);
  if (decoder.get_format_version() >= 2) {
    decoder.read(has_started_numbering_, skipped_ranges_, incomes_, unseen_chain_ids_, is_running_, lost_orders_,
                 first_lost_id_);
  } else {
    for (auto& [id, order] : orders_) order.id = id;
    for (Trade& trade : trades_) {
      if (trade.fill.fee < Money(-exchange::max_money) || trade.fill.fee > Money(exchange::max_money))
        return decoder.fail("a trade's fee is out of range");
      trade.order_id = trade.fill.client_order_id.value_or(0);
      add_incomes(trade.fill, trade.time_ms, trade.id);
    }
  }
  if (decoder.get_format_version() >= 3) {
    decoder.read(last_income_id_, update_time_ms_, needs_reload_, history_gaps_, leverages_, protocol_version_,
                 lost_after_height_, used_id_runs_, uncertain_chain_ids_, archived_batch_count_, unlisted_chain_ids_,
                 unlisted_orders_, positions_, has_forgotten_names_, min_note_id_, last_note_id_);
  } else {
    migrate_to_format_3();
  }
  if (decoder.get_format_version() >= 4) {
    decoder.read(has_added_earlier_history_gap_, evicted_rows_, misdated_orders_);
  } else {
    add_unrecorded_evictions();
  }
  if (decoder.get_format_version() >= 5) actions_.decode_bundles(decoder);
  if (decoder.get_format_version() >= 6) decoder.read(acknowledged_batch_count_, batch_id_sum_);
  if (decoder.get_format_version() >= 7) decoder.read(unknown_attachments_, missed_height_, missed_sequence_);
  build_indexes();
}

// A checkpoint before format 4 does not say what a full list has evicted.
void OrderStore::add_unrecorded_evictions() {
  const auto add_range = [&](std::initializer_list<RowKind> kinds, uint64_t end_time_ms, uint64_t next_id) {
    for (const RowKind kind : kinds) evicted_rows_.add_range({kind, std::nullopt}, {0, end_time_ms, 0, next_id - 1});
  };
  if (trades_.size() >= former_row_limit) add_range({RowKind::trade}, trades_.front().time_ms, trades_.front().id);
  if (incomes_.size() >= 2 * former_row_limit)
    add_range({RowKind::income, RowKind::transfer}, incomes_.front().time_ms, incomes_.front().id);
  if (ended_ids_.size() < former_row_limit) return;
  // Every evicted order ended before the first of `ended_ids_` did.
  const Order* first_ended = find_order(ended_ids_.front());
  const uint64_t end_time_ms = first_ended != nullptr ? first_ended->update_time_ms : update_time_ms_;
  const auto is_later = [&](const auto& entry) { return entry.second.create_time_ms > end_time_ms; };
  const auto next = std::ranges::find_if(orders_, is_later);
  add_range({RowKind::order, RowKind::trigger_order, RowKind::forced_order}, end_time_ms,
            next != orders_.end() ? next->first : UINT64_MAX);
}

void OrderStore::migrate_to_format_3() {
  has_forgotten_names_ = ended_ids_.size() >= former_row_limit;
  if (!incomes_.empty()) last_income_id_ = incomes_.back().id;
  if (!trades_.empty()) update_time_ms_ = trades_.back().time_ms;
  for (auto& [id, order] : orders_) {
    order.is_acceptance_unknown = order.reason == outcome_unavailable_reason && order.timeline.submit_time_us != 0 &&
                                  order.timeline.height == Height() && order.snapshot_height == Height();
    needs_reload_ |= order.is_acceptance_unknown;
  }
}

}  // namespace tuvalo::gateway
