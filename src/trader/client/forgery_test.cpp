// Validator 0, and in some tests validator 1, lies. Together they hold two sevenths of the stake.
#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using protocol::Preconfirmation;
using protocol::ProvenUpdates;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct ForgeryTest : testing::Test {
  ScriptedChain chain{7};
  TestClient trader{chain};
  protocol::AccountId account = trader.add_account({make_test_key(0)});

  // The client reports the forgery, believes nothing of it, and learns the truth from another validator.
  template <class Message>
  void expect_rejection(const std::string& cause, std::function<void(Message&)> forge) {
    intercept_messages<Message>(chain, 1, [&](Message& message) {
      forge(message);
      return true;
    });
    trader.submit(account);
    ASSERT_TRUE(chain.loop.run_until([&] { return !trader.errors.empty(); }));
    EXPECT_THAT(trader.errors, ElementsAre(HasSubstr(cause)));
    EXPECT_THAT((std::is_same_v<Message, Preconfirmation> ? trader.preconfirmed : trader.saved), IsEmpty());
    ASSERT_TRUE(trader.wait_until_resolved());
    EXPECT_EQ(trader.saved, trader.submitted);
  }
};

TEST_F(ForgeryTest, PromiseSignedByAValidatorThatDoesNotLeadTheRound) {
  expect_rejection<Preconfirmation>("not signed by its leader", [&](Preconfirmation& message) {
    const protocol::Promise& promise = message.promise.promise;
    const crypto::SigningKey& key =
        chain.validator_keys[(chain.committee->get_leader(promise.round) + 1) % chain.validator_keys.size()];
    message.promise.signature = key.sign(protocol::compute_signing_hash(chain.chain_id, promise));
  });
}

TEST_F(ForgeryTest, PromiseOfAnotherGroup) {
  expect_rejection<Preconfirmation>("does not cover",
                                    [](Preconfirmation& message) { ++message.group_path.leaf_count; });
}

TEST_F(ForgeryTest, PromiseOfAnotherWitnessIsIgnored) {
  intercept_messages<Preconfirmation>(chain, 1, [&](Preconfirmation& message) {
    message.orders[0].witness_digest[0] ^= 1;
    const protocol::Hash group_root = crypto::compute_merkle_root(protocol::compute_promise_leaves(message.orders));
    protocol::Promise& promise = message.promise.promise;
    promise.root = crypto::compute_root_from_path(group_root, message.group_path).value();
    message.promise.signature = chain.validator_keys[chain.committee->get_leader(promise.round)].sign(
        protocol::compute_signing_hash(chain.chain_id, promise));
    return true;
  });
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_THAT(trader.preconfirmed, IsEmpty());
}

TEST_F(ForgeryTest, OrderOutsideThePromise) {
  expect_rejection<Preconfirmation>("does not cover",
                                    [](Preconfirmation& message) { message.promise.promise.root[0] ^= 1; });
}

TEST_F(ForgeryTest, AlteredOutcome) {
  expect_rejection<ProvenUpdates>("not under the result", [](ProvenUpdates& message) {
    message.updates[0].outcomes[0].refusal = protocol::TradingRefusal::insufficient_margin;
  });
}

TEST_F(ForgeryTest, ResultSignedByAThirdOfStakeOrLess) {
  expect_rejection<ProvenUpdates>("too little", [&](ProvenUpdates& message) {
    protocol::ResultHeader header = message.certificate.header;
    message.updates[0].balance = protocol::Money(1);
    header.update_root = *crypto::compute_root_from_multi_proof(
        message.indexes, {{message.updates[0].compute_leaf_hash()}}, message.proof);
    message.certificate.header = protocol::Hashed(header);
    message.certificate.signatures = chain.sign_by_first(message.certificate.get_statement(), 2);
  });
}

TEST_F(ForgeryTest, ResultSignedByTheValidatorsOfAnEpochLongPast) {
  for (int i = 0; i < 2; ++i) {
    chain.is_epoch_ending = true;
    chain.loop.run_for(3s);
  }
  expect_rejection<ProvenUpdates>("had ended by then", [&](ProvenUpdates& message) {
    protocol::ResultHeader header = message.certificate.header;
    header.epoch = protocol::Epoch(1);
    message.certificate.header = protocol::Hashed(header);
    message.certificate.signatures =
        chain.sign_by_first(message.certificate.get_statement(), chain.validator_keys.size());
  });
}

