#include "node/admission_budget.hpp"

#include <gtest/gtest.h>

#include "protocol/limits.hpp"

namespace tuvalo::node {
namespace {

constexpr size_t lane_order_count = protocol::max_lane_bytes / sizeof(crypto::SealedEntry);

// Orders are refused at a backlog of 3,000, and cancels at 4,000.
class AdmissionBudgetTest : public testing::Test {
 protected:
  std::pair<int64_t, int64_t> compute_order_and_total_counts() const {
    const ingress::Budget budget = compute_budget(backlog, {});
    return {budget.order_count, budget.order_count + budget.reserve_count};
  }

  using Counts = std::pair<int64_t, int64_t>;
  Backlog backlog{.capacity_per_second = 10'000, .free_lane_order_count = lane_order_count, .lane_count = 10};
};

TEST_F(AdmissionBudgetTest, VerificationBacklogRefusesOrdersBeforeCancels) {
  backlog.own_pending_order_count = 1000;
  backlog.undecided_order_count = 1000;
  EXPECT_EQ(compute_order_and_total_counts(), Counts(2000, 3000));
  backlog.undecided_order_count = 3500;
  EXPECT_EQ(compute_order_and_total_counts(), Counts(0, 500));
  backlog.undecided_order_count = 9000;
  EXPECT_EQ(compute_order_and_total_counts(), Counts(0, 0));
}

TEST_F(AdmissionBudgetTest, BatchIntervalGrowsWithTheLocalCheckDelay) {
  const auto get_factor = [this](Duration delay) {
    backlog.local_check_delay = delay;
    return compute_budget(backlog, {}).batch_interval_factor;
  };
  EXPECT_EQ(get_factor(0ms), 1);
  EXPECT_EQ(get_factor(8ms), 1);
  EXPECT_EQ(get_factor(20ms), 2.5);
  EXPECT_EQ(get_factor(1s), 12);
  backlog.lane_count = 100;
  EXPECT_EQ(get_factor(1s), 4);
}

TEST_F(AdmissionBudgetTest, QuietLaneKeepsHalfOfAnEqualShare) {
  backlog.undecided_order_count = 1'000'000;
  backlog.own_pending_order_count = 50;
  EXPECT_EQ(compute_order_and_total_counts(), Counts(100, 150));
}

TEST_F(AdmissionBudgetTest, DuringAPartitionALaneSharesTheLimitWithTheHiddenLanes) {
  backlog.own_halted_order_count = 250;
  EXPECT_EQ(compute_order_and_total_counts(), Counts(3000, 4000));
  backlog.hidden_lane_count = 9;
  EXPECT_EQ(compute_order_and_total_counts(), Counts(50, 150));
  backlog.own_halted_order_count = 300;
  EXPECT_EQ(compute_order_and_total_counts(), Counts(0, 100));
}

TEST_F(AdmissionBudgetTest, ExecutionBacklogRefusesOrdersBeforeCancels) {
  backlog.unexecuted_block_count = 21;
  EXPECT_EQ(compute_order_and_total_counts(), Counts(3000, 4000));
  backlog.unexecuted_block_count = 22;
  EXPECT_EQ(compute_order_and_total_counts(), Counts(0, 4000));
  backlog.unexecuted_block_count = 25;
  EXPECT_EQ(compute_order_and_total_counts(), Counts(0, 0));
}

TEST_F(AdmissionBudgetTest, LastEighthOfTheLaneIsForCancels) {
  backlog.capacity_per_second = 1e6;
  backlog.free_lane_order_count = lane_order_count / 8 + 7;
  EXPECT_EQ(compute_order_and_total_counts(), Counts(7, lane_order_count / 8 + 7));
  backlog.free_lane_order_count = 20;
  EXPECT_LE(compute_order_and_total_counts().first, 0);
  EXPECT_EQ(compute_order_and_total_counts().second, 20);
}

}  // namespace
}  // namespace tuvalo::node
