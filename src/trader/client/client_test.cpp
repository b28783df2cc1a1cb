#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using protocol::AccountId;
using protocol::Height;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

struct ClientTest : testing::Test {
  ScriptedChain chain{7};
  TestClient trader{chain};
  AccountId account = trader.add_account({make_test_key(0)});

  Height deposit() {
    chain.deposits.push_back(account);
    chain.make_block();
    return chain.get_height();
  }
};

TEST_F(ClientTest, PreconfirmsThenSavesEachOrderOnceInOrder) {
  trader.submit(account, 3000);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.preconfirmed, trader.submitted);
  EXPECT_EQ(trader.sequenced, trader.submitted);
  EXPECT_EQ(trader.saved, trader.submitted);
  EXPECT_EQ(chain.executed_orders, trader.submitted);
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_F(ClientTest, KeepsTheOrderWhenSignaturesFinishOutOfOrderAndLate) {
  // Each task takes 1.5 ms of one thread, and every second one finishes after its successor.
  struct SlowPool final : WorkerPool {
    explicit SlowPool(TaskRunner& task_runner) : runner(task_runner) {}
    size_t get_thread_count() const override { return 2; }
    void post(Task task) override { runner.post_after(1500us * (task_count++ ^ 1), std::move(task)); }
    void run_parallel(size_t count, size_t /*grain*/, const std::function<void(size_t, size_t)>& body) override {
      body(0, count);
    }
    TaskRunner& runner;
    int task_count = 0;
  } pool(chain.loop);
  TestClient burst(chain, 2, &pool);
  burst.submit(burst.add_account({make_test_key(1)}), 12'000);
  ASSERT_TRUE(burst.wait_until_resolved());
  EXPECT_EQ(burst.saved, burst.submitted);
}

TEST(LightClient, ASteadyFlowSharesMessagesAndALoneOrderDoesNotWait) {
  ScriptedChain chain;
  TestClient trader(chain, 1, nullptr, PromisePath::light);
  const AccountId account = trader.add_account({make_test_key(0)});
  trader.submit(account);
  chain.loop.run_for(1us);
  EXPECT_THAT(trader.signed_actions, SizeIs(1));
  const size_t frame_count = chain.loop.frame_count;
  for (int step = 0; step < 200; ++step) {
    trader.submit(account);
    chain.loop.run_for(25us);
  }
  EXPECT_LT(chain.loop.frame_count - frame_count, 40);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(chain.executed_orders, trader.submitted);
}

TEST_F(ClientTest, StoredPromiseVerifiesLater) {
  trader.measure_preconfirmation(account);
  const auto stored = decode<protocol::Preconfirmation>(encode(trader.last_preconfirmed->message)).value();
  const auto verifier = std::make_shared<ChainVerifier>(chain.chain_id);
  Listener listener;
  const auto client = start_client({verifier, {{"127.0.0.1", ScriptedChain::get_port(1)}}},
                                   {chain.loop, chain.loop, trader.random, listener});
  chain.loop.run_for(100ms);
  EXPECT_EQ(verifier->verify_preconfirmation(stored).value(), trader.last_preconfirmed->leader);
}

TEST_F(ClientTest, NamesWhyAnOrderCannotBeSubmitted) {
  const protocol::CancelAll cancel;
  EXPECT_EQ(trader.client->submit(AccountId{}, cancel).error(), SubmitError::unknown_account);
  EXPECT_EQ(trader.client->submit(account, cancel, {.expiry_blocks = 41}).error(), SubmitError::invalid_expiry);
  const auto bundle = protocol::encode_bundle({*trader.client->get_expiry(), protocol::AccountAction{account, cancel}});
  EXPECT_EQ(
      trader.client->submit_signed(account, crypto::sign_bundle(chain.chain_id, make_test_key(1), bundle, {})).error(),
      SubmitError::wrong_signer);
  const crypto::SignedBundle action = crypto::sign_bundle(chain.chain_id, make_test_key(0), bundle, {});
  EXPECT_TRUE(trader.client->submit_signed(account, action));
  EXPECT_EQ(trader.client->submit_signed(account, action).error(), SubmitError::duplicate_order);

  TestClient fresh(chain);
  ASSERT_TRUE(fresh.client->add_account({make_test_key(0)}));
  EXPECT_EQ(fresh.client->submit(account, cancel).error(), SubmitError::not_ready);
}

TEST_F(ClientTest, MovesAtOnceWhenItsValidatorDies) {
  trader.submit(account, 10);
  chain.loop.run_for(1ms);
  chain.validators[0].ingress.reset();
  EXPECT_LT(trader.measure_preconfirmation(account), 15ms);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved, trader.submitted);
  EXPECT_EQ(chain.executed_orders, trader.submitted);
}

