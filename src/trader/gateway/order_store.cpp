#include "gateway/order_store.hpp"

#include "util/overloaded.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;

std::optional<PlaceOrder> find_placed_order(const crypto::SignedAction& signed_action) {
  const std::optional<Action> action = decode_action(signed_action.action);
  const auto* account_action = action ? std::get_if<AccountAction>(&action->body) : nullptr;
  const auto* trading = account_action != nullptr ? std::get_if<TradingAction>(&account_action->operation) : nullptr;
  const auto* order = std::get_if<PlaceOrder>(trading);
  return order != nullptr ? std::optional(*order) : std::nullopt;
}

// For an order that another client of the account placed.
std::string make_external_name(ClientOrderId id) { return fmt::format("external_{}", id); }

bool is_requested(CancelReason reason) {
  return reason == CancelReason::requested || reason == CancelReason::cancel_all ||
         reason == CancelReason::dead_man_switch;
}

}  // namespace

void OrderStore::apply(const Record& record, std::vector<OrderChange>* changes) {
  forget_old_orders();
  changes_ = changes;
  std::visit([this](const auto& alternative) { apply_record(alternative); }, record);
  changes_ = nullptr;
}

void OrderStore::apply_record(const ActionSent& record) {
  PendingAction& pending = pending_actions_[record.id] = {++last_sequence_, record.action};
  if (const std::optional<PlaceOrder> terms = find_placed_order(record.action)) {
    pending.placed_order_id = terms->client_order_id;
    add_order(*terms, record.order_name, record.time_us / 1000).timeline.submit_time_us = record.time_us;
    if (identity_) identity_->next_order_id = terms->client_order_id + 1;
  }
}

void OrderStore::apply_record(const ActionPreconfirmed& record) {
  Order* order = find_pending_order(record.id);
  if (order == nullptr || order->timeline.leader) return;
  order->timeline.preconfirmed_time_us = record.time_us;
  order->timeline.leader = record.leader;
}

void OrderStore::apply_record(const ActionRefused& record) {
  if (const auto found = pending_actions_.find(record.id); found != pending_actions_.end())
    found->second.is_refused = true;
  if (Order* order = find_pending_order(record.id)) order->reason = get_name(record.reason);
}

void OrderStore::apply_record(const ActionExpired& record) {
  if (Order* order = find_pending_order(record.id)) {
    order->update_time_ms = record.time_us / 1000;
    if (record.is_proven_dropped) {
      end_order(*order, OrderStatus::dropped, order->reason.empty() ? "dropped" : "dropped: " + order->reason);
    } else {
      end_order(*order, OrderStatus::unknown, "outcome_unavailable");
    }
  }
  pending_actions_.erase(record.id);
}

void OrderStore::apply_record(const UpdateSaved& record) {
  const AccountUpdate& update = record.update;
  update_height_ = update.height;
  for (const OrderOutcome& outcome : update.outcomes) apply_outcome(outcome, record);
  size_t address_index = 0;
  size_t fill_index = 0;
  for (const TradingEvent& event : update.events) {
    if (const auto* fill = std::get_if<FillEvent>(&event)) {
      const Money notional(fill->price.value * fill->size.value * record.tick_lot_values.at(fill_index++));
      apply_trade({++last_trade_id_, record.block_time_ms, update.height, *fill, notional,
                   update.stealth_addresses.at(address_index)},
                  record);
    } else {
      apply_event(event, record);
    }
    if (get_cash_change(event)) ++address_index;
  }
}

void OrderStore::apply_outcome(const OrderOutcome& outcome, const UpdateSaved& record) {
  if (Order* order = find_pending_order(outcome.order_id)) {
    order->timeline.saved_time_us = record.time_us;
    order->timeline.height = record.update.height;
    order->update_time_ms = record.block_time_ms;
    if (outcome.refusal) end_order(*order, OrderStatus::rejected, get_name(*outcome.refusal));
  }
  pending_actions_.erase(outcome.order_id);
}

