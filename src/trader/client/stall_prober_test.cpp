// A client whose validator stops at one height, as with a stalled disk, while it goes on answering.
#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using testing::IsEmpty;

struct StalledValidatorTest : testing::TestWithParam<PromisePath> {
  ScriptedChain chain{7};
  TestClient trader{chain, 1, nullptr, GetParam()};
  protocol::AccountId account = trader.add_account({make_test_key(0)});

  void send_orders_for(Duration duration) {
    for (const Instant end_time = chain.loop.get_now() + duration; chain.loop.get_now() < end_time;) {
      trader.submit(account);
      chain.loop.run_for(10ms);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, StalledValidatorTest, testing::Values(PromisePath::direct, PromisePath::light),
                         [](const auto& parameter) { return std::string(get_name(parameter.param)); });

TEST_P(StalledValidatorTest, TheClientMovesBeforeAnOrderExpires) {
  send_orders_for(500ms);
  chain.validators[0].stuck_height = chain.get_height();
  send_orders_for(550ms);
  EXPECT_NE(trader.client->get_status().validator.value_or(0), 0);
  EXPECT_THAT(trader.errors, testing::ElementsAre(testing::HasSubstr("shows a newer block")));
  send_orders_for(2s);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved.size(), trader.submitted.size());
}

TEST_P(StalledValidatorTest, ALagThatEndsSoonMovesNobodyAndLosesNothing) {
  send_orders_for(500ms);
  chain.loop.filter_server_frame = [&, height = chain.get_height()](uint16_t port, Bytes& frame) {
    auto message = decode<protocol::ValidatorMessage>(frame).value();
    if (port != ScriptedChain::get_port(0)) return true;
    if (auto* status = std::get_if<protocol::Status>(&message)) {
      status->height = height;
      status->certificate.reset();
    }
    frame = encode(message);
    return !std::holds_alternative<protocol::ProvenUpdates>(message);
  };
  send_orders_for(300ms);
  EXPECT_GE(trader.signed_actions.back().action.decode()->expiry.height,
            chain.get_height() + protocol::default_expiry_blocks);
  chain.loop.filter_server_frame = nullptr;
  send_orders_for(100ms);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved.size(), trader.submitted.size());
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_P(StalledValidatorTest, AShortHaltMovesNobody) {
  send_orders_for(500ms);
  chain.is_halted = true;
  send_orders_for(450ms);
  chain.is_halted = false;
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_THAT(trader.errors, IsEmpty());
}

}  // namespace
}  // namespace tuvalo::client
