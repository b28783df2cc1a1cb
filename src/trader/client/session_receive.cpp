#include "client/session.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::client {

using protocol::Height;

constexpr Duration login_retry_delay = 250ms;
// An order sealed to the previous epoch's key is sealed again this long after the client saw the new epoch, which
// leaves time for it to execute before that key runs out.
constexpr uint64_t reseal_after_blocks = protocol::previous_key_blocks - 12;
// How often a client that is kept current by updates measures their age. With shared activity, probes are scarce.
constexpr Duration age_sample_interval = 1s;
constexpr Duration shared_age_sample_interval = 15s;

Result<> Session::on_message(Link& link, protocol::ValidatorMessage& message) {
  request_poll();
  if (&link == connector_.get_primary()) {
    const Instant now = context_.get_now();
    monitor_.on_frame(now);
    if (primary_activity_ != nullptr) primary_activity_->record_frame(now);
  } else {
    leader_links_.on_frame();
  }
  const auto read = [&](auto& reply) -> Result<> {
    reader_.on_reply(link, reply);
    return {};
  };
  return std::visit(Overloaded{[&](protocol::DropReply& reply) { return recovery_.on_drop_reply(link, reply); },
                               [&](protocol::AccountReply& reply) { return read(reply); },
                               [&](protocol::MarketsReply& reply) { return read(reply); },
                               [&](protocol::DigestReply& reply) { return read(reply); },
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
  if (status.height <= context_.head.get_height()) status_time_ = context_.get_now();
  context_.head.on_status(status.height, get_age(status), status_time_);
  if (status.height == context_.head.get_height())
    context_.head.classify_status(get_age(status), context_.options.timeouts.stall, status_time_);
  if (status.certificate && is_known_epoch(status.certificate->header.epoch))
    share_head(link, status.certificate->header);
  if (std::exchange(is_primary_new_, false)) orders_.resend_old_orders(!resend_height_);
  TUVALO_TRY(prepare_sealer(link.get_epoch()));
  if (state_ == ClientState::connecting && sealer_) state_ = ClientState::live;
  return {};
}

void Session::advance_head(const protocol::Hashed<protocol::ResultHeader>& header, Instant time) {
  const bool is_first = !context_.head.has_head();
  if (!context_.head.on_result(header, time)) return;
  status_time_ = time;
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
  // A promise of another witness is worthless, because that copy may be invalid.
  const auto find_awaited_order = [this](const crypto::OrderFingerprint& promised) {
    Order* order = orders_.find(promised.commitment);
    const bool is_awaited = order != nullptr && !order->is_sequenced && !order->is_refused;
    return is_awaited && order->witness_digest == promised.witness_digest ? order : nullptr;
  };
  if (std::ranges::none_of(message.orders, find_awaited_order)) return {};
  const auto first_unanswered = std::ranges::find_if(message.orders, [&](const crypto::OrderFingerprint& promised) {
    const Order* order = find_awaited_order(promised);
    return order != nullptr && !order->is_preconfirmed;
  });
  if (first_unanswered != message.orders.end() && uses_direct_path()) {
    const Duration latency = context_.get_now() - find_awaited_order(*first_unanswered)->send_time;
    router_.add_latency_sample(latency);
    monitor_.add_latency_sample(latency, context_.get_now());
  }
  if (epoch + 1 < context_.get_verifier().get_latest_committee()->get_epoch()) {
    return make_error("a promise names epoch {}, which has ended", epoch);
  }
  const protocol::ValidatorIndex leader = TUVALO_TRY(context_.get_verifier().verify_preconfirmation(message));
  const auto preconfirmed = std::make_shared<const Preconfirmed>(Preconfirmed{leader, std::move(message)});
  const bool must_hold = held_promises_.must_hold(*link.get_validator(), *preconfirmed);
  for (const crypto::OrderFingerprint& promised : preconfirmed->message.orders) {
    Order* order = find_awaited_order(promised);
    if (order == nullptr) continue;
    monitor_.on_preconfirmation(context_.get_now());
    const bool has_held_promise = std::exchange(order->is_preconfirmed, true);
    const OrderNumber number = orders_.get_number(*order);
    if (!has_held_promise) context_.get_listener().on_preconfirmed(make_ref(*order), preconfirmed);
    if (must_hold) {
      held_promises_.add_promise(number, *link.get_validator(), preconfirmed);
      continue;
    }
    if (has_held_promise) held_promises_.take_promise(number);
    report_sequenced(*orders_.find(number), preconfirmed);
  }
  return {};
}

Result<> Session::handle(Link& link, const protocol::OpenRound& round) {
  if (!link.get_validator()) return {};
  for (const auto& [number, promise] : held_promises_.release_promises(*link.get_validator(), round))
    report_sequenced(*orders_.find(number), promise);
  return {};
}

void Session::report_sequenced(Order& order, const PreconfirmedPtr& promise) {
  order.is_sequenced = true;
  context_.get_listener().on_sequenced(make_ref(order), promise);
}

Result<> Session::handle(Link& link, const protocol::Refusals& refusals) {
  if (&link != connector_.get_primary()) return {};
  for (const auto& [id, reason] : refusals.orders) {
    Order* order = orders_.find(id);
    if (order == nullptr || order->is_preconfirmed || std::exchange(order->is_refused, true)) continue;
    if (!order->has_several_copies) context_.accounts[order->account].actions.stop_waiting_for(order->sequence);
    monitor_.on_refusal(context_.get_now());
    context_.get_listener().on_refused(make_ref(*order), reason);
  }
  return {};
}

Result<> Session::handle(Link& link, const protocol::ProvenUpdates& updates) {
  const protocol::Hashed<protocol::ResultHeader>& header = updates.certificate.header;
  if (!is_known_epoch(header.epoch)) return {};
  TUVALO_TRY(context_.get_verifier().verify_updates(updates));
  relay_.add_certificate(updates.certificate);
  advance_head(header, context_.get_now());
  if (&link == connector_.get_primary()) {
    share_head(link, header);
    const Duration interval = primary_activity_ != nullptr ? shared_age_sample_interval : age_sample_interval;
    if (context_.head.get_extrapolation() >= interval) link.request_certified_status();
  }
  for (const protocol::AccountUpdate& update : updates.updates) {
    const std::optional<AccountIndex> account = context_.find_account_index(update.account);
    if (!account) continue;
    if (context_.accounts[*account].stream->accept(header, update)) {
      deliver(*account, header, update);
    } else if (!update.is_registered) {
      sequence_executed_orders(update);
      report_outcomes(*account, header, update);
    }
    deliver_kept_updates(*account);
  }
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

void Session::sequence_executed_orders(const protocol::AccountUpdate& update) {
  for (const protocol::OrderOutcome& outcome : update.outcomes) {
    Order* order = held_promises_.is_empty() ? nullptr : orders_.find(outcome.order_id);
    if (order == nullptr) continue;
    if (const auto promise = held_promises_.take_promise(orders_.get_number(*order))) report_sequenced(*order, promise);
  }
}

void Session::report_outcomes(AccountIndex account, const protocol::ResultHeader& header,
                              const protocol::AccountUpdate& update) {
  Listener& listener = context_.get_listener();
  for (const protocol::OrderOutcome& outcome : update.outcomes) {
    Order* order = orders_.find(outcome.order_id);
    if (order == nullptr || order->account != account) continue;
    monitor_.on_saved();
    context_.accounts[account].actions.record_outcome(
        order->sequence, !outcome.refusal, !order->is_named_cancel && protocol::has_advanced_stream(outcome.refusal));
    listener.on_saved(resolve(*order), {header, update, outcome});
  }
}

void Session::deliver_kept_updates(AccountIndex account) {
  UpdateStream& stream = *context_.accounts[account].stream;
  while (const std::optional<HeaderAndUpdate> next = stream.take_next()) deliver(account, next->header, next->update);
  if (stream.has_gap()) recovery_.fill_gap(account);
}

OrderRef Session::resolve(Order& order) {
  const OrderRef reference = make_ref(order);
  if (order.is_preconfirmed && !order.is_sequenced) held_promises_.take_promise(orders_.get_number(order));
  orders_.resolve(order);
  return reference;
}

void Session::on_drop_decision(AccountIndex account, const DropDecision& decision) {
  UpdateStream& stream = *context_.accounts[account].stream;
  if (decision.finding == DropFinding::complete) stream.advance(std::min(decision.height, context_.head.get_height()));
  if (decision.may_be_unregistered) stream.add_unregistered_height(decision.height);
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
  deliver_kept_updates(account);
  is_review_due_ = true;
  request_poll();
}

// Ends the orders whose fate is proven, asks for proof of other expired ones, and renews envelopes whose key runs out.
void Session::review_orders() {
  if (!context_.head.has_head()) return;
  const Height height = context_.head.get_height();
  const bool is_old_key_ending = sealer_ && height >= sealer_start_height_ + reseal_after_blocks;
  const std::map<AccountIndex, Height> unreadable_accounts = std::exchange(unreadable_accounts_, {});
  Listener& listener = context_.get_listener();
  const auto drop_unless_refused = [this, searched_keys = refusal_search_.take_finished_keys()](Order& order) {
    const RefusalSearch::Key key{order.account, order.expiry_height};
    const bool may_be_refused = order.has_left && context_.accounts[order.account].stream->may_lack_refusal(
                                                      order.first_send_height, order.expiry_height);
    if (may_be_refused && !searched_keys.contains(key)) return refusal_search_.start_search(key);
    drop_order(order);
  };
  std::optional<OrderNumber> first_to_reseal;
  for (OrderNumber number = orders_.get_begin(), end = orders_.get_end(); number < end; ++number) {
    Order* order = orders_.find(number);
    if (order == nullptr) continue;
    if (context_.has_unsupported_epoch) {
      listener.on_unknown(resolve(*order), UnknownCause::unsupported_protocol_version);
      continue;
    }
    const Account& account = context_.accounts[order->account];
    const UpdateStream& stream = *account.stream;
    if (account.actions.is_skipped(order->sequence) && !order->is_named_cancel &&
        !stream.may_have_missed(order->expiry_height)) {
      drop_unless_refused(*order);
      continue;
    }
    if (order->expiry_height > height) {
      const bool is_key_ending = is_old_key_ending && order->key_epoch.value < sealer_->get_key_epoch();
      if (is_key_ending && order->is_sent && order->is_sendable(height) && !first_to_reseal) first_to_reseal = number;
      continue;
    }
    const auto unreadable = unreadable_accounts.find(order->account);
    if (!order->has_left || order->expiry_height <= stream.get_delivered_height()) {
      if (order->has_left && stream.may_have_missed(order->expiry_height)) {
        listener.on_unknown(resolve(*order), UnknownCause::history_unavailable);
      } else {
        drop_unless_refused(*order);
      }
    } else if (unreadable != unreadable_accounts.end() && order->expiry_height <= unreadable->second) {
      listener.on_unknown(resolve(*order), UnknownCause::not_authorized);
    } else if (!stream.has_proven_gap()) {
      recovery_.prove_drops(order->account);
    }
  }
  if (first_to_reseal) orders_.rewind(*first_to_reseal);
  if (resend_height_ && height >= *resend_height_) {
    resend_height_.reset();
    orders_.resend_old_orders(true);
  }
  orders_.release_held_orders(height);
}

void Session::drop_order(Order& order) {
  if (order.has_left && !order.is_refused) monitor_.on_drop(context_.get_now());
  context_.accounts[order.account].actions.stop_waiting_for(order.sequence);
  context_.get_listener().on_dropped(resolve(order));
}

}  // namespace tuvalo::client