TEST_F(ClientTest, MovesWithin100MsWhenItsValidatorGoesSilent) {
  chain.loop.silent_ports.insert(ScriptedChain::get_port(0));
  EXPECT_LT(trader.measure_preconfirmation(account), 100ms);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved, trader.submitted);
}

TEST_F(ClientTest, MovesWithin100MsAgainWhenTheNextValidatorGoesSilent) {
  chain.loop.silent_ports.insert(ScriptedChain::get_port(0));
  trader.measure_preconfirmation(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  chain.loop.silent_ports = {ScriptedChain::get_port(trader.client->get_status().validator.value())};
  EXPECT_LT(trader.measure_preconfirmation(account), 100ms);
}

TEST_F(ClientTest, PassesOtherSilentValidatorsBeforeTheOrderExpires) {
  for (const size_t index : {0, 1, 2, 3, 4}) chain.loop.silent_ports.insert(ScriptedChain::get_port(index));
  trader.submit(account);
  ASSERT_TRUE(chain.loop.run_until([&] { return !trader.saved.empty(); }, 400ms));
}

TEST_F(ClientTest, LeavesAValidatorThatIsCutOffFromTheOthers) {
  chain.validators[0].is_cut_off = true;
  chain.validators[0].ingress->set_leader_view({chain.committee, 0, chain.validator_keys[0]});
  trader.submit(account, 5);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved, trader.submitted);
  EXPECT_THAT(trader.errors, ElementsAre(HasSubstr("neither pre-confirmation nor refusal")));
}

TEST(StartingClient, LeavesAValidatorThatStaysInTheEpochWithoutAKey) {
  ScriptedChain chain;
  intercept_messages<protocol::Status>(chain, 1, [](protocol::Status& status) {
    status.epoch = {};
    return true;
  });
  const TestClient trader(chain);
  chain.loop.run_for(3s);
  EXPECT_EQ(trader.client->get_status().state, ClientState::live);
  EXPECT_NE(trader.client->get_status().validator, 0);
}

TEST(DistantClient, StaysWithItsValidator) {
  ScriptedChain chain;
  chain.loop.one_way_delay = 100ms;
  TestClient trader(chain);
  const AccountId account = trader.add_account({make_test_key(0)});
  trader.errors.clear();
  for (int i = 0; i < 100; ++i) {
    trader.submit(account);
    chain.loop.run_for(300ms);
  }
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved, trader.submitted);
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_F(ClientTest, SendsLittleWhileIdleAndStillKnowsTheHeight) {
  const size_t frame_count = chain.loop.frame_count;
  for (int step = 0; step < 100; ++step) {
    chain.loop.run_for(97ms);
    const uint64_t blocks_left = trader.client->get_expiry()->height.value - chain.get_height().value;
    EXPECT_GE(blocks_left, protocol::default_expiry_blocks);
    EXPECT_LE(blocks_left, protocol::default_expiry_blocks + 3);
    EXPECT_EQ(trader.client->get_status().state, ClientState::live);
  }
  EXPECT_LE(chain.loop.frame_count - frame_count, 20);
}

