// What a client reports while its validator lags, is cut off, is far away or is silent.
#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using protocol::AccountId;
using protocol::Height;
using testing::ElementsAre;

struct LaggingValidatorTest : testing::Test {
  ScriptedChain chain;
  const AccountId account = get_account_id(make_test_key(0));

  void cut_off_first_validator() {
    chain.loop.run_for(200ms);
    chain.validators[0].is_cut_off = true;
    chain.loop.run_for(5s);
  }

  ClientStatus synchronize_client(TestClient& trader) {
    std::optional<ClientStatus> status;
    trader.client->synchronize([&] { status = trader.client->get_status(); });
    EXPECT_TRUE(chain.loop.run_until([&] { return status.has_value(); }, 10s));
    return status.value_or(ClientStatus());
  }

  Result<protocol::AccountSnapshot> read_account(TestClient& trader) {
    std::optional<Result<protocol::AccountSnapshot>> snapshot;
    trader.client->read_account(account, [&](const auto& result) { snapshot = result; });
    EXPECT_TRUE(chain.loop.run_until([&] { return snapshot.has_value(); }, 10s));
    return snapshot.value();
  }
};

TEST_F(LaggingValidatorTest, SynchronizingPassesAValidatorThatIsCutOff) {
  cut_off_first_validator();
  const Height height = chain.get_height();
  TestClient trader(chain);
  const ClientStatus status = synchronize_client(trader);
  EXPECT_EQ(status.state, ClientState::live);
  EXPECT_GE(status.height, height);
  EXPECT_NE(status.validator, 0);
}

TEST_F(LaggingValidatorTest, SynchronizingPassesAValidatorThatIsTwoBlocksBehindAndSaysLive) {
  chain.loop.run_for(200ms);
  chain.validators[0].is_cut_off = true;
  chain.loop.run_for(100ms);
  const Height height = chain.get_height();
  TestClient trader(chain);
  EXPECT_GE(synchronize_client(trader).height, height);
}

TEST_F(LaggingValidatorTest, SynchronizingOnALiveChainOpensNoOtherConnection) {
  TestClient trader(chain);
  size_t other_frame_count = 0;
  chain.loop.filter_server_frame = [&](uint16_t port, Bytes& /*frame*/) {
    if (port != ScriptedChain::get_port(0)) ++other_frame_count;
    return true;
  };
  EXPECT_EQ(synchronize_client(trader).state, ClientState::live);
  EXPECT_EQ(other_frame_count, 0);
}

TEST(Synchronization, FrequentCallsDoNotStarveEachOther) {
  ScriptedChain chain(4);
  TestClient trader(chain);
  trader.add_account({make_test_key(0)});
  size_t finished_count = 0;
  for (int count = 0; count < 400; ++count) {
    trader.client->synchronize([&, height = chain.get_height()] {
      EXPECT_GE(trader.client->get_status().height, height);
      ++finished_count;
    });
    chain.loop.run_for(5ms);
  }
  EXPECT_GT(finished_count, 300);
  EXPECT_TRUE(chain.loop.run_until([&] { return finished_count == 400; }));
}

TEST_F(LaggingValidatorTest, SynchronizingInAHaltEndsStalledAtTheHighestResult) {
  cut_off_first_validator();
  chain.is_halted = true;
  TestClient trader(chain);
  const ClientStatus status = synchronize_client(trader);
  EXPECT_EQ(status.state, ClientState::stalled);
  EXPECT_EQ(status.height, chain.get_height());
}

TEST_F(LaggingValidatorTest, SynchronizingEndsStalledIfOnlyAStalledValidatorAnswers) {
  cut_off_first_validator();
  for (const size_t index : {1, 2, 3}) chain.loop.silent_ports.insert(ScriptedChain::get_port(index));
  TestClient trader(chain);
  EXPECT_EQ(synchronize_client(trader).state, ClientState::stalled);
}

TEST_F(LaggingValidatorTest, AStalledValidatorDoesNotDecideThatAKeyIsNotAuthorized) {
  cut_off_first_validator();
  intercept_messages<protocol::LoginReply>(chain, 1, [](protocol::LoginReply& reply) {
    for (protocol::LoginResult& result : reply.results) result.is_authorized = false;
    return true;
  });
  TestClient trader(chain);
  trader.add_account({make_test_key(0)});
  EXPECT_THAT(trader.logins, ElementsAre(true));
}

