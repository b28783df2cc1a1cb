// Whole validators with limited links, verification or execution, offered more and less than they carry.
// --gtest_random_seed=N with --gtest_shuffle runs them on another seed.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ranges>

#include "flow/grant.hpp"
#include "protocol/supported_version.hpp"
#include "sim/byzantine.hpp"
#include "sim/cluster_testing.hpp"
#include "sim/load_generator.hpp"
#include "sim/processor_time.hpp"
#include "transport/peer_transport.hpp"

namespace tuvalo::sim {
namespace {

constexpr size_t validator_count = 7;
constexpr size_t checker_count = validator_count / 3 + 1;
constexpr size_t guard_count = 2 * validator_count / 3 + 1;
constexpr size_t generators_per_lane = 3;
constexpr double capacity_per_second = 20'000;
constexpr size_t burst_size = 16;

struct OrderBytes {
  size_t entry = 0;
  size_t witness = 0;
  size_t replies = 0;  // its outcome, and the promises of two leaders
};
constexpr OrderBytes single_order_bytes{sizeof(crypto::SealedEntry),
                                        sizeof(crypto::SealedWitness) - sizeof(protocol::OrderId), 100 + 2 * 190};
// Under overload, a client sends a burst's cancels and its orders in two bundles.
constexpr size_t mean_bundle_size = burst_size / 2;
constexpr OrderBytes bundled_order_bytes{32 + 114 / mean_bundle_size, 128 + 65 / mean_bundle_size,
                                         100 + 2 * 190 / mean_bundle_size};

// The links carry `capacity_per_second` orders, their replies and an idle chain's messages.
double compute_link_bytes_per_second(const OrderBytes& bytes, size_t witness_recipient_count) {
  const size_t peer_bytes_per_order = (bytes.entry * validator_count + bytes.witness * witness_recipient_count) *
                                      (validator_count - 1) / validator_count;
  return capacity_per_second * static_cast<double>(peer_bytes_per_order + bytes.replies) / validator_count + 600'000;
}

using flow::Stage;

struct Period {
  Instant start_time;
  Instant end_time;
  uint64_t block_count = 0;

