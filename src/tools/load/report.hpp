// What a load run measured. Reports of threads and of hosts merge without loss, so the quantiles of a merged report are
// those of all orders together. docs/benchmarking.md defines every field of the JSON form.
#pragma once

#include <filesystem>
#include <map>

#include "crypto/proof.hpp"
#include "load/histogram.hpp"
#include "load/priority_monitor.hpp"

namespace tuvalo::load {

// The orders whose intended send time falls into one second of the run.
struct Interval {
  uint64_t sent_count = 0;
  uint64_t refused_count = 0;
  uint64_t dropped_count = 0;
  // These hold finalized orders only, so every other order counts as infinite.
  Histogram preconfirmation;
  Histogram sequencing;
  Histogram finality;
  TUVALO_FIELDS(sent_count, refused_count, dropped_count, preconfirmation, sequencing, finality)

  void merge(const Interval& other);
};

// The blocks that clients first saw in one second of the run.
struct BlockInterval {
  uint64_t block_count = 0;
  Duration max_gap{};  // The longest wait for one of them.
  TUVALO_FIELDS(block_count, max_gap)
};

struct ClientGroup {
  uint64_t client_count = 0;
  Interval orders;  // Of the whole run, without the counts of refusals and drops.
  TUVALO_FIELDS(client_count, orders)
};

struct Statistics {
  std::vector<Interval> intervals;
  uint64_t preconfirmed_count = 0;
  uint64_t preconfirmed_finalized_count = 0;
  uint64_t fill_count = 0;
  uint64_t liquidation_count = 0;
  std::map<std::string, uint64_t> refusal_counts;
  std::map<std::string, uint64_t> failover_counts;  // by cause
  // From the intended to the actual send time: the generator's own share of every latency.
  Histogram send_lag;
  // Both count from the start of the run.
  Duration first_outcome_time = Duration::max();
  Duration last_outcome_time{};
  uint64_t sent_cancel_count = 0;
  uint64_t refused_cancel_count = 0;
  std::array<ClientGroup, 2> groups;  // Direct, then light.
  PriorityCounts priority;
  // Of the bundles that left, each counted once.
  uint64_t bundle_count = 0;
  uint64_t bundled_order_count = 0;
  TUVALO_FIELDS(intervals, preconfirmed_count, preconfirmed_finalized_count, fill_count, liquidation_count,
                refusal_counts, failover_counts, send_lag, first_outcome_time, last_outcome_time, sent_cancel_count,
                refused_cancel_count, groups[0], groups[1], priority, bundle_count, bundled_order_count)

  // `intended_time` counts from the start of the run.
  Interval& get_interval(Duration intended_time);
  Interval sum_intervals() const;
  void merge(const Statistics& other);
};

struct Report {
  crypto::Hash run_id{};  // Equal for the shards of one run.
  crypto::ProofProfile proof_profile = crypto::ProofProfile::standard;
  uint32_t validator_count = 0;
  uint32_t shard_count = 1;
  std::vector<uint32_t> shard_indexes;  // Of the shards that this report covers, ascending.
  Duration duration{};
  Duration cpu_time{};  // Of the generator.
  uint64_t block_count = 0;
  Duration max_block_gap{};
  std::vector<BlockInterval> block_intervals;
  Statistics statistics;
  TUVALO_FIELDS(run_id, proof_profile, validator_count, shard_count, shard_indexes, duration, cpu_time, block_count,
                max_block_gap, block_intervals, statistics)
};

// One line of JSON, without a line end. A report that lacks shards also carries the data that merging needs.
std::string format_report(const Report& report);
[[nodiscard]] Result<> write_report(const Report& report, const std::filesystem::path& path);

// Merges the report files of all shards of one run. Fails if a shard is missing, repeated or of another run.
[[nodiscard]] Result<Report> merge_reports(std::span<const std::filesystem::path> paths);

}  // namespace tuvalo::load
