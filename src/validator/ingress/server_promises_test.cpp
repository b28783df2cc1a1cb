// When a leader sends the pre-confirmations that it signs.
#include <gmock/gmock.h>

#include "crypto/bundle_testing.hpp"
#include "ingress/raw_trader_testing.hpp"

namespace tuvalo::ingress {
namespace {

class OpenRoundTest : public testing::Test {
 protected:
  OpenRoundTest() {
    chain.is_halted = true;
    leader.set_reservation({{{chain.get_epoch(), Round(100)}, chain.validator_keys[0]}});
  }

  // Returns every round that the trader has been told of.
  std::vector<uint64_t> open_round(uint64_t round) {
    leader.set_open_slot({chain.get_epoch(), Round(round)});
    std::vector<uint64_t> rounds;
    std::ranges::transform(trader.collect<OpenRound>(), std::back_inserter(rounds),
                           [](const OpenRound& message) { return message.round.value; });
    return rounds;
  }

  ScriptedChain chain{1};
  RawTrader trader{chain, 0};
  Ingress& leader = *chain.validators[0].ingress;
};

TEST_F(OpenRoundTest, IsSentUntilItReachesThePromisedRound) {
  trader.log_in();
  EXPECT_THAT(open_round(98), testing::IsEmpty());
  trader.send(trader.make_promise_request(1));
  ASSERT_EQ(trader.collect<Preconfirmation>().size(), 1);
  EXPECT_TRUE(std::holds_alternative<Preconfirmation>(trader.received.back()));
  open_round(99);
  open_round(100);
  EXPECT_THAT(open_round(101), testing::ElementsAre(98, 99, 100));
}

class OvertakenActionTest : public testing::Test {
 protected:
  OvertakenActionTest() {
    trader.log_in();
    chain.loop.run_for(10ms);
    chain.is_halted = true;
  }

  void reserve_block(uint64_t max_height) {
    leader.set_reservation({{slot, chain.validator_keys[0], Height(max_height)}});
  }
  // `end_sequence` is that of an action that the block carries ahead of its predecessors.
  void execute_block(uint64_t height, uint64_t end_sequence = 0) {
    leader.add_stream_gaps(Height(height), std::array{make_gap(end_sequence)});
  }
  execution::StreamGap make_gap(uint64_t end_sequence) const {
    return {trader.account, trader.key.get_public_key(), stream_id, end_sequence};
  }
  crypto::SignedBundle sign_action(uint64_t sequence, const TradingAction& operation = PlaceOrder{}) const {
    const Action action{{chain.get_height() + 30, UINT64_MAX},
                        AccountAction{trader.account, operation, {stream_id, sequence}}};
    return crypto::sign_bundle(chain.chain_id, trader.key, encode_bundle(action), {});
  }
  void request_promise(uint64_t sequence, const TradingAction& operation = PlaceOrder{}) const {
    trader.send(PromiseRequest{{trader.prove(sign_action(sequence, operation))}});
  }
  size_t count_promises() { return trader.collect<Preconfirmation>().size(); }

  static constexpr uint64_t stream_id = 7;
  ScriptedChain chain{1};
  RawTrader trader{chain, 0};
  Ingress& leader = *chain.validators[0].ingress;
  promises::Slot slot{chain.get_epoch(), Round(100)};
};

TEST_F(OvertakenActionTest, GetsNoPromise) {
  reserve_block(5);
  execute_block(1, 2);
  request_promise(1);
  EXPECT_EQ(count_promises(), 0);
  request_promise(1, CancelOrder{});
  EXPECT_EQ(count_promises(), 1);
  request_promise(3);
  EXPECT_EQ(count_promises(), 2);
}

TEST_F(OvertakenActionTest, APromiseWaitsForTheBlocksThatCouldMakeTheChainSkipIt) {
  reserve_block(7);
  request_promise(1);
  for (const uint64_t height : {1, 2, 3}) {
    EXPECT_EQ(count_promises(), 0);
    execute_block(height);
  }
  EXPECT_EQ(count_promises(), 1);
}

TEST_F(OvertakenActionTest, AFailedRoundReleasesAWaitingPromise) {
  reserve_block(5);
  request_promise(1);
  EXPECT_EQ(count_promises(), 0);
  leader.limit_slot_height(slot, Height(4));
  EXPECT_EQ(count_promises(), 1);
}

TEST_F(OvertakenActionTest, AWaitingPromiseIsDiscardedWhenItsBlockMayExceedTheExpiry) {
  const uint64_t expiry_height = chain.get_height().value + 30;
  reserve_block(expiry_height);
  request_promise(1);
  EXPECT_EQ(count_promises(), 0);
  leader.limit_slot_height(slot, Height(expiry_height + 1));
  leader.load_stream_gaps(Height(expiry_height - 3), {});
  EXPECT_EQ(count_promises(), 0);
  leader.limit_slot_height(slot, Height(expiry_height));
  request_promise(1);
  EXPECT_EQ(count_promises(), 1);
}

TEST_F(OvertakenActionTest, AWaitingPromiseIsDiscardedWhenItsActionIsOvertaken) {
  reserve_block(5);
  request_promise(1);
  EXPECT_EQ(count_promises(), 0);
  execute_block(1, 2);
  EXPECT_EQ(count_promises(), 0);
}

TEST_F(OvertakenActionTest, TheActionsOfAFinalBlockStandInUntilItExecutes) {
  const Epoch epoch = chain.get_epoch();
  const auto keys = execution::KeyRing(chain.chain_id).with_secret(epoch, chain.get_secret(epoch));
  const BatchBody body =
      keys.find_key(epoch)->seal_batch(std::array{crypto::attach_proofs(chain.chain_id, sign_action(2))});
  const auto batch = std::make_shared<const Batch>(Batch{Hashed(BatchHeader{.epoch = epoch}), {}, body});
  reserve_block(5);
  leader.set_possible_gaps(Height(1), promises::find_possible_gaps(std::array{VerifiedBatch{batch}}, keys));
  request_promise(1);
  EXPECT_EQ(count_promises(), 0);
  request_promise(3);
  EXPECT_EQ(count_promises(), 1);
  // The verdict has rejected that action.
  execute_block(1);
  request_promise(1);
  EXPECT_EQ(count_promises(), 2);
}

TEST_F(OvertakenActionTest, ARestartedLeaderWaitsForTheGapsOfItsState) {
  reserve_block(22);
  execute_block(21);
  request_promise(1);
  EXPECT_EQ(count_promises(), 0);
  request_promise(3);
  EXPECT_EQ(count_promises(), 0);
  leader.load_stream_gaps(Height(20), std::array{make_gap(2)});
  EXPECT_EQ(count_promises(), 1);
}

}  // namespace
}  // namespace tuvalo::ingress
