// No account's work or state takes another's share, and a block's work is bounded.
#include "exchange/collateral.hpp"

#include <gtest/gtest-spi.h>

#include "exchange/assertions_testing.hpp"

namespace tuvalo::exchange {
namespace {

using namespace protocol;

class Work : public VenueTest {
 public:
  const MarketId market = add_market(make_test_market(), 100);
  const MarketId other_market = add_market(make_test_market("OTHERUSDC"), 100);
  const AccountIndex maker = add_account(to_usd(100'000'000));

  // Applies `make_action()` until it is refused for lack of collateral, and returns the number of successes.
  int count_backed(AccountIndex account, auto&& make_action) {
    for (int count = 0;; ++count) {
      const std::string_view result = apply(account, make_action());
      if (result != "ok") return result == "insufficient_collateral" ? count : -1;
    }
  }

  int place_reduce_only_orders(AccountIndex account) {
    return count_backed(account, [&] {
      PlaceOrder order = make_order(-1, 1'000);
      order.reduce_only = true;
      return order;
    });
  }

  // More stops than two blocks can fire, all due at 99 in `market`.
  void add_trigger_backlog() {
    for (int index = 0; index < 40; ++index) {
      const AccountIndex account = add_account(to_usd(1'000));
      trade(account, maker, 1, 100);
      for (int count = 0; count < 256; ++count) {
        PlaceOrder stop = make_stop(-1, 99);
        stop.type = OrderType::limit;
        stop.price = Price(200);
        ASSERT_EQ(apply(account, stop), "ok");
      }
    }
  }
};

TEST_F(Work, RefusedFillOrKillOrdersStarveNeitherStopsNorOtherOrders) {
  const AccountIndex sender = add_account(to_usd(100'000));
  const AccountIndex holder = add_account(to_usd(1'000));
  const AccountIndex taker = add_account(to_usd(100'000));
  for (int count = 0; count < 5'000; ++count) place(maker, -1, 100);
  trade(holder, maker, 10, 100, other_market);
  place(maker, 10, 98, other_market);
  ASSERT_EQ(apply(holder, make_stop(-10, 99, other_market)), "ok");
  advance_block();

  set_price(99, other_market);
  EXPECT_EQ(apply(sender, make_fill_or_kill(5'001, 100)), "fill_or_kill_unfilled");
  EXPECT_EQ(exchange.get_block_work(sender), 5'001);
  for (int count = 0; count < 100; ++count) EXPECT_NE(apply(sender, make_fill_or_kill(5'001, 100)), "ok");
  EXPECT_EQ(apply(sender, make_fill_or_kill(100, 100)), "work_limit");
  EXPECT_LT(exchange.get_block_work(sender), 20'000);
  EXPECT_EQ(apply(taker, make_fill_or_kill(200, 100)), "ok");
  place(taker, 4'000, 100);
  EXPECT_EQ(get_position(taker), 4'200);
  advance_block();
  EXPECT_EQ(get_position(holder, other_market), 0);
  EXPECT_EQ(exchange.get_block_work(sender), 0);
}

TEST_F(Work, FailedFillOrKillCheckPastTheBudgetCostsMoreAsTheFloodGrows) {
  for (int count = 0; count < 60; ++count) place(maker, -1, 100);
  const auto measure_work = [&](AccountIndex account, int order_count) {
    const uint32_t previous_work = exchange.get_block_work(account);
    for (int count = 0; count < order_count; ++count) EXPECT_NE(apply(account, make_fill_or_kill(61, 100)), "ok");
    return exchange.get_block_work(account) - previous_work;
  };
  const AccountIndex sender = add_account(to_usd(100'000));
  EXPECT_EQ(measure_work(sender, 1), 61);
  measure_work(sender, 1'000);
  EXPECT_GT(measure_work(sender, 1), 2 * 61);
  measure_work(sender, 5'000);
  EXPECT_EQ(measure_work(sender, 1), 2 + max_account_steps);
  EXPECT_EQ(measure_work(add_account(to_usd(100'000)), 1), 61);
  advance_block();
  EXPECT_EQ(measure_work(sender, 1), 61);
}

TEST_F(Work, FailedChecksOfManyAccountsVisitABoundedNumberOfOrders) {
  for (int count = 0; count < 2'000; ++count) place(maker, -1, 100);
  int64_t work = 0;
  for (int count = 0; count < 1'000; ++count) {
    const AccountIndex sender = add_account(to_usd(100'000));
    EXPECT_NE(apply(sender, make_fill_or_kill(2'001, 100)), "ok");
    work += exchange.get_block_work(sender);
  }
  EXPECT_LT(work, account_check_steps_per_block + fill_or_kill_steps_per_block + 1'000 * 12);
  const AccountIndex taker = add_account(to_usd(100'000));
  EXPECT_EQ(apply(taker, make_fill_or_kill(base_reserved_steps, 100)), "ok");
  place(taker, 500, 100);
  EXPECT_EQ(get_position(taker), 500 + base_reserved_steps);
}

TEST_F(Work, SweepThatUsesTheSharedStepsLeavesOthersTheirOwn) {
  const AccountIndex taker = add_account(to_usd(10'000));
  for (int count = 0; count < 70'000; ++count) place(maker, -1, 100);
  place(add_account(to_usd(10'000'000)), 70'000, 100);
  place(taker, 500, 100);
  EXPECT_EQ(get_position(taker), 464);
}

TEST_F(Work, ManySweepsFillABoundedNumberOfOrdersAndLeaveOthersTheirReserve) {
  for (int count = 0; count < 50'000; ++count) place(maker, -1, 100);
  for (int count = 0; count < 40; ++count) place(add_account(to_usd(100'000)), 1'000, 100);
  EXPECT_LT(-get_position(maker), account_steps_per_block + shared_step_threshold + 2'000);
  const AccountIndex taker = add_account(to_usd(100'000));
  place(taker, 500, 100);
  EXPECT_EQ(get_position(taker), 9);
  advance_block();
  place(taker, 5'000, 100);
  EXPECT_EQ(get_position(taker), 5'009);
}

TEST_F(Work, TriggerBacklogDelaysNoOtherMarket) {
  add_trigger_backlog();
  trade(maker, add_account(to_usd(1'000)), 2, 100, other_market);
  for (const int64_t price : {99, 98}) {
    ASSERT_EQ(apply(maker, make_stop(-1, price, other_market)), "ok");
    for (const MarketId id : {market, other_market}) set_price(price, id);
    EXPECT_EQ(finish_block<OrderTriggeredEvent>(maker).size(), 1);
  }
}

TEST_F(Work, DelayedStopFiresBeforeItsAccountIsLiquidated) {
  add_trigger_backlog();
  const AccountIndex holder = add_account(to_usd(100));
  trade(holder, maker, 10, 100);
  ASSERT_EQ(apply(holder, make_stop(-10, 95)), "ok");
  place(maker, 10, 94);
  set_price(94);
  EXPECT_THAT(finish_block<LiquidationEvent>(), testing::IsEmpty());
  EXPECT_EQ(exchange.get_balance(holder), to_usd(40));
}

TEST_F(Work, OrderDoesNotFillWhileItsExpiredSwitchWaits) {
  for (int count = 0; count < 40'000; ++count)
    ASSERT_EQ(apply(exchange.add_account(), SetDeadManSwitch{{}, 100}), "ok");
  place(maker, -1, 100);
  ASSERT_EQ(apply(maker, SetDeadManSwitch{{}, 101}), "ok");
  advance_block(200);
  place(add_account(to_usd(100)), 1, 100);
  EXPECT_EQ(get_position(maker), 0);
  EXPECT_EQ(finish_block<OrderCancelledEvent>(maker).at(0).reason, CancelReason::dead_man_switch);
}

TEST_F(Work, RankingSpansBlocksAndSnapshots) {
  const AccountIndex bankrupt = add_account(to_usd(10));
  const AccountIndex most_leveraged = add_account(to_usd(20));
  trade(bankrupt, most_leveraged, 1, 100);
  for (int count = 0; count < 70'000; ++count) trade(maker, add_account(to_usd(100)), 1, 100);
  for (int block = 0; block < 20; ++block) advance_block();
  set_price(80);
  EXPECT_EQ(finish_block<LiquidationEvent>().size(), 1);
  EXPECT_EQ(get_position(bankrupt), 1);
  for (int block = 0; block < 70'000 / liquidation_work_per_block; ++block) {
    exchange = decode<Exchange>(encode(exchange)).value();
    advance_block();
  }
  EXPECT_EQ(get_position(bankrupt), 0);
  EXPECT_EQ(exchange.get_balance(most_leveraged), to_usd(30));
}

TEST_F(Work, OrdersAndTriggersNeedCollateral) {
  const AccountIndex account = add_account(to_usd(50));
  trade(account, maker, 1, 100);
  EXPECT_EQ(exchange.get_collateral(account), to_usd(50));
  EXPECT_EQ(place_reduce_only_orders(account), 66);
  EXPECT_EQ(count_backed(account, [&] { return make_stop(-1, 50); }), 66);
  EXPECT_EQ(describe(exchange.withdraw(account, to_usd(1))), "insufficient_collateral");
  ASSERT_EQ(apply(account, CancelAll{}), "ok");
  EXPECT_EQ(describe(exchange.withdraw(account, to_usd(40))), "ok");
}

TEST_F(Work, CollateralThatIsTradedAwayBacksNothing) {
  const AccountIndex account = add_account(to_usd(2'000));
  trade(account, maker, 1, 100);
  EXPECT_EQ(place_reduce_only_orders(account), 2'016);
  for (ClientOrderId id = last_id - 1'000; id < last_id; ++id) ASSERT_EQ(apply(account, CancelOrder{id}), "ok");
  advance_block();
  trade(account, maker, 19, 100, other_market);
  place(maker, 19, 1, other_market);
  set_price(1, other_market);
  ASSERT_EQ(apply(account, make_fill_or_kill(-19, 1, other_market)), "ok");
  EXPECT_THAT(finish_block<OrderCancelledEvent>(account),
              testing::AllOf(
                  testing::SizeIs(1'016),
                  testing::Each(testing::Field(&OrderCancelledEvent::reason, CancelReason::insufficient_collateral))));
}

TEST_F(Work, SettingsAndSwitchesNeedCollateral) {
  for (int index = 0; index < 30; ++index) add_market(make_test_market(fmt::format("M{}", index)), 100);
  for (const auto& [account, expected] :
       {std::pair(exchange.add_account(), 2), std::pair(add_account(to_usd(5)), 21)}) {
    MarketId next = 0;
    EXPECT_EQ(count_backed(account, [&] { return SetLeverage{next++, 5}; }), expected);
    EXPECT_EQ(apply(account, SetMarginMode{next, MarginMode::isolated}), "insufficient_collateral");
    EXPECT_EQ(apply(account, SetMarginMode{0, MarginMode::isolated}), "ok");
    next = 0;
    EXPECT_EQ(count_backed(account, [&] { return SetDeadManSwitch{next++, 1'000}; }), expected);
    EXPECT_EQ(apply(account, SetDeadManSwitch{0, 2'000}), "ok");
  }
}

using RetainedState = VenueTest;

TEST_F(RetainedState, WithdrawnCollateralLeavesLittleState) {
  for (int index = 0; index < 120; ++index) add_market(make_test_market(fmt::format("M{}", index)), 100);
  const size_t old_size = encode(exchange).size();
  const AccountIndex account = add_account(to_usd(1'000'000));
  for (MarketId id = 0; id < 120; ++id) {
    ASSERT_EQ(apply(account, SetMarginMode{id, MarginMode::isolated}), "ok");
    ASSERT_EQ(apply(account, SetDeadManSwitch{id, UINT32_MAX}), "ok");
  }
  for (int count = 0; count < 2'000; ++count, ++last_id)
    ASSERT_EQ(apply(account, CancelOrder{place(account, 1, 90)}), "ok");
  ASSERT_EQ(apply(account, make_stop(-1, 50, 119)), "ok");
  const auto count_resets = [&] {
    size_t count = 0;
    advance_block();
    for (uint32_t block = 0; block < trim_interval_blocks; ++block) count += finish_block<MarginSettingsEvent>().size();
    return count;
  };
  EXPECT_EQ(count_resets(), 0);

  EXPECT_EQ(get_view(account).withdrawable, to_usd(1'000'000 - 104));
  for (MarketId id = 0; id < 120; ++id) ASSERT_EQ(apply(account, SetDeadManSwitch{id, 0}), "ok");
  ASSERT_EQ(describe(exchange.withdraw(account, to_usd(1'000'000))), "ok");
  EXPECT_EQ(count_resets(), 103);
  EXPECT_EQ(get_view(account).positions.back().market, 119);
  EXPECT_GE(exchange.list_used_id_runs(account).size(), base_id_runs);
  // The highest id of each bit length stays too.
  EXPECT_LE(exchange.list_used_id_runs(account).size(), base_id_runs + std::bit_width(last_id));
  EXPECT_LT(encode(exchange).size(), old_size + 1'500);
}

TEST_F(RetainedState, IdsWithGapsKeepLittleStateAndTheLatestStayUsed) {
  add_market(make_test_market(), 100);
  const AccountIndex account = add_account(to_usd(10'000));
  const size_t old_size = encode(exchange).size();
  const auto use_ids = [&](int count, int expected_count, bool is_one_per_block) {
    std::vector<PlaceOrder> orders;
    for (int index = 0; index < count; ++index, last_id += 999) {
      orders.push_back(make_order(1, 90));
      orders.back().time_in_force = TimeInForce::ioc;
      ASSERT_EQ(apply(account, orders.back()), "ok");
      ASSERT_EQ(apply(account, orders[std::max(index + 1 - expected_count, 0)]), "duplicate_client_order_id");
      if (is_one_per_block) advance_block(0);
    }
  };
  use_ids(3'000, 1'024, false);
  use_ids(2'000, 64, true);
  EXPECT_LT(encode(exchange).size(), old_size + 1'500);
}

TEST_F(RetainedState, OrdersDoNotOutliveTheirDeposit) {
  add_market(make_test_market(), 100);
  const std::array balances{Money(0), Money(1), to_usd(1)};
  for (const Money balance : balances) {
    const AccountIndex account = add_account(to_usd(2));
    for (int64_t count = 0; count < base_entries; ++count) ASSERT_EQ(apply(account, make_stop(-1, 50)), "ok");
    ASSERT_EQ(describe(exchange.withdraw(account, to_usd(2) - balance)), "ok");
  }
  for (uint32_t block = 0; block <= trim_interval_blocks; ++block) advance_block();
  for (AccountIndex account = 0; account < balances.size(); ++account)
    EXPECT_EQ(get_view(account).open_orders.empty(), balances[account] < to_usd(1));
}

TEST_F(Work, PositionKeepsItsStopsAfterItsMarginIsWithdrawn) {
  const AccountIndex account = add_account(to_usd(100));
  ASSERT_EQ(apply(account, SetMarginMode{market, MarginMode::isolated}), "ok");
  trade(account, maker, 10, 100);
  set_price(120);
  for (int count = 0; count < 3; ++count) ASSERT_EQ(apply(account, make_stop(-10, 115)), "ok");
  ASSERT_EQ(apply(account, TransferIsolatedMargin{market, -to_usd(100)}), "ok");
  ASSERT_EQ(describe(exchange.withdraw(account, to_usd(100))), "ok");
  for (uint32_t block = 0; block <= trim_interval_blocks; ++block) advance_block();
  EXPECT_EQ(get_view(account).open_orders.size(), 3);
}

TEST_F(Work, KnownIssueK30RecycledDepositLeavesAccountRecords) {
  const size_t old_size = encode(exchange).size();
  for (int count = 0; count < 1'000; ++count)
    ASSERT_EQ(describe(exchange.withdraw(add_account(to_usd(1)), to_usd(1))), "ok");
  for (uint32_t block = 0; block <= trim_interval_blocks; ++block) advance_block();
  const size_t added_size = encode(exchange).size() - old_size;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(added_size, 1'500) << "K30: state outlives its deposit", "K30: ");
}

TEST(Collateral, FullTableStillAdmitsEachAccountsShare) {
  State state;
  state.treasury.net_deposits = to_usd(1'000'000).value;
  Account account{.cash = to_usd(100'000).value};
  EXPECT_EQ(describe(check_table_entry(state, account, 58, 999, 1'000)), "ok");
  EXPECT_EQ(describe(check_table_entry(state, account, 57, 1'000, 1'000)), "ok");
  EXPECT_EQ(describe(check_table_entry(state, account, 58, 1'000, 1'000)), "too_many_orders");
  EXPECT_EQ(describe(check_table_entry(state, account, 0, 2'000, 1'000)), "too_many_orders");
}

}  // namespace
}  // namespace tuvalo::exchange
