// Block rate and the cost of a failed leader, on the swarm's virtual clock.
#include <gtest/gtest.h>

#include <set>

#include "consensus/swarm_testing.hpp"

namespace tuvalo::consensus {
namespace {

SwarmOptions make_options(size_t validator_count, uint64_t seed = 1) {
  return {seed, {std::vector<uint64_t>(validator_count, 1)}};
}

struct BlockTiming {
  double blocks_per_second = 0;
  int64_t max_gap_ms = 0;
};

BlockTiming measure_blocks(Swarm& swarm, size_t observer, const std::function<void()>& run) {
  const auto& finalized = swarm.nodes[observer].finalized;
  const size_t first = finalized.size();
  const Instant start = swarm.get_now();
  run();
  Duration max_gap = swarm.get_now() - finalized.back().first;
  for (size_t i = first; i < finalized.size(); ++i) {
    max_gap = std::max(max_gap, finalized[i].first - finalized[i - 1].first);
  }
  EXPECT_EQ(swarm.auditor.get_violation(), "");
  const double seconds = std::chrono::duration<double>(swarm.get_now() - start).count();
  return {static_cast<double>(finalized.size() - first) / seconds, max_gap / 1ms};
}

BlockTiming measure_blocks(Swarm& swarm, size_t observer, Duration duration) {
  return measure_blocks(swarm, observer, [&] { swarm.run_for(duration); });
}

uint64_t count_failed_rounds(const Swarm& swarm, size_t observer) {
  const Counters& counters = swarm.nodes[observer].consensus->get_counters();
  return counters.skipped_round_count + counters.timed_out_round_count;
}

// Returns at the moment when a round that `leader` leads begins at node 0.
void wait_for_turn(Swarm& swarm, ValidatorIndex leader) {
  const auto is_leading = [&] { return swarm.nodes[0].consensus->get_current_slot().leader == leader; };
  ASSERT_TRUE(swarm.run_until([&] { return !is_leading(); }, 5s));
  ASSERT_TRUE(swarm.run_until(is_leading, 5s));
}

class Pacing : public testing::TestWithParam<size_t> {};

TEST_P(Pacing, MakesTwentyBlocksPerSecond) {
  Swarm swarm(make_options(GetParam()));
  swarm.start_and_settle();
  const BlockTiming timing = measure_blocks(swarm, 0, 10s);
  EXPECT_NEAR(timing.blocks_per_second, 20, 0.11);
  EXPECT_LE(timing.max_gap_ms, 56);
}

INSTANTIATE_TEST_SUITE_P(ValidatorCounts, Pacing, testing::Values(1, 2, 4, 21));

TEST(Heartbeats, ShareThePacketsOfVotesUnlessTheSenderLeadsSoon) {
  Swarm swarm(make_options(21));
  swarm.start_and_settle();
  std::set<Instant> packet_times;
  size_t probe_count = 0;
  swarm.filter = [&](size_t from, size_t to, const Message& message) {
    if (from == 1 && to == 2) {
      packet_times.insert(swarm.get_now());
      const auto* heartbeat = std::get_if<Heartbeat>(&message);
      probe_count += heartbeat != nullptr && heartbeat->probe ? 1 : 0;
    }
    return Duration();
  };
  constexpr size_t round_count = 84;
  swarm.run_for(round_count * 50ms);
  // A vote and a commit vote in each round, and four heartbeats in each of about three rounds of 21.
  EXPECT_LE(packet_times.size(), round_count * 28 / 10);
  EXPECT_GE(probe_count, round_count / 3);
}

TEST(BlockRate, HoldsWithSkewedClocks) {
  for (const int64_t skew_step_ms : {3, 20, 100}) {
    Swarm swarm(make_options(7));
    for (Swarm::Node& node : swarm.nodes) node.clock_skew_ms = (node.index * 5 % 7 - 3) * skew_step_ms;
    swarm.start_and_settle();
    const BlockTiming timing = measure_blocks(swarm, 0, 10s);
    EXPECT_NEAR(timing.blocks_per_second, 20, 0.5) << "skew step " << skew_step_ms;
    EXPECT_LE(timing.max_gap_ms, 60);
  }
}

TEST(BlockRate, ChainSurvivesClocksThatDifferByMinutes) {
  Swarm swarm(make_options(4));
  for (Swarm::Node& node : swarm.nodes) node.clock_skew_ms = node.index * 60'000;
  swarm.start_all();
  EXPECT_TRUE(swarm.wait_for_blocks(5, 120s));
}

TEST(BlockRate, FailedRoundsDoNotAdmitABlockFromTheFuture) {
  Swarm swarm(make_options(4));
  swarm.nodes[2].clock_skew_ms = 5'000;
  size_t future_proposal_count = 0;
  swarm.filter = [&](size_t from, size_t to, const Message& message) -> std::optional<Duration> {
    const auto* proposal = std::get_if<Proposal>(&message);
    future_proposal_count += proposal != nullptr && proposal->block->time_ms > swarm.get_wall_time_ms() + 4'000;
    // Without its peers' clock readings, validator 2 proposes its own time.
    if (to == 2 && std::holds_alternative<Heartbeat>(message)) return std::nullopt;
    return from != 2 && std::holds_alternative<Proposal>(message) ? std::nullopt : std::optional(Duration());
  };
  swarm.start_all();
  swarm.run_for(30s);
  EXPECT_EQ(swarm.get_height(0), Height());
  EXPECT_GT(future_proposal_count, 0);
}

TEST(BlockRate, SchedulingDelaysTimeOutNoRound) {
  Swarm swarm(make_options(7));
  swarm.start_and_settle();
  const uint64_t failed_before = count_failed_rounds(swarm, 0);
  const BlockTiming timing = measure_blocks(swarm, 0, [&] {
    for (int i = 0; i < 5000; ++i) {
      Swarm::Node& node = swarm.nodes[swarm.draw(7)];
      if (node.paused_until < swarm.get_now()) node.paused_until = swarm.get_now() + swarm.draw(10ms, 20ms);
      swarm.run_for(20ms);
    }
  });
  EXPECT_EQ(count_failed_rounds(swarm, 0), failed_before);
  EXPECT_GE(timing.blocks_per_second, 19.5);
}

TEST(BlockRate, TimeoutsFollowLongerSchedulingDelaysAndReturn) {
  Swarm swarm(make_options(7));
  swarm.start_and_settle();
  const auto pause_leaders = [&](Duration duration) {
    const uint64_t failed_before = count_failed_rounds(swarm, 0);
    for (const Instant end = swarm.get_now() + duration; swarm.get_now() < end;
         swarm.run_for(swarm.draw(100ms, 200ms))) {
      const ValidatorIndex leader = swarm.nodes[0].consensus->get_current_slot().leader;
      swarm.nodes[leader].paused_until = swarm.get_now() + swarm.draw(20ms, 34ms);
    }
    return count_failed_rounds(swarm, 0) - failed_before;
  };
  pause_leaders(10s);
  EXPECT_EQ(pause_leaders(30s), 0);

  swarm.run_for(50s);
  wait_for_turn(swarm, 3);
  swarm.run_for(40ms);
  swarm.crash(3);
  EXPECT_LE(measure_blocks(swarm, 0, 1s).max_gap_ms, 90);
}

TEST(BlockRate, UniformlySlowNetworkStaysLive) {
  for (const Duration delay : {30ms, 200ms, 2000ms}) {
    SwarmOptions options = make_options(4);
    options.min_delay = delay;
    options.max_delay = delay * 11 / 10;
    Swarm swarm(options);
    swarm.start_all();
    ASSERT_TRUE(swarm.wait_for_blocks(5, 100 * delay));
    const uint64_t failed_before = count_failed_rounds(swarm, 0);
    EXPECT_TRUE(swarm.wait_for_blocks(20, 50 * delay));
    EXPECT_EQ(count_failed_rounds(swarm, 0), failed_before);
  }
}

TEST(BlockRate, HoldsWhenPayloadsAreBuiltLate) {
  Swarm swarm({.max_build_latency = 15ms});
  swarm.start_and_settle();
  const uint64_t failed_before = count_failed_rounds(swarm, 0);
  EXPECT_NEAR(measure_blocks(swarm, 0, 10s).blocks_per_second, 20, 0.11);
  EXPECT_EQ(count_failed_rounds(swarm, 0), failed_before);
}

TEST(BlockRate, PayloadOfAnEndedRoundIsIgnored) {
  Swarm swarm({.max_build_latency = 400ms});
  swarm.start_and_settle();
  EXPECT_EQ(swarm.auditor.get_violation(), "");
  EXPECT_GT(swarm.nodes[0].consensus->get_counters().timed_out_round_count, 10U);
  EXPECT_EQ(swarm.nodes[0].consensus->get_counters().invalid_message_count, 0U);
}

TEST(UpcomingLeaders, ProposeAtTheExpectedTimesWhenALeaderIsSkipped) {
  Swarm swarm(make_options(7));
  swarm.start_and_settle();
  swarm.crash(3);
  swarm.run_for(1s);
  std::map<Round, Instant> proposal_times;
  swarm.on_broadcast = [&](size_t, const Message& message) {
    if (const auto* proposal = std::get_if<Proposal>(&message))
      proposal_times[proposal->block->round] = swarm.get_now();
  };
  std::vector<LeaderSlot> slots;
  for (int i = 0; i < 200; ++i) {
    swarm.run_for(7ms);
    std::ranges::copy(swarm.nodes[0].consensus->get_upcoming_leaders(3), std::back_inserter(slots));
  }
  swarm.run_for(1s);
  for (const LeaderSlot& slot : slots) EXPECT_LE(abs(proposal_times.at(slot.round) - slot.proposal_time), 3ms);
}

TEST(BlockRate, SlowDisksStayLive) {
  SwarmOptions options = make_options(4);
  options.sync_latency = 200ms;
  Swarm swarm(options);
  swarm.start_all();
  ASSERT_TRUE(swarm.wait_for_blocks(5, 60s));
  EXPECT_TRUE(swarm.wait_for_blocks(20, 20s));
}

TEST(BlockRate, EpochChangesCostNoSlot) {
  Swarm swarm({.stakes = {{1, 1, 1, 1, 0}, {0, 3, 2, 2, 2}, {5, 4, 0, 4, 4}}, .epoch_length_blocks = 20});
  swarm.start_and_settle();
  EXPECT_LE(measure_blocks(swarm, 3, 10s).max_gap_ms, 58);
  EXPECT_GE(swarm.nodes[3].consensus->get_committee()->get_epoch(), Epoch(11));
}

TEST(LeaderFailure, DeathAtAnyMomentCostsAtMostOneSlot) {
  for (Duration offset = 0ms; offset <= 60ms; offset += 3ms) {
    Swarm swarm(make_options(7, offset.count()));
    swarm.start_and_settle();
    wait_for_turn(swarm, 3);
    swarm.run_for(offset);
    swarm.crash(3);
    EXPECT_LE(measure_blocks(swarm, 0, 2s).max_gap_ms, offset == 0ms ? 60 : 90) << offset.count() << " us";
  }
}

TEST(LeaderFailure, ClosedConnectionsSkipTheLeaderWithoutATimeout) {
  for (Duration offset = 0ms; offset <= 60ms; offset += 3ms) {
    Swarm swarm(make_options(7, offset.count()));
    swarm.start_and_settle();
    wait_for_turn(swarm, 3);
    swarm.run_for(offset);
    swarm.crash(3);
    swarm.close_connections(3);
    EXPECT_LE(measure_blocks(swarm, 0, 2s).max_gap_ms, 62) << offset.count() << " us";
  }
}

TEST(LeaderFailure, ProposalOfADeadLeaderBecomesFinalOnTime) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Swarm swarm(make_options(7, seed));
    swarm.start_and_settle();
    wait_for_turn(swarm, 3);
    bool has_proposed = false;
    swarm.on_broadcast = [&](size_t, const Message& message) {
      has_proposed |= std::holds_alternative<Proposal>(message);
    };
    ASSERT_TRUE(swarm.run_until([&] { return has_proposed; }, 1s));
    swarm.crash(3);
    swarm.close_connections(3);
    EXPECT_LE(measure_blocks(swarm, 0, 200ms).max_gap_ms, 56) << seed;
  }
}