TEST_F(LaggingValidatorTest, TheLogoutOfARenewedKeyIsNoRefusal) {
  const crypto::SigningKey key = make_test_key(9);
  uint64_t& expiry_ms = chain.trade_keys[{account, key.get_public_key()}] = chain.loop.get_wall_time_ms() + 1000;
  TestClient bot(chain);
  bot.add_account({key, account});
  expiry_ms += 60'000;
  chain.loop.run_for(2s);
  EXPECT_TRUE(read_account(bot));
  EXPECT_THAT(bot.logins, ElementsAre(true));
}

TEST_F(LaggingValidatorTest, UpdatesMayBeMissingUntilTheNewValidatorHasAnsweredTheLogin) {
  TestClient trader(chain);
  trader.add_account({make_test_key(0)});
  EXPECT_FALSE(trader.client->is_fetching_updates(account));
  chain.validators[0].ingress.reset();
  ASSERT_TRUE(chain.loop.run_until([&] { return trader.client->get_status().validator.value_or(0) != 0; }));
  EXPECT_TRUE(trader.client->is_fetching_updates(account));
  EXPECT_TRUE(chain.loop.run_until([&] { return !trader.client->is_fetching_updates(account); }));
}

TEST_F(LaggingValidatorTest, NoReadIsOlderThanTheResumedHeight) {
  const Height stored_height = chain.get_height() + 20;
  TestClient trader(chain);
  trader.add_account({.key = make_test_key(0), .resume_after = stored_height});
  EXPECT_GE(read_account(trader).value().height, stored_height);
}

TEST_F(LaggingValidatorTest, NoReadIsOlderThanThePreviousOne) {
  TestClient trader(chain);
  trader.add_account({make_test_key(0)});
  chain.loop.run_for(1s);
  std::vector<protocol::ProvenAccount> proofs;
  intercept_messages<protocol::AccountReply>(chain, 1, [&](protocol::AccountReply& reply) {
    proofs.push_back(std::get<protocol::ProvenAccount>(reply.result));
    if (proofs.size() > 2) reply.result = proofs.front();
    return true;
  });
  const Height first_height = read_account(trader).value().height;
  chain.loop.run_for(950ms);
  const Height height = read_account(trader).value().height;
  ASSERT_GT(height, first_height);
  EXPECT_GE(read_account(trader).value().height, height);
}

TEST_F(LaggingValidatorTest, TheAgeOfAPushedResultIncludesItsTimeInTransit) {
  TestClient trader(chain);
  trader.add_account({make_test_key(0)});
  chain.is_halted = true;  // The loop below makes the blocks.
  std::map<Height, Instant> final_times{{chain.get_height(), chain.loop.get_now()}};
  for (int step = 0; step < 200; ++step) {
    chain.loop.one_way_delay = step * 2ms;
    chain.deposits = {account};
    chain.make_block();
    final_times[chain.get_height()] = chain.loop.get_now();
    chain.loop.run_for(50ms);
    const ClientStatus status = trader.client->get_status();
    const Duration age = chain.loop.get_now() - final_times.at(status.height);
    ASSERT_GE(status.age / 1ms, age / 1ms);
    ASSERT_LE(status.age / 1ms, (age + chain.loop.one_way_delay + 200ms) / 1ms);
  }
}

TEST_F(LaggingValidatorTest, AValidatorThatIsCutOffDoesNotHidePrunedUpdates) {
  chain.validators[3].is_cut_off = chain.validators[3].is_denying_updates = true;
  const Height stored_height = chain.get_height();
  chain.deposits = {account};
  chain.loop.run_for(1s);
  for (const size_t index : {0, 1, 2}) chain.validators[index].has_history = false;
  TestClient trader(chain);
  trader.add_account({.key = make_test_key(0), .resume_after = stored_height});
  EXPECT_TRUE(chain.loop.run_until([&] { return !trader.missed_heights.empty(); }));
}

TEST_F(LaggingValidatorTest, TheAgeIncludesTheTimeForWhichTheHostWasSuspended) {
  struct SuspendedClock final : Clock {
    explicit SuspendedClock(const Clock& base) : clock(base) {}
    Instant get_now() const override { return clock.get_now(); }
    uint64_t get_wall_time_ms() const override { return clock.get_wall_time_ms() + suspension / 1ms; }
    const Clock& clock;
    Duration suspension{};
  } clock(chain.loop);
  crypto::SeededRandom random(1);
  Listener listener;
  const auto client =
      start_client({ChainVerifier::create(chain.genesis).value()}, {chain.loop, clock, random, listener}).value();
  chain.loop.run_for(100ms);
  clock.suspension = 1h;
  EXPECT_GE(client->get_status().age, 1h);
}