TEST_F(ClientTest, UpdateChecksForAnAccountWithoutHeartbeatsAskOnlyAThirdOfStake) {
  chain.has_heartbeats = false;
  chain.loop.run_for(2500ms);
  const size_t frame_count = chain.loop.frame_count;
  chain.loop.run_for(10s);
  // Ten probes, and five checks with one request to the primary and two to each of two other validators.
  EXPECT_LE(chain.loop.frame_count - frame_count, 2 * (10 + 5 * (1 + 2 * 2)));
}

TEST_F(ClientTest, KeepsItsHeightCurrentWhileOnlyOtherRepliesFlow) {
  for (int step = 0; step < 300; ++step) {
    trader.client->read_markets([](const auto&) {});
    chain.loop.run_for(10ms);
    ASSERT_LE(chain.get_height(), trader.client->get_status().height + 21);
  }
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_F(ClientTest, DropsThousandsOfLostOrdersOfManyAccounts) {
  std::vector<AccountId> accounts;
  for (size_t index = 1; index <= 600; ++index)
    accounts.push_back(trader.client->add_account({make_test_key(index)}).value());
  chain.is_losing_batches = true;
  for (const AccountId& other : accounts) trader.submit(other, 5);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.preconfirmed, trader.submitted);
  std::ranges::sort(trader.dropped);
  std::ranges::sort(trader.submitted);
  EXPECT_EQ(trader.dropped, trader.submitted);
  EXPECT_THAT(trader.saved, IsEmpty());
}

TEST_F(ClientTest, RefusalIsProvisionalUntilTheDrop) {
  chain.validators[0].free_counts = {};
  chain.loop.run_for(50ms);
  trader.submit(account);
  chain.loop.run_for(100ms);
  EXPECT_THAT(trader.refusals, ElementsAre(protocol::AdmissionRefusal::overloaded));
  EXPECT_THAT(trader.dropped, IsEmpty());
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.dropped, trader.submitted);
}

TEST(DropProof, SlowHandshakesDoNotMakeTheClientAskEveryValidator) {
  ScriptedChain chain{21};
  chain.has_heartbeats = false;
  TestClient trader(chain);
  const AccountId account = trader.add_account({make_test_key(0)});
  chain.validators[0].free_counts = {};
  for (size_t index = 1; index < 21; ++index) chain.loop.server_delays[ScriptedChain::get_port(index)] = 700ms;
  chain.loop.run_for(50ms);
  trader.submit(account);
  chain.loop.run_for(1100ms);
  EXPECT_THAT(trader.dropped, IsEmpty());
  chain.loop.server_delays.clear();
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.dropped, trader.submitted);
  const auto is_connected = [](const auto& validator) {
    return validator.ingress->get_statistics().connection_count > 0;
  };
  EXPECT_LE(std::ranges::count_if(chain.validators, is_connected), 11) << "8 are needed";
}

TEST_F(ClientTest, ProvesADropThroughTheOnlyValidatorsThatAnswer) {
  for (const size_t index : {1, 2}) chain.validators[index].ingress.reset();
  for (const size_t index : {5, 6}) chain.loop.silent_ports.insert(ScriptedChain::get_port(index));
  chain.is_losing_batches = true;
  trader.submit(account);
  EXPECT_TRUE(chain.loop.run_until([&] { return !trader.dropped.empty(); }, 1500ms));
}

TEST_F(ClientTest, AnOrderAfterAQuietPeriodNeedsNoProbe) {
  chain.loop.run_for(10ms);  // A status follows the login.
  size_t status_count = 0;
  intercept_messages<protocol::Status>(chain, 1, [&](auto&) { return ++status_count > 0; });
  chain.loop.run_for(500ms);
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(status_count, 0);
}