void OrderStore::apply_event(const TradingEvent& event, const UpdateSaved& record) {
  const auto on_accepted = [&](const OrderAcceptedEvent& accepted) {
    const ClientOrderId id = accepted.order.client_order_id;
    const Order* known = find_order(id);
    if (known == nullptr || known->has_ended()) add_order(accepted.order, make_external_name(id), record.block_time_ms);
    if (Order* order = touch_order(id, record)) {
      order->status = OrderStatus::open;
      order->reason.clear();
      report_change(ChangeKind::accepted, *order);
    }
  };
  const auto on_modified = [&](const OrderModifiedEvent& modified) {
    if (Order* order = touch_order(modified.client_order_id, record)) {
      order->terms.price = modified.price;
      order->terms.size = order->filled_size + modified.remaining_size;
      report_change(ChangeKind::modified, *order);
    }
  };
  const auto on_triggered = [&](const OrderTriggeredEvent& triggered) {
    if (Order* order = touch_order(triggered.client_order_id, record)) {
      order->is_triggered = true;
      report_change(ChangeKind::triggered, *order);
    }
  };
  const auto on_cancelled = [&](const OrderCancelledEvent& cancelled) {
    if (Order* order = touch_order(cancelled.client_order_id, record)) {
      end_order(*order, is_requested(cancelled.reason) ? OrderStatus::cancelled : OrderStatus::expired,
                cancelled.refusal ? get_name(*cancelled.refusal) : get_name(cancelled.reason));
    }
  };
  const auto on_settings = [&](const MarginSettingsEvent& settings) {
    isolated_markets_.erase(settings.market);
    if (settings.mode == MarginMode::isolated) isolated_markets_.insert(settings.market);
  };
  std::visit(Overloaded{on_accepted, on_modified, on_triggered, on_cancelled, on_settings, [](const auto&) {}}, event);
}

void OrderStore::apply_trade(const Trade& trade, const UpdateSaved& record) {
  trades_.push_back(trade);
  if (trades_.size() > max_trade_count) trades_.pop_front();
  const FillEvent& fill = trade.fill;
  if (!fill.client_order_id) {
    // Binance names the orders with which the exchange closes a position like this.
    const Order closing{
        .terms = {0, fill.market, fill.side, fill.price, fill.size, TimeInForce::ioc, true},
        .name = fill.type == FillType::auto_deleverage ? "adl_autoclose" : fmt::format("autoclose-{}", trade.id),
        .status = OrderStatus::filled,
        .filled_size = fill.size,
        .filled_notional = trade.notional,
        .create_time_ms = trade.time_ms,
        .update_time_ms = trade.time_ms};
    return report_change(ChangeKind::traded, closing, &trade);
  }
  Order* order = touch_order(*fill.client_order_id, record);
  if (order == nullptr) return;
  order->filled_size += fill.size;
  order->filled_notional += trade.notional;
  if (fill.remaining_size.value == 0) return end_order(*order, OrderStatus::filled, "", &trade);
  report_change(ChangeKind::traded, *order, &trade);
}

void OrderStore::apply_record(const AccountLoaded& record) {
  const auto& [height, view] = record.snapshot;
  const uint64_t time_ms = record.time_us / 1000;
  if (!first_height_) first_height_ = record.delivered_height;
  isolated_markets_.clear();
  for (const PositionView& position : view.positions) {
    if (position.mode == MarginMode::isolated) isolated_markets_.insert(position.market);
  }
  for (size_t index = 0; index < view.open_orders.size(); ++index) {
    const auto& [terms, filled_size] = view.open_orders[index];
    const ClientOrderId id = terms.client_order_id;
    const auto found = orders_.find(id);
    const std::string name = found != orders_.end() ? found->second.name : make_external_name(id);
    Order& order =
        found == orders_.end() || found->second.has_ended() ? add_order(terms, name, time_ms) : found->second;
    order.status = OrderStatus::open;
    order.is_triggered = order.terms.trigger != terms.trigger;
    order.terms.price = terms.price;
    order.terms.size = terms.size + filled_size;
    // The prices of fills that the gateway never saw are unknown. A resting order fills at its limit.
    const auto unseen_size = static_cast<uint64_t>(filled_size.value) - static_cast<uint64_t>(order.filled_size.value);
    order.filled_notional +=
        Money(static_cast<int64_t>(unseen_size * terms.price.value * record.tick_lot_values.at(index)));
    order.filled_size = filled_size;
    order.snapshot_height = height;
  }
  for (const ClientOrderId id : std::vector(unended_ids_.begin(), unended_ids_.end())) {
    Order& order = orders_.at(id);
    if (order.status != OrderStatus::open || order.snapshot_height == height) continue;
    order.update_time_ms = time_ms;
    end_order(order, OrderStatus::unknown, "outcome_unavailable");
  }
}