TEST(LeaderFailure, DeathDuringTheBroadcastCostsAtMostOneSlot) {
  for (size_t reached_count = 1; reached_count < 7; ++reached_count) {
    Swarm swarm(make_options(7, reached_count));
    swarm.start_and_settle();
    wait_for_turn(swarm, 6);
    bool has_proposed = false;
    swarm.filter = [&](size_t from, size_t to, const Message& message) -> std::optional<Duration> {
      has_proposed |= from == 6 && std::holds_alternative<Proposal>(message);
      return from == 6 && has_proposed && to >= reached_count ? std::nullopt : std::optional(Duration());
    };
    ASSERT_TRUE(swarm.run_until([&] { return has_proposed; }, 1s));
    swarm.crash(6);
    EXPECT_LE(measure_blocks(swarm, 0, 1s).max_gap_ms, 75) << reached_count;
  }
}

TEST(LeaderFailure, SixConsecutiveDeadLeadersAreSkippedBeforeTheirSlots) {
  Swarm swarm(make_options(21));
  swarm.start_and_settle();
  wait_for_turn(swarm, 5);
  for (size_t i = 5; i < 11; ++i) swarm.crash(i);
  EXPECT_LE(measure_blocks(swarm, 0, 1s).max_gap_ms, 170);
  const BlockTiming timing = measure_blocks(swarm, 0, 3s);
  EXPECT_GE(timing.blocks_per_second, 19.5);
  EXPECT_LE(timing.max_gap_ms, 60);
}

