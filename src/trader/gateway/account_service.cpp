#include "gateway/account_service.hpp"

#include <spdlog/spdlog.h>

#include "client/signing_batch.hpp"
#include "exchange/limits.hpp"
#include "gateway/refusals.hpp"
#include "protocol/supported_version.hpp"

namespace tuvalo::gateway {
namespace {

constexpr Duration tick_interval = 100ms;
constexpr uint64_t market_refresh_ticks = 5;
// A sync starts at each tick, and sooner after this many orders.
constexpr uint64_t sync_order_count = 256;
// Orders wait for the disk only past these limits, within which the chain remembers every unsynced order's id.
constexpr uint64_t max_unsynced_order_count = exchange::remembered_id_runs;
constexpr uint64_t max_unsynced_blocks = exchange::recent_period_blocks - protocol::max_expiry_blocks;
constexpr size_t max_unresolved_action_count = 100'000;
// A validator can lag the block that authorized a new key.
constexpr Duration authorization_timeout = 3s;
// Ids stay below 2^53, which JavaScript holds exactly. A random start keeps them apart from those of the account's
// other clients, and the step at each start passes ids whose records a power loss took.
constexpr LocalOrderId min_first_order_id = uint64_t{1} << 48;
constexpr LocalOrderId first_order_id_range = uint64_t{1} << 52;
constexpr LocalOrderId restart_order_id_step = uint64_t{1} << 24;

}  // namespace

Result<> AccountService::start(const Path& journal_directory, const crypto::SecretKey& journal_key,
                               client::ClientOptions options, const crypto::SigningKey& key,
                               const protocol::AccountId& account) {
  verifier_ = options.verifier;
  key_ = key;
  account_ = account;
  TUVALO_TRY(open_journal(journal_directory, journal_key));
  environment_.loop.post([this, options = std::move(options)] {
    auto client =
        client::start_client(options, {environment_.loop, environment_.clock, crypto::get_system_random(), *this});
    if (!client) return fail(client.error());
    client_ = std::move(*client);
    journal_.compact();
    tick();
  });
  return {};
}

Result<> AccountService::stop() {
  const storage::StorageResult<> closed = journal_.close(encode(Record(GatewayStopped{})));
  if (!closed) return make_error("{}", closed.error().message);
  return {};
}

Result<> AccountService::open_journal(const Path& directory, const crypto::SecretKey& key) {
  TUVALO_TRY(journal_.open(directory, store_, key));
  GatewayStarted started{verifier_->get_chain_id(), account_,
                         min_first_order_id + crypto::get_system_random().generate_u64() % first_order_id_range};
  if (const std::optional<GatewayStarted>& previous = store_.get_identity()) {
    if (previous->chain_id != started.chain_id || previous->account != account_) {
      return make_error("{} belongs to another chain or account; use another data_directory", directory.string());
    }
    started.next_order_id = previous->next_order_id + restart_order_id_step;
  }
  apply(started);
  if (!store_.has_started_numbering()) apply(NumberingStarted{});
  store_.reserve_indexes();
  return {};
}

// The markets come first, since every update needs them.
void AccountService::refresh_markets() {
  if (get_status().state == client::ClientState::connecting || std::exchange(is_reading_markets_, true)) return;
  client_->read_markets([this](const Result<protocol::MarketsSnapshot>& snapshot) {
    is_reading_markets_ = false;
    if (!snapshot) return;
    Result<MarketsPtr> markets = markets_ ? markets_ : Markets::create_from_genesis(*verifier_->get_genesis());
    if (markets) markets = Markets::create(snapshot->markets, markets->get());
    if (!markets) return on_connection_error(markets.error());
    markets_ = std::move(*markets);
    if (std::exchange(markets_height_, snapshot->height) != snapshot->height) environment_.on_markets(markets_);
    if (!std::exchange(is_account_added_, true)) add_account();
  });
}

void AccountService::add_account() {
  client::AccountOptions options{*key_, account_, store_.get_delivered_height()};
  for (const PendingAction& pending : store_.get_pending_actions()) {
    // After a change of key, the old key's actions can only be waited for.
    const bool is_resendable = !pending.is_refused && pending.action.signer == key_->get_public_key();
    options.unresolved_actions.push_back({pending.action, 0, !is_resendable});
    if (const auto action = decode_trading_action(pending.action)) {
      pending_settings_.add_action(crypto::compute_commitment(verifier_->get_chain_id(), pending.action), *action,
                                   true);
    }
  }
  if (const auto added = client_->add_account(std::move(options)); !added) fail(added.error());
}

void AccountService::on_login(const protocol::AccountId& /*account*/, bool is_authorized) {
  if (!is_authorized) {
    unauthorized_since_ = environment_.clock.get_now();
    return spdlog::warn("the key is not authorized for its account");
  }
  unauthorized_since_.reset();
  has_logged_in_ = true;
  if (!store_.get_delivered_height()) load_account();
  check_readiness();
}

// Until the updates of the time that it was down are in, the gateway would show filled orders as open.
void AccountService::check_readiness() {
  if (is_ready_ || !has_logged_in_ || has_failed_ || is_loading_account_ || !store_.get_delivered_height() ||
      client_->is_fetching_updates(account_)) {
    return;
  }
  if (store_.get_lost_orders() == LostOrders::unchecked) apply(LostOrdersChecked{LostOrders::resolved});
  if (const ApiResult<> checked = check_unused_names(); !checked) spdlog::warn("{}", checked.error().message);
  is_ready_ = true;
  environment_.on_ready();
}

// The failure waits for one tick, in which the replies to unresolved requests leave.
void AccountService::check_protocol_version() {
  const protocol::CommitteePtr committee = verifier_->get_latest_committee();
  const Result<> supported = committee ? protocol::check_epoch_version(committee->get_info()) : Result<>();
  if (!supported) environment_.loop.post_after(tick_interval, [this, error = supported.error()] { fail(error); });
}

void AccountService::on_updates_missed(const protocol::AccountId& /*account*/, protocol::Height height) {
  spdlog::warn("validators no longer hold some updates up to height {}; reading the open orders afresh", height);
  if (store_.get_lost_orders() == LostOrders::unchecked) apply(LostOrdersChecked{LostOrders::unprovable});
  environment_.streams.close_user_connections();
  load_account();
}

void AccountService::load_account() {
  if (std::exchange(is_loading_account_, true)) return;
  client_->read_account(account_, [this](const Result<protocol::AccountSnapshot>& snapshot) {
    is_loading_account_ = false;
    if (!snapshot && !is_ready_) return fail({"cannot read the account: " + snapshot.error().message});
    if (!snapshot || snapshot->height < store_.get_update_height()) {
      return environment_.loop.post_after(snapshot ? 0ms : 1000ms, [this] { load_account(); });
    }
    AccountLoaded record{{snapshot->height, snapshot->view}, *client_->get_delivered_height(account_), get_time_us()};
    for (const protocol::OpenOrderView& open : snapshot->view.open_orders) {
      record.tick_lot_values.push_back(markets_->get_market(open.order.market).parameters.tick_lot_value);
    }
    apply(UsedIdsLoaded{snapshot->used_id_runs});
    apply(std::move(record));
    journal_.flush();
    check_readiness();
  });
}

void AccountService::tick() {
  environment_.loop.post_after(tick_interval, [this] { tick(); });
  const Instant now = environment_.clock.get_now();
  while (!waiters_.empty() && waiters_.begin()->second.deadline <= now)
    complete(waiters_.begin()->first, make_timeout_error());
  complete_order_waiters();
  check_protocol_version();
  check_readiness();
  if (!is_ready_ && unauthorized_since_ && now - *unauthorized_since_ > authorization_timeout) {
    fail({"the key in key_file is revoked, expired or was never authorized"});
  }
  if (++tick_count_ % market_refresh_ticks == 0 || !markets_) refresh_markets();
  requests_.poll(now);
  sync_journal();
}

void AccountService::sync_journal() {
  send_actions();
  journal_.start_sync([this, order_count = std::ssize(unsynced_order_heights_)] {
    unsynced_order_heights_.erase(unsynced_order_heights_.begin(), unsynced_order_heights_.begin() + order_count);
    requests_.poll(environment_.clock.get_now());
    if (unsynced_order_heights_.size() >= sync_order_count) sync_journal();
  });
}

ApiResult<const Order*> AccountService::resolve_order_name(const std::string& name) {
  if (store_.is_unseen_name(name)) {
    return make_api_error(ErrorCode::outcome_unknown,
                          "An order with this client order id was accepted and has ended, but its updates are not "
                          "available. The statement has its fills.");
  }
  const Order* order = store_.find_order_by_name(name);
  if (order == nullptr || order->name == name) return order;
  apply(OrderNamed{order->id, name});
  return store_.find_order_by_name(name);
}

ApiResult<> AccountService::check_unused_names() const {
  if (store_.get_lost_orders() == LostOrders::resolved) return {};
  return make_api_error(ErrorCode::outcome_unknown,
                        "Execution status unknown: the gateway stopped abruptly, and the chain no longer shows which "
                        "client order ids it used last. No order with a client order id is sent. Check the statement, "
                        "stop retrying earlier orders, then POST /tuvalo/v1/acknowledgeOutage.");
}

void AccountService::acknowledge_outage() {
  apply(LostOrdersChecked{LostOrders::resolved});
  journal_.flush();
}

void AccountService::enqueue(QueuedRequest request) {
  requests_.add(std::move(request), environment_.clock.get_now() + request_timeout_);
}

bool AccountService::is_ready_for(const protocol::PlaceOrder& order) const {
  const client::ClientStatus status = get_status();
  if (status.state == client::ClientState::stalled && !order.reduce_only) return true;  // submit() refuses it.
  if (unsynced_order_heights_.size() >= max_unsynced_order_count) return false;
  if (!unsynced_order_heights_.empty() && status.height > unsynced_order_heights_.front() + max_unsynced_blocks)
    return false;
  return pending_settings_.get_dependency(order) != SettingsDependency::earlier;
}

ApiResult<> AccountService::submit(Submission submission, ProgressHandler on_progress) {
  const protocol::TradingAction& action = submission.action;
  const client::ClientStatus status = get_status();
  const auto* order = std::get_if<protocol::PlaceOrder>(&action);
  if (status.state == client::ClientState::stalled && order != nullptr && !order->reduce_only) {
    return make_api_error(ErrorCode::unavailable,
                          "The chain is stalled at height {}, with age {} ms. Nothing was sent.", status.height,
                          status.age / 1ms);
  }
  if (unauthorized_since_) {
    return make_api_error(ErrorCode::not_authorized, "The gateway's key is revoked or expired. Nothing was sent.");
  }
  if (has_failed_) return make_api_error(ErrorCode::unavailable, "The gateway is stopping. Nothing was sent.");
  if (client_->get_unresolved_count() >= max_unresolved_action_count) {
    return make_api_error(ErrorCode::overloaded, "{} actions await their outcome. Nothing was sent.",
                          max_unresolved_action_count);
  }
  const uint64_t time_us = get_time_us();
  const protocol::ChainId& chain_id = verifier_->get_chain_id();
  const bool requires_predecessor =
      order != nullptr && pending_settings_.get_dependency(*order) == SettingsDependency::predecessor;
  const protocol::AccountAction body{account_, action, *client_->take_stream_position(account_, requires_predecessor)};
  const crypto::SignedAction unsigned_action{
      .action = protocol::encode_action({*client_->get_expiry(), body}),
      .signer = key_->get_public_key(),
      .salt = crypto::get_system_random().generate_bytes<sizeof(crypto::Salt)>()};
  const protocol::OrderId id = crypto::compute_commitment(chain_id, unsigned_action);
  if (unsent_records_.empty()) environment_.loop.defer([this] { send_actions(); });
  store_.apply(
      unsent_records_.emplace_back(ActionSent{id, unsigned_action, std::move(submission.order_name), time_us}));
  pending_settings_.add_action(id, action);
  waiters_.emplace_hint(waiters_.end(), ++last_tag_,
                        Waiter{environment_.clock.get_now() + request_timeout_, submission.market,
                               submission.awaits_outcome, submission.changed_order_id, std::move(on_progress)});
  if (order != nullptr) unsynced_order_heights_.push_back(status.height);
  return {};
}

// The actions of one pass of the loop share a signing step and a write. Call it before any other use of the journal,
// whose records must have the order in which the store applied them.
void AccountService::send_actions() {
  if (unsent_records_.empty()) return;
  std::vector<Record> records = std::exchange(unsent_records_, {});
  client::SigningBatch batch;
  for (Record& record : records) {
    auto& sent = std::get<ActionSent>(record);
    batch.add(*key_, sent.id, sent.action.signature);
  }
  batch.sign_all();
  for (const Record& record : records) journal_.append(encode(record));
  journal_.flush();
  uint64_t tag = last_tag_ - records.size();
  for (const Record& record : records) {
    const auto& sent = std::get<ActionSent>(record);
    ++tag;
    if (!has_failed_ && client_->submit_signed(account_, sent.action, tag)) continue;
    environment_.loop.post([this, order = client::OrderRef{account_, sent.id, tag}] {
      apply(ActionExpired{order.id, true, get_time_us()});
      // If the journal keeps only the first of the two records, the next start sends the action.
      resolve_action(order, make_api_error(ErrorCode::outcome_unknown,
                                           "Execution status unknown: the gateway failed to send the action."));
    });
  }
  if (unsynced_order_heights_.size() >= sync_order_count) sync_journal();
}

void AccountService::wait_for_outcome(LocalOrderId id, std::function<void(ApiResult<>)> on_settled) {
  const Order* order = store_.find_order(id);
  if (order == nullptr || order->status != OrderStatus::pending) return on_settled({});
  order_waiters_.push_back({environment_.clock.get_now() + request_timeout_, id, std::move(on_settled)});
}

void AccountService::complete_order_waiters() {
  for (OrderWaiter& waiter : std::exchange(order_waiters_, {})) {
    const Order* order = store_.find_order(waiter.id);
    if (order == nullptr || order->status != OrderStatus::pending) {
      waiter.on_settled({});
    } else if (waiter.deadline <= environment_.clock.get_now()) {
      waiter.on_settled(make_timeout_error());
    } else {
      order_waiters_.push_back(std::move(waiter));
    }
  }
}

void AccountService::read_account(AccountHandler on_read) {
  account_readers_.push_back(std::move(on_read));
  start_account_read();
}

void AccountService::start_account_read() {
  if (account_readers_.empty() || std::exchange(is_reading_account_, true)) return;
  client_->read_account_summary(
      account_, [this, readers = std::exchange(account_readers_, {})](Result<protocol::AccountSnapshot> snapshot) {
        is_reading_account_ = false;
        ApiResult<AccountViewPtr> view;
        if (snapshot) {
          view = std::make_shared<const protocol::AccountView>(std::move(snapshot->view));
        } else {
          view = make_api_error(unauthorized_since_ ? ErrorCode::not_authorized : ErrorCode::unavailable, "{}.",
                                snapshot.error().message);
        }
        for (const AccountHandler& on_read : readers) on_read(view);
        start_account_read();
      });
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
  const auto found = waiters_.find(order.tag);
  if (found == waiters_.end() || found->second.awaits_outcome) return;
  if (const std::optional<LocalOrderId> changed_id = found->second.changed_order_id) {
    const Order* changed = store_.find_order(*changed_id);
    if (changed == nullptr || changed->has_ended()) return;
  }
  complete(order.tag, Progress::preconfirmed);
}

// A leader may carry the action all the same, so its request waits for the outcome or for the proof of a drop.
void AccountService::on_refused(const client::OrderRef& order, protocol::AdmissionRefusal reason) {
  apply(ActionRefused{order.id, reason});
  if (const auto found = waiters_.find(order.tag); found != waiters_.end()) found->second.admission_refusal = reason;
}

void AccountService::on_saved(const client::OrderRef& order, const client::Saved& saved) {
  if (!saved.outcome.refusal) return resolve_action(order, Progress::executed);
  const auto found = waiters_.find(order.tag);
  if (found == waiters_.end()) return resolve_action(order, Progress::dropped);
  resolve_action(
      order, tl::unexpected(make_refusal_error(*saved.outcome.refusal, markets_->get_market(found->second.market))));
}

void AccountService::on_dropped(const client::OrderRef& order) {
  apply(ActionExpired{order.id, true, get_time_us()});
  const auto found = waiters_.find(order.tag);
  if (found == waiters_.end() || !found->second.admission_refusal) return resolve_action(order, Progress::dropped);
  resolve_action(order, tl::unexpected(make_admission_error(*found->second.admission_refusal)));
}

void AccountService::on_unknown(const client::OrderRef& order, client::UnknownCause cause) {
  apply(ActionExpired{order.id, false, get_time_us()});
  resolve_action(order, make_api_error(ErrorCode::outcome_unknown, "Execution status unknown: {}.", get_name(cause)));
}

void AccountService::resolve_action(const client::OrderRef& order, const ApiResult<Progress>& progress) {
  complete(order.tag, progress);
  if (pending_settings_.resolve_action(order.id, progress == Progress::executed)) {
    requests_.poll(environment_.clock.get_now());
  }
}

void AccountService::on_update(const protocol::ResultHeader& header, const protocol::AccountUpdate& update) {
  UpdateSaved record{update, header.time_ms, get_time_us()};
  for (const protocol::TradingEvent& event : update.events) {
    if (const auto* fill = std::get_if<protocol::FillEvent>(&event)) {
      record.tick_lot_values.push_back(markets_->get_market(fill->market).parameters.tick_lot_value);
    }
  }
  apply(std::move(record));
  journal_.flush();
  complete_order_waiters();
}

void AccountService::on_status(const client::ClientStatus& status) {
  if (!markets_) refresh_markets();
  const bool is_stalled = status.state == client::ClientState::stalled;
  if (std::exchange(is_stalled_, is_stalled) != is_stalled) {
    spdlog::warn("the chain is {} at height {}", get_name(status.state), status.height);
  }
}

void AccountService::on_connection_error(const Error& error) {
  const Instant now = environment_.clock.get_now();
  if (now - error_log_time_ < 1s) return;
  error_log_time_ = now;
  spdlog::warn("{}", error.message);
}

void AccountService::apply(const Record& record) {
  send_actions();
  journal_.append(encode(record));
  const auto* saved = std::get_if<UpdateSaved>(&record);
  const bool is_published = (saved != nullptr || std::holds_alternative<ActionExpired>(record)) &&
                            environment_.streams.has_user_connections();
  if (!is_published) return store_.apply(record);
  std::vector<OrderChange> changes;
  if (saved != nullptr) changes.reserve(saved->update.events.size());
  store_.apply(record, &changes);
  if (saved != nullptr) publish_account_changes(list_account_changes(*saved, store_));
  environment_.streams.publish_changes({}, std::move(changes), markets_);
}

// An update does not hold isolated margins, so the events of an account that can have any wait for a read.
void AccountService::publish_account_changes(std::vector<AccountChange> changes) {
  if (changes.empty()) return;
  if (!store_.has_isolated_markets() && delayed_publication_count_ == 0) {
    return environment_.streams.publish_changes(std::move(changes), {}, markets_);
  }
  ++delayed_publication_count_;
  read_account([this, changes = std::move(changes)](const ApiResult<AccountViewPtr>& view) mutable {
    --delayed_publication_count_;
    for (AccountChange& change : changes) set_isolated_margins(change, view ? view->get() : nullptr);
    environment_.streams.publish_changes(std::move(changes), {}, markets_);
  });
}

void AccountService::fail(const Error& error) {
  if (!std::exchange(has_failed_, true)) environment_.on_failure(error);
}

uint64_t AccountService::get_time_us() {
  return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace tuvalo::gateway
