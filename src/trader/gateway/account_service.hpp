// One account of the gateway: its actions, its orders and the journal of both.
//
// An action is in the journal before it leaves, so after a restart the same signed bytes are resumed. The chain
// executes them at most once, and the client proves their outcome or their drop. The journal is synced while the
// action travels, and no order is shown before its record is durable. derive_chain_order_id() protects the orders whose
// records are lost.
//
// account_service.cpp holds the actions and their outcomes, account_service_sync.cpp keeps the store up to date with
// the chain, account_service_reads.cpp holds the reads and the stream events that need them, and
// account_service_lookups.cpp finds orders, and moves old rows to the archive.
#pragma once

#include <list>

#include "gateway/chain_connection.hpp"
#include "gateway/config.hpp"
#include "gateway/history_recovery.hpp"
#include "gateway/journal.hpp"
#include "gateway/pending_settings.hpp"
#include "gateway/request_queue.hpp"
#include "gateway/row_archive.hpp"
#include "gateway/statement_service.hpp"
#include "gateway/stream_hub.hpp"

namespace tuvalo::gateway {

// `dropped`: the action had no effect and never will.
TUVALO_NAMED_ENUM(Progress, preconfirmed, executed, dropped)
// Every error but ErrorCode::outcome_unknown means that the action is proven to have had no effect.
using ProgressHandler = std::function<void(ApiResult<Progress>)>;

using AccountViewPtr = std::shared_ptr<const protocol::AccountView>;
using AccountHandler = std::function<void(const ApiResult<AccountViewPtr>&)>;

tl::unexpected<ApiError> make_unknown_acceptance_error();

struct Submission {
  protocol::TradingAction action;
  protocol::MarketId market = 0;
  ReplyStage reply_stage = ReplyStage::saved;  // An earlier one is reported as Progress::preconfirmed.
  std::string order_name{};
  // Of a cancel or a modify. If that order ends before the pre-confirmation, the outcome is reported.
  std::optional<LocalOrderId> changed_order_id{};
};

struct AccountEnvironment {
  net::Loop& loop;
  const Platform& platform;
  TaskRunner& sync_runner;
  TaskRunner& compaction_runner;  // Also writes the archive.
  UserStream& streams;
  StatementService& statement;
  // Exactly one of these is called first. After `on_failure` nothing more is sent.
  std::function<void()> on_ready;
  std::function<void(const Error&)> on_failure;
};

struct AccountSettings {
  Duration request_timeout;
  std::optional<uint32_t> max_action_rate{};  // A second. Actions that lower risk get as many again in a burst.
  // The process serves other accounts too. This one then keeps no idle file open, and waits for its key to be
  // authorized and its account to be registered.
  bool is_hosted = false;
};

// Apart from open() and stop(), use it only on its loop.
class AccountService final : private AccountListener {
 public:
  AccountService(AccountEnvironment environment, AccountSettings settings)
      : environment_(std::move(environment)),
        settings_(settings),
        request_timeout_(settings.request_timeout),
        journal_({environment_.platform.file_system, environment_.sync_runner, environment_.compaction_runner,
                  environment_.platform.random,
                  settings.is_hosted ? hosted_max_journal_file_bytes : default_max_journal_file_bytes},
                 environment_.loop, [this](const Error& error) {
                   // open() runs on another thread.
                   is_open_ ? fail(error) : environment_.loop.post([this, error] { fail(error); });
                 }) {}

  [[nodiscard]] Result<> open(const Path& journal_directory, const crypto::SecretKey& journal_key,
                              const protocol::ChainId& chain_id, const crypto::SigningKey& key,
                              const protocol::AccountId& account);
  void attach(ChainConnection& connection);
  void fail(const Error& error);
  // Answers every waiting request, and calls `on_closed` once the journal may be opened again.
  void close(Task on_closed, bool is_reloaded = false);
  // Records that this run lost no order, unless the service has failed. Call it once all threads have stopped.
  [[nodiscard]] Result<> stop();

  // Call it before each request. The functions below need it to have succeeded.
  [[nodiscard]] ApiResult<> admit_request();

