// The settings of a load run, and their text forms on the command line.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "trace/generator.hpp"
#include "util/time.hpp"

namespace tuvalo::load {

// `action_count` actions on top of the scheduled rate, spread over `duration`.
struct Burst {
  Duration start{};
  uint64_t action_count = 0;
  Duration duration{};
};

struct Options {
  std::filesystem::path devnet_directory;
  std::optional<std::filesystem::path> report_path;
  std::optional<std::filesystem::path> history_path;

  // Replaces the generated workload.
  std::optional<std::filesystem::path> trace_path;

  trace::Profile profile = trace::Profile::normal;
  std::vector<trace::RateStep> rate_schedule{{0, 1'000}};  // Of all shards together.
  std::vector<Burst> bursts;
  Duration duration = 10s;
  uint64_t seed = 1;
  uint32_t top_trader_percent = 0;
  uint32_t top_market_percent = 0;
  bool has_even_flow = false;
  trace::ExtraRates extra_rates{};
  uint32_t extended_order_percent = 0;  // See order_extender.hpp. It needs a generated workload.

  // A shard sends the actions of traders with `trader % shard_count == shard_index`. Shard 0 also feeds prices.
  uint32_t shard_index = 0;
  uint32_t shard_count = 1;
  // Unix time at which the clock starts. Required with more than one shard; otherwise the run starts once it is ready.
  std::optional<uint64_t> start_time_ms;

  // Zero derives it from the rate and the available cores.
  uint32_t connection_thread_count = 0;
  // With zero, the connection threads sign, unless `max_bundle_size` is 1.
  uint32_t signing_thread_count = 0;
  uint32_t max_bundle_size = 128;  // As ClientOptions::max_bundle_size.
  bool sends_atomic_bundles = false;
  // SDK clients of this shard, at most one per trader. Zero is at least 64 over all shards; see client_plan.hpp.
  uint32_t connection_count = 0;
  // A generated trader with a higher mean rate gets several clients, because one thread cannot seal its bursts in time.
  // Zero never splits a trader. See journal/decisions/load-generator.md.
  uint64_t max_client_rate = 32'000;
  // A connection's orders that are due within this time share a packet. The wait counts toward their latency, and shows
  // as send lag.
  uint32_t send_interval_us = 250;
  // How long to wait for outcomes after the last send. Orders without one by then are unresolved.
  Duration drain_timeout = 15s;
  // Polled during the run. Once it returns true, sending ends and the run reports what it has.
  std::function<bool()> is_interrupted = [] { return false; };
};

// Parses "RATE" or "RATE,RATE@SECONDS,...", such as "60000,150000@20".
[[nodiscard]] Result<std::vector<trace::RateStep>> parse_rate_schedule(std::string_view text);
// Parses "COUNT/MILLISECONDS@SECONDS", such as "60000/50@10".
[[nodiscard]] Result<Burst> parse_burst(std::string_view text);

// Returns the schedule with the bursts' rates added.
std::vector<trace::RateStep> add_bursts(const std::vector<trace::RateStep>& schedule, const std::vector<Burst>& bursts);

}  // namespace tuvalo::load
