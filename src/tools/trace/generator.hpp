// Seeded workloads with the uneven flow of a real venue. A generator is open loop: it never sees an outcome.
// Equal options give equal events on every host, and the shards of one workload together are exactly that workload.
#pragma once

#include <memory>

#include "trace/trace.hpp"

namespace tuvalo::trace {

// `cascade` builds leveraged positions, and at 40% of the duration drops every oracle price by 10%. That puts about
// half of the accounts under water, with more to sell than the bids can take, so auto-deleveraging follows. The
// positions take 2.1 actions per trader before the drop; a run with fewer liquidates fewer accounts.
enum class Profile : uint8_t { normal, cascade };

// Accepts either letter case.
[[nodiscard]] Result<Profile> parse_profile(std::string_view name);

struct RateStep {
  uint64_t start_us = 0;
  uint64_t actions_per_second = 0;
};

// Rarer events, per second. Each but a deposit replaces one action of the rate schedule.
struct ExtraRates {
  uint32_t cancel_alls = 0;
  uint32_t dead_man_switches = 0;
  uint32_t withdrawals = 0;
  uint32_t deposits = 0;
};

struct WorkloadOptions {
  Profile profile = Profile::normal;
  uint32_t trader_count = 40'000;
  uint32_t market_count = 120;
  uint64_t seed = 1;
  uint64_t duration_us = 10'000'000;
  // Ascending, starting at 0. Each rate is that of all shards together and holds until the next step. It is a
  // mean: the 50 ms after a price update run at two to three times it, unless a step begins before the next update.
  std::vector<RateStep> rate_schedule{{0, 60'000}};
  // The least share of the actions that trader 0 sends, and that market 0 takes. Zero leaves the default skew.
  uint32_t top_trader_percent = 0;
  uint32_t top_market_percent = 0;
  bool has_even_flow = false;  // True leaves out the bursts after each price update.
  // A shard has the actions of traders with `trader % shard_count == shard_index`, and every oracle price.
  uint32_t shard_index = 0;
  uint32_t shard_count = 1;
  ExtraRates extra_rates{};
};

// Depends on the counts alone, so a chain created with it can run any profile and seed.
TraceHeader make_workload_header(uint32_t trader_count, uint32_t market_count);

// Client order ids count up from 1 for each trader. The first events are deposits at time 0 for up to 50 market makers.
[[nodiscard]] Result<std::unique_ptr<TraceSource>> make_workload(const WorkloadOptions& options);

}  // namespace tuvalo::trace
