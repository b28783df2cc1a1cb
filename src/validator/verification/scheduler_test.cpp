#include "verification/scheduler.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "crypto/bundle_testing.hpp"
#include "protocol/committee_testing.hpp"

namespace tuvalo::verification {
namespace {

using protocol::ValidatorIndex;
using protocol::Verdict;

protocol::BatchPtr make_batch(uint64_t sequence) {
  protocol::BatchBody body{crypto::seal_test_bundles(2)};
  const protocol::BatchHeader header{protocol::Epoch(1), 1, sequence, {}, body.compute_digest()};
  return std::make_shared<protocol::Batch>(protocol::Batch{protocol::Hashed(header), {}, body});
}

template <class T>
size_t count_commands(const std::vector<Command>& commands) {
  return std::ranges::count_if(commands, [](const Command& command) { return std::holds_alternative<T>(command); });
}

const std::vector<uint64_t> unequal_stakes{10, 9, 8, 7, 7, 6, 6, 5, 5, 5, 4, 4, 4, 3, 3, 3, 3, 2, 2, 2, 2};

// Returns each validator's share of the batches, and expects every batch's checkers to be enough.
std::vector<double> measure_loads(const std::vector<uint64_t>& stakes, const Availability& availability) {
  constexpr uint32_t digest_count = 20'000;
  const protocol::TestCommittee validators(stakes);
  Ranking ranking(validators.committee, 0);
  ranking.set_availability(availability);
  std::vector<double> loads(stakes.size());
  for (uint32_t i = 0; i < digest_count; ++i) {
    protocol::Hash digest{};
    std::ranges::copy(encode(i), digest.begin());
    const RankList& ranks = ranking.get_rank_list(digest);
    EXPECT_EQ(ValidatorSet(ranks.validators.begin(), ranks.validators.end()).size(), stakes.size());
    protocol::Stake stake;
    for (const ValidatorIndex checker : std::span(ranks.validators).first(ranks.checker_count)) {
      stake += validators.committee->get_stake(checker);
      loads[checker] += 1.0 / digest_count;
    }
    EXPECT_TRUE(validators.committee->is_reached(protocol::Threshold::one_honest, stake));
  }
  return loads;
}

TEST(Ranking, CheckersHoldMoreThanAThirdOfAnyStakes) {
  for (const auto& stakes : std::vector<std::vector<uint64_t>>{{1}, {1, 1, 1}, {100, 1, 1, 1}, {9, 1, 4, 2, 2, 7}}) {
    measure_loads(stakes, {});
    measure_loads(stakes, {.down = {0}, .overloaded = {1}});
  }
}

// Runs of the ring alone take 7.48 checks, and give one validator 43% of the batches.
TEST(Ranking, UnequalStakesTakeFewChecksAndEvenLoads) {
  const std::vector<double> loads = measure_loads(unequal_stakes, {});
  EXPECT_LT(std::reduce(loads.begin(), loads.end()), 7.2);
  EXPECT_LT(std::ranges::max(loads), 0.38);
}

TEST(Ranking, ValidatorsThatAreDownStaySkippedWhenAnotherIsOverloaded) {
  const std::vector<double> loads = measure_loads(unequal_stakes, {.down = {0, 1, 2, 5}, .overloaded = {3}});
  for (const size_t index : {0, 1, 2, 5}) EXPECT_EQ(loads[index], 0);
  EXPECT_GT(loads[3], 0);
  EXPECT_LT(std::ranges::max(loads), 0.62);
  EXPECT_EQ(measure_loads(unequal_stakes, {.overloaded = {3}})[3], 0);
}

// Validator 0 of 21 equal stakes, with a batch that is not its to check.
class SchedulerTest : public testing::Test {
 protected:
  // It is the third to hedge, after 8 checkers.
  SchedulerTest() {
    for (uint64_t sequence = 1; !batch || get_rank_list().own_position != 10; ++sequence) batch = make_batch(sequence);
  }

  const RankList& get_rank_list() const { return ranking.get_rank_list(batch->header.hash); }

  void receive_batch(const protocol::BatchPtr& received) {
    scheduler.on_batch(now, received);
    scheduler.on_witnesses(received->header.hash);
  }

  void propose_with_reports(size_t report_count) {
    receive_batch(batch);
    scheduler.on_tips_proposed(now, {batch->get_tip()});
    for (const ValidatorIndex sender : std::span(get_rank_list().validators).first(report_count))
      report(sender, sender, {});
  }

