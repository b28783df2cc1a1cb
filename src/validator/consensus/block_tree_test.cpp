#include "consensus/block_tree.hpp"

#include <gtest/gtest.h>

namespace tuvalo::consensus {
namespace {

TEST(BlockTreeTest, ARetryDoesNotWaitForARoundTripThatWasMeasuredAcrossAPause) {
  BlockTree tree;
  const auto count_fetches = [&](Duration time, Duration retry_interval) {
    tree.find_or_fetch({1}, Instant(time));
    return tree.take_due_fetches(Instant(time), retry_interval).size();
  };
  count_fetches(0ms, 15s);
  ASSERT_EQ(count_fetches(10ms, 15s), 1);
  EXPECT_EQ(count_fetches(100ms, 15ms), 0);
  EXPECT_EQ(count_fetches(115ms, 15ms), 1);
}

}  // namespace
}  // namespace tuvalo::consensus