  bool contains(Instant time) const { return time >= start_time && time < end_time; }
};
constexpr Period whole_run{Instant::min(), Instant::max()};

// Of the orders sent in one period.
struct Summary {
  size_t saved_count = 0;
  size_t finished_count = 0;  // saved during the period, whenever sent
  size_t refused_count = 0;
  size_t refused_cancel_count = 0;
  size_t expired_count = 0;  // of those refused
  size_t dropped_count = 0;  // and not refused
  size_t dropped_preconfirmed_count = 0;
  Duration max_finality_delay{};
};

class Overload : public testing::Test {
 protected:
  // The first lane gets `first_share` of the flow, and the other `lane_count` - 1 equal shares.
  void start(double first_share = 1.0 / validator_count, size_t lane_count = validator_count) {
    const int seed = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
    link_bytes_per_second = compute_link_bytes_per_second(uses_bundles ? bundled_order_bytes : single_order_bytes,
                                                          pushes_to_guards ? guard_count : checker_count);
    const uint64_t max_guard_rate = pushes_to_guards ? ClusterOptions().max_guard_push_orders_per_second : 0;
    cluster.emplace(ClusterOptions{
        .seed = static_cast<uint64_t>(seed),
        .stakes_usd = std::vector<uint64_t>(validator_count, 10'000),
        .epoch_blocks = 10'000,
        .snapshot_blocks = snapshot_blocks,
        .max_direct_bytes_per_second = static_cast<uint64_t>(configured_link_factor * link_bytes_per_second / 8),
        .max_guard_push_orders_per_second = max_guard_rate});
    processor_time.emplace(cluster->scheduler);
    cluster->start_all();
    ASSERT_TRUE(wait_until([&] { return cluster->has_caught_up(protocol::Height(10)); }));
    limit_capacity();
    for (size_t index = 0; index < lane_count * generators_per_lane; ++index) {
      const size_t lane = index / generators_per_lane;
      add_generator(lane, 1'000'000);
      shares.push_back((lane == 0 ? first_share : (1 - first_share) / (lane_count - 1.0)) / generators_per_lane);
    }
    wait_until_registered();
  }

  void limit_capacity() {
    const std::chrono::duration<double> order_duration = 1s / capacity_per_second;
    if (limited_stage == Stage::network) {
      for (const Host& host : cluster->hosts) cluster->fabric.limit_bandwidth(host.id, link_bytes_per_second);
    } else if (limited_stage == Stage::verification) {
      processor_time->check_duration = std::chrono::round<Duration>(order_duration * validator_count / checker_count);
    } else {
      processor_time->execution_duration = std::chrono::round<Duration>(order_duration);
    }
  }

  LoadGenerator& add_generator(size_t lane, uint64_t deposit_usd) {
    const HostId host = first_generator_host + generators.size();
    cluster->fabric.edit_conditions(host).filter = [this](HostId, uint16_t, net::SharedFrame frame) {
      const auto message = decode<protocol::TraderMessage>(*frame).value();
      const auto* submit = std::get_if<protocol::Submit>(&message);
      if (submit != nullptr && submit->needs_promises) light_order_count += submit->envelopes.size();
      return frame;
    };
    LoadGenerator& generator = generators.emplace_back(*cluster, host, lane, deposit_usd);
    if (uses_bundles) generator.enable_bundles(burst_size);
    return generator;
  }

  bool wait_until(const std::function<bool()>& condition) { return cluster->scheduler.run_until(condition, 30s); }

  void wait_until_registered() {
    ASSERT_TRUE(wait_until([&] { return std::ranges::all_of(generators, &LoadGenerator::is_registered); }));
  }

  // Leaves the clients idle on the direct path.
  void open_direct_paths() {
    offer_load(0.1, 1s);
    offer_load(0, 2s);
    light_order_count = 0;
  }

  // `load` is a multiple of the capacity, and is sent by the generators of start().
  Period offer_load(double load, Duration duration) {
    for (size_t index = 0; index < shares.size(); ++index) {
      generators[index].set_rate(load * capacity_per_second * shares[index]);
    }
    const Instant start_time = cluster->scheduler.get_now();
    const protocol::Height start_height = cluster->checker.get_finalized_height();
    cluster->scheduler.run_for(duration);
    return {start_time, start_time + duration, (cluster->checker.get_finalized_height() - start_height).value};
  }

  void resolve_orders() {
    for (LoadGenerator& generator : generators) generator.set_rate(0);
    const auto is_resolved = [](const LoadGenerator& generator) { return generator.get_unresolved_count() == 0; };
    EXPECT_TRUE(wait_until([&] { return std::ranges::all_of(generators, is_resolved); }));
    EXPECT_EQ(cluster->checker.get_violation(), "");
    EXPECT_EQ(summarize().dropped_preconfirmed_count, 0);
  }

  Summary summarize(Period period = whole_run, size_t first_generator = 0, size_t generator_count = UINT16_MAX) const {
    Summary summary;
    for (size_t index = first_generator; index < std::min(generators.size(), first_generator + generator_count);
         ++index) {
      for (const LoadRecord& record : generators[index].get_records()) {
        summary.finished_count += record.finality_delay && period.contains(record.send_time + *record.finality_delay);
        if (!period.contains(record.send_time)) continue;
        const bool is_preconfirmed = record.preconfirmation_delay != Duration::max();
        summary.saved_count += record.finality_delay.has_value();
        summary.refused_count += record.is_refused;
        summary.refused_cancel_count += record.is_refused && record.is_cancel;
        summary.expired_count += record.is_refused_as_expired;
        summary.dropped_count += !record.is_refused && !record.finality_delay;
        summary.dropped_preconfirmed_count += is_preconfirmed && !record.finality_delay;
        summary.max_finality_delay = std::max(summary.max_finality_delay, record.finality_delay.value_or(0ms));
      }
    }
    return summary;
  }

  void expect_every_order_saved() {
    resolve_orders();
    EXPECT_EQ(summarize(whole_run, 0, shares.size()).refused_count, 0);
    EXPECT_EQ(summarize(whole_run, 0, shares.size()).dropped_count, 0);
  }

  void expect_every_order_saved_on_the_direct_path() {
    expect_every_order_saved();
    EXPECT_EQ(light_order_count, 0);
  }

  static constexpr HostId first_generator_host = 32;
  Stage limited_stage = Stage::network;
  bool pushes_to_guards = false;
  bool uses_bundles = false;
  double link_bytes_per_second = 0;
  double configured_link_factor = 1;  // how much faster the validators take their links to be
  uint64_t snapshot_blocks = 10'000;
  std::optional<Cluster> cluster;
  std::optional<ProcessorTime> processor_time;
  std::deque<LoadGenerator> generators;
  std::vector<double> shares;
  size_t light_order_count = 0;
};

// With `pushes_to_guards`, witnesses go to a batch's guards too, as they do by default.
struct Limit {
  Stage stage;
  bool pushes_to_guards = false;

