#include "node/config_file.hpp"

#include "launch/genesis_file.hpp"
#include "launch/key_files.hpp"
#include "net/http.hpp"
#include "net/loopback.hpp"
#include "net/system_runtime.hpp"

namespace tuvalo::node {
namespace {

using launch::KeyKind;
using launch::Path;
using launch::TomlSchema;

constexpr int64_t max_thread_count = 1024;
// Far below this rate, a lane refuses orders on an idle chain.
constexpr int64_t min_bytes_per_second = 100'000;
// About one small reply a second, which holds a peer's download in progress for a fault test.
constexpr int64_t min_served_bytes_per_second = 1'000;

// The keys of a validator's file that are not part of ValidatorConfig.
struct ValidatorFiles {
  Path genesis_file;
  protocol::ChainId chain_id{};
  Path key_directory;
  std::optional<Path> next_consensus_key_file;
  bool is_operator_network_encrypted = false;
};

size_t bind_core_count(TomlSchema& schema) {
  size_t core_count = net::get_available_core_count();
  schema.bind("core_count", core_count, 1, max_thread_count - 1);
  return core_count;
}

void bind_threads(TomlSchema& schema, ValidatorConfig& config) {
  ThreadCounts& threads = config.threads;
  // Verification threads run only on idle cores, so one more than the cores costs nothing and uses a neighbour's slack.
  const size_t core_count = bind_core_count(schema);
  threads = {.verification = core_count + 1,
             .compute = std::clamp<size_t>(core_count * 3 / 4, 1, 12),
             .peer = std::clamp<size_t>(core_count / 4, 1, 4),
             .ingress = core_count >= 8 ? size_t{4} : 1,
             .has_network_threads = core_count >= 4};
  schema.bind_table("threads", [&](TomlSchema& table) {
    table.bind("verification", threads.verification, 1, max_thread_count);
    table.bind("compute", threads.compute, 1, max_thread_count);
    table.bind("peer", threads.peer, 1, max_thread_count);
    table.bind("ingress", threads.ingress, 1, max_thread_count);
    table.bind("has_network_threads", threads.has_network_threads);
    // The name of `executes_speculatively` up to release 0.5.0.
    table.bind("has_speculation_thread", config.executes_speculatively);
  });
}

void bind_tuning(TomlSchema& schema, ValidatorConfig& config) {
  schema.bind("batch_interval_ms", config.batch_interval);
  schema.bind("deferral_interval_ms", config.deferral_interval);
  schema.bind("executes_speculatively", config.executes_speculatively);
  schema.bind_table("lanes", [&](TomlSchema& table) {
    table.bind("fetch_delay_ms", config.lanes.fetch_delay);
    table.bind("max_guard_push_orders_per_second", config.lanes.max_guard_push_orders_per_second);
    table.bind("max_direct_bytes_per_second", config.lanes.max_direct_bytes_per_second, min_bytes_per_second);
    table.bind("max_pool_bytes", config.lanes.max_pool_bytes, int64_t{16} << 20);
  });
  schema.bind_table("verification", [&](TomlSchema& table) {
    table.bind("step_in_delay_ms", config.verification.hedge_delay);
    table.bind("step_interval_ms", config.verification.hedge_interval);
    table.bind("report_interval_ms", config.verification.report_interval);
    table.bind("checks_every_batch", config.verification.checks_every_batch);
  });
}

void bind_validator(TomlSchema& schema, ValidatorConfig& config, ValidatorFiles& files) {
  schema.require("genesis_file", files.genesis_file);
  schema.require("chain_id", files.chain_id);
  schema.require("key_directory", files.key_directory);
  schema.bind("next_consensus_key_file", files.next_consensus_key_file);
  schema.bind("bootstrap_url", config.bootstrap_url);
  schema.require("data_directory", config.data_directory);
  schema.bind("body_directory", config.body_directory);
  schema.bind("max_body_bytes", config.max_body_bytes, int64_t{1} << 20);
  schema.bind("max_update_bytes", config.max_update_bytes, int64_t{1} << 20);
  schema.bind("update_retention_blocks", config.update_retention_blocks, ledger::min_update_retention_blocks);
  schema.bind("history_retention_blocks", config.history_retention_blocks, storage::group_height_count);
  segments::bind_archives(schema, config.archives);
  schema.bind("max_served_bytes_per_second", config.max_served_bytes_per_second, min_served_bytes_per_second);
  schema.bind_table("listen", [&](TomlSchema& table) {
    table.require("peer", config.listen.peer);
    table.require("sync", config.listen.sync);
    table.require("client", config.listen.client);
    table.require("http", config.listen.http);
    table.require("operator", config.listen.operator_http);
    table.bind("is_operator_network_encrypted", files.is_operator_network_encrypted);
  });
  schema.bind_tables("verifiers", config.verifiers, [](TomlSchema& table, VerifierEndpoint& verifier) {
    table.require("address", verifier.address);
    table.require("tls_key", verifier.tls_key);
  });
  launch::bind_log_level(schema, config.log_level);
  bind_threads(schema, config);
  bind_tuning(schema, config);
}

bool is_inside(const Path& path, const Path& directory) {
  const Path relative_path = path.lexically_relative(directory);
  return !relative_path.empty() && *relative_path.begin() != "..";
}

}  // namespace

Result<ValidatorConfig> read_validator_config(const Path& path) {
  ValidatorConfig config;
  ValidatorFiles files;
  TUVALO_TRY(launch::read_toml_file(path, [&](TomlSchema& schema) { bind_validator(schema, config, files); }));
  if (is_inside(files.key_directory, config.data_directory)) {
    return make_error("{}: key_directory is inside data_directory, whose contents the storage key encrypts",
                      path.string());
  }
  if (!net::is_loopback_host(config.listen.operator_http.host) && !files.is_operator_network_encrypted) {
    return make_error(
        "{}: listen.operator is {}, expected a loopback address: its bearer token travels in plain HTTP. Reach it "
        "through a TLS proxy or an SSH tunnel, or set listen.is_operator_network_encrypted if the address belongs to a "
        "VPN",
        path.string(), to_string(config.listen.operator_http));
  }
  if (config.bootstrap_url) {
    const auto url = net::parse_url(*config.bootstrap_url);
    if (!url) return make_error("{}: bootstrap_url: {}", path.string(), url.error().message);
  }
  if (const Result<> checked = segments::check_archives(config.archives); !checked)
    return make_error("{}: {}", path.string(), checked.error().message);
  // An archive's own links are not resolved, because an unresponsive network file system would block the start.
  std::error_code ignored_error;
  const Path resolved_data_directory = weakly_canonical(config.data_directory, ignored_error);
  for (const segments::ArchiveLocation& archive : config.archives) {
    if (!archive.directory.empty() &&
        (is_inside(archive.directory, config.data_directory) || is_inside(archive.directory, resolved_data_directory)))
      return make_error("{}: the archive {} is inside data_directory", path.string(), archive.directory.string());
  }
  if (config.lanes.fetch_delay <= config.deferral_interval) {
    return make_error("{}: lanes.fetch_delay_ms must exceed deferral_interval_ms", path.string());
  }

  config.genesis = TUVALO_TRY(launch::read_genesis_file(files.genesis_file, files.chain_id));
  const launch::ValidatorKeys keys = TUVALO_TRY(launch::read_validator_keys(files.key_directory));
  config.consensus_keys = {keys.consensus_key};
  if (files.next_consensus_key_file) {
    config.consensus_keys.push_back(
        TUVALO_TRY(launch::read_signing_key(*files.next_consensus_key_file, KeyKind::consensus)));
  }
  const Path tls_key_path = get_key_path(files.key_directory, KeyKind::tls);
  if (std::error_code ignored; !config.verifiers.empty() && exists(tls_key_path, ignored))
    config.verifier_client_seed = TUVALO_TRY(launch::read_key_file(tls_key_path, KeyKind::tls));
  config.storage_key = keys.storage_key;
  config.operator_token = keys.operator_token;
  return config;
}

Result<VerifierConfig> read_verifier_config(const Path& path) {
  VerifierConfig config;
  Path tls_key_file;
  TUVALO_TRY(launch::read_toml_file(path, [&](TomlSchema& schema) {
    schema.require("listen", config.listen_address);
    schema.require("tls_key_file", tls_key_file);
    launch::bind_log_level(schema, config.log_level);
    config.thread_count = bind_core_count(schema);
    schema.bind_tables("validators", config.validators, [](TomlSchema& table, AllowedValidator& validator) {
      table.bind("consensus_key", validator.consensus_key);
      table.bind("tls_key", validator.tls_key);
    });
  }));
  const auto has_key = [](const AllowedValidator& validator) { return validator.consensus_key || validator.tls_key; };
  if (config.validators.empty() || !std::ranges::all_of(config.validators, has_key))
    return make_error("{}: expected at least one [[validators]] table, each with a consensus_key", path.string());
  config.tls_identity = TUVALO_TRY(launch::read_tls_identity(tls_key_file));
  return config;
}

}  // namespace tuvalo::node
