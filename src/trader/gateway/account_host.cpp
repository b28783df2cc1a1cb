#include "gateway/account_host.hpp"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/predicate.hpp>

#include "gateway/journal_key.hpp"

namespace tuvalo::gateway {
namespace {

constexpr size_t max_extra_connection_count = 31;

using WriteTimes = std::map<std::string, std::filesystem::file_time_type>;

Result<std::optional<crypto::ViewerKey>> find_viewer_key(const AccountFiles& files, const wallet::KeyFile& key_file) {
  if (const auto* keys = std::get_if<crypto::TraderKeys>(&key_file)) return keys->viewer_key;
  if (!files.viewer_key_file) return std::nullopt;
  const std::string path = files.viewer_key_file->string();
  const auto key = crypto::parse_viewer_key(TUVALO_TRY(launch::read_text_file(path, launch::FileAccess::owner_only)));
  if (!key) return make_error("{}: {}", path, key.error().message);
  if (key->account_id != wallet::get_signer(key_file).account)
    return make_error("{} is for another account than key_file", path);
  return *key;
}

Result<crypto::SigningKey> read_previous_key(const AccountFiles& files) {
  if (!files.previous_key_file) return make_error("it is not set");
  const Path passphrase_path = files.previous_passphrase_file.value_or(files.passphrase_file.value_or(Path()));
  return wallet::get_signer(TUVALO_TRY(wallet::read_key_file(*files.previous_key_file, passphrase_path))).key;
}

Result<> open_journal(ServedAccount& account, const AccountFiles& files, const wallet::KeyFile& key_file) {
  const wallet::TradeKey signer = wallet::get_signer(key_file);
  const Path directory = files.data_directory / "journal";
  const crypto::SecretKey journal_key =
      TUVALO_TRY(load_journal_key(directory, signer.key, [&] { return read_previous_key(files); }));
  return account.service.open(directory, journal_key, account.identity.chain_id, signer.key, signer.account);
}

void log_failure(const std::string& name, const Error& error) { spdlog::error("account {}: {}", name, error.message); }

// By name, without the extension. It warns of a file that is named like a key file but is none. That takes two scans,
// counted in `ignored_counts`, since a key file is written under such a name first.
Result<WriteTimes> list_key_files(const Path& directory, std::map<Path, size_t>& ignored_counts) {
  WriteTimes times;
  std::map<Path, size_t> previous_counts = std::exchange(ignored_counts, {});
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const Path& path = entry->path();
    const std::string file_name = path.filename();
    if (file_name.starts_with('.') || !boost::icontains(file_name, ".key", std::locale::classic())) continue;
    std::error_code file_error;
    const auto write_time = entry->last_write_time(file_error);
    if (path.extension() == ".key" && !file_error && entry->is_regular_file(file_error)) {
      times.emplace(path.stem(), write_time);
    } else if (ignored_counts.emplace(path, previous_counts[path] + 1).first->second == 2) {
      spdlog::warn("{} is ignored: expected a regular file, or a link to one, named NAME.key", path.string());
    }
  }
  if (error) return make_error("cannot list accounts_directory {}: {}", directory.string(), error.message());
  return times;
}

}  // namespace

AccountHost::AccountHost(const Config& config, SharedServices shared, AccountRegistry& registry,
                         ConnectionFactory create_connection)
    : config_(config),
      shared_(std::move(shared)),
      registry_(registry),
      create_connection_(std::move(create_connection)) {}

Result<ServedAccount*> AccountHost::register_account(const AccountFiles& files, const wallet::KeyFile& key_file,
                                                     Credentials credentials, std::function<void()> on_ready,
                                                     std::function<void(const Error&)> on_failure) {
  std::optional<crypto::ViewerKey> viewer_key = TUVALO_TRY(find_viewer_key(files, key_file));
  AccountIdentity identity{
      wallet::get_signer(key_file).account, shared_.connection.get_verifier().get_chain_id(), {}, config_.genesis_file};
  if (std::holds_alternative<crypto::TraderKeys>(key_file)) identity.account_key_file = files.key_file;
  const std::lock_guard lock(mutex_);
  ServedAccount& account =
      accounts_.emplace_back(shared_, config_, accounts_.size(), std::move(credentials), std::move(identity),
                             std::move(viewer_key), std::move(on_ready), std::move(on_failure));
  registry_.add(account);
  return &account;
}

Result<> AccountHost::start_account(ServedAccount& account, const AccountFiles& files,
                                    const wallet::KeyFile& key_file) {
  TUVALO_TRY(open_journal(account, files, key_file));
  shared_.loop.post([this, &account] { attach_account(account); });
  return {};
}

