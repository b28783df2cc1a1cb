#include "client/session.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::client {

using protocol::Height;

constexpr Duration login_retry_delay = 250ms;
// An order sealed to the previous epoch's key is sealed again this long after the client saw the new epoch, which
// leaves time for it to execute before that key runs out.
constexpr uint64_t reseal_after_blocks = protocol::previous_key_blocks - 12;
// How often a client that is kept current by updates measures their age.
constexpr Duration age_sample_interval = 1s;

namespace {

bool is_skipped(const Bundle& bundle, size_t order_index, const ActionStream& stream) {
  const Order& order = bundle.orders[order_index];
  return !order.is_resolved && !order.is_named_cancel && stream.is_skipped(bundle.get_sequence(order_index));
}

size_t count_skipped_orders(const Bundle& bundle, const ActionStream& stream) {
  if (!stream.is_skipped(bundle.first_sequence)) return 0;
  size_t count = 0;
  for (size_t index = 0; index < bundle.orders.size(); ++index) count += is_skipped(bundle, index, stream);
  return count;
}

}  // namespace

Result<> Session::on_message(Link& link, protocol::ValidatorMessage& message) {
  request_poll();
  if (connector_.try_restore_primary(link)) {
    // The backoff also prolongs the check for a lag, so a validator must not be able to raise it and keep the client.
    monitor_.decrease_backoff();
    halt_monitor_.on_late_reply(context_.get_now(), std::bind_front(&Context::add_jitter, &context_));
  }
  if (&link == connector_.get_primary()) {
    monitor_.on_frame(context_.get_now());
  } else {
    leader_links_.on_frame();
  }
  const auto read = [&](auto& reply) { return reader_.on_reply(link, reply); };
  return std::visit(Overloaded{[&](protocol::DropReply& reply) { return recovery_.on_drop_reply(link, reply); },
                               [&](protocol::AccountReply& reply) { return read(reply); },
                               [&](protocol::MarketsReply& reply) { return read(reply); },
                               [&](auto& other) -> Result<> {
                                 // The link handles the rest.
                                 if constexpr (requires { this->handle(link, other); }) return handle(link, other);
                                 return {};
                               }},
                    message);
}

Result<> Session::handle(Link& link, const protocol::Status& status) {
  if (status.certificate && is_known_epoch(status.certificate->header.epoch)) {
    TUVALO_TRY(context_.get_verifier().verify_certificate(*status.certificate));
    const Link* primary = connector_.get_primary();
    if (primary != nullptr && primary != &link && link.get_validator() &&
        stall_prober_.on_other_result(*link.get_validator(), status.certificate->header.height,
                                      context_.head.get_height()))
      context_.head.on_lag();
    // Another validator can be ahead of updates that are still on their way from this client's own.
    if (connector_.get_primary() == nullptr || &link == connector_.get_primary()) {
      if (const std::optional<Instant>& request_time = link.get_status_request_time()) {
        context_.head.on_age_sample(status.certificate->header, *request_time - get_age(status));
        sample_clock_offset_ = context_.get_wall_clock_offset();
      }
      advance_head(status.certificate->header, context_.get_now());
    }
    relay_.add_certificate(*status.certificate);
    synchronizer_.add_status(link, status);
    recovery_.on_certified_height(status.certificate->header.height);
  }
  if (!context_.head.has_head()) return make_error("its status holds no result");
  if (connector_.on_status(link)) adopt_primary(link);
  leader_links_.on_status(link, status);
  if (&link != connector_.get_primary()) return {};

  if (const std::optional<Instant>& request_time = link.get_status_request_time())
    min_round_trip_ = std::min<Duration>(min_round_trip_, context_.get_now() - *request_time);
  // A pushed status has no certificate, so its higher height must not make the verified head look stale.
  if (status.height <= context_.head.get_height()) {
    status_time_ = context_.get_now();
    stall_prober_.on_unchanged_status(status_time_);
  }
  context_.head.on_status(status.height, get_age(status), status_time_);
  if (status.height == context_.head.get_height())
    context_.head.classify_status(get_age(status), context_.options.timeouts.stall, status_time_);
  halt_monitor_.on_status(status.is_quorum_lost, context_.head, context_.get_now(),
                          std::bind_front(&Context::add_jitter, &context_));
  is_review_due_ = is_review_due_ || state_ == ClientState::stalled;
  TUVALO_TRY(check_primary_status(status));
  if (std::exchange(is_primary_new_, false)) orders_.resend_old_bundles(!resend_height_);
  TUVALO_TRY(prepare_sealer(link.get_epoch()));
  if (state_ == ClientState::connecting && sealer_) state_ = ClientState::live;
  if (const std::optional<Instant>& request_time = link.get_status_request_time()) release_held_reads(*request_time);
  return {};
}