TEST(LeaderFailure, SixConsecutiveLeadersThatFallSilentAtAnyMomentLeaveNoGapOver120Ms) {
  for (Duration offset = 0ms; offset <= 48ms; offset += 4ms) {
    Swarm swarm(make_options(21, offset.count()));
    swarm.start_and_settle();
    wait_for_turn(swarm, 5);
    swarm.run_for(offset);
    for (size_t i = 5; i < 11; ++i) swarm.crash(i);
    EXPECT_LE(measure_blocks(swarm, 0, 500ms).max_gap_ms, 120) << offset.count() << " us";
  }
}

// Returns the longest block gap when one validator gets a proposal too late.
int64_t delay_one_proposal(Swarm& swarm) {
  wait_for_turn(swarm, 1);
  swarm.filter = [](size_t, size_t to, const Message& message) {
    const auto* proposal = std::get_if<Proposal>(&message);
    return to == 3 && proposal != nullptr && proposal->block->proposer == 1 ? 200ms : 0ms;
  };
  return measure_blocks(swarm, 0, 300ms).max_gap_ms;
}

TEST(LeaderFailure, OneTimeoutEndsARoundThatNeedsEveryRemainingVote) {
  Swarm swarm(make_options(7));
  swarm.start_and_settle();
  for (const size_t index : {5, 6}) swarm.crash(index);
  swarm.run_for(1s);
  EXPECT_LE(delay_one_proposal(swarm), 90);
}