TEST_F(ForgeryTest, ResultWithRepeatedSigner) {
  expect_rejection<ProvenUpdates>("ascending", [](ProvenUpdates& message) {
    message.certificate.signatures[2] = message.certificate.signatures[1];
  });
}

TEST_F(ForgeryTest, DropOfASavedOrderSignedByAThirdOfStakeOrLess) {
  chain.validators[0].is_denying_updates = chain.validators[1].is_denying_updates = true;
  intercept_messages<ProvenUpdates>(chain, 2, [](auto&) { return false; });
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_THAT(trader.dropped, IsEmpty());
  EXPECT_EQ(trader.saved, trader.submitted);
}

TEST_F(ForgeryTest, DropStatementsWithInvalidSignatures) {
  chain.has_heartbeats = false;
  intercept_messages<protocol::DropReply>(chain, 7, [](protocol::DropReply& reply) {
    reply.signature[0] ^= 1;
    return true;
  });
  chain.is_losing_batches = true;
  trader.submit(account);
  chain.loop.run_for(3s);
  EXPECT_THAT(trader.dropped, IsEmpty());
  EXPECT_THAT(trader.errors, Contains(HasSubstr("drop statement is not signed")));

  chain.loop.filter_server_frame = nullptr;
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.dropped, trader.submitted);
}

TEST_F(ForgeryTest, RefusalOfAnOrderThatIsSubmittedAnyway) {
  chain.loop.filter_server_frame = [](uint16_t /*port*/, Bytes& frame) {
    const auto message = decode<protocol::ValidatorMessage>(frame).value();
    if (const auto* preconfirmation = std::get_if<Preconfirmation>(&message)) {
      frame = encode(protocol::ValidatorMessage(protocol::Refusals{{{preconfirmation->orders[0].commitment}}}));
    }
    return true;
  };
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_THAT(trader.refusals, ElementsAre(protocol::AdmissionRefusal::overloaded));
  EXPECT_EQ(trader.saved, trader.submitted);
}

TEST_F(ForgeryTest, GenesisOfAnotherChain) {
  intercept_messages<protocol::GenesisReply>(chain, 1, [](protocol::GenesisReply& reply) {
    auto genesis = std::make_shared<protocol::Genesis>(*reply.genesis);
    genesis->validators.pop_back();
    reply.genesis = genesis;
    return true;
  });
  const TestClient fresh(chain);
  chain.loop.run_for(1s);
  EXPECT_THAT(fresh.errors, Contains(HasSubstr("the genesis has chain id")));
  EXPECT_EQ(fresh.client->get_status().state, ClientState::connecting);
}

TEST_F(ForgeryTest, EpochWithAnotherEncryptionKey) {
  intercept_messages<protocol::EpochProofs>(chain, 1, [](protocol::EpochProofs& message) {
    message.proofs[0].info.keys->envelope_key[0] ^= 1;
    return true;
  });
  chain.is_epoch_ending = true;
  chain.loop.run_for(2s);
  EXPECT_THAT(trader.errors, ElementsAre(HasSubstr("does not announce")));
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved, trader.submitted);
}

// Every reply type passes through, with one random byte changed.
TEST_F(ForgeryTest, CorruptedFramesCostTimeButNoOrder) {
  crypto::SeededRandom random(5);
  chain.loop.filter_server_frame = [&](uint16_t /*port*/, Bytes& frame) {
    if (random.generate_u64() % 8 == 0) frame[random.generate_u64() % frame.size()] ^= 1 << random.generate_u64() % 8;
    return true;
  };
  for (int step = 0; step < 600; ++step) {
    chain.is_losing_batches = step % 40 >= 25;
    chain.is_epoch_ending = chain.is_epoch_ending || step % 200 == 0;
    trader.submit(account);
    chain.loop.run_for(30ms);
  }
  chain.loop.filter_server_frame = nullptr;
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved, chain.executed_orders);
  EXPECT_EQ(trader.saved.size() + trader.dropped.size(), trader.submitted.size());
}

}  // namespace
}  // namespace tuvalo::client
