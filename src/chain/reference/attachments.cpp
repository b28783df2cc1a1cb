// The take-profit and the stop-loss that are attached to an entry.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

namespace {

std::vector<PlaceOrder> make_attachments(const PlaceOrder& entry) {
  std::vector<PlaceOrder> orders;
  for (const TriggerType trigger : {TriggerType::take_profit, TriggerType::stop}) {
    const Price price = trigger == TriggerType::stop ? entry.stop_loss_price : entry.take_profit_price;
    if (price.value == 0) continue;
    orders.push_back({get_attached_order_id(entry.client_order_id, trigger), entry.market, get_opposite(entry.side),
                      Price(0), entry.size, TimeInForce::ioc, true, OrderType::market, 500, trigger, price});
    orders.back().is_attached = true;
  }
  return orders;
}

}  // namespace

bool Model::is_due_at_entry(const PlaceOrder& attachment, const PlaceOrder& entry) const {
  const auto [low, high] = std::minmax({get_limit_price(entry), listings_[entry.market].report});
  return get_direction(attachment) * ((entry.side == Side::buy ? low : high) - attachment.trigger_price.value) >= 0;
}

Refusal Model::check_entry_price(AccountIndex account, const PlaceOrder& entry) const {
  for (const OpenOrder& open : list_attachments(account, entry.client_order_id)) {
    if (open.is_unfilled && is_due_at_entry(open.order, entry)) return TradingRefusal::would_trigger_immediately;
  }
  return std::nullopt;
}

// The attachments that wait for the order's fill take its size.
void Model::report_change(AccountIndex account, const OrderModifiedEvent& event) {
  events.push_back({account, event});
  for (const OpenOrder& open : list_attachments(account, event.client_order_id)) {
    if (open.is_unfilled && open.order.size != event.remaining_size)
      resize_attachment(open, /*is_unfilled=*/true, event.remaining_size.value);
  }
}

Refusal Model::check_attachments(AccountIndex account, const PlaceOrder& entry) const {
  if (!entry.has_attachments()) return std::nullopt;
  const std::vector<PlaceOrder> orders = make_attachments(entry);
  for (const PlaceOrder& order : orders) {
    if (is_id_taken(account, order.client_order_id)) return TradingRefusal::duplicate_client_order_id;
    if (is_due_at_entry(order, entry)) return TradingRefusal::would_trigger_immediately;
  }
  return check_trigger_entries(account, std::ssize(orders));
}

void Model::add_attachments(AccountIndex account, const PlaceOrder& entry) {
  for (const PlaceOrder& order : make_attachments(entry)) {
    next_sequence_ += bug_ == Bug::newest_order_first ? -1 : 1;
    store_order({.owner = account,
                 .order = order,
                 .sequence = next_sequence_,
                 .is_unfilled = true,
                 .entry_id = entry.client_order_id});
    events.push_back({account, OrderAcceptedEvent{order}});
  }
}

// Those that have not fired.
std::vector<OpenOrder> Model::list_attachments(AccountIndex account, ClientOrderId entry_id) const {
  std::vector<OpenOrder> orders;
  if (traders_[account].triggers.empty()) return orders;
  for (const TriggerType trigger : {TriggerType::take_profit, TriggerType::stop}) {
    const OpenOrder* open = find_order(account, get_attached_order_id(entry_id, trigger));
    if (open != nullptr && open->order.is_attached && open->entry_id == entry_id && !open->has_fired)
      orders.push_back(*open);
  }
  return orders;
}

void Model::resize_attachment(OpenOrder open, bool is_unfilled, int64_t size) {
  PlaceOrder& order = open.order;
  erase_order(open.owner, order.client_order_id);
  open.is_unfilled = is_unfilled;
  if (bug_ != Bug::attachment_keeps_its_size) order.size = Size(size);
  store_order(open);
  events.push_back({open.owner, OrderModifiedEvent{order.client_order_id, order.market, Price(0), order.size}});
}

// `opened_size` is the part of the fill that closed no position.
void Model::cover_fill(const Leg& leg, int64_t opened_size) {
  if (opened_size > 0) {
    for (const OpenOrder& open : list_attachments(leg.account, *leg.id)) {
      const int64_t size = opened_size + (open.is_unfilled ? 0 : open.order.size.value);
      resize_attachment(open, /*is_unfilled=*/false, std::min(size, int64_t{1} << 40));
    }
  }
  if (leg.remaining == 0) ended_orders_.emplace_back(leg.account, *leg.id, CancelReason::linked_order);
}

void Model::cancel_unfilled_attachments() {
  for (const auto& [account, entry_id, reason] : std::exchange(ended_orders_, {})) {
    for (const OpenOrder& open : list_attachments(account, entry_id)) {
      if (open.is_unfilled) cancel_order(account, open.order.client_order_id, reason);
    }
  }
}

// The position has ended, so the attachments of an entry that still rests wait for its next fill.
void Model::disarm_attachments(AccountIndex account, MarketId market, int closing_sign) {
  std::vector<OpenOrder> orders;
  for (const auto& [id, open] : traders_[account].triggers) {
    if (open.order.is_attached && !open.is_unfilled && !open.has_fired && open.order.market == market &&
        to_sign(open.order.side) == closing_sign && is_resting(account, {open.entry_id, market}))
      orders.push_back(open);
  }
  for (const OpenOrder& open : orders)
    resize_attachment(open, /*is_unfilled=*/true, find_order(account, open.entry_id)->order.size.value);
}

void Model::cancel_linked_orders(const OpenOrder& fired) {
  for (const OpenOrder& open : list_attachments(fired.owner, fired.entry_id))
    cancel_order(fired.owner, open.order.client_order_id, CancelReason::linked_order);
  if (is_resting(fired.owner, {fired.entry_id, fired.order.market}))
    cancel_order(fired.owner, fired.entry_id, CancelReason::linked_order);
}

}  // namespace tuvalo::reference
