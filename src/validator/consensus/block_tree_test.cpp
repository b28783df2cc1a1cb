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

TEST(BlockTreeTest, OnASlowPathAncestorsAreRequestedOnlyBelowAFetchedBlock) {
  BlockTree tree;
  const auto needs_ancestors = [&](const Hash& hash, Duration time) {
    tree.find_or_fetch(hash, Instant(time));
    return tree.take_due_fetches(Instant(time + 10ms), 200ms).at(0).needs_ancestors;
  };
  const BlockPtr block = std::make_shared<const protocol::Hashed<Block>>(Block{.height = Height(5)});
  EXPECT_FALSE(needs_ancestors(block->hash, 0ms));
  ASSERT_EQ(tree.accept({{block}}).size(), 1);
  EXPECT_TRUE(needs_ancestors(block->get_parent_hash(), 1s));
}

}  // namespace
}  // namespace tuvalo::consensus
