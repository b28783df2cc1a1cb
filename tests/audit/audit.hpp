// Checks one load run against the promises of docs/promises.md, from its histories and the nodes' public endpoints.
#pragma once

#include <ostream>

#include "audit/fill_checker.hpp"

namespace tuvalo::audit {

struct AuditOptions {
  std::vector<Node> nodes;
  std::vector<std::filesystem::path> history_paths;  // Every shard of the chain's only run.
  std::vector<ReadRecord> reads;                     // Those recorded during the run.
  InitialAccounts accounts;
  std::chrono::seconds catch_up_timeout{30};
  uint64_t clock_tolerance_ms = 5'000;
};

// Throws std::runtime_error if an input cannot be read.
void run_audit(const AuditOptions& options, Findings& findings, std::ostream& progress);

}  // namespace tuvalo::audit
