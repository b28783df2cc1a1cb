#include "ledger/block_queue.hpp"

#include <gtest/gtest.h>

#include "ledger/chain_testing.hpp"

namespace tuvalo::ledger {
namespace {

using namespace protocol;

class BlockQueueTest : public testing::Test {
 protected:
  BlockQueueTest() {
    while (chain.get_height() < Height(40)) chain.add_block();
  }
  const FullBlock& get_block(uint64_t height) const { return chain.get_block(Height(height)); }

  TradingChain chain;
  BlockQueue queue{get_block(0).block};
};

TEST_F(BlockQueueTest, AncestorsOfAFinalizedBlockAreFinalAndRivalsAreNot) {
  Block rival = *get_block(3).block;
  ++rival.round;
  queue.add_candidate(std::make_shared<Hashed<Block>>(rival));
  for (const uint64_t height : {1, 3, 5}) queue.add_candidate(get_block(height).block);
  queue.add_finalized(get_block(4).block);
  EXPECT_EQ(queue.find_finalized(Height(3)), get_block(3).block);
  EXPECT_EQ(queue.find_finalized(Height(5)), nullptr);
  EXPECT_EQ(queue.find_missing_ancestor().value().block_hash, get_block(2).block->hash);

  queue.add_candidate(get_block(2).block);
  EXPECT_EQ(queue.find_finalized(Height(1)), get_block(1).block);
  EXPECT_FALSE(queue.find_missing_ancestor());
}

TEST_F(BlockQueueTest, BlocksLeaveInOrderAndOnlyWithAllTheirBatches) {
  queue.add_ready({get_block(2)});
  EXPECT_EQ(queue.peek_next(), nullptr);
  queue.add_ready({FullBlock{get_block(1).block, {}}});
  EXPECT_FALSE(queue.take_next());
  EXPECT_EQ(queue.get_missing_heights().front(), 1);

  queue.add_ready({get_block(1)});
  EXPECT_TRUE(queue.take_next());
  EXPECT_TRUE(queue.take_next());
  EXPECT_EQ(queue.get_tip()->height, Height(2));
}

TEST_F(BlockQueueTest, BlockPastTheWindowIsIgnored) {
  queue.add_ready({get_block(BlockQueue::window_blocks + 1)});
  queue.reset(get_block(BlockQueue::window_blocks).block);
  EXPECT_EQ(queue.peek_next(), nullptr);
}

}  // namespace
}  // namespace tuvalo::ledger
