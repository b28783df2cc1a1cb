#include "execution/stream_table.hpp"

#include <gmock/gmock.h>

#include <random>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

PlaceOrder make_order(ClientOrderId id) { return {id, 0, Side::buy, test_price, Size(1)}; }

// Waits for every earlier action of stream 7.
StreamPosition make_position(uint64_t sequence, bool requires_predecessor = false) {
  return {7, sequence, requires_predecessor, static_cast<uint16_t>(std::min<uint64_t>(sequence - 1, UINT16_MAX))};
}

class StreamsTest : public testing::Test {
 protected:
  crypto::SignedBundle sign(const AccountOperation& operation, const StreamPosition& position,
                            uint64_t expiry_blocks = max_expiry_blocks) {
    return chain.sign(signer, {{chain.state.get_height() + expiry_blocks, UINT64_MAX},
                               AccountAction{alice.get_account_id(), operation, position}});
  }
  OrderId submit(const AccountOperation& operation, const StreamPosition& position) {
    return chain.submit(sign(operation, position));
  }
  OrderId submit_order(uint64_t sequence) { return submit(make_order(sequence), make_position(sequence)); }

  // Returns the ids of the account's outcomes in that block.
  std::vector<OrderId> run_block() {
    chain.run_block();
    std::vector<OrderId> ids;
    if (const AccountUpdate* update = chain.find_update(alice.get_account_id())) {
      for (const OrderOutcome& outcome : update->outcomes) ids.push_back(outcome.order_id);
    }
    return ids;
  }
  AccountView get_view() const { return chain.state.get_account_view(alice.get_account_id()).value(); }

  void use_trade_key() {
    signer = make_role_key("test/trade-key", 0);
    ASSERT_EQ(chain.run_order(chain.submit(alice, AuthorizeKey{signer.get_public_key(), UINT64_MAX})), "ok");
  }
  void use_unfunded_account() {
    alice = make_trader(1);
    signer = alice.account_key;
    ASSERT_EQ(chain.run_order(chain.submit_registration(alice)), "ok");
  }

  ExecutedChain chain;
  crypto::TraderKeys alice = chain.add_trader(0);
  crypto::SigningKey signer = alice.account_key;
};

TEST_F(StreamsTest, ACancelAllWaitsForTheOrderThatItOvertook) {
  const OrderId cancel_all = submit(CancelAll{}, make_position(2));
  EXPECT_THAT(run_block(), IsEmpty());
  const OrderId order = submit_order(1);
  EXPECT_THAT(run_block(), ElementsAre(order, cancel_all));
  EXPECT_THAT(get_view().open_orders, IsEmpty());
  const AccountUpdate& update = *chain.find_update(alice.get_account_id());
  ASSERT_EQ(update.events.size(), 2);
  EXPECT_THAT(update.outcomes, ElementsAre(OrderOutcome{order, 0, {}, 0, 1}, OrderOutcome{cancel_all, 1, {}, 1, 1}));
}

TEST_F(StreamsTest, AGapIsSkippedAfterThreeBlocksAndStaysSkippedUntilItsActionExpires) {
  const crypto::SignedBundle late = sign(make_order(1), make_position(1));
  const OrderId cancel_all = submit(CancelAll{}, make_position(2));
  for (uint64_t block = 0; block < max_stream_wait_blocks; ++block) EXPECT_THAT(run_block(), IsEmpty());
  EXPECT_THAT(run_block(), ElementsAre(cancel_all));
  chain.run_blocks((decode_bundle_header(late.header).expiry.height - chain.state.get_height()).value - 1);
  EXPECT_EQ(chain.run_order(chain.submit(late)), "skipped");
  EXPECT_THAT(get_view().open_orders, IsEmpty());
}

TEST_F(StreamsTest, AnActionNeverWaitsBeyondItsExpiryHeight) {
  const OrderId second = submit_order(2);
  const OrderId third = chain.submit(sign(make_order(3), make_position(3), 2));
  submit_order(5);
  EXPECT_THAT(run_block(), IsEmpty());
  EXPECT_THAT(run_block(), ElementsAre(second, third));
}

