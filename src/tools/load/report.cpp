#include "load/report.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <fstream>
#include <sstream>

namespace tuvalo::load {
namespace {

namespace json = boost::json;

// The suffix is the format version of the encoded Report.
constexpr std::string_view merge_data_key = "merge_data_4";

// Boost.JSON writes every double with an exponent, which is hard to read, so objects are formatted here.
class ObjectWriter {
 public:
  template <class T>
  ObjectWriter& add(std::string_view key, const T& json_value) {
    members_.push_back(fmt::format("{}:{}", json::serialize(key), json_value));
    return *this;
  }
  std::string finish() const { return fmt::format("{{{}}}", fmt::join(members_, ",")); }

 private:
  std::vector<std::string> members_;
};

std::string format_ms(std::optional<Duration> latency) {
  return latency ? fmt::format("{:.3f}", static_cast<double>(latency->count()) / 1e3) : "null";
}

std::string format_rate(uint64_t count, Duration duration) {
  return fmt::format("{:.2f}", duration.count() > 0 ? static_cast<double>(count) / (duration / 1.0s) : 0.0);
}

std::string format_mean(uint64_t total, uint64_t count) {
  return count > 0 ? fmt::format("{:.2f}", static_cast<double>(total) / static_cast<double>(count)) : "null";
}

std::string format_quantiles(const Histogram& histogram, uint64_t population) {
  ObjectWriter object;
  for (const auto& [key, per_mille] : {std::pair{"p50", 500}, {"p99", 990}, {"p999", 999}, {"max", 1000}}) {
    object.add(key, format_ms(histogram.compute_quantile(per_mille, population)));
  }
  return object.finish();
}

// Windows are 2 s long and start at every second.
std::optional<Duration> compute_worst_window_p99(const std::vector<Interval>& intervals) {
  std::optional<Duration> worst;
  for (size_t index = 0; index < intervals.size() && (index == 0 || index + 1 < intervals.size()); ++index) {
    Interval window = intervals[index];
    if (index + 1 < intervals.size()) window.merge(intervals[index + 1]);
    if (window.sent_count == 0) continue;
    const auto p99 = window.preconfirmation.compute_quantile(990, window.sent_count);
    if (!p99) return {};
    worst = std::max(worst, p99);
  }
  return worst;
}

std::string format_timeline(const std::vector<Interval>& intervals, const std::vector<BlockInterval>& block_intervals) {
  std::vector<uint64_t> sent_counts;
  std::vector<uint64_t> finalized_counts;
  std::vector<std::string> preconfirmation;
  std::vector<std::string> max_preconfirmation;
  std::vector<std::string> sequencing;
  std::vector<std::string> finality;
  for (const Interval& interval : intervals) {
    sent_counts.push_back(interval.sent_count);
    finalized_counts.push_back(interval.finality.get_count());
    preconfirmation.push_back(format_ms(interval.preconfirmation.compute_quantile(990, interval.sent_count)));
    max_preconfirmation.push_back(format_ms(interval.preconfirmation.compute_quantile(1000, interval.sent_count)));
    sequencing.push_back(format_ms(interval.sequencing.compute_quantile(990, interval.sent_count)));
    finality.push_back(format_ms(interval.finality.compute_quantile(990, interval.sent_count)));
  }
  std::vector<uint64_t> block_counts;
  std::vector<std::string> block_gaps;
  for (const BlockInterval& interval : block_intervals) {
    block_counts.push_back(interval.block_count);
    block_gaps.push_back(format_ms(interval.max_gap));
  }
  const auto format_array = [](const auto& values) { return fmt::format("[{}]", fmt::join(values, ",")); };
  return ObjectWriter()
      .add("sent", format_array(sent_counts))
      .add("finalized", format_array(finalized_counts))
      .add("preconfirmation_p99_ms", format_array(preconfirmation))
      .add("preconfirmation_max_ms", format_array(max_preconfirmation))
      .add("sequencing_p99_ms", format_array(sequencing))
      .add("finality_p99_ms", format_array(finality))
      .add("blocks", format_array(block_counts))
      .add("max_block_gap_ms", format_array(block_gaps))
      .finish();
}

std::string format_group(const ClientGroup& group) {
  return ObjectWriter()
      .add("client_count", group.client_count)
      .add("sent", group.orders.sent_count)
      .add("preconfirmation_ms", format_quantiles(group.orders.preconfirmation, group.orders.sent_count))
      .add("sequencing_ms", format_quantiles(group.orders.sequencing, group.orders.sent_count))
      .add("finality_ms", format_quantiles(group.orders.finality, group.orders.sent_count))
      .finish();
}

std::string format_priority(const PriorityCounts& counts) {
  const auto format_share = [](uint64_t part, uint64_t total) {
    return total == 0 ? "null" : fmt::format("{:.6f}", static_cast<double>(part) / static_cast<double>(total));
  };
  return ObjectWriter()
      .add("pairs", counts.pair_count)
      .add("inverted", counts.inverted_count)
      .add("inverted_share", format_share(counts.inverted_count, counts.pair_count))
      .add("resting_pairs", counts.resting_pair_count)
      .add("resting_inverted", counts.resting_inverted_count)
      .add("resting_inverted_share", format_share(counts.resting_inverted_count, counts.resting_pair_count))
      .finish();
}

Result<Report> read_shard_report(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) return make_error("cannot read the report {}: {}", path.string(), std::strerror(errno));
  std::ostringstream text;
  text << file.rdbuf();
  json::error_code error;
  const json::value document = json::parse(text.view(), error);
  const json::value* data = document.is_object() ? document.get_object().if_contains(merge_data_key) : nullptr;
  if (data == nullptr || !data->is_string()) {
    return make_error("{} is not the report of one shard of a run: it has no field {}", path.string(), merge_data_key);
  }
  auto report = parse_hex(data->get_string()).and_then(decode<Report>);
  if (!report) return make_error("the report {} is damaged: {}", path.string(), report.error().message);
  return report;
}

void merge_shard(Report& merged, const Report& shard) {
  merged.shard_indexes.insert(merged.shard_indexes.end(), shard.shard_indexes.begin(), shard.shard_indexes.end());
  merged.duration = std::max(merged.duration, shard.duration);
  merged.cpu_time += shard.cpu_time;
  // Every shard watches the same chain, so take the worst view of it.
  merged.block_count = std::min(merged.block_count, shard.block_count);
  merged.max_block_gap = std::max(merged.max_block_gap, shard.max_block_gap);
  merged.block_intervals.resize(std::min(merged.block_intervals.size(), shard.block_intervals.size()));
  for (size_t index = 0; index < merged.block_intervals.size(); ++index) {
    BlockInterval& interval = merged.block_intervals[index];
    interval.block_count = std::min(interval.block_count, shard.block_intervals[index].block_count);
    interval.max_gap = std::max(interval.max_gap, shard.block_intervals[index].max_gap);
  }
  merged.statistics.merge(shard.statistics);
}

}  // namespace

