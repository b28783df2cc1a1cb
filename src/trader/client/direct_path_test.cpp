#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// A client of validator 0, on links with a round trip of 4 ms.
struct DirectPathTest : testing::Test {
  ScriptedChain chain{7};
  TestClient trader{chain};
  protocol::AccountId account = trader.add_account({make_test_key(0)});
  size_t unconfirmed_light_count = 0;  // The scripted chain can save an order sooner than two round trips.

  DirectPathTest() { chain.loop.one_way_delay = 2ms; }

  // At 400 orders/s.
  void send_orders_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      trader.submit(account, 4);
      chain.loop.run_for(10ms);
    }
  }

  size_t count_connections() const {
    size_t count = 0;
    for (const auto& validator : chain.validators) {
      if (validator.ingress) count += validator.ingress->get_statistics().connection_count;
    }
    return count;
  }

  // Returns 10 ms into a round in which validator 0 is not one of the next four leaders.
  void become_direct() {
    send_orders_for(500ms);
    ASSERT_TRUE(chain.loop.run_until([&] { return chain.get_upcoming_leader(0) == 0; }));
    ASSERT_TRUE(chain.loop.run_until([&] { return chain.get_upcoming_leader(0) == 1; }));
    chain.loop.run_for(10ms);
    ASSERT_TRUE(trader.client->is_direct_path_ready());
    unconfirmed_light_count = trader.submitted.size() - trader.preconfirmed.size();
  }

  void expect_all_preconfirmed_and_saved() {
    ASSERT_TRUE(trader.wait_until_resolved());
    EXPECT_THAT(trader.saved, testing::UnorderedElementsAreArray(trader.submitted));
    EXPECT_THAT(trader.preconfirmed, SizeIs(trader.submitted.size() - unconfirmed_light_count));
  }
};

