#include "ingress/promise_forwarder.hpp"

namespace tuvalo::ingress {

using protocol::Preconfirmation;
using protocol::PromiseRouter;
using protocol::ValidatorIndex;

constexpr size_t promising_leader_count = 3;
constexpr uint32_t unhedged_packet_interval_us = 5'000;

PromiseForwarder::PromiseForwarder(net::Loop& loop, const Clock& clock, const net::IdentityIssuer& issuer,
                                   Handlers handlers)
    : clock_(clock),
      handlers_(std::move(handlers)),
      connections_(loop, issuer, std::bind_front(&PromiseForwarder::on_message, this)),
      router_([this](ValidatorIndex leader) {
        return is_hedging_ ? is_reachable(leader) : leader == find_unhedged_leader();
      }) {}

bool PromiseForwarder::is_reachable(ValidatorIndex leader) const {
  return leader == view_->own_index || connections_.is_ready(leader);
}

std::optional<ValidatorIndex> PromiseForwarder::find_unhedged_leader() const {
  const auto found = std::ranges::find_if(leaders_, std::bind_front(&PromiseForwarder::is_reachable, this));
  return found != leaders_.end() ? std::optional(*found) : std::nullopt;
}

void PromiseForwarder::set_view(const LeaderView& view, const protocol::LeaderSchedule& schedule) {
  view_ = view;
  router_.set_schedule(clock_.get_now(),
                       {schedule.slots, is_hedging_ ? schedule.packet_interval_us : unhedged_packet_interval_us});
  leaders_.clear();
  for (const protocol::LeaderSlot& slot : schedule.slots) leaders_.push_back(slot.leader);
  std::ranges::reverse(std::span(leaders_).first(std::min(leaders_.size(), promising_leader_count)));
  if (is_active_) connections_.connect_to_leaders(clock_.get_now(), view);
}

void PromiseForwarder::activate() {
  if (!std::exchange(is_active_, true) && view_) connections_.connect_to_leaders(clock_.get_now(), *view_);
}

void PromiseForwarder::add_bundle(const crypto::PlainBundlePtr& plain, SessionId session, BatchToken token) {
  activate();
  const uint64_t number = get_end();
  unsent_slot_count_ += plain->get_slot_count();
  PendingBundle& pending = orders_.emplace_back(PendingBundle{plain, session, token, clock_.get_now()});
  const auto [newest, is_new] = newest_numbers_.try_emplace(plain->fingerprint.commitment, number);
  if (!is_new) pending.previous_copy_number = std::exchange(newest->second, number);
}

bool PromiseForwarder::is_preconfirmed(const PendingBundle& order) const {
  return order.promised_slot && (!open_slot_ || order.promised_slot <= open_slot_);
}

bool PromiseForwarder::awaits_promise(const PendingBundle* order, const promises::Slot& slot) const {
  return order != nullptr && !is_preconfirmed(*order) && (!order->promised_slot || slot < order->promised_slot);
}

void PromiseForwarder::forget_orders(BatchToken token) {
  for (; !orders_.empty() && (is_preconfirmed(orders_.front()) || orders_.front().token <= token); ++begin_) {
    const auto newest = newest_numbers_.find(orders_.front().plain->fingerprint.commitment);
    if (newest != newest_numbers_.end() && newest->second == begin_) newest_numbers_.erase(newest);
    orders_.pop_front();
  }
}

PromiseForwarder::PendingBundle* PromiseForwarder::find_order(std::optional<uint64_t> number) {
  return number && *number >= begin_ ? &orders_[*number - begin_] : nullptr;
}

PromiseForwarder::PendingBundle* PromiseForwarder::find_newest_copy(const protocol::OrderId& id) {
  const auto found = newest_numbers_.find(id);
  return found != newest_numbers_.end() ? find_order(found->second) : nullptr;
}

std::optional<Instant> PromiseForwarder::send_requests() {
  forget_orders({});
  answered_end_ = std::max(answered_end_, begin_);
  while (answered_end_ < get_end() && find_order(answered_end_)->promised_slot) ++answered_end_;
  if (answered_end_ == get_end()) return std::nullopt;
  const Instant now = clock_.get_now();
  const bool is_packet_full = unsent_slot_count_ >= protocol::max_message_slot_count;
  if (now < router_.get_next_packet_time() && !is_packet_full) return router_.get_next_packet_time();
  const PromiseRouter::UnansweredOrder oldest{answered_end_, find_order(answered_end_)->arrival_time};
  unsent_slot_count_ = 0;
  const bool may_repeat = has_decline_ || is_hedging_;
  const auto hedged_order = may_repeat ? std::optional(oldest) : std::nullopt;
  for (const PromiseRouter::Request& request : router_.plan_requests(now, get_end(), hedged_order))
    send_request(request);
  return router_.get_retry_time(now, oldest);
}

void PromiseForwarder::send_request(const PromiseRouter::Request& request) {
  has_decline_ = false;
  const bool is_local = request.leader == view_->own_index;
  protocol::TraderMessage message = protocol::PromiseRequest{};
  auto& forwarded = std::get<protocol::PromiseRequest>(message).bundles;
  size_t slot_count = 0;
  const auto send_message = [&] {
    if (!connections_.is_ready(request.leader)) return false;
    connections_.send(request.leader, std::make_shared<const Bytes>(encode(message)));
    forwarded.clear();
    slot_count = 0;
    return true;
  };
  const auto ask_leader = [&](const crypto::PlainBundlePtr& plain) {
    if (is_local) return handlers_.promise_locally(plain);
    if (slot_count + plain->get_slot_count() > protocol::max_message_slot_count && !send_message()) return false;
    slot_count += plain->get_slot_count();
    forwarded.push_back(*plain);
    return true;
  };
  bool is_accepted = true;
  for (uint64_t number = std::max(request.begin, begin_); number < request.end && is_accepted; ++number) {
    const PendingBundle& pending = orders_[number - begin_];
    is_accepted = pending.promised_slot || ask_leader(pending.plain);
  }
  if (!is_accepted || (!forwarded.empty() && !send_message())) router_.on_declined(clock_.get_now(), request.leader);
}

void PromiseForwarder::on_message(ValidatorIndex leader, const protocol::ValidatorMessage& message) {
  if (const auto* preconfirmation = std::get_if<Preconfirmation>(&message))
    on_preconfirmation(leader, *preconfirmation);
  if (std::holds_alternative<protocol::PromiseDeclined>(message)) {
    has_decline_ = true;
    router_.on_declined(clock_.get_now(), leader);
  }
}

void PromiseForwarder::on_preconfirmation(ValidatorIndex leader, const Preconfirmation& preconfirmation) {
  router_.on_promised(leader);
  const auto& [promise, group_path, indexes, orders, proof] = preconfirmation;
  const promises::Slot slot = promises::get_slot(preconfirmation);
  const auto is_awaited = [&](const crypto::OrderFingerprint& order) {
    return awaits_promise(find_newest_copy(order.commitment), slot);
  };
  if (std::ranges::none_of(orders, is_awaited) || promise.promise.epoch != view_->committee->get_epoch()) return;
  // Unchecked, a faulty leader's promise would displace the other leader's and get this validator blamed by traders.
  const crypto::MerkleTree tree(protocol::compute_promise_leaves(orders));
  if (crypto::compute_root_from_path(tree.get_root(), group_path) != promise.promise.root ||
      (leader != view_->own_index && !promise.has_valid_signature(*view_->committee))) {
    return router_.on_declined(clock_.get_now(), leader);
  }

  std::map<SessionId, std::pair<Preconfirmation, size_t>> replies;  // with their order counts
  bool has_latency_sample = false;
  for (uint32_t index = 0; index < orders.size(); ++index) {
    PendingBundle* copy = find_newest_copy(orders[index].commitment);
    if (!awaits_promise(copy, slot) || copy->plain->fingerprint != orders[index]) continue;
    if (!copy->promised_slot && !std::exchange(has_latency_sample, true))
      router_.add_latency_sample(clock_.get_now() - copy->arrival_time);
    for (; awaits_promise(copy, slot); copy = find_order(copy->previous_copy_number)) {
      copy->promised_slot = slot;
      if (copy->plain->fingerprint != orders[index]) continue;
      auto& [reply, order_count] = replies[copy->session];
      if (!reply.indexes.empty() && reply.indexes.back() == index) continue;
      reply.indexes.push_back(index);
      reply.orders.push_back(orders[index]);
      order_count += copy->plain->get_slot_count();
    }
  }
  for (auto& [session, counted_reply] : replies) {
    auto& [reply, order_count] = counted_reply;
    reply.promise = promise;
    reply.group_path = group_path;
    reply.proof = tree.get_multi_proof(reply.indexes);
    handlers_.on_preconfirmed(session, std::move(reply), order_count);
  }
}

}  // namespace tuvalo::ingress
