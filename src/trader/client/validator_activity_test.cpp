#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using testing::IsEmpty;

// Twenty clients of validator 0.
struct SharedActivityTest : testing::Test {
  ScriptedChain chain{7};
  std::deque<TestClient> traders;
  std::vector<protocol::AccountId> accounts;
  size_t status_count = 0;

  SharedActivityTest() {
    const auto activity = std::make_shared<SharedActivity>();
    for (size_t index = 0; index < 20; ++index) {
      accounts.push_back(traders.emplace_back(chain, index, nullptr, activity).add_account({make_test_key(index)}));
    }
    intercept_messages<protocol::Status>(chain, 1, [this](protocol::Status&) { return ++status_count > 0; });
  }

  // Gives the first client an update in every block.
  void run_with_updates(size_t block_count) {
    for (size_t block = 0; block < block_count; ++block) {
      chain.deposits = {accounts[0]};
      chain.loop.run_for(50ms);
    }
  }
};

TEST_F(SharedActivityTest, IdleClientsShareProbesAndStillKnowTheHeight) {
  for (int step = 0; step < 90; ++step) {
    chain.loop.run_for(97ms);
    for (const TestClient& trader : traders) {
      ASSERT_GE(trader.client->get_expiry()->height, chain.get_height() + protocol::default_expiry_blocks);
      ASSERT_EQ(trader.client->get_status().state, ClientState::live);
    }
  }
  EXPECT_LE(status_count, 40) << "independent clients send 160";
}

TEST_F(SharedActivityTest, EachClientStillProbesItsOwnConnectionEveryTenSeconds) {
  run_with_updates(180);
  EXPECT_EQ(status_count, 0);
  run_with_updates(50);
  EXPECT_EQ(status_count, traders.size() - 1);
}

TEST_F(SharedActivityTest, AnOrderAfterAQuietPeriodNeedsNoProbe) {
  run_with_updates(50);
  traders[1].submit(accounts[1]);
  run_with_updates(4);
  EXPECT_EQ(traders[1].saved, traders[1].submitted);
  EXPECT_EQ(status_count, 0);
}

TEST_F(SharedActivityTest, AnOrderWhoseOutcomeIsOverdueCausesAProbe) {
  chain.is_losing_batches = true;
  traders[1].submit(accounts[1], 1, {.expiry_blocks = 30});
  run_with_updates(15);
  EXPECT_GT(status_count, 0);
}

TEST_F(SharedActivityTest, IdleClientsMoveToTheNewEpochKey) {
  chain.is_epoch_ending = true;
  run_with_updates(2 * protocol::previous_key_blocks);
  for (size_t index = 0; index < traders.size(); ++index) {
    traders[index].submit(accounts[index]);
    ASSERT_TRUE(traders[index].wait_until_resolved());
    EXPECT_EQ(traders[index].saved, traders[index].submitted);
    EXPECT_THAT(traders[index].errors, IsEmpty());
  }
}

TEST_F(SharedActivityTest, AllClientsLeaveASilentValidatorAsSoonAsIndependentOnes) {
  run_with_updates(10);
  chain.loop.silent_ports.insert(ScriptedChain::get_port(0));
  traders[1].submit(accounts[1]);
  chain.loop.run_for(100ms);
  EXPECT_EQ(traders[1].preconfirmed, traders[1].submitted);
  chain.loop.run_for(1600ms);
  for (const TestClient& trader : traders) EXPECT_NE(trader.client->get_status().validator.value_or(0), 0);
}

TEST_F(SharedActivityTest, AllClientsReportAStall) {
  run_with_updates(10);
  chain.is_halted = true;
  chain.loop.run_for(2s);
  for (const TestClient& trader : traders) EXPECT_EQ(trader.client->get_status().state, ClientState::stalled);
}

}  // namespace
}  // namespace tuvalo::client
