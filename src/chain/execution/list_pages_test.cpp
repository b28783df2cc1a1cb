// A client that merges the pages of an account's heartbeats must get the lists that the state holds.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {
namespace {

Genesis make_two_market_genesis() {
  Genesis genesis = make_test_genesis();
  genesis.markets.push_back({.name = "ETHUSDC"});
  return genesis;
}

struct MergedLists {
  std::map<ClientOrderId, OpenOrderView> orders;
  std::set<ClientOrderId> used_ids;
  bool operator==(const MergedLists&) const = default;

  void add_page(const ListPage& page) {
    if (!page.base_update_height) *this = {};
    for (const ClientOrderId id : page.changed_ids) orders.erase(id);
    for (const OpenOrderView& view : page.open_orders) orders[view.order.client_order_id] = view;
    for (const auto& [first, last] : page.used_id_runs) {
      for (ClientOrderId id = first; id <= last; ++id) used_ids.insert(id);
    }
  }
};

struct ListPagesTest : testing::Test {
  ExecutedChain chain{make_two_market_genesis()};
  const std::array<crypto::TraderKeys, 2> traders{chain.add_trader(0, to_usd(100'000'000)),
                                                  chain.add_trader(1, to_usd(100'000'000))};
  std::array<MergedLists, 2> lists;
  std::array<ClientOrderId, 2> last_ids{};
  std::mt19937_64 random{1};
  size_t partial_page_count = 0;

  ListPagesTest() { chain.run_blocks(21); }

  const HeartbeatEntry& get_entry(size_t index) const {
    const StateProofs& proofs = *chain.state_proofs;
    return proofs.get_entries()[proofs.find_index(traders.at(index).get_account_id()).value()];
  }

  void run_checked_block() {
    chain.run_block();
    for (size_t index = 0; index < traders.size(); ++index) {
      const AccountId account = traders.at(index).get_account_id();
      lists.at(index).add_page(decode<ListPage>(get_entry(index).page_encoding).value());
      partial_page_count += !get_entry(index).is_page_complete;
      MergedLists expected;
      expected.add_page({.open_orders = chain.state.get_account_view(account)->open_orders,
                         .used_id_runs = chain.state.list_used_id_runs(account)});
      ASSERT_TRUE(lists.at(index).orders == expected.orders) << "orders at height " << chain.state.get_height().value;
      ASSERT_TRUE(lists.at(index).used_ids == expected.used_ids) << "ids at height " << chain.state.get_height().value;
    }
  }

  // The next blocks have no scheduled heartbeat of trader 0.
  void run_through_scheduled_heartbeat() {
    do {
      run_checked_block();
    } while (!get_entry(0).is_scheduled);
  }

  void submit_bundle(size_t index, std::span<const AccountOperation> operations, bool is_atomic = false) {
    std::vector<Action> actions;
    for (const AccountOperation& operation : operations)
      actions.push_back({chain.get_expiry(), AccountAction{traders.at(index).get_account_id(), operation}});
    chain.submit(chain.sign(traders.at(index).account_key, actions, is_atomic));
  }

  void place_distant_orders(size_t index, MarketId market, size_t order_count) {
    std::vector<AccountOperation> operations;
    for (size_t count = 1; count <= order_count; ++count) {
      operations.emplace_back(PlaceOrder{++last_ids.at(index), market, Side::buy, test_price - 1000, Size(1)});
      if (count % 100 == 0 || count == order_count) submit_bundle(index, std::exchange(operations, {}));
      if (count % 4000 == 0 || count == order_count) run_checked_block();
    }
  }

  int64_t draw_integer(int64_t min, int64_t max) { return std::uniform_int_distribution(min, max)(random); }

  PlaceOrder draw_order(size_t index) {
    const Side side = draw_integer(0, 1) == 0 ? Side::buy : Side::sell;
    const int64_t sign = side == Side::buy ? 1 : -1;
    PlaceOrder order{++last_ids.at(index), 1, side, chain.prices[1] + draw_integer(-20, 20), Size(draw_integer(1, 5))};
    const int64_t kind = draw_integer(0, 11);
    if (kind == 0) order.peg_offset = draw_integer(-20, 20);
    if (kind == 1) order.expiry_time_ms = chain.time_ms + draw_integer(0, 1000);
    if (kind == 2 || kind == 3) order.take_profit_price = order.price + sign * draw_integer(1, 50);
    if (kind == 3 || kind == 4) order.stop_loss_price = order.price - sign * draw_integer(1, 50);
    if (kind == 5) order.trigger = TriggerType::stop, order.trigger_price = order.price + sign * draw_integer(1, 50);
    if (kind == 6) order.trigger = TriggerType::trailing_stop, order.trailing_bps = 10;
    if (kind == 7) order.time_in_force = TimeInForce::ioc;
    order.reduce_only = draw_integer(0, 5) == 0;
    return order;
  }