void Session::advance_head(const protocol::Hashed<protocol::ResultHeader>& header, Instant time) {
  const bool is_first = !context_.head.has_head();
  if (!context_.head.on_result(header, time)) return;
  status_time_ = time;
  // A block that was in flight during a halt would set an estimate that the next pause exceeds.
  if (time >= halt_monitor_.get_end_time()) lag_monitor_.on_result(header.time_ms, time);
  halt_monitor_.on_result(header.height, time, [this](Duration delay) { return context_.add_jitter(delay); });
  stall_prober_.on_progress(time);
  if (is_first) {
    for (Account& account : context_.accounts) {
      if (!account.stream) account.stream.emplace(header.height);
    }
  }
  is_review_due_ = true;
  context_.get_listener().on_result(header);
}

Result<> Session::handle(Link& link, const protocol::LoginReply& reply) {
  const bool is_primary = &link == connector_.get_primary();
  for (const protocol::LoginResult& result : reply.results) {
    const std::optional<AccountIndex> index = context_.find_account_index(result.account);
    if (!index || !link.is_logged_in(*index)) continue;
    if (!result.is_authorized) {
      handle_login_refusal(link, *index, result);
    } else if (is_primary) {
      Account& account = context_.accounts[*index];
      account.is_renewing_login = false;
      account.update_height =
          std::max(account.update_height, std::min(result.update_height_bound, context_.head.get_height()));
      account.stream->set_suspected_gap(result.update_height_bound);
      if (account.stream->has_gap()) recovery_.fill_gap(*index);
      report_login(account, true);
    }
  }
  if (is_primary && link.has_all_logins()) request_heartbeat_check();
  leader_links_.on_login_reply(link, orders_.get_unresolved_count() > 0);
  return {};
}

void Session::handle_login_refusal(Link& link, AccountIndex index, const protocol::LoginResult& result) {
  link.forget_login(index);
  // A validator ends a login unasked, with no height, also when the key's lifetime has only changed.
  const bool is_logout = result.update_height_bound == Height(0);
  if (!is_logout) recovery_.on_login_refused(link, index);
  if (&link != connector_.get_primary()) return;
  Account& account = context_.accounts[index];
  account.heartbeats.on_logout();
  if (is_logout) account.login_primary_count = 0;
  if (is_logout && !std::exchange(account.is_renewing_login, true)) return link.log_in({&index, 1});
  schedule_login_retry(index);
  if (link.is_current(context_.get_known_height())) report_login(account, false);
}

void Session::report_login(Account& account, bool is_authorized) {
  account.login_primary_count = primary_count_;
  if (std::exchange(account.is_authorized, is_authorized) != is_authorized)
    context_.get_listener().on_login(account.id, is_authorized);
}

void Session::schedule_login_retry(AccountIndex account) {
  if (std::ranges::find(login_retries_, account, [](const auto& retry) { return retry.second; }) ==
      login_retries_.end()) {
    login_retries_.emplace_back(context_.get_now() + login_retry_delay, account);
  }
}