void Interval::merge(const Interval& other) {
  sent_count += other.sent_count;
  refused_count += other.refused_count;
  dropped_count += other.dropped_count;
  preconfirmation.merge(other.preconfirmation);
  sequencing.merge(other.sequencing);
  finality.merge(other.finality);
}

Interval& Statistics::get_interval(Duration intended_time) {
  const auto index = static_cast<size_t>(intended_time / 1s);
  if (index >= intervals.size()) intervals.resize(index + 1);
  return intervals[index];
}

Interval Statistics::sum_intervals() const {
  Interval total;
  for (const Interval& interval : intervals) total.merge(interval);
  return total;
}

void Statistics::merge(const Statistics& other) {
  intervals.resize(std::max(intervals.size(), other.intervals.size()));
  for (size_t index = 0; index < other.intervals.size(); ++index) intervals[index].merge(other.intervals[index]);
  preconfirmed_count += other.preconfirmed_count;
  preconfirmed_finalized_count += other.preconfirmed_finalized_count;
  sent_cancel_count += other.sent_cancel_count;
  refused_cancel_count += other.refused_cancel_count;
  bundle_count += other.bundle_count;
  bundled_order_count += other.bundled_order_count;
  fill_count += other.fill_count;
  liquidation_count += other.liquidation_count;
  for (const auto& [reason, count] : other.refusal_counts) refusal_counts[reason] += count;
  for (const auto& [cause, count] : other.failover_counts) failover_counts[cause] += count;
  send_lag.merge(other.send_lag);
  for (size_t index = 0; index < groups.size(); ++index) {
    groups[index].client_count += other.groups[index].client_count;
    groups[index].orders.merge(other.groups[index].orders);
  }
  priority.pair_count += other.priority.pair_count;
  priority.inverted_count += other.priority.inverted_count;
  priority.resting_pair_count += other.priority.resting_pair_count;
  priority.resting_inverted_count += other.priority.resting_inverted_count;
  first_outcome_time = std::min(first_outcome_time, other.first_outcome_time);
  last_outcome_time = std::max(last_outcome_time, other.last_outcome_time);
}