TEST_F(StreamsTest, AForgottenStreamDelaysNothingAndLeavesNoState) {
  submit(CancelAll{}, make_position(1));
  chain.run_blocks(2 * max_expiry_blocks);
  State idle = chain.state;
  chain.blocks.clear();
  const OrderId third = submit(CancelAll{}, {7, 3, false, 1});
  const OrderId second = submit(CancelAll{}, {7, 2, false, 0});
  const OrderId other = submit(CancelAll{}, {8, 1});
  EXPECT_THAT(run_block(), ElementsAre(second, third, other));
  chain.run_blocks(max_expiry_blocks + 1);
  for (FullBlock& block : chain.blocks) {
    block.batches.erase(block.batches.begin());
    idle.apply(open_block(block, idle.get_cursor(), chain.keys, chain.pool).value());
  }
  EXPECT_EQ(encode(chain.state).size(), encode(idle).size());
}

TEST_F(StreamsTest, AnActionThatNoLongerAwaitsAGapReleasesThoseBehindIt) {
  const OrderId second = submit_order(2);
  const OrderId third = submit(make_order(3), {7, 3, false, 1});
  EXPECT_THAT(run_block(), ElementsAre(second, third));
}

TEST_F(StreamsTest, ANamedCancelNeitherWaitsNorSkipsAGapNorComesTooLate) {
  submit_order(1);
  submit_order(2);
  const OrderId early_cancel = submit(CancelOrder{1, 0}, make_position(4));
  EXPECT_EQ(chain.run_order(early_cancel), "ok");
  chain.run_blocks(max_stream_wait_blocks + 1);
  const OrderId fifth = submit(make_order(5), make_position(5, true));
  const OrderId third = submit_order(3);
  EXPECT_THAT(run_block(), ElementsAre(third, fifth));
  EXPECT_EQ(get_view().open_orders.size(), 3);

  submit(make_order(7), {7, 7});
  EXPECT_EQ(chain.run_order(submit(CancelOrder{2, 0}, make_position(6))), "ok");
}

TEST_F(StreamsTest, AnActionMayRequireThatItsPredecessorTookEffect) {
  submit(SetLeverage{0, 0}, make_position(1));
  EXPECT_EQ(chain.run_order(submit(make_order(2), make_position(2, true))), "predecessor_failed");
  submit(SetLeverage{0, 2}, make_position(3));
  EXPECT_EQ(chain.run_order(submit(make_order(4), make_position(4, true))), "ok");
  EXPECT_EQ(chain.run_order(submit(make_order(6), {7, 6, true, 0})), "predecessor_failed");
}

TEST_F(StreamsTest, ASequenceIsUsedOnce) {
  submit_order(2);
  EXPECT_EQ(chain.run_order(submit(make_order(20), make_position(2))), "skipped");
  submit_order(1);
  EXPECT_EQ(chain.run_order(submit(make_order(10), make_position(1))), "skipped");
  EXPECT_EQ(chain.run_order(submit(CancelAll{}, {7, UINT64_MAX})), "ok");
  EXPECT_EQ(chain.run_order(submit_order(3)), "skipped");
  EXPECT_EQ(chain.run_order(submit(CancelAll{}, {8, 1, false, 1})), "malformed_action");
}

TEST_F(StreamsTest, RevokingAKeyStopsItsWaitingActions) {
  use_trade_key();
  const OrderId waiting = submit_order(2);
  chain.submit(alice, RevokeKey{signer.get_public_key()});
  chain.run_blocks(max_stream_wait_blocks + 1);
  EXPECT_EQ(chain.get_outcomes(waiting), "unauthorized_key");
}

TEST_F(StreamsTest, AnotherSignerCannotAdvanceAStream) {
  signer = make_trader(9).account_key;
  EXPECT_EQ(chain.run_order(submit(CancelAll{}, {7, 100})), "unauthorized_key");
  use_trade_key();
  EXPECT_EQ(chain.run_order(submit(CancelAll{}, {7, 100})), "ok");
  signer = alice.account_key;
  EXPECT_EQ(chain.run_order(submit_order(1)), "ok");
}

TEST_F(StreamsTest, ATradeKeyAtTheStreamLimitCanStillCancelAndBeRevoked) {
  use_trade_key();
  const size_t limit = compute_max_stream_count(false, true);
  for (uint64_t id = 0; id < limit; ++id) submit(make_order(id), {id, 1});
  EXPECT_EQ(chain.run_order(submit(make_order(limit), {limit, 1})), "too_many_streams");
  EXPECT_EQ(chain.run_order(submit(CancelOrder{0, 0}, {limit, 2})), "ok");
  const PublicKey trade_key = std::exchange(signer, alice.account_key).get_public_key();
  EXPECT_EQ(chain.run_order(submit(RevokeKey{trade_key}, {limit, 1})), "ok");
}

