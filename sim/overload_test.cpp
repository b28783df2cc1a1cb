// Whole validators on links of limited bandwidth, offered more and less than those carry.
#include <gmock/gmock.h>

#include <ranges>

#include "protocol/supported_version.hpp"
#include "sim/load_generator.hpp"
#include "transport/peer_transport.hpp"

namespace tuvalo::sim {
namespace {

constexpr size_t validator_count = 7;
constexpr size_t generators_per_lane = 3;
// The links carry this many orders, their replies and an idle chain's messages.
constexpr double capacity_per_second = 20'000;
constexpr double link_bytes_per_second =
    capacity_per_second *
        ((sizeof(crypto::SealedEntry) + sizeof(crypto::SealedWitness)) * (validator_count - 1) + 100) /
        validator_count +
    600'000;

struct Period {
  Instant start_time;
  Instant end_time;
};

// Of the orders sent in one period.
struct Summary {
  size_t saved_count = 0;
  size_t refused_count = 0;
  size_t refused_cancel_count = 0;
  size_t dropped_count = 0;  // and not refused
  Duration max_finality_delay{};
};

class Overload : public testing::Test {
 protected:
  // The first lane gets `first_share` of the flow, and the other `lane_count` - 1 equal shares.
  void start(double first_share = 1.0 / validator_count, size_t lane_count = validator_count) {
    cluster.emplace(ClusterOptions{.stakes_usd = std::vector<uint64_t>(validator_count, 10'000),
                                   .epoch_blocks = 10'000,
                                   .snapshot_blocks = 10'000,
                                   .max_direct_bytes_per_second = static_cast<uint64_t>(link_bytes_per_second / 8)});
    cluster->start_all();
    ASSERT_TRUE(wait_until([&] { return cluster->has_caught_up(protocol::Height(10)); }));
    for (const Host& host : cluster->hosts) cluster->fabric.limit_bandwidth(host.id, link_bytes_per_second);
    for (size_t index = 0; index < lane_count * generators_per_lane; ++index) {
      const size_t lane = index / generators_per_lane;
      generators.emplace_back(*cluster, 32 + index, lane);
      shares.push_back((lane == 0 ? first_share : (1 - first_share) / (lane_count - 1.0)) / generators_per_lane);
    }
    ASSERT_TRUE(wait_until([&] { return std::ranges::all_of(generators, &LoadGenerator::is_registered); }));
  }

  bool wait_until(const std::function<bool()>& condition) { return cluster->scheduler.run_until(condition, 30s); }

  // `load` is a multiple of the capacity.
  Period offer_load(double load, Duration duration) {
    for (size_t index = 0; index < generators.size(); ++index) {
      generators[index].set_rate(load * capacity_per_second * shares[index]);
    }
    const Instant start_time = cluster->scheduler.get_now();
    cluster->scheduler.run_for(duration);
    return {start_time, start_time + duration};
  }

  void resolve_orders() {
    offer_load(0, 1ms);
    const auto is_resolved = [](const LoadGenerator& generator) { return generator.get_unresolved_count() == 0; };
    EXPECT_TRUE(wait_until([&] { return std::ranges::all_of(generators, is_resolved); }));
    EXPECT_EQ(cluster->checker.get_violation(), "");
  }

  Summary summarize(Period period = {Instant::min(), Instant::max()}) const {
    Summary summary;
    for (const LoadGenerator& generator : generators) {
      for (const LoadRecord& record : generator.get_records()) {
        if (record.send_time < period.start_time || record.send_time >= period.end_time) continue;
        summary.saved_count += record.finality_delay.has_value();
        summary.refused_count += record.is_refused;
        summary.refused_cancel_count += record.is_refused && record.is_cancel;
        summary.dropped_count += !record.is_refused && !record.finality_delay;
        summary.max_finality_delay = std::max(summary.max_finality_delay, record.finality_delay.value_or(0ms));
      }
    }
    return summary;
  }

  void expect_every_order_saved() {
    resolve_orders();
    EXPECT_EQ(summarize().refused_count, 0);
    EXPECT_EQ(summarize().dropped_count, 0);
  }

  std::optional<Cluster> cluster;
  std::deque<LoadGenerator> generators;
  std::vector<double> shares;
};

TEST_F(Overload, TwiceTheCapacityKeepsTheRateAndTheCancelsAndEndsWithTheLoad) {
  start();
  offer_load(0.3, 500ms);
  offer_load(2, 1s);
  const Period overload = offer_load(2, 2s);
  offer_load(0.3, 1s);
  const Period recovered = offer_load(0.3, 500ms);
  resolve_orders();
  // The highest rate without refusals is about 0.9 of the links' capacity. Cancels are 30% of the flow.
  EXPECT_GT(summarize(overload).saved_count, 0.8 * capacity_per_second * 2);
  EXPECT_LT(summarize(overload).refused_cancel_count, summarize(overload).refused_count / 10);
  EXPECT_EQ(summarize(overload).dropped_count, 0);
  EXPECT_EQ(summarize(recovered).refused_count, 0);
  EXPECT_LT(summarize(recovered).max_finality_delay, 100ms);
}

// In the proportions of 60,000 orders in 50 ms, on top of 60,000 a second, on links of 150 MB/s.
TEST_F(Overload, MicroburstIsAbsorbed) {
  start();
  offer_load(0.18, 500ms);
  offer_load(0.18 + 3.6, 50ms);
  offer_load(0.18, 1s);
  expect_every_order_saved();
}

TEST_F(Overload, StepFromIdleWithAHotLaneIsAbsorbed) {
  start(0.3);
  offer_load(0.67, 2s);
  expect_every_order_saved();
}

TEST_F(Overload, PausesAndADeadValidatorCauseNoRefusal) {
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

TEST_F(Overload, DistantMinorityCausesNoRefusal) {
  start(0.2, 5);
  for (const HostId host : {5, 6}) cluster->fabric.edit_conditions(host).extra_delay = 100ms;
  offer_load(0, 1s);
  offer_load(0.4, 2500ms);
  expect_every_order_saved();
}

TEST_F(Overload, ConsecutiveLeadersThatPromiseNothingCauseNoRefusal) {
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
