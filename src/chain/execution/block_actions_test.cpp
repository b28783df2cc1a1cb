#include "execution/block_actions.hpp"

#include <gmock/gmock.h>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {
namespace {

using testing::ElementsAre;

class CancelsFirstTest : public testing::Test {
 protected:
  CancelsFirstTest() { EXPECT_EQ(chain.run_order(chain.submit(maker, make_quote(1))), "ok"); }

  static PlaceOrder make_quote(ClientOrderId id) { return {id, 0, Side::sell, test_price, Size(3)}; }
  void submit_taker() {
    chain.submit(taker, PlaceOrder{++last_taker_id, 0, Side::buy, test_price, Size(9), TimeInForce::ioc});
  }
  auto sign_cancel(const crypto::SigningKey& key, const Expiry& expiry, ClientOrderId id = 1,
                   StreamPosition stream = {}) {
    return chain.sign(key, {expiry, AccountAction{maker.get_account_id(), CancelOrder{id, 0}, stream}});
  }
  int64_t get_filled_size() const {
    const AccountView view = chain.state.get_account_view(taker.get_account_id()).value();
    return view.positions.empty() ? 0 : view.positions[0].size.value;
  }

  ExecutedChain chain;
  crypto::TraderKeys maker = chain.add_trader(0);
  crypto::TraderKeys taker = chain.add_trader(1);
  crypto::SigningKey trade_key = make_role_key("test/trade-key", 0);
  ClientOrderId last_taker_id = 0;
};

TEST_F(CancelsFirstTest, ACancelPrecedesAnEarlierTakerAndKeepsItsPosition) {
  submit_taker();
  const OrderId modify = chain.submit(maker, ModifyOrder{1, 0, test_price, Size(1)});
  const OrderId cancel = chain.submit(maker, CancelOrder{1, 0});
  const OrderId repeated_cancel = chain.submit(maker, CancelOrder{1, 0});
  chain.run_block();
  EXPECT_EQ(get_filled_size(), 0);
  const AccountUpdate& update = *chain.find_update(maker.get_account_id());
  EXPECT_THAT(update.outcomes, ElementsAre(OrderOutcome{modify, 1, TradingRefusal::unknown_order, 0, 0},
                                           OrderOutcome{cancel, 2, {}, 0, 1},
                                           OrderOutcome{repeated_cancel, 3, TradingRefusal::unknown_order, 1, 0}));
  EXPECT_THAT(update.events, ElementsAre(OrderCancelledEvent{1, 0, CancelReason::requested, Size(3)}));
  EXPECT_EQ(chain.find_update(taker.get_account_id())->outcomes.at(0).position, 0);
}

// Returns the outcome of a cancel in the block whose report bankrupts a short that the cancelled ask could close.
std::string cancel_in_a_mark_move(ProtocolVersion version) {
  ExecutedChain chain(make_test_genesis(), version);
  const crypto::TraderKeys maker = chain.add_trader(0);
  const crypto::TraderKeys seller = chain.add_trader(1, to_usd(100));
  const Size size(to_usd(1'000).value / (test_price.value * chain.genesis.markets[0].tick_lot_value));
  chain.submit(maker, PlaceOrder{1, 0, Side::buy, test_price, size});
  chain.submit(seller, PlaceOrder{1, 0, Side::sell, test_price, size});
  EXPECT_EQ(chain.run_order(chain.submit(maker, PlaceOrder{2, 0, Side::sell, test_price, size})), "ok");
  chain.prices[0] = Price(2 * test_price.value);
  while (chain.state.get_height().value % 20 != 0) chain.run_block();
  const std::string outcome = chain.run_order(chain.submit(maker, CancelOrder{2, 0}));
  EXPECT_THAT(chain.state.get_account_view(seller.get_account_id())->positions, testing::IsEmpty());
  return outcome;
}

TEST(CancelsFirst, ACancelPrecedesTheLiquidationsOfItsBlocksMove) {
  EXPECT_EQ(cancel_in_a_mark_move(4), "unknown_order");
  EXPECT_EQ(cancel_in_a_mark_move(latest_protocol_version), "ok");
}

TEST_F(CancelsFirstTest, NeitherACancelOfTheBlocksOwnOrderNorACancelAllMoves) {
  chain.submit(maker, make_quote(2));
  submit_taker();
  chain.submit(maker, CancelAll{});
  EXPECT_EQ(chain.run_order(chain.submit(maker, CancelOrder{2, 0})), "unknown_order");
  EXPECT_EQ(get_filled_size(), 6);
}

TEST_F(CancelsFirstTest, ACancelThatWouldNotExecuteRemovesNothing) {
  const auto replayed = sign_cancel(trade_key, chain.get_expiry());
  ASSERT_EQ(chain.run_order(chain.submit(replayed)), "unauthorized_key");
  ASSERT_EQ(chain.run_order(chain.submit(maker, AuthorizeKey{trade_key.get_public_key(), UINT64_MAX})), "ok");
  chain.submit(sign_cancel(maker.account_key, chain.get_expiry()));
  chain.verdict.invalid_indexes = {0};
  chain.submit(replayed);
  chain.submit(sign_cancel(taker.account_key, chain.get_expiry()));
  chain.submit(sign_cancel(maker.account_key, {chain.state.get_height(), UINT64_MAX}));
  chain.submit(sign_cancel(maker.account_key, {chain.get_expiry().height, chain.time_ms}));
  chain.submit(maker, CancelOrder{1, 1});
  submit_taker();
  chain.run_block();
  EXPECT_EQ(get_filled_size(), 3);
}

TEST_F(CancelsFirstTest, ACancelStandsIfItsBlockRevokesItsKey) {
  ASSERT_EQ(chain.run_order(chain.submit(maker, AuthorizeKey{trade_key.get_public_key(), UINT64_MAX})), "ok");
  chain.submit(maker, RevokeKey{trade_key.get_public_key()});
  const OrderId other_cancel = chain.submit(sign_cancel(trade_key, chain.get_expiry(), 2));
  EXPECT_EQ(chain.run_order(chain.submit(sign_cancel(trade_key, chain.get_expiry()))), "ok");
  EXPECT_EQ(chain.get_outcomes(other_cancel), "unauthorized_key");
  EXPECT_EQ(chain.find_update(maker.get_account_id())->events.size(), 1);
}

TEST_F(CancelsFirstTest, ARevocationDisarmsOnlyTheSwitchesOfItsKey) {
  ASSERT_EQ(chain.run_order(chain.submit(maker, AuthorizeKey{trade_key.get_public_key(), UINT64_MAX})), "ok");
  const AccountAction action{maker.get_account_id(), SetDeadManSwitch{std::nullopt, 500, DeadManScope::all}};
  ASSERT_EQ(chain.run_order(chain.submit(chain.sign(trade_key, {chain.get_expiry(), action}))), "ok");
  ASSERT_EQ(chain.run_order(chain.submit(maker, SetDeadManSwitch{MarketId{0}, 1'500})), "ok");
  chain.state = decode<State>(encode(chain.state)).value();
  ASSERT_EQ(chain.run_order(chain.submit(maker, RevokeKeyAndCancelOrders{trade_key.get_public_key()})), "ok");
  ASSERT_EQ(chain.run_order(chain.submit(maker, make_quote(2))), "ok");
  for (const size_t order_count : {1, 0}) {
    chain.run_blocks(15);
    EXPECT_EQ(chain.state.get_account_view(maker.get_account_id())->open_orders.size(), order_count);
  }
}

TEST_F(CancelsFirstTest, ACancelMovesPastAGapInItsStreamAndCountsAsAPredecessor) {
  submit_taker();
  ASSERT_EQ(chain.run_order(chain.submit(sign_cancel(maker.account_key, chain.get_expiry(), 1, {7, 2, false, 1}))),
            "ok");
  EXPECT_EQ(get_filled_size(), 0);
  const auto submit_quote = [&](ClientOrderId id, StreamPosition stream) {
    return chain.submit(chain.sign(
        maker.account_key, {chain.get_expiry(), AccountAction{maker.get_account_id(), make_quote(id), stream}}));
  };
  submit_quote(2, {7, 1});
  EXPECT_EQ(chain.run_order(submit_quote(3, {7, 3, true, 2})), "ok");
}

TEST_F(CancelsFirstTest, ADeferredCancelIsFirstInTheNextBlock) {
  const OrderId cancel = chain.submit(maker, CancelOrder{1, 0});
  chain.arrival_ranks.carried.append(deferred_rank);
  ASSERT_EQ(chain.run_order(cancel), "");
  submit_taker();
  chain.arrival_ranks.inherited.append(5);
  EXPECT_EQ(chain.run_order(cancel), "ok");
  EXPECT_EQ(get_filled_size(), 0);
}

}  // namespace
}  // namespace tuvalo::execution
