// The gateway's account: its client, its orders and the journal of both.
//
// An action is in the journal before it leaves, so after a restart the same signed bytes are resumed. The chain
// executes them at most once, and the client proves their outcome or their drop.
#pragma once

#include "client/client.hpp"
#include "gateway/config.hpp"
#include "gateway/price_history.hpp"
#include "gateway/user_stream.hpp"
#include "storage/record_journal.hpp"

namespace tuvalo::gateway {

// `dropped`: the action had no effect and never will.
TUVALO_NAMED_ENUM(Progress, preconfirmed, executed, dropped)
// A refusal, by a validator or by the chain, is an error, and so is a timeout.
using ProgressHandler = std::function<void(ApiResult<Progress>)>;

struct AccountEnvironment {
  net::Loop& loop;
  TaskRunner& disk_runner;
  const Clock& clock;
  UserStream& stream;
  // Exactly one of these is called first. After `on_failure` nothing more is sent.
  std::function<void()> on_ready;
  std::function<void(const Error&)> on_failure;
};

// Apart from start(), use it only on its loop, and only after on_ready.
class AccountService final : private client::Listener {
 public:
  AccountService(AccountEnvironment environment, Duration request_timeout)
      : environment_(std::move(environment)), request_timeout_(request_timeout) {}

  [[nodiscard]] Result<> start(const Path& journal_directory, client::ClientOptions options,
                               const crypto::SigningKey& key, const protocol::AccountId& account);

  const protocol::AccountId& get_account_id() const { return account_; }
  const OrderStore& get_store() const { return store_; }
  const MarketsPtr& get_markets() const { return markets_; }
  const PriceHistory& get_price_history() const { return price_history_; }
  client::ClientStatus get_status() const { return client_->get_status(); }
  uint64_t get_time_ms() const { return environment_.clock.get_wall_time_ms(); }

  // Calls `on_progress` once, unless this fails: at the pre-confirmation if `awaits_outcome` is false, else at the end.
  [[nodiscard]] ApiResult<> submit(const protocol::TradingAction& action, std::string order_name, bool awaits_outcome,
                                   ProgressHandler on_progress);
  // Calls `on_settled` once the order is no longer pending, or with an error after the request timeout.
  void wait_for_outcome(protocol::ClientOrderId id, std::function<void(ApiResult<>)> on_settled);
  void read_account(std::function<void(ApiResult<protocol::AccountView>)> on_read);

 private:
  struct Waiter {
    Instant deadline;
    bool awaits_outcome = true;
    ProgressHandler on_progress;
  };
  struct OrderWaiter {
    Instant deadline;
    protocol::ClientOrderId id = 0;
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

  Result<> open_journal(const Path& directory);
  void add_account();
  void refresh_markets();
  void load_account();
  void check_readiness();
  void tick();
  void complete(uint64_t tag, const ApiResult<Progress>& progress);
  void complete_order_waiters();
  tl::unexpected<ApiError> make_timeout_error() const;
  void apply(const Record& record);
  void flush_journal();
  void compact_journal();
  void run_on_disk(storage::RecordJournal::BackgroundTask task);
  void fail(const Error& error);
  static uint64_t get_time_us();

  AccountEnvironment environment_;
  Duration request_timeout_;
  std::shared_ptr<client::ChainVerifier> verifier_;
  std::optional<crypto::SigningKey> key_;
  protocol::AccountId account_{};
  std::shared_ptr<client::Client> client_;
  std::optional<storage::RecordJournal> journal_;
  OrderStore store_;
  MarketsPtr markets_;
  PriceHistory price_history_;

  bool is_account_added_ = false;
  bool has_logged_in_ = false;
  bool is_ready_ = false;
  bool has_failed_ = false;
  bool is_loading_account_ = false;
  bool is_reading_markets_ = false;
  bool is_stalled_ = false;
  std::optional<Instant> unauthorized_since_;
  Instant error_log_time_;
  uint64_t tick_count_ = 0;
  uint64_t synced_byte_count_ = 0;
  uint64_t last_tag_ = 0;
  std::map<uint64_t, Waiter> waiters_;  // By tag, and so by deadline.
  std::deque<OrderWaiter> order_waiters_;
};

}  // namespace tuvalo::gateway
