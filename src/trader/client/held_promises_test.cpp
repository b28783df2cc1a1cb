#include "client/held_promises.hpp"

#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

// Validator 1 leads the open round, and validator 2 the next.
struct EarlyPromiseTest : testing::TestWithParam<PromisePath> {
  ScriptedChain chain{7};
  TestClient trader{chain, 1, nullptr, GetParam()};
  protocol::AccountId account = trader.add_account({make_test_key(0)});

  void SetUp() override {
    chain.open_round_offset = 0;
    chain.make_block();
    trader.submit(account);
    chain.loop.run_for(1s);
    ASSERT_TRUE(chain.loop.run_until([&] { return chain.get_upcoming_leader(0) == 0; }));
    ASSERT_TRUE(chain.loop.run_until([&] { return chain.get_upcoming_leader(0) == 1; }));
    chain.is_halted = true;
    open_round(0);
    trader.preconfirmed.clear();
    trader.sequenced.clear();
  }

  void open_round(uint64_t offset) {
    for (const auto& validator : chain.validators)
      validator.ingress->set_open_slot({chain.get_epoch(), protocol::Round(chain.get_height().value + 1 + offset)});
    chain.loop.run_for(5ms);
  }
};
INSTANTIATE_TEST_SUITE_P(, EarlyPromiseTest, testing::Values(PromisePath::direct, PromisePath::light),
                         [](const auto& parameter) { return std::string(get_name(parameter.param)); });

TEST_P(EarlyPromiseTest, WaitsForTheEarlierCutoffAndCausesNoMove) {
  constexpr size_t order_count = 300;
  chain.validators[1].ingress->set_reservation(std::nullopt);
  for (size_t index = 0; index < order_count; ++index) {
    ASSERT_TRUE(trader.client->submit(account, protocol::CancelOrder{index}));
    chain.loop.run_for(1ms);
  }
  chain.loop.run_for(10ms);
  EXPECT_EQ(trader.sequenced.size(), 0);
  EXPECT_EQ(trader.preconfirmed.size(), order_count);
  open_round(6);
  EXPECT_EQ(trader.sequenced.size(), order_count);
  EXPECT_THAT(trader.errors, testing::IsEmpty());
}

TEST_P(EarlyPromiseTest, WaitsForTheOutcomeOfAnAwaitedOrderOfAnotherRound) {
  trader.measure_preconfirmation(account);
  chain.loop.run_for(300ms);
  for (const size_t leader : {1, 2}) chain.validators[leader].ingress->set_reservation(std::nullopt);
  trader.measure_preconfirmation(account);
  open_round(6);
  EXPECT_THAT(trader.sequenced, testing::ElementsAre(trader.submitted.at(1)));
  chain.is_halted = false;
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.sequenced.size(), 2);
}

TEST_P(EarlyPromiseTest, IsReplacedByASlowerPromiseOfTheOpenRound) {
  chain.loop.server_delays[ScriptedChain::get_port(1)] = 10ms;
  const Instant start_time = chain.loop.get_now();
  EXPECT_LT(trader.measure_preconfirmation(account), 10ms);
  EXPECT_EQ(trader.last_preconfirmed->leader, 2);
  ASSERT_TRUE(chain.loop.run_until([&] { return !trader.sequenced.empty(); }));
  EXPECT_LT(chain.loop.get_now() - start_time, 25ms);
  EXPECT_EQ(trader.last_sequenced->leader, 1);
  EXPECT_EQ(trader.preconfirmed.size(), 1);
  open_round(1);
  EXPECT_EQ(trader.sequenced.size(), 1);
}

TEST_P(EarlyPromiseTest, IsReportedAsEvidenceBeforeADrop) {
  chain.validators[1].ingress->set_reservation(std::nullopt);
  chain.is_losing_batches = true;
  trader.submit(account);
  chain.loop.run_for(20ms);
  EXPECT_EQ(trader.preconfirmed.size(), 1);
  EXPECT_EQ(trader.sequenced.size(), 0);
  chain.is_halted = false;
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.dropped.size(), 1);
  EXPECT_EQ(trader.preconfirmed, trader.dropped);
}

// See journal/bugs/c85-sequenced-behind-a-stream-gap.md.
TEST_P(EarlyPromiseTest, OfAnOrderBehindAGapInItsStreamIsNotSequencedUntilItsOutcome) {
  ASSERT_TRUE(trader.client->take_stream_position(account, false));
  const QueuedAction order{protocol::TradingAction(protocol::PlaceOrder{}), {}};
  const UnsignedBundle prepared = trader.client->prepare_bundle(account, {&order, 1}, false).value();
  ASSERT_TRUE(trader.client->submit_signed(
      account, crypto::sign_bundle(chain.chain_id, make_test_key(0), prepared.bundle, prepared.bundle.salt), 99));
  chain.loop.run_for(20ms);
  open_round(1);
  EXPECT_EQ(trader.preconfirmed.size(), 1);
  EXPECT_EQ(trader.sequenced.size(), 0);
  chain.is_halted = false;
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.sequenced.size(), 1);
}

TEST(HeldPromises, OnlyTheSenderReleasesAPromise) {
  const protocol::Epoch epoch(1);
  const auto promise = std::make_shared<Preconfirmed>();
  promise->message.promise.promise = {epoch, protocol::Round(11)};
  HeldPromises held([](BundleNumber /*number*/, const protocol::Promise& /*terms*/) { return true; });
  held.set_open_round(0, {epoch, protocol::Round(10)});
  EXPECT_TRUE(held.must_hold(7, 1, *promise));
  held.add_promise(7, 1, promise);
  held.add_promise(7, 2, promise);
  held.set_open_round(0, {epoch, protocol::Round(11)});
  EXPECT_THAT(held.release_promises(), testing::IsEmpty());
  held.set_open_round(2, {epoch, protocol::Round(11)});
  EXPECT_THAT(held.release_promises(), testing::SizeIs(1));
  EXPECT_TRUE(held.is_empty());
}

TEST(HeldPromises, APromiseWaitsForItsOutcomeIfNoValidatorNamesARound) {
  ScriptedChain chain{7};
  chain.loop.filter_server_frame = [](uint16_t /*port*/, Bytes& frame) {
    return !std::holds_alternative<protocol::OpenRound>(decode<protocol::ValidatorMessage>(frame).value());
  };
  TestClient trader{chain};
  const protocol::AccountId account = trader.add_account({make_test_key(0)});
  chain.is_halted = true;
  chain.validators[chain.get_upcoming_leader(0)].ingress->set_reservation(std::nullopt);
  trader.submit(account);
  chain.loop.run_for(100ms);
  EXPECT_EQ(trader.sequenced.size(), 0);
  chain.is_halted = false;
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.sequenced.size(), 1);
}

}  // namespace
}  // namespace tuvalo::client
