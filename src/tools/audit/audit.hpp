// Checks load runs against the promises of docs/promises.md, from their histories and the nodes' public endpoints.
#pragma once

#include <ostream>

#include "audit/answer_checker.hpp"
#include "audit/fill_checker.hpp"

namespace tuvalo::audit {

struct AuditOptions {
  std::vector<Node> nodes;
  std::vector<std::filesystem::path> history_paths;  // Of every shard and every run on the chain, in any order.
  std::vector<ReadRecord> reads;                     // Those recorded during the run.
  std::vector<Answer> answers;
  InitialAccounts accounts;
  std::chrono::seconds catch_up_timeout{30};
  uint64_t clock_tolerance_ms = 1'000;
  bool is_strict = false;                     // Fail unless the histories suffice to recompute every update.
  ModelFactory make_upgrade_model = nullptr;  // See FillChecker.
};

// Throws std::runtime_error if an input cannot be read.
void run_audit(const AuditOptions& options, Findings& findings, std::ostream& progress);

}  // namespace tuvalo::audit
