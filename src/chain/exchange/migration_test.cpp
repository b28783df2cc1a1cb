// Groups that were bankrupt when the state left protocol version 3. Only they can cost the fund anything.
#include "exchange/migration.hpp"

#include "crypto/hash.hpp"
#include "exchange/assertions_testing.hpp"
#include "exchange/snapshot.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

class InheritedBankruptcy : public VenueTest {
 public:
  // Sets the marks of markets 0, 1 and so on at once, as version 3 did, and migrates that state.
  void migrate_at_marks(std::initializer_list<int64_t> marks) {
    advance_block();
    const Bytes old_bytes = encode(exchange);
    Decoder decoder(old_bytes);
    State state;
    decode_state(decoder, state);
    auto target = state.markets.begin();
    for (const int64_t mark : marks) {
      target->status.oracle_price = Price(mark);
      (target++)->set_mark(mark);
    }
    state.invalidate_valuations();
    complete_migration(state);
    Bytes bytes;
    encode_state(state, [&](ByteView part) { bytes.insert(bytes.end(), part.begin(), part.end()); });
    Encoder(bytes).write(crypto::compute_sha256(bytes));
    exchange = decode<Exchange>(bytes).value();
  }

  // The only short gains 500 in `market` and loses 700 in the other, so it cannot pay the long's deficit of 400.
  void inherit_unpayable_deficit() {
    trade(loser, winner, 10, 100);
    trade(bystander, winner, 10, 100, other_market);
    ASSERT_TRUE(exchange.set_market_state(other_market, MarketState::paused));
    migrate_at_marks({50, 170});
  }

  const MarketId market = add_market(make_test_market(), 100);
  const MarketId other_market = add_market(make_test_market("OTHER"), 100);
  const AccountIndex loser = add_account(to_usd(100));
  const AccountIndex winner = add_account(to_usd(200));
  const AccountIndex bystander = add_account(to_usd(1'000));
};

TEST_F(InheritedBankruptcy, IsPaidFromTheProfitOfItsOwnMarket) {
  add_to_fund(to_usd(1'000));
  trade(loser, winner, 2, 100);
  trade(loser, bystander, 8, 100, other_market);
  migrate_at_marks({20, 100});
  exchange.update_marks();
  EXPECT_EQ(get_view(loser).equity, Money(0));
  EXPECT_EQ(get_view(winner).equity, to_usd(300));
  EXPECT_EQ(get_view(bystander).equity, to_usd(1'000));
  EXPECT_EQ(get_fund(), to_usd(1'000));
}

TEST_F(InheritedBankruptcy, WholeCascadeClosesBeforeTheFirstAction) {
  constexpr int64_t loser_count = 3 * liquidation_match_steps_per_block;
  ASSERT_TRUE(exchange.deposit(winner, to_usd(10 * loser_count)));
  for (int64_t count = 0; count < loser_count; ++count) trade(winner, add_account(to_usd(10)), 1, 100);
  migrate_at_marks({130});
  exchange.update_marks();
  EXPECT_EQ(get_position(winner), 0);
  EXPECT_EQ(get_view(winner).withdrawable, to_usd(200 + 20 * loser_count));
  EXPECT_EQ(exchange.get_bad_debt(), Money(0));
}

TEST_F(InheritedBankruptcy, WaitsForAFreshMarkWhileItsProfitIsHeld) {
  trade(winner, loser, 10, 100);
  advance_block(60'000);
  migrate_at_marks({130});
  advance_block();
  EXPECT_EQ(get_position(loser), -10);
  EXPECT_EQ(get_view(winner).withdrawable, Money(0));
  set_price(140);
  EXPECT_EQ(get_view(winner).withdrawable, to_usd(300));
}

TEST_F(InheritedBankruptcy, BadDebtGatesWithdrawalsUntilRepaid) {
  const AccountIndex flat = add_account(to_usd(50));
  inherit_unpayable_deficit();
  EXPECT_THAT(finish_block<WriteOffEvent>(), testing::ElementsAre(WriteOffEvent{to_usd(400)}));
  EXPECT_EQ(exchange.get_balance(flat), to_usd(50));
  EXPECT_EQ(describe(exchange.withdraw(flat, to_usd(50))), "withdrawals_gated");
  add_to_fund(to_usd(400));
  EXPECT_EQ(describe(exchange.withdraw(flat, to_usd(50))), "ok");
}

TEST_F(InheritedBankruptcy, WriteOffStaysWithinTheFund) {
  add_to_fund(to_usd(150));
  inherit_unpayable_deficit();
  advance_block();
  EXPECT_EQ(get_fund(), Money(0));
  EXPECT_EQ(exchange.get_bad_debt(), to_usd(250));
}

TEST_F(InheritedBankruptcy, WriteOffStaysWithinTheMarketsBudget) {
  add_to_fund(to_usd(1'000));
  MarketParameters parameters = make_test_market();
  parameters.insurance_budget = to_usd(100);
  ASSERT_TRUE(exchange.update_market(market, parameters));
  inherit_unpayable_deficit();
  advance_block();
  EXPECT_EQ(get_fund(), to_usd(900));
  EXPECT_EQ(exchange.get_bad_debt(), to_usd(300));
}

}  // namespace
}  // namespace tuvalo::exchange