  void submit_random_action(size_t index) {
    const ClientOrderId earlier_id = last_ids.at(index) - draw_integer(0, 30);
    const int64_t kind = draw_integer(0, 99);
    const crypto::TraderKeys& trader = traders.at(index);
    if (kind == 0) {
      chain.submit(trader, CancelAll{1, static_cast<CancelScope>(draw_integer(0, 2))});
    } else if (kind < 15) {
      chain.submit(trader, CancelOrder{earlier_id, 1});
    } else if (kind < 25) {
      chain.submit(trader,
                   ModifyOrder{earlier_id, 1, chain.prices[1] + draw_integer(-20, 20), Size(draw_integer(1, 5))});
    } else if (kind < 35) {
      std::array<AccountOperation, 2> operations;
      for (AccountOperation& operation : operations) {
        const Price price = chain.prices[1] + draw_integer(-30, 5);
        operation = PlaceOrder{++last_ids.at(index), 1, Side::buy, price, Size(1), TimeInForce::post_only};
      }
      submit_bundle(index, operations, true);
    } else {
      chain.submit(trader, draw_order(index));
    }
  }
};

// C66.
TEST_F(ListPagesTest, TheIdOfAnAttachedOrderIsNotListedAsUsed) {
  place_distant_orders(0, 0, 2 * max_short_list_count);
  run_through_scheduled_heartbeat();
  PlaceOrder entry{1000, 0, Side::buy, test_price - 10, Size(1)};
  entry.take_profit_price = test_price + 100;
  chain.submit(traders[0], entry);
  run_checked_block();
  EXPECT_TRUE(lists[0].orders.contains(get_attached_order_id(1000, TriggerType::take_profit)));
  EXPECT_EQ(*lists[0].used_ids.rbegin(), 1000);
}

// C67. Each block also runs on a state that was decoded just before it.
TEST_F(ListPagesTest, OnlyTheFirstPageOfADeferredBulkCancelGrowsWithItsOrders) {
  constexpr size_t cancelled_count = 4 * exchange::bulk_cancels_per_block;
  place_distant_orders(0, 0, 2 * max_short_list_count);
  place_distant_orders(0, 1, cancelled_count);
  PlaceOrder stop{++last_ids[0], 1, Side::buy, test_price + 100, Size(1)};
  stop.trigger = TriggerType::stop;
  stop.trigger_price = test_price + 100;
  chain.submit(traders[0], stop);
  run_checked_block();
  run_through_scheduled_heartbeat();
  chain.submit(traders[0], CancelAll{1});
  for (int block = 0; block < 3; ++block) {
    State decoded = decode<State>(encode(chain.state)).value();
    Settler settler = decode<Settler>(encode(chain.settler)).value();
    ASSERT_NO_FATAL_FAILURE(run_checked_block());
    ASSERT_EQ(lists[0].orders.size(), 2 * max_short_list_count);
    ASSERT_GT(chain.state.get_exchange().get_resting_order_count(), lists[0].orders.size());
    const ListPage page = decode<ListPage>(get_entry(0).page_encoding).value();
    EXPECT_EQ(page.open_orders.size(), 0);
    EXPECT_EQ(page.changed_ids.size(), 1 + (block == 0 ? cancelled_count : exchange::bulk_cancels_per_block));
    const OpenedBlockPtr opened = open_block(chain.blocks.back(), decoded.get_cursor(), chain.keys, chain.pool).value();
    EXPECT_EQ(settler.settle(decoded.apply(opened), chain.pool)->header.hash, chain.results.back()->header.hash);
    EXPECT_EQ(decode<State>(encode(chain.state))
                  ->get_exchange()
                  .list_deferred_cancels(0, decoded.get_height().value - 1)
                  .size(),
              decoded.get_exchange().list_deferred_cancels(0, decoded.get_height().value - 1).size());
  }
}

TEST_F(ListPagesTest, LongListsAreMadeInSeparateTasks) {
  const auto count_tasks = [&] {
    chain.run_block();
    State state = decode<State>(encode(chain.state)).value();
    chain.run_block();
    return state.apply(open_block(chain.blocks.back(), state.get_cursor(), chain.keys, chain.pool).value())
        .state_views->buffers.size();
  };
  EXPECT_EQ(count_tasks(), 1);
  for (size_t index = 0; index < traders.size(); ++index) place_distant_orders(index, 0, 5'000);
  EXPECT_EQ(count_tasks(), 2);
}

TEST_F(ListPagesTest, KnownIssueC68OneBlockListsAllOrdersOfItsScheduledAccounts) {
  constexpr size_t max_listed_count = exchange::bulk_cancels_per_block;
  place_distant_orders(0, 0, 2 * max_listed_count);
  run_through_scheduled_heartbeat();
  const size_t listed_count = decode<ListPage>(get_entry(0).page_encoding)->open_orders.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(listed_count, max_listed_count) << "C68: no budget bounds a block's pages",
                          "C68: ");
}

TEST_F(ListPagesTest, MergedPagesEqualTheStateUnderRandomOrdersOfEveryType) {
  for (size_t index = 0; index < traders.size(); ++index) place_distant_orders(index, 0, 2 * max_short_list_count);
  for (int block = 0; block < 400; ++block) {
    for (int64_t count = draw_integer(0, 8); count > 0; --count) submit_random_action(draw_integer(0, 1));
    chain.prices[1] = test_price + draw_integer(-60, 60);
    ASSERT_NO_FATAL_FAILURE(run_checked_block());
  }
  EXPECT_GT(partial_page_count, 700);
}

}  // namespace
}  // namespace tuvalo::execution
