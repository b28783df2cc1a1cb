// Open bugs: what a client's own update shows of other traders' actions in its block.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {
namespace {

// Of a block with 48 actions from `account_count` accounts. Every update's Merkle proof has this count.
size_t get_update_leaf_count(uint64_t account_count) {
  ExecutedChain chain;
  for (uint64_t index = 0; index < 48; ++index) chain.add_trader(index);
  for (uint64_t index = 0; index < 48; ++index)
    chain.submit(make_trader(index % account_count), CancelOrder{index + 1});
  return chain.run_block().updates.get_tree().get_leaf_count();
}

TEST(KnownLeaksTest, KnownIssueS19TheLeafCountShowsTheNumberOfTraders) {
  const size_t one_trader_count = get_update_leaf_count(1);
  const size_t many_traders_count = get_update_leaf_count(48);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(one_trader_count, many_traders_count) << "S19: the leaf counts differ", "S19: ");
}

// The position of an action with no account, after two slots that hold `operations`.
uint32_t get_bystander_position(const std::vector<AccountOperation>& operations) {
  ExecutedChain chain;
  const crypto::TraderKeys trader = chain.add_trader(0);
  const crypto::TraderKeys bystander = make_trader(1);
  for (const AccountOperation& operation : operations) chain.submit(trader, operation);
  chain.submit(bystander, CancelOrder{1});
  EXPECT_EQ(chain.run_block().header.order_count, 3);
  const AccountUpdate* update = chain.find_update(bystander.get_account_id());
  TUVALO_ASSERT(update != nullptr);
  return update->outcomes.at(0).position;
}

TEST(KnownLeaksTest, KnownIssueS19AnOutcomesPositionShowsAnEarlierKeyChange) {
  const uint32_t position_after_cancels = get_bystander_position({CancelOrder{1}, CancelOrder{2}});
  const uint32_t position_after_key_change =
      get_bystander_position({AuthorizeReadKey{make_trader(2).account_key.get_public_key(), UINT64_MAX}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(position_after_cancels, position_after_key_change) << "S19: the positions differ",
                          "S19: ");
}

}  // namespace
}  // namespace tuvalo::execution