TEST_F(ClientTest, LeavesAValidatorThatRefusesEverything) {
  chain.validators[0].free_counts = {};
  for (int i = 0; i < 40; ++i) {
    chain.loop.run_for(50ms);
    trader.submit(account);
  }
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_THAT(trader.errors, ElementsAre(HasSubstr("refuses every order")));
  EXPECT_THAT(trader.saved, Contains(trader.submitted.back()));
}

TEST_F(ClientTest, ReportsAStallAndDecidesNothingUntilBlocksResume) {
  chain.is_halted = true;
  trader.submit(account);
  chain.loop.run_for(10s);
  EXPECT_EQ(trader.statuses.back().state, ClientState::stalled);
  EXPECT_EQ(trader.statuses.back().height, chain.get_height());
  EXPECT_GT(trader.statuses.back().age, 8s);
  EXPECT_EQ(trader.client->get_unresolved_count(), 1);

  chain.is_halted = false;
  ASSERT_TRUE(trader.wait_until_resolved());
  chain.loop.run_for(10ms);
  EXPECT_EQ(chain.executed_orders, trader.submitted);
  EXPECT_EQ(trader.saved, trader.submitted);
  EXPECT_EQ(trader.statuses.back().state, ClientState::live);
}

TEST_F(ClientTest, DoesNotTakeAPushedResultOfAStalledValidatorForAFreshOne) {
  chain.is_halted = true;
  trader.submit(account);
  chain.loop.run_for(20ms);
  const Height height = chain.get_height();
  for (auto& validator : chain.validators)
    validator.ingress->set_status({protocol::ChainState::stalled, height + 1, chain.loop.get_now() - 60s});
  chain.make_block();
  ASSERT_TRUE(trader.wait_until_resolved());
  chain.loop.run_for(2ms);
  EXPECT_EQ(trader.client->get_status().height, height + 1);
  EXPECT_GE(trader.client->get_status().age, 60s);
}

TEST_F(ClientTest, ReportsAStallWhenNoValidatorAnswers) {
  for (auto& validator : chain.validators) validator.ingress.reset();
  chain.loop.run_for(2s);
  EXPECT_EQ(trader.statuses.back().state, ClientState::stalled);
}

TEST_F(ClientTest, MissesNoUpdateAcrossAReconnection) {
  std::vector<Height> expected{deposit()};
  chain.loop.run_for(10ms);
  chain.loop.silent_ports.insert(ScriptedChain::get_port(0));
  for (int i = 0; i < 100; ++i) expected.push_back(deposit());
  chain.loop.run_for(3s);
  EXPECT_EQ(trader.update_heights, expected);
}

TEST_F(ClientTest, FetchesAWithheldUpdateFromOtherValidators) {
  chain.validators[0].is_denying_updates = true;
  intercept_messages<protocol::ProvenUpdates>(chain, 1, [](auto&) { return false; });
  const Height first = deposit();
  chain.loop.filter_server_frame = nullptr;
  const Height second = deposit();
  chain.loop.run_for(1s);
  EXPECT_THAT(trader.update_heights, ElementsAre(first, second));
}

TEST_F(ClientTest, SaysSoWhenNoValidatorHoldsAMissedUpdate) {
  for (auto& validator : chain.validators) validator.has_history = false;
  intercept_messages<protocol::ProvenUpdates>(chain, 1, [](auto&) { return false; });
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_THAT(trader.missed_heights, SizeIs(1));
  EXPECT_THAT(trader.unknown_causes, ElementsAre(UnknownCause::history_unavailable));
  EXPECT_THAT(trader.dropped, IsEmpty());
}

