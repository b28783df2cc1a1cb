#include "gateway/account_service.hpp"

#include <spdlog/spdlog.h>

namespace tuvalo::gateway {
namespace {

using protocol::ClientOrderId;

constexpr Duration tick_interval = 100ms;
constexpr uint64_t market_refresh_ticks = 5;
constexpr uint64_t sync_ticks = 10;
constexpr uint64_t max_journal_bytes = 64 << 20;
// A validator can lag the block that authorized a new key.
constexpr Duration authorization_timeout = 3s;
// Ids stay below 2^53, which JavaScript holds exactly. A random start keeps them apart from those of the account's
// other clients, and the step at each start passes ids whose records a power loss took.
constexpr ClientOrderId min_first_order_id = uint64_t{1} << 48;
constexpr ClientOrderId first_order_id_range = uint64_t{1} << 52;
constexpr ClientOrderId restart_order_id_step = uint64_t{1} << 24;

storage::JournalReader make_journal_reader(OrderStore& store) {
  const auto on_checkpoint = [&store](ByteView bytes) -> Result<> {
    store = TUVALO_TRY(decode<OrderStore>(bytes));
    return {};
  };
  const auto on_record = [&store](ByteView bytes) -> Result<> {
    store.apply(TUVALO_TRY(decode<Record>(bytes)));
    return {};
  };
  return {on_checkpoint, on_record};
}

}  // namespace

Result<> AccountService::start(const Path& journal_directory, client::ClientOptions options,
                               const crypto::SigningKey& key, const protocol::AccountId& account) {
  verifier_ = options.verifier;
  key_ = key;
  account_ = account;
  TUVALO_TRY(open_journal(journal_directory));
  environment_.loop.post([this, options = std::move(options)] {
    auto client =
        client::start_client(options, {environment_.loop, environment_.clock, crypto::get_system_random(), *this});
    if (!client) return fail(client.error());
    client_ = std::move(*client);
    compact_journal();
    tick();
  });
  return {};
}

Result<> AccountService::open_journal(const Path& directory) {
  auto journal = storage::RecordJournal::open(storage::get_posix_file_system(), directory, make_journal_reader(store_));
  if (!journal) return make_error("{}", journal.error().message);
  journal_ = std::move(*journal);
  if (const uint64_t byte_count = journal_->get_skipped_byte_count(); byte_count > 0) {
    spdlog::warn("skipped {} damaged bytes in {}; orders in them lose their client order ids", byte_count,
                 directory.string());
  }
  GatewayStarted started{verifier_->get_chain_id(), account_,
                         min_first_order_id + crypto::get_system_random().generate_u64() % first_order_id_range};
  if (const std::optional<GatewayStarted>& previous = store_.get_identity()) {
    if (previous->chain_id != started.chain_id || previous->account != account_) {
      return make_error("{} belongs to another chain or account; use another data_directory", directory.string());
    }
    started.next_order_id = previous->next_order_id + restart_order_id_step;
  }
  apply(started);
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
    price_history_.add_prices(*markets_);
    if (!std::exchange(is_account_added_, true)) add_account();
  });
}

void AccountService::add_account() {
  client::AccountOptions options{*key_, account_, store_.get_delivered_height()};
  for (const PendingAction& pending : store_.get_pending_actions()) {
    // After a change of key, the old key's actions can only be waited for.
    const bool is_resendable = !pending.is_refused && pending.action.signer == key_->get_public_key();
    options.unresolved_actions.push_back({pending.action, 0, !is_resendable});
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
  is_ready_ = true;
  environment_.on_ready();
}

void AccountService::on_updates_missed(const protocol::AccountId& /*account*/, protocol::Height height) {
  spdlog::warn("validators no longer hold some updates up to height {}; reading the open orders afresh", height);
  environment_.stream.close_connections();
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
    AccountLoaded record{*snapshot, *client_->get_delivered_height(account_), get_time_us()};
    for (const protocol::OpenOrderView& open : snapshot->view.open_orders) {
      record.tick_lot_values.push_back(markets_->get_market(open.order.market).parameters.tick_lot_value);
    }
    apply(std::move(record));
    flush_journal();
    check_readiness();
  });
}

void AccountService::tick() {
  environment_.loop.post_after(tick_interval, [this] { tick(); });
  const Instant now = environment_.clock.get_now();
  while (!waiters_.empty() && waiters_.begin()->second.deadline <= now)
    complete(waiters_.begin()->first, make_timeout_error());
  complete_order_waiters();
  check_readiness();
  if (!is_ready_ && unauthorized_since_ && now - *unauthorized_since_ > authorization_timeout) {
    fail({"the key in key_file is revoked, expired or was never authorized"});
  }
  if (++tick_count_ % market_refresh_ticks == 0 || !markets_) refresh_markets();

  flush_journal();
  const uint64_t byte_count = journal_->get_flushed_byte_count();
  if (byte_count > max_journal_bytes) {
    compact_journal();
  } else if (tick_count_ % sync_ticks == 0 && std::exchange(synced_byte_count_, byte_count) != byte_count) {
    run_on_disk(journal_->make_sync_task());
  }
}

