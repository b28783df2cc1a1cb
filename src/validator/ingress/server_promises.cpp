#include "ingress/server.hpp"
#include "protocol/limits.hpp"

namespace tuvalo::ingress {
namespace {

using protocol::DeclineReason;
using protocol::PromiseDeclined;

// Session ids start above it.
constexpr promises::RequesterId own_forwarder_id = 0;
// The block builder gets promised orders this often, and not once per signature, which would wake its thread each time.
constexpr Duration handover_interval = 2ms;
// Together these keep a leader below about 40,000 requests a second.
constexpr Duration packet_interval_per_requester = 24us;
constexpr Duration min_packet_interval = 250us;
// After a connection's last order that a leader would have denied a promise.
constexpr Duration rationed_duration = 200ms;
// Waiting pre-confirmations leave in groups of this count, or of this fraction of a longer queue.
constexpr size_t released_reply_count = 6;
constexpr size_t release_divisor = 10;
constexpr Duration release_interval = 2ms;

}  // namespace

void Server::set_reservation(std::optional<promises::Reservation> reservation) {
  hand_over_promised_orders();
  if (signer_) requester_count_ = std::exchange(requesters_, {}).size();
  signer_.reset();
  if (!reservation) return;
  replies_.limit_height(reservation->slot, reservation->max_height);
  signer_.emplace(std::move(*reservation));
}

void Server::limit_slot_height(const promises::Slot& slot, protocol::Height max_height) {
  replies_.limit_height(slot, max_height);
  send_due_promises();
}

void Server::load_stream_gaps(protocol::Height height, std::span<const execution::StreamGap> gaps) {
  stream_gaps_.load_state(height, gaps);
  send_due_promises();
}

void Server::add_stream_gaps(protocol::Height height, std::span<const execution::StreamGap> gaps) {
  stream_gaps_.add_executed_block(height, gaps);
  send_due_promises();
}

void Server::set_possible_gaps(protocol::Height height, promises::GapTablePtr gaps) {
  stream_gaps_.set_unexecuted_block(height, std::move(gaps));
  send_due_promises();
}

void Server::return_credits(std::span<const promises::CreditReturn> credits) {
  const Instant now = get_now();
  for (const auto& [payer, order_count, is_carried] : credits)
    credits_.release_promises(now, payer, order_count, is_carried);
}

protocol::LeaderSchedule Server::make_schedule() const {
  const Duration interval =
      std::max(min_packet_interval, packet_interval_per_requester * static_cast<int64_t>(requester_count_));
  protocol::LeaderSchedule schedule{.packet_interval_us = static_cast<uint32_t>(interval / 1us)};
  if (!leader_view_) return schedule;
  const Instant now = get_now();
  for (const auto& [leader, cutoff_time] : leader_view_->slots) {
    schedule.slots.push_back({leader, static_cast<uint32_t>(std::clamp<Duration>(cutoff_time - now, 0us, 1h) / 1us)});
  }
  return schedule;
}

void Server::set_leader_view(const LeaderView& view) {
  leader_view_ = view;
  forwarder_.set_view(view, make_schedule());
  forward_orders();
  std::erase_if(schedule_subscribers_, [this](SessionId id) { return sessions_.find(id) == nullptr; });
  if (std::exchange(next_schedule_recipient_, SessionId{0}) == std::nullopt) push_next_schedules();
}

void Server::push_next_schedules() {
  auto id = schedule_subscribers_.lower_bound(*next_schedule_recipient_);
  for (size_t count = 0; count < max_task_recipient_count && id != schedule_subscribers_.end(); ++count, ++id) {
    if (Session* session = sessions_.find(*id)) push_schedule(*session);
  }
  next_schedule_recipient_ = id != schedule_subscribers_.end() ? std::optional(*id) : std::nullopt;
  if (next_schedule_recipient_) schedule(Duration::zero(), &Server::push_next_schedules);
}

void Server::push_schedule(Session& session) {
  send(session, get_now() >= session.rationed_end_time ? make_schedule() : protocol::LeaderSchedule{});
}

void Server::close_direct_path(Session& session, Instant now) {
  const bool was_open = now >= std::exchange(session.rationed_end_time, now + rationed_duration);
  if (was_open && schedule_subscribers_.contains(session.id)) push_schedule(session);
}

Server::Handled Server::handle(Session& session, const protocol::Subscribe& request) {
  sessions_.set_subscribed(session, request.has_updates);
  if (request.has_leader_schedule) {
    schedule_subscribers_.insert(session.id);
    push_schedule(session);
  } else {
    schedule_subscribers_.erase(session.id);
  }
  return {};
}

bool Server::is_promising() const {
  return signer_ && signer_->get_slot().epoch == get_epoch() && has_epoch_key_ && takes_orders();
}

// Any block from the next one to the reserved slot's may carry the order, so its expiry must suit them all.
bool Server::can_promise(const crypto::SignedBundle& bundle) const {
  const protocol::Expiry expiry = protocol::decode_bundle_header(bundle.header).expiry;
  return !expiry_window_.check_expiry(expiry) &&
         expiry.height <= expiry_window_.get_final_height() + 1 + protocol::max_expiry_blocks &&
         replies_.can_execute(signer_->get_slot(), bundle);
}

void Server::promise_orders(promises::RequesterId requester, std::vector<promises::PromisedBundle> orders,
                            Instant now) {
  if (orders.empty()) return;
  for (promises::PromisedBundle& promised : orders) {
    promised.arrival_time = now;
    statistics_.promised_count += promised.plain->get_slot_count();
  }
  auto new_draft = signer_->add_orders(environment_.loop.get_shard_index(), requester, std::move(orders));
  // The task runs once the loop has read every socket that is ready, so one signature covers them all.
  if (new_draft) {
    environment_.loop.post_after(Duration::zero(),
                                 [weak = weak_from_this(), new_draft = std::move(new_draft)]() mutable {
                                   promises::PromiseDraft draft = std::move(*std::exchange(new_draft, nullptr));
                                   if (const auto server = weak.lock()) server->sign_promise(std::move(draft));
                                 });
  }
  if (!std::exchange(is_handover_timer_set_, true)) schedule(handover_interval, &Server::hand_over_promised_orders);
}

// An order that the ingress would refuse by name gets no promise and no reply.
bool Server::promise_admitted_orders(promises::RequesterId requester, const promises::PayerId& payer,
                                     std::vector<promises::PromisedBundle> orders, Instant now) {
  std::erase_if(orders,
                [this](const promises::PromisedBundle& promised) { return !can_promise(promised.plain->bundle); });
  auto end = orders.begin();
  for (; end != orders.end() && !credits_.hold_forwarded_promise(now, payer, end->get_order_count()); ++end)
    end->payer = payer;
  const bool has_credit = end == orders.end();
  orders.erase(end, orders.end());
  promise_orders(requester, std::move(orders), now);
  return has_credit;
}

Server::Handled Server::decline(Session& session, DeclineReason reason) {
  ++statistics_.decline_counts.at(static_cast<size_t>(reason));
  send(session, PromiseDeclined{reason});
  return {};
}

Server::Handled Server::promise_bundles(Session& session, PreparedOrders prepared) {
  const Instant now = get_now();
  if (prepared.failure) return tl::unexpected(*prepared.failure);
  session.work.take(work_quota, now, static_cast<int64_t>(prepared.slot_count));
  if (!is_promising() || prepared.bundles.empty()) return decline(session, DeclineReason::not_leading);
  std::vector<promises::PromisedBundle>& orders = prepared.bundles;
  requesters_.insert(session.id);
  if (session.validator_key) return promise_forwarded_orders(session, std::move(orders), now);
  size_t promised_count = 0;
  bool has_denial = false;
  for (size_t index = 0; index < orders.size(); ++index) {
    const std::optional<BundleSummary>& summary = prepared.summaries[index];
    const crypto::SignedBundle& bundle = orders[index].plain->bundle;
    if (!summary || check_signer(session, summary->account, bundle.signer) || !can_promise(bundle)) continue;
    if (credits_.hold_promise(now, summary->account, summary->kind, orders[index].get_order_count())) {
      has_denial = true;
      continue;
    }
    if (promised_count < index) orders[promised_count] = std::move(orders[index]);
    orders[promised_count++].payer = summary->account;
  }
  orders.erase(orders.begin() + static_cast<ptrdiff_t>(promised_count), orders.end());
  promise_orders(session.id, std::move(orders), now);
  // A decline turns the whole connection away, which one account of a broker must not cause.
  return has_denial && promised_count == 0 ? decline(session, DeclineReason::no_credit) : Handled();
}

bool Server::is_consensus_key(const protocol::PublicKey& key) const {
  return !epoch_proofs_.empty() &&
         std::ranges::count(epoch_proofs_.back().info.validators, key, &protocol::ValidatorInfo::consensus_key) > 0;
}

Server::Handled Server::promise_forwarded_orders(Session& session, std::vector<promises::PromisedBundle> orders,
                                                 Instant now) {
  if (!is_consensus_key(*session.validator_key)) {
    return make_disconnect(DisconnectReason::invalid_login, "the login's consensus key is not in this epoch");
  }
  const promises::PayerId payer = crypto::derive_account_id(*session.validator_key);
  return promise_admitted_orders(session.id, payer, std::move(orders), now)
             ? Handled()
             : decline(session, DeclineReason::no_credit);
}

void Server::sign_promise(promises::PromiseDraft draft) {
  std::vector<promises::PromiseReply> replies;
  environment_.loop.run_unlocked([&] { replies = std::move(draft).sign_promise(chain_id_); });
  for (promises::PromiseReply& reply : replies) {
    if (replies_.is_sendable(reply)) {
      send_promise(std::move(reply));
    } else {
      replies_.add_reply(std::move(reply));
    }
  }
}

void Server::send_due_promises() {
  if (replies_.get_reply_count() == 0) return;
  const size_t max_count = std::max(released_reply_count, replies_.get_reply_count() / release_divisor);
  std::vector<promises::PromiseReply> replies = replies_.take_replies(max_count);
  if (replies.size() == max_count)
    set_timer(promise_deadline_, get_now() + release_interval, &Server::send_due_promises);
  for (promises::PromiseReply& reply : replies) send_promise(std::move(reply));
}

void Server::send_promise(promises::PromiseReply reply) {
  if (reply.requester == own_forwarder_id) {
    forwarder_.on_preconfirmation(leader_view_->own_index, reply.preconfirmation);
  } else {
    send_preconfirmation(reply.requester, std::move(reply.preconfirmation));
  }
}

// A promise of a later slot leaves at once too, because a client takes a late reply for a failure.
void Server::send_preconfirmation(SessionId id, protocol::Preconfirmation preconfirmation) {
  Session* session = sessions_.find(id);
  if (session == nullptr) return;
  if (open_slot_ && !session->validator_key) {
    const promises::Slot slot = promises::get_slot(preconfirmation);
    if (slot > session->announced_open_slot) push_open_slot(*session);
    session->last_promised_slot = std::max(session->last_promised_slot, slot);
    if (slot > session->announced_open_slot) open_slot_subscribers_.insert(id);
  }
  send(*session, std::move(preconfirmation));
}

void Server::set_open_slot(const promises::Slot& slot) {
  open_slot_ = slot;
  forwarder_.set_open_slot(slot);
  batcher_.on_cutoff_announced(get_now());
  seal_batch_when_due();
  const bool is_pushing = !open_slot_recipients_.empty();
  open_slot_recipients_.merge(std::exchange(open_slot_subscribers_, {}));
  if (!is_pushing) push_next_open_slots();
}

void Server::push_next_open_slots() {
  for (size_t count = 0; count < max_task_recipient_count && !open_slot_recipients_.empty(); ++count) {
    Session* session = sessions_.find(open_slot_recipients_.extract(open_slot_recipients_.begin()).value());
    if (session == nullptr) continue;
    push_open_slot(*session);
    if (session->last_promised_slot > open_slot_) open_slot_subscribers_.insert(session->id);
  }
  if (!open_slot_recipients_.empty()) schedule(Duration::zero(), &Server::push_next_open_slots);
}

void Server::push_open_slot(Session& session) {
  if (std::exchange(session.announced_open_slot, open_slot_) != open_slot_)
    send(session, protocol::OpenRound{open_slot_->epoch, open_slot_->round});
}

void Server::hand_over_promised_orders() {
  is_handover_timer_set_ = false;
  if (!signer_) return;
  promises::PromisedOrders promised = signer_->take_orders();
  if (!promised.requests.empty()) environment_.backend.track_promises(std::move(promised));
}

PromiseForwarder::Handlers Server::make_forwarder_handlers() {
  const auto promise_locally = [this](const crypto::PlainBundlePtr& plain) {
    return is_promising() && promise_admitted_orders(own_forwarder_id, {}, {{plain}}, get_now());
  };
  const auto on_preconfirmed = [this](SessionId id, protocol::Preconfirmation preconfirmation, size_t order_count) {
    statistics_.preconfirmed_count += order_count;
    send_preconfirmation(id, std::move(preconfirmation));
  };
  return {promise_locally, on_preconfirmed};
}

void Server::forward_orders() {
  const std::optional<Instant> deadline = forwarder_.send_requests();
  if (deadline) set_timer(forward_deadline_, *deadline, &Server::forward_orders);
}

}  // namespace tuvalo::ingress
