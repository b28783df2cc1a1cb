// Recovery of a direct client with many accounts. All times are on the virtual clock.
#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using testing::IsEmpty;

struct RecoveryTest : testing::Test {
  ScriptedChain chain{7};
  TestClient broker{chain, 1, nullptr, PromisePath::direct};
  std::vector<protocol::AccountId> accounts;

  void add_accounts(size_t account_count) {
    std::vector<execution::AccountActivity> funded;
    for (size_t index = 0; index < account_count; ++index) {
      accounts.push_back(broker.client->add_account({make_test_key(index)}).value());
      funded.push_back({accounts.back(), protocol::Money(1'000 * protocol::micro_usd_per_usd)});
    }
    for (auto& validator : chain.validators) validator.ingress->load_collateral(chain.get_height(), funded);
    ASSERT_TRUE(chain.loop.run_until(
        [&] { return broker.logins.size() == account_count && broker.client->is_direct_path_ready(); }));
  }

  void submit_for_each_account() {
    for (const protocol::AccountId& account : accounts) {
      broker.submit(account);
      if (broker.submitted.size() % 100 == 0) chain.loop.run_for(1ms);
    }
  }

  void discard_pushed_updates() {
    intercept_messages<protocol::ProvenUpdates>(chain, chain.validators.size(), [](auto&) { return false; });
  }

  // The client leaves one validator after another, which raises its timeouts to their maximum.
  void halt_and_resume() {
    chain.is_halted = true;
    chain.loop.run_for(40s);
    chain.is_halted = false;
    chain.loop.run_for(2s);
  }

  ScriptedChain::Validator& get_primary() { return chain.validators[*broker.client->get_status().validator]; }

  bool wait_until_resolved(Duration timeout) {
    return chain.loop.run_until([&] { return broker.client->get_unresolved_count() == 0; }, timeout);
  }
};

TEST_F(RecoveryTest, FetchesTheOutcomesOf40000AccountsWithinTwoSeconds) {
  add_accounts(40'000);
  discard_pushed_updates();
  submit_for_each_account();
  chain.loop.run_for(100ms);
  get_primary().ingress.reset();
  EXPECT_TRUE(wait_until_resolved(2s)) << broker.client->get_unresolved_count();
  EXPECT_GT(chain.executed_orders.size(), 39'000);
  EXPECT_EQ(broker.saved.size(), chain.executed_orders.size());
  EXPECT_THAT(broker.unknown_causes, IsEmpty());
}

TEST_F(RecoveryTest, PassesABusyValidatorPromptlyAfterAHalt) {
  add_accounts(500);
  halt_and_resume();
  get_primary().is_busy = true;
  discard_pushed_updates();
  submit_for_each_account();
  EXPECT_TRUE(wait_until_resolved(2s));
  EXPECT_EQ(broker.saved.size(), accounts.size());
}

TEST_F(RecoveryTest, ProvesDropsPromptlyAfterAHaltThoughMostValidatorsDoNotAnswer) {
  add_accounts(500);
  halt_and_resume();
  std::set<uint16_t> first_asked_ports;
  chain.loop.filter_server_frame = [&](uint16_t port, Bytes& frame) {
    if (!std::holds_alternative<protocol::DropReply>(decode<protocol::ValidatorMessage>(frame).value())) return true;
    if (first_asked_ports.size() < 4) first_asked_ports.insert(port);
    return !first_asked_ports.contains(port);
  };
  chain.is_losing_batches = true;
  submit_for_each_account();
  EXPECT_TRUE(wait_until_resolved(2s));
  EXPECT_EQ(broker.dropped.size(), accounts.size());
}

TEST_F(RecoveryTest, ADropProofNeedsNoFurtherLogin) {
  add_accounts(10);
  size_t login_reply_count = 0;
  intercept_messages<protocol::LoginReply>(chain, 7, [&](auto&) { return ++login_reply_count > 0; });
  chain.is_losing_batches = true;
  submit_for_each_account();
  EXPECT_TRUE(wait_until_resolved(1s));
  EXPECT_EQ(broker.dropped.size(), accounts.size());
  EXPECT_EQ(login_reply_count, 0);
}

TEST(LightRecovery, ProvesADropAlthoughTheOtherValidatorsAnswerAfterEveryTimeout) {
  ScriptedChain chain{4};
  chain.has_heartbeats = false;
  TestClient trader{chain, 1, nullptr, PromisePath::light};
  const protocol::AccountId account = trader.add_account({make_test_key(0)});
  for (const size_t index : {1, 2, 3}) chain.loop.server_delays[ScriptedChain::get_port(index)] = 4s;
  for (auto& validator : chain.validators) validator.ingress->set_grant({}, chain.get_height());
  trader.submit(account);
  EXPECT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.refusals.size(), 1);
  EXPECT_EQ(trader.dropped, trader.submitted);
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST(LightRecovery, ProvesADropPromptlyAfterAHaltInEpochZero) {
  ScriptedChain chain{4, {}, protocol::latest_protocol_version, false};
  chain.has_heartbeats = false;
  chain.is_halted = true;
  TestClient trader{chain};
  const protocol::AccountId account = trader.client->add_account({make_test_key(0)}).value();
  size_t drop_reply_count = 0;
  intercept_messages<protocol::DropReply>(chain, 4, [&](auto&) { return ++drop_reply_count > 0; });
  chain.loop.run_for(2100ms);
  EXPECT_EQ(drop_reply_count, 0);
  chain.is_halted = false;
  chain.is_epoch_ending = chain.is_losing_batches = true;
  ASSERT_TRUE(chain.loop.run_until([&] { return trader.client->get_status().state == ClientState::live; }));
  trader.submit(account);
  chain.loop.run_for(1s);
  EXPECT_EQ(trader.dropped, trader.submitted);
}

TEST_F(RecoveryTest, ACheckThatAwaitsDepartedValidatorsDoesNotDelayADrop) {
  chain.has_heartbeats = false;
  add_accounts(1);
  // Two of seven cannot decide, but two of the next five can.
  chain.loop.filter_server_frame = [](uint16_t port, Bytes& frame) {
    return port < ScriptedChain::get_port(2) ||
           !std::holds_alternative<protocol::DropReply>(decode<protocol::ValidatorMessage>(frame).value());
  };
  chain.loop.run_for(2100ms);
  protocol::EpochInfo info = chain.committee->get_info();
  info.validators.resize(5);
  chain.committee = protocol::Committee::create(chain.chain_id, info).value();
  chain.is_epoch_ending = chain.is_losing_batches = true;
  chain.loop.run_for(100ms);
  submit_for_each_account();
  EXPECT_TRUE(wait_until_resolved(1s));
  EXPECT_EQ(broker.dropped, broker.submitted);
}

}  // namespace
}  // namespace tuvalo::client