ApiResult<> AccountService::submit(const protocol::TradingAction& action, std::string order_name, bool awaits_outcome,
                                   ProgressHandler on_progress) {
  const client::ClientStatus status = get_status();
  const auto* order = std::get_if<protocol::PlaceOrder>(&action);
  if (status.state == client::ClientState::stalled && order != nullptr && !order->reduce_only) {
    return make_api_error(ErrorCode::unavailable,
                          "The chain is stalled at height {}, with age {} ms. Nothing was sent.", status.height,
                          status.age / 1ms);
  }
  const uint64_t time_us = get_time_us();
  const protocol::ChainId& chain_id = verifier_->get_chain_id();
  const crypto::SignedAction signed_action = crypto::sign_action(
      chain_id, *key_, protocol::encode_action({*client_->get_expiry(), protocol::AccountAction{account_, action}}),
      crypto::get_system_random().generate_bytes<sizeof(crypto::Salt)>());
  const protocol::OrderId id = crypto::compute_commitment(chain_id, signed_action);
  apply(ActionSent{id, signed_action, std::move(order_name), time_us});
  flush_journal();
  if (has_failed_ || !client_->submit_signed(account_, signed_action, ++last_tag_)) {
    apply(ActionExpired{id, true, time_us});
    flush_journal();
    return make_api_error(ErrorCode::overloaded, "The gateway cannot take the action now. Nothing was sent.");
  }
  waiters_.emplace(last_tag_,
                   Waiter{environment_.clock.get_now() + request_timeout_, awaits_outcome, std::move(on_progress)});
  return {};
}

void AccountService::wait_for_outcome(ClientOrderId id, std::function<void(ApiResult<>)> on_settled) {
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

void AccountService::read_account(std::function<void(ApiResult<protocol::AccountView>)> on_read) {
  client_->read_account(account_, [this, on_read = std::move(on_read)](Result<protocol::AccountSnapshot> snapshot) {
    if (snapshot) return on_read(std::move(snapshot->view));
    on_read(make_api_error(unauthorized_since_ ? ErrorCode::not_authorized : ErrorCode::unavailable, "{}.",
                           snapshot.error().message));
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
  if (found != waiters_.end() && !found->second.awaits_outcome) complete(order.tag, Progress::preconfirmed);
}

void AccountService::on_refused(const client::OrderRef& order, protocol::AdmissionRefusal reason) {
  apply(ActionRefused{order.id, reason});
  flush_journal();
  complete(order.tag, tl::unexpected(make_admission_error(reason)));
}

void AccountService::on_saved(const client::OrderRef& order, const client::Saved& saved) {
  if (saved.outcome.refusal) return complete(order.tag, tl::unexpected(make_refusal_error(*saved.outcome.refusal)));
  complete(order.tag, Progress::executed);
}

void AccountService::on_dropped(const client::OrderRef& order) {
  apply(ActionExpired{order.id, true, get_time_us()});
  complete(order.tag, Progress::dropped);
}

void AccountService::on_unknown(const client::OrderRef& order, client::UnknownCause cause) {
  apply(ActionExpired{order.id, false, get_time_us()});
  complete(order.tag, make_api_error(ErrorCode::outcome_unknown, "Execution status unknown: {}.", get_name(cause)));
}

void AccountService::on_update(const protocol::ResultHeader& header, const protocol::AccountUpdate& update) {
  UpdateSaved record{update, header.time_ms, get_time_us()};
  for (const protocol::TradingEvent& event : update.events) {
    if (const auto* fill = std::get_if<protocol::FillEvent>(&event)) {
      record.tick_lot_values.push_back(markets_->get_market(fill->market).parameters.tick_lot_value);
    }
  }
  apply(std::move(record));
  flush_journal();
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
  journal_->append(encode(record));
  const auto* saved = std::get_if<UpdateSaved>(&record);
  const bool is_published =
      (saved != nullptr || std::holds_alternative<ActionExpired>(record)) && environment_.stream.has_connections();
  if (!is_published) return store_.apply(record);
  std::vector<OrderChange> changes;
  store_.apply(record, &changes);
  environment_.stream.publish(std::move(changes), saved != nullptr ? find_account_change(*saved, store_) : std::nullopt,
                              markets_);
}

void AccountService::flush_journal() {
  if (const auto flushed = journal_->flush(); !flushed) fail({flushed.error().message});
}

void AccountService::compact_journal() {
  const auto copy = std::make_shared<OrderStore>();
  auto task = journal_->start_compaction(make_journal_reader(*copy), [copy] { return encode(*copy); });
  if (!task) return fail({task.error().message});
  run_on_disk(std::move(*task));
}

void AccountService::run_on_disk(storage::RecordJournal::BackgroundTask task) {
  environment_.disk_runner.post([this, task = std::move(task)] {
    if (const auto done = task(); !done)
      environment_.loop.post([this, message = done.error().message] { fail({message}); });
  });
}

void AccountService::fail(const Error& error) {
  if (!std::exchange(has_failed_, true)) environment_.on_failure(error);
}

uint64_t AccountService::get_time_us() {
  return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace tuvalo::gateway