Result<> Session::handle(Link& link, protocol::Preconfirmation& message) {
  const protocol::Epoch epoch = message.promise.promise.epoch;
  // Around an epoch change, an honest validator can pass on a promise before that epoch's proof.
  if (!link.get_validator() || !is_known_epoch(epoch)) return {};
  router_.on_promised(*link.get_validator());
  schedule_source_.on_promised();
  extend_coverage(*link.get_validator(), message);
  // A promise of another witness is worthless, because that copy may be invalid.
  const auto find_awaited_bundle = [this](const crypto::OrderFingerprint& promised) {
    Bundle* bundle = orders_.find_bundle(promised.commitment);
    const bool is_awaited = bundle != nullptr && !bundle->is_sequenced && !bundle->is_refused;
    return is_awaited && bundle->witness_digest == promised.witness_digest ? bundle : nullptr;
  };
  if (std::ranges::none_of(message.orders, find_awaited_bundle)) return {};
  const auto first_unanswered = std::ranges::find_if(message.orders, [&](const crypto::OrderFingerprint& promised) {
    const Bundle* bundle = find_awaited_bundle(promised);
    return bundle != nullptr && !bundle->is_preconfirmed;
  });
  if (first_unanswered != message.orders.end() && uses_direct_path()) {
    const Duration latency = context_.get_now() - find_awaited_bundle(*first_unanswered)->send_time;
    router_.add_latency_sample(latency);
    monitor_.add_latency_sample(latency, context_.get_now());
  }
  if (epoch + 1 < context_.get_verifier().get_latest_committee()->get_epoch()) {
    return make_error("a promise names epoch {}, which has ended", epoch);
  }
  const protocol::ValidatorIndex leader = TUVALO_TRY(context_.get_verifier().verify_preconfirmation(message));
  const auto preconfirmed = std::make_shared<const Preconfirmed>(Preconfirmed{leader, std::move(message)});
  bool has_filled_gap = false;
  monitor_.on_preconfirmation(context_.get_now());
  for (const crypto::OrderFingerprint& promised : preconfirmed->message.orders) {
    Bundle* bundle = find_awaited_bundle(promised);
    if (bundle == nullptr) continue;
    if (!std::exchange(bundle->is_preconfirmed, true)) {
      visit_unresolved_orders(*bundle, [&](size_t /*index*/, const OrderRef& order) {
        context_.get_listener().on_preconfirmed(order, preconfirmed);
      });
    }
    has_filled_gap |= cover_bundle(*bundle, preconfirmed->message.promise.promise);
    if (held_promises_.must_hold(bundle->number, *link.get_validator(), *preconfirmed)) {
      held_promises_.add_promise(bundle->number, *link.get_validator(), preconfirmed);
    } else {
      held_promises_.remove_bundle(bundle->number);
      report_sequenced(*bundle, preconfirmed);
    }
  }
  if (has_filled_gap) release_held_promises();
  return {};
}

Result<> Session::handle(Link& link, const protocol::OpenRound& round) {
  if (!link.get_validator()) return {};
  held_promises_.set_open_round(*link.get_validator(), round);
  release_held_promises();
  return {};
}

bool Session::cover_bundle(const Bundle& bundle, const protocol::Promise& promise) {
  return bundle.first_sequence != 0 &&
         context_.accounts[bundle.account].coverage.add_promise(promise, bundle.first_sequence,
                                                                bundle.get_sequence(bundle.orders.size() - 1));
}

// The second leader's promise of a sequenced bundle lets the next bundles be sequenced in its round. A leader can order
// its own block as it likes, so its word needs no signature check.
void Session::extend_coverage(protocol::ValidatorIndex sender, const protocol::Preconfirmation& message) {
  const protocol::Promise& promise = message.promise.promise;
  if (context_.get_verifier().find_committee(promise.epoch)->get_leader(promise.round) != sender) return;
  bool has_filled_gap = false;
  for (const crypto::OrderFingerprint& promised : message.orders) {
    const Bundle* bundle = orders_.find_bundle(promised.commitment);
    if (bundle != nullptr && bundle->is_sequenced && bundle->witness_digest == promised.witness_digest)
      has_filled_gap |= cover_bundle(*bundle, promise);
  }
  if (has_filled_gap) release_held_promises();
}

bool Session::is_gap_free(BundleNumber number, const protocol::Promise& promise) {
  const Bundle& bundle = *orders_.find_bundle(number);
  if (bundle.first_awaited == 0 || std::ranges::all_of(bundle.orders, &Order::is_named_cancel)) return true;
  // The client does not know what became of another stream's actions.
  return bundle.first_sequence != 0 &&
         context_.accounts[bundle.account].coverage.is_gap_free(promise, bundle.first_awaited, bundle.first_sequence);
}

void Session::release_held_promises() {
  for (const auto& [number, promise] : held_promises_.release_promises())
    report_sequenced(*orders_.find_bundle(number), promise);
}

