#include <gmock/gmock.h>

#include "flow/credit_ledger.hpp"
#include "ingress/raw_trader_testing.hpp"

namespace tuvalo::ingress {
namespace {

using namespace protocol;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

struct IngressTest : testing::Test {
  ScriptedChain chain;
  ScriptedChain::Validator& validator = chain.validators[0];
  RawTrader trader{chain, 0};

  void set_free_counts(const std::array<int64_t, flow::priority_count>& free_counts) {
    validator.free_counts = free_counts;
    validator.send_grant();
  }
};

TEST_F(IngressTest, SealsTheFirstBatchAtOnceAndTheNextAtTheInterval) {
  trader.log_in();
  trader.submit(trader.sign());
  chain.loop.run_for(600us);
  EXPECT_THAT(validator.batch_sizes, ElementsAre(1));
  trader.submit(trader.sign());
  trader.submit(trader.sign());
  chain.loop.run_for(23800us);
  EXPECT_THAT(validator.batch_sizes, ElementsAre(1));
  chain.loop.run_for(200us);
  EXPECT_THAT(validator.batch_sizes, ElementsAre(1, 2));
}

TEST_F(IngressTest, SendsOneMessagePerBatchAndPerBlockAndOnlyToTheOwner) {
  RawTrader other(chain, 1);
  trader.log_in();
  other.log_in();
  Submit submit;
  for (int i = 0; i < 250; ++i) submit.envelopes.push_back(trader.sealer.seal(trader.prove(trader.sign())));
  trader.send(submit);
  const auto updates = trader.collect<ProvenUpdates>(500ms);
  ASSERT_THAT(updates, SizeIs(1));
  EXPECT_THAT(updates[0].updates.at(0).outcomes, SizeIs(250));
  EXPECT_THAT(trader.collect<Preconfirmation>(), SizeIs(1));
  EXPECT_THAT(other.received, SizeIs(2)) << "a status and a login reply";
}

TEST_F(IngressTest, SplitsABurstIntoBatchesThatOneRelayForwardsQuickly) {
  trader.log_in();
  trader.submit(trader.sign(), 600);
  chain.loop.run_for(10ms);
  EXPECT_THAT(validator.batch_sizes, ElementsAre(256, 256));
  chain.loop.run_for(20ms);
  EXPECT_THAT(validator.batch_sizes, ElementsAre(256, 256, 88));
}

TEST_F(IngressTest, SpreadsABlocksUpdatesOverTasksAndKeepsEachConnectionsOrder) {
  std::deque<RawTrader> traders;
  for (size_t index = 1; index <= 40; ++index) traders.emplace_back(chain, index).log_in();
  chain.loop.run_for(10ms);
  const auto deposit_to_all = [&] {
    for (const RawTrader& recipient : traders) chain.deposits.push_back(recipient.account);
    chain.make_block();
  };
  const size_t frame_count = chain.loop.frame_count;
  deposit_to_all();
  EXPECT_LT(chain.loop.frame_count - frame_count, traders.size() / 2);
  deposit_to_all();
  const Height height = chain.get_height();
  validator.ingress->set_status({ChainState::catching_up});
  for (RawTrader& recipient : traders) {
    const auto updates = recipient.collect<ProvenUpdates>();
    ASSERT_THAT(updates, SizeIs(2));
    EXPECT_EQ(updates[0].updates.at(0).height, height - 1);
    EXPECT_EQ(updates[1].updates.at(0).height, height);
    EXPECT_EQ(updates[1].certificate.header.height, height);
    EXPECT_TRUE(std::holds_alternative<Disconnect>(recipient.received.back()));
  }
}

TEST_F(IngressTest, ReportsAStallWithoutWaitingForANewStatus) {
  trader.log_in();
  chain.is_halted = true;
  trader.collect<Status>();
  validator.ingress->set_status({ChainState::live, chain.get_height(), chain.loop.get_now() - 1500ms});
  trader.send(StatusRequest{});
  const auto statuses = trader.collect<Status>();
  ASSERT_THAT(statuses, SizeIs(2));
  EXPECT_EQ(statuses[0].state, ChainState::live);
  EXPECT_EQ(statuses[1].state, ChainState::stalled);
}

TEST_F(IngressTest, TheAgeIncludesTheTimeThatAStatusWaitedForTheIngress) {
  const ChainStatus queued{ChainState::live, chain.get_height(), chain.loop.get_now()};
  chain.is_halted = true;
  trader.log_in();
  chain.loop.run_for(2s);
  validator.ingress->set_status(queued);
  trader.send(StatusRequest{});
  const Status status = trader.collect<Status>(5ms).back();
  EXPECT_GE(status.age_ms, 2'000);
  EXPECT_EQ(status.state, ChainState::stalled);
}

TEST_F(IngressTest, NamesWhatIsWrongWithTheFirstMessage) {
  const auto get_reason = [&](const Bytes& frame) {
    RawTrader sender(chain, 1);
    sender.connection->send(frame);
    return sender.get_disconnect_reason();
  };
  EXPECT_EQ(get_reason({0xff, 1}), "malformed_message");
  EXPECT_EQ(get_reason({}), "malformed_message");
  EXPECT_EQ(get_reason(encode(TraderMessage(Submit{}))), "malformed_message");
  for (const VersionRange versions : {VersionRange{1, 0}, {2, 2}, {2, oldest_wire_version - 1}})
    EXPECT_EQ(get_reason(encode(TraderMessage(Hello{versions, chain.chain_id}))), "unsupported_version");
  EXPECT_EQ(get_reason(encode(TraderMessage(Hello{}))), "wrong_chain");
  EXPECT_EQ(validator.ingress->get_statistics().connection_count, 1);
}

TEST_F(IngressTest, RefusesALoginSignedForAnotherConnection) {
  RawTrader relay(chain, 1);
  relay.log_in();
  relay.send(trader.make_login_request());
  EXPECT_EQ(relay.get_disconnect_reason(), "invalid_login");
  EXPECT_EQ(validator.ingress->get_statistics().login_count, 0);
}

TEST_F(IngressTest, RefusesALargeRequestWithOneInvalidLogin) {
  trader.log_in();
  LoginRequest request = trader.make_login_request(100);
  request.logins[77].signature[40] ^= 1;
  trader.send(request);
  EXPECT_EQ(trader.get_disconnect_reason(), "invalid_login");
}

TEST_F(IngressTest, OrdersAfterASmallLoginRequestDoNotWaitForThePool) {
  chain.login_pool.is_blocked = true;
  trader.log_in();
  trader.submit(trader.sign());
  EXPECT_THAT(trader.collect<Preconfirmation>(), SizeIs(1));
}

TEST_F(IngressTest, ServesNothingOfAnAccountThatIsNotLoggedIn) {
  RawTrader other(chain, 1);
  other.log_in();
  other.submit(trader.sign());
  other.send(AccountRequest{1, trader.account});
  other.send(UpdatesRequest{trader.account});
  other.send(DropRequest{2, chain.get_epoch(), chain.get_height(), {trader.account}});
  EXPECT_THAT(other.collect_refusals(), ElementsAre(AdmissionRefusal::not_logged_in));
  EXPECT_EQ(std::get<ReadFailure>(other.collect<AccountReply>().at(0).result), ReadFailure::not_authorized);
  EXPECT_EQ(other.collect<UpdatesReply>().at(0).failure, ReadFailure::not_authorized);
  EXPECT_THAT(other.collect<DropReply>().at(0).statement.accounts, IsEmpty());
}

TEST_F(IngressTest, GivesHeartbeatsAndProofsOnlyWithTheAccountsLogin) {
  RawTrader other(chain, 1);
  trader.log_in();
  other.log_in();
  chain.loop.run_for(1s);
  for (RawTrader* sender : {&trader, &other}) sender->send(AccountRequest{1, trader.account});
  EXPECT_TRUE(std::holds_alternative<ProvenAccount>(trader.collect<AccountReply>().at(0).result));
  EXPECT_EQ(std::get<ReadFailure>(other.collect<AccountReply>().at(0).result), ReadFailure::not_authorized);
  EXPECT_THAT(other.collect<ProvenHeartbeats>().at(0).heartbeats,
              ElementsAre(testing::Field(&Heartbeat::account, other.account)));
}

TEST_F(IngressTest, GivesNoProofBelowTheRequestedHeight) {
  trader.log_in();
  chain.loop.run_for(1s);
  trader.send(AccountRequest{1, trader.account, chain.get_height() + 1});
  EXPECT_TRUE(std::holds_alternative<ReadFailure>(trader.collect<AccountReply>().at(0).result));
}

TEST_F(IngressTest, SignsNoDropStatementForAHeightItHasNotReached) {
  trader.log_in();
  trader.send(DropRequest{1, chain.get_epoch(), chain.get_height() + 1, {trader.account}});
  EXPECT_THAT(trader.collect<DropReply>().at(0).statement.accounts, IsEmpty());
}

TEST_F(IngressTest, RefusesReadsOfLongListsPastTheQuota) {
  chain.open_order_count = 50'000;
  trader.log_in();
  chain.loop.run_for(1s);
  for (uint64_t id = 0; id < 20; ++id) trader.send(AccountRequest{id, trader.account});
  const std::vector<AccountReply> replies = trader.collect<AccountReply>(1s);
  ASSERT_THAT(replies, SizeIs(20));
  EXPECT_TRUE(std::holds_alternative<ProvenAccount>(replies.front().result));
  EXPECT_EQ(std::get<ReadFailure>(replies.back().result), ReadFailure::over_quota);
}

TEST_F(IngressTest, PassesOnNoForgedCertificate) {
  const Height height = chain.get_height();
  chain.validators[0].stuck_height = height;
  trader.log_in();
  ResultCertificate certificate{Hashed(ResultHeader{.epoch = chain.get_epoch(), .height = height + 1})};
  certificate.signatures = chain.sign_result(certificate, 1);
  chain.make_block();
  trader.send(Certificates{{certificate}});
  chain.loop.run_for(100ms);
  EXPECT_EQ(chain.validators[0].stuck_height, height);
}

TEST_F(IngressTest, SignsADropStatementWithTheKeyOfItsEpoch) {
  trader.log_in();
  trader.collect<DropReply>();
  EpochProof proof{{}, chain.committee->get_info()};
  proof.info.epoch = chain.get_epoch() + 1;
  proof.info.validators[0].consensus_key = make_next_consensus_key(0).get_public_key();
  chain.validators[0].ingress->enter_epoch(proof);
  const auto request_drop = [&](Epoch epoch) {
    trader.send(DropRequest{1, epoch, chain.get_height(), {trader.account}});
    trader.received.clear();
    return trader.collect<DropReply>().at(0);
  };
  for (const EpochInfo& info : std::vector<EpochInfo>{chain.committee->get_info(), proof.info}) {
    const DropReply reply = request_drop(info.epoch);
    EXPECT_TRUE(crypto::verify_signature(info.validators[0].consensus_key,
                                         compute_signing_hash(chain.chain_id, reply.statement), reply.signature));
  }
  EXPECT_THAT(request_drop(proof.info.epoch + 1).statement.accounts, IsEmpty());
}

TEST_F(IngressTest, ServesAReadOnlyKeyAndAdmitsNoneOfItsActions) {
  trader.account = get_account_id(make_test_key(1));
  chain.trade_keys[{trader.account, trader.key.get_public_key()}] = UINT64_MAX - 1;
  chain.key_role = protocol::KeyRole::read_only;
  trader.log_in();
  trader.submit(trader.sign());
  EXPECT_THAT(trader.collect_refusals(), ElementsAre(AdmissionRefusal::read_only_key));
  chain.deposits.push_back(trader.account);
  EXPECT_THAT(trader.collect<ProvenUpdates>(100ms), SizeIs(1));
}

TEST_F(IngressTest, StopsServingATradeKeyAtItsExpiry) {
  trader.account = get_account_id(make_test_key(1));
  chain.trade_keys[{trader.account, trader.key.get_public_key()}] = chain.loop.get_wall_time_ms() + 200;
  trader.log_in();
  const auto replies = trader.collect<LoginReply>(300ms);
  ASSERT_THAT(replies, SizeIs(2));
  EXPECT_TRUE(replies[0].results.at(0).is_authorized);
  EXPECT_FALSE(replies[1].results.at(0).is_authorized);
  chain.deposits.push_back(trader.account);
  EXPECT_THAT(trader.collect<ProvenUpdates>(100ms), IsEmpty());
}

TEST_F(IngressTest, RefusesBadActionsByName) {
  trader.log_in();
  trader.submit(trader.sign(PlaceOrder{}, 0));
  trader.submit(trader.sign(PlaceOrder{}, 100));
  crypto::SignedBundle garbage = trader.sign();
  garbage.slots[0].fill(0xff);
  trader.submit(crypto::sign_bundle(chain.chain_id, trader.key, garbage, {}));
  EXPECT_THAT(trader.collect_refusals(), ElementsAre(AdmissionRefusal::expired, AdmissionRefusal::expiry_too_far,
                                                     AdmissionRefusal::malformed_action));
  EXPECT_THAT(validator.batch_sizes, IsEmpty());
}

TEST_F(IngressTest, ABundleIsAdmittedPromisedAndRefusedWhole) {
  trader.log_in();
  trader.submit(trader.sign(PlaceOrder{}, 8, crypto::max_bundle_slot_count));
  const crypto::SignedBundle expired = trader.sign(PlaceOrder{}, 0, 5);
  trader.submit(expired);
  EXPECT_THAT(trader.collect<Preconfirmation>().at(0).orders, SizeIs(1));
  const std::vector<RefusedOrder> refused = trader.collect<Refusals>(100ms).at(0).orders;
  ASSERT_THAT(refused, SizeIs(1));
  EXPECT_EQ(refused[0].order_id, crypto::compute_commitments(chain.chain_id, expired.get_view())[0]);
  EXPECT_THAT(chain.executed_orders, SizeIs(crypto::max_bundle_slot_count));
  EXPECT_EQ(validator.ingress->get_statistics().preconfirmed_count, crypto::max_bundle_slot_count);
}

TEST_F(IngressTest, ABadProofInALaterSlotCutsOffTheSenderOfItsBundle) {
  RawTrader honest(chain, 1);
  trader.log_in();
  honest.log_in();
  crypto::ProvenBundle forged = trader.prove(trader.sign(PlaceOrder{}, 8, 3));
  forged.proofs.back()[0] ^= 1;
  honest.submit(honest.sign(PlaceOrder{}, 8, 2), 2);
  trader.send(Submit{{trader.sealer.seal(forged)}});
  honest.submit(honest.sign(PlaceOrder{}, 8, 4));
  EXPECT_EQ(trader.get_disconnect_reason(100ms), "invalid_proof_or_signature");
  EXPECT_EQ(honest.get_disconnect_reason(), "none");
  EXPECT_THAT(chain.executed_orders, SizeIs(6));
}

TEST_F(IngressTest, AMessageHasALimitOfSlots) {
  trader.log_in();
  trader.send(Submit{std::vector(5, trader.sealer.seal(trader.prove(trader.sign(PlaceOrder{}, 8, 103))))});
  EXPECT_EQ(trader.get_disconnect_reason(), "limit_exceeded");
  EXPECT_THAT(validator.batch_sizes, IsEmpty());
}

TEST_F(IngressTest, ALeaderPromisesNoBundleThatLacksAProof) {
  trader.log_in();
  crypto::ProvenBundle proven = trader.prove(trader.sign(PlaceOrder{}, 8, 3));
  proven.proofs.pop_back();
  trader.send(PromiseRequest{{proven}});
  EXPECT_EQ(trader.get_disconnect_reason(), "malformed_message");
  EXPECT_THAT(validator.promised_orders, IsEmpty());
}

TEST_F(IngressTest, AdmitsNothingAfterAnEnvelopeThatDoesNotDecrypt) {
  trader.log_in();
  Submit submit;
  for (int i = 0; i < 3; ++i) submit.envelopes.push_back(trader.sealer.seal(trader.prove(trader.sign())));
  submit.envelopes[1][100] ^= 1;
  trader.send(submit);
  EXPECT_EQ(trader.get_disconnect_reason(), "invalid_envelope");
  EXPECT_THAT(validator.batch_sizes, ElementsAre(1));
}

TEST_F(IngressTest, TakesThePreviousKeyOnlyWhileItWorks) {
  trader.log_in();
  chain.is_epoch_ending = true;
  chain.loop.run_for(1s);
  trader.submit(trader.sign());
  EXPECT_THAT(trader.collect<ProvenUpdates>(1s), SizeIs(1));
  EXPECT_THAT(trader.collect<EpochProofs>(), SizeIs(1));
  trader.submit(trader.sign());
  EXPECT_EQ(trader.get_disconnect_reason(), "unknown_epoch_key");
}

TEST_F(IngressTest, CutsOffOnlyTheSessionThatSentABadSignature) {
  RawTrader honest(chain, 1);
  trader.log_in();
  honest.log_in();
  crypto::SignedBundle forged = trader.sign();
  forged.signature[0] ^= 1;
  honest.submit(honest.sign());
  trader.submit(forged);
  honest.submit(honest.sign());
  EXPECT_EQ(trader.get_disconnect_reason(100ms), "invalid_proof_or_signature");
  EXPECT_EQ(honest.get_disconnect_reason(), "none");
  EXPECT_THAT(chain.executed_orders, SizeIs(2));
}

TEST_F(IngressTest, ClosesConnectionsWhoseOrdersOrUpdatesItLost) {
  trader.log_in();
  trader.submit(trader.sign());
  chain.loop.run_for(1ms);
  validator.ingress->on_abandoned(validator.last_token);
  EXPECT_EQ(trader.get_disconnect_reason(), "batch_abandoned");

  RawTrader subscriber(chain, 1);
  subscriber.log_in();
  validator.is_cut_off = true;
  chain.loop.run_for(100ms);
  validator.is_cut_off = false;
  EXPECT_EQ(subscriber.get_disconnect_reason(100ms), "catching_up");
}

TEST_F(IngressTest, ClosesAnIdleConnection) {
  trader.log_in();
  EXPECT_EQ(trader.get_disconnect_reason(61s), "idle_timeout");
}

TEST_F(IngressTest, RefusesCancelsAndReduceOnlyOrdersLast) {
  trader.log_in();
  set_free_counts({0, 10, 0, 10});
  trader.submit(trader.sign());
  trader.submit(trader.sign(CancelOrder{}));
  trader.submit(trader.sign(PlaceOrder{.reduce_only = true}));
  EXPECT_THAT(trader.collect_refusals(), ElementsAre(AdmissionRefusal::overloaded));
  EXPECT_EQ(validator.ingress->get_statistics().admitted_count, 2);
}

TEST_F(IngressTest, ValidatorBehindAQuorumDisconnectsOnlyTheDirectClientsThatItIsTheIngressOf) {
  RawTrader light_trader(chain, 1);
  RawTrader leader_link(chain, 2);
  for (RawTrader* sender : {&trader, &light_trader, &leader_link}) sender->log_in();
  trader.send(Subscribe{true, true});
  leader_link.send(Subscribe{false, false});
  EXPECT_EQ(trader.get_disconnect_reason(), "none");
  validator.ingress->set_status({protocol::ChainState::live, chain.get_height(), chain.loop.get_now(), true});
  EXPECT_EQ(trader.get_disconnect_reason(), "catching_up");
  EXPECT_EQ(light_trader.get_disconnect_reason(), "none");
  EXPECT_EQ(leader_link.get_disconnect_reason(), "none");
}

TEST_F(IngressTest, UnderPressureOnlyAnAccountAboveItsShareLosesTheDirectPath) {
  RawTrader other(chain, 1);
  for (RawTrader* sender : {&trader, &other}) {
    sender->log_in();
    sender->send(Subscribe{true, true});
  }
  trader.send(Submit{trader.seal_orders(500), false});
  chain.loop.run_for(5ms);
  validator.bottleneck = flow::Stage::network;
  validator.send_grant();
  for (RawTrader* sender : {&trader, &other}) {
    const PromiseRequest request = sender->make_promise_request(1);
    sender->send(request);
    sender->send(Submit{{sender->sealer.seal(sender->prove(request.bundles[0].bundle))}, false});
  }
  validator.returns_credits = false;
  for (int count = 0; count < 2; ++count) trader.send(trader.make_promise_request(200));
  EXPECT_EQ(trader.collect<PromiseDeclined>().at(0).reason, DeclineReason::no_credit);
  EXPECT_LT(validator.promised_orders.size(), 100);
  EXPECT_THAT(other.collect<Preconfirmation>(), SizeIs(1));
  EXPECT_THAT(trader.collect<LeaderSchedule>(100ms).back().slots, IsEmpty());
  EXPECT_THAT(other.collect<LeaderSchedule>().back().slots, SizeIs(4));
  EXPECT_THAT(trader.collect<LeaderSchedule>(200ms).back().slots, SizeIs(4));
}

TEST_F(IngressTest, AFloodLeavesPartOfTheGrantToOtherAccounts) {
  RawTrader other(chain, 1);
  trader.log_in();
  other.log_in();
  set_free_counts({800, 800, 900, 900});
  trader.submit(trader.sign(), 5000);
  other.submit(other.sign(), 50);
  EXPECT_THAT(trader.collect_refusals(), SizeIs(5000 - 800));
  EXPECT_THAT(other.collect_refusals(), IsEmpty());
}

TEST_F(IngressTest, AbsorbsItsShareOfAMicroburstFromOneTrader) {
  chain.is_halted = true;
  trader.log_in();
  for (int count = 0; count < 40; ++count) trader.send(Submit{trader.seal_orders(500)});
  EXPECT_THAT(trader.collect_refusals(), IsEmpty());
  EXPECT_THAT(validator.batch_sizes, Each(testing::Le(max_batch_order_count)));
  EXPECT_EQ(validator.ingress->get_statistics().preconfirmed_count, 20'000);
}

TEST_F(IngressTest, MutatedFramesHarmNoOtherConnection) {
  trader.log_in();
  for (size_t index = 1; index <= 2000; ++index) {
    RawTrader sender(chain, index);
    sender.log_in();
    const std::array<TraderMessage, 11> messages{sender.make_login_request(),
                                                 Submit{{sender.sealer.seal(sender.prove(sender.sign()))}},
                                                 StatusRequest{},
                                                 UpdatesRequest{sender.account},
                                                 DropRequest{1, chain.get_epoch(), Height(1), {sender.account}},
                                                 AccountRequest{1, sender.account},
                                                 MarketsRequest{},
                                                 MarketsSubscription{},
                                                 AccountRequest{1, sender.account, Height(0), false},
                                                 sender.make_promise_request(1),

                                                 Subscribe{true, true}};
    Bytes frame = encode(messages.at(index % messages.size()));
    frame[sender.random.generate_u64() % frame.size()] = sender.random.generate_u64();
    sender.connection->send(frame);
    chain.loop.run_for(2ms);
  }
  trader.submit(trader.sign());
  EXPECT_THAT(trader.collect<ProvenUpdates>(100ms), SizeIs(1));
  EXPECT_EQ(validator.ingress->get_statistics().connection_count, 1);
  EXPECT_EQ(validator.ingress->get_statistics().login_count, 1);
}

TEST_F(IngressTest, PausesAConnectionThatFloodsItWithRequests) {
  RawTrader other(chain, 1);
  trader.log_in();
  other.log_in();
  for (int i = 0; i < 100'000; ++i) trader.send(StatusRequest{Height(UINT64_MAX)});
  other.submit(other.sign());
  EXPECT_THAT(other.collect<Preconfirmation>(), SizeIs(1));
  EXPECT_LT(trader.received.size(), 50'000);
  EXPECT_THAT(trader.collect<Status>(2s), SizeIs(100'001));
}

TEST_F(IngressTest, OneSignatureCoversTheRequestsThatArriveTogether) {
  RawTrader other(chain, 1);
  trader.log_in();
  other.log_in();
  chain.loop.run_for(5ms);
  trader.send(trader.make_promise_request(3));
  other.send(other.make_promise_request(2));
  const Preconfirmation first = trader.collect<Preconfirmation>().at(0);
  const Preconfirmation second = other.collect<Preconfirmation>().at(0);
  EXPECT_EQ(first.promise.signature, second.promise.signature);
  EXPECT_TRUE(first.is_under_root() && second.is_under_root() && first.promise.has_valid_signature(*chain.committee));
  EXPECT_THAT(second.orders, SizeIs(2));
  EXPECT_THAT(validator.promised_orders, SizeIs(5));
  EXPECT_THAT(validator.batch_sizes, IsEmpty());
}

TEST_F(IngressTest, ClosingTheReservationHandsOverEveryPromiseAndEndsThem) {
  trader.log_in();
  trader.send(trader.make_promise_request(3));
  ASSERT_TRUE(chain.loop.run_until([&] { return validator.ingress->get_statistics().promised_count > 0; }));
  validator.ingress->set_reservation(std::nullopt);
  EXPECT_THAT(validator.promised_orders, SizeIs(3));
  trader.send(trader.make_promise_request(1));
  EXPECT_EQ(trader.collect<PromiseDeclined>().at(0).reason, DeclineReason::not_leading);
  EXPECT_THAT(trader.collect<Preconfirmation>(), SizeIs(1));
}

TEST_F(IngressTest, PromisesNoOrderThatIsExpiredOrOfAnotherAccount) {
  RawTrader other(chain, 1);
  trader.log_in();
  trader.send(PromiseRequest{{trader.prove(trader.sign(PlaceOrder{}, 0)), other.prove(other.sign())}});
  EXPECT_THAT(trader.collect<Preconfirmation>(), IsEmpty());
  EXPECT_THAT(trader.collect<Disconnect>(), IsEmpty());
}

TEST_F(IngressTest, PromisesNoOrderThatExpiresBelowItsBlock) {
  trader.log_in();
  chain.is_halted = true;
  validator.ingress->set_reservation(
      {{{chain.get_epoch(), Round(100)}, chain.validator_keys[0], chain.get_height() + 4}});
  validator.ingress->load_stream_gaps(chain.get_height(), {});
  trader.send(PromiseRequest{{trader.prove(trader.sign(PlaceOrder{}, 3)), trader.prove(trader.sign(PlaceOrder{}, 4))}});
  EXPECT_THAT(trader.collect<Preconfirmation>().at(0).orders, SizeIs(1));
}

TEST_F(IngressTest, PromisesNoOrderWhoseExpiryIsTooFarForTheNextBlock) {
  trader.log_in();
  chain.is_halted = true;
  trader.send(
      PromiseRequest{{trader.prove(trader.sign(PlaceOrder{}, 41)), trader.prove(trader.sign(PlaceOrder{}, 42))}});
  EXPECT_THAT(trader.collect<Preconfirmation>().at(0).orders, SizeIs(1));
}

TEST_F(IngressTest, ATraderWhoSkipsItsIngressUsesUpOnlyItsOwnCredit) {
  RawTrader other(chain, 1);
  validator.returns_credits = false;
  trader.log_in();
  other.log_in();
  const PromiseRequest request = trader.make_promise_request(500);
  for (int count = 0; count < 140; ++count) trader.send(request);
  EXPECT_EQ(trader.collect<PromiseDeclined>().at(0).reason, DeclineReason::no_credit);
  EXPECT_THAT(validator.promised_orders, SizeIs(flow::max_held_promise_count * 4 / 5 + 1));
  other.send(other.make_promise_request(500));
  EXPECT_THAT(other.collect<Preconfirmation>().at(0).orders, SizeIs(500));
}

TEST_F(IngressTest, UnfundedAccountsShareOneAllowanceAcrossConnections) {
  RawTrader first(chain, funded_test_account_count);
  RawTrader second(chain, funded_test_account_count + 1);
  for (RawTrader* sender : {&first, &second, &trader}) {
    sender->log_in();
    sender->submit(sender->sign(CancelAll{}), 150);
  }
  EXPECT_THAT(first.collect_refusals(), IsEmpty());
  EXPECT_EQ(second.collect_refusals(), std::vector(150, AdmissionRefusal::account_quota));
  EXPECT_THAT(trader.collect_refusals(), IsEmpty());
}

}  // namespace
}  // namespace tuvalo::ingress
