// Block time while the wall clocks of one, some or all validators step.
#include "consensus/chain_clock.hpp"

#include <gtest/gtest.h>

#include <functional>

#include "consensus/swarm_testing.hpp"

namespace tuvalo::consensus {
namespace {

class BlockTime : public testing::Test {
 protected:
  void set_skews(std::initializer_list<int64_t> skews_ms) {
    for (size_t i = 0; const int64_t skew_ms : skews_ms) swarm.nodes[i++].clock_skew_ms = skew_ms;
  }

  double get_error_ms() const {
    return static_cast<double>(swarm.nodes[0].disk.executed_block->time_ms) -
           static_cast<double>(swarm.get_wall_time_ms());
  }

  // In every second, 20 blocks advance block time by a second, within the slew rate and one block.
  void expect_real_rate(int second_count) {
    for (int second = 0; second < second_count; ++second) {
      const double error_ms = get_error_ms();
      const Height height = swarm.get_height(0);
      swarm.run_for(1s);
      ASSERT_NEAR(get_error_ms(), error_ms, 110) << "second " << second;
      ASSERT_GE(swarm.get_height(0), height + 19) << "second " << second;
    }
  }

  void TearDown() override { EXPECT_EQ(swarm.auditor.get_violation(), ""); }

  Swarm swarm{SwarmOptions{}};
};

TEST_F(BlockTime, KeepsItsRateAndConvergesAfterFastClocksAreCorrected) {
  set_skews({5'000, 5'000, 5'000, 5'000});
  swarm.start_and_settle();
  set_skews({0, 0, 0, 0});
  expect_real_rate(102);
  EXPECT_NEAR(get_error_ms(), 0, 60);
}

TEST_F(BlockTime, KeepsItsRateThroughRestartsWhileItIsAhead) {
  set_skews({60'000, 60'000, 60'000, 60'000});
  swarm.start_and_settle();
  set_skews({0, 0, 0, 0});
  swarm.crash(1);
  swarm.start(1);
  swarm.run_for(2s);
  swarm.crash(2);
  swarm.run_for(500ms);
  expect_real_rate(3);
  for (size_t i = 0; i < 4; ++i) swarm.crash(i);
  swarm.start_all();
  ASSERT_TRUE(swarm.wait_for_blocks(3, 2s));
  expect_real_rate(3);
}

TEST_F(BlockTime, CountsAnOutageOfTheWholeClusterWhileItIsAhead) {
  set_skews({60'000, 60'000, 60'000, 60'000});
  swarm.start_and_settle();
  set_skews({0, 0, 0, 0});
  swarm.run_for(1s);
  const double error_ms = get_error_ms();
  for (size_t i = 0; i < 4; ++i) swarm.crash(i);
  swarm.run_for(20s);
  swarm.start_all();
  ASSERT_TRUE(swarm.wait_for_blocks(3, 2s));
  EXPECT_NEAR(get_error_ms(), error_ms - 20'000 * 0.05, 200);
}

TEST(BlockTimeAtARestart, IgnoresAWrongMinorityThatIsMostOfTheFirstQuorum) {
  for (const int64_t skew_ms : {86'400'000, -86'400'000}) {
    Swarm swarm{SwarmOptions{.stakes = {{1, 1, 1, 1, 1, 1, 1}}}};
    swarm.start_and_settle();
    for (size_t i = 0; i < 7; ++i) swarm.crash(i);
    for (size_t i = 0; i < 3; ++i) swarm.nodes[i].clock_skew_ms = skew_ms;
    swarm.run_for(10s);
    for (size_t i = 0; i < 5; ++i) swarm.start(i);
    swarm.run_for(2s);
    for (size_t i = 5; i < 7; ++i) swarm.start(i);
    ASSERT_TRUE(swarm.wait_for_blocks(10, 20s));
    EXPECT_NEAR(swarm.nodes[3].disk.executed_block->time_ms, swarm.get_wall_time_ms(), 1'000);
  }
}

TEST_F(BlockTime, DoesNotStepBackInAValidatorThatHasHeardNoQuorum) {
  swarm.start(0);
  swarm.run_for(1s);
  set_skews({-3'000});
  swarm.run_for(1s);
  EXPECT_NEAR(swarm.nodes[0].consensus->get_chain_time_ms(swarm.get_now()), swarm.get_wall_time_ms(), 5);
}

TEST_F(BlockTime, DoesNotStepToClocksThatAreAYearAheadForMinutes) {
  swarm.start_and_settle();
  for (Swarm::Node& node : swarm.nodes) node.clock_skew_ms = 31'536'000'000;
  expect_real_rate(90);
  set_skews({0, 0, 0, 0});
  expect_real_rate(91);
  EXPECT_NEAR(get_error_ms(), 0, 60);
}

TEST_F(BlockTime, KeepsItsRateThroughShortStepsOfAnyClocks) {
  swarm.start_and_settle();
  for (const int64_t step_ms : {60'000LL, -60'000LL, 31'536'000'000LL}) {
    for (Swarm::Node& node : swarm.nodes) {
      node.clock_skew_ms = step_ms;
      expect_real_rate(2);
    }
    set_skews({0, 0, 0, 0});
    expect_real_rate(7);
    EXPECT_NEAR(get_error_ms(), 0, 60);
  }
}

TEST_F(BlockTime, StepsForwardAfterSlowClocksAreCorrected) {
  set_skews({-3'600'000, -3'600'000, -3'600'000, -3'600'000});
  swarm.start_and_settle();
  set_skews({0, 0, 0, 0});
  expect_real_rate(29);
  EXPECT_TRUE(swarm.wait_for_blocks(32, 2s));
  expect_real_rate(2);
  EXPECT_NEAR(get_error_ms(), 0, 60);
}

TEST_F(BlockTime, IgnoresOneWrongClockThatTheQuorumNeeds) {
  swarm.start_and_settle();
  for (const int64_t skew_ms : {-3'000, 3'000, 86'400'000}) {
    set_skews({0, 0, skew_ms, 0});
    swarm.crash(2);
    swarm.start_all();
    swarm.run_for(3s);
    swarm.crash(3);
    swarm.run_for(500ms);
    expect_real_rate(5);
    EXPECT_NEAR(get_error_ms(), 0, 60);
    EXPECT_LE(abs(swarm.nodes[2].consensus->get_host_clock_offset() - 1ms * skew_ms), 10ms);
    EXPECT_LE(abs(swarm.nodes[0].consensus->get_host_clock_offset()), 10ms);
  }
}

TEST_F(BlockTime, DelayedReadingsMoveNoClock) {
  swarm.start_and_settle();
  swarm.filter = [](size_t, size_t, const Message&) { return 3s; };
  swarm.run_for(10s);
  for (const Swarm::Node& node : swarm.nodes) {
    EXPECT_LE(
        std::abs(static_cast<int64_t>(node.consensus->get_chain_time_ms(swarm.get_now()) - swarm.get_wall_time_ms())),
        5);
  }
}

// Validators 0 to 2 exchange readings. Validator 3 answers each of them separately.
class ChainClocks : public testing::Test {
 protected:
  using MakeAnswer = std::function<ClockReading(ClockReading)>;
  static constexpr uint64_t start_time_ms = 1'800'000'000'000;

  void SetUp() override {
    Swarm swarm{SwarmOptions{}};
    swarm.start(0);
    committee = swarm.nodes[0].consensus->get_committee();
  }

  uint64_t get_true_time_ms() const { return start_time_ms + now.time_since_epoch() / 1ms; }
  int64_t get_lead_ms(const ChainClock& clock) const {
    return static_cast<int64_t>(clock.get_time_ms(now) - get_true_time_ms());
  }

  // Each clock starts among peers whose chain clocks are all ahead by its element of `leads_ms`.
  void start_clocks(const std::array<uint64_t, 3>& leads_ms) {
    clocks.assign(leads_ms.size(), ChainClock(now, get_true_time_ms(), 0));
    now += 50ms;
    for (size_t index = 0; index < clocks.size(); ++index) {
      const ClockReading reading{get_true_time_ms(), get_true_time_ms() + leads_ms.at(index)};
      for (ValidatorIndex peer = 0; peer < 4; ++peer) clocks[index].on_reading(now, peer, reading, 0ms);
      clocks[index].update(now, *committee, std::nullopt);
      ASSERT_NEAR(get_lead_ms(clocks[index]), leads_ms.at(index), 5);
    }
  }

  void exchange_readings(Duration duration, const MakeAnswer& make_answer) {
    for (const Instant end = now + duration; now < end; now += 50ms) {
      std::vector<ClockReading> readings;
      for (ChainClock& clock : clocks) {
        clock.set_wall_time(now, get_true_time_ms() + wall_skew_ms);
        readings.push_back(clock.make_reading(now));
      }
      for (ValidatorIndex index = 0; index < 3; ++index) {
        for (ValidatorIndex peer = 0; peer < 3; ++peer) clocks[index].on_reading(now, peer, readings[peer], 0ms);
        clocks[index].on_reading(now, 3, make_answer(readings[index]), 0ms);
        clocks[index].update(now, *committee, index);
      }
    }
  }

  void expect_convergence(const MakeAnswer& make_answer) {
    using Leads = std::array<uint64_t, 3>;
    for (const Leads& leads_ms :
         {Leads{0, 0, 60'000}, Leads{0, 60'000, 60'000}, Leads{5'000, 30'000, 60'000}, Leads{59'100, 60'000, 60'900}}) {
      start_clocks(leads_ms);
      exchange_readings(1s, make_answer);
      const auto [min_ms, max_ms] =
          std::minmax({get_lead_ms(clocks[0]), get_lead_ms(clocks[1]), get_lead_ms(clocks[2])});
      EXPECT_LT(max_ms - min_ms, block_time_tolerance / 1ms) << testing::PrintToString(leads_ms);
    }
  }

  static ClockReading omit_chain_time(ClockReading reading) { return {reading.wall_time_ms, std::nullopt}; }

  CommitteePtr committee;
  Instant now;
  uint64_t wall_skew_ms = 0;
  std::vector<ChainClock> clocks;
};

TEST_F(ChainClocks, ConvergeWhileAPeerHasNoChainTime) { expect_convergence(omit_chain_time); }

TEST_F(ChainClocks, ConvergeWhileAPeerEchoesEachClock) { expect_convergence(std::identity()); }

TEST_F(ChainClocks, IgnoreOnePeersChainTime) {
  for (const uint64_t chain_time_ms : {uint64_t{0}, ~uint64_t{0}}) {
    start_clocks({0, 0, 0});
    exchange_readings(1s, [&](ClockReading reading) { return ClockReading{reading.wall_time_ms, chain_time_ms}; });
    for (const ChainClock& clock : clocks) EXPECT_EQ(get_lead_ms(clock), 0);
  }
}

TEST_F(ChainClocks, RestartDuringAWallClockStepFollowsTheRunningClocks) {
  start_clocks({0, 0, 0});
  wall_skew_ms = 60'000;
  clocks[2] = ChainClock(now, get_true_time_ms() + wall_skew_ms, 0);
  exchange_readings(1s, omit_chain_time);
  for (const ChainClock& clock : clocks) EXPECT_LE(std::abs(get_lead_ms(clock)), 60);
}

}  // namespace
}  // namespace tuvalo::consensus
