#include "client/session.hpp"

namespace tuvalo::client {
namespace {

using protocol::PromiseRouter;

constexpr size_t max_queued_bytes = 4 << 20;
constexpr Duration full_queue_retry_delay = 1ms;
// A leader with more unread bytes than this is passed over.
constexpr size_t max_leader_queued_bytes = 1 << 20;
// A direct client goes through its validator for this long when a leader has no credit for it, or when no leader has
// answered an order within `direct_timeout`.
constexpr Duration light_duration = 500ms;
constexpr Duration direct_timeout = 100ms;

void send_promise_request(Link& link, OrderPacket& packet) {
  if (!packet.bundles.empty()) {
    // The encoding of a PromiseRequest, without a copy of each bundle.
    const auto message_index = static_cast<uint8_t>(protocol::TraderMessage(protocol::PromiseRequest{}).index());
    packet.request_frame = std::make_shared<const Bytes>(encode(message_index, std::exchange(packet.bundles, {})));
  }
  if (!packet.request_frame) return;
  link.log_in(packet.accounts);
  link.send_frame(packet.request_frame);
}

}  // namespace

Result<> Session::prepare_sealer(protocol::Epoch epoch) {
  if (sealer_ && sealer_->get_key_epoch() == epoch.value) return {};
  const ChainVerifier& verifier = context_.get_verifier();
  const std::optional<crypto::EpochPublicKeys> keys = verifier.find_committee(epoch)->get_info().keys;
  if (!keys) return {};
  // A faulty validator must not make the client encrypt to a key that former validators hold.
  if (epoch + 1 < verifier.get_latest_committee()->get_epoch()) return make_error("it is still in epoch {}", epoch);
  sealer_ = TUVALO_TRY(
      crypto::EnvelopeSealer::create(verifier.get_chain_id(), epoch.value, *keys, context_.environment.random));
  if (!prover_) prover_.emplace(verifier.get_genesis()->proof_iteration_count);
  sealer_start_height_ = context_.head.get_height();
  return {};
}

bool Session::uses_direct_path() const {
  return leader_links_.is_usable() && context_.get_now() >= light_end_time_ && router_.has_reachable_leaders();
}

Link* Session::find_leader_link(protocol::ValidatorIndex validator) const {
  // Only TLS protects a request, so it must not reach a validator that has left.
  if (context_.get_verifier().get_latest_committee()->find_validator(validator) == nullptr) return nullptr;
  Link* link = connector_.get_primary();
  if (link == nullptr || link->get_validator() != validator) link = leader_links_.find_link(validator);
  return link != nullptr && link->get_queued_bytes() <= max_leader_queued_bytes ? link : nullptr;
}

Result<> Session::handle(Link& link, const protocol::LeaderSchedule& schedule) {
  const bool is_primary = &link == connector_.get_primary();
  if (link.get_validator() &&
      schedule_source_.accept_schedule(is_primary ? std::nullopt : link.get_validator(), schedule.slots.empty()))
    router_.set_schedule(context_.get_now(), schedule);
  return {};
}

Result<> Session::handle(Link& link, const protocol::PromiseDeclined& declined) {
  const Instant now = context_.get_now();
  if (link.get_validator()) router_.on_declined(now, *link.get_validator());
  if (declined.reason == protocol::DeclineReason::not_leading && link.get_validator() &&
      &link == leader_links_.find_link(*link.get_validator()))
    schedule_source_.on_not_leading(*link.get_validator());
  // One faulty leader must not be able to turn the direct path off.
  if (declined.reason == protocol::DeclineReason::no_credit) {
    const auto [leader, time] = std::exchange(last_credit_decline_, {link.get_validator(), now});
    if (leader && leader != link.get_validator() && now - time < direct_timeout) light_end_time_ = now + light_duration;
  }
  return {};
}

// Between connections a direct client still asks the leaders, which carry its orders.
void Session::send_orders() {
  Link* primary = connector_.get_primary();
  if (!sealer_ || (primary != nullptr && sealer_->get_key_epoch() != primary->get_epoch().value)) return;
  const Instant now = context_.get_now();
  const bool is_direct = uses_direct_path();
  const uint64_t first_new_number = orders_.get_send_end();
  OrderPacket packet;
  std::vector<crypto::Envelope> envelopes;
  size_t order_count = 0;
  const Bundle* next = orders_.find_next_to_send(context_.head.get_height());
  if ((primary != nullptr || is_direct) && next != nullptr) {
    if (primary != nullptr && primary->get_queued_bytes() > max_queued_bytes) {
      set_timer(now + full_queue_retry_delay);
    } else if (is_direct && now < router_.get_next_packet_time() && (next->has_left || next->number >= due_end_) &&
               orders_.get_unsent_count() < full_packet_order_count) {
      set_timer(router_.get_next_packet_time());
    } else {
      order_count = seal_new_bundles(packet, envelopes);
    }
  }
  if (is_direct) request_promises(packet, first_new_number);
  router_.skip_orders(orders_.get_send_end());
  if (envelopes.empty()) return;
  leader_links_.on_orders_sent(order_count);
  if (primary == nullptr) return;
  primary->log_in(packet.accounts);
  primary->send(protocol::Submit{std::move(envelopes), !is_direct});
}

size_t Session::seal_new_bundles(OrderPacket& packet, std::vector<crypto::Envelope>& envelopes) {
  const protocol::Height height = context_.head.get_height();
  const Instant now = context_.get_now();
  const bool is_direct = uses_direct_path();
  size_t slot_count = 0;
  while (Bundle* bundle = orders_.find_next_to_send(height)) {
    crypto::ProvenBundle& proven = *bundle->contents;
    if (slot_count + proven.get_slot_count() > protocol::max_message_slot_count) {
      request_poll();
      break;
    }
    slot_count += proven.get_slot_count();
    if (proven.proofs.empty()) {
      proven = crypto::prove_bundle(context_.get_verifier().get_chain_id(), *prover_, std::move(proven.bundle));
      bundle->witness_digest =
          crypto::compute_witness_digest(bundle->orders.front().id, proven.bundle.signature, proven.proofs);
    }
    envelopes.push_back(sealer_->seal(proven));
    if (!bundle->is_preconfirmed) packet.bundles.push_back(bundle->contents);
    if (packet.accounts.empty() || packet.accounts.back() != bundle->account)
      packet.accounts.push_back(bundle->account);
    const bool has_left = bundle->has_left;
    bundle->has_several_copies = has_left || is_direct;
    orders_.mark_sent(protocol::Epoch(sealer_->get_key_epoch()), now);
    if (has_left) continue;
    bundle->first_send_height = height;
    SignedAction action{{bundle->contents, &proven.bundle}};
    visit_unresolved_orders(*bundle, [&](size_t index, const OrderRef& order) {
      action.index = static_cast<uint8_t>(index);
      context_.get_listener().on_signed(order, action);
    });
  }
  return slot_count;
}

void Session::request_promises(OrderPacket& new_orders, uint64_t first_new_number) {
  const Instant now = context_.get_now();
  const auto oldest = orders_.find_oldest_unanswered(context_.head.get_height());
  for (const PromiseRouter::Request& request : router_.plan_requests(now, orders_.get_send_end(), oldest)) {
    Link* link = find_leader_link(request.leader);
    if (link == nullptr) {
      router_.on_declined(now, request.leader);
    } else if (request.begin >= first_new_number) {
      send_promise_request(*link, new_orders);
    } else {
      repeat_request(*link, request);
    }
  }
  if (!oldest) return;
  set_timer(router_.get_retry_time(now, *oldest));
  const Link* primary = connector_.get_primary();
  // A wait on the light path, or while the primary was silent too, shows no fault of the direct path.
  const Instant start_time = std::max({oldest->send_time, light_end_time_, monitor_.get_shared_silence_time()});
  if (primary != nullptr && monitor_.get_frame_time() - start_time >
                                direct_timeout + 2 * primary->get_round_trip() + monitor_.get_queue_allowance()) {
    light_end_time_ = now + light_duration;
    schedule_source_.reset_to_primary();
  }
}

void Session::repeat_request(Link& link, const PromiseRouter::Request& request) {
  OrderPacket packet;
  size_t slot_count = 0;
  for (uint64_t number = request.begin; number < request.end; ++number) {
    Bundle* bundle = orders_.find_unanswered(number, context_.head.get_height());
    if (bundle == nullptr) continue;
    slot_count += bundle->contents->get_slot_count();
    // A longer backlog is a queue, which more copies would only lengthen. So one message is in flight at a time.
    if (slot_count > protocol::max_message_slot_count) {
      router_.on_truncated(request, number);
      break;
    }
    bundle->has_several_copies = true;
    packet.bundles.push_back(bundle->contents);
    packet.accounts.push_back(bundle->account);
  }
  send_promise_request(link, packet);
}

void Session::send_remaining_logins(Link& link) {
  std::vector<AccountIndex> accounts;
  for (; !login_retries_.empty() && login_retries_.front().first <= context_.get_now(); login_retries_.pop_front()) {
    accounts.push_back(login_retries_.front().second);
  }
  if (!accounts.empty()) link.log_in(accounts);
  link.log_in_next_accounts(orders_.get_unresolved_count() > 0);
}

}  // namespace tuvalo::client
