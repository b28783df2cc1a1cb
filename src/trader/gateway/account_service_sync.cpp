#include <spdlog/spdlog.h>

#include "gateway/account_service.hpp"

namespace tuvalo::gateway {
namespace {

constexpr Duration load_retry_delay = 1s;
constexpr Duration refused_load_retry_delay = 5s;
constexpr Duration market_retry_delay = 100ms;
// How long requests wait for the statement after a reload, and how often it is read within and after that time.
constexpr Duration recovery_wait_timeout = 3s;
constexpr Duration urgent_recovery_retry_delay = 100ms;
constexpr Duration recovery_retry_delay = 2s;
constexpr uint64_t max_observer_lag_blocks = 2'400;

// The first epoch whose fills have numbers, or else the first that `verifier` does not know.
protocol::Epoch find_first_numbered_epoch(const client::ChainVerifier& verifier) {
  for (protocol::Epoch epoch(1);; ++epoch) {
    const protocol::CommitteePtr committee = verifier.find_committee(epoch);
    if (!committee || committee->get_version() >= protocol::fill_number_version) return epoch;
  }
}

}  // namespace

void AccountService::on_login(const protocol::AccountId& /*account*/, bool is_authorized) {
  if (is_authorized) {
    unauthorized_since_.reset();
    has_logged_in_ = true;
  } else {
    unauthorized_since_ = get_now();
    spdlog::warn("the key is not authorized for account {}", crypto::format_account_id(account_));
  }
  end_idle_period();
  synchronize();
}

void AccountService::on_connection_change() {
  if (!is_idle_) synchronize();
}

void AccountService::on_updates_missed(const protocol::AccountId& /*account*/, protocol::Height height) {
  handle_in_order([this, height] {
    spdlog::warn("validators no longer hold some updates up to height {}; reading the open orders afresh", height);
    apply(UpdatesMissed{height, connection_->get_head_time_ms()});
    invalidate_account();
  });
}

// Discards the reads that started before the store missed something.
void AccountService::invalidate_account() {
  ++invalidation_count_;
  history_recovery_.reset();
  environment_.streams.set_user_stream_error(make_synchronization_error().value());
  environment_.loop.post([this] { synchronize(); });
}

void AccountService::synchronize() {
  if (is_closed_) return;
  if (!is_holding_updates_) release_held_events();
  const client::ClientStatus status = get_status();
  if (has_logged_in_ && !unauthorized_since_ && !has_failed_) {
    if (status.validator && !is_fetching_updates()) {
      fetched_height_ = status.height;
      connected_time_ = get_now();
    }
    const bool needs_load = store_.needs_reload() ? has_all_updates() : !store_.get_delivered_height();
    if (needs_load) load_account();
  }
  // A validator that has just been cut off looks live, but shows no further block.
  if (has_all_updates() && !is_reloading() && status.height > first_head_height_ &&
      status.height >= store_.get_delivered_height()) {
    if (!first_synchronized_height_) {
      first_synchronized_height_ = status.height;
      if (!history_recovery_) start_history_recovery();
    }
    // Every action of the previous run has expired by now.
    if (store_.get_lost_orders() == LostOrders::unchecked &&
        status.height > *first_synchronized_height_ + protocol::max_expiry_blocks) {
      apply(LostOrdersChecked{LostOrders::resolved});
    }
  }
  if (has_failed_) return complete_condition_waiters();
  environment_.streams.set_user_stream_error(unauthorized_since_ || store_.needs_reload() ||
                                                     !store_.get_delivered_height()
                                                 ? std::optional(make_synchronization_error().value())
                                                 : std::nullopt);
  check_readiness();
  complete_condition_waiters();
}

bool AccountService::has_all_updates() const {
  return connection_->is_confirmed() && !unauthorized_since_ && !is_fetching_updates();
}

bool AccountService::is_fetching_updates() const {
  return !held_events_.empty() || connection_->get_client().is_fetching_updates(account_);
}

bool AccountService::is_reloading() const {
  return store_.needs_reload() || !store_.get_delivered_height() ||
         (history_recovery_ && get_now() < history_recovery_->wait_deadline);
}

bool AccountService::is_synchronized() const {
  if (!first_synchronized_height_ || !connection_->has_read_markets() || unauthorized_since_ || is_reloading())
    return false;
  const client::ClientStatus status = get_status();
  if (status.state == client::ClientState::live) return has_all_updates();
  if (status.validator && !is_fetching_updates()) return true;
  // Nothing changes in a halt, but without a validator the gateway cannot tell that there is one.
  return status.height <= fetched_height_ && get_now() - connected_time_ < request_timeout_;
}

std::string_view AccountService::get_state_name() const {
  if (unauthorized_since_) return "unauthorized";
  const client::ClientState state = get_status().state;
  return state == client::ClientState::live && !is_synchronized() ? "synchronizing" : get_name(state);
}

tl::unexpected<ApiError> AccountService::make_synchronization_error() const {
  if (unauthorized_since_) {
    return make_api_error(ErrorCode::not_authorized,
                          "The gateway's key is revoked or expired, so it receives no updates of the account.");
  }
  const client::ClientStatus status = get_status();
  return make_api_error(
      ErrorCode::unavailable,
      "The gateway cannot confirm that it has the account's latest updates: the chain is {} at height "
      "{}, with age {} ms.",
      get_name(status.state), status.height, status.age / 1ms);
}

void AccountService::wait_until_synchronized(CompletionHandler on_done) {
  wait_for_condition([this] { return unauthorized_since_ || is_synchronized(); },
                     [this, on_done = std::move(on_done)](bool is_satisfied) {
                       on_done(is_satisfied && !unauthorized_since_ ? ApiResult<>() : make_synchronization_error());
                     });
}

void AccountService::wait_for_lost_orders(CompletionHandler on_done) {
  const auto is_checked = [this] {
    return unauthorized_since_ || (is_synchronized() && store_.get_lost_orders() != LostOrders::unchecked);
  };
  wait_for_condition(is_checked, [this, on_done = std::move(on_done)](bool is_satisfied) {
    on_done(is_satisfied && !unauthorized_since_ ? ApiResult<>() : make_synchronization_error());
  });
}

// In a halt the gateway starts unsynchronized, so that it can report the halt and send cancels. It also does if too few
// validators confirm the account, and then serves market data and its status.
void AccountService::check_readiness() {
  if (is_ready_ || !has_logged_in_ || has_failed_) return;
  const bool is_halted = store_.get_delivered_height() && get_status().state == client::ClientState::stalled;
  if (!is_synchronized() && !is_halted && !has_unconfirmed_load_ && connection_->has_read_markets()) return;
  if (const ApiResult<> checked = check_unused_names(); !checked) spdlog::warn("{}", checked.error().message);
  is_ready_ = true;
  environment_.on_ready();
}

void AccountService::load_account() {
  if (std::exchange(is_loading_account_, true)) return;
  const uint64_t invalidation_count = invalidation_count_;
  is_holding_updates_ = std::exchange(was_load_overtaken_, false);
  connection_->get_client().read_account(account_, protocol::AccountDetail::with_used_ids,
                                         [this, invalidation_count](const Result<protocol::AccountSnapshot>& snapshot) {
                                           if (is_closed_) return;
                                           const protocol::Height height =
                                               snapshot ? snapshot->height : protocol::Height(UINT64_MAX);
                                           is_holding_updates_ = false;
                                           release_held_events(height);
                                           std::deque<HeldEvent> later_events;
                                           if (!held_events_.empty() && held_events_.front().height > height)
                                             later_events.swap(held_events_);
                                           finish_load(snapshot, invalidation_count);
                                           for (HeldEvent& event : later_events)
                                             handle_in_order(std::move(event.handle), event.market, event.height);
                                           synchronize();
                                         });
}

void AccountService::finish_load(const Result<protocol::AccountSnapshot>& snapshot, uint64_t invalidation_count) {
  if (!snapshot) {
    const std::string& cause = snapshot.error().message;
    const bool is_final = cause.starts_with(get_name(protocol::ReadFailure::unknown_account)) ||
                          cause.starts_with(get_name(protocol::ReadFailure::not_authorized));
    const bool is_refused = is_final && !store_.get_delivered_height();
    const Error error{"cannot read the account: " + cause};
    is_refused ? report_start_error(ErrorCode::unavailable, error) : connection_->on_connection_error(error);
    has_unconfirmed_load_ = !is_final;
    return environment_.loop.post_after(is_refused ? refused_load_retry_delay : load_retry_delay,
                                        [this] { is_loading_account_ = false; });
  }
  const auto has_known_market = [&](const auto& open) { return get_markets()->has_market(open.order.market); };
  was_load_overtaken_ = snapshot->height < std::max(store_.get_update_height(), last_update_height_);
  if (!held_events_.empty() || !std::ranges::all_of(snapshot->view.open_orders, has_known_market)) {
    return environment_.loop.post_after(market_retry_delay, [this] { is_loading_account_ = false; });
  }
  is_loading_account_ = false;
  if (invalidation_count == invalidation_count_ && !was_load_overtaken_ &&
      (!store_.needs_reload() || has_all_updates()))
    apply_snapshot(*snapshot);
}

void AccountService::apply_snapshot(const protocol::AccountSnapshot& snapshot) {
  if (!store_.get_delivered_height()) apply(UpdatesMissed{snapshot.height, connection_->get_head_time_ms()});
  apply(ProtocolVersionRead{get_protocol_version()});
  apply(UsedIdsLoaded{snapshot.used_id_runs});
  find_unlisted_orders_in_archive();
  // Release 0.3.0, whose genesis states no version, started its counter up to 2^52 above min_order_id. Such an id
  // does not follow from the order's name, so only the journal can refuse that name.
  constexpr uint64_t max_counter_advance = uint64_t{1} << 44;  // A million restarts.
  constexpr uint64_t counter_end = OrderStore::min_order_id + (uint64_t{1} << 52) + max_counter_advance;
  const auto is_lost_counter_run = [this](const auto& run) {
    return run.second >= OrderStore::min_order_id && run.first < counter_end &&
           store_.find_order_by_chain_id(run.second) == nullptr &&
           !find_archived_id(run.second).value_or(ArchivedId()).order;
  };
  if (connection_->get_verifier().get_genesis()->protocol_version == protocol::unstated_genesis_version &&
      std::ranges::any_of(snapshot.used_id_runs, is_lost_counter_run)) {
    apply(LostOrdersChecked{LostOrders::unprovable});
  }
  apply(AccountLoaded{{snapshot.height, AccountLoaded::View::create(snapshot.view)}, snapshot.height, get_time_us()});
  // The snapshot can be newer than the last result that the gateway has seen.
  if (store_.needs_earlier_history_gap())
    apply(EarlierHistoryMissed{std::max(connection_->get_head_time_ms(), get_time_ms())});
  sync_journal();
  start_history_recovery();
}

void AccountService::start_history_recovery() {
  RecoveryQuery query = RecoveryQuery::create(store_);
  if (query.is_empty()) return;
  if (!environment_.statement.is_configured()) {
    return spdlog::log(settings_.is_hosted ? spdlog::level::debug : spdlog::level::warn,
                       "some history is unknown; set observer_url and viewer_key_file to read it from the statement");
  }
  history_recovery_ =
      std::make_shared<const HistoryRecovery>(HistoryRecovery{std::move(query), get_now() + recovery_wait_timeout});
  read_missed_history(history_recovery_);
}

void AccountService::read_missed_history(const std::shared_ptr<const HistoryRecovery>& recovery) {
  if (is_closed_) return;
  const auto selector =
      std::make_shared<EntrySelector>(recovery->query, find_first_numbered_epoch(connection_->get_verifier()));
  const auto on_end = [this, recovery, selector](const Result<>& read) {
    environment_.loop.post([this, recovery, entries = read.map([&] { return std::move(selector->entries); })] {
      finish_history_recovery(recovery, entries);
    });
  };
  environment_.statement.read_entries(recovery->query.height, std::bind_front(&EntrySelector::add_entry, selector),
                                      on_end);
}

void AccountService::finish_history_recovery(const std::shared_ptr<const HistoryRecovery>& recovery,
                                             const Result<std::vector<HistoryRecovered::Entry>>& entries) {
  if (recovery != history_recovery_) return;
  const bool is_awaited = get_now() < recovery->wait_deadline;
  const auto has_known_market = [&](const auto& selected) {
    return get_markets()->has_market(selected.entry.note.market);
  };
  if (!entries || !std::ranges::all_of(*entries, has_known_market)) {
    if (!entries && !is_awaited)
      connection_->on_connection_error({"cannot read the missed fills: " + entries.error().message});
    // The trades above the query's height cannot be archived, so that height follows the chain at a distance.
    if (!is_awaited && store_.get_delivered_height() > recovery->query.height + max_observer_lag_blocks) {
      HistoryRecovery later = *recovery;
      later.query.height = later.query.height + max_observer_lag_blocks / 2;
      history_recovery_ = std::make_shared<const HistoryRecovery>(std::move(later));
    }
    return environment_.loop.post_after(is_awaited ? urgent_recovery_retry_delay : recovery_retry_delay,
                                        [this, next = history_recovery_] { read_missed_history(next); });
  }
  HistoryRecovered record = make_recovery_record(store_, recovery->query, *entries, *get_markets());
  apply(evict_excess_entries(record, store_));
  apply(std::move(record));
  history_recovery_.reset();
  sync_journal();
  synchronize();
}

}  // namespace tuvalo::gateway