Order& OrderStore::add_order(const PlaceOrder& terms, std::string name, uint64_t time_ms) {
  const ClientOrderId id = terms.client_order_id;
  if (const Order* previous = find_order(id); previous != nullptr) {
    if (find_order_by_name(previous->name) == previous) ids_by_name_.erase(previous->name);
    std::erase(ended_ids_, id);
  }
  ids_by_name_[name] = id;
  unended_ids_.insert(id);
  return orders_[id] = {.terms = terms, .name = std::move(name), .create_time_ms = time_ms, .update_time_ms = time_ms};
}

Order* OrderStore::find_pending_order(const OrderId& id) {
  const auto action = pending_actions_.find(id);
  if (action == pending_actions_.end() || !action->second.placed_order_id) return nullptr;
  const auto order = orders_.find(*action->second.placed_order_id);
  return order != orders_.end() && order->second.status == OrderStatus::pending ? &order->second : nullptr;
}

Order* OrderStore::touch_order(ClientOrderId id, const UpdateSaved& record) {
  const auto found = orders_.find(id);
  if (found == orders_.end() || found->second.has_ended() || record.update.height <= found->second.snapshot_height) {
    return nullptr;
  }
  found->second.update_time_ms = record.block_time_ms;
  return &found->second;
}

void OrderStore::end_order(Order& order, OrderStatus status, std::string_view reason, const Trade* trade) {
  order.status = status;
  order.reason = reason;
  unended_ids_.erase(order.get_id());
  ended_ids_.push_back(order.get_id());
  report_change(trade != nullptr ? ChangeKind::traded : ChangeKind::ended, order, trade);
}

void OrderStore::report_change(ChangeKind kind, const Order& order, const Trade* trade) {
  if (changes_ != nullptr) changes_->push_back({kind, order, trade != nullptr ? std::optional(*trade) : std::nullopt});
}

void OrderStore::forget_old_orders() {
  for (; ended_ids_.size() > max_ended_order_count; ended_ids_.pop_front()) {
    const Order& order = orders_.at(ended_ids_.front());
    if (find_order_by_name(order.name) == &order) ids_by_name_.erase(order.name);
    orders_.erase(ended_ids_.front());
  }
}

std::optional<Height> OrderStore::get_delivered_height() const {
  return first_height_ ? std::optional(std::max(*first_height_, update_height_)) : std::nullopt;
}

std::vector<PendingAction> OrderStore::get_pending_actions() const {
  std::vector<PendingAction> actions;
  actions.reserve(pending_actions_.size());
  for (const auto& [id, action] : pending_actions_) actions.push_back(action);
  std::ranges::sort(actions, {}, &PendingAction::sequence);
  return actions;
}

MarginMode OrderStore::get_margin_mode(MarketId market) const {
  return isolated_markets_.contains(market) ? MarginMode::isolated : MarginMode::cross;
}

const Order* OrderStore::find_order(ClientOrderId id) const {
  const auto found = orders_.find(id);
  return found != orders_.end() ? &found->second : nullptr;
}

const Order* OrderStore::find_order_by_name(const std::string& name) const {
  const auto found = ids_by_name_.find(name);
  return found != ids_by_name_.end() ? find_order(found->second) : nullptr;
}

void OrderStore::encode_to(Encoder& encoder) const {
  encoder.write(identity_, first_height_, update_height_, last_sequence_, last_trade_id_, pending_actions_,
                isolated_markets_, orders_, ended_ids_, trades_);
}

void OrderStore::decode_from(Decoder& decoder) {
  decoder.read(identity_, first_height_, update_height_, last_sequence_, last_trade_id_, pending_actions_,
               isolated_markets_, orders_, ended_ids_, trades_);
  // A name is reused only by a later order, which has a higher id.
  for (const auto& [id, order] : orders_) {
    ids_by_name_[order.name] = id;
    if (!order.has_ended()) unended_ids_.insert(id);
  }
}

}  // namespace tuvalo::gateway
