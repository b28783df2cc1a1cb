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

// The parameter is whether the market is paused before the first settlement passes.
class SettlementReserve : public AnnouncedSettlement, public testing::WithParamInterface<bool> {};

TEST_P(SettlementReserve, FollowsTheNewestSettlement) {
  const auto seller = chain.add_trader(0);
  const auto buyer = chain.add_trader(1);
  chain.submit(seller, PlaceOrder{1, 0, Side::sell, test_price, Size(1)});
  chain.submit(buyer, PlaceOrder{1, 0, Side::buy, test_price, Size(1)});
  chain.run_block();
  if (GetParam()) get_state_after_vote(MarketState::paused);
  const auto get_withdrawable = [&] { return chain.state.get_account_view(seller.get_account_id())->withdrawable; };
  const auto pass_settlement = [&](int64_t price_multiplier) {
    pass_proposal(SetMarketState{0, MarketState::settled, Price(test_price.value * price_multiplier)});
    chain.state = decode<State>(encode(chain.state)).value();
    chain.run_block();
    EXPECT_EQ(chain.state.get_markets().at(0).status.state, GetParam() ? MarketState::paused : MarketState::delisted);
  };
  const Money unreserved = get_withdrawable();
  pass_settlement(4);
  EXPECT_LT(get_withdrawable(), unreserved);
  pass_settlement(0);
  EXPECT_EQ(get_withdrawable(), unreserved);
  get_state_after_vote(MarketState::trading);
  EXPECT_GE(get_withdrawable(), unreserved);
}

INSTANTIATE_TEST_SUITE_P(Paused, SettlementReserve, testing::Bool());

TEST_F(Version2AnnouncedSettlement, LeavesItsMarketTrading) {
  EXPECT_EQ(get_state_after_vote(MarketState::settled), MarketState::trading);
}

}  // namespace
}  // namespace tuvalo::execution
