#include "load/report.hpp"

#include <gmock/gmock.h>

#include <boost/json.hpp>
#include <fstream>
#include <random>

#include "load/block_monitor.hpp"

namespace tuvalo::load {
namespace {

using testing::HasSubstr;

void add_orders(Report& report, Duration intended_time, int count, std::optional<Duration> latency) {
  Interval& interval = report.statistics.get_interval(intended_time);
  interval.sent_count += count;
  for (int index = 0; latency && index < count; ++index) {
    interval.preconfirmation.record(*latency);
    interval.sequencing.record(*latency + 1ms);
    interval.finality.record(*latency + 100ms);
  }
}

boost::json::value parse_report(const Report& report) { return boost::json::parse(format_report(report)); }

TEST(Histogram, QuantileIsAtMostEightPerMilleAboveExactValue) {
  std::mt19937_64 random(1);
  Histogram histogram;
  std::vector<Duration> samples;
  for (int index = 0; index < 10'000; ++index) {
    samples.emplace_back(random() >> (24 + index % 40));
    histogram.record(samples.back());
  }
  std::ranges::sort(samples);
  for (uint32_t per_mille = 1; per_mille <= 1000; ++per_mille) {
    const Duration exact = samples[per_mille * 10 - 1];
    const Duration quantile = histogram.compute_quantile(per_mille, samples.size()).value();
    EXPECT_GE(quantile, exact);
    EXPECT_LE(quantile, exact + exact / 128);
  }
  EXPECT_EQ(histogram.compute_quantile(1000, samples.size()), samples.back());
}

TEST(Report, OrdersWithoutOutcomeAreInfinite) {
  Report report{.shard_indexes = {0}, .duration = 1s};
  add_orders(report, 0s, 995, 2ms);
  add_orders(report, 0s, 5, std::nullopt);
  report.statistics.intervals[0].refused_count = 2;
  report.statistics.intervals[0].dropped_count = 1;
  const auto json = parse_report(report);
  EXPECT_EQ(json.at("finalized"), 995);
  EXPECT_EQ(json.at("unresolved"), 2);
  EXPECT_EQ(json.at("preconfirmation_ms"), boost::json::parse(R"({"p50":2.0,"p99":2.0,"p999":null,"max":null})"));
  EXPECT_EQ(json.at("sequencing_ms"), boost::json::parse(R"({"p50":3.0,"p99":3.0,"p999":null,"max":null})"));
}

TEST(Report, WorstWindowShowsSpikeThatWholeRunHides) {
  Report report{.shard_indexes = {0}, .duration = 10s};
  for (int second = 0; second < 10; ++second) add_orders(report, 1s * second, 1000, 2ms);
  add_orders(report, 3s, 15, 50ms);
  add_orders(report, 4s, 15, 50ms);
  const auto json = parse_report(report);
  EXPECT_LT(json.at("preconfirmation_ms").at("p99").as_double(), 2.1);
  EXPECT_EQ(json.at("worst_window_preconfirmation_p99_ms"), 50.0);
}

TEST(Report, TimelineCountsEachBlockGapInTheSecondInWhichItEnds) {
  const Instant start(1h);
  BlockMonitor monitor;
  monitor.record_height(protocol::Height(10), start - 1s);
  monitor.start_measurement(start);
  monitor.record_height(protocol::Height(11), start + 300ms);
  monitor.record_height(protocol::Height(13), start + 900ms);
  monitor.record_height(protocol::Height(14), start + 2100ms);
  const Report report{.shard_indexes = {0}, .block_intervals = monitor.get_measurement(start + 3s).intervals};
  const auto timeline = parse_report(report).at("timeline");
  EXPECT_EQ(timeline.at("blocks"), boost::json::parse("[3,0,1]"));
  EXPECT_EQ(timeline.at("max_block_gap_ms"), boost::json::parse("[600.0,0.0,1200.0]"));
}

TEST(Report, LateOutcomesLowerTheRate) {
  Report report{.shard_indexes = {0}, .duration = 1s};
  add_orders(report, 0s, 1000, 2ms);
  report.statistics.first_outcome_time = 1s;
  report.statistics.last_outcome_time = 5s;
  EXPECT_EQ(parse_report(report).at("finalized_per_second"), 250.0);
}

TEST(Report, MergesExactlyTheShardsOfOneRun) {
  const auto write_shard = [](uint32_t index, uint8_t run, int count, Duration latency) {
    Report report{.run_id = {run}, .shard_count = 2, .shard_indexes = {index}, .duration = 1s};
    add_orders(report, 0s, count, latency);
    const auto path = std::filesystem::path(testing::TempDir()) / fmt::format("report-{}-{}-{}", getpid(), index, run);
    EXPECT_TRUE(write_report(report, path).has_value());
    return path;
  };
  const std::vector paths{write_shard(0, 1, 980, 200us), write_shard(1, 1, 20, 9ms), write_shard(1, 2, 1, 1ms)};

  const auto json = parse_report(merge_reports(std::array{paths[1], paths[0]}).value());
  EXPECT_EQ(json.at("sent"), 1000);
  EXPECT_EQ(json.at("preconfirmation_ms").at("p50"), 0.2);
  EXPECT_EQ(json.at("preconfirmation_ms").at("p99"), 9.0);
  EXPECT_THAT(merge_reports(std::array{paths[0]}).error().message, HasSubstr("found shards 0"));
  EXPECT_THAT(merge_reports(std::array{paths[0], paths[0]}).error().message, HasSubstr("found shards 0, 0"));
  EXPECT_THAT(merge_reports(std::array{paths[0], paths[2]}).error().message, HasSubstr("different runs"));
  for (const auto& path : paths) std::filesystem::remove(path);
  EXPECT_THAT(merge_reports(paths).error().message, HasSubstr("cannot read"));
}

TEST(Report, MergesTheCountsOfCancelsClientsAndPriorityPairs) {
  std::vector<std::filesystem::path> paths;
  for (uint32_t index = 0; index < 3; ++index) {
    const auto json = parse_report(
        {.shard_count = 3,
         .shard_indexes = {index},
         .statistics = {
             .sent_cancel_count = 10, .refused_cancel_count = 3, .groups = {{{2}, {5}}}, .priority = {8, index}}});
    paths.push_back(std::filesystem::path(testing::TempDir()) / fmt::format("cancels-{}-{}", getpid(), index));
    std::ofstream(paths.back()) << json;
  }
  const auto json = parse_report(merge_reports(paths).value());
  EXPECT_EQ(json.at("sent_cancels"), 30);
  EXPECT_EQ(json.at("refused_cancels"), 9);
  EXPECT_EQ(json.at("connection_count"), 21);
  EXPECT_EQ(json.at("light_clients").at("client_count"), 15);
  EXPECT_EQ(json.at("cancel_priority").at("inverted_share"), 0.125);
  for (const auto& path : paths) std::filesystem::remove(path);
}

}  // namespace
}  // namespace tuvalo::load
