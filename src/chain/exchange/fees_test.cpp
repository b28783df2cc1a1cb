#include <gmock/gmock.h>

#include "exchange/exchange_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;
using testing::ElementsAre;
using testing::HasSubstr;

MarketParameters make_tiered_market(std::vector<FeeTier> fee_tiers = {{to_usd(10'000), 0, 300},
                                                                      {to_usd(50'000), -199, 200}}) {
  MarketParameters market = make_test_market();
  market.maker_fee_ppm = 100;
  market.taker_fee_ppm = 400;
  market.fee_tiers = std::move(fee_tiers);
  return market;
}

class FeeTiers : public testing::Test, protected TestVenue {
 protected:
  FeeTiers() { add_market(make_tiered_market(), 1'000); }

  // The maker's fee and the taker's, in micro-USD, of a trade of `size` lots at 1,000 USD in a new block.
  std::vector<int64_t> trade_in_new_block(int64_t size, uint64_t elapsed_ms = 50) {
    advance_block(elapsed_ms);
    set_price(1'000);
    trade(taker, maker, size, 1'000);
    return list_fees(exchange.get_events());
  }

  static std::vector<int64_t> list_fees(std::span<const AccountEvent> events) {
    std::vector<int64_t> fees;
    for (const FillEvent& fill : select_events<FillEvent>(events)) fees.push_back(fill.fee.value);
    return fees;
  }

  Money get_volume(AccountIndex account) const { return exchange.get_account_summary(account).rolling_volume; }

  AccountIndex maker = add_account(to_usd(1'000'000));
  AccountIndex taker = add_account(to_usd(1'000'000));
};

TEST_F(FeeTiers, RatesFollowTheVolumeOfEarlierBlocks) {
  EXPECT_THAT(trade_in_new_block(10), ElementsAre(1'000'000, 4'000'000));
  exchange.clear_events();
  trade(taker, maker, 1, 1'000);
  EXPECT_THAT(list_fees(exchange.get_events()), ElementsAre(100'000, 400'000));
  EXPECT_THAT(trade_in_new_block(39), ElementsAre(0, 11'700'000));
  EXPECT_EQ(get_volume(maker), to_usd(50'000));
  EXPECT_THAT(trade_in_new_block(1), ElementsAre(-199'000, 200'000));
}

TEST_F(FeeTiers, EachPartyHasItsOwnTier) {
  trade_in_new_block(50);
  taker = add_account(to_usd(1'000));
  EXPECT_THAT(trade_in_new_block(1), ElementsAre(-199'000, 400'000));
}

TEST_F(FeeTiers, VolumeExpiresAfterFourteenDays) {
  trade_in_new_block(50);
  EXPECT_THAT(trade_in_new_block(10, 13 * volume_day_ms), ElementsAre(-1'990'000, 2'000'000));
  EXPECT_THAT(trade_in_new_block(1, volume_day_ms), ElementsAre(0, 300'000));
  EXPECT_EQ(get_volume(taker), to_usd(11'000));
}

TEST_F(FeeTiers, AMarketWithoutTiersAddsNoVolume) {
  trade(taker, maker, 100, 1'000, add_market(make_test_market("FREEUSDC"), 1'000));
  EXPECT_EQ(get_volume(maker), Money(0));
}

TEST_F(FeeTiers, AccountsThatTradeWithEachOtherLoseOnEveryTrade) {
  trade_in_new_block(50);
  for (int count = 0; count < 20; ++count) {
    const __int128 equity = exchange.compute_totals().equity;
    std::swap(maker, taker);
    trade_in_new_block(1 + count);
    EXPECT_EQ(equity - exchange.compute_totals().equity, 1'000 * (1 + count));
  }
}

TEST_F(FeeTiers, AMakerCannotTellALiquidationFromAnOrder) {
  trade_in_new_block(50);
  const AccountIndex victim = add_account(to_usd(110));
  trade(victim, taker, 1, 1'000);
  place(maker, 1, 930);
  advance_block();
  set_price(930);
  advance_block();
  const std::vector<FillEvent> fills = select_events<FillEvent>(block_events);
  ASSERT_EQ(fills.size(), 2);
  EXPECT_EQ(fills[1].type, FillType::liquidation);
  EXPECT_EQ(fills[0].fee, Money(-199 * 930));
  EXPECT_EQ(get_volume(maker), to_usd(50'930));
  EXPECT_EQ(exchange.get_insurance_fund(), fills[0].fee + fills[1].fee);
}

TEST_F(FeeTiers, ALiquidationThatCannotPayTheRebateIsDeleveraged) {
  trade_in_new_block(50);
  const AccountIndex victim = add_account(to_usd(110));
  trade(victim, taker, 1, 1'000);
  place(maker, 1, 890);
  advance_block();
  set_price(891);
  advance_block();
  EXPECT_EQ(select_events<FillEvent>(block_events).at(0).type, FillType::auto_deleverage);
  EXPECT_EQ(exchange.get_insurance_fund(), Money(0));
}

TEST_F(FeeTiers, ASnapshotKeepsTheVolumeOfEachDay) {
  trade_in_new_block(50);
  trade_in_new_block(10, 5 * volume_day_ms);
  exchange.end_block();
  exchange = decode<Exchange>(encode(exchange)).value();
  exchange.begin_block(++height, time_ms += 8 * volume_day_ms);
  EXPECT_EQ(get_volume(maker), to_usd(60'000));
  advance_block(volume_day_ms);
  EXPECT_EQ(get_volume(maker), to_usd(10'000));
}

TEST(FeeTierValidation, NamesTheFieldThatBreaksARule) {
  const auto get_error = [](std::vector<FeeTier> fee_tiers) {
    const Result<> result = validate_market_parameters(make_tiered_market(std::move(fee_tiers)));
    return result ? "" : result.error().message;
  };
  EXPECT_EQ(get_error({{Money(0), -399, 400}}), "");
  EXPECT_EQ(get_error({{Money(0), -400, 400}}), "fee_tiers[0].maker_fee_ppm is -400, expected -399 to 100");
  // Each tier covers its own rebate, but a maker of the first could meet a taker of the second.
  EXPECT_THAT(get_error({{Money(0), -300, 400}, {Money(1), -100, 200}}), HasSubstr("fee_tiers[1].maker_fee_ppm"));
  EXPECT_THAT(get_error({{Money(0), 0, 401}}), HasSubstr("fee_tiers[0].taker_fee_ppm"));
  EXPECT_THAT(get_error({{Money(0), 0, 0}}), HasSubstr("fee_tiers[0].taker_fee_ppm"));
  EXPECT_THAT(get_error({{Money(5), 0, 1}, {Money(5), 0, 1}}), HasSubstr("fee_tiers[1].min_volume"));
  EXPECT_THAT(get_error(std::vector<FeeTier>(17)), HasSubstr("at most 16"));
}

}  // namespace
}  // namespace tuvalo::exchange
