// Everything that belongs to one API key. A request reaches an account only through the registry, by that key.
#pragma once

#include <set>
#include <shared_mutex>

#include "gateway/fair_runner.hpp"
#include "gateway/page_routes.hpp"

namespace tuvalo::gateway {

// The threads' shares of one account, or of all requests without an API key.
struct RequestLane {
  FairRunner loop;
  FairRunner query_runner;
  size_t max_unanswered_count = SIZE_MAX;
  std::atomic<size_t> unanswered_count = 0;
};

// What the accounts share. Each account gets one of the compaction, sync and statement runners.
struct SharedServices {
  net::Loop& loop;
  const Platform& platform;
  ChainConnection& connection;  // For the markets.
  StreamHub& streams;
  MarketDataService& market_data;
  TaskRunner& query_runner;
  TaskRunner& stream_runner;
  std::vector<TaskRunner*> compaction_runners;
  std::vector<TaskRunner*> sync_runners;
  std::vector<TaskRunner*> statement_runners;
  Upstreams upstreams{};
};

// It lives until every thread has stopped, since tasks refer to it.
struct ServedAccount {
  // `on_ready` and `on_failure` are as in AccountEnvironment. `index` selects the runners.
  ServedAccount(const SharedServices& shared, const Config& config, size_t index, Credentials account_credentials,
                AccountIdentity account_identity, std::optional<crypto::ViewerKey> viewer_key,
                std::function<void()> on_ready, std::function<void(const Error&)> on_failure);

  const Credentials credentials;
  const AccountIdentity identity;
  RequestLane lane;
  FairRunner stream_runner;
  FairRunner statement_runner;
  UserStream stream;
  StatementService statement;
  AccountService service;
  Services services;
  std::atomic<bool> is_registered = false;
};

// Thread-safe.
class AccountRegistry {
 public:
  // No registered account may have the same API key or API secret.
  void add(ServedAccount& account);
  void remove(ServedAccount& account);
  // Null for an unknown key. The lookup is by a hash, so its duration does not show a key's prefix.
  ServedAccount* find_account(std::optional<std::string_view> api_key) const;

  // While it is set, any key may belong to an account that has yet to be found.
  void set_listing(bool is_listing) { is_listing_ = is_listing; }
  // An account with this key is being opened or reloaded. The calls of the two must be paired.
  void add_expected_key(std::string_view api_key);
  void remove_expected_key(std::string_view api_key);
  // Whether an account with this key is registered, or may soon be.
  bool is_expected(std::optional<std::string_view> api_key) const;

 private:
  std::atomic<bool> is_listing_ = false;
  mutable std::shared_mutex mutex_;
  std::multiset<crypto::Hash> expected_keys_;
  std::map<crypto::Hash, ServedAccount*> accounts_by_key_;
};

}  // namespace tuvalo::gateway