TEST_F(DirectPathTest, LinksExistOnlyWhileTheClientIsBusy) {
  for (int step = 0; step < 30; ++step) {
    trader.submit(account);
    chain.loop.run_for(100ms);
  }
  EXPECT_EQ(count_connections(), 1);
  send_orders_for(200ms);
  EXPECT_EQ(count_connections(), 7);
  chain.loop.run_for(63s);
  EXPECT_EQ(count_connections(), 1);
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_F(DirectPathTest, APreconfirmationTakesOneRoundTripWhereALightClientNeedsTwo) {
  ASSERT_TRUE(chain.loop.run_until([&] { return chain.get_upcoming_leader(0) == 1; }));
  EXPECT_EQ(trader.measure_preconfirmation(account), 8ms);
  become_direct();
  EXPECT_EQ(trader.measure_preconfirmation(account), 4ms);
  expect_all_preconfirmed_and_saved();
}

TEST_F(DirectPathTest, ASilentLeaderCostsNothingAndTwoCostAHedge) {
  become_direct();
  chain.loop.silent_ports.insert(ScriptedChain::get_port(1));
  EXPECT_EQ(trader.measure_preconfirmation(account), 4ms);
  chain.loop.silent_ports.insert(ScriptedChain::get_port(2));
  EXPECT_EQ(trader.measure_preconfirmation(account), 9ms);
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_F(DirectPathTest, AHedgeOfSeveralMessagesTakesARoundTripForEach) {
  become_direct();
  for (const size_t index : {1, 2}) chain.loop.silent_ports.insert(ScriptedChain::get_port(index));
  const Instant start_time = chain.loop.get_now();
  trader.submit(account, 3 * protocol::max_message_slot_count);
  ASSERT_TRUE(chain.loop.run_until([&] { return trader.preconfirmed.back() == trader.submitted.back(); }));
  EXPECT_LE(chain.loop.get_now() - start_time, 25ms);
}

TEST_F(DirectPathTest, ThreeSilentLeadersCostTwoHedges) {
  become_direct();
  for (const size_t index : {1, 2, 3}) chain.loop.silent_ports.insert(ScriptedChain::get_port(index));
  EXPECT_EQ(trader.measure_preconfirmation(account), 14ms);
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_F(DirectPathTest, ADeadValidatorCostsNothingAndIsReplacedWithoutAHandshake) {
  become_direct();
  chain.validators[0].ingress.reset();
  EXPECT_EQ(trader.measure_preconfirmation(account), 4ms);
  EXPECT_NE(trader.client->get_status().validator.value_or(0), 0);
  send_orders_for(1s);
  expect_all_preconfirmed_and_saved();
}

TEST_F(DirectPathTest, ASilentValidatorCostsNothingAndIsLeft) {
  become_direct();
  chain.loop.silent_ports.insert(ScriptedChain::get_port(0));
  for (int count = 0; count < 50; ++count) EXPECT_EQ(trader.measure_preconfirmation(account), 4ms);
  EXPECT_THAT(trader.errors, SizeIs(1));
  expect_all_preconfirmed_and_saved();
}

TEST_F(DirectPathTest, ASlowValidatorCostsNothingAndIsKept) {
  become_direct();
  chain.loop.server_delays[ScriptedChain::get_port(0)] = 5ms;
  for (int count = 0; count < 500; ++count) EXPECT_LE(trader.measure_preconfirmation(account), 9ms);
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_F(DirectPathTest, ADelayThatAllValidatorsShareCausesNoMove) {
  become_direct();
  for (size_t index = 0; index < chain.validators.size(); ++index) {
    chain.loop.server_delays[ScriptedChain::get_port(index)] = 40ms;
  }
  send_orders_for(3s);
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_F(DirectPathTest, APauseOfAllValidatorsCausesNoMove) {
  become_direct();
  for (size_t index = 0; index < chain.validators.size(); ++index) {
    chain.loop.server_delays[ScriptedChain::get_port(index)] = 250ms;
  }
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_F(DirectPathTest, APauseOfAllValidatorsKeepsTheDirectPath) {
  become_direct();
  // The primary's first reply precedes those of the leaders.
  for (size_t index = 0; index < chain.validators.size(); ++index) {
    chain.loop.server_delays[ScriptedChain::get_port(index)] = index == 0 ? 150ms : 200ms;
  }
  send_orders_for(100ms);
  chain.loop.server_delays.clear();
  ASSERT_TRUE(trader.wait_until_resolved());
  ASSERT_TRUE(chain.loop.run_until([&] { return chain.get_upcoming_leader(0) == 1; }));
  EXPECT_EQ(trader.measure_preconfirmation(account), 4ms);
}

TEST_F(DirectPathTest, PreconfirmedOrdersOfADeadValidatorAreRepeatedAtOnce) {
  become_direct();
  chain.is_halted = true;
  trader.measure_preconfirmation(account);
  chain.validators[0].ingress.reset();
  chain.loop.run_for(20ms);
  EXPECT_EQ(chain.validators[trader.client->get_status().validator.value()].ingress->get_statistics().admitted_count,
            1);
}

TEST_F(DirectPathTest, ASilentValidatorIsReplacedByOneThatHasJustAnswered) {
  become_direct();
  for (const size_t index : {0, 2, 3, 4, 5, 6}) chain.loop.silent_ports.insert(ScriptedChain::get_port(index));
  send_orders_for(400ms);
  EXPECT_THAT(trader.errors, SizeIs(1));
  EXPECT_EQ(trader.client->get_status().validator, 1);
}

TEST_F(DirectPathTest, AMoveDuringAHaltRepeatsNoPreconfirmedOrder) {
  become_direct();
  chain.is_halted = true;
  send_orders_for(100ms);
  ASSERT_TRUE(chain.loop.run_until([&] { return trader.errors.size() == 3; }, 30s));
  size_t admitted_count = 0;
  for (const auto& validator : chain.validators) admitted_count += validator.ingress->get_statistics().admitted_count;
  EXPECT_EQ(admitted_count, trader.submitted.size());
  chain.is_halted = false;
  expect_all_preconfirmed_and_saved();
}

TEST_F(DirectPathTest, AnotherValidatorsDeathIsNoError) {
  become_direct();
  chain.validators[3].ingress.reset();
  send_orders_for(1s);
  EXPECT_THAT(trader.errors, IsEmpty());
  expect_all_preconfirmed_and_saved();
}

TEST_F(DirectPathTest, WithoutCreditTheClientGoesThroughItsValidator) {
  become_direct();
  for (size_t index = 1; index < chain.validators.size(); ++index) {
    chain.validators[index].bottleneck = flow::Stage::network;
    chain.validators[index].free_counts = {};
  }
  send_orders_for(100ms);
  EXPECT_EQ(trader.measure_preconfirmation(account), 8ms);
}

TEST_F(DirectPathTest, ARefusedActionThatALeaderMayPromiseIsStillAwaited) {
  become_direct();
  ASSERT_TRUE(trader.wait_until_resolved());
  chain.validators[0].free_counts = {};
  chain.validators[0].send_grant();
  for (size_t index = 0; index < chain.validators.size(); ++index)
    chain.validators[index].ingress->set_reservation(std::nullopt);
  trader.submit(account);
  ASSERT_TRUE(chain.loop.run_until([&] { return !trader.refusals.empty(); }));
  trader.submit(account);
  chain.loop.run_for(5ms);
  const protocol::Action action = trader.signed_actions.back().action.decode().value();
  EXPECT_EQ(std::get<protocol::AccountAction>(action.body).stream.awaited_count, 1);
}

TEST_F(DirectPathTest, AMoveWorksAroundAnEpochChange) {
  become_direct();
  chain.is_epoch_ending = true;
  send_orders_for(200ms);
  chain.validators[0].ingress.reset();
  EXPECT_LT(trader.measure_preconfirmation(account), 15ms);
  expect_all_preconfirmed_and_saved();
}

TEST(StaleSchedule, IsReplacedByThatOfALeader) {
  ScriptedChain chain{13};
  TestClient trader(chain, 1, nullptr, PromisePath::direct);
  const protocol::AccountId account = trader.add_account({make_test_key(0)});
  chain.loop.one_way_delay = 2ms;
  ASSERT_TRUE(chain.loop.run_until([&] { return trader.client->is_direct_path_ready(); }));
  ASSERT_TRUE(chain.loop.run_until([&] { return chain.get_upcoming_leader(0) == 0; }));
  std::optional<protocol::LeaderSchedule> first_schedule;
  intercept_messages<protocol::LeaderSchedule>(chain, 1, [&](protocol::LeaderSchedule& schedule) {
    first_schedule = schedule = first_schedule.value_or(schedule);
    return true;
  });
  chain.loop.run_for(360ms);
  EXPECT_EQ(trader.measure_preconfirmation(account), 12ms);
  for (int count = 0; count < 500; ++count) ASSERT_EQ(trader.measure_preconfirmation(account), 4ms);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved, trader.submitted);
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST(IdleDirectClient, ReportsNoStallWhenEpochsChange) {
  ScriptedChain chain;
  TestClient trader(chain, 1, nullptr, PromisePath::direct);
  trader.add_account({make_test_key(0)});
  for (int epoch_count = 0; epoch_count < 20; ++epoch_count) {
    chain.is_epoch_ending = true;
    chain.loop.run_for(2s + epoch_count * 50ms);
  }
  EXPECT_THAT(trader.statuses, testing::Each(testing::Field(&ClientStatus::state, testing::Ne(ClientState::stalled))));
}

}  // namespace
}  // namespace tuvalo::client
