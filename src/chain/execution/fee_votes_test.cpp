// Votes on fee tiers and on the venue's share.
#include "execution/staking_testing.hpp"

namespace tuvalo::execution {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class FeeVotesTest : public StakingTest {
 protected:
  static constexpr uint64_t venue_index = 9;

  static SetVenue make_venue(uint16_t share_bps) {
    return {make_operator_key(venue_index).get_public_key(), share_bps};
  }
  ChangeMarket make_change(std::vector<FeeTier> fee_tiers) const {
    return {.name = chain.genesis.markets[0].name, .fee_tiers = std::move(fee_tiers)};
  }
  void enact_proposal(const Proposal& proposal) {
    pass_proposal(proposal);
    chain.state = decode<State>(encode(chain.state)).value();
    chain.run_blocks(30);
  }
  // Of 100,000 USD. Returns the maker's fee.
  Money execute_trade(ClientOrderId id) {
    chain.submit(maker, PlaceOrder{id, 0, Side::sell, test_price, Size(1'000)});
    chain.run_order(chain.submit(taker, PlaceOrder{id, 0, Side::buy, test_price, Size(1'000)}));
    return std::get<FillEvent>(chain.find_update(maker.get_account_id())->events.back()).fee;
  }

  crypto::TraderKeys maker = chain.add_trader(0);
  crypto::TraderKeys taker = chain.add_trader(1);
};

TEST_F(FeeVotesTest, TheVenueGetsItsShareOfTheFeesNetOfRebates) {
  fund(venue_index, 1);
  enact_proposal(make_venue(2'500));
  enact_proposal(make_change({{Money(0), -50, 450}}));
  EXPECT_EQ(execute_trade(1), to_usd(-5));
  chain.run_to_next_epoch();
  EXPECT_EQ(get_operator(venue_index).balance, to_stake(1 + 10));
  EXPECT_EQ(get_operator(0).balance, to_stake(6));
  EXPECT_EQ(run_request(venue_index, Withdraw{to_usd(11), make_external_address({7})}), "ok");

  enact_proposal(SetVenue{});
  execute_trade(2);
  chain.run_to_next_epoch();
  EXPECT_EQ(get_operator(venue_index).balance, Stake());
  EXPECT_EQ(get_operator(0).balance, to_stake(6 + 8));
}

TEST_F(FeeVotesTest, AVoteThatCouldLoseOrCreateMoneyIsRefused) {
  EXPECT_THAT(run_request(0, CastVote{make_venue(2'500)}), HasSubstr("is unknown; deposit to its balance first"));
  fund(venue_index, 1);
  EXPECT_THAT(run_request(0, CastVote{make_venue(10'001)}), HasSubstr("fee_share_bps is 10001"));
  EXPECT_THAT(run_request(0, CastVote{make_change({{Money(0), -450, 450}})}), HasSubstr("fee_tiers[0].maker_fee_ppm"));
  enact_proposal(make_change({{Money(0), -300, 400}}));
  const ChangeMarket lower_fee{chain.genesis.markets[0].name, {{"taker_fee_ppm", 200}}};
  EXPECT_THAT(run_request(0, CastVote{lower_fee}), HasSubstr("fee_tiers[0].taker_fee_ppm"));
}

TEST_F(FeeVotesTest, ALateVoteOpensNothingAndTheLastVenueWins) {
  fund(venue_index, 1);
  EXPECT_EQ(run_request(4, CastVote{make_venue(7)}), "ok");
  for (const uint16_t share_bps : {100, 200, 100}) pass_proposal(make_venue(share_bps));
  EXPECT_EQ(run_request(4, CastVote{make_venue(100)}), "ok");
  EXPECT_THAT(chain.state.get_staking_view().open_proposals, IsEmpty());
  chain.run_blocks(30);
  EXPECT_EQ(run_request(4, CastVote{make_venue(100)}), "ok");
  EXPECT_THAT(chain.state.get_staking_view().open_proposals, IsEmpty());
  EXPECT_EQ(chain.state.get_staking_view().venue, make_venue(100));
}

TEST_F(FeeVotesTest, AnEmptyListRemovesTheTiersAndAnAbsentOneKeepsThem) {
  enact_proposal(make_change({{Money(0), -50, 450}}));
  enact_proposal(ChangeMarket{chain.genesis.markets[0].name, {{"price_band_bps", 900}}});
  EXPECT_EQ(execute_trade(1), to_usd(-5));
  enact_proposal(make_change({}));
  EXPECT_EQ(execute_trade(2), to_usd(15));
}

}  // namespace
}  // namespace tuvalo::execution
