#include "bridge/alarm_detector.hpp"
#include "bridge/bridge_testing.hpp"

namespace tuvalo::bridge {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class PolicyTest : public testing::Test {
 protected:
  PolicyTest() {
    observations.log = WithdrawalLog::open(directory.get_path()).value();
    EXPECT_TRUE(observations.log.append(make_withdrawals(5)));
    observations.has_validator_state = true;
    observations.withdrawal_count = 4;
    observations.sets = {{Epoch(1), make_set(1)}};
  }

  const Observations& observe() {
    observations.contract = std::make_shared<ContractState>(contract);
    return observations;
  }
  Checkpoint make_checkpoint(uint64_t count) const { return {count, observations.log.compute_root(count), 1'000}; }
  std::string find_alarm(Duration time, bool is_contract_current = true) {
    const Verdict verdict =
        detector.judge_observations(observe(), validator_state, is_contract_current, TimePoint() + time);
    observations.hold_reason = verdict.hold_reason;
    return verdict.alarm.value_or("none");
  }
  bool is_holding(Duration time) {
    EXPECT_EQ(find_alarm(time), "none");
    return observations.hold_reason.has_value();
  }
  void miss_answer(Duration time) {
    const ValidatorState previous_state = std::exchange(validator_state, ValidatorState::unreachable);
    EXPECT_EQ(find_alarm(time), "none");
    validator_state = previous_state;
  }
  std::vector<std::string> list_task_names() {
    std::vector<std::string> names;
    std::ranges::transform(list_relay_tasks(observe(), 60s), std::back_inserter(names), &RelayTask::name);
    return names;
  }

  storage::TemporaryDirectory directory;
  Observations observations;
  ContractState contract = make_contract_state();
  AlarmDetector detector;
  ValidatorState validator_state = ValidatorState::live;
};

TEST_F(PolicyTest, ItSignsOnlyWhatTheValidatorHasShown) {
  const auto is_signed = [&](const Statement& statement) { return check_statement(observe(), statement).has_value(); };
  const Statement checkpoint{StatementKind::checkpoint, 0, 3, make_checkpoint(3).root};
  const Statement handover{StatementKind::handover, 0, 1, compute_set_hash(make_set(1))};
  EXPECT_TRUE(is_signed(checkpoint));
  EXPECT_TRUE(is_signed(handover));
  EXPECT_FALSE(is_signed({StatementKind::checkpoint, 1, 3, checkpoint.hash}));
  EXPECT_FALSE(is_signed({StatementKind::checkpoint, 0, 4, checkpoint.hash}));
  EXPECT_FALSE(is_signed({StatementKind::checkpoint, 0, 5, make_checkpoint(5).root}));
  EXPECT_FALSE(is_signed({StatementKind::handover, 0, 1, compute_set_hash(make_set(2))}));
  EXPECT_FALSE(is_signed({StatementKind::handover, 0, (uint64_t{1} << 32) + 1, handover.hash}));
  EXPECT_FALSE(is_signed({StatementKind::recovery, 0, 1, handover.hash}));
  EXPECT_FALSE(is_signed({StatementKind::lock}));
  EXPECT_FALSE(is_signed({StatementKind::hold}));

  observations.hold_reason = "a lag";
  EXPECT_TRUE(is_signed({StatementKind::hold}));
  EXPECT_FALSE(is_signed({StatementKind::hold, 0, 1}));
  EXPECT_FALSE(is_signed({StatementKind::lock}));

  observations.deficit_micro_usd = 1;
  EXPECT_FALSE(is_signed(checkpoint));
  observations.alarm = "a theft";
  EXPECT_FALSE(is_signed(handover));
  EXPECT_TRUE(is_signed({StatementKind::lock}));
}

TEST_F(PolicyTest, AContradictionLocksAtOnce) {
  contract.history.checkpoints = {make_checkpoint(4)};
  EXPECT_EQ(find_alarm(0s), "none");
  contract.history.checkpoints.push_back({3, {7}});
  EXPECT_THAT(find_alarm(0s), HasSubstr("leaf count 3"));
  contract.history.checkpoints.clear();
  observations.sets[Epoch(2)] = make_set(2);
  contract.history.sets[Epoch(2)] = {make_set(3)};
  EXPECT_THAT(find_alarm(0s), HasSubstr("epoch 2"));
}

TEST_F(PolicyTest, AValidatorThatLagsGetsAQuarterOfTheDisputePeriod) {
  contract.history.checkpoints = {make_checkpoint(5)};
  EXPECT_EQ(find_alarm(0s), "none");
  miss_answer(1s);
  EXPECT_EQ(find_alarm(50s), "none");
  EXPECT_EQ(find_alarm(149s), "none");
  EXPECT_THAT(find_alarm(150s), HasSubstr("leaf count 5"));
  observations.withdrawal_count = 5;
  EXPECT_EQ(find_alarm(151s), "none");
}

TEST_F(PolicyTest, AValidatorThatAThiefHasStalledStoppedOrRemovedHoldsForAsLongAsThatLasts) {
  for (const ValidatorState state : {ValidatorState::behind, ValidatorState::unreachable}) {
    detector = {};
    validator_state = state;
    contract.history.checkpoints = {{99, {7}, 1'400}};
    EXPECT_FALSE(is_holding(0s));
    EXPECT_FALSE(is_holding(99s));
    EXPECT_TRUE(is_holding(100s));
    EXPECT_TRUE(is_holding(1'000'000s));
  }
}

TEST_F(PolicyTest, AProcessThatHasNeverReachedItsValidatorHoldsAndDoesNothingElse) {
  observations.has_validator_state = false;
  observations.withdrawal_count = 0;
  observations.sets.clear();
  validator_state = ValidatorState::unreachable;
  contract.history.sets[Epoch(2)] = {make_set(3)};
  EXPECT_FALSE(is_holding(0s));
  EXPECT_TRUE(is_holding(100s));
  EXPECT_THAT(list_task_names(), ElementsAre("hold 0"));
}

TEST_F(PolicyTest, AnHonestValidatorThatIsCutOffNeverLocksAndStopsHoldingOnceItHasCaughtUp) {
  validator_state = ValidatorState::behind;
  contract.history.checkpoints = {make_checkpoint(5)};
  EXPECT_FALSE(is_holding(0s));
  EXPECT_TRUE(is_holding(10'000s));
  validator_state = ValidatorState::live;
  observations.withdrawal_count = 5;
  EXPECT_FALSE(is_holding(10'001s));
}

TEST_F(PolicyTest, AValidatorThatHasResignedSuspectsNothing) {
  validator_state = ValidatorState::resigned;
  contract.history.checkpoints = {make_checkpoint(5)};
  EXPECT_FALSE(is_holding(0s));
  EXPECT_FALSE(is_holding(1'000s));
}

TEST_F(PolicyTest, AHoldIsRenewedAtItsMiddleAndStopsPaymentsAndActivations) {
  contract.history.checkpoints = {make_checkpoint(4)};
  contract.history.sets[Epoch(2)] = {observations.sets[Epoch(2)] = make_set(2), 1'000};
  contract.history.hold_count = 3;
  contract.history.hold_end_time_s = 1'201;
  observations.hold_reason = "a lag";
  EXPECT_THAT(list_task_names(), IsEmpty());
  contract.head.time_s = 1'001;
  EXPECT_THAT(list_task_names(), ElementsAre("hold 3"));
  observations.hold_reason.reset();
  contract.head.time_s = 1'201;
  EXPECT_THAT(list_task_names(), ElementsAre("the activation of epoch 2", HasSubstr("the payments from leaf 0")));
}

TEST_F(PolicyTest, AProcessThatLocksAlsoHoldsWithThoseThatOnlyDoubt) {
  observations.alarm = "a theft";
  EXPECT_THAT(list_task_names(), ElementsAre("the lock", "hold 0"));
  EXPECT_TRUE(check_statement(observe(), {StatementKind::hold}));
}

TEST_F(PolicyTest, AnEvmNodeThatLagsRaisesNoAlarm) {
  observations.deficit_micro_usd = 1;
  EXPECT_EQ(find_alarm(0s, false), "none");
  EXPECT_EQ(find_alarm(500s, false), "none");
  EXPECT_EQ(find_alarm(501s), "none");
  EXPECT_THAT(find_alarm(601s), HasSubstr("credited more"));
}

TEST_F(PolicyTest, IntermittentErrorsOfEitherNodeOnlyPauseATimer) {
  observations.deficit_micro_usd = 1;
  EXPECT_EQ(find_alarm(0s), "none");
  EXPECT_EQ(find_alarm(40s), "none");
  miss_answer(41s);
  EXPECT_EQ(find_alarm(100s), "none");
  EXPECT_EQ(find_alarm(140s), "none");
  EXPECT_EQ(find_alarm(150s, false), "none");
  EXPECT_EQ(find_alarm(200s), "none");
  EXPECT_EQ(find_alarm(219s), "none");
  EXPECT_THAT(find_alarm(220s), HasSubstr("credited more"));
  observations.deficit_micro_usd = 0;
  EXPECT_EQ(find_alarm(221s), "none");
  observations.deficit_micro_usd = 1;
  EXPECT_EQ(find_alarm(222s), "none");
}

TEST_F(PolicyTest, AnOldHeadsHandoverToAnEvictedSetRaisesNoAlarm) {
  observations.sets = {{Epoch(9), make_set(9)}};
  contract.history.sets[Epoch(5)] = {make_set(5)};
  EXPECT_EQ(find_alarm(0s, false), "none");
  EXPECT_EQ(find_alarm(500s, false), "none");
  EXPECT_EQ(find_alarm(501s), "none");
  EXPECT_THAT(find_alarm(601s), HasSubstr("epoch 5"));
}

TEST_F(PolicyTest, ACheckpointThatAFalseDepositMakesGenuineLocksWithinItsDisputePeriod) {
  validator_state = ValidatorState::behind;
  contract.history.checkpoints = {make_checkpoint(5)};
  EXPECT_EQ(find_alarm(0s), "none");
  EXPECT_EQ(find_alarm(199s), "none");
  observations.withdrawal_count = 5;
  observations.deficit_micro_usd = 1;
  EXPECT_TRUE(is_holding(199s));
  EXPECT_THAT(find_alarm(299s), HasSubstr("credited more"));
}

TEST_F(PolicyTest, RestartsPostponeNoLock) {
  observations.deficit_micro_usd = 1;
  const auto restart = [&](Duration time) {
    detector = AlarmDetector(decode<SuspicionTimes>(encode(detector.get_times(1s))).value());
    const uint64_t deficit = std::exchange(observations.deficit_micro_usd, 0);
    observations.has_validator_state = false;
    miss_answer(time);
    observations.has_validator_state = true;
    observations.deficit_micro_usd = deficit;
  };
  for (Duration time = 0s; time < 90s; time += 30s) {
    EXPECT_EQ(find_alarm(time), "none");
    EXPECT_EQ(find_alarm(time + 30s), "none");
    restart(time + 30s);
  }
  EXPECT_EQ(find_alarm(90s), "none");
  EXPECT_THAT(find_alarm(100s), HasSubstr("credited more"));
}

TEST_F(PolicyTest, AProcessThatReturnsLateHoldsAnUnknownCheckpointWithinSeconds) {
  validator_state = ValidatorState::unreachable;
  contract.history.checkpoints = {make_checkpoint(5)};
  EXPECT_FALSE(is_holding(0s));
  EXPECT_FALSE(is_holding(10s));
  detector = {};
  contract.history.checkpoints.push_back({99, {7}, 1'300});
  EXPECT_FALSE(is_holding(0s));
  EXPECT_TRUE(is_holding(5s));
}

TEST_F(PolicyTest, OnlyAProvenDeficitLocksAndOneThatAnOldHeadHidesHolds) {
  observations.deficit_micro_usd = 1;
  observations.deficit_cause = DeficitCause::newer_credits;
  EXPECT_FALSE(is_holding(0s));
  EXPECT_FALSE(is_holding(1'000s));
  EXPECT_EQ(find_alarm(1'000s, false), "none");
  EXPECT_EQ(find_alarm(1'100s, false), "none");
  EXPECT_TRUE(observations.hold_reason);
  EXPECT_FALSE(is_holding(1'101s));
  observations.deficit_cause = DeficitCause::missing_funds;
  EXPECT_FALSE(is_holding(1'102s));
  EXPECT_TRUE(is_holding(1'107s));
  EXPECT_THAT(find_alarm(1'202s), HasSubstr("credited more"));
}

TEST_F(PolicyTest, ARecoveryRestartsTheTimers) {
  observations.deficit_micro_usd = 1;
  EXPECT_EQ(find_alarm(0s), "none");
  EXPECT_THAT(find_alarm(100s), HasSubstr("credited more"));
  ++contract.history.generation;
  miss_answer(101s);
}

TEST_F(PolicyTest, AShorterCheckpointDoesNotRestartAWithdrawalsWait) {
  CheckpointWait wait;
  for (uint64_t count = 1; count < 4; ++count) {
    contract.history.checkpoints.push_back(make_checkpoint(count));
    wait.update(observe(), TimePoint() + count * 1s);
    EXPECT_EQ(wait.get_start_time(), TimePoint() + 1s);
  }
  contract.history.checkpoints.push_back(make_checkpoint(4));
  wait.update(observe(), TimePoint() + 9s);
  EXPECT_FALSE(wait.get_start_time());
}

TEST_F(PolicyTest, ARefusedTransferIsRetriedInABatchOfItsOwn) {
  contract.history.checkpoints = {make_checkpoint(4)};
  contract.history.payments[observations.log.get_leaf(0)] = {0, true};
  EXPECT_THAT(list_task_names(),
              ElementsAre(HasSubstr("the payments from leaf 1"), HasSubstr("the retried payments from leaf 0")));
  EXPECT_TRUE(list_relay_tasks(observe(), 60s).back().is_retry);
}

TEST_F(PolicyTest, ItRelaysNoPaymentThatEarnsNothingOrCannotSucceed) {
  contract.history.checkpoints = {make_checkpoint(4)};
  contract.history.payments[observations.log.get_leaf(0)] = {test_amount_micro_usd};
  contract.history.payments[observations.log.get_leaf(1)] = {test_amount_micro_usd};
  EXPECT_THAT(list_task_names(), ElementsAre(HasSubstr("payments from leaf 2")));
  contract.summary.available_micro_usd = test_amount_micro_usd - 1;
  EXPECT_THAT(list_task_names(), IsEmpty());
  contract.summary.hourly_limit_micro_usd = test_amount_micro_usd;
  EXPECT_THAT(list_task_names(), ElementsAre(HasSubstr("payments from leaf 2")));
  contract.summary.relay_fee_micro_usd = test_amount_micro_usd;
  EXPECT_THAT(list_task_names(), IsEmpty());
}

TEST_F(PolicyTest, CheckpointsKeepTheirIntervalAndOnlyAGenuineSetIsActivated) {
  contract.history.checkpoints = {{2, make_checkpoint(2).root, 1'341}};
  contract.history.sets[Epoch(2)] = {make_set(9), 1'000};
  observations.sets[Epoch(2)] = make_set(2);
  EXPECT_THAT(list_task_names(), IsEmpty());
  contract.head.time_s = 1'001;
  contract.history.sets[Epoch(2)].members = make_set(2);
  observations.sets[Epoch(5)] = make_set(5);
  EXPECT_THAT(list_task_names(),
              ElementsAre("the handover to epoch 5", "the activation of epoch 2", "the checkpoint after leaf count 2"));
}

}  // namespace
}  // namespace tuvalo::bridge