std::string format_report(const Report& report) {
  const Statistics& statistics = report.statistics;
  const Interval total = statistics.sum_intervals();
  const uint64_t finalized_count = total.finality.get_count();
  // A growing backlog spreads the outcomes over a longer period than the sends, which lowers the rate.
  const Duration outcome_period =
      std::max(report.duration, statistics.last_outcome_time - statistics.first_outcome_time);
  ObjectWriter object;
  object.add("sent", total.sent_count)
      .add("refused", total.refused_count)
      .add("preconfirmed", statistics.preconfirmed_count)
      .add("finalized", finalized_count)
      .add("dropped", total.dropped_count)
      .add("unresolved", total.sent_count - total.refused_count - finalized_count - total.dropped_count)
      .add("preconfirmed_and_finalized", statistics.preconfirmed_finalized_count)
      .add("sent_cancels", statistics.sent_cancel_count)
      .add("refused_cancels", statistics.refused_cancel_count)
      .add("fills", statistics.fill_count)
      .add("liquidations", statistics.liquidation_count)
      .add("finalized_per_second", format_rate(finalized_count, outcome_period))
      .add("preconfirmation_ms", format_quantiles(total.preconfirmation, total.sent_count))
      .add("sequencing_ms", format_quantiles(total.sequencing, total.sent_count))
      .add("finality_ms", format_quantiles(total.finality, total.sent_count))
      .add("worst_window_preconfirmation_p99_ms", format_ms(compute_worst_window_p99(statistics.intervals)))
      .add("max_block_gap_ms", format_ms(report.max_block_gap))
      .add("blocks_per_second", format_rate(report.block_count, report.duration))
      .add("proof_profile", json::serialize(get_name(report.proof_profile)))
      .add("validator_count", report.validator_count)
      .add("mean_bundle_size", format_mean(statistics.bundled_order_count, statistics.bundle_count))
      .add("duration_ms", format_ms(report.duration))
      .add("connection_count", statistics.groups[0].client_count + statistics.groups[1].client_count)
      .add("shard_count", report.shard_count)
      .add("send_lag_ms", format_quantiles(statistics.send_lag, statistics.send_lag.get_count()))
      .add("generator_cpu_ms", format_ms(report.cpu_time))
      .add("refusals", json::serialize(json::value_from(statistics.refusal_counts)))
      .add("failovers", json::serialize(json::value_from(statistics.failover_counts)))
      .add("direct_clients", format_group(statistics.groups[0]))
      .add("light_clients", format_group(statistics.groups[1]))
      .add("cancel_priority", format_priority(statistics.priority))
      .add("timeline", format_timeline(statistics.intervals, report.block_intervals));
  if (report.shard_indexes.size() < report.shard_count) {
    object.add(merge_data_key, json::serialize(std::string_view(to_hex(encode(report)))));
  }
  return object.finish();
}

Result<> write_report(const Report& report, const std::filesystem::path& path) {
  std::ofstream file(path);
  file << format_report(report) << '\n' << std::flush;
  if (!file) return make_error("cannot write the report {}: {}", path.string(), std::strerror(errno));
  return {};
}

Result<Report> merge_reports(std::span<const std::filesystem::path> paths) {
  if (paths.empty()) return make_error("no report to merge");
  Report merged = TUVALO_TRY(read_shard_report(paths.front()));
  for (const auto& path : paths.subspan(1)) {
    const Report shard = TUVALO_TRY(read_shard_report(path));
    if (shard.run_id != merged.run_id) {
      return make_error("{} and {} are of different runs: the chain, workload, start time or shard count differs",
                        paths.front().string(), path.string());
    }
    merge_shard(merged, shard);
  }
  std::ranges::sort(merged.shard_indexes);
  if (merged.shard_indexes.size() != merged.shard_count ||
      std::ranges::adjacent_find(merged.shard_indexes) != merged.shard_indexes.end()) {
    return make_error("expected one report for each of {} shards, found shards {}", merged.shard_count,
                      fmt::join(merged.shard_indexes, ", "));
  }
  return merged;
}

}  // namespace tuvalo::load
