#include "ingress/batcher.hpp"

#include <gmock/gmock.h>

#include "crypto/bundle_testing.hpp"

namespace tuvalo::ingress {
namespace {

constexpr Instant start_time{1s};
constexpr size_t small_order_count = 95;
constexpr size_t large_order_count = 96;

class BatcherTest : public testing::Test {
 protected:
  BatcherTest() {
    batcher_.add(crypto::make_test_bundle(), 1);
    batcher_.seal(start_time, key_);
  }

  // The times, in ms after `start_time`, at which the next `batch_count` batches of `order_count` orders are sealed.
  std::vector<int64_t> list_seal_times(size_t order_count, size_t batch_count) {
    std::vector<int64_t> times_ms;
    while (times_ms.size() < batch_count) {
      for (size_t index = 0; index < order_count; ++index) batcher_.add(crypto::make_test_bundle(), 1);
      const Instant deadline = batcher_.get_deadline().value();
      batcher_.seal(deadline, key_);
      times_ms.push_back((deadline - start_time) / 1ms);
    }
    return times_ms;
  }

  const execution::EpochKey key_{{}, protocol::Epoch(1), {}};
  Batcher batcher_{3ms};
};

TEST_F(BatcherTest, LargeBatchesShortenTowardTheCutoffAndOneEndsAtIt) {
  batcher_.set_cutoff_time(start_time + 48ms);
  EXPECT_THAT(list_seal_times(large_order_count, 7), testing::ElementsAre(12, 24, 36, 44, 48, 51, 54));
}

TEST_F(BatcherTest, MinimumIntervalHoldsAtTheCutoff) {
  batcher_.set_cutoff_time(start_time + 24ms);
  batcher_.set_min_interval(8ms);
  EXPECT_THAT(list_seal_times(large_order_count, 4), testing::ElementsAre(12, 20, 28, 36));
}

TEST_F(BatcherTest, OneSmallBatchEndsAtTheCutoffAndOneFollowsIt) {
  batcher_.set_cutoff_time(start_time + 50ms);
  EXPECT_THAT(list_seal_times(small_order_count, 5), testing::ElementsAre(24, 50, 53, 77, 101));
}

TEST_F(BatcherTest, ARationedLaneHoldsNoSmallBatchBack) {
  batcher_.set_cutoff_time(start_time + 48ms);
  batcher_.set_rationed(true);
  EXPECT_THAT(list_seal_times(1, 3), testing::ElementsAre(12, 24, 36));
}

TEST_F(BatcherTest, SmallBatchesLeaveWhileNoCutoffIsKnown) {
  batcher_.set_cutoff_time(Instant::max());
  EXPECT_THAT(list_seal_times(small_order_count, 2), testing::ElementsAre(24, 48));
}

TEST_F(BatcherTest, OnlyALateCutoffAddsBatches) {
  batcher_.set_cutoff_time(start_time + 20ms);
  EXPECT_THAT(list_seal_times(small_order_count, 1), testing::ElementsAre(20));
  batcher_.on_cutoff_announced(start_time + 21ms);
  EXPECT_THAT(list_seal_times(small_order_count, 2), testing::ElementsAre(23, 47));
  batcher_.on_cutoff_announced(start_time + 55ms);
  EXPECT_THAT(list_seal_times(small_order_count, 3), testing::ElementsAre(55, 58, 82));
}

}  // namespace
}  // namespace tuvalo::ingress
