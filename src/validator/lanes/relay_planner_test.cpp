#include "lanes/relay_planner.hpp"

#include <gmock/gmock.h>

#include <map>

#include "protocol/committee_testing.hpp"

namespace tuvalo::lanes {
namespace {

using testing::ElementsAre;
using testing::Key;

constexpr size_t batch_byte_count = 1000;

// Validator 0 of 12 plans. Validators 1 and 2 are the upcoming leaders.
class RelayPlannerTest : public testing::Test {
 protected:
  // Feeds each lane its bytes per 25 ms window until the smoothed rates have converged.
  void measure_rates(const std::map<ValidatorIndex, size_t>& byte_counts) {
    for (int window = 0; window < 40; ++window) {
      for (const auto& [lane, byte_count] : byte_counts) {
        const protocol::BatchHeader header{protocol::Epoch(1), lane, ++sequence};
        const protocol::Batch batch{protocol::Hashed(header), {}, {.records = {Bytes(byte_count)}}};
        context.pool.insert(std::make_shared<protocol::Batch>(batch), Origin::requested);
      }
      planner.on_acknowledged(acknowledged_byte_count.value_or(byte_counts.contains(0) ? byte_counts.at(0) : 0));
      context.now += 25ms;
      planner.on_tick();
    }
  }

  // Returns how many of the batches each relay gets.
  std::map<ValidatorIndex, int> count_relayed_batches(int batch_count) {
    std::map<ValidatorIndex, int> counts;
    for (int index = 0; index < batch_count; ++index) {
      if (const auto relay = planner.choose_relay(batch_byte_count)) ++counts[*relay];
    }
    return counts;
  }

  protocol::TestCommittee validators{std::vector<uint64_t>(12, 1)};
  Context context{.options = {.max_direct_bytes_per_second = 1'000'000},
                  .key = validators.keys[0],
                  .committee = validators.committee,
                  .view = {{1, 2}}};
  RelayPlanner planner{context};
  uint64_t sequence = 0;
  std::optional<size_t> acknowledged_byte_count;  // per window; by default all that this lane sends
};

TEST_F(RelayPlannerTest, RelaysNothingWhileEveryLinkDeliversTheSame) {
  std::map<ValidatorIndex, size_t> byte_counts{{0, 40'000}};
  for (ValidatorIndex lane = 1; lane < 12; ++lane) byte_counts[lane] = 10'000;
  acknowledged_byte_count = 10'000;
  measure_rates(byte_counts);
  EXPECT_EQ(planner.get_relayed_share(), 0);
}

TEST_F(RelayPlannerTest, LaneBelowTheDirectLimitIsNotRelayed) {
  measure_rates({{0, 2000}});  // 880 kB/s to 11 peers
  EXPECT_EQ(planner.get_relayed_share(), 0);
  EXPECT_TRUE(count_relayed_batches(100).empty());
}

TEST_F(RelayPlannerTest, EvenLoadIsNotRelayed) {
  std::map<ValidatorIndex, size_t> byte_counts;
  for (ValidatorIndex lane = 0; lane < 12; ++lane) byte_counts[lane] = 20'000;
  measure_rates(byte_counts);
  EXPECT_TRUE(count_relayed_batches(100).empty());
}

TEST_F(RelayPlannerTest, EvenLoadIsNotRelayedWhileAThirdOfTheLanesAreDown) {
  context.view.suspected = {8, 9, 10, 11};
  std::map<ValidatorIndex, size_t> byte_counts;
  for (ValidatorIndex lane = 0; lane < 8; ++lane) byte_counts[lane] = 20'000;
  measure_rates(byte_counts);
  EXPECT_TRUE(count_relayed_batches(100).empty());
}

TEST_F(RelayPlannerTest, RelaysOnlyTheShareAboveTheLimit) {
  measure_rates({{0, 4000}});  // 1.76 MB/s to 11 peers; relaying everything would save 1.232 MB/s
  EXPECT_NEAR(planner.get_relayed_share(), 0.76 / 1.232, 0.001);
  int relayed_count = 0;
  for (const auto& [relay, count] : count_relayed_batches(1000)) relayed_count += count;
  EXPECT_NEAR(relayed_count, 617, 1);
}

TEST_F(RelayPlannerTest, SkipsLeadersSuspectedValidatorsAndBusyLanes) {
  context.view.suspected = {3, 4};
  measure_rates({{0, 100'000}, {5, 50'000}, {6, 50'000}, {7, 50'000}, {8, 50'000}});
  EXPECT_THAT(count_relayed_batches(300), ElementsAre(Key(9), Key(10), Key(11)));
}

TEST_F(RelayPlannerTest, UsesASlowValidatorOnlyIfEveryOtherRelayHasFailed) {
  context.view.slow = {3, 4, 5, 6, 7, 8, 9};
  measure_rates({{0, 100'000}});
  EXPECT_THAT(count_relayed_batches(300), ElementsAre(Key(10), Key(11)));
  for (const ValidatorIndex relay : {10, 11}) planner.on_relay_failed(relay);
  EXPECT_THAT(count_relayed_batches(300), ElementsAre(Key(3), Key(4), Key(5), Key(6), Key(7), Key(8), Key(9)));
}

TEST_F(RelayPlannerTest, SpreadsABurstOverLanesThatAllHaveTheMeanRate) {
  std::map<ValidatorIndex, size_t> byte_counts;
  for (ValidatorIndex lane = 0; lane < 12; ++lane) byte_counts[lane] = lane == 1 ? 990 : 1000;
  measure_rates(byte_counts);
  std::set<ValidatorIndex> relays;
  for (int index = 0; index < 32; ++index) relays.insert(planner.assign_burst_relay(batch_byte_count).value());
  EXPECT_THAT(relays, ElementsAre(3, 4, 5, 6, 7, 8, 9, 10, 11));
}

TEST_F(RelayPlannerTest, SpreadsBatchesInProportionToSpareRate) {
  measure_rates({{0, 115'000}, {3, 5000}});  // the mean is 10,000, so lane 3 has half the spare rate of lane 4
  const auto counts = count_relayed_batches(850);
  EXPECT_NEAR(counts.at(3), 50, 1);
  EXPECT_NEAR(counts.at(4), 100, 1);
}

TEST_F(RelayPlannerTest, StopsRelayingAfterABurst) {
  measure_rates({{0, 100'000}});
  EXPECT_EQ(planner.get_relayed_share(), 1);
  measure_rates({});
  EXPECT_TRUE(count_relayed_batches(100).empty());
}

}  // namespace
}  // namespace tuvalo::lanes