  friend std::ostream& operator<<(std::ostream& stream, const Limit& limit) {
    return stream << get_name(limit.stage) << (limit.pushes_to_guards ? "_with_guards" : "");
  }
};

class OverloadOf : public Overload, public testing::WithParamInterface<Limit> {
 protected:
  OverloadOf() {
    limited_stage = GetParam().stage;
    pushes_to_guards = GetParam().pushes_to_guards;
  }
};
INSTANTIATE_TEST_SUITE_P(, OverloadOf,
                         testing::Values(Limit{Stage::network}, Limit{Stage::network, true}, Limit{Stage::verification},
                                         Limit{Stage::execution}),
                         testing::PrintToStringParamName());

class LimitedLinks : public OverloadOf {};
INSTANTIATE_TEST_SUITE_P(, LimitedLinks, testing::Values(Limit{Stage::network}, Limit{Stage::network, true}),
                         testing::PrintToStringParamName());

TEST_P(OverloadOf, TwiceTheCapacityKeepsTheRateAndTheCancelsAndEndsWithTheLoad) {
  start();
  offer_load(0.3, 500ms);
  // Execution may fall behind for longer before that counts as overload, as it does in a liquidation cascade.
  offer_load(2, limited_stage == Stage::execution ? 3s : 1s);
  const Period overload = offer_load(2, 2s);
  offer_load(0.3, 1s);
  light_order_count = 0;
  const Period recovered = offer_load(0.3, 500ms);
  resolve_orders();
  EXPECT_GT(summarize(overload).finished_count, 0.9 * capacity_per_second * 2);
  if (limited_stage == Stage::network) {
    EXPECT_GT(summarize(overload).saved_count, 0.9 * capacity_per_second * 2);
  }
  EXPECT_GE(overload.block_count, 19 * 2);
  // Cancels are 30% of the flow.
  EXPECT_LT(summarize(overload).refused_cancel_count, summarize(overload).refused_count / 10);
  EXPECT_EQ(summarize().dropped_count, 0);
  EXPECT_EQ(summarize(recovered).refused_count, 0);
  EXPECT_LT(summarize(recovered).max_finality_delay, 100ms);
  EXPECT_EQ(light_order_count, 0);
}

class OverloadOfBundles : public OverloadOf {
 protected:
  // Returns the summary of 2 s after the onset. `load` is a multiple of the capacity.
  Summary run_overload(double load) {
    uses_bundles = true;
    start();
    offer_load(0.3, 500ms);
    offer_load(load, limited_stage == Stage::execution ? 3s : 1s);
    const Period overload = offer_load(load, 2s);
    resolve_orders();
    EXPECT_EQ(summarize().dropped_count, 0);
    return summarize(overload);
  }
};
INSTANTIATE_TEST_SUITE_P(, OverloadOfBundles,
                         testing::Values(Limit{Stage::network, true}, Limit{Stage::verification},
                                         Limit{Stage::execution}),
                         testing::PrintToStringParamName());

TEST_P(OverloadOfBundles, TwiceTheCapacityKeepsTheRateAndTheCancels) {
  const Summary summary = run_overload(2);
  EXPECT_GT(summary.finished_count, 0.9 * capacity_per_second * 2);
  if (limited_stage == Stage::network) {
    EXPECT_GT(summary.saved_count, 0.9 * capacity_per_second * 2);
  }
  EXPECT_LT(summary.refused_cancel_count, summary.refused_count / 10);
}

// Cancels are 30% of the flow, so they alone exceed the capacity.
TEST_P(OverloadOfBundles, FourTimesTheCapacityKeepsTheRateAndMostCancels) {
  const Summary summary = run_overload(4);
  EXPECT_GT(summary.finished_count, 0.9 * capacity_per_second * 2);
  EXPECT_GT(summary.saved_count, 0);
  EXPECT_LT(summary.refused_cancel_count, summary.refused_count / 5);
}

TEST_P(OverloadOf, OneLaneRefusesNothingOnTheQuietLanes) {
  start(0.9);
  offer_load(0.3, 500ms);
  offer_load(2, 3s);
  resolve_orders();
  EXPECT_GT(summarize().refused_count, 0);
  EXPECT_EQ(summarize(whole_run, generators_per_lane).refused_count, 0);
  EXPECT_EQ(summarize(whole_run, generators_per_lane).dropped_count, 0);
}

TEST_P(OverloadOf, MostLanesRefusesNothingOnTheQuietLanes) {
  start(0.2, 5);
  for (const size_t lane : {5, 6}) add_generator(lane, 1'000'000);
  wait_until_registered();
  for (size_t index = shares.size(); index < generators.size(); ++index) generators[index].set_rate(200);
  offer_load(0.3, 500ms);
  offer_load(2, 2500ms);
  resolve_orders();
  EXPECT_GT(summarize().refused_count, 0);
  EXPECT_EQ(summarize(whole_run, shares.size()).refused_count, 0);
  EXPECT_EQ(summarize(whole_run, shares.size()).dropped_count, 0);
}

// 0.27 s of the capacity: 60,000 orders in 50 ms, on top of 60,000 a second, where the cluster carries 225,000.
TEST_P(OverloadOf, MicroburstIsAbsorbed) {
  start();
  open_direct_paths();
  offer_load(0.27, 500ms);
  offer_load(0.27 + 5.4, 50ms);
  offer_load(0.27, 1s);
  expect_every_order_saved_on_the_direct_path();
}

// The clients start on the light path, and open their direct paths under the load.
TEST_P(OverloadOf, MicroburstOfNewClientsIsAbsorbed) {
  start();
  offer_load(0.27, 500ms);
  offer_load(0.27 + 5.4, 50ms);
  offer_load(0.27, 1s);
  expect_every_order_saved();
}

TEST_P(OverloadOf, StepOfNewClientsWithAHotLaneIsAbsorbed) {
  start(0.3);
  offer_load(0.67, 2s);
  expect_every_order_saved();
}

TEST_P(OverloadOf, StepFromIdleWithAHotLaneIsAbsorbed) {
  start(0.3);
  open_direct_paths();
  offer_load(0.67, 2s);
  expect_every_order_saved_on_the_direct_path();
}

// In every block some host stalls for 10 to 50 ms. Twice a second the load is 2.5 times its mean of 0.6 for 50 ms.
TEST_P(OverloadOf, StallingHostsAndRequotesAreAbsorbed) {
  start(0.3);
  open_direct_paths();
  for (int step = 0; step < 80; ++step) {
    Scheduler& scheduler = cluster->scheduler;
    cluster->hosts[scheduler.draw(validator_count)].conditions.paused_until =
        scheduler.get_now() + scheduler.draw(10ms, 50ms);
    offer_load(step % 10 == 0 ? 1.5 : 0.5, 50ms);
  }
  expect_every_order_saved_on_the_direct_path();
}

TEST_P(OverloadOf, LosingTwoOfSevenValidatorsIsAbsorbed) {
  start(0.3);
  open_direct_paths();
  offer_load(0.5, 500ms);
  for (const HostId host : {0, 3}) cluster->kill(cluster->hosts[host]);
  offer_load(0.5, 1500ms);
  expect_every_order_saved_on_the_direct_path();
}

// For 600 ms, execution gets through a quarter of the load.
TEST_F(Overload, LiquidationCascadeIsAbsorbed) {
  limited_stage = Stage::execution;
  start(0.3);
  open_direct_paths();
  offer_load(0.5, 500ms);
  processor_time->execution_duration *= 8;
  offer_load(0.5, 600ms);
  processor_time->execution_duration /= 8;
  offer_load(0.5, 1500ms);
  expect_every_order_saved_on_the_direct_path();
  EXPECT_GT(summarize().max_finality_delay, 300ms);
}

// Consensus goes on for more blocks than an order's default expiry while a block executes.
// See journal/bugs/k43-slow-block-expires-orders.md.
TEST_F(Overload, SlowBlocksExpireNoOrder) {
  limited_stage = Stage::execution;
  start();
  for (const Host& host : cluster->hosts) cluster->fabric.edit_conditions(host.id).extra_delay = 10ms;
  open_direct_paths();
  offer_load(0.2, 500ms);
  processor_time->execution_duration *= 80;
  offer_load(0.2, 100ms);
  processor_time->execution_duration /= 80;
  offer_load(0.2, 2s);
  resolve_orders();
  EXPECT_GT(summarize().max_finality_delay, 600ms);
  EXPECT_EQ(summarize().expired_count, 0);
  EXPECT_EQ(summarize().dropped_count, 0);
}

TEST_F(Overload, SharesFollowCollateralAndTheDirectPathGainsNothing) {
  limited_stage = Stage::verification;
  start();
  const size_t small_index = generators.size();
  add_generator(0, 1'000'000);
  add_generator(1, 3'000'000);
  add_generator(2, 1'000'000);
  wait_until_registered();
  set_path_misuse(*cluster, first_generator_host + small_index + 2, {PathMisuse::skip_ingress}, 100);
  for (size_t index = small_index; index < generators.size(); ++index) generators[index].set_rate(15'000);
  offer_load(0.1, 2s);
  const Period overload = offer_load(0.1, 1s);
  resolve_orders();
  const double share_per_million_usd = 0.9 * capacity_per_second / 5;
  EXPECT_GT(summarize(overload, small_index, 1).saved_count, 0.7 * share_per_million_usd);
  EXPECT_GT(summarize(overload, small_index + 1, 1).saved_count, 0.7 * 3 * share_per_million_usd);
  EXPECT_LT(summarize(overload, small_index + 2, 1).saved_count, share_per_million_usd);
  EXPECT_EQ(summarize(whole_run, 0, small_index).refused_count, 0);
}

TEST_F(Overload, UnfundedFloodOnEveryValidatorHindersNeitherTradersNorANewcomer) {
  limited_stage = Stage::verification;
  start();
  for (size_t lane = 0; lane < validator_count; ++lane) add_generator(lane, 0);
  wait_until_registered();
  for (size_t index = shares.size(); index < generators.size(); ++index) generators[index].set_rate(6'000);
  offer_load(0.1, 1s);
  const Period flood = offer_load(0.1, 1s);
  LoadGenerator& newcomer = add_generator(0, 10);
  ASSERT_TRUE(cluster->scheduler.run_until([&] { return newcomer.is_registered(); }, 1s));
  newcomer.set_rate(100);
  offer_load(0.1, 200ms);
  expect_every_order_saved();
  EXPECT_LT(summarize(flood, 0, shares.size()).max_finality_delay, 100ms);
  EXPECT_LT(summarize(flood, shares.size(), validator_count).saved_count, 550);
  EXPECT_EQ(summarize(whole_run, generators.size() - 1).saved_count, newcomer.get_records().size());
}

TEST_F(Overload, IdleAccountsKeepTheirQuotaAcrossARestartAndASnapshotDownload) {
  snapshot_blocks = 30;
  start();
  offer_load(0, 5s);
  cluster->kill(cluster->hosts[0]);
  cluster->replace_disk(cluster->hosts[1], std::make_unique<storage::MemoryFileSystem>());
  cluster->start_all();
  const protocol::Height height = cluster->checker.get_finalized_height() + 40;
  ASSERT_TRUE(wait_until([&] { return cluster->has_caught_up(height); }));
  // New clients of the same accounts, on the two restarted validators.
  generators.clear();
  for (size_t index = 0; index < shares.size(); ++index) add_generator(index % 2, 0).skip_registration();
  offer_load(0, 500ms);
  offer_load(2.5, 20ms);
  expect_every_order_saved();
}

class OverloadWithFaults : public Overload {
 protected:
  OverloadWithFaults() { pushes_to_guards = true; }

  // Returns the time from the end of a partition of 6 s to the second new result.
  Duration run_partition_at_the_peak() {
    start();
    offer_load(0.67, 1s);
    for (const HostId left : {0, 1, 2}) {
      for (const HostId right : {3, 4, 5, 6}) {
        cluster->fabric.cut_link(left, right);
        cluster->fabric.cut_link(right, left);
      }
    }
    offer_load(0.67, 6s);
    const protocol::Height height = cluster->checker.get_finalized_height();
    cluster->fabric.heal_links();
    const Instant heal_time = cluster->scheduler.get_now();
    EXPECT_TRUE(wait_until([&] { return cluster->checker.get_executed_height() > height + 1; }));
    return cluster->scheduler.get_now() - heal_time;
  }

  void pause_under_overload(HostId host) {
    cluster->hosts[host].conditions.paused_until = cluster->scheduler.get_now() + 700ms;
    offer_load(2, 1s);
  }

  // After start(0.9), each of three hot clients loses its validator up to three times.
  void run_moving_clients() {
    offer_load(2, 1s);
    for (const HostId host : {0, 1, 2}) pause_under_overload(host);
  }

  bool has_dropped_a_preconfirmed_order() const {
    return std::ranges::any_of(generators, [](const LoadGenerator& generator) {
      return std::ranges::any_of(generator.get_records(), [](const LoadRecord& record) {
        return record.is_dropped && record.preconfirmation_delay != Duration::max();
      });
    });
  }

  void set_regional_delays() {
    for (const Host& host : cluster->hosts) cluster->fabric.edit_conditions(host.id).extra_delay = 20ms * (host.id % 3);
  }

  // Returns the count of refusals in the 0.5 s after `recovery_duration` of a low load.
  size_t count_late_refusals(Duration recovery_duration) {
    offer_load(0.2, recovery_duration);
    return summarize(offer_load(0.2, 500ms)).refused_count;
  }
};

TEST_F(OverloadWithFaults, ResultsResumeWithinASecondOfALongPartitionAtThePeak) {
  limited_stage = Stage::verification;
  EXPECT_LT(run_partition_at_the_peak() / 1ms, 1'000);
  EXPECT_EQ(count_late_refusals(2s), 0);
  resolve_orders();
}

TEST_F(OverloadWithFaults, KnownIssueK37FullLinksDelayResultsAfterAPartition) {
  const Duration delay = run_partition_at_the_peak();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay / 1ms, 1'000) << "K37: results resumed late", "K37: ");
  EXPECT_EQ(count_late_refusals(4s), 0);
  resolve_orders();
}

TEST_F(OverloadWithFaults, HotClientsThatMoveLoseNoPreconfirmedOrder) {
  limited_stage = Stage::verification;
  start(0.9);
  run_moving_clients();
  EXPECT_EQ(count_late_refusals(2s), 0);
  resolve_orders();
}

TEST_F(OverloadWithFaults, PressureEndsAfterPausesOnOverloadedLinks) {
  start(0.9);
  run_moving_clients();
  offer_load(0.2, 2500ms);
  EXPECT_EQ(count_late_refusals(5s), 0);
  EXPECT_EQ(cluster->checker.get_violation(), "");
}

// The limit on promises follows the configured rate of the links. About two attempts in three show it.
TEST_F(OverloadWithFaults, KnownIssueK37PausesOnLinksBelowTheirConfiguredRateOutlastTheLoad) {
  configured_link_factor = 50;
  size_t refused_count = 0;
  for (int attempt = 0; attempt < 6 && refused_count == 0; ++attempt) {
    // The clients must start on the hot lane.
    generators.clear();
    shares.clear();
    processor_time.reset();
    start(0.9);
    offer_load(0, attempt * 10ms);
    run_moving_clients();
    refused_count = count_late_refusals(2s);
    EXPECT_EQ(cluster->checker.get_violation(), "");
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count, 0) << "K37: refused 2 s after the load", "K37: ");
}

// About one pause in ten drops some. The checker allows that only if the promised round has failed.
TEST_F(OverloadWithFaults, KnownIssueK37PausesOnOverloadedLinksDropPreconfirmedOrders) {
  start(0.9);
  offer_load(2, 1s);
  for (size_t index = 0; index < 70 && !has_dropped_a_preconfirmed_order(); ++index)
    pause_under_overload(index % validator_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_dropped_a_preconfirmed_order()) << "K37: dropped", "K37: ");
  EXPECT_EQ(cluster->checker.get_violation(), "");
}

TEST_F(OverloadWithFaults, PressureEndsWithTheLoadAcrossRegions) {
  start();
  set_regional_delays();
  // Validators take this long to learn the round trips.
  offer_load(0, 7s);
  offer_load(0.2, 1s);
  offer_load(2, 3s);
  EXPECT_GT(summarize(offer_load(2, 1s)).finished_count, 0.5 * capacity_per_second);
  EXPECT_EQ(count_late_refusals(2s), 0);
  resolve_orders();
}

TEST_F(OverloadWithFaults, PressureEndsWithTheLoadAlthoughThePathGrewUnderIt) {
  limited_stage = Stage::verification;
  start();
  set_regional_delays();
  offer_load(2, 3s);
  EXPECT_EQ(count_late_refusals(2s), 0);
  resolve_orders();
}

TEST_F(OverloadWithFaults, FalseReportsOfBacklogCauseNoRefusal) {
  limited_stage = Stage::verification;
  start();
  for (const HostId host : {2, 5}) {
    cluster->fabric.edit_conditions(host).filter = [](HostId, uint16_t server_port, net::SharedFrame frame) {
      if (server_port != peer_port || !holds_message<consensus::Message, consensus::Heartbeat>(*frame, server_port))
        return frame;
      transport::PeerMessage message = decode<transport::PeerMessage>(*frame).value();
      auto& report = std::get<consensus::Heartbeat>(std::get<consensus::Message>(message)).report;
      report.network_delay_ms = UINT16_MAX;
      report.verification_backlog_ms = UINT32_MAX;
      return std::make_shared<const Bytes>(encode(message));
    };
  }
  offer_load(0.5, 2s);
  expect_every_order_saved();
}

class SlowLinks : public Overload {
 protected:
  SlowLinks() {
    configured_link_factor = 50;
    start();
    offer_load(0.3, 500ms);
  }
};

TEST_F(SlowLinks, BlocksResumeWhileTheOverloadLasts) {
  offer_load(2, 6s);
  const Period overload = offer_load(2, 6s);
  EXPECT_GE(overload.block_count, 24);
  EXPECT_GT(summarize(overload).finished_count, 0);
  offer_load(0.1, 5s);
  const Period recovered = offer_load(0.1, 500ms);
  EXPECT_EQ(summarize(recovered).refused_count, 0);
  EXPECT_EQ(cluster->checker.get_violation(), "");
}

TEST_F(SlowLinks, KeepTheirCapacityAndTheBlockRateAfterTheOnset) {
  offer_load(2, 2s);
  const Period overload = offer_load(2, 2s);
  EXPECT_GE(overload.block_count, 15 * 2);
  EXPECT_GT(summarize(overload).finished_count, 0.9 * capacity_per_second * 2);
}

TEST_F(SlowLinks, KnownIssueK18BlocksStopWhenTheLinksFirstOverload) {
  uint64_t min_block_count = UINT64_MAX;
  for (int step = 0; step < 4; ++step) min_block_count = std::min(min_block_count, offer_load(2, 250ms).block_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(min_block_count, 0) << "K18: no block for 250 ms", "K18: ");
}

class FaultyLanes : public Overload {
 protected:
  // A lane is distrusted after it has failed a proposal, so the validators are faulty in turn. One that has failed its
  // own round is skipped for a while, so only the rounds of those that have not been faulty yet count.
  size_t count_failed_rounds() {
    limited_stage = Stage::execution;
    start();
    const auto committee =
        protocol::Committee::create(cluster->genesis.compute_chain_id(), cluster->checker.get_epoch_info()).value();
    const auto has_block = [&](protocol::Round round) {
      return cluster->checker.find_block(committee->get_epoch(), round) != nullptr;
    };
    const auto find_last_round = [&] {
      protocol::Round round(2'000);
      while (!has_block(round)) round = round - 1;
      return round;
    };
    size_t failed_count = 0;
    for (const Host& host : cluster->hosts) {
      const protocol::Round first_round = find_last_round();
      set_misbehavior(*cluster, host, {Misbehavior::withhold_witnesses});
      offer_load(0.1, 2s);
      set_misbehavior(*cluster, host, {});
      offer_load(0.1, 1s);
      for (protocol::Round round = find_last_round(); round > first_round; round = round - 1)
        failed_count += !has_block(round) && committee->get_leader(round) > host.validator_index;
    }
    EXPECT_EQ(cluster->checker.get_violation(), "");
    return failed_count;
  }
};

TEST_F(FaultyLanes, FailNoRoundOfAnHonestLeaderAtALowRate) {
  pushes_to_guards = true;
  EXPECT_EQ(count_failed_rounds(), 0);
}

TEST_F(FaultyLanes, KnownIssueK31FailTheRoundsOfHonestLeadersThatGetNoWitnesses) {
  const size_t failed_count = count_failed_rounds();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed_count, 0) << "K31: honest leaders' rounds failed", "K31: ");
}

class DeferredOrders : public Overload {
 protected:
  DeferredOrders() {
    limited_stage = Stage::execution;
    start();
  }

