// Runs a trace through the production exchange offline, with a block for every 50 ms of trace time.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "protocol/version.hpp"
#include "trace/trace.hpp"

namespace tuvalo::trace {

struct ReplayOptions {
  std::filesystem::path trace_path;
  std::optional<std::filesystem::path> fills_path;  // Receives one JSON line per fill.
};

struct ReplayReport {
  uint64_t event_count = 0;
  uint64_t fill_count = 0;
  uint64_t liquidation_count = 0;
  uint64_t auto_deleverage_count = 0;  // Fills.
  std::map<protocol::TradingRefusal, uint64_t> refusal_counts;
  uint64_t events_per_second = 0;  // Time in the exchange only: no parsing, output or hashing.
  uint64_t max_block_us = 0;
  FixedBytes<32> state_hash{};
};

[[nodiscard]] Result<ReplayReport> run_replay(const ReplayOptions& options);
[[nodiscard]] Result<ReplayReport> replay_source(TraceSource& source,
                                                 const std::optional<std::filesystem::path>& fills_path = {},
                                                 protocol::ProtocolVersion version = protocol::latest_protocol_version);

// The report as one line of JSON, without a line end.
std::string format_report(const ReplayReport& report);

}  // namespace tuvalo::trace