void Session::report_sequenced(Bundle& bundle, const PreconfirmedPtr& promise) {
  bundle.is_sequenced = true;
  visit_unresolved_orders(
      bundle, [&](size_t /*index*/, const OrderRef& order) { context_.get_listener().on_sequenced(order, promise); });
}

Result<> Session::handle(Link& link, const protocol::Refusals& refusals) {
  using protocol::AdmissionRefusal;
  if (&link != connector_.get_primary()) return {};
  const Instant now = context_.get_now();
  for (const protocol::RefusedOrder& refusal : refusals.orders) {
    Bundle* bundle = orders_.find_bundle(refusal.order_id);
    if (bundle == nullptr || bundle->is_preconfirmed || bundle->has_outcome || std::exchange(bundle->is_refused, true))
      continue;
    Account& account = context_.accounts[bundle->account];
    if (refusal.reason == AdmissionRefusal::account_quota) account.load_refusal_time = account.quota_refusal_time = now;
    if (refusal.reason == AdmissionRefusal::overloaded || refusal.reason == AdmissionRefusal::connection_quota)
      account.load_refusal_time = now;
    monitor_.on_refusal(now);
    stall_prober_.on_refusal(now);
    for (size_t index = 0; index < bundle->orders.size() && !bundle->has_several_copies; ++index)
      account.actions.stop_waiting_for(bundle->get_sequence(index));
    visit_unresolved_orders(*bundle, [&](size_t /*index*/, const OrderRef& order) {
      context_.get_listener().on_refused(order, refusal.reason);
    });
  }
  return {};
}

Result<> Session::handle(Link& link, const protocol::ProvenUpdates& updates) {
  const protocol::Hashed<protocol::ResultHeader>& header = updates.certificate.header;
  if (!is_known_epoch(header.epoch)) return {};
  TUVALO_TRY(context_.get_verifier().verify_updates(updates));
  relay_.add_certificate(updates.certificate);
  const uint64_t previous_time_ms = context_.head.get_time_ms();
  advance_head(header, context_.get_now());
  if (&link == connector_.get_primary() && header.height == context_.head.get_height())
    TUVALO_TRY(check_pushed_head(link, previous_time_ms, age_sample_interval));
  for (const protocol::AccountUpdate& update : updates.updates) {
    const std::optional<AccountIndex> account = context_.find_account_index(update.account);
    if (!account) continue;
    if (update.is_registered)
      mark_registered(*account, update.previous_height == Height(0) ? update.height : update.previous_height);
    if (context_.accounts[*account].stream->accept(header, update)) {
      deliver(*account, header, update);
    } else if (!update.is_registered) {
      sequence_executed_orders(update);
      report_outcomes(*account, header, update);
    }
    deliver_kept_updates(*account);
  }
  release_held_promises();
  is_review_due_ = true;
  return {};
}

Result<> Session::handle(Link& link, const protocol::UpdatesReply& reply) {
  const std::optional<AccountIndex> account = context_.find_account_index(reply.account);
  if (!account) return {};
  const UpdateStream& stream = *context_.accounts[*account].stream;
  const Height old_height = stream.get_delivered_height();
  for (const protocol::ProvenUpdates& block : reply.blocks) TUVALO_TRY(handle(link, block));
  recovery_.on_updates_reply(link, *account, reply, stream.get_delivered_height() > old_height);
  refusal_search_.on_updates_reply(link, *account, reply);
  return {};
}

Result<> Session::handle(Link& /*link*/, const protocol::Certificates& reply) {
  if (reply.certificates.size() > protocol::max_message_certificate_count)
    return make_error("it sent {} certificates in one message", reply.certificates.size());
  for (const protocol::ResultCertificate& certificate : reply.certificates) {
    if (!is_known_epoch(certificate.header.epoch)) continue;
    TUVALO_TRY(context_.get_verifier().verify_certificate(certificate));
    relay_.add_certificate(certificate);
  }
  return {};
}

void Session::deliver(AccountIndex account, const protocol::ResultHeader& header,
                      const protocol::AccountUpdate& update) {
  context_.accounts[account].update_height = std::max(context_.accounts[account].update_height, update.height);
  sequence_executed_orders(update);
  context_.get_listener().on_update(header, update);
  report_outcomes(account, header, update);
}

