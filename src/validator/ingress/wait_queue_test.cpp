#include "ingress/wait_queue.hpp"

#include <gtest/gtest.h>

namespace tuvalo::ingress {
namespace {

class WaitQueueTest : public testing::Test {
 protected:
  // Replaces the oldest order with one that has waited for `delay`, so the queue is never empty.
  bool check_timeout(Duration delay, bool is_priority = false) {
    queue.push({.is_priority = is_priority, .arrival_time = now - delay});
    if (queue.get_order_count() > 1) queue.pop_oldest();
    return queue.check_timeout(now);
  }

  WaitQueue queue;
  Instant now{1h};
};

TEST_F(WaitQueueTest, BurstsThatDrainInTimeAreNotRefused) {
  for (int count = 0; count < 3; ++count) {
    EXPECT_FALSE(check_timeout(50ms));
    now += 350ms;
    EXPECT_FALSE(check_timeout(300ms));
    EXPECT_FALSE(check_timeout(10ms));
  }
}

TEST_F(WaitQueueTest, StandingQueueRefusesOrdersBeforeCancelsUntilItHasBeenShortForAWhile) {
  EXPECT_FALSE(check_timeout(50ms));
  now += 600ms;
  EXPECT_TRUE(check_timeout(50ms));
  EXPECT_FALSE(check_timeout(30ms));
  EXPECT_FALSE(check_timeout(100ms, true));
  EXPECT_TRUE(check_timeout(150ms, true));
  EXPECT_FALSE(check_timeout(30ms));
  now += 600ms;
  EXPECT_FALSE(check_timeout(150ms));
}

}  // namespace
}  // namespace tuvalo::ingress