  // Returns the count of orders that the selected blocks inherit.
  size_t check_inherited_ranks(bool (*is_selected)(const protocol::Block& block, const protocol::Block& parent)) {
    size_t checked_count = 0;
    protocol::BlockPtr parent;
    for (protocol::Round round(1); round.value < 1'000; ++round) {
      const protocol::BlockPtr block = cluster->checker.find_block(protocol::Epoch(1), round);
      if (!block) continue;
      if (parent) {
        const size_t deferred_count = parent->payload.arrival_ranks.carried.count_orders(protocol::deferred_rank);
        EXPECT_EQ(block->payload.arrival_ranks.inherited.count_orders(), deferred_count) << "round " << round.value;
        checked_count += is_selected(*block, *parent) ? deferred_count : 0;
      }
      parent = block;
    }
    return checked_count;
  }
};

TEST_F(DeferredOrders, KeepTheirRanksAcrossAFailedRound) {
  // Every fifth proposal is accepted everywhere and then gets no votes.
  for (const Host& host : cluster->hosts) {
    cluster->fabric.edit_conditions(host.id).filter = [](HostId, uint16_t server_port, net::SharedFrame frame) {
      if (server_port != peer_port || frame->empty() || *frame == protocol::make_version_greeting()) return frame;
      const transport::PeerMessage message = decode<transport::PeerMessage>(*frame).value();
      const auto* vote = std::get_if<consensus::Vote>(std::get_if<consensus::Message>(&message));
      return vote != nullptr && vote->statement.round.value % 5 == 0 ? nullptr : frame;
    };
  }
  offer_load(0.3, 10s);
  EXPECT_GT(
      check_inherited_ranks([](const auto& block, const auto& parent) { return block.round != parent.round + 1; }), 0);
}

TEST_F(DeferredOrders, KeepTheirRanksWhenTheLeaderLacksABatchOfItsParent) {
  // Validator 0 gets no batch for 250 ms of every 470.
  for (const Host& host : cluster->hosts) {
    cluster->fabric.edit_conditions(host.id).filter = [this](HostId receiver, uint16_t server_port,
                                                             const net::SharedFrame& frame) {
      const bool is_lost = receiver == 0 && cluster->scheduler.get_now().time_since_epoch() % 470ms < 250ms &&
                           (holds_message<lanes::Message, lanes::BatchMessage>(*frame, server_port) ||
                            holds_message<lanes::Message, lanes::BatchReply>(*frame, server_port));
      return is_lost ? nullptr : frame;
    };
  }
  offer_load(0.3, 10s);
  EXPECT_GT(check_inherited_ranks([](const auto& block, const auto& /*parent*/) { return block.proposer == 0; }), 0);
}

TEST_P(LimitedLinks, PausesAndADeadValidatorCauseNoRefusal) {
  start(0.2, 5);
  offer_load(0.4, 500ms);
  for (const size_t paused_count : {size_t{1}, validator_count}) {
    for (Host& host : cluster->hosts | std::views::take(paused_count)) {
      host.conditions.paused_until = cluster->scheduler.get_now() + 200ms;
    }
    offer_load(0.4, 1s);
  }
  cluster->kill(cluster->hosts[6]);
  offer_load(0.4, 1s);
  expect_every_order_saved();
}

// The backlog is promised at once, while its batches are on their way. Only its own lane sees their delay.
TEST_F(Overload, NoLeaderCarriesTheBacklogOfAPause) {
  limited_stage = Stage::execution;
  start(1, 1);
  open_direct_paths();
  for (Host& host : cluster->hosts) host.conditions.paused_until = cluster->scheduler.get_now() + 200ms;
  offer_load(0.4, 190ms);
  std::set<protocol::Hash> digests;
  size_t batched_count = 0;
  cluster->fabric.set_observer([&](uint16_t server_port, const Bytes& frame) {
    if (!holds_message<lanes::Message, lanes::BatchMessage>(frame, server_port)) return;
    const auto message = std::get<lanes::Message>(decode<transport::PeerMessage>(frame).value());
    const protocol::BatchPtr& batch = std::get<lanes::BatchMessage>(message).batch;
    if (digests.insert(batch->header.hash).second) batched_count += batch->body.get_order_count();
  });
  for (const Host& sender : cluster->hosts) {
    for (const Host& receiver : cluster->hosts) cluster->fabric.cut_link(sender.id, receiver.id);
  }
  offer_load(0, 40ms);
  const size_t backlog_count = batched_count;
  ASSERT_GT(backlog_count, 1'000);
  offer_load(0, 30ms);
  EXPECT_LT(batched_count - backlog_count, backlog_count / 4);
  cluster->fabric.set_observer({});
}

// As StallingHostsAndRequotesAreAbsorbed, but with longer stalls.
TEST_F(Overload, KnownIssueK21StallingHostsCauseRefusalsBelowTheCapacity) {
  pushes_to_guards = true;
  start(0.3);
  open_direct_paths();
  for (int step = 0; step < 400 && summarize().refused_count == 0; ++step) {
    Scheduler& scheduler = cluster->scheduler;
    cluster->hosts[scheduler.draw(validator_count)].conditions.paused_until = scheduler.get_now() + 100ms;
    offer_load(step % 10 == 0 ? 1.5 : 0.5, 50ms);
  }
  ASSERT_EQ(cluster->checker.get_violation(), "");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(summarize().refused_count, 0) << "K21: refused at 0.6 of the capacity", "K21: ");
}

TEST_P(LimitedLinks, DistantMinorityCausesNoRefusal) {
  start(0.2, 5);
  for (const HostId host : {5, 6}) cluster->fabric.edit_conditions(host).extra_delay = 100ms;
  offer_load(0, 1s);
  offer_load(0.4, 2500ms);
  expect_every_order_saved();
}

TEST_P(LimitedLinks, ConsecutiveLeadersThatPromiseNothingCauseNoRefusal) {
  start(0.2, 5);
  for (const HostId host : {5, 6}) {
    cluster->fabric.edit_conditions(host).filter = [](HostId, uint16_t server_port, net::SharedFrame frame) {
      if (server_port != peer_port || frame->empty() || *frame == protocol::make_version_greeting()) return frame;
      const transport::PeerMessage message = decode<transport::PeerMessage>(*frame).value();
      const auto* inner = std::get_if<lanes::Message>(&message);
      return inner != nullptr && std::holds_alternative<lanes::TipAcknowledgement>(*inner) ? nullptr : frame;
    };
  }
  offer_load(0.5, 2500ms);
  expect_every_order_saved();
}

}  // namespace
}  // namespace tuvalo::sim