// The bundle's other orders may still wait in the stream, so its promise stays held.
void Session::sequence_executed_orders(const protocol::AccountUpdate& update) {
  if (held_promises_.is_empty()) return;
  for (const protocol::OrderOutcome& outcome : update.outcomes) {
    const auto [bundle, index] = orders_.find_order(outcome.order_id);
    if (bundle == nullptr || bundle->is_sequenced) continue;
    if (const PreconfirmedPtr promise = held_promises_.find_promise(bundle->number))
      context_.get_listener().on_sequenced(make_ref(*bundle, index), promise);
  }
}

void Session::report_outcomes(AccountIndex account, const protocol::ResultHeader& header,
                              const protocol::AccountUpdate& update) {
  for (const protocol::OrderOutcome& outcome : update.outcomes) {
    const auto [bundle, index] = orders_.find_order(outcome.order_id);
    if (bundle == nullptr || bundle->account != account) continue;
    monitor_.on_saved(bundle->is_preconfirmed);
    bundle->has_outcome = true;
    const uint64_t sequence = bundle->get_sequence(index);
    const bool is_named_cancel = bundle->orders[index].is_named_cancel;
    const bool has_advanced = protocol::has_advanced_stream(outcome.refusal);
    Account& owner = context_.accounts[account];
    owner.actions.record_outcome(sequence, !outcome.refusal, has_advanced && !is_named_cancel);
    if (has_advanced) {
      const uint64_t first_awaited = bundle->first_awaited != 0 ? bundle->first_awaited : bundle->first_sequence;
      owner.coverage.add_outcome(first_awaited, sequence, is_named_cancel);
    }
    resolve_order(*bundle, index);
    context_.get_listener().on_saved(make_ref(*bundle, index), {header, update, outcome});
  }
}

void Session::deliver_kept_updates(AccountIndex account) {
  UpdateStream& stream = *context_.accounts[account].stream;
  while (const std::optional<HeaderAndUpdate> next = stream.take_next()) deliver(account, next->header, next->update);
  if (stream.has_gap()) recovery_.fill_gap(account);
}

void Session::resolve_order(Bundle& bundle, size_t order_index) {
  orders_.resolve_order(bundle, order_index);
  if (bundle.unresolved_count == 0 && !bundle.is_sequenced) held_promises_.remove_bundle(bundle.number);
}

void Session::on_drop_decision(AccountIndex account, const DropDecision& decision) {
  UpdateStream& stream = *context_.accounts[account].stream;
  const bool is_unregistered = decision.finding == DropFinding::unregistered;
  if (is_unregistered || decision.finding == DropFinding::complete)
    stream.advance(std::min(decision.height, context_.head.get_height()));
  if (is_unregistered) stream.add_unregistered_height(decision.height);
  if (decision.finding == DropFinding::complete) mark_registered(account, decision.registered_height);
  if (decision.finding == DropFinding::gap) stream.add_proven_gap(decision.height);
  if (decision.finding == DropFinding::not_authorized) unreadable_accounts_[account] = decision.height;
  deliver_kept_updates(account);
  is_review_due_ = true;
}

void Session::on_gap_unavailable(AccountIndex account) {
  Account& state = context_.accounts[account];
  state.stream->skip_gap(context_.head.get_height());
  state.update_height = std::max(state.update_height, state.stream->get_delivered_height());
  context_.get_listener().on_updates_missed(state.id, state.stream->get_delivered_height());
  report_missed_orders(account);
  deliver_kept_updates(account);
  is_review_due_ = true;
  request_poll();
}

// A program that stored a later update's height first, and then restarted, would have these orders taken for dropped.
void Session::report_missed_orders(AccountIndex account) {
  const UpdateStream& stream = *context_.accounts[account].stream;
  const std::set<protocol::OrderId> kept_ids = stream.list_kept_order_ids();
  for (BundleNumber number = orders_.get_begin(), end = orders_.get_end(); number < end; ++number) {
    Bundle* bundle = orders_.find_bundle(number);
    if (bundle == nullptr || bundle->account != account || !bundle->has_left ||
        bundle->expiry_height > context_.head.get_height() || !stream.may_have_missed(bundle->expiry_height))
      continue;
    visit_unresolved_orders(*bundle, [&](size_t index, const OrderRef& order) {
      if (kept_ids.contains(order.id)) return;
      resolve_order(*bundle, index);
      context_.get_listener().on_unknown(order, UnknownCause::history_unavailable);
    });
  }
}

