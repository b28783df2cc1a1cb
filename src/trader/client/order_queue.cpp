#include "client/order_queue.hpp"

namespace tuvalo::client {
namespace {

uint64_t get_prefix(const protocol::OrderId& id) { return std::bit_cast<std::array<uint64_t, 4>>(id)[0]; }

}  // namespace

bool OrderQueue::add(const Order& order) {
  if (!numbers_.try_emplace(get_prefix(order.id), get_end()).second) return false;
  if (orders_.full()) orders_.set_capacity(std::max<size_t>(4, 2 * orders_.capacity()));
  orders_.push_back(order);
  orders_.back().is_held = apply_barriers(order);
  return true;
}

bool OrderQueue::apply_barriers(const Order& order) {
  if (order.is_barrier) barriers_.try_emplace(order.account, order.stream_id);
  const auto found = barriers_.find(order.account);
  return found != barriers_.end() && found->second != order.stream_id;
}

void OrderQueue::release_held_orders(protocol::Height height) {
  if (barriers_.empty()) return;
  barriers_.clear();
  for (OrderNumber number = begin_; number < get_end(); ++number) {
    Order& order = orders_[number - begin_];
    if (order.is_resolved || order.expiry_height <= height || apply_barriers(order)) continue;
    if (std::exchange(order.is_held, false)) first_unsent_ = std::min(first_unsent_, number);
  }
}

Order* OrderQueue::find(const protocol::OrderId& id) {
  const auto found = numbers_.find(get_prefix(id));
  Order* order = found != numbers_.end() ? find(found->second) : nullptr;
  return order != nullptr && order->id == id ? order : nullptr;
}

Order* OrderQueue::find(OrderNumber number) {
  if (number < begin_ || number >= get_end()) return nullptr;
  Order& order = orders_[number - begin_];
  return order.is_resolved ? nullptr : &order;
}

OrderNumber OrderQueue::get_number(const Order& order) const { return numbers_.at(get_prefix(order.id)); }

void OrderQueue::resolve(Order& order) {
  order.is_resolved = true;
  numbers_.erase(get_prefix(order.id));
  for (; !orders_.empty() && orders_.front().is_resolved; ++begin_) orders_.pop_front();
  first_unsent_ = std::max(first_unsent_, begin_);
}

Order* OrderQueue::find_next_to_send(protocol::Height height) {
  for (; first_unsent_ < get_end(); ++first_unsent_) {
    Order& order = orders_[first_unsent_ - begin_];
    if (order.is_sendable(height) && !order.is_sent) return order.is_signed ? &order : nullptr;
  }
  return nullptr;
}

void OrderQueue::mark_sent(protocol::Epoch key_epoch, Instant now) {
  sent_numbers_.push_back(first_unsent_);
  Order& order = orders_[first_unsent_++ - begin_];
  order.has_left = order.is_sent = true;
  order.is_on_old_connection = false;
  order.key_epoch = key_epoch;
  order.send_time = now;
}

void OrderQueue::rewind(OrderNumber number) {
  first_unsent_ = std::clamp(number, begin_, first_unsent_);
  for (number = std::max(number, begin_); number < get_end(); ++number) orders_[number - begin_].is_sent = false;
}

void OrderQueue::record_move() {
  for (Order& order : orders_) order.is_on_old_connection = order.is_sent;
}

void OrderQueue::resend_old_orders(bool includes_preconfirmed) {
  first_unsent_ = begin_;
  for (Order& order : orders_) {
    if (order.is_on_old_connection && (includes_preconfirmed || !order.is_preconfirmed)) order.is_sent = false;
  }
}

Order* OrderQueue::find_unanswered(uint64_t send_number, protocol::Height height) {
  Order* order = send_number >= send_begin_ ? find(sent_numbers_[send_number - send_begin_]) : nullptr;
  return order != nullptr && order->is_sent && order->is_sendable(height) && !order->is_preconfirmed ? order : nullptr;
}

std::optional<protocol::PromiseRouter::UnansweredOrder> OrderQueue::find_oldest_unanswered(protocol::Height height) {
  for (; !sent_numbers_.empty(); ++send_begin_, sent_numbers_.pop_front()) {
    if (const Order* order = find_unanswered(send_begin_, height)) return {{send_begin_, order->send_time}};
  }
  return std::nullopt;
}

}  // namespace tuvalo::client
