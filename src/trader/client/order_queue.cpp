#include "client/order_queue.hpp"

namespace tuvalo::client {
namespace {

using crypto::max_bundle_slot_count;

uint64_t get_prefix(const protocol::OrderId& id) { return std::bit_cast<std::array<uint64_t, 4>>(id)[0]; }

}  // namespace

bool OrderQueue::add(Bundle bundle) {
  bundle.number = get_end();
  for (size_t index = 0; index < bundle.orders.size(); ++index) {
    if (positions_.try_emplace(get_prefix(bundle.orders[index].id), bundle.number * max_bundle_slot_count + index)
            .second)
      continue;
    erase_ids({bundle.orders.data(), index});
    return false;
  }
  bundle.first_order_number = std::exchange(added_order_count_, added_order_count_ + bundle.orders.size());
  bundle.unresolved_count = std::ranges::count(bundle.orders, false, &Order::is_resolved);
  unresolved_count_ += bundle.unresolved_count;
  bundle.is_held = apply_barriers(bundle);
  bundles_.push_back(std::move(bundle));
  return true;
}

void OrderQueue::erase_ids(std::span<const Order> orders) {
  for (const Order& order : orders) positions_.erase(get_prefix(order.id));
}

bool OrderQueue::apply_barriers(const Bundle& bundle) {
  if (bundle.is_barrier) barriers_.try_emplace(bundle.account, bundle.stream_id);
  const auto found = barriers_.find(bundle.account);
  return found != barriers_.end() && found->second != bundle.stream_id;
}

void OrderQueue::release_held_bundles(protocol::Height height) {
  if (barriers_.empty()) return;
  barriers_.clear();
  for (Bundle& bundle : bundles_) {
    if (bundle.unresolved_count == 0 || bundle.expiry_height <= height || apply_barriers(bundle)) continue;
    if (std::exchange(bundle.is_held, false)) first_unsent_ = std::min(first_unsent_, bundle.number);
  }
}

OrderQueue::Position OrderQueue::find_position(const protocol::OrderId& id) {
  const auto found = positions_.find(get_prefix(id));
  if (found == positions_.end()) return {};
  const Position position{&get_bundle(found->second / max_bundle_slot_count), found->second % max_bundle_slot_count};
  return position.bundle->orders[position.order_index].id == id ? position : Position{};
}

OrderQueue::Position OrderQueue::find_order(const protocol::OrderId& id) {
  const auto [bundle, index] = find_position(id);
  return {bundle != nullptr && !bundle->orders[index].is_resolved ? bundle : nullptr, index};
}

Bundle* OrderQueue::find_bundle(const protocol::OrderId& id) {
  const auto [bundle, index] = find_position(id);
  return index == 0 ? bundle : nullptr;
}

Bundle* OrderQueue::find_bundle(BundleNumber number) {
  if (number < first_unresolved_ || number >= get_end()) return nullptr;
  Bundle& bundle = get_bundle(number);
  return bundle.unresolved_count > 0 ? &bundle : nullptr;
}

void OrderQueue::resolve_order(Bundle& bundle, size_t order_index) {
  bundle.orders[order_index].is_resolved = true;
  --unresolved_count_;
  if (--bundle.unresolved_count > 0) return;
  erase_ids({bundle.orders.data(), bundle.orders.size()});
  while (first_unresolved_ < get_end() && get_bundle(first_unresolved_).unresolved_count == 0) ++first_unresolved_;
  first_unsent_ = std::max(first_unsent_, first_unresolved_);
}

void OrderQueue::erase_resolved_bundles() {
  for (; first_stored_ < first_unresolved_; ++first_stored_) bundles_.pop_front();
}

size_t OrderQueue::count_orders_from(BundleNumber number) const {
  number = std::max(number, first_unresolved_);
  return number < get_end() ? added_order_count_ - bundles_[number - first_stored_].first_order_number : 0;
}

Bundle* OrderQueue::find_next_to_send(protocol::Height height) {
  for (; first_unsent_ < get_end(); ++first_unsent_) {
    Bundle& bundle = get_bundle(first_unsent_);
    if (bundle.is_sendable(height) && !bundle.is_sent) return bundle.is_signed ? &bundle : nullptr;
  }
  return nullptr;
}

void OrderQueue::mark_sent(protocol::Epoch key_epoch, Instant now) {
  sent_numbers_.push_back(first_unsent_);
  Bundle& bundle = get_bundle(first_unsent_++);
  bundle.has_left = bundle.is_sent = true;
  bundle.is_on_old_connection = false;
  bundle.key_epoch = key_epoch;
  bundle.send_time = now;
}

void OrderQueue::rewind(BundleNumber number) {
  first_unsent_ = std::clamp(number, first_unresolved_, first_unsent_);
  for (number = std::max(number, first_unresolved_); number < get_end(); ++number) get_bundle(number).is_sent = false;
}

void OrderQueue::record_move() {
  for (Bundle& bundle : bundles_) bundle.is_on_old_connection = bundle.is_sent;
}

void OrderQueue::resend_old_bundles(bool includes_preconfirmed) {
  first_unsent_ = first_unresolved_;
  for (Bundle& bundle : bundles_) {
    if (bundle.is_on_old_connection && (includes_preconfirmed || !bundle.is_preconfirmed)) bundle.is_sent = false;
  }
}

Bundle* OrderQueue::find_unanswered(uint64_t send_number, protocol::Height height) {
  Bundle* bundle = send_number >= send_begin_ ? find_bundle(sent_numbers_[send_number - send_begin_]) : nullptr;
  const bool is_sent = bundle != nullptr && bundle->is_sent && bundle->is_sendable(height);
  return is_sent && !bundle->is_preconfirmed ? bundle : nullptr;
}

std::optional<protocol::PromiseRouter::UnansweredOrder> OrderQueue::find_oldest_unanswered(protocol::Height height) {
  for (; !sent_numbers_.empty(); ++send_begin_, sent_numbers_.pop_front()) {
    if (const Bundle* bundle = find_unanswered(send_begin_, height)) return {{send_begin_, bundle->send_time}};
  }
  return std::nullopt;
}

}  // namespace tuvalo::client
