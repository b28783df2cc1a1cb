// What the state inherits from earlier protocol versions. Only groups that were bankrupt then can cost the fund.
#include "exchange/migration.hpp"

#include "crypto/hash.hpp"
#include "exchange/assertions_testing.hpp"
#include "exchange/snapshot.hpp"
#include "frozen/exchange/exchange.hpp"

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
  EXPECT_EQ(describe(exchange.transfer(flat, exchange.add_account(), to_usd(50))), "withdrawals_gated");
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

// A gap in `other_market` bankrupts the long of `market`, and one in `market` bankrupts the shorts that it closes
// against. So write-offs fall between the trades of one deleveraging.
class InheritedWriteOffs : public InheritedBankruptcy {
 public:
  static constexpr Money budget = to_usd(1'000);

  // Returns the sum of the write-offs.
  Money close_bankruptcies(Money fund) {
    MarketParameters parameters = make_test_market();
    parameters.insurance_budget = budget;
    EXPECT_TRUE(exchange.update_market(market, parameters));
    add_to_fund(fund);
    const AccountIndex buyer = add_account(to_usd(1'000));
    for (int count = 0; count < 4; ++count) {
      const AccountIndex seller = add_account(to_usd(200));
      EXPECT_EQ(apply(seller, SetMarginMode{market, MarginMode::isolated}), "ok");
      trade(buyer, seller, 10, 100);
    }
    trade(buyer, bystander, 60, 100, other_market);
    migrate_at_marks({160, 20});
    exchange.update_marks();
    const std::vector<WriteOffEvent> write_offs = finish_block<WriteOffEvent>();
    EXPECT_GE(write_offs.size(), 4);
    for (const FillEvent& fill : select_events<FillEvent>(block_events)) EXPECT_GT(fill.size, Size(0));
    Money total;
    for (const WriteOffEvent& write_off : write_offs) total += write_off.amount;
    return total;
  }
};

TEST_F(InheritedWriteOffs, StayWithinTheMarketsBudget) {
  const Money total = close_bankruptcies(to_usd(5'000));
  EXPECT_EQ(get_fund(), to_usd(5'000) - budget);
  EXPECT_EQ(exchange.get_bad_debt(), total - budget);
}

TEST_F(InheritedWriteOffs, StayWithinTheFund) {
  const Money total = close_bankruptcies(to_usd(900));
  EXPECT_EQ(get_fund(), Money(0));
  EXPECT_EQ(exchange.get_bad_debt(), total - to_usd(900));
}

// Each test builds a faulty state of protocol version 2 in `old`.
class Version2Migration : public VenueTest {
 public:
  Version2Migration() { old.begin_block(height, time_ms, 2); }

  AccountIndex add_old_account(Money balance) {
    const AccountIndex account = old.add_account();
    EXPECT_TRUE(old.deposit(account, balance));
    return account;
  }

  void execute_old_trade(AccountIndex buyer, AccountIndex seller, int64_t size, MarketId market = 0) {
    ASSERT_TRUE(old.apply(seller, make_order(-size, 1'000, market)));
    ASSERT_TRUE(old.apply(buyer, make_order(size, 1'000, market)));
  }

  void advance_old_block() {
    old.end_block();
    old.begin_block(++height, time_ms, 2);
  }

  // A gap in market 1 bankrupts a long of market 0, and one in market 0 bankrupts both of its counterparties. Returns
  // another long of market 0.
  AccountIndex gap_two_markets(Money fund) {
    MarketParameters parameters = make_test_market();
    parameters.tiers = {MarginTier()};
    parameters.insurance_budget = to_usd(1'000'000);
    EXPECT_TRUE(old.add_market(parameters) && old.set_oracle_price(0, Price(1'000)));
    parameters.name = "OTHER";
    parameters.insurance_budget = Money(0);
    EXPECT_TRUE(old.add_market(parameters) && old.set_oracle_price(1, Price(1'000)));
    EXPECT_TRUE(old.deposit_to_insurance_fund(fund));
    const AccountIndex buyer = add_old_account(to_usd(750'000));
    const std::array sellers{add_old_account(to_usd(1'000'000)), add_old_account(to_usd(1'000'000))};
    const AccountIndex other_buyer = add_old_account(to_usd(1'000'000));
    for (const AccountIndex seller : sellers) {
      EXPECT_TRUE(old.apply(seller, SetMarginMode{0, MarginMode::isolated}));
      execute_old_trade(buyer, seller, 2'000);
    }
    execute_old_trade(other_buyer, sellers[1], 1'999);
    execute_old_trade(buyer, add_old_account(to_usd(1'000'000)), 10'000, 1);
    advance_old_block();
    EXPECT_TRUE(old.set_oracle_price(0, Price(1'200)) && old.set_oracle_price(1, Price(650)));
    return other_buyer;
  }

  // Requires that the block of `old` has ended.
  void migrate_state() {
    old = decode<frozen::exchange::Exchange>(encode(old)).value();
    old.set_version(last_frozen_version);
    exchange = decode<Exchange>(encode(old)).value();
    exchange.begin_block(++height, time_ms);
  }

  frozen::exchange::Exchange old;
};

TEST_F(Version2Migration, TurnsANegativeFundIntoBadDebt) {
  gap_two_markets(to_usd(900'000));
  old.end_block();
  ASSERT_LT(old.get_insurance_fund(), Money(0));
  const Money expected_bad_debt = old.get_bad_debt() - old.get_insurance_fund();
  migrate_state();
  EXPECT_EQ(get_fund(), Money(0));
  EXPECT_EQ(exchange.get_bad_debt(), expected_bad_debt);
}

TEST_F(Version2Migration, AcceptsAnOverdrawnBudget) {
  gap_two_markets(to_usd(5'000'000));
  old.end_block();
  const Money fund = old.get_insurance_fund();
  ASSERT_LT(fund, to_usd(4'000'000));
  migrate_state();
  EXPECT_EQ(get_fund(), fund);
}

TEST_F(Version2Migration, AcceptsTheStateAfterAFillOfNegativeSize) {
  ASSERT_TRUE(old.apply(gap_two_markets(to_usd(5'000'000)), make_order(-1, 1'210)));
  old.end_block();
  ASSERT_TRUE(std::ranges::any_of(old.get_events(), [](const auto& entry) {
    const auto* fill = std::get_if<FillEvent>(&entry.event);
    return fill != nullptr && fill->size < Size(0);
  }));
  migrate_state();
}

TEST_F(Version2Migration, RefusesAHashedIdThatWasForgotten) {
  const auto make_hashed_order = [](uint64_t index) {
    const ClientOrderId id = uint64_t{1} << 62 | (index * index * 0x9e37'79b9'7f4a'7c15) >> 2;
    return PlaceOrder{id, 0, Side::buy, Price(90), Size(1), TimeInForce::ioc};
  };
  ASSERT_TRUE(old.add_market(make_test_market()) && old.set_oracle_price(0, Price(100)));
  const AccountIndex account = add_old_account(to_usd(1'000));
  for (uint64_t index = 1; index <= 500; ++index, advance_old_block())
    ASSERT_TRUE(old.apply(account, make_hashed_order(index)));
  old.end_block();
  migrate_state();
  EXPECT_EQ(apply(account, make_hashed_order(1)), "client_order_id_too_old");
}

}  // namespace
}  // namespace tuvalo::exchange