bool overstate_age(protocol::Status& status) {
  status.state = protocol::ChainState::stalled;
  status.age_ms = 60'000;
  return true;
}

TEST_F(LaggingValidatorTest, ValidatorsThatSayStalledWhileTheirHeightRisesShowNoHalt) {
  intercept_messages<protocol::Status>(chain, 3, overstate_age);
  TestClient trader(chain);
  EXPECT_EQ(synchronize_client(trader).state, ClientState::live);
}

TEST_F(LaggingValidatorTest, ARunningClientLeavesValidatorsThatOverstateAgesWithoutSayingStalled) {
  for (const bool is_busy : {false, true}) {
    chain.loop.filter_server_frame = nullptr;
    TestClient trader(chain);
    trader.add_account({make_test_key(0)});
    chain.loop.run_for(1500ms);
    intercept_messages<protocol::Status>(chain, 3, overstate_age);
    for (int step = 0; step < 200; ++step) {
      if (is_busy) chain.deposits = {account};
      chain.loop.run_for(50ms);
    }
    EXPECT_EQ(std::ranges::count(trader.statuses, ClientState::stalled, &ClientStatus::state), 0) << is_busy;
    EXPECT_EQ(trader.client->get_status().validator, 3) << is_busy;
  }
}

TEST_F(LaggingValidatorTest, AnOverstatedAgeDoesNotExtendAnExpiry) {
  intercept_messages<protocol::Status>(chain, 4, overstate_age);
  const TestClient trader(chain);
  chain.loop.run_for(3s);
  EXPECT_LT(trader.client->get_expiry().value().time_ms, chain.loop.get_wall_time_ms() + 4000);
}

TEST_F(LaggingValidatorTest, AMoveWithoutANewBlockDoesNotEndAStall) {
  chain.has_heartbeats = false;  // Each would show a new block.
  TestClient trader(chain, 1, nullptr, PromisePath::direct);
  trader.add_account({make_test_key(0)});
  chain.loop.run_for(1500ms);
  for (const size_t index : {0, 1, 2, 3}) chain.loop.silent_ports.insert(ScriptedChain::get_port(index));
  ASSERT_TRUE(chain.loop.run_until([&] { return trader.client->get_status().state == ClientState::stalled; }, 30s));
  // A status above the head, without a certificate, shows nothing about the head.
  intercept_messages<protocol::Status>(chain, 4, [](protocol::Status& status) {
    status.certificate.reset();
    return true;
  });
  chain.loop.silent_ports.clear();
  trader.statuses.clear();
  chain.loop.run_for(5s);
  EXPECT_EQ(std::ranges::count(trader.statuses, ClientState::live, &ClientStatus::state), 0);
}

TEST(DeadFirstChoice, DoesNotKeepADirectClientFromConnecting) {
  for (const size_t seed_count : {0, 1, 4}) {
    ScriptedChain chain;
    chain.validators[0].ingress.reset();
    ClientOptions options{.verifier = ChainVerifier::create(chain.genesis).value(),
                          .preferred_validator = 0,
                          .promise_path = PromisePath::direct};
    for (size_t index = 0; index < seed_count; ++index)
      options.seeds.push_back({"127.0.0.1", ScriptedChain::get_port(3 - index)});
    crypto::SeededRandom random(1);
    Listener listener;
    const auto client = start_client(options, {chain.loop, chain.loop, random, listener}).value();
    EXPECT_TRUE(chain.loop.run_until([&] { return client->get_status().state == ClientState::live; }, 1s))
        << seed_count;
  }
}

TEST(SilentSeeds, DelayTheFirstConnectionByLessThanFiveSeconds) {
  ScriptedChain chain{16};
  ClientOptions options{.verifier = std::make_shared<ChainVerifier>(chain.chain_id), .preferred_validator = 0};
  for (size_t index = 0; index < 16; ++index) {
    options.seeds.push_back({"127.0.0.1", ScriptedChain::get_port(index)});
    if (index < 5) chain.loop.silent_ports.insert(ScriptedChain::get_port(index));
  }
  crypto::SeededRandom random(1);
  Listener listener;
  const auto client = start_client(options, {chain.loop, chain.loop, random, listener}).value();
  EXPECT_TRUE(chain.loop.run_until([&] { return client->get_status().state == ClientState::live; }, 5s));
}

}  // namespace
}  // namespace tuvalo::client