  // The time until this validator starts to check.
  Duration wait_for_check() {
    Duration delay{};
    while (count_commands<CheckBatch>(scheduler.take_commands(now + delay)) == 0 && delay < 1s) delay += 1ms;
    return delay;
  }

  void report(ValidatorIndex first, ValidatorIndex last, const Verdict& verdict) {
    for (ValidatorIndex sender = first; sender <= last; ++sender) {
      scheduler.on_message(sender, {{{batch->header.hash, verdict}}});
    }
  }

  std::optional<Verdict> get_verdict() {
    const auto verified = scheduler.require_verdicts(now, protocol::Height(1), {batch});
    return verified ? std::optional(verified->front().verdict) : std::nullopt;
  }

  protocol::TestCommittee validators{std::vector<uint64_t>(21, 1)};
  Ranking ranking{validators.committee, 0};
  Scheduler scheduler{{}, 0, validators.committee};
  protocol::BatchPtr batch;
  Instant now{1s};
};

TEST_F(SchedulerTest, ExactlyAThirdOfStakeDecidesNothingEvenWhenRepeated) {
  report(1, 7, {});
  report(1, 7, {});
  report(21, 30, {});
  EXPECT_EQ(get_verdict(), std::nullopt);
  report(8, 8, {});
  EXPECT_EQ(count_commands<RetryCollection>(scheduler.take_commands(now)), 1);
  EXPECT_EQ(get_verdict(), Verdict{});
  EXPECT_EQ(scheduler.get_undecided_order_count(), 0);
}

TEST_F(SchedulerTest, ReportsDecideOnceANewEpochGivesTheirSendersEnoughStake) {
  receive_batch(batch);
  report(1, 7, {{1}});
  EXPECT_EQ(get_verdict(), std::nullopt);
  std::vector<uint64_t> stakes(21, 1);
  stakes[7] = 2;
  scheduler.set_committee(protocol::TestCommittee(stakes).committee, 0);
  EXPECT_EQ(count_commands<RetryCollection>(scheduler.take_commands(now + 1s)), 1);
  EXPECT_EQ(get_verdict(), Verdict{{1}});
}

TEST_F(SchedulerTest, LiarsDoNotAddUpWithHonestReports) {
  report(1, 7, {});
  report(8, 14, {{1}});
  EXPECT_EQ(get_verdict(), std::nullopt);
  report(15, 15, {{1}});
  EXPECT_EQ(get_verdict(), Verdict{{1}});
}

TEST_F(SchedulerTest, ChecksForItselfWhenReportsAreLate) {
  receive_batch(batch);
  EXPECT_EQ(wait_for_check(), 90ms);
  scheduler.on_batch_checked(now + 1s, batch, Verdict{{0}});
  EXPECT_EQ(count_commands<BroadcastReports>(scheduler.take_commands(now + 1s)), 1);
  EXPECT_EQ(get_verdict(), Verdict{{0}});
}

TEST_F(SchedulerTest, ReplacementsForAllMissingReportsHedgeTogether) {
  propose_with_reports(5);
  EXPECT_EQ(wait_for_check(), 10ms);
}

TEST_F(SchedulerTest, HedgesOnlyOnceTheEarlierReplacementsAreLateToo) {
  propose_with_reports(6);
  EXPECT_EQ(wait_for_check(), 20ms);
}

TEST_F(SchedulerTest, WithoutAnyReportValidatorsHedgeOneByOne) {
  propose_with_reports(0);
  EXPECT_EQ(wait_for_check(), 30ms);
}

TEST_F(SchedulerTest, ReplacesCheckersThatWentDownAfterTheBatchArrived) {
  propose_with_reports(0);
  scheduler.set_availability({.down = {get_rank_list().validators.begin(), get_rank_list().validators.begin() + 3}});
  EXPECT_EQ(wait_for_check(), 0ms);
}

TEST_F(SchedulerTest, TheCheckOfACheckerThatWentDownPrecedesLaterDuties) {
  propose_with_reports(0);
  now += 1ms;
  for (uint64_t sequence = 1'000; sequence < 1'020; ++sequence) receive_batch(make_batch(sequence));
  scheduler.set_availability({.down = {get_rank_list().validators.begin(), get_rank_list().validators.begin() + 3}});
  scheduler.set_window(1);
  const std::vector<Command> commands = scheduler.take_commands(now);
  ASSERT_EQ(count_commands<CheckBatch>(commands), 1);
  EXPECT_EQ(std::get<CheckBatch>(commands.front()).batch, batch);
}

TEST_F(SchedulerTest, AwaitsAHeightUntilItsLastVerdict) {
  EXPECT_FALSE(scheduler.is_awaiting_verdicts(protocol::Height(1)));
  EXPECT_EQ(get_verdict(), std::nullopt);
  EXPECT_TRUE(scheduler.is_awaiting_verdicts(protocol::Height(1)));
  report(1, 8, {});
  EXPECT_FALSE(scheduler.is_awaiting_verdicts(protocol::Height(1)));
}

TEST_F(SchedulerTest, FlushesReportsOnProposedBatchesAtALimitedRate) {
  std::vector<protocol::BatchPtr> batches;
  for (uint64_t sequence = 1; batches.size() < 3; ++sequence) {
    if (ranking.get_rank_list(make_batch(sequence)->header.hash).own_position < 8)
      batches.push_back(make_batch(sequence));
  }
  for (const auto& added : batches) receive_batch(added);
  scheduler.on_tips_proposed(now, {batches[1]->get_tip()});
  now += 1s;
  ASSERT_EQ(count_commands<CheckBatch>(scheduler.take_commands(now)), 3);
  for (const auto& checked : {batches[0], batches[1]}) scheduler.on_batch_checked(now, checked, Verdict{});
  EXPECT_EQ(count_commands<FlushReports>(scheduler.take_commands(now)), 1);

  scheduler.on_tips_proposed(now, {batches[2]->get_tip()});
  scheduler.on_batch_checked(now, batches[2], Verdict{});
  const std::vector<Command> commands = scheduler.take_commands(now + 1ms);
  EXPECT_EQ(count_commands<BroadcastReports>(commands), 1);
  EXPECT_EQ(count_commands<FlushReports>(commands), 0);
  EXPECT_EQ(count_commands<FlushReports>(scheduler.take_commands(now + 5ms)), 1);
}

TEST_F(SchedulerTest, OnQueuedLinksACheckFetchesItsWitnessesOnceItsBlockIsFinal) {
  scheduler.set_network_delay(10ms);
  scheduler.on_batch(now, batch);
  scheduler.on_tips_proposed(now, {batch->get_tip()});
  for (const Instant end_time = now + 500ms; now < end_time; now += 1ms) {
    ASSERT_EQ(count_commands<FetchWitnesses>(scheduler.take_commands(now)), 0);
  }
  EXPECT_EQ(get_verdict(), std::nullopt);
  EXPECT_EQ(count_commands<FetchWitnesses>(scheduler.take_commands(now)), 1);
}

TEST_F(SchedulerTest, ACheckWaitsForItsWitnessesAndIsNoBacklogMeanwhile) {
  scheduler.on_batch(now, batch);
  size_t fetch_count = 0;
  for (const Instant end_time = now + 1s; now < end_time; now += 1ms) {
    const std::vector<Command> commands = scheduler.take_commands(now);
    fetch_count += count_commands<FetchWitnesses>(commands);
    ASSERT_EQ(count_commands<CheckBatch>(commands), 0);
  }
  EXPECT_EQ(fetch_count, 1);
  EXPECT_EQ(scheduler.get_undecided_order_count(), 0);
  EXPECT_EQ(scheduler.get_backlog(now), 0ms);
  scheduler.on_witnesses(batch->header.hash);
  EXPECT_EQ(scheduler.get_undecided_order_count(), 2);
  EXPECT_EQ(wait_for_check(), 0ms);
}

TEST_F(SchedulerTest, AbstainsAndRetriesWithoutTheEpochKey) {
  receive_batch(batch);
  EXPECT_LT(wait_for_check(), 1s);
  scheduler.on_batch_checked(now + 1s, batch, std::nullopt);
  EXPECT_TRUE(scheduler.take_commands(now + 1s).empty());
  EXPECT_EQ(get_verdict(), std::nullopt);
  EXPECT_EQ(count_commands<CheckBatch>(scheduler.take_commands(now + 2s)), 1);
}

}  // namespace
}  // namespace tuvalo::verification