TEST_F(ClientTest, DoesNotGiveUpOnAMissedUpdateDuringAHalt) {
  const Height first = deposit();
  chain.is_halted = true;
  chain.loop.run_for(2s);
  for (auto& validator : chain.validators) validator.has_history = false;
  TestClient latecomer(chain, 2);
  latecomer.add_account({.key = make_test_key(0), .resume_after = Height(0)});
  chain.loop.run_for(20s);
  for (auto& validator : chain.validators) validator.has_history = true;
  chain.is_halted = false;
  chain.loop.run_for(2s);
  EXPECT_THAT(latecomer.missed_heights, IsEmpty());
  EXPECT_THAT(latecomer.update_heights, testing::Contains(first));
}

TEST_F(ClientTest, WaitsForMissedUpdateWhileEveryValidatorIsBusy) {
  for (auto& validator : chain.validators) validator.is_busy = true;
  intercept_messages<protocol::ProvenUpdates>(chain, 1, [](auto&) { return false; });
  trader.submit(account);
  chain.loop.run_for(20s);
  for (auto& validator : chain.validators) validator.is_busy = false;
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_THAT(trader.missed_heights, IsEmpty());
  EXPECT_THAT(trader.saved, SizeIs(1));
}

TEST_F(ClientTest, ResumedActionsGetTheirTrueOutcomesAndExecuteOnce) {
  trader.submit(account, 2);
  ASSERT_TRUE(chain.wait_for_batch(0));
  chain.is_losing_batches = true;
  trader.submit(account, 1);
  ASSERT_TRUE(chain.wait_for_batch(0));
  trader.client.reset();
  chain.is_losing_batches = false;
  chain.loop.run_for(5s);

  TestClient restarted(chain, 2);
  restarted.add_account({.key = make_test_key(0), .unresolved_actions = trader.signed_actions});
  ASSERT_TRUE(restarted.wait_until_resolved());
  EXPECT_THAT(restarted.saved, ElementsAre(trader.submitted[0], trader.submitted[1]));
  EXPECT_THAT(restarted.dropped, ElementsAre(trader.submitted[2]));
  EXPECT_EQ(chain.executed_orders, restarted.saved);

  const auto changed = std::make_shared<crypto::SignedBundle>(*trader.signed_actions[0].action.bundle);
  changed->salt[0] ^= 1;
  trader.signed_actions[0].action.bundle = changed;
  EXPECT_THAT(TestClient(chain)
                  .client->add_account({.key = make_test_key(0), .unresolved_actions = trader.signed_actions})
                  .error()
                  .message,
              HasSubstr("not signed by this key"));
}

TEST_F(ClientTest, TradesThroughEpochChanges) {
  for (int step = 0; step < 200; ++step) {
    chain.is_epoch_ending = chain.is_epoch_ending || step % 50 == 0;
    trader.submit(account);
    chain.loop.run_for(50ms);
  }
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(chain.get_epoch().value, 5);
  EXPECT_EQ(trader.preconfirmed, trader.submitted);
  EXPECT_EQ(trader.saved, trader.submitted);
  EXPECT_THAT(trader.errors, IsEmpty());
}

TEST_F(ClientTest, StopsAtAnEpochOfALaterProtocolVersion) {
  chain.is_losing_batches = true;
  trader.submit(account, 1, {.expiry_blocks = 40});
  chain.next_version = 6;
  chain.is_epoch_ending = true;
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_THAT(trader.unknown_causes, ElementsAre(UnknownCause::unsupported_protocol_version));
  EXPECT_THAT(trader.errors, testing::Contains(testing::ContainsRegex("runs protocol version 6, .* up to version 5")));
  EXPECT_EQ(trader.client->submit(account, protocol::CancelAll{}).error(), SubmitError::unsupported_protocol_version);
}

TEST_F(ClientTest, SealsAnUnresolvedOrderAgainWhenItsKeyRunsOut) {
  chain.is_losing_batches = true;
  trader.submit(account, 1, {.expiry_blocks = 40});
  chain.loop.run_for(5ms);
  chain.is_losing_batches = false;
  chain.is_epoch_ending = true;
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved, trader.submitted);
}

