#include "ingress/batcher.hpp"

#include <gmock/gmock.h>

#include "crypto/bundle_testing.hpp"

namespace tuvalo::ingress {
namespace {

// The times, in ms after a batch, at which a batcher that always has an order seals the next `batch_count`.
std::vector<int64_t> list_seal_times(Duration cutoff_delay, Duration min_interval, size_t batch_count) {
  const execution::EpochKey key({}, protocol::Epoch(1), {});
  const Instant start_time{1s};
  Batcher batcher(3ms);
  batcher.add(crypto::make_test_bundle(), 1);
  batcher.seal(start_time, key);
  batcher.set_cutoff_time(start_time + cutoff_delay);
  batcher.set_min_interval(min_interval);
  std::vector<int64_t> times_ms;
  while (times_ms.size() < batch_count) {
    batcher.add(crypto::make_test_bundle(), 1);
    const Instant deadline = batcher.get_deadline().value();
    batcher.seal(deadline, key);
    times_ms.push_back((deadline - start_time) / 1ms);
  }
  return times_ms;
}

TEST(BatcherTest, BatchesShortenTowardTheCutoffAndOneEndsAtIt) {
  EXPECT_THAT(list_seal_times(48ms, 0ms, 7), testing::ElementsAre(12, 24, 36, 44, 48, 51, 54));
}

TEST(BatcherTest, MinimumIntervalHoldsAtTheCutoff) {
  EXPECT_THAT(list_seal_times(24ms, 8ms, 4), testing::ElementsAre(12, 20, 28, 36));
}

}  // namespace
}  // namespace tuvalo::ingress
