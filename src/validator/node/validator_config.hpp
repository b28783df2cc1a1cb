// Everything that a validator is started with, already read from its files. docs/operations.md explains each setting.
#pragma once

#include <filesystem>

#include "lanes/context.hpp"
#include "launch/log_level.hpp"
#include "ledger/ledger.hpp"
#include "node/check_dispatcher.hpp"
#include "protocol/genesis.hpp"
#include "segments/archive_location.hpp"
#include "verification/scheduler.hpp"

namespace tuvalo::node {

struct ListenAddresses {
  net::Address peer;
  net::Address sync;
  net::Address client;
  net::Address http;
  net::Address operator_http{"127.0.0.1"};  // takes oracle prices and deposits, so it must not be public
};

struct ThreadCounts {
  size_t verification = 1;
  size_t compute = 1;  // decrypts and settles, together with the execution thread
  size_t peer = 2;     // share the connections to other validators (journal/decisions/peer-threads.md)
  size_t ingress = 3;  // share the connections to traders (journal/decisions/direct-promises.md)
  // False puts the peer network and the dispatch of checks on the consensus thread, which saves wake-ups
  // where cores are scarce.
  bool has_network_threads = true;
};

struct ValidatorConfig {
  protocol::Genesis genesis;
  // More than one only while the consensus key is being rotated.
  std::vector<crypto::SigningKey> consensus_keys;
  // The key directory's tls.key, if it has one. A verifier's configuration may list its public key.
  std::optional<crypto::SecretKey> verifier_client_seed;
  crypto::SecretKey storage_key;
  std::string operator_token;  // the bearer token of the operator's listener

  std::filesystem::path data_directory;
  std::filesystem::path body_directory;  // empty: inside the data directory
  uint64_t max_body_bytes = uint64_t{64} << 30;
  uint64_t max_update_bytes = ledger::LedgerOptions().max_update_bytes;
  uint64_t update_retention_blocks = ledger::LedgerOptions().update_retention_blocks;
  uint64_t max_served_bytes_per_second = ledger::LedgerOptions().max_served_bytes_per_second;
  uint64_t history_retention_blocks = uint64_t{14} * 24 * 3600 * 20;  // 14 days of blocks of 50 ms
  std::vector<segments::ArchiveLocation> archives;                    // without one, no history is pruned

  launch::LogLevel log_level;

  // Any node's public HTTP API. From it a validator that is behind learns who its peers are now.
  std::optional<std::string> bootstrap_url;

  ListenAddresses listen;
  size_t max_trader_file_count = SIZE_MAX;  // not a setting: it follows from the limit on open files
  ThreadCounts threads;
  std::vector<VerifierEndpoint> verifiers;

  // At least this long between two batches of the lane. Zero chooses it from the validator count.
  Duration batch_interval{};
  Duration deferral_interval = 12ms;  // at most this long before a message that is not urgent leaves
  // Executes each proposed block while its votes and verdicts are in transit (journal/decisions/two-states.md).
  bool executes_speculatively = true;
  lanes::LaneOptions lanes;
  verification::SchedulerOptions verification;
};

}  // namespace tuvalo::node