TEST(NewClient, FollowsMoreEpochsThanOneMessageHolds) {
  ScriptedChain chain;
  for (int i = 0; i < 100; ++i) {
    chain.is_epoch_ending = true;
    chain.make_block();
  }
  TestClient trader(chain);
  trader.submit(trader.add_account({make_test_key(0)}));
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved, trader.submitted);
}

TEST_F(ClientTest, TradeKeyWorksUntilItIsRevoked) {
  const crypto::SigningKey key = make_test_key(9);
  TestClient bot(chain, 2);
  bot.add_account({key, account});
  chain.trade_keys[{account, key.get_public_key()}] = UINT64_MAX - 1;
  chain.loop.run_for(1s);
  bot.submit(account);
  ASSERT_TRUE(bot.wait_until_resolved());
  EXPECT_EQ(bot.saved, bot.submitted);

  chain.trade_keys.clear();
  chain.revoked_keys.push_back({account, key.get_public_key()});
  chain.make_block();
  deposit();
  bot.submit(account);
  ASSERT_TRUE(bot.wait_until_resolved());
  EXPECT_THAT(bot.logins, ElementsAre(false, true, false));
  EXPECT_THAT(bot.update_heights, SizeIs(1));
  EXPECT_THAT(bot.refusals, ElementsAre(protocol::AdmissionRefusal::not_logged_in));
  EXPECT_THAT(bot.unknown_causes, ElementsAre(UnknownCause::not_authorized));
}

TEST_F(ClientTest, ReadsMoveWithTheClientAndFailWithoutAValidator) {
  std::optional<Result<protocol::AccountSnapshot>> snapshot;
  std::optional<Result<protocol::MarketsSnapshot>> markets;
  chain.loop.silent_ports.insert(ScriptedChain::get_port(0));
  trader.client->read_account(account, [&](const auto& result) { snapshot = result; });
  ASSERT_TRUE(chain.loop.run_until([&] { return snapshot.has_value(); }));
  EXPECT_EQ(snapshot->value().view.balance, protocol::Money(7));

  for (auto& validator : chain.validators) validator.ingress.reset();
  trader.client->read_markets([&](const auto& result) { markets = result; });
  ASSERT_TRUE(chain.loop.run_until([&] { return markets.has_value(); }));
  EXPECT_THAT(markets->error().message, HasSubstr("no validator answered"));
}

TEST_F(ClientTest, ReadPastTheQuotaIsRepeatedAndThenFailsWithThatReason) {
  std::optional<Result<protocol::AccountSnapshot>> snapshot;
  for (const bool does_refusal_end : {true, false}) {
    snapshot.reset();
    intercept_messages<protocol::AccountReply>(chain, chain.validators.size(), [](protocol::AccountReply& reply) {
      reply.result = protocol::ReadFailure::over_quota;
      return true;
    });
    trader.client->read_account(account, [&](const auto& result) { snapshot = result; });
    chain.loop.run_for(1s);
    if (does_refusal_end) chain.loop.filter_server_frame = nullptr;
    ASSERT_TRUE(chain.loop.run_until([&] { return snapshot.has_value(); }));
    ASSERT_EQ(snapshot->has_value(), does_refusal_end);
  }
  EXPECT_THAT(snapshot->error().message, HasSubstr("over_quota"));
}

TEST(ManyClients, SpreadOverTheValidators) {
  ScriptedChain chain;
  crypto::SeededRandom random(1);
  Listener listener;
  const auto verifier = ChainVerifier::create(chain.genesis).value();
  std::vector<std::shared_ptr<Client>> clients(200);
  for (auto& client : clients) client = start_client({verifier}, {chain.loop, chain.loop, random, listener}).value();
  chain.loop.run_for(100ms);
  for (const auto& validator : chain.validators)
    EXPECT_NEAR(validator.ingress->get_statistics().connection_count, 50, 20);
}

}  // namespace
}  // namespace tuvalo::client
