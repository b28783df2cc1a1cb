#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

// A client of validator 0, on links with a round trip of 4 ms.
struct StandbyTest : testing::Test {
  TestChain chain{7};
  TestClient trader{chain};
  protocol::AccountId account = trader.add_account({make_test_key(0)});

  StandbyTest() { chain.loop.one_way_delay = 2ms; }

  // At 400 orders/s.
  void send_orders_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      trader.submit(account, 4);
      chain.loop.run_for(10ms);
    }
  }

  // In virtual time.
  Duration measure_preconfirmation() {
    const Instant start = chain.loop.get_now();
    trader.submit(account);
    EXPECT_TRUE(chain.loop.run_until([&] { return trader.preconfirmed.back() == trader.submitted.back(); }));
    return chain.loop.get_now() - start;
  }

  std::optional<size_t> find_standby_validator() const {
    for (const auto& validator : chain.validators) {
      if (validator.index == trader.client->get_status().validator || !validator.ingress) continue;
      if (validator.ingress->get_statistics().connection_count > 0) return validator.index;
    }
    return std::nullopt;
  }

  void expect_execution_in_order() {
    ASSERT_TRUE(trader.wait_until_resolved());
    EXPECT_EQ(trader.saved, trader.submitted);
    EXPECT_EQ(chain.executed_orders, trader.submitted);
  }
};

TEST_F(StandbyTest, ExistsOnlyWhileTheClientIsBusy) {
  for (int step = 0; step < 30; ++step) {
    trader.submit(account);
    chain.loop.run_for(100ms);
  }
  EXPECT_FALSE(find_standby_validator());
  send_orders_for(200ms);
  EXPECT_TRUE(find_standby_validator());
  chain.loop.run_for(12s);
  EXPECT_FALSE(find_standby_validator());
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_F(StandbyTest, AMoveNeedsNoHandshake) {
  send_orders_for(300ms);
  const size_t standby = find_standby_validator().value();
  chain.validators[0].ingress.reset();
  EXPECT_LT(measure_preconfirmation(), 10ms) << "a new connection takes 12 ms more";
  EXPECT_EQ(trader.client->get_status().validator, standby);
  send_orders_for(1s);
  EXPECT_TRUE(find_standby_validator());
  expect_execution_in_order();
}

TEST_F(StandbyTest, ADeadOrSilentOrLaggingStandbyIsReplacedWithoutAnError) {
  send_orders_for(300ms);
  chain.validators[find_standby_validator().value()].ingress.reset();
  send_orders_for(1s);
  const size_t lagging = find_standby_validator().value();
  chain.validators[lagging].is_cut_off = true;
  send_orders_for(2s);
  const size_t silent = find_standby_validator().value();
  EXPECT_NE(silent, lagging);
  chain.loop.silent_ports.insert(TestChain::get_port(silent));
  send_orders_for(2s);
  EXPECT_THAT(trader.errors, IsEmpty());
  chain.validators[0].ingress.reset();
  EXPECT_LT(measure_preconfirmation(), 10ms);
}

TEST_F(StandbyTest, AStandbyThatFallsSilentWithThePrimaryIsNotUsed) {
  send_orders_for(300ms);
  chain.loop.silent_ports = {TestChain::get_port(0), TestChain::get_port(find_standby_validator().value())};
  send_orders_for(300ms);
  EXPECT_THAT(trader.errors, SizeIs(1));
  expect_execution_in_order();
}

TEST_F(StandbyTest, ASilentValidatorIsLeftSoonerWhenTheStandbyAnswers) {
  send_orders_for(300ms);
  chain.loop.silent_ports.insert(TestChain::get_port(0));
  EXPECT_LT(measure_preconfirmation(), 45ms) << "without a standby it takes 80 ms";
  expect_execution_in_order();
}

TEST_F(StandbyTest, APersistentlySlowValidatorIsLeftOnce) {
  chain.loop.server_delays[TestChain::get_port(0)] = 5ms;
  send_orders_for(5s);
  EXPECT_THAT(trader.errors, ElementsAre(HasSubstr("the standby answers sooner")));
  expect_execution_in_order();
}

TEST_F(StandbyTest, ASmallOrBriefOrCommonDelayCausesNoMove) {
  chain.loop.server_delays[TestChain::get_port(0)] = 1ms;
  send_orders_for(3s);
  chain.loop.server_delays[TestChain::get_port(0)] = 15ms;
  send_orders_for(100ms);
  for (size_t index = 0; index < chain.validators.size(); ++index) {
    chain.loop.server_delays[TestChain::get_port(index)] = 40ms;
  }
  send_orders_for(3s);
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_F(StandbyTest, AClientThatSlowsEachOfItsValidatorsSettles) {
  for (int step = 0; step < 200; ++step) {
    chain.loop.server_delays = {{TestChain::get_port(trader.client->get_status().validator.value()), 4ms}};
    send_orders_for(100ms);
  }
  EXPECT_THAT(trader.errors, SizeIs(2));
  expect_execution_in_order();
}

TEST_F(StandbyTest, ASlowValidatorIsNotLeftWhileItRefusesSomeOrders) {
  chain.loop.server_delays[TestChain::get_port(0)] = 5ms;
  chain.validators[0].budget = {{}, 10, 0};
  send_orders_for(3s);
  EXPECT_THAT(trader.refusals, testing::Not(IsEmpty()));
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_F(StandbyTest, AMoveWorksAroundAnEpochChange) {
  send_orders_for(300ms);
  chain.is_epoch_ending = true;
  chain.make_block();
  chain.loop.run_for(200ms);
  chain.validators[0].ingress.reset();
  EXPECT_LT(measure_preconfirmation(), 15ms);
  expect_execution_in_order();
}

}  // namespace
}  // namespace tuvalo::client
