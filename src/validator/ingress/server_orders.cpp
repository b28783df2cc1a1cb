#include "ingress/server.hpp"
#include "protocol/limits.hpp"

namespace tuvalo::ingress {
namespace {

using protocol::AdmissionRefusal;

// An order needs a few blocks to execute, so the previous key is refused this long before it stops working.
constexpr uint64_t previous_key_margin_blocks = 4;

// Encodes ValidatorMessage(ProvenUpdates) without copying the updates. `indexes` are into updates.get_updates().
void encode_proven_updates(Bytes& frame, const protocol::ResultCertificate& certificate,
                           const execution::AccountUpdates& updates, std::vector<uint32_t>& indexes) {
  static const auto message_index = static_cast<uint8_t>(protocol::ValidatorMessage(protocol::ProvenUpdates{}).index());
  const auto get_leaf_index = [&](uint32_t index) { return updates.get_leaf_index(index); };
  std::ranges::sort(indexes, {}, get_leaf_index);
  std::vector<uint32_t> leaf_indexes(indexes.size());
  std::ranges::transform(indexes, leaf_indexes.begin(), get_leaf_index);

  Encoder encoder(frame);
  encoder.write(message_index, certificate, leaf_indexes, static_cast<uint32_t>(indexes.size()));
  for (const uint32_t index : indexes) encoder.write_bytes(updates.get_encoding(index));
  encoder.write(updates.get_tree().get_multi_proof(leaf_indexes));
}

}  // namespace

EnvelopeOpeners& Server::update_shard_openers() {
  const size_t shard_index = environment_.loop.get_shard_index();
  if (shard_index >= shard_openers_.size()) shard_openers_.resize(shard_index + 1);
  EnvelopeOpeners& openers = shard_openers_[shard_index];
  const bool is_previous_key_usable =
      get_epoch() > protocol::Epoch() &&
      get_height() + previous_key_margin_blocks < epoch_start_height_ + protocol::previous_key_blocks;
  const protocol::Epoch first_epoch = is_previous_key_usable ? get_epoch() - 1 : get_epoch();
  openers.erase(openers.begin(), openers.lower_bound(first_epoch));
  for (const protocol::Epoch epoch : {first_epoch, get_epoch()}) {
    if (openers.contains(epoch)) continue;
    if (const execution::EpochKeyPtr key = keys_.find_key(epoch)) openers.emplace(epoch, key->create_opener());
  }
  return openers;
}

Server::Handled Server::admit_bundles(Session& session, const PreparedOrders& prepared, bool needs_promises) {
  const Instant now = get_now();
  session.work.take(work_quota, now,
                    static_cast<int64_t>(prepared.slot_count + key_exchange_work * prepared.key_exchange_count));
  protocol::Refusals refusals;
  for (size_t index = 0; index < prepared.bundles.size(); ++index) {
    const crypto::PlainBundlePtr& plain = prepared.bundles[index].plain;
    if (const auto refusal = admit(session, plain, prepared.summaries[index], needs_promises, now)) {
      statistics_.refusal_counts.at(static_cast<size_t>(*refusal)) += plain->get_slot_count();
      refusals.orders.push_back({plain->fingerprint.commitment, *refusal});
    }
  }
  if (!refusals.orders.empty()) send(session, std::move(refusals));
  forward_orders();
  seal_batch_when_due();
  return prepared.failure ? tl::unexpected(*prepared.failure) : Handled();
}

std::optional<AdmissionRefusal> Server::check_signer(const Session& session, const protocol::AccountId& account,
                                                     const protocol::PublicKey& signer) {
  const auto login = session.logins.find(account);
  if (login == session.logins.end() || login->second.key != signer) return AdmissionRefusal::not_logged_in;
  if (login->second.role == protocol::KeyRole::read_only) return AdmissionRefusal::read_only_key;
  return std::nullopt;
}

std::optional<AdmissionRefusal> Server::admit(Session& session, const crypto::PlainBundlePtr& plain,
                                              const std::optional<BundleSummary>& summary, bool needs_promise,
                                              Instant now) {
  if (!takes_orders()) return AdmissionRefusal::stalled;
  if (!summary) return AdmissionRefusal::malformed_action;
  if (const auto refusal = check_signer(session, summary->account, plain->bundle.signer)) return refusal;
  update_owner(session, summary->account);
  if (const auto refusal = expiry_window_.check_expiry(summary->expiry)) return refusal;
  const size_t order_count = plain->get_slot_count();
  const std::optional<flow::Denial> denial =
      credits_.admit_action(now, summary->account, summary->kind, static_cast<int64_t>(order_count));
  if (denial == flow::Denial::quota) return AdmissionRefusal::account_quota;
  const bool is_rationed = denial || credits_.is_rationed(now, summary->account);
  if (is_rationed) close_direct_path(session, now);
  if (denial) return expiry_window_.is_stalled ? AdmissionRefusal::stalled : AdmissionRefusal::overloaded;

  statistics_.admitted_count += order_count;
  batcher_.add(plain, session.id);
  // A promise request is one more copy of the bundle, which would take an eighth of a full link.
  const bool may_forward = !is_rationed || credits_.get_grant().bottleneck != flow::Stage::network;
  if (may_forward &&
      (needs_promise || now < session.rationed_end_time || !credits_.is_within_quota(now, summary->account)))
    forwarder_.add_bundle(plain, session.id, batcher_.get_open_token());
  if (batcher_.is_full()) seal_batch();
  return std::nullopt;
}

void Server::seal_batch() {
  OutgoingBatch batch = batcher_.seal(get_now(), *batch_key_);
  const protocol::BodyDigest digest = batch.body.compute_digest();
  ++statistics_.batch_count;
  environment_.backend.submit_batch(batch.token, std::move(batch.body), digest);
}

void Server::seal_batch_when_due() {
  const std::optional<Instant> deadline = batcher_.get_deadline();
  if (!deadline) return;
  const Instant now = get_now();
  if (*deadline <= now) return seal_batch();
  set_timer(batch_deadline_, *deadline, &Server::seal_batch_when_due);
}

void Server::set_cutoff_time(Instant time) {
  batcher_.set_cutoff_time(time);
  seal_batch_when_due();
}

void Server::on_verdict(BatchToken token, const protocol::Verdict& verdict) {
  SealedBatch* batch = batcher_.find(token);
  if (batch == nullptr) return;
  batch->has_verdict = true;
  for (const uint16_t index : verdict.invalid_indexes) {
    const SealedBatch::Bundle* bundle = batch->find_bundle(index);
    if (Session* session = bundle != nullptr ? sessions_.find(bundle->session) : nullptr)
      disconnect(*session, {DisconnectReason::invalid_proof_or_signature, "order " + to_hex(bundle->id)});
  }
  batcher_.erase_finished();
}

void Server::on_finalized(BatchToken token) {
  forwarder_.forget_orders(token);
  if (SealedBatch* batch = batcher_.find(token)) batch->is_final = true;
  batcher_.erase_finished();
}

void Server::on_abandoned(BatchToken token) {
  forwarder_.forget_orders(token);
  const SealedBatch* batch = batcher_.find(token);
  if (batch == nullptr) return;
  for (const SessionId id : batch->list_sessions()) {
    if (Session* session = sessions_.find(id)) {
      disconnect(*session, {DisconnectReason::batch_abandoned, "send the unresolved orders again"});
    }
  }
  batcher_.erase(token);
}

void Server::on_result(const execution::BlockResultPtr& result, const execution::StateProofsPtr& state_proofs,
                       const protocol::SignatureSet& signatures) {
  const protocol::Height height = result->header.height;
  if (height <= get_height()) return;
  if (height != get_height() + 1) disconnect_all(fmt::format("the validator skipped to height {}", height));
  for (const SessionId id : recipients_) {
    if (Session* session = sessions_.find(id)) push_updates(*session);
  }
  if (certificate_) earlier_certificates_.push_back(std::move(*certificate_));
  if (earlier_certificates_.size() == protocol::max_message_certificate_count) earlier_certificates_.pop_front();
  certificate_ = {result->header, signatures};
  recent_proofs_.add_block({*certificate_, state_proofs});
  if (const ProvenBlock* block = recent_proofs_.find_last_block()) track_markets(*block);
  expiry_window_.last_result = {height, result->header.time_ms};
  revocations_.add_block(height, result->revoked_keys);
  end_invalid_logins(result->revoked_keys);
  queue_updates(result);
}

void Server::queue_updates(const execution::BlockResultPtr& result) {
  if (sessions_.get_login_count() == 0) return;
  const bool is_task_posted = pushed_result_ != nullptr;
  pushed_result_ = result;
  recipients_.clear();
  const auto& updates = result->updates.get_updates();
  for (uint32_t index = 0; index < updates.size(); ++index)
    queue_push(updates[index].account, index, &Session::update_indexes);
  if (const ProvenBlock* block = recent_proofs_.find_last_block()) {
    const std::vector<execution::HeartbeatEntry>& entries = block->proofs->get_entries();
    for (uint32_t index = 0; index < entries.size(); ++index) {
      if (entries[index].is_scheduled) queue_push(entries[index].heartbeat.account, index, &Session::heartbeat_indexes);
    }
  }
  if (!is_task_posted) push_next_updates();
}

void Server::queue_push(const protocol::AccountId& account, uint32_t index, std::vector<uint32_t> Session::* indexes) {
  const AccountEntry* entry = sessions_.find_subscribed_account(account);
  if (entry == nullptr) return;
  for (Session* session : entry->sessions) {
    if (!session->is_subscribed) continue;
    if (!session->has_queued_push()) recipients_.push_back(session->id);
    (session->*indexes).push_back(index);
  }
}

void Server::push_next_updates() {
  for (size_t count = 0; count < max_task_recipient_count && !recipients_.empty(); ++count, recipients_.pop_front()) {
    if (Session* session = sessions_.find(recipients_.front())) push_updates(*session);
  }
  if (!recipients_.empty()) return schedule(Duration::zero(), &Server::push_next_updates);
  pushed_result_.reset();
}

// Every other message to the session calls this first, so none overtakes the pushes of a block that it follows.
void Server::push_updates(Session& session) {
  if (!session.has_queued_push()) return;
  announce_epoch(session);
  if (!session.update_indexes.empty()) {
    frame_.clear();
    encode_proven_updates(frame_, *certificate_, pushed_result_->updates, session.update_indexes);
    session.update_indexes.clear();
    session.connection->send(frame_);
  }
  if (!session.heartbeat_indexes.empty()) {
    frame_.clear();
    Encoder(frame_).write(protocol::ValidatorMessage(
        recent_proofs_.find_last_block()->prove_heartbeats(std::exchange(session.heartbeat_indexes, {}))));
    session.connection->send(frame_);
  }
  // A client dates a pushed result by its arrival, unless a status follows.
  if (status_.state == protocol::ChainState::stalled && status_.finalized_height == get_height())
    session.connection->send(encode(protocol::ValidatorMessage(make_status())));
}

}  // namespace tuvalo::ingress
