// `tuvalo check`: tests the clients' histories and the nodes' public endpoints against promises P1 to P4.
#pragma once

#include <filesystem>
#include <ostream>
#include <vector>

#include "util/result.hpp"

namespace tuvalo::check {

struct Options {
  std::filesystem::path devnet_directory;
  std::vector<std::filesystem::path> history_paths;  // Of every shard and every run on this chain, in any order.
  bool is_strict = false;                            // Fail unless every update is recomputed.
};

// Writes progress and a summary to `output`. The error for a violation starts with the promise, as in "P1 violated:".
[[nodiscard]] Result<> run_check(const Options& options, std::ostream& output);

}  // namespace tuvalo::check
