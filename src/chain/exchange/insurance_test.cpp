// The insurance fund and the markets' budgets when write-offs fall between the trades of one auto-deleveraging.
#include "exchange/assertions_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

class Insurance : public VenueTest {
 protected:
  // A gap in market 1 bankrupts a long of market 0, and one in market 0 bankrupts both of its counterparties.
  void gap_two_markets(Money fund) {
    MarketParameters parameters = make_test_market();
    parameters.tiers = {MarginTier()};
    parameters.insurance_budget = budget;
    add_market(parameters, 1'000);
    parameters.name = "OTHER";
    parameters.insurance_budget = Money(0);
    add_market(parameters, 1'000);
    add_to_fund(fund);
    const AccountIndex buyer = add_account(to_usd(750'000));
    const AccountIndex first_seller = add_account(to_usd(1'000'000));
    const AccountIndex second_seller = add_account(to_usd(1'000'000));
    other_buyer = add_account(to_usd(1'000'000));
    for (const AccountIndex seller : {first_seller, second_seller}) {
      ASSERT_EQ(apply(seller, SetMarginMode{0, MarginMode::isolated}), "ok");
      trade(buyer, seller, 2'000, 1'000);
    }
    trade(other_buyer, second_seller, 1'999, 1'000);
    trade(buyer, add_account(to_usd(1'000'000)), 10'000, 1'000, 1);
    advance_block();
    set_price(1'200);
    set_price(650, 1);
  }

 public:
  static constexpr Money budget = to_usd(1'000'000);
  AccountIndex other_buyer = 0;
};

TEST_F(Insurance, WriteOffsBetweenDeleveragingTradesStayWithinTheBudget) {
  gap_two_markets(to_usd(5'000'000));
  place(add_account(to_usd(10'000)), -1, 1'210);
  for (const FillEvent& fill : finish_block<FillEvent>()) EXPECT_GT(fill.size, Size(0));
  EXPECT_GE(get_fund(), to_usd(5'000'000) - budget);
}

TEST_F(Insurance, WriteOffsBetweenDeleveragingTradesStayWithinTheFund) {
  gap_two_markets(to_usd(900'000));
  advance_block();
  EXPECT_GE(get_fund(), Money(0));
}

TEST_F(Insurance, Version2SurvivesAnOverdrawnBudget) {
  start_on_version(2);
  gap_two_markets(to_usd(5'000'000));
  const AccountIndex maker = add_account(to_usd(10'000));
  place(maker, -1, 1'210);
  EXPECT_TRUE(finish_block<FillEvent>(maker).empty());
}

TEST_F(Insurance, Version2StateLoadsWithAnOverdrawnBudget) {
  start_on_version(2);
  gap_two_markets(to_usd(5'000'000));
  advance_block();
  EXPECT_LT(get_fund(), to_usd(5'000'000) - budget);
  exchange = decode<Exchange>(encode(exchange)).value();
  version = 3;
}

TEST_F(Insurance, Version2StateLoadsAfterAFillOfNegativeSize) {
  start_on_version(2);
  gap_two_markets(to_usd(5'000'000));
  place(other_buyer, -1, 1'210);
  EXPECT_LT(finish_block<FillEvent>(other_buyer).at(0).size, Size(0));
  exchange = decode<Exchange>(encode(exchange)).value();
  version = 3;
}

TEST_F(Insurance, Version3TurnsANegativeFundIntoBadDebt) {
  start_on_version(2);
  gap_two_markets(to_usd(900'000));
  advance_block();
  ASSERT_LT(get_fund(), Money(0));
  const Money expected_bad_debt = exchange.get_bad_debt() - get_fund();
  exchange = decode<Exchange>(encode(exchange)).value();
  version = 3;
  advance_block();
  EXPECT_EQ(get_fund(), Money(0));
  EXPECT_EQ(exchange.get_bad_debt(), expected_bad_debt);
}

}  // namespace
}  // namespace tuvalo::exchange