  const OrderStore& get_store() const { return store_; }
  const MarketsPtr& get_markets() const { return connection_->get_markets(); }
  protocol::ProtocolVersion get_protocol_version() const {
    return connection_->get_verifier().get_latest_committee()->get_version();
  }
  client::ClientStatus get_status() const { return connection_->get_status(); }
  // A ClientState's name, `synchronizing` or `unauthorized`.
  std::string_view get_state_name() const;
  uint64_t get_time_ms() const { return environment_.platform.clock.get_wall_time_ms(); }
  crypto::RandomSource& get_random() const { return environment_.platform.random; }
  // Null until it has a batch.
  std::shared_ptr<const RowArchive> get_archive() const { return archive_; }

  // These four also search the archive, and return null for an unknown order. Do not keep the pointer across a task.
  [[nodiscard]] ApiResult<const Order*> find_order(LocalOrderId id);
  [[nodiscard]] ApiResult<const Order*> find_order_by_any_id(uint64_t local_or_chain_id);
  // An archived order with the chain id `id` that had no effect, which resolve_order_name() does not look for.
  [[nodiscard]] ApiResult<const Order*> find_ineffective_order(protocol::ClientOrderId id);
  // Also restores the name of an order that the gateway knew only from the chain. Returns null for an unused name, and
  // fails with `unseen_code` for the name of an accepted order that the store lacks.
  [[nodiscard]] ApiResult<const Order*> resolve_order_name(const std::string& name,
                                                           ErrorCode unseen_code = ErrorCode::outcome_unknown);
  // For the id in a request. Returns null only if no order has had it, and fails if the gateway cannot tell.
  [[nodiscard]] ApiResult<const Order*> resolve_order_id(uint64_t local_or_chain_id);
  // Fails while a name that the journal shows as unused may belong to an order that it lacks.
  [[nodiscard]] ApiResult<> check_unused_names() const;
  bool needs_outage_acknowledgement() const;
  // The trader's word that no order from before the outage will be sent again, and that lists may lack its trades.
  void acknowledge_outage();

  void enqueue(QueuedRequest request);
  // If not, enqueue() would start a request that is ready at once.
  bool has_queued_requests() const { return is_closed_ || !requests_.is_empty(); }
  // Lists an order that waits in the queue. Follow it with submit() or fail_queued_order().
  LocalOrderId add_queued_order(const protocol::PlaceOrder& order, const std::string& name);
  void fail_queued_order(LocalOrderId id);
  // Whether `order` may be passed to submit() now.
  bool is_ready_for(const protocol::PlaceOrder& order, bool is_name_generated) const;
  PendingSettings& get_pending_settings() { return pending_settings_; }
  // Call it from an enqueued request, except to cancel a known order. Unless it fails, it calls `on_progress` once.
  [[nodiscard]] ApiResult<> submit(Submission submission, ProgressHandler on_progress);
  // Sends cancels followed by post-only orders as one atomic bundle, or fails and sends nothing. It never waits, and
  // fails where a single order would wait. The orders get consecutive ids from OrderStore::get_next_order_id().
  [[nodiscard]] ApiResult<> submit_atomic(std::vector<std::pair<Submission, ProgressHandler>> submissions);
  // Since the account was opened.
  uint64_t get_sent_bundle_count() const { return sent_bundle_count_; }

  // Each of these calls `on_done` once its condition holds, or with an error after the request timeout.
  // The order is no longer pending, and no reload is about to say more about it.
  void wait_for_outcome(LocalOrderId id, CompletionHandler on_done);
  // Requires that open() has succeeded.
  const crypto::PublicKey& get_public_key() const { return key_->get_public_key(); }
  // The store is as current as the chain's status. Fails at once while the key is not authorized.
  void wait_until_synchronized(CompletionHandler on_done);
  // Also, no order whose record was lost can still execute, so one that the store lacks does not exist.
  void wait_for_lost_orders(CompletionHandler on_done);
  // Also, every request that the gateway has taken so far has had its effect or never will.
  void wait_for_earlier_requests(const CompletionHandler& on_done);
  // The records of the orders up to `id` survive a power loss.
  void wait_until_durable(LocalOrderId id, CompletionHandler on_done);

  // Reads balances and positions, without open orders. Concurrent calls share a read that starts after each of them.
  void read_account(AccountHandler on_read);

