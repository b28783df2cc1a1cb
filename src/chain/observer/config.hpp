// An observer's configuration file. docs/observer.md explains each setting.
#pragma once

#include "launch/log_level.hpp"
#include "net/address.hpp"
#include "protocol/genesis.hpp"
#include "segments/archive_location.hpp"
#include "util/time.hpp"

namespace tuvalo::observer {

struct ObserverConfig {
  protocol::Genesis genesis;
  launch::Path data_directory;
  net::Address listen{"127.0.0.1", 8080};
  std::vector<std::string> upstream_urls;        // of validators or observers
  uint64_t max_body_bytes = uint64_t{64} << 30;  // zero fetches no order bodies
  launch::Path body_directory{};                 // empty: inside the data directory
  bool verifies_proofs = false;
  protocol::Height start_height{1};  // above 1, an empty observer starts from that height's certificate
  size_t thread_count = 4;           // for requests, and again for following the chain
  Duration upstream_timeout = 3s;
  launch::LogLevel log_level{};
  std::vector<segments::ArchiveLocation> archives{};  // read for heights that the upstreams have pruned
};

// Also reads the genesis. If the file lists no upstream, they are the genesis validators, in random order.
[[nodiscard]] Result<ObserverConfig> read_observer_config(const launch::Path& path);

}  // namespace tuvalo::observer
