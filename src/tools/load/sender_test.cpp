#include "load/sender.hpp"

#include "client/client_testing.hpp"

namespace tuvalo::load {
namespace {

// See journal/bugs/c83-load-ends-before-recovery.md.
TEST(SenderTest, AnAccountIsMissingUpdatesFromADisconnectionUntilTheyAreDelivered) {
  ingress::ScriptedChain chain;
  client::TestClient maker(chain, 1);
  client::TestClient idle_client(chain, 2);
  const protocol::AccountId account = maker.add_account({ingress::make_test_key(0)});
  idle_client.add_account({ingress::make_test_key(0)});
  const auto is_missing = [&] { return is_missing_updates(*idle_client.client, account); };
  EXPECT_FALSE(is_missing());

  client::intercept_messages<protocol::ProvenUpdates>(chain, 1, [](protocol::ProvenUpdates&) { return false; });
  maker.submit(account);
  ASSERT_TRUE(chain.wait_for_batch(0));
  chain.make_block();
  chain.validators[0].ingress.reset();
  ASSERT_TRUE(chain.loop.run_until([&] { return !idle_client.client->get_status().validator; }));
  ASSERT_THAT(idle_client.update_heights, testing::IsEmpty());
  EXPECT_TRUE(is_missing());
  ASSERT_TRUE(chain.loop.run_until([&] { return !is_missing(); }));
  EXPECT_THAT(idle_client.update_heights, testing::SizeIs(1));
}

}  // namespace
}  // namespace tuvalo::load