 private:
  struct Waiter {
    Instant deadline;
    protocol::MarketId market = 0;
    ReplyStage reply_stage = ReplyStage::saved;
    std::optional<LocalOrderId> changed_order_id;
    ProgressHandler on_progress;
    std::optional<protocol::AdmissionRefusal> admission_refusal{};
  };
  struct ConditionWaiter {
    Instant deadline;
    std::function<bool()> is_satisfied;
    std::function<void(bool is_satisfied)> on_end;
  };
  // An event of the client that waits, with all later ones, until the gateway knows `market`.
  struct HeldEvent {
    protocol::MarketId market = 0;
    Task handle;
    protocol::Height height;  // Zero unless it is an update.
  };
  struct HistoryRecovery {
    RecoveryQuery query;
    Instant wait_deadline;  // Requests wait for the recovery until then.
  };

  void on_preconfirmed(const client::OrderRef& order, const client::PreconfirmedPtr& preconfirmed) override;
  void on_sequenced(const client::OrderRef& order, const client::PreconfirmedPtr& promise) override;
  void on_refused(const client::OrderRef& order, protocol::AdmissionRefusal reason) override;
  void on_saved(const client::OrderRef& order, const client::Saved& saved) override;
  void on_dropped(const client::OrderRef& order) override;
  void on_unknown(const client::OrderRef& order, client::UnknownCause cause) override;
  void on_update(const protocol::ResultHeader& header, const protocol::AccountUpdate& update) override;
  void on_updates_missed(const protocol::AccountId& account, protocol::Height height) override;
  void on_login(const protocol::AccountId& account, bool is_authorized) override;
  void add_to_client() override;
  void on_connection_change() override;

  Result<> open_journal(const Path& directory, const crypto::SecretKey& key, const protocol::ChainId& chain_id);
  // Fails the service if `result` is an error.
  template <class T>
  ApiResult<T> check_archive_read(Result<T> result);
  // Fails if the chain may have accepted an order with `id`, which the store lacks.
  [[nodiscard]] ApiResult<> check_unused_chain_id(protocol::ClientOrderId id);
  // Fails if the gateway may have had an order with `id`, and keeps it no longer.
  [[nodiscard]] ApiResult<> check_unevicted_id(LocalOrderId id) const;
  Order* keep_loaded_order(std::optional<Order> order);
  ApiResult<ArchivedId> find_archived_id(protocol::ClientOrderId id);
  void find_unlisted_orders_in_archive();
  RowLimits get_row_limits() const;
  void report_row_count(size_t row_count);
  void start_archival();
  void finish_archival(std::shared_ptr<RowArchive> archive, const RowBatch& batch);
  void load_account();
  void finish_load(const Result<protocol::AccountSnapshot>& snapshot, uint64_t invalidation_count);
  void apply_snapshot(const protocol::AccountSnapshot& snapshot);
  void invalidate_account();
  void start_history_recovery();
  void read_missed_history(const std::shared_ptr<const HistoryRecovery>& recovery);
  void finish_history_recovery(const std::shared_ptr<const HistoryRecovery>& recovery,
                               const Result<std::vector<HistoryRecovered::Entry>>& entries);
  // Starts whatever the store needs to become current, and releases the requests that waited for it.
  void synchronize();
  bool has_all_updates() const;
  bool is_fetching_updates() const;
  bool is_reloading() const;
  bool is_synchronized() const;
  tl::unexpected<ApiError> make_synchronization_error() const;
  void check_readiness();
  // Fails the service, or for a hosted account makes `error` the answer to requests until it is ready.
  void report_start_error(ErrorCode code, const Error& error);
  void tick();
  void set_timer(Duration delay);
  void end_idle_period();
  bool has_pending_work() const;
  [[nodiscard]] ApiResult<> take_action_credit(size_t action_count, bool lowers_risk);
  void complete(uint64_t tag, const ApiResult<Progress>& progress);
  void complete_before_outcome(uint64_t tag, ReplyStage stage);
  void wait_for_condition(std::function<bool()> is_satisfied, std::function<void(bool)> on_end);
  void complete_condition_waiters();
  void handle_in_order(Task handle, protocol::MarketId market = 0, protocol::Height height = {});
  void release_held_events(protocol::Height max_height = protocol::Height(UINT64_MAX));
  void apply_update(UpdateSaved record);
  void resolve_unknown_action(const client::OrderRef& order, client::UnknownCause cause);
  void resolve_saved_action(const client::OrderRef& order, const std::optional<protocol::Refusal>& refusal);
  tl::unexpected<ApiError> make_timeout_error() const;
  void apply(const Record& record);
  void publish_order_changes(std::vector<OrderChange> changes);
  void publish_durable_changes();
  void publish_account_changes(std::vector<AccountChange> changes);
  [[nodiscard]] ApiResult<> check_submission(const protocol::TradingAction& action) const;
  void add_submission(Submission submission, ProgressHandler on_progress);
  void send_actions(bool is_atomic = false);
  void fail_unsent_bundle(const BundleSent& record, uint64_t first_tag);
  void sync_journal();
  void start_account_read(const AccountHandler& on_read);
  void resolve_action(const client::OrderRef& order, const ApiResult<Progress>& progress);
  uint64_t get_time_us() const { return environment_.platform.get_wall_time_us(); }
  Instant get_now() const { return environment_.platform.clock.get_now(); }

