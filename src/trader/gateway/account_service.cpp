#include "gateway/account_service.hpp"

#include <spdlog/spdlog.h>

#include "client/bundling.hpp"
#include "client/signing_batch.hpp"
#include "exchange/limits.hpp"
#include "gateway/refusals.hpp"

namespace tuvalo::gateway {
namespace {

// An account without work ticks less often, so that all such accounts of a connection share this interval.
constexpr Duration shared_idle_tick_interval = 200us;
constexpr Duration max_idle_tick_interval = 1s;
constexpr Duration idle_delay = 500ms;
constexpr Duration action_burst_duration = 1s;
// Orders wait for the disk before they leave only past these limits, within which the chain remembers every unsynced
// order's id.
constexpr uint64_t max_unsynced_order_count = exchange::remembered_id_runs;
constexpr uint64_t max_unsynced_blocks = exchange::recent_period_blocks - protocol::max_expiry_blocks;
constexpr size_t max_unresolved_action_count = 100'000;
// A validator can lag the block that authorized a new key.
constexpr Duration authorization_timeout = 3s;

// A run's first id is the clock's microseconds plus this offset, so it exceeds every id of an earlier run, whatever the
// journal has lost. Such ids also exceed the random ones of release 0.4.0, and stay below 2^53, which JavaScript holds
// exactly, until the year 2150.
constexpr LocalOrderId order_id_clock_offset = 3'200'000'000'000'000;
constexpr LocalOrderId min_order_id_step = uint64_t{1} << 24;
constexpr LocalOrderId order_id_step_range = uint64_t{1} << 36;

LocalOrderId choose_first_order_id(LocalOrderId next_journal_id, uint64_t time_us, crypto::RandomSource& random) {
  if (order_id_clock_offset + time_us > next_journal_id) return order_id_clock_offset + time_us;
  // The clock was set back. A random step keeps apart the runs that start from copies of one journal.
  return next_journal_id + min_order_id_step + random.generate_u64() % order_id_step_range;
}

protocol::MarketId find_highest_market(const protocol::AccountUpdate& update) {
  protocol::MarketId highest = 0;
  const auto visit_event = [&](const auto& event) {
    if constexpr (requires { event.market; }) highest = std::max(highest, event.market);
    if constexpr (requires { event.order; }) highest = std::max(highest, event.order.market);
  };
  for (const protocol::TradingEvent& event : update.events) std::visit(visit_event, event);
  return highest;
}

}  // namespace

Result<> AccountService::open(const Path& journal_directory, const crypto::SecretKey& journal_key,
                              const protocol::ChainId& chain_id, const crypto::SigningKey& key,
                              const protocol::AccountId& account) {
  key_ = key;
  account_ = account;
  TUVALO_TRY(open_journal(journal_directory, journal_key, chain_id));
  journal_.compact();
  return {};
}

void AccountService::attach(ChainConnection& connection) {
  is_open_ = true;
  connection_ = &connection;
  connection.attach(account_, *this);
}

ApiResult<> AccountService::admit_request() {
  if (has_failed_ || !is_ready_) {
    return tl::unexpected(
        refusal_.value_or(ApiError{ErrorCode::unavailable, "The gateway is connecting and catching up."}));
  }
  const bool was_idle = is_idle_;
  end_idle_period();
  if (was_idle) synchronize();
  return {};
}

void AccountService::close(Task on_closed, bool is_reloaded) {
  const bool is_intact = is_open_ && !has_failed_;
  if (is_open_) {
    send_actions();
    connection_->detach(account_);
    report_row_count(0);
  }
  has_failed_ = true;
  refusal_ = is_reloaded ? ApiError{ErrorCode::unavailable, "The gateway is reloading the account."}
                         : ApiError{ErrorCode::not_authorized, "The account was removed from the gateway."};
  requests_.poll(Instant::max());
  is_closed_ = true;
  ++timer_number_;
  while (!waiters_.empty()) {
    complete(waiters_.begin()->first,
             make_api_error(ErrorCode::outcome_unknown, "Execution status unknown: the account was removed."));
  }
  complete_condition_waiters();
  history_recovery_.reset();
  held_events_.clear();
  journal_.start_close(is_intact ? std::optional(encode(Record(GatewayStopped{}))) : std::nullopt,
                       [this, on_closed = std::move(on_closed)] {
                         archive_.reset();
                         const std::optional<GatewayStarted> identity = store_.get_identity();
                         store_ = {};
                         if (identity) store_.apply(*identity);
                         on_closed();
                       });
}

Result<> AccountService::stop() {
  if (!is_open_ || has_failed_) return {};
  const storage::StorageResult<> closed = journal_.close(encode(Record(GatewayStopped{})));
  if (!closed) return make_error("{}", closed.error().message);
  return {};
}

Result<> AccountService::open_journal(const Path& directory, const crypto::SecretKey& key,
                                      const protocol::ChainId& chain_id) {
  TUVALO_TRY(journal_.open(directory, store_, key));
  const GatewayStarted previous = store_.get_identity().value_or(GatewayStarted{chain_id, account_});
  if (previous.chain_id != chain_id || previous.account != account_) {
    return make_error("{} belongs to another chain or account; use another data_directory", directory.string());
  }
  // The directory's name is from release 0.5.0, in which it held only ids.
  open_archive_ = std::bind_front(RowArchive::open, std::cref(environment_.platform), directory / "used-ids", key);
  environment_.statement.set_directory(directory / "statement", key);
  if (store_.get_archived_batch_count() > 0) {
    const auto add_advice = [&](const Error& error) { return make_damaged_journal_error(error.message, directory); };
    archive_ = TUVALO_TRY(open_archive_(ArchiveExtent::create(store_)).map_error(add_advice));
  }
  apply(GatewayStarted{previous.chain_id, account_,
                       choose_first_order_id(previous.next_order_id, get_time_us(), get_random())});
  if (!store_.has_started_numbering()) apply(NumberingStarted{});
  if (!store_.has_chain_row_ids()) apply(ChainRowIdsStarted{});
  if (store_.needs_earlier_history_gap()) apply(EarlierHistoryMissed{get_time_ms()});
  return {};
}

void AccountService::add_to_client() {
  first_head_height_ = get_status().height;
  set_timer(tick_interval);
  client::AccountOptions options{*key_, account_, store_.get_delivered_height()};
  for (const PendingAction& pending : store_.get_actions().list_actions()) {
    if (const std::optional<client::SignedAction> action = store_.get_actions().find_signed_action(pending)) {
      // After a change of key, the old key's actions can only be waited for.
      const bool is_resendable = !pending.is_refused && action->bundle->signer == key_->get_public_key();
      options.unresolved_actions.push_back({*action, pending.sequence, !is_resendable});
    } else {
      options.awaited_actions.push_back({pending.id, pending.expiry_height, pending.sequence});
    }
    if (pending.action) pending_settings_.add_action(pending.sequence, *pending.action, true);
  }
  if (const auto added = connection_->get_client().add_account(std::move(options)); !added) fail(added.error());
}

void AccountService::set_timer(Duration delay) {
  environment_.loop.post_after(delay, [this, number = ++timer_number_] {
    if (number == timer_number_) tick();
  });
}

void AccountService::end_idle_period() {
  activity_time_ = get_now();
  if (std::exchange(is_idle_, false) && !is_closed_) set_timer(tick_interval);
}

bool AccountService::has_pending_work() const {
  if (!waiters_.empty() || !condition_waiters_.empty() || !requests_.is_empty() || !held_events_.empty()) return true;
  if (has_failed_ || (refusal_ && !is_ready_)) return false;
  return !is_ready_ || (!unauthorized_since_ && (is_reloading() || store_.get_lost_orders() == LostOrders::unchecked));
}

void AccountService::tick() {
  const Instant now = get_now();
  while (!waiters_.empty() && waiters_.begin()->second.deadline <= now)
    complete(waiters_.begin()->first, make_timeout_error());
  synchronize();
  if (!is_ready_ && unauthorized_since_ && now - *unauthorized_since_ > authorization_timeout)
    report_start_error(ErrorCode::not_authorized, {"the key in key_file is revoked, expired or was never authorized"});
  if (!held_events_.empty()) connection_->refresh_markets();
  requests_.poll(now);
  start_archival();
  sync_journal();
  is_idle_ = settings_.is_hosted && now - activity_time_ > idle_delay && !has_pending_work() &&
             (journal_.close_idle_file() || has_failed_);
  const Duration idle_interval = shared_idle_tick_interval * static_cast<int64_t>(connection_->get_account_count());
  set_timer(is_idle_ ? std::clamp(idle_interval, tick_interval, max_idle_tick_interval) : tick_interval);
}

void AccountService::report_start_error(ErrorCode code, const Error& error) {
  if (!settings_.is_hosted) return fail(error);
  if (has_failed_) return;
  if (!refusal_) spdlog::warn("account {}: {}", crypto::format_account_id(account_), error.message);
  refusal_ = ApiError{code, fmt::format("The account cannot start: {}.", error.message)};
}

ApiResult<> AccountService::take_action_credit(size_t action_count, bool lowers_risk) {
  if (!settings_.max_action_rate) return {};
  const Instant now = get_now();
  const Instant end_time =
      std::max(credit_end_time_, now) + Duration(1s) * static_cast<int64_t>(action_count) / *settings_.max_action_rate;
  if (end_time - now > (lowers_risk ? 2 : 1) * action_burst_duration) {
    return make_api_error(ErrorCode::too_many_requests,
                          "The account has exceeded max_account_action_rate, {} actions a second. Nothing was sent.",
                          *settings_.max_action_rate);
  }
  credit_end_time_ = end_time;
  return {};
}

void AccountService::sync_journal() {
  send_actions();
  journal_.start_sync([this, order_count = std::ssize(unsynced_order_heights_), next_id = store_.get_next_order_id()] {
    unsynced_order_heights_.erase(unsynced_order_heights_.begin(), unsynced_order_heights_.begin() + order_count);
    first_unsynced_order_id_ = next_id;
    if (store_.get_next_order_id() > next_id) sync_journal();
    complete_condition_waiters();
    publish_durable_changes();
    requests_.poll(get_now());
  });
}

void AccountService::wait_until_durable(LocalOrderId id, CompletionHandler on_done) {
  wait_for_condition([this, id] { return id < first_unsynced_order_id_; },
                     [this, on_done = std::move(on_done)](bool is_durable) {
                       if (is_durable) return on_done({});
                       on_done(make_api_error(ErrorCode::outcome_unknown,
                                              "Execution status unknown: the gateway's disk has not synced for {} ms.",
                                              request_timeout_ / 1ms));
                     });
}

void AccountService::enqueue(QueuedRequest request) {
  if (is_closed_) return request.reply(tl::unexpected(*refusal_));
  requests_.add(std::move(request), get_now() + request_timeout_);
}

LocalOrderId AccountService::add_queued_order(const protocol::PlaceOrder& order, const std::string& name) {
  const LocalOrderId id = store_.get_next_order_id();
  apply(OrderQueued{order, name, get_time_us()});
  sync_journal();
  return id;
}

void AccountService::fail_queued_order(LocalOrderId id) {
  const Order* order = store_.find_order(id);
  if (order != nullptr && order->is_queued) apply(QueuedOrderFailed{id, get_time_us()});
}

bool AccountService::is_ready_for(const protocol::PlaceOrder& order, bool is_name_generated) const {
  const client::ClientStatus status = get_status();
  if (status.state == client::ClientState::stalled && !order.reduce_only) return true;  // submit() refuses it.
  if (unauthorized_since_) return true;
  if (store_.is_blocked_id(order.client_order_id, status.height)) return false;
  // A gap in the updates would show that the name may belong to a lost order.
  if (store_.get_lost_orders() == LostOrders::unchecked && !is_synchronized()) return false;
  // The chain refuses a name of the last few blocks. An older one must be in the store.
  const bool may_lack_name =
      store_.needs_reload() || (is_fetching_updates() && status.height > fetched_height_ + max_unsynced_blocks);
  if (may_lack_name && !is_name_generated) return false;
  if (unsynced_order_heights_.size() >= max_unsynced_order_count) return false;
  if (!unsynced_order_heights_.empty() && status.height > unsynced_order_heights_.front() + max_unsynced_blocks)
    return false;
  return pending_settings_.get_dependency(order) != SettingsDependency::earlier;
}

ApiResult<> AccountService::check_submission(const protocol::TradingAction& action) const {
  const client::ClientStatus status = get_status();
  if (status.state == client::ClientState::stalled && !protocol::lowers_risk(action)) {
    return make_api_error(ErrorCode::unavailable,
                          "The chain is stalled at height {}, with age {} ms. Nothing was sent.", status.height,
                          status.age / 1ms);
  }
  if (unauthorized_since_) {
    return make_api_error(ErrorCode::not_authorized, "The gateway's key is revoked or expired. Nothing was sent.");
  }
  if (!store_.get_delivered_height()) {
    return make_api_error(ErrorCode::unavailable,
                          "The gateway reaches too few validators to load the account. Nothing was sent.");
  }
  if (has_failed_) return make_api_error(ErrorCode::unavailable, "{} Nothing was sent.", refusal_->message);
  if (store_.get_actions().get_action_count() >= max_unresolved_action_count) {
    return make_api_error(ErrorCode::overloaded, "{} actions await their outcome. Nothing was sent.",
                          max_unresolved_action_count);
  }
  if (is_archiving_ && !protocol::lowers_risk(action) &&
      connection_->get_row_count() > get_row_limits().get_overload_count()) {
    return make_api_error(ErrorCode::overloaded, "The gateway's disk lags, with {} rows in memory. Nothing was sent.",
                          connection_->get_row_count());
  }
  return {};
}

ApiResult<> AccountService::submit(Submission submission, ProgressHandler on_progress) {
  TUVALO_TRY(check_submission(submission.action));
  TUVALO_TRY(take_action_credit(1, protocol::lowers_risk(submission.action)));
  add_submission(std::move(submission), std::move(on_progress));
  return {};
}

ApiResult<> AccountService::submit_atomic(std::vector<std::pair<Submission, ProgressHandler>> submissions) {
  std::vector<client::QueuedAction> actions;
  bool must_wait =
      !requests_.is_empty() || unsynced_order_heights_.size() + submissions.size() > max_unsynced_order_count;
  for (const auto& [submission, on_progress] : submissions) {
    TUVALO_TRY(check_submission(submission.action));
    actions.push_back({submission.action});
    if (const auto* order = std::get_if<protocol::PlaceOrder>(&submission.action)) {
      must_wait = must_wait || !is_ready_for(*order, false) ||
                  pending_settings_.get_dependency(*order) != SettingsDependency::none;
    }
  }
  if (!client::fits_one_bundle(actions)) {
    return make_api_error(ErrorCode::invalid_parameter, "The {} actions exceed the {} slots of a bundle.",
                          actions.size(), crypto::max_bundle_slot_count);
  }
  if (must_wait) {
    return make_api_error(ErrorCode::unavailable,
                          "The batch would have to wait for a change of settings, a sync of the journal, a fetch of "
                          "missed updates or a blocked client order id. Nothing was sent; send it again.");
  }
  TUVALO_TRY(take_action_credit(actions.size(), false));
  send_actions();
  for (auto& [submission, on_progress] : submissions) add_submission(std::move(submission), std::move(on_progress));
  send_actions(true);
  return {};
}

void AccountService::add_submission(Submission submission, ProgressHandler on_progress) {
  const protocol::TradingAction& action = submission.action;
  const auto* order = std::get_if<protocol::PlaceOrder>(&action);
  const uint64_t time_us = get_time_us();
  const bool requires_predecessor =
      order != nullptr && pending_settings_.get_dependency(*order) == SettingsDependency::predecessor;
  if (unsent_actions_.empty()) environment_.loop.defer([this] { send_actions(); });
  const uint64_t tag = store_.add_unsent_action(action, submission.order_name, time_us);
  unsent_actions_.push_back({action, {.tag = tag, .requires_predecessor = requires_predecessor}});
  unsent_entries_.push_back({{}, std::move(submission.order_name), time_us});
  pending_settings_.add_action(tag, action);
  waiters_.emplace_hint(waiters_.end(), tag,
                        Waiter{get_now() + request_timeout_, submission.market, submission.reply_stage,
                               submission.changed_order_id, std::move(on_progress)});
  if (order != nullptr) unsynced_order_heights_.push_back(get_status().height);
}

// The actions of one pass of the loop share a bundle and a write. Call it before any other use of the journal, whose
// records must have the order in which the store applied them.
void AccountService::send_actions(bool is_atomic) {
  if (unsent_actions_.empty()) return;
  const std::vector<client::QueuedAction> actions = std::exchange(unsent_actions_, {});
  std::vector<BundleSent::Entry> entries = std::exchange(unsent_entries_, {});
  std::vector<Record> records;
  client::SigningBatch batch;
  for (size_t index = 0; index < actions.size();) {
    client::UnsignedBundle prepared =
        connection_->get_client().prepare_bundle(account_, std::span(actions).subspan(index), is_atomic).value();
    const auto bundle = std::make_shared<crypto::SignedBundle>(std::move(prepared.bundle));
    batch.add(*key_, prepared.ids.front(), bundle->signature);
    BundleSent record{bundle, {}};
    for (const protocol::OrderId& id : prepared.ids) record.entries.emplace_back(std::move(entries[index++])).id = id;
    records.emplace_back(std::move(record));
  }
  batch.sign_all();
  sent_bundle_count_ += records.size();
  for (const Record& record : records) {
    store_.apply(record);
    journal_.append(encode(record));
  }
  journal_.flush();
  uint64_t tag = actions.front().options.tag;
  for (const Record& record : records) {
    const auto& sent = std::get<BundleSent>(record);
    if (has_failed_ || !connection_->get_client().submit_signed(account_, *sent.bundle, tag))
      environment_.loop.post([this, sent, tag] { fail_unsent_bundle(sent, tag); });
    tag += sent.entries.size();
  }
  if (store_.get_next_order_id() > first_unsynced_order_id_) sync_journal();
}

void AccountService::fail_unsent_bundle(const BundleSent& record, uint64_t first_tag) {
  for (size_t index = 0; index < record.entries.size(); ++index) {
    const client::OrderRef order{account_, record.entries[index].id, first_tag + index};
    apply(ActionExpired{order.id, true, get_time_us()});
    // If the journal keeps only the BundleSent, the next start sends the action.
    resolve_action(order, make_api_error(ErrorCode::outcome_unknown,
                                         "Execution status unknown: the gateway failed to send the action."));
  }
}

void AccountService::wait_for_outcome(LocalOrderId id, CompletionHandler on_done) {
  const auto is_settled = [this, id] {
    const Order* order = store_.find_order(id);
    if (order == nullptr) return true;
    return order->status != OrderStatus::pending && (order->is_filled_notional_known() || !is_reloading());
  };
  wait_for_condition(is_settled, [this, on_done = std::move(on_done)](bool has_outcome) {
    on_done(has_outcome ? ApiResult<>() : make_timeout_error());
  });
}

void AccountService::wait_for_earlier_requests(const CompletionHandler& on_done) {
  const auto wait_for_actions = [this, on_done] {
    const auto have_outcomes = [this, sequence = store_.get_actions().get_last_sequence()] {
      return !store_.get_actions().has_action_up_to(sequence) && is_synchronized();
    };
    wait_for_condition(have_outcomes, [this, on_done](bool is_satisfied) {
      on_done(is_satisfied ? ApiResult<>() : make_timeout_error());
    });
    return ApiResult<>();
  };
  wait_for_lost_orders([=, this](const ApiResult<>& checked) {
    if (!checked) return on_done(checked);
    enqueue({wait_for_actions,
             [on_done](const ApiResult<ReplyBody>& failure) { on_done(tl::unexpected(failure.error())); }});
  });
}

void AccountService::wait_for_condition(std::function<bool()> is_satisfied, std::function<void(bool)> on_end) {
  if (is_closed_) return on_end(false);
  if (is_satisfied()) return on_end(true);
  condition_waiters_.push_back({get_now() + request_timeout_, std::move(is_satisfied), std::move(on_end)});
}

void AccountService::complete_condition_waiters() {
  const Instant now = get_now();
  for (ConditionWaiter& waiter : std::exchange(condition_waiters_, {})) {
    if (const bool is_satisfied = !is_closed_ && waiter.is_satisfied();
        is_satisfied || is_closed_ || waiter.deadline <= now) {
      waiter.on_end(is_satisfied);
    } else {
      condition_waiters_.push_back(std::move(waiter));
    }
  }
}

tl::unexpected<ApiError> AccountService::make_timeout_error() const {
  const client::ClientStatus status = get_status();
  return make_api_error(ErrorCode::outcome_unknown,
                        "Execution status unknown after {} ms: the last final height is {}, with age {} ms.",
                        request_timeout_ / 1ms, status.height, status.age / 1ms);
}

void AccountService::complete(uint64_t tag, const ApiResult<Progress>& progress) {
  if (const auto node = waiters_.extract(tag)) node.mapped().on_progress(progress);
}

void AccountService::on_preconfirmed(const client::OrderRef& order, const client::PreconfirmedPtr& preconfirmed) {
  apply(ActionPreconfirmed{order.id, preconfirmed->leader, get_time_us()});
  complete_before_outcome(order.tag, ReplyStage::preconfirmed);
}

void AccountService::on_sequenced(const client::OrderRef& order, const client::PreconfirmedPtr& /*promise*/) {
  complete_before_outcome(order.tag, ReplyStage::sequenced);
}

void AccountService::complete_before_outcome(uint64_t tag, ReplyStage stage) {
  const auto found = waiters_.find(tag);
  if (found == waiters_.end() || found->second.reply_stage != stage) return;
  if (const std::optional<LocalOrderId> changed_id = found->second.changed_order_id) {
    const Order* changed = store_.find_order(*changed_id);
    if (changed == nullptr || changed->has_ended()) return;
  }
  complete(tag, Progress::preconfirmed);
}

// A leader may carry the action all the same, so its request waits for the outcome or for the proof of a drop.
void AccountService::on_refused(const client::OrderRef& order, protocol::AdmissionRefusal reason) {
  apply(ActionRefused{order.id, reason});
  if (const auto found = waiters_.find(order.tag); found != waiters_.end()) found->second.admission_refusal = reason;
}

void AccountService::handle_in_order(Task handle, protocol::MarketId market, protocol::Height height) {
  const bool has_market = market == 0 || get_markets()->has_market(market);
  if (held_events_.empty() && has_market && !is_holding_updates_) return handle();
  held_events_.push_back({market, std::move(handle), height});
  end_idle_period();
  if (!has_market) connection_->refresh_markets();
}

void AccountService::release_held_events(protocol::Height max_height) {
  while (!held_events_.empty() && get_markets()->has_market(held_events_.front().market) &&
         held_events_.front().height <= max_height) {
    held_events_.front().handle();
    held_events_.pop_front();
  }
}

void AccountService::on_saved(const client::OrderRef& order, const client::Saved& saved) {
  handle_in_order([this, order, refusal = saved.outcome.refusal] { resolve_saved_action(order, refusal); });
}

void AccountService::resolve_saved_action(const client::OrderRef& order,
                                          const std::optional<protocol::Refusal>& refusal) {
  if (!refusal) return resolve_action(order, Progress::executed);
  const auto found = waiters_.find(order.tag);
  if (found == waiters_.end()) return resolve_action(order, Progress::dropped);
  resolve_action(order, tl::unexpected(make_refusal_error(*refusal, get_markets()->get_market(found->second.market))));
}

void AccountService::on_dropped(const client::OrderRef& order) {
  handle_in_order([this, order] {
    // The client knows only the gaps of this run.
    if (store_.may_have_missed_outcome(order.id))
      return resolve_unknown_action(order, client::UnknownCause::history_unavailable);
    apply(ActionExpired{order.id, true, get_time_us()});
    const auto found = waiters_.find(order.tag);
    if (found == waiters_.end() || !found->second.admission_refusal) return resolve_action(order, Progress::dropped);
    resolve_action(order, tl::unexpected(make_admission_error(*found->second.admission_refusal)));
  });
}

void AccountService::on_unknown(const client::OrderRef& order, client::UnknownCause cause) {
  handle_in_order([this, order, cause] { resolve_unknown_action(order, cause); });
}

void AccountService::resolve_unknown_action(const client::OrderRef& order, client::UnknownCause cause) {
  // An upgraded gateway resumes the action from the journal.
  if (cause != client::UnknownCause::unsupported_protocol_version) {
    apply(ActionExpired{order.id, false, get_time_us()});
    if (store_.needs_reload()) invalidate_account();
  }
  resolve_action(order, make_api_error(ErrorCode::outcome_unknown, "Execution status unknown: {}.", get_name(cause)));
}

void AccountService::resolve_action(const client::OrderRef& order, const ApiResult<Progress>& progress) {
  complete(order.tag, progress);
  if (pending_settings_.resolve_action(order.tag, progress == Progress::executed)) {
    requests_.poll(get_now());
  }
}

void AccountService::on_update(const protocol::ResultHeader& header, const protocol::AccountUpdate& update) {
  handle_in_order([this, record = UpdateSaved{update, header.time_ms,
                                              get_time_us()}]() mutable { apply_update(std::move(record)); },
                  find_highest_market(update), update.height);
}

void AccountService::apply_update(UpdateSaved record) {
  // A journal's history starts at its first snapshot, since earlier updates can name orders that it will never have.
  last_update_height_ = record.update.height;
  if (last_update_height_ <= store_.get_delivered_height().value_or(last_update_height_)) return;
  for (const protocol::TradingEvent& event : record.update.events) {
    if (const auto* fill = std::get_if<protocol::FillEvent>(&event)) {
      record.tick_lot_values.push_back(get_markets()->get_market(fill->market).parameters.tick_lot_value);
    }
  }
  apply(std::move(record));
  journal_.flush();
  if (store_.get_next_order_id() > first_unsynced_order_id_) sync_journal();
  complete_condition_waiters();
}

void AccountService::apply(const Record& record) {
  if (is_closed_) return;
  end_idle_period();
  send_actions();
  journal_.append(encode(record));
  const auto* saved = std::get_if<UpdateSaved>(&record);
  const auto* expired = std::get_if<ActionExpired>(&record);
  const bool is_published = saved != nullptr || (expired != nullptr && expired->is_proven_dropped) ||
                            std::holds_alternative<QueuedOrderFailed>(record);
  if (!is_published || !environment_.streams.has_user_connections()) return store_.apply(record);
  std::vector<OrderChange> changes;
  if (saved != nullptr) {
    changes.reserve(saved->update.events.size());
    publish_account_changes(list_account_changes(*saved, store_));
  }
  store_.apply(record, &changes);
  publish_order_changes(std::move(changes));
}

void AccountService::fail(const Error& error) {
  if (std::exchange(has_failed_, true)) return;
  refusal_ = ApiError{ErrorCode::unavailable, fmt::format("The account has stopped: {}.", error.message)};
  environment_.streams.set_user_stream_error(refusal_);
  environment_.on_failure(error);
}

}  // namespace tuvalo::gateway
