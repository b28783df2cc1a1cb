// One SDK client that the gateway's accounts share, with what is the same for all of them: the markets, and whether
// the validator is known to be current. It passes each account's events to that account alone.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "client/client.hpp"
#include "gateway/markets.hpp"
#include "gateway/shared_read.hpp"

namespace tuvalo::gateway {

inline constexpr Duration tick_interval = 100ms;

using CompletionHandler = std::function<void(const ApiResult<>&)>;

// Of client::Listener's calls, it gets those that name its account.
class AccountListener : public client::Listener {
 public:
  // Called once, when the connection has the markets, which every update needs.
  virtual void add_to_client() = 0;
  // The status, the confirmation or the number of markets has changed.
  virtual void on_connection_change() = 0;
};

struct ConnectionEnvironment {
  net::Loop& loop;
  const Clock& clock;
  crypto::RandomSource& random;
  // Called once, when get_markets() is first set.
  std::function<void()> on_ready;
  // After each read of the markets at a new height.
  std::function<void(const MarketsPtr&)> on_markets;
  // No account can go on.
  std::function<void(const Error&)> on_failure;
  // The message can name any account.
  std::function<void(const Error&)> on_connection_error;
};

// Apart from start() and get_verifier(), use it only on its loop.
class ChainConnection final : private client::Listener {
 public:
  ChainConnection(ConnectionEnvironment environment, client::ClientOptions options)
      : environment_(std::move(environment)), options_(std::move(options)) {}

  void start();

  // Whether `account` has never been attached. A client cannot add an account twice.
  bool can_attach(const protocol::AccountId& account) const { return !listeners_.contains(account); }
  void attach(const protocol::AccountId& account, AccountListener& listener);
  void detach(const protocol::AccountId& account) { listeners_.at(account) = nullptr; }
  size_t get_account_count() const { return listeners_.size(); }
  // The sum over the accounts of OrderStore::get_longest_list_size().
  size_t get_row_count() const { return row_count_; }
  void replace_row_count(size_t old_count, size_t new_count) { row_count_ = row_count_ - old_count + new_count; }

  // The rest needs on_ready or AccountListener::add_to_client().
  client::Client& get_client() const { return *client_; }
  const client::ChainVerifier& get_verifier() const { return *options_.verifier; }
  client::ClientStatus get_status() const;
  // Whether the client has synchronized since its status last changed, and since the process was last paused.
  bool is_confirmed() const;
  uint64_t get_head_time_ms() const { return head_time_ms_; }
  uint64_t get_time_ms() const { return environment_.clock.get_wall_time_ms(); }

  // Runs `start_read` now, or once the earlier reads of all accounts leave room for it. A validator pauses a connection
  // that exceeds its work quota, which would delay every account's orders.
  void schedule_read(Task start_read);

  const MarketsPtr& get_markets() const { return markets_; }
  // Whether no read of the markets has succeeded for a few seconds. All marks then count as stale.
  bool are_markets_outdated() const;
  // Until then, get_markets() has only the markets of the genesis.
  bool has_read_markets() const { return markets_read_time_.has_value(); }
  void refresh_markets();
  // Calls `on_known` once `market` is in get_markets(), or with an error.
  void require_market(protocol::MarketId market, CompletionHandler on_known);

  void on_connection_error(const Error& error) override;

 private:
  void on_preconfirmed(const client::OrderRef& order, const client::PreconfirmedPtr& preconfirmed) override;
  void on_sequenced(const client::OrderRef& order, const client::PreconfirmedPtr& promise) override;
  void on_refused(const client::OrderRef& order, protocol::AdmissionRefusal reason) override;
  void on_saved(const client::OrderRef& order, const client::Saved& saved) override;
  void on_dropped(const client::OrderRef& order) override;
  void on_unknown(const client::OrderRef& order, client::UnknownCause cause) override;
  void on_update(const protocol::ResultHeader& header, const protocol::AccountUpdate& update) override;
  void on_updates_missed(const protocol::AccountId& account, protocol::Height height) override;
  void on_login(const protocol::AccountId& account, bool is_authorized) override;
  void on_result(const protocol::Hashed<protocol::ResultHeader>& header) override { head_time_ms_ = header.time_ms; }
  void on_markets(const protocol::MarketsSnapshot& snapshot) override;
  void on_status(const client::ClientStatus& status) override;

  // The events of a detached account go to a listener that ignores them.
  client::Listener& find_listener(const protocol::AccountId& account);
  void call_listeners(void (AccountListener::*function)());
  void tick();
  bool was_paused() const;
  void confirm_connection();
  void check_protocol_version();
  [[nodiscard]] Result<> set_markets(const protocol::MarketsSnapshot& snapshot);
  void start_markets_read(const CompletionHandler& on_read);

  ConnectionEnvironment environment_;
  client::ClientOptions options_;
  std::shared_ptr<client::Client> client_;
  boost::unordered_flat_map<protocol::AccountId, AccountListener*, FixedBytesHash> listeners_;  // Null once detached.
  client::Listener null_listener_;

  MarketsPtr markets_;
  protocol::Height markets_height_;
  std::optional<Instant> markets_read_time_;
  SharedRead<ApiResult<>> markets_read_{[this](const auto& on_read) { start_markets_read(on_read); }};

  bool is_ready_ = false;
  bool is_stalled_ = false;
  bool is_confirming_ = false;
  bool is_confirmed_ = false;
  uint64_t status_change_count_ = 0;
  uint64_t head_time_ms_ = 0;
  uint64_t tick_count_ = 0;
  Instant tick_time_;
  Instant read_end_time_;  // At the maximum rate, the reads so far would last until then.
  Instant error_log_time_;
  size_t row_count_ = 0;
};

}  // namespace tuvalo::gateway
