// The gateway's account: its client, its orders and the journal of both.
//
// An action is in the journal before it leaves, so after a restart the same signed bytes are resumed. The chain
// executes them at most once, and the client proves their outcome or their drop. The journal is synced in the
// background; derive_chain_order_id() protects the orders whose records a power loss takes.
#pragma once

#include "client/client.hpp"
#include "gateway/config.hpp"
#include "gateway/journal.hpp"
#include "gateway/pending_settings.hpp"
#include "gateway/request_queue.hpp"
#include "gateway/stream_hub.hpp"

namespace tuvalo::gateway {

// `dropped`: the action had no effect and never will.
TUVALO_NAMED_ENUM(Progress, preconfirmed, executed, dropped)
// Every error but ErrorCode::outcome_unknown means that the action is proven to have had no effect.
using ProgressHandler = std::function<void(ApiResult<Progress>)>;

using AccountViewPtr = std::shared_ptr<const protocol::AccountView>;
using AccountHandler = std::function<void(const ApiResult<AccountViewPtr>&)>;

struct Submission {
  protocol::TradingAction action;
  protocol::MarketId market = 0;
  bool awaits_outcome = true;  // If false, the pre-confirmation is reported instead of the outcome.
  std::string order_name{};
  // Of a cancel or a modify. If that order ends before the pre-confirmation, the outcome is reported.
  std::optional<LocalOrderId> changed_order_id{};
};

struct AccountEnvironment {
  net::Loop& loop;
  JournalEnvironment disk;
  const Clock& clock;
  StreamHub& streams;
  // After each read of the markets at a new height.
  std::function<void(const MarketsPtr&)> on_markets;
  // Exactly one of these is called first. After `on_failure` nothing more is sent.
  std::function<void()> on_ready;
  std::function<void(const Error&)> on_failure;
};

// Apart from start() and stop(), use it only on its loop, and only after on_ready.
class AccountService final : private client::Listener {
 public:
  AccountService(AccountEnvironment environment, Duration request_timeout)
      : environment_(std::move(environment)),
        request_timeout_(request_timeout),
        journal_(environment_.disk, environment_.loop, [this](const Error& error) { fail(error); }) {}

  [[nodiscard]] Result<> start(const Path& journal_directory, const crypto::SecretKey& journal_key,
                               client::ClientOptions options, const crypto::SigningKey& key,
                               const protocol::AccountId& account);
  // Records that this run lost no order. Call it once all threads have stopped, unless the service has failed.
  [[nodiscard]] Result<> stop();

  const OrderStore& get_store() const { return store_; }
  const MarketsPtr& get_markets() const { return markets_; }
  client::ClientStatus get_status() const { return client_->get_status(); }
  uint64_t get_time_ms() const { return environment_.clock.get_wall_time_ms(); }

  // Also restores the name of an order that the gateway knew only from the chain. Returns null for an unused name, and
  // fails for a name whose order the gateway has not seen.
  [[nodiscard]] ApiResult<const Order*> resolve_order_name(const std::string& name);
  // Fails while a name that the journal shows as unused may belong to an order that a power loss took from it.
  [[nodiscard]] ApiResult<> check_unused_names() const;
  // The trader's word that no order from before the outage will be sent again.
  void acknowledge_outage();

  void enqueue(QueuedRequest request);
  // Whether `order` may be passed to submit() now.
  bool is_ready_for(const protocol::PlaceOrder& order) const;
  const PendingSettings& get_pending_settings() const { return pending_settings_; }
  // Call it from an enqueued request, except to cancel a known order. Unless it fails, it calls `on_progress` once.
  [[nodiscard]] ApiResult<> submit(Submission submission, ProgressHandler on_progress);

  // Calls `on_settled` once the order is no longer pending, or with an error after the request timeout.
  void wait_for_outcome(LocalOrderId id, std::function<void(ApiResult<>)> on_settled);
  // Reads balances and positions, without open orders. Concurrent calls share a read that starts after each of them.
  void read_account(AccountHandler on_read);

 private:
  struct Waiter {
    Instant deadline;
    protocol::MarketId market = 0;
    bool awaits_outcome = true;
    std::optional<LocalOrderId> changed_order_id;
    ProgressHandler on_progress;
    std::optional<protocol::AdmissionRefusal> admission_refusal{};
  };
  struct OrderWaiter {
    Instant deadline;
    LocalOrderId id = 0;
    std::function<void(ApiResult<>)> on_settled;
  };

  void on_preconfirmed(const client::OrderRef& order, const client::PreconfirmedPtr& preconfirmed) override;
  void on_refused(const client::OrderRef& order, protocol::AdmissionRefusal reason) override;
  void on_saved(const client::OrderRef& order, const client::Saved& saved) override;
  void on_dropped(const client::OrderRef& order) override;
  void on_unknown(const client::OrderRef& order, client::UnknownCause cause) override;
  void on_update(const protocol::ResultHeader& header, const protocol::AccountUpdate& update) override;
  void on_updates_missed(const protocol::AccountId& account, protocol::Height height) override;
  void on_login(const protocol::AccountId& account, bool is_authorized) override;
  void on_status(const client::ClientStatus& status) override;
  void on_connection_error(const Error& error) override;

  Result<> open_journal(const Path& directory, const crypto::SecretKey& key);
  void add_account();
  void refresh_markets();
  void load_account();
  void check_readiness();
  void check_protocol_version();
  void tick();
  void complete(uint64_t tag, const ApiResult<Progress>& progress);
  void complete_order_waiters();
  tl::unexpected<ApiError> make_timeout_error() const;
  void apply(const Record& record);
  void publish_account_changes(std::vector<AccountChange> changes);
  void send_actions();
  void sync_journal();
  void start_account_read();
  void resolve_action(const client::OrderRef& order, const ApiResult<Progress>& progress);
  void fail(const Error& error);
  static uint64_t get_time_us();

  AccountEnvironment environment_;
  Duration request_timeout_;
  std::shared_ptr<client::ChainVerifier> verifier_;
  std::optional<crypto::SigningKey> key_;
  protocol::AccountId account_{};
  std::shared_ptr<client::Client> client_;
  Journal journal_;
  OrderStore store_;
  MarketsPtr markets_;
  protocol::Height markets_height_;
  PendingSettings pending_settings_;
  RequestQueue requests_;

  bool is_account_added_ = false;
  bool has_logged_in_ = false;
  bool is_ready_ = false;
  bool has_failed_ = false;
  bool is_loading_account_ = false;
  bool is_reading_markets_ = false;
  bool is_reading_account_ = false;
  bool is_stalled_ = false;
  std::optional<Instant> unauthorized_since_;
  Instant error_log_time_;
  uint64_t tick_count_ = 0;
  std::deque<protocol::Height> unsynced_order_heights_;  // When each was sent.
  size_t delayed_publication_count_ = 0;
  uint64_t last_tag_ = 0;
  std::vector<Record> unsent_records_;  // The actions with the last tags: in the store, but not yet signed.
  std::map<uint64_t, Waiter> waiters_;  // By tag, and so by deadline.
  std::deque<OrderWaiter> order_waiters_;
  std::vector<AccountHandler> account_readers_;  // They share the next read.
};

}  // namespace tuvalo::gateway
