// The gateway's configuration file and API credentials. docs/gateway.md lists the keys.
#pragma once

#include "launch/text_file.hpp"
#include "net/address.hpp"
#include "protocol/types.hpp"
#include "util/time.hpp"

namespace tuvalo::gateway {

using launch::Path;

// Where one account's keys and data are.
struct AccountFiles {
  Path key_file;
  std::optional<Path> passphrase_file;
  std::optional<Path> previous_key_file;
  std::optional<Path> previous_passphrase_file;
  std::optional<Path> viewer_key_file;
  Path data_directory;
};

// A market that has another name at the reference venue.
struct ReferenceSymbol {
  std::string symbol;
  std::string reference_symbol;
};

struct Config {
  // Either the genesis file, or the chain id and client addresses of validators.
  std::optional<Path> genesis_file;
  std::optional<protocol::ChainId> chain_id;
  std::optional<net::Address> seed;
  std::vector<net::Address> seeds{};

  // Either the key of one account, or a directory with NAME.key for each of many.
  std::optional<Path> key_file;
  std::optional<Path> accounts_directory;
  std::optional<Path> passphrase_file;
  // Opens the journal once after `key_file` was replaced.
  std::optional<Path> previous_key_file;
  std::optional<Path> previous_passphrase_file;
  Path data_directory;
  net::Address listen{"127.0.0.1", 8470};
  // After it, a request is answered as "outcome unknown".
  Duration request_timeout = 5s;

  // For the statement. The viewer key is needed only if `key_file` holds a trade-only key.
  std::optional<std::string> observer_url;
  std::optional<Path> viewer_key_file;

  // A server with Binance's USD-M futures API, whose order books the gateway passes on.
  std::optional<std::string> reference_url{};
  std::vector<ReferenceSymbol> reference_symbols{};
  Duration reference_poll_interval = 1s;

  // Of each account in `accounts_directory`: its actions a second, and its requests that have no reply yet.
  uint32_t max_account_action_rate = 2'000;
  uint32_t max_account_pending_requests = 1'000;

  size_t get_max_unanswered_count() const { return accounts_directory ? max_account_pending_requests : SIZE_MAX; }
};

// Of the account in `key_file`.
AccountFiles get_account_files(const Config& config);
// Of the account `name` in `accounts_directory`. It always names a passphrase file, so nothing asks the terminal.
AccountFiles find_account_files(const Config& config, const std::string& name);

[[nodiscard]] Result<Config> read_config(const Path& path);
std::string format_config(Config config);

// The configured seeds, and then the validators that the gateway's last run knew.
[[nodiscard]] Result<std::vector<net::Address>> read_seeds(const Config& config);
[[nodiscard]] Result<> write_known_validators(const Path& data_directory, std::vector<net::Address> addresses);

struct Credentials {
  std::string api_key;
  std::string api_secret;
  // A gateway with accounts_directory records both. It serves no other account with these credentials, and `name`
  // tells them from a copy.
  std::optional<std::string> account{};
  std::optional<std::string> name{};
};

[[nodiscard]] Result<Credentials> read_credentials(const Path& data_directory);
// Rewrites the file that credentials.toml links to.
[[nodiscard]] Result<> replace_credentials(const Path& data_directory, Credentials credentials);

// Reads credentials.toml in `data_directory`, and first creates it with random values if it is missing. It
// becomes a symbolic link to a file beside `key_file`, so that a copy of the directory holds no secret.
[[nodiscard]] Result<Credentials> read_or_create_credentials(const Path& data_directory, const Path& key_file);

}  // namespace tuvalo::gateway
