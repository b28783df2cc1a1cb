// From protocol version 3, a market opens no position while a settlement with a price waits.
#include "execution/staking_testing.hpp"

namespace tuvalo::execution {
namespace {

class AnnouncedSettlement : public StakingTest {
 protected:
  explicit AnnouncedSettlement(ProtocolVersion version = latest_protocol_version) : StakingTest(version) {}

  MarketState get_state_after_vote(MarketState state, uint64_t block_count = 1) {
    pass_proposal(SetMarketState{0, state, Price(state == MarketState::settled ? 400 : 0)});
    chain.run_blocks(block_count);
    return chain.state.get_markets().at(0).status.state;
  }
};

class Version2AnnouncedSettlement : public AnnouncedSettlement {
 protected:
  Version2AnnouncedSettlement() : AnnouncedSettlement(2) {}
};

TEST_F(AnnouncedSettlement, DelistsItsMarketUntilItIsCancelled) {
  EXPECT_EQ(get_state_after_vote(MarketState::settled), MarketState::delisted);
  EXPECT_EQ(get_state_after_vote(MarketState::trading, 30), MarketState::trading);
}

TEST_F(AnnouncedSettlement, EndsNoPause) {
  ASSERT_EQ(get_state_after_vote(MarketState::paused), MarketState::paused);
  EXPECT_EQ(get_state_after_vote(MarketState::settled), MarketState::paused);
  EXPECT_EQ(get_state_after_vote(MarketState::trading), MarketState::delisted);
}

TEST_F(Version2AnnouncedSettlement, LeavesItsMarketTrading) {
  EXPECT_EQ(get_state_after_vote(MarketState::settled), MarketState::trading);
}

}  // namespace
}  // namespace tuvalo::execution