TEST_F(StreamsTest, NoAccountSkipsAGapWhileTheTableHasRoom) {
  use_unfunded_account();
  std::vector<OrderId> ids;
  for (uint64_t sequence = 2; sequence < 100; ++sequence) ids.push_back(submit_order(sequence));
  EXPECT_THAT(run_block(), IsEmpty());
  ids.insert(ids.begin(), submit_order(1));
  EXPECT_EQ(run_block(), ids);
}

TEST_F(StreamsTest, TheLargestAwaitedCountAwaitsEveryEarlierAction) {
  submit_order(100'000);
  EXPECT_EQ(chain.run_order(submit_order(1)), "ok");
}

TEST_F(StreamsTest, OutputCountsDoNotShowWhetherAnActionWaited) {
  for (const uint64_t sequence : {1, 3}) {
    chain.run_blocks(10);
    submit_order(sequence);
    for (uint64_t block = 0; block <= max_stream_wait_blocks; ++block) EXPECT_EQ(chain.run_block().outputs.size(), 32);
  }
}

TEST_F(StreamsTest, InVersion1TheActionsOfVersion2AreMalformed) {
  ExecutedChain old_chain(make_test_genesis(), first_protocol_version);
  old_chain.add_trader(0);
  const Action action{old_chain.get_expiry(), AccountAction{alice.get_account_id(), make_order(1), make_position(1)}};
  EXPECT_EQ(old_chain.run_order(old_chain.submit(old_chain.sign(signer, action))), "malformed_action");
  EXPECT_EQ(old_chain.run_order(old_chain.submit(alice, AmendOrder{})), "malformed_action");
}

TEST_F(StreamsTest, AWithdrawalToTheZeroAddressIsRefused) {
  EXPECT_EQ(chain.run_order(submit(Withdraw{to_usd(5)}, make_position(1))), "invalid_destination");
  EXPECT_EQ(get_view().balance, to_usd(100'000));
}

class RecordingExecutor : public ActionExecutor {
 public:
  bool execute_action(const BundleRef& bundle, const ActionRef& action) override {
    sequences[bundle.account].push_back(action.body->stream.sequence);
    return true;
  }
  bool place_all_or_none(const BundleRef& /*bundle*/, std::span<const ActionRef> /*orders*/) override { return false; }
  void refuse_action(const BundleRef& /*bundle*/, const ActionRef& /*action*/, ActionRefusal refusal) override {
    refusals.push_back(refusal);
  }
  size_t get_max_stream_count(const BundleRef& /*bundle*/) override { return 1; }
  // Account 2 is unfunded.
  size_t get_waiting_weight(exchange::AccountIndex account) override {
    return account == 2 ? compute_waiting_weight(false, {}) : compute_waiting_weight(true, to_usd(1'000'000));
  }

  std::map<exchange::AccountIndex, std::vector<uint64_t>> sequences;
  std::vector<ActionRefusal> refusals;
};

TEST(StreamTable, AFullTableForgetsCancelsAndSkipsNoGap) {
  StreamTable table;
  RecordingExecutor executor;
  const auto add_action = [&](exchange::AccountIndex account, const TradingAction& action, uint64_t sequence) {
    const OrderId id{};
    const AccountAction body{{}, action, make_position(sequence)};
    table.add_bundle({account, {}, {Height(10), UINT64_MAX}, std::array{ActionRef{&id, &body}}}, executor);
  };
  table.begin_block(Height(1));
  for (uint64_t sequence = 2; sequence <= max_waiting_action_count + 2; ++sequence)
    add_action(0, CancelAll{}, sequence);
  add_action(1, CancelOrder{}, 2);
  table.end_block(executor);
  EXPECT_EQ(table.get_waiting_count(), max_waiting_action_count + 1);
  table.begin_block(Height(2));
  add_action(0, CancelAll{}, 1);
  EXPECT_THAT(executor.refusals, IsEmpty());
  EXPECT_EQ(executor.sequences[0].size(), max_waiting_action_count + 2);
}

TEST_F(StreamsTest, AnActionBehindALostOneExecutesBeforeItsExpiryTime) {
  const Expiry expiry{chain.state.get_height() + max_expiry_blocks, chain.time_ms + 1'000};
  const OrderId order = chain.submit(
      chain.sign(signer, {expiry, AccountAction{alice.get_account_id(), make_order(2), make_position(2)}}));
  chain.run_blocks(max_expiry_blocks);
  EXPECT_EQ(chain.get_outcomes(order), "ok");
}

TEST_F(StreamsTest, AResultAndTheStateListTheGaps) {
  const auto make_gap = [&](uint64_t end_sequence) {
    return StreamGap{alice.get_account_id(), signer.get_public_key(), make_position(1).id, end_sequence};
  };
  submit_order(1);
  EXPECT_THAT(chain.run_block().stream_gaps, IsEmpty());
  submit(CancelOrder{9, 0}, make_position(3));
  EXPECT_THAT(chain.run_block().stream_gaps, ElementsAre(make_gap(2)));
  submit_order(4);
  EXPECT_THAT(chain.run_block().stream_gaps, ElementsAre(make_gap(4)));
  EXPECT_THAT(decode<State>(encode(chain.state))->list_stream_gaps(), ElementsAre(make_gap(4)));
  chain.run_blocks(max_stream_wait_blocks);
  EXPECT_THAT(chain.state.list_stream_gaps(), ElementsAre(make_gap(5)));
}

TEST_F(StreamsTest, ADeferredActionCountsAsAGap) {
  const StreamGap gap{alice.get_account_id(), signer.get_public_key(), make_position(2).id, 2};
  submit_order(2);
  chain.arrival_ranks.carried.append(deferred_rank);
  EXPECT_THAT(chain.run_block().stream_gaps, ElementsAre(gap));
  EXPECT_THAT(decode<State>(encode(chain.state))->list_stream_gaps(), ElementsAre(gap));
}

// Copies of three streams' actions are lost, duplicated and delayed at random.
TEST_F(StreamsTest, RandomDeliveryKeepsTheOrderAndEverySnapshotContinuesIdentically) {
  std::mt19937_64 random(1);
  std::multimap<uint64_t, crypto::SignedBundle> copies;  // by block
  std::map<OrderId, Action> carried;
  std::set<OrderId> answered;
  State follower = chain.state;
  std::array<uint64_t, 3> signed_sequences{};
  std::array<uint64_t, 3> executed_sequences{};
  for (uint64_t block = 0; block < 600; ++block) {
    for (uint64_t count = block % 150 < 80 ? random() % 6 : 0; count > 0; --count) {
      const uint64_t id = random() % signed_sequences.size();
      const uint64_t sequence = ++signed_sequences[id];
      const auto awaited_count = static_cast<uint16_t>(random() % std::min<uint64_t>(sequence, 20));
      const auto action = sign(random() % 3 == 0 ? TradingAction(CancelOrder{}) : CancelAll{},
                               {id, sequence, random() % 8 == 0, awaited_count}, 1 + random() % max_expiry_blocks);
      for (uint64_t copy = random() % 3; copy > 0; --copy) copies.emplace(block + random() % 7, action);
    }
    for (auto [copy, end] = copies.equal_range(block); copy != end; ++copy) {
      std::vector<BundledAction> actions;
      ASSERT_TRUE(decode_bundle(copy->second.get_view(), actions));
      const Action& action = actions[0].action;
      const OrderId id = chain.submit(copy->second);
      if (action.expiry.height > chain.state.get_height()) carried.emplace(id, action);
    }
    State restored = decode<State>(encode(chain.state)).value();
    chain.run_block();
    const Effects effects =
        restored.apply(open_block(chain.blocks.back(), restored.get_cursor(), chain.keys, chain.pool).value());
    ASSERT_EQ(encode(restored), encode(chain.state));
    follower.follow_block(effects.block);
    ASSERT_EQ(encode(follower), encode(chain.state));
    for (const RawOutcome& outcome : effects.outcomes) {
      ASSERT_TRUE(answered.insert(outcome.order_id).second);
      const Action& action = carried.at(outcome.order_id);
      ASSERT_LE(chain.state.get_height(), action.expiry.height);
      const auto& body = std::get<AccountAction>(action.body);
      if (is_named_cancel(body.operation) || !has_advanced_stream(outcome.refusal)) continue;
      ASSERT_LT(std::exchange(executed_sequences[body.stream.id], body.stream.sequence), body.stream.sequence);
    }
  }
  EXPECT_EQ(answered.size(), carried.size());
  EXPECT_GT(answered.size(), 400);
}

}  // namespace
}  // namespace tuvalo::execution
