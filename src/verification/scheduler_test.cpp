#include "verification/scheduler.hpp"

#include <gtest/gtest.h>

#include "protocol/committee_testing.hpp"

namespace tuvalo::verification {
namespace {

using protocol::ValidatorIndex;
using protocol::Verdict;

protocol::BatchPtr make_batch(uint64_t sequence) {
  protocol::BatchBody body{{crypto::Envelope{}, crypto::Envelope{}}};
  const protocol::BatchHeader header{protocol::Epoch(1), 1, sequence, {}, body.compute_digest()};
  return std::make_shared<protocol::Batch>(protocol::Batch{protocol::Hashed(header), {}, body});
}

template <class T>
size_t count_commands(const std::vector<Command>& commands) {
  return std::ranges::count_if(commands, [](const Command& command) { return std::holds_alternative<T>(command); });
}

TEST(Ranking, AvailableCheckersAlwaysHoldMoreThanAThirdOfStake) {
  const protocol::TestCommittee validators({9, 1, 4, 2, 2, 7, 3, 1, 5, 6});
  const protocol::Committee& committee = *validators.committee;
  for (const auto& unavailable : {std::vector<ValidatorIndex>{}, std::vector<ValidatorIndex>{0, 3}}) {
    for (uint64_t sequence = 1; sequence < 100; ++sequence) {
      protocol::Stake stake;
      for (const auto& validator : committee.get_validators()) {
        if (Ranking(committee, validator.index, unavailable).get_step(make_batch(sequence)->header.hash) > 0) continue;
        EXPECT_EQ(std::ranges::count(unavailable, validator.index), 0);
        stake += validator.stake;
      }
      EXPECT_TRUE(committee.is_reached(protocol::Threshold::one_honest, stake));
    }
  }
}

// Validator 0 of 21 equal stakes, with a batch that is not its to check.
class SchedulerTest : public testing::Test {
 protected:
  SchedulerTest() {
    const Ranking ranking(*validators.committee, 0, {});
    for (uint64_t sequence = 1; !batch || ranking.get_step(batch->header.hash) == 0; ++sequence) {
      batch = make_batch(sequence);
    }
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

TEST_F(SchedulerTest, LiarsDoNotAddUpWithHonestReports) {
  report(1, 7, {});
  report(8, 14, {{1}});
  EXPECT_EQ(get_verdict(), std::nullopt);
  report(15, 15, {{1}});
  EXPECT_EQ(get_verdict(), Verdict{{1}});
}

TEST_F(SchedulerTest, ChecksForItselfWhenReportsAreLate) {
  scheduler.on_batch(now, batch);
  EXPECT_EQ(count_commands<CheckBatch>(scheduler.take_commands(now)), 0);
  EXPECT_EQ(count_commands<CheckBatch>(scheduler.take_commands(now + 1s)), 1);
  scheduler.on_batch_checked(now + 1s, batch, Verdict{{0}});
  EXPECT_EQ(count_commands<BroadcastReports>(scheduler.take_commands(now + 1s)), 1);
  EXPECT_EQ(get_verdict(), Verdict{{0}});
}

TEST_F(SchedulerTest, StepsInBeforeFinalityOnceThePayloadIsAccepted) {
  const Duration delay =
      SchedulerOptions().step_interval * Ranking(*validators.committee, 0, {}).get_step(batch->header.hash);
  scheduler.on_batch(now, batch);
  scheduler.on_payload_accepted(now, {batch});
  EXPECT_EQ(count_commands<CheckBatch>(scheduler.take_commands(now + delay - 1us)), 0);
  EXPECT_EQ(count_commands<CheckBatch>(scheduler.take_commands(now + delay)), 1);
}

TEST_F(SchedulerTest, AwaitsAHeightUntilItsLastVerdict) {
  EXPECT_FALSE(scheduler.is_awaiting_verdicts(protocol::Height(1)));
  EXPECT_EQ(get_verdict(), std::nullopt);
  EXPECT_TRUE(scheduler.is_awaiting_verdicts(protocol::Height(1)));
  report(1, 8, {});
  EXPECT_FALSE(scheduler.is_awaiting_verdicts(protocol::Height(1)));
}

TEST_F(SchedulerTest, FlushesReportsOnProposedBatchesAtALimitedRate) {
  const std::vector batches{make_batch(100), make_batch(101), make_batch(102)};
  for (const auto& added : batches) scheduler.on_batch(now, added);
  scheduler.on_tips_proposed({batches[1]->get_tip()});
  now += 1s;
  ASSERT_EQ(count_commands<CheckBatch>(scheduler.take_commands(now)), 3);
  for (const auto& checked : {batches[0], batches[1]}) scheduler.on_batch_checked(now, checked, Verdict{});
  EXPECT_EQ(count_commands<FlushReports>(scheduler.take_commands(now)), 1);

  scheduler.on_tips_proposed({batches[2]->get_tip()});
  scheduler.on_batch_checked(now, batches[2], Verdict{});
  const std::vector<Command> commands = scheduler.take_commands(now + 1ms);
  EXPECT_EQ(count_commands<BroadcastReports>(commands), 1);
  EXPECT_EQ(count_commands<FlushReports>(commands), 0);
  EXPECT_EQ(count_commands<FlushReports>(scheduler.take_commands(now + 5ms)), 1);
}

TEST_F(SchedulerTest, AbstainsAndRetriesWithoutTheEpochKey) {
  scheduler.on_batch(now, batch);
  EXPECT_EQ(count_commands<CheckBatch>(scheduler.take_commands(now + 1s)), 1);
  scheduler.on_batch_checked(now + 1s, batch, std::nullopt);
  EXPECT_TRUE(scheduler.take_commands(now + 1s).empty());
  EXPECT_EQ(get_verdict(), std::nullopt);
  EXPECT_EQ(count_commands<CheckBatch>(scheduler.take_commands(now + 2s)), 1);
}

}  // namespace
}  // namespace tuvalo::verification