void AccountHost::attach_account(ServedAccount& account) {
  const protocol::AccountId& id = account.identity.account;
  if (shared_.connection.can_attach(id)) return account.service.attach(shared_.connection);
  for (const std::unique_ptr<ChainConnection>& connection : extra_connections_) {
    if (connection->can_attach(id)) return account.service.attach(*connection);
  }
  if (extra_connections_.size() == max_extra_connection_count) {
    return account.service.fail({fmt::format("the account was loaded {} times in this run; restart the gateway",
                                             max_extra_connection_count + 1)});
  }
  account.service.attach(*extra_connections_.emplace_back(create_connection_()));
}

Result<> AccountHost::scan_directory(WorkerPool& pool) {
  const WriteTimes times = TUVALO_TRY(list_key_files(*config_.accounts_directory, ignored_file_counts_));
  // No account opens during the scan, so a name with recorded credentials precedes every duplicate, as in the last run.
  const std::lock_guard lock(mutex_);
  std::vector<std::string> reloaded_api_keys;
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto current = next++;
    auto& [name, entry] = *current;
    const auto found = times.find(name);
    if (entry.is_busy || (found != times.end() && found->second == entry.write_time)) continue;
    if (found == times.end() || entry.account == nullptr) claims_.remove(name);
    if (entry.account != nullptr) {
      close_entry(name, entry, found != times.end());
    } else {
      if (entry.reloaded_api_key) reloaded_api_keys.push_back(*entry.reloaded_api_key);
      entries_.erase(current);
    }
  }
  for (const auto& [name, write_time] : times) {
    const auto [added, is_new] = entries_.try_emplace(name);
    if (!is_new) continue;
    added->second.write_time = write_time;
    added->second.is_busy = true;
    // open_account() reports the errors of both calls.
    const Result<Credentials> credentials = read_credentials(find_account_files(config_, name).data_directory);
    if (credentials && credentials->account && credentials->name == name)
      static_cast<void>(claims_.add(name, *credentials));
    if (credentials) registry_.add_expected_key(credentials->api_key);
    pool.post([this, added, credentials] {
      if (const Result<> opened = open_account(added->first, added->second); !opened)
        log_failure(added->first, opened.error());
      if (credentials) registry_.remove_expected_key(credentials->api_key);
      added->second.is_busy = false;
    });
  }
  for (const std::string& api_key : reloaded_api_keys) registry_.remove_expected_key(api_key);
  return {};
}

Result<> AccountHost::open_account(const std::string& name, KeyFileEntry& entry) {
  const AccountFiles files = find_account_files(config_, name);
  const wallet::KeyFile key_file = TUVALO_TRY(wallet::read_key_file(files.key_file, *files.passphrase_file));
  Credentials credentials = TUVALO_TRY(read_or_create_credentials(files.data_directory, files.key_file));
  const std::optional<std::string> recorded_account =
      std::exchange(credentials.account, crypto::format_account_id(wallet::get_signer(key_file).account));
  if (recorded_account && recorded_account != credentials.account) {
    return make_error(
        "the credentials in {} belong to another account than {}; use another name, or move that directory away",
        files.data_directory.string(), files.key_file.string());
  }
  const bool is_recorded = std::exchange(credentials.name, name) == name && recorded_account;
  std::unique_lock lock(mutex_);
  TUVALO_TRY(claims_.add(name, credentials));
  lock.unlock();
  entry.account = TUVALO_TRY(register_account(
      files, key_file, credentials, [name] { spdlog::info("account {} is ready", name); },
      std::bind_front(log_failure, name)));
  // An older journal first shows whether the key file is for its account.
  Result<> opened = open_journal(*entry.account, files, key_file);
  if (opened && !is_recorded) opened = replace_credentials(files.data_directory, std::move(credentials));
  // After an error the account stays registered, so that its requests get the cause.
  shared_.loop.post([this, account = entry.account, opened] {
    opened ? attach_account(*account) : account->service.fail(opened.error());
  });
  return {};
}

void AccountHost::close_entry(const std::string& name, KeyFileEntry& entry, bool is_reloaded) {
  ServedAccount& account = *std::exchange(entry.account, nullptr);
  entry.is_busy = true;
  entry.write_time = std::filesystem::file_time_type::min();
  if (is_reloaded) registry_.add_expected_key(entry.reloaded_api_key.emplace(account.credentials.api_key));
  registry_.remove(account);
  shared_.loop.post([&account, &entry, name, is_reloaded] {
    account.service.close(
        [&entry, name] {
          spdlog::info("account {} is closed", name);
          entry.is_busy = false;
        },
        is_reloaded);
  });
}

Result<> AccountHost::stop(WorkerPool& pool) {
  std::vector<Result<>> results(accounts_.size());
  pool.run_for_each(accounts_.size(), 1, [&](size_t index) { results[index] = accounts_[index].service.stop(); });
  for (Result<>& result : results) TUVALO_TRY(std::move(result));
  return {};
}

}  // namespace tuvalo::gateway
