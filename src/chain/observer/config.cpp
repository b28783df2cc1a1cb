#include "observer/config.hpp"

#include <random>

#include "launch/genesis_file.hpp"
#include "net/http.hpp"

namespace tuvalo::observer {
namespace {

constexpr uint64_t min_body_bytes = 1 << 20;

void bind_config(launch::TomlSchema& schema, ObserverConfig& config) {
  schema.require("data_directory", config.data_directory);
  schema.bind("listen", config.listen);
  launch::bind_log_level(schema, config.log_level);
  schema.bind("max_body_bytes", config.max_body_bytes);
  schema.bind("body_directory", config.body_directory);
  schema.bind("verify_proofs", config.verifies_proofs);
  schema.bind("start_height", config.start_height.value, 1);
  schema.bind("thread_count", config.thread_count, 1, 1024);
  schema.bind("upstream_timeout_ms", config.upstream_timeout, 1ms);
  segments::bind_archives(schema, config.archives);
  schema.bind_tables("upstreams", config.upstream_urls,
                     [](launch::TomlSchema& upstream, std::string& url) { upstream.require("url", url); });
}

Result<> validate_config(const ObserverConfig& config) {
  for (const std::string& url : config.upstream_urls) TUVALO_TRY(net::parse_url(url));
  TUVALO_TRY(segments::check_archives(config.archives));
  if (config.max_body_bytes != 0 && config.max_body_bytes < min_body_bytes) {
    return make_error("max_body_bytes must be 0 or at least {}", min_body_bytes);
  }
  if (config.verifies_proofs && config.max_body_bytes == 0) {
    return make_error("verify_proofs needs order bodies, so max_body_bytes must not be 0");
  }
  return {};
}

}  // namespace

Result<ObserverConfig> read_observer_config(const launch::Path& path) {
  ObserverConfig config;
  launch::Path genesis_file;
  std::optional<protocol::ChainId> chain_id;
  TUVALO_TRY(launch::read_toml_file(path, [&](launch::TomlSchema& schema) {
    schema.require("genesis_file", genesis_file);
    schema.bind("chain_id", chain_id);
    bind_config(schema, config);
  }));
  config.genesis = TUVALO_TRY(launch::read_genesis_file(genesis_file, chain_id));
  if (config.upstream_urls.empty()) {
    for (const protocol::GenesisValidator& validator : config.genesis.validators) {
      // The genesis never changes, so one malformed address must not stop every observer.
      const std::string url = "http://" + validator.descriptor.addresses.http;
      if (net::parse_url(url)) config.upstream_urls.push_back(url);
    }
    if (config.upstream_urls.empty())
      return make_error("{} has no valid HTTP address, so {} must list upstreams", genesis_file.string(),
                        path.string());
    std::ranges::shuffle(config.upstream_urls, std::random_device());
  }
  if (const Result<> valid = validate_config(config); !valid) {
    return make_error("{}: {}", path.string(), valid.error().message);
  }
  return config;
}

}  // namespace tuvalo::observer
