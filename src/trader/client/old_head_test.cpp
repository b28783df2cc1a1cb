// The state of a client whose failover timeouts outlast the age at which a block is too old.
#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

TEST(OldHeadTest, IsReportedAsStalledBeforeASilentValidatorTimesOut) {
  ScriptedChain chain;
  TestClient trader(chain);
  // 16 s is the default at its highest backoff.
  const ClientOptions options{.verifier = ChainVerifier::create(chain.genesis).value(), .timeouts = {.connect = 16s}};
  trader.client = start_client(options, {chain.loop, chain.loop, trader.random, trader}).value();
  trader.add_account({make_test_key(0)});
  ASSERT_EQ(trader.client->get_status().state, ClientState::live);

  trader.statuses.clear();
  for (size_t index = 0; index < chain.validators.size(); ++index)
    chain.loop.silent_ports.insert(ScriptedChain::get_port(index));
  chain.loop.run_for(4500ms);
  EXPECT_EQ(trader.client->get_status().state, ClientState::stalled);
  EXPECT_TRUE(trader.client->get_status().is_status_overdue);
  EXPECT_EQ(std::ranges::count(trader.statuses, ClientState::stalled, &ClientStatus::state), 2);

  chain.loop.silent_ports.clear();
  EXPECT_TRUE(chain.loop.run_until([&] { return trader.client->get_status().state == ClientState::live; }, 60s));
}

}  // namespace
}  // namespace tuvalo::client
