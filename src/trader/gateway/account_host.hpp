// Opens, attaches and closes the gateway's accounts, and keeps them equal to the key files in `accounts_directory`.
#pragma once

#include "gateway/account_claims.hpp"
#include "gateway/served_account.hpp"
#include "wallet/key_file.hpp"

namespace tuvalo::gateway {

class AccountHost {
 public:
  using ConnectionFactory = std::function<std::unique_ptr<ChainConnection>()>;

  // `create_connection` serves the accounts that return after `shared.connection` has had them.
  AccountHost(const Config& config, SharedServices shared, AccountRegistry& registry,
              ConnectionFactory create_connection);

  // Reads the viewer key, and registers the account. The handlers are as in AccountEnvironment.
  [[nodiscard]] Result<ServedAccount*> register_account(const AccountFiles& files, const wallet::KeyFile& key_file,
                                                        Credentials credentials, std::function<void()> on_ready,
                                                        std::function<void(const Error&)> on_failure);
  // Opens the journal, and attaches the account to a connection. It blocks on the disk.
  [[nodiscard]] Result<> start_account(ServedAccount& account, const AccountFiles& files,
                                       const wallet::KeyFile& key_file);

  // Starts the accounts of new key files on `pool`, and closes those whose file is gone or has changed. A later call
  // starts the latter again. Call it from one thread. It changes nothing if the directory cannot be listed.
  [[nodiscard]] Result<> scan_directory(WorkerPool& pool);
  // Closes every journal. Call it once all threads have stopped.
  [[nodiscard]] Result<> stop(WorkerPool& pool);

 private:
  struct KeyFileEntry {
    std::filesystem::file_time_type write_time;
    ServedAccount* account = nullptr;             // Null if it could not be registered, or was closed.
    std::atomic<bool> is_busy = false;            // It is being opened or closed, and only that task may use `account`.
    std::optional<std::string> reloaded_api_key;  // The registry expects it until the account is opened again.
  };

  // Fails if the credentials are recorded for another account, or if another name has them or the account.
  Result<> open_account(const std::string& name, KeyFileEntry& entry);
  void close_entry(const std::string& name, KeyFileEntry& entry, bool is_reloaded);
  void attach_account(ServedAccount& account);

  const Config& config_;
  SharedServices shared_;
  AccountRegistry& registry_;
  ConnectionFactory create_connection_;
  std::vector<std::unique_ptr<ChainConnection>> extra_connections_;  // Used on the loop.
  std::map<std::string, KeyFileEntry> entries_;                      // By the account's name.
  std::map<Path, size_t> ignored_file_counts_;
  std::mutex mutex_;  // Guards the members below.
  AccountClaims claims_;
  std::deque<ServedAccount> accounts_;
};

}  // namespace tuvalo::gateway
