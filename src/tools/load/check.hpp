// `tuvalo check`: runs the auditor on a devnet. It supplies the nodes' addresses, the traders' first balance and the
// HTTP transport.
#pragma once

#include <filesystem>
#include <ostream>

#include "audit/node.hpp"
#include "util/result.hpp"
#include "util/time.hpp"

namespace tuvalo::load {

struct CheckOptions {
  std::filesystem::path devnet_directory;
  std::vector<std::filesystem::path> history_paths;  // Of every shard and every run on the chain, in any order.
  bool is_strict = false;                            // An inconclusive check is a violation.
  std::optional<std::filesystem::path> reads_path;   // From record_reads().
  std::optional<std::filesystem::path> answers_path;
  uint32_t catch_up_timeout_seconds = 30;
  uint64_t clock_tolerance_ms = 1'000;
};

// Writes a summary to `output`. The error has a line for each kind of violation, which starts like "P1 violated:".
[[nodiscard]] Result<> run_check(const CheckOptions& options, std::ostream& output, std::ostream& progress);
// Records the nodes' answers to reads in the new file `path`, until the process is killed.
[[nodiscard]] Result<> record_reads(const std::filesystem::path& devnet_directory, const std::filesystem::path& path);

audit::FetchFunction make_http_fetcher(const std::string& url, Duration timeout);

}  // namespace tuvalo::load