TEST(LeaderFailure, RoundDoesNotWaitForValidatorsTooFarBehindToVote) {
  Swarm swarm(make_options(7));
  swarm.start_and_settle();
  for (const size_t index : {5, 6}) swarm.nodes[index].execution_latency = 3s;
  swarm.run_for(4s);
  ASSERT_FALSE(swarm.nodes[5].consensus->is_voting());
  EXPECT_LE(delay_one_proposal(swarm), 90);
}

TEST(LeaderFailure, ValidatorThatIsCatchingUpDoesNotLead) {
  Swarm swarm(make_options(7));
  swarm.start_and_settle();
  swarm.nodes[6].execution_latency = 3s;
  swarm.run_for(3s);
  const auto& finalized = swarm.nodes[0].finalized;
  const size_t first = finalized.size();
  EXPECT_LE(measure_blocks(swarm, 0, 2s).max_gap_ms, 58);
  for (const auto& [time, block] : std::span(finalized).subspan(first)) EXPECT_NE(block->proposer, 6);
}

TEST(LeaderFailure, DistantMinorityCostsNothing) {
  Swarm swarm(make_options(7));
  swarm.filter = [](size_t from, size_t to, const Message&) { return (from >= 5) != (to >= 5) ? 100ms : 0ms; };
  swarm.start_and_settle();
  EXPECT_LE(measure_blocks(swarm, 0, 5s).max_gap_ms, 58);
  EXPECT_TRUE(swarm.nodes[0].peers->get_health(6).is_distant);
  EXPECT_GE(swarm.get_height(6) + 4, swarm.get_height(0));
}

