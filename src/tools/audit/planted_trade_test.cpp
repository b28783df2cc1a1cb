// Each PlantedTrade test runs once honestly and once with a planted violation, which the auditor must name.
#include <gmock/gmock.h>

#include <numeric>

#include "audit/exchange_chain_testing.hpp"

namespace tuvalo::audit {
namespace {

// A lot at 10,000 is worth 1 USD. Each trader has 1,000 USD, and the fund 100.
class ScriptedChain : public testing::Test, public ExchangeChain {
 protected:
  ScriptedChain() {
    begin_block(50);
    for (MarketId market = 0; market < market_count; ++market) set_price(10'000, market);
  }

  // If traders 0 and 1 were equal before the block, this gives the chain on which trader 1 registered first.
  void swap_first_traders() {
    for (const TraderIndex trader : {0, 1}) reported_balances_[trader] = exchange_.get_balance(1 - trader);
    std::swap(updates_[0], updates_[1]);
  }

  // Tells the auditor that trader 1 registered first. Call it before the first block ends.
  void swap_registrations() {
    InitialAccounts accounts{trader_count, initial_balance, std::vector<TraderIndex>(trader_count)};
    std::iota(accounts.registration_order.begin(), accounts.registration_order.end(), 0);
    std::swap(accounts.registration_order[0], accounts.registration_order[1]);
    checker_.emplace(get_genesis(), accounts, findings_);
  }

  void use_odd_ids() {
    for (uint64_t id = 1; id < 400; id += 2)
      apply_order(0, PlaceOrder{id, 0, Side::buy, Price(9'000), Size(20), TimeInForce::ioc});
  }

  void advance_block() {
    end_block();
    check_block(*checker_);
    begin_block(50);
  }

  // Reports `refusal` for an action that the exchange never sees.
  void refuse_order(TraderIndex trader, const AccountOperation& operation, TradingRefusal refusal) {
    apply_order(trader, CancelOrder{0, market_count});
    orders_.back().action = operation;
    orders_.back().reported_refusal = updates_[trader].outcomes.back().refusal = refusal;
  }

  Findings findings_;
  std::optional<FillChecker> checker_{std::in_place, get_genesis(),
                                      InitialAccounts{trader_count, initial_balance, {}, make_account_id}, findings_};
};

class PlantedTrade : public ScriptedChain, public testing::WithParamInterface<bool> {
 protected:
  static bool is_planted() { return GetParam(); }

  // Call it after end_block().
  void expect_violation_if_planted(const std::string& expected_text) {
    ASSERT_THAT(findings_.get_messages(), testing::IsEmpty());
    check_block(*checker_);
    if (is_planted()) {
      EXPECT_THAT(findings_.get_messages(), testing::ElementsAre(testing::HasSubstr(expected_text)));
    } else {
      EXPECT_THAT(findings_.get_messages(), testing::IsEmpty());
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Audit, PlantedTrade, testing::Bool());

TEST_P(PlantedTrade, TiedLiquidationsOutOfOrder) {
  if (!is_planted()) swap_registrations();
  for (const TraderIndex trader : {0, 1}) execute_trade(trader, trader + 2, 9'000);
  apply_order(4, make_order(100, 9'200));
  advance_block();
  set_price(9'200);
  end_block();
  swap_first_traders();
  expect_violation_if_planted("for trader 0, expected event 1");
}

TEST_F(ScriptedChain, TiedLiquidationsCannotBeVerifiedWithoutTheOrderOfRegistration) {
  checker_.emplace(
      get_genesis(),
      InitialAccounts{.trader_count = trader_count, .balance = initial_balance, .missing_order_cause = "no record"},
      findings_);
  for (const TraderIndex trader : {0, 1}) execute_trade(trader, trader + 2, 9'000);
  apply_order(4, make_order(100, 9'200));
  advance_block();
  set_price(9'200);
  end_block();
  swap_first_traders();
  check_block(*checker_);
  checker_->finish(true);
  EXPECT_THAT(findings_.get_messages(),
              testing::ElementsAre(testing::HasSubstr("because no record (for trader 0, expected event 1")));
}

TEST_P(PlantedTrade, TransferToAnotherAccountThanTheSignedOne) {
  apply_order(0, protocol::Transfer{Money(5 * one_usd), make_account_id(is_planted() ? 2 : 1)});
  orders_.back().action = protocol::Transfer{Money(5 * one_usd), make_account_id(1)};
  end_block();
  expect_violation_if_planted("for trader 2, event 0");
}

TEST_P(PlantedTrade, RebateWithoutItsVolume) {
  protocol::MarketParameters parameters = genesis_.markets[2];
  if (is_planted()) parameters.fee_tiers = {{Money(0), -100, 450}};
  ASSERT_TRUE(exchange_.update_market(2, parameters));
  execute_trade(0, 1, 100, 2);
  end_block();
  expect_violation_if_planted("for trader 1, expected event 1");
}

TEST_P(PlantedTrade, TiedRanksOutOfOrder) {
  if (!is_planted()) swap_registrations();
  for (const TraderIndex trader : {0, 1}) execute_trade(trader + 2, trader, 4'000);
  apply_order(2, make_withdrawal(500));
  advance_block();
  set_price(8'700);
  end_block();
  swap_first_traders();
  expect_violation_if_planted("for trader 0, expected event 0");
  checker_->finish(false);
  EXPECT_EQ(findings_.get_count("auto_deleverage_fills"), is_planted() ? 0 : 1);
}

// At 9,120, the equity of 208 USD is above two-thirds of the maintenance margin of 285.
TEST_P(PlantedTrade, NeedlessDeleveraging) {
  execute_trade(0, 1, 9'000);
  advance_block();
  protocol::MarketParameters parameters = genesis_.markets[0];
  if (is_planted()) parameters.tiers[1].maintenance_margin_bps = 900;
  ASSERT_TRUE(exchange_.update_market(0, parameters));
  set_price(9'120);
  end_block();
  std::get<LiquidationEvent>(updates_[0].events.at(0)).maintenance_margin = Money(285'400'000);
  expect_violation_if_planted("for trader 0, event 1");
}

TEST_P(PlantedTrade, TakerThatPrecedesTheCancelOfARestingOrder) {
  apply_order(0, make_order(-100, 10'000));
  advance_block();
  const CancelOrder cancel{last_id_, 0};
  const std::vector<std::pair<TraderIndex, AccountOperation>> orders{{1, make_order(100, 10'000)}, {0, cancel}};
  if (is_planted()) {
    for (const auto& [trader, operation] : orders) apply_order(trader, operation);
  } else {
    apply_orders(orders);
  }
  end_block();
  expect_violation_if_planted("for trader 0, expected outcome 0");
}

TEST_P(PlantedTrade, AtomicBundleThatExecutesInPart) {
  std::array orders{make_order(100, 9'000), make_order(1'000'000, 9'000)};
  for (PlaceOrder& order : orders) order.time_in_force = TimeInForce::post_only;
  if (is_planted()) {
    for (const PlaceOrder& order : orders) apply_order(0, order);
    for (ExecutedOrder& order : orders_) order.atomic_bundle_id = Hash{1};
  } else {
    EXPECT_FALSE(place_ladder(0, orders));
  }
  end_block();
  expect_violation_if_planted("for trader 0, expected outcome 0");
}

TEST_P(PlantedTrade, LiquidationThatPassesOverABetterOrder) {
  execute_trade(0, 1, 9'000);
  for (const int64_t price : {9'100, 9'101}) apply_order(2, make_order(2'000, price));
  advance_block();
  if (is_planted()) {
    ASSERT_TRUE(exchange_.apply(2, protocol::CancelOrder{last_id_, 0}));
    ++collected_count_;
  }
  set_price(9'200);
  end_block();
  expect_violation_if_planted("for trader 0, expected event 1");
}

TEST_P(PlantedTrade, LiquidationThatLacksASide) {
  execute_trade(0, 1, 9'000);
  apply_order(2, make_order(2'000, 9'100));
  advance_block();
  set_price(9'200);
  end_block();
  if (is_planted()) updates_[2].events.clear();
  expect_violation_if_planted("for trader 2, expected event 0");
}

TEST_P(PlantedTrade, AmendmentThatIgnoresTheFilledSize) {
  apply_order(0, make_order(100, 10'000));
  apply_order(1, make_order(-60, 10'000));
  const AmendOrder amendment{1, 0, Price(9'999), Size(100)};
  apply_order(0, is_planted() ? TradingAction(ModifyOrder{1, 0, Price(9'999), Size(100)}) : amendment);
  orders_.back().action = amendment;
  end_block();
  expect_violation_if_planted("for trader 0, expected event 2");
}

TEST_P(PlantedTrade, IsolatedLossThatTheCrossBalancePays) {
  apply_order(0, SetMarginMode{0, MarginMode::isolated});
  if (is_planted()) {
    ASSERT_TRUE(exchange_.apply(0, protocol::SetMarginMode{0, protocol::MarginMode::cross}));
    ++collected_count_;
  }
  execute_trade(0, 1, 1'000);
  advance_block();
  set_price(9'600);
  apply_order(0, CancelAll{});
  end_block();
  expect_violation_if_planted("for trader 0, expected event 0 to be 5:(0 ");
}

TEST_P(PlantedTrade, DeleveragingForWhichTheFundPays) {
  execute_trade(0, 1, 9'000);
  advance_block();
  set_price(8'000);
  end_block();
  if (is_planted()) std::get<FillEvent>(updates_[0].events.at(1)).fee = Money(-one_usd);
  expect_violation_if_planted("for trader 0, expected event 1");
}

TEST_P(PlantedTrade, DeleveragingOutOfRank) {
  execute_trade(0, 1, 4'000);
  execute_trade(3, 2, 4'000);
  execute_trade(0, 4, 4'000, 1);
  apply_order(1, make_withdrawal(100));
  advance_block();
  for (const MarketId market : {0, 1}) set_price(8'800, market);
  // Unreported equity lowers the rank of trader 1 below that of trader 2.
  const protocol::Money amount(is_planted() ? 200 * one_usd : 1);
  ASSERT_TRUE(exchange_.deposit(1, amount));
  ++collected_count_;
  end_block();
  ASSERT_TRUE(exchange_.withdraw(1, amount));
  expect_violation_if_planted("for trader 2, event 0");
}

TEST_P(PlantedTrade, FiredOrderThatLosesItsPriority) {
  execute_trade(0, 1, 9'000);
  for (const TraderIndex trader : {2, 3, 4}) {
    PlaceOrder order = make_order(trader == 4 ? 100 : -100, 8'000);
    order.trigger = trader == 4 ? TriggerType::take_profit : TriggerType::stop;
    order.trigger_price = Price(9'000);
    order.client_order_id = 1;
    apply_order(trader, order);
  }
  advance_block();
  set_price(8'000);
  end_block();
  if (is_planted()) std::swap(updates_[2], updates_[3]);
  expect_violation_if_planted("for trader 2, expected event 1");
}

TEST_P(PlantedTrade, FillNumberThatSkipsOne) {
  execute_trade(0, 1, 100);
  advance_block();
  execute_trade(0, 1, 100);
  if (is_planted()) ++fill_counts_[1];
  end_block();
  expect_violation_if_planted("for trader 1, expected first_fill_number to be 2, got 3");
}

TEST_P(PlantedTrade, WrongBalanceAfterPricesInEpochZeroOfANewChain) {
  result_.block.version = protocol::first_protocol_version;
  advance_block();
  result_.block.version = protocol::latest_protocol_version;
  execute_trade(0, 1, 100);
  if (is_planted()) reported_balances_[0] = Money(1);
  end_block();
  expect_violation_if_planted("for trader 0, expected the balance");
}

TEST_P(PlantedTrade, WithdrawalGatedWithoutBadDebt) {
  if (is_planted()) refuse_order(0, make_withdrawal(1), TradingRefusal::withdrawals_gated);
  end_block();
  expect_violation_if_planted("for trader 0, expected outcome 0");
}

TEST_P(PlantedTrade, IdBetweenThoseOfACounterCalledTooOld) {
  use_odd_ids();
  refuse_order(0, PlaceOrder{is_planted() ? 10U : 11U, 0, Side::buy, Price(9'000), Size(20)},
               TradingRefusal::client_order_id_too_old);
  end_block();
  expect_violation_if_planted("for trader 0, expected outcome 200");
}

TEST_P(PlantedTrade, HashedIdCalledTooOldBeforeAnyIsForgotten) {
  const auto make_hashed_order = [](uint64_t index) {
    return PlaceOrder{(uint64_t{1} << 62) + 2 * index, 0, Side::buy, Price(9'000), Size(20), TimeInForce::ioc};
  };
  for (uint64_t index = 1; index <= (is_planted() ? 200 : 400); ++index) apply_order(0, make_hashed_order(index));
  refuse_order(0, make_hashed_order(500), TradingRefusal::client_order_id_too_old);
  end_block();
  expect_violation_if_planted("for trader 0, expected outcome 200");
}

TEST_P(PlantedTrade, RecentIdCalledTooOld) {
  use_odd_ids();
  refuse_order(0, PlaceOrder{is_planted() ? 390U : 11U, 0, Side::buy, Price(9'000), Size(20)},
               TradingRefusal::client_order_id_too_old);
  end_block();
  expect_violation_if_planted("for trader 0, expected outcome 200");
}

}  // namespace
}  // namespace tuvalo::audit