// Ends the orders whose fate is proven, asks for proof of other expired ones, and renews envelopes whose key runs out.
void Session::review_orders() {
  if (!context_.head.has_head()) return;
  const Height height = context_.head.get_height();
  const bool is_old_key_ending = sealer_ && height >= sealer_start_height_ + reseal_after_blocks;
  const std::map<AccountIndex, Height> unreadable_accounts = std::exchange(unreadable_accounts_, {});
  const auto drop_unless_refused = [this, searched_keys = refusal_search_.take_finished_keys()](Bundle& bundle,
                                                                                                bool is_skipped_only) {
    const RefusalSearch::Key key{bundle.account, bundle.expiry_height};
    const bool may_be_refused = bundle.has_left && context_.accounts[bundle.account].stream->may_lack_refusal(
                                                       bundle.first_send_height, bundle.expiry_height);
    if (may_be_refused && !searched_keys.contains(key)) return refusal_search_.start_search(key);
    drop_orders(bundle, is_skipped_only);
  };
  std::optional<BundleNumber> first_to_reseal;
  for (BundleNumber number = orders_.get_begin(), end = orders_.get_end(); number < end; ++number) {
    Bundle* bundle = orders_.find_bundle(number);
    if (bundle == nullptr) continue;
    if (context_.has_unsupported_epoch) {
      report_unknown(*bundle, UnknownCause::unsupported_protocol_version);
      continue;
    }
    const Account& account = context_.accounts[bundle->account];
    const UpdateStream& stream = *account.stream;
    const size_t skipped_count = count_skipped_orders(*bundle, account.actions);
    if (skipped_count > 0 && !stream.may_have_missed(bundle->expiry_height)) {
      const bool is_wholly_skipped = skipped_count == bundle->unresolved_count;
      drop_unless_refused(*bundle, true);
      if (is_wholly_skipped) continue;
    }
    if (bundle->expiry_height > height) {
      const bool is_key_ending = is_old_key_ending && bundle->key_epoch.value < sealer_->get_key_epoch();
      if (is_key_ending && bundle->is_sent && bundle->is_sendable(height) && !first_to_reseal) first_to_reseal = number;
      continue;
    }
    const auto unreadable = unreadable_accounts.find(bundle->account);
    if (!bundle->has_left || bundle->expiry_height <= stream.get_delivered_height()) {
      if (bundle->has_left && stream.may_have_missed(bundle->expiry_height)) {
        report_unknown(*bundle, UnknownCause::history_unavailable);
      } else {
        drop_unless_refused(*bundle, false);
      }
    } else if (unreadable != unreadable_accounts.end() && bundle->expiry_height <= unreadable->second) {
      report_unknown(*bundle, UnknownCause::not_authorized);
    } else if ((!stream.has_proven_gap() || account.is_authorized == false) && needs_drop_statements(account)) {
      recovery_.prove_drops(bundle->account);
    }
  }
  if (first_to_reseal) orders_.rewind(*first_to_reseal);
  if (resend_height_ && height >= *resend_height_) {
    resend_height_.reset();
    orders_.resend_old_bundles(true);
  }
  orders_.release_held_bundles(height);
}

void Session::drop_orders(Bundle& bundle, bool is_skipped_only) {
  ActionStream& stream = context_.accounts[bundle.account].actions;
  visit_unresolved_orders(bundle, [&](size_t index, const OrderRef& order) {
    if (is_skipped_only && !is_skipped(bundle, index, stream)) return;
    if (bundle.has_left && !bundle.is_refused) monitor_.on_drop(bundle.send_time, context_.get_now());
    stream.stop_waiting_for(bundle.get_sequence(index));
    resolve_order(bundle, index);
    context_.get_listener().on_dropped(order);
  });
}

void Session::report_unknown(Bundle& bundle, UnknownCause cause) {
  visit_unresolved_orders(bundle, [&](size_t index, const OrderRef& order) {
    resolve_order(bundle, index);
    context_.get_listener().on_unknown(order, cause);
  });
}

}  // namespace tuvalo::client