TEST(LeaderFailure, StarvedValidatorLosesItsTurnsUntilItRecovers) {
  Swarm swarm(make_options(7));
  Duration delay = 12ms;
  swarm.filter = [&](size_t from, size_t to, const Message&) { return from == 6 || to == 6 ? delay : 0ms; };
  const auto is_upcoming_leader = [&] {
    return std::ranges::count(swarm.nodes[0].consensus->get_upcoming_leaders(7), 6, &LeaderSlot::leader) > 0;
  };
  swarm.start_and_settle();
  measure_blocks(swarm, 0, 2s);
  EXPECT_LE(measure_blocks(swarm, 0, 3s).max_gap_ms, 58);
  EXPECT_FALSE(swarm.nodes[0].peers->get_health(6).is_impaired());
  EXPECT_FALSE(is_upcoming_leader());
  delay = 0ms;
  measure_blocks(swarm, 0, 4s);
  EXPECT_TRUE(is_upcoming_leader());
}

TEST(LeaderFailure, LeaderThatIsNotReadyIsSkipped) {
  Swarm swarm(make_options(4));
  swarm.start_and_settle();
  wait_for_turn(swarm, 0);
  swarm.nodes[2].consensus->set_ready_to_lead(false);
  EXPECT_LE(measure_blocks(swarm, 0, 2s).max_gap_ms, 58);
  EXPECT_EQ(swarm.nodes[2].consensus->get_promise_round(), std::nullopt);
  for (const LeaderSlot& slot : swarm.nodes[0].consensus->get_upcoming_leaders(4)) EXPECT_NE(slot.leader, 2);
}

TEST(LeaderFailure, LeaderThatSendsHeartbeatsButNoProposalLosesItsNextTurns) {
  Swarm swarm(make_options(4));
  swarm.start_and_settle();
  swarm.filter = [](size_t from, size_t, const Message& message) {
    const bool is_dropped = from == 2 && !std::holds_alternative<Heartbeat>(message);
    return is_dropped ? std::nullopt : std::optional(Duration());
  };
  const BlockTiming timing = measure_blocks(swarm, 0, 20s);
  EXPECT_LE(timing.max_gap_ms, 120);
  EXPECT_GE(timing.blocks_per_second, 19.5);
}

TEST(LeaderFailure, QueuedVotesCostNoRoundOnceTheQueueIsReported) {
  for (const Duration reported_delay : {0ms, 200ms}) {
    Swarm swarm(make_options(4));
    swarm.start_and_settle();
    const uint64_t failed_before = count_failed_rounds(swarm, 0);
    for (Swarm::Node& node : swarm.nodes) node.peers->set_own_network_delay(reported_delay);
    swarm.run_for(200ms);
    swarm.filter = [](size_t, size_t, const Message& message) {
      return std::holds_alternative<Vote>(message) ? 300ms : 0ms;
    };
    swarm.run_for(2s);
    EXPECT_EQ(count_failed_rounds(swarm, 0) == failed_before, reported_delay > 0ms);
  }
}

TEST(LeaderFailure, OneSlowLinkCostsNoRound) {
  Swarm swarm(make_options(4));
  swarm.start_and_settle();
  const uint64_t failed_before = count_failed_rounds(swarm, 0);
  swarm.filter = [](size_t from, size_t to, const Message&) { return from == 1 && to == 2 ? 300ms : 0ms; };
  EXPECT_LE(measure_blocks(swarm, 0, 3s).max_gap_ms, 58);
  EXPECT_EQ(count_failed_rounds(swarm, 0), failed_before);
}

}  // namespace
}  // namespace tuvalo::consensus
