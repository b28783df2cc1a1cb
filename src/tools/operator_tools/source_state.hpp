// Stores what restricts the price sources, so that a restart gives no outlier its vote back and ends no rate limit.
// Not thread-safe.
#pragma once

#include <vector>

#include "launch/text_file.hpp"

namespace tuvalo::operator_tools {

// A `source_key` is a hash, because a URL or a header may hold an API key.
struct SourceState {
  struct Outlier {
    std::string source_key;
    std::string market;
    std::string text;

    bool operator==(const Outlier&) const = default;
  };
  struct RateLimit {
    std::string source_key;
    int64_t resume_time_ms = 0;  // Unix time

    bool operator==(const RateLimit&) const = default;
  };

  std::vector<Outlier> outliers;
  std::vector<RateLimit> rate_limits;

  bool operator==(const SourceState&) const = default;
};

// A missing file is an empty state.
[[nodiscard]] Result<SourceState> read_source_state(const launch::Path& path);
[[nodiscard]] Result<> write_source_state(const launch::Path& path, SourceState state);

}  // namespace tuvalo::operator_tools
