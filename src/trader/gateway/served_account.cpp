#include "gateway/served_account.hpp"

#include "util/assert.hpp"

namespace tuvalo::gateway {
namespace {

crypto::Hash hash_api_key(std::string_view api_key) {
  return crypto::compute_tagged_hash("tuvalo/api-key", to_bytes(api_key));
}

TaskRunner& select_runner(const std::vector<TaskRunner*>& runners, size_t index) {
  return *runners[index % runners.size()];
}

AccountSettings make_settings(const Config& config) {
  if (!config.accounts_directory) return {config.request_timeout};
  return {config.request_timeout, config.max_account_action_rate, true};
}

}  // namespace

ServedAccount::ServedAccount(const SharedServices& shared, const Config& config, size_t index,
                             Credentials account_credentials, AccountIdentity account_identity,
                             std::optional<crypto::ViewerKey> viewer_key, std::function<void()> on_ready,
                             std::function<void(const Error&)> on_failure)
    : credentials(std::move(account_credentials)),
      identity(std::move(account_identity)),
      lane{{shared.loop, shared.platform.clock},
           {shared.query_runner, shared.platform.clock},
           config.get_max_unanswered_count()},
      stream_runner(shared.stream_runner, shared.platform.clock),
      statement_runner(select_runner(shared.statement_runners, index), shared.platform.clock),
      stream(shared.streams, credentials.api_secret, stream_runner, shared.platform.clock),
      statement(shared.platform, statement_runner, shared.query_runner, identity.chain_id, std::move(viewer_key)),
      service({shared.loop, shared.platform, select_runner(shared.sync_runners, index),
               select_runner(shared.compaction_runners, index), stream, statement, std::move(on_ready),
               std::move(on_failure)},
              make_settings(config)),
      services{{shared.connection, lane.query_runner, shared.market_data, shared.upstreams},
               service,
               stream,
               statement,
               identity} {}

void AccountRegistry::add(ServedAccount& account) {
  const crypto::Hash key = hash_api_key(account.credentials.api_key);
  const std::lock_guard lock(mutex_);
  const bool is_unique = accounts_by_key_.emplace(key, &account).second && account.stream.add_to_hub();
  TUVALO_ASSERT(is_unique);
  account.is_registered = true;
}

void AccountRegistry::remove(ServedAccount& account) {
  const std::lock_guard lock(mutex_);
  if (!account.is_registered.exchange(false)) return;
  accounts_by_key_.erase(hash_api_key(account.credentials.api_key));
  account.stream.remove_from_hub();
}

void AccountRegistry::add_expected_key(std::string_view api_key) {
  const std::lock_guard lock(mutex_);
  expected_keys_.insert(hash_api_key(api_key));
}

void AccountRegistry::remove_expected_key(std::string_view api_key) {
  const std::lock_guard lock(mutex_);
  expected_keys_.extract(hash_api_key(api_key));
}

bool AccountRegistry::is_expected(std::optional<std::string_view> api_key) const {
  if (!api_key) return false;
  if (is_listing_) return true;
  const crypto::Hash key = hash_api_key(*api_key);
  const std::shared_lock lock(mutex_);
  return expected_keys_.contains(key) || accounts_by_key_.contains(key);
}

ServedAccount* AccountRegistry::find_account(std::optional<std::string_view> api_key) const {
  if (!api_key) return nullptr;
  const crypto::Hash key = hash_api_key(*api_key);
  const std::shared_lock lock(mutex_);
  const auto found = accounts_by_key_.find(key);
  return found != accounts_by_key_.end() ? found->second : nullptr;
}

}  // namespace tuvalo::gateway
