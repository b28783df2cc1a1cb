#include "gateway/config.hpp"

#include "crypto/random.hpp"
#include "gateway/request_guard.hpp"
#include "launch/toml_schema.hpp"

namespace tuvalo::gateway {
namespace {

constexpr size_t min_credential_length = 32;
constexpr const char* credentials_file = "credentials.toml";
constexpr const char* known_validators_file = "validators.toml";

void bind_seeds(launch::TomlSchema& schema, std::vector<net::Address>& seeds) {
  schema.bind_tables("seeds", seeds,
                     [](launch::TomlSchema& seed, net::Address& address) { seed.require("address", address); });
}

void bind_config(launch::TomlSchema& schema, Config& config) {
  schema.bind("genesis_file", config.genesis_file);
  schema.bind("chain_id", config.chain_id);
  schema.bind("seed", config.seed);
  bind_seeds(schema, config.seeds);
  schema.bind("key_file", config.key_file);
  schema.bind("accounts_directory", config.accounts_directory);
  schema.bind("passphrase_file", config.passphrase_file);
  schema.bind("previous_key_file", config.previous_key_file);
  schema.bind("previous_passphrase_file", config.previous_passphrase_file);
  schema.require("data_directory", config.data_directory);
  schema.bind("listen", config.listen);
  schema.bind("request_timeout_ms", config.request_timeout, 100ms);
  schema.bind("observer_url", config.observer_url);
  schema.bind("viewer_key_file", config.viewer_key_file);
  schema.bind("reference_url", config.reference_url);
  if (config.reference_url) {
    schema.bind("reference_poll_interval_ms", config.reference_poll_interval, 50ms);
    schema.bind_tables("reference_symbols", config.reference_symbols,
                       [](launch::TomlSchema& table, ReferenceSymbol& entry) {
                         table.require("symbol", entry.symbol);
                         table.require("reference_symbol", entry.reference_symbol);
                       });
  }
  // It also limits the requests without an API key.
  schema.bind("max_account_pending_requests", config.max_account_pending_requests, 1, 1'000'000);
  if (!config.accounts_directory) return;
  schema.bind("max_account_action_rate", config.max_account_action_rate, 200, 1'000'000);
}

void bind_credentials(launch::TomlSchema& schema, Credentials& credentials) {
  schema.require("api_key", credentials.api_key);
  schema.require("api_secret", credentials.api_secret);
  schema.bind("account", credentials.account);
  schema.bind("name", credentials.name);
}

std::string format_credentials(Credentials credentials) {
  return launch::format_toml([&](launch::TomlSchema& schema) { bind_credentials(schema, credentials); });
}

Result<> validate_config(const Config& config) {
  if (!config.genesis_file && !(config.chain_id && (config.seed || !config.seeds.empty()))) {
    return make_error("expected genesis_file, or chain_id with seed or seeds");
  }
  if (config.key_file.has_value() == config.accounts_directory.has_value())
    return make_error("expected either key_file or accounts_directory");
  if (config.accounts_directory &&
      (config.previous_key_file || config.previous_passphrase_file || config.viewer_key_file)) {
    return make_error(
        "previous_key_file, previous_passphrase_file and viewer_key_file need key_file; in accounts_directory, use "
        "NAME.previous-key, NAME.previous-passphrase and NAME.viewer-key");
  }
  if (!is_loopback_name(config.listen.host)) {
    return make_error("listen is {}, expected a loopback address: the API is not encrypted", to_string(config.listen));
  }
  if (config.request_timeout > 25s) return make_error("request_timeout_ms is above 25000");
  if (config.observer_url) TUVALO_TRY(net::parse_url(*config.observer_url));
  if (config.reference_url) TUVALO_TRY(net::parse_url(*config.reference_url));
  return {};
}

// Every step leaves `path` readable.
Result<> move_behind_link(const Path& path, const Path& directory) {
  const Path target =
      directory / fmt::format("credentials-{}.toml", to_hex(crypto::get_system_random().generate_bytes<8>()));
  TUVALO_TRY(
      launch::create_text_file(target, TUVALO_TRY(launch::read_text_file(path)), launch::FileAccess::owner_only));
  const Path link = path.parent_path() / (target.stem().string() + ".link");
  std::error_code error;
  const Path relative_target = std::filesystem::relative(target, absolute(path).parent_path(), error);
  if (!error) std::filesystem::create_symlink(relative_target, link, error);
  if (!error) std::filesystem::rename(link, path, error);
  if (!error) return {};
  const std::string cause = error.message();
  std::filesystem::remove(target, error);
  return make_error("cannot link to {}: {}", target.string(), cause);
}

}  // namespace

Result<Config> read_config(const Path& path) {
  Config config;
  TUVALO_TRY(launch::read_toml_file(path, [&](launch::TomlSchema& schema) { bind_config(schema, config); }));
  if (const Result<> valid = validate_config(config); !valid) {
    return make_error("{}: {}", path.string(), valid.error().message);
  }
  return config;
}

AccountFiles get_account_files(const Config& config) {
  return {*config.key_file,       config.passphrase_file, config.previous_key_file, config.previous_passphrase_file,
          config.viewer_key_file, config.data_directory};
}

AccountFiles find_account_files(const Config& config, const std::string& name) {
  const auto get_path = [&](const char* extension) { return *config.accounts_directory / (name + extension); };
  const auto find_file = [&](const char* extension) {
    std::error_code error;
    return std::filesystem::exists(get_path(extension), error) ? std::optional(get_path(extension)) : std::nullopt;
  };
  return {get_path(".key"),
          find_file(".passphrase").value_or(config.passphrase_file.value_or(get_path(".passphrase"))),
          find_file(".previous-key"),
          find_file(".previous-passphrase"),
          find_file(".viewer-key"),
          config.data_directory / "accounts" / name};
}

std::string format_config(Config config) {
  return launch::format_toml([&](launch::TomlSchema& schema) { bind_config(schema, config); });
}

Result<std::vector<net::Address>> read_seeds(const Config& config) {
  const Path path = config.data_directory / known_validators_file;
  std::vector<net::Address> seeds;
  if (std::error_code error; std::filesystem::exists(path, error)) {
    TUVALO_TRY(launch::read_toml_file(path, [&](launch::TomlSchema& schema) { bind_seeds(schema, seeds); }));
  }
  seeds.insert(seeds.begin(), config.seeds.begin(), config.seeds.end());
  if (config.seed) seeds.insert(seeds.begin(), *config.seed);
  return seeds;
}

Result<> write_known_validators(const Path& data_directory, std::vector<net::Address> addresses) {
  return launch::replace_text_file(
      data_directory / known_validators_file,
      launch::format_toml([&](launch::TomlSchema& schema) { bind_seeds(schema, addresses); }));
}

Result<Credentials> read_credentials(const Path& data_directory) {
  const Path path = data_directory / credentials_file;
  Credentials credentials;
  TUVALO_TRY(launch::read_toml_file(
      path, [&](launch::TomlSchema& schema) { bind_credentials(schema, credentials); },
      launch::FileAccess::owner_only));
  if (std::min(credentials.api_key.size(), credentials.api_secret.size()) < min_credential_length) {
    return make_error("{}: api_key and api_secret need at least {} characters", path.string(), min_credential_length);
  }
  return credentials;
}

Result<> replace_credentials(const Path& data_directory, Credentials credentials) {
  const Path path = data_directory / credentials_file;
  std::error_code error;
  const Path target = std::filesystem::canonical(path, error);
  if (error) return make_error("cannot resolve {}: {}", path.string(), error.message());
  return launch::replace_text_file(target, format_credentials(std::move(credentials)), launch::FileAccess::owner_only);
}

Result<Credentials> read_or_create_credentials(const Path& data_directory, const Path& key_file) {
  const Path path = data_directory / credentials_file;
  if (std::error_code error; !std::filesystem::exists(path, error)) {
    if (const Path target = std::filesystem::read_symlink(path, error); !error) {
      return make_error("{} links to {}, which is missing: restore it, or delete the link to get new credentials",
                        path.string(), target.string());
    }
    crypto::RandomSource& random = crypto::get_system_random();
    const Credentials created{to_hex(random.generate_bytes<32>()), to_hex(random.generate_bytes<32>())};
    TUVALO_TRY(launch::create_text_file(path, format_credentials(created), launch::FileAccess::owner_only));
  }
  Credentials credentials = TUVALO_TRY(read_credentials(data_directory));
  if (std::error_code error; !std::filesystem::is_symlink(path, error)) {
    if (const Result<> moved = move_behind_link(path, key_file.parent_path()); !moved) {
      return make_error(
          "the API secret cannot be stored beside key_file ({}); move {} out of the data directory, and "
          "leave a symbolic link to it",
          moved.error().message, path.string());
    }
  }
  return credentials;
}

}  // namespace tuvalo::gateway