  AccountEnvironment environment_;
  AccountSettings settings_;
  Duration request_timeout_;
  ChainConnection* connection_ = nullptr;
  std::optional<crypto::SigningKey> key_;
  protocol::AccountId account_{};
  Journal journal_;
  OrderStore store_;
  std::function<Result<std::shared_ptr<RowArchive>>(ArchiveExtent)> open_archive_;
  std::shared_ptr<RowArchive> archive_;
  std::list<Order> loaded_orders_;  // The last that were read from the archive.
  Instant next_archival_time_;
  size_t reported_row_count_ = 0;  // This account's part of ChainConnection::get_row_count().
  PendingSettings pending_settings_;
  RequestQueue requests_;

  bool is_open_ = false;  // Set by attach().
  bool is_closed_ = false;
  bool is_idle_ = false;
  bool has_logged_in_ = false;
  bool is_ready_ = false;
  bool has_failed_ = false;
  bool is_loading_account_ = false;
  // Other validators confirm a read, so later updates can overtake it. The next load then holds them until it ends.
  bool was_load_overtaken_ = false;
  bool is_holding_updates_ = false;
  bool has_unconfirmed_load_ = false;
  bool is_archiving_ = false;
  std::optional<ApiError> refusal_;  // Why the service has failed, or is not ready.
  uint64_t timer_number_ = 0;
  uint64_t sent_bundle_count_ = 0;
  Instant activity_time_;
  Instant credit_end_time_;  // At the maximum rate, the actions so far would last until then.
  uint64_t invalidation_count_ = 0;
  protocol::Height first_head_height_;
  std::optional<protocol::Height> first_synchronized_height_;
  protocol::Height last_update_height_;
  protocol::Height fetched_height_;  // The head at `connected_time_`.
  Instant connected_time_;           // When the client last had a validator, and no update to fetch.
  std::shared_ptr<const HistoryRecovery> history_recovery_;
  std::deque<HeldEvent> held_events_;
  LocalOrderId first_unsynced_order_id_ = 0;
  // Stream events, each with the next order id at its time.
  std::deque<std::pair<LocalOrderId, std::vector<OrderChange>>> unsynced_changes_;
  std::optional<Instant> unauthorized_since_;
  std::deque<protocol::Height> unsynced_order_heights_;  // When each was sent.
  size_t delayed_publication_count_ = 0;
  // An action's tag is its sequence in the store. These have the last tags, and are not yet in a bundle.
  std::vector<client::QueuedAction> unsent_actions_;
  std::vector<BundleSent::Entry> unsent_entries_;
  std::map<uint64_t, Waiter> waiters_;  // By tag, and so by deadline.
  std::deque<ConditionWaiter> condition_waiters_;
  SharedRead<ApiResult<AccountViewPtr>> account_read_{
      [this](const auto& on_read) { connection_->schedule_read([this, on_read] { start_account_read(on_read); }); }};
};

}  // namespace tuvalo::gateway
