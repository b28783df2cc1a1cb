#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

using testing::HasSubstr;

struct CheckpointTest : testing::Test {
  ScriptedChain chain;
  TestClient trader{chain};
  size_t proof_count = 0;

  void end_epochs(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      chain.is_epoch_ending = true;
      chain.loop.run_for(100ms);
    }
  }

  std::shared_ptr<ChainVerifier> connect_trader(ByteView checkpoint = {}) {
    const auto verifier = std::make_shared<ChainVerifier>(chain.chain_id);
    EXPECT_TRUE(checkpoint.empty() || verifier->load_checkpoint(checkpoint));
    trader.client.reset();
    proof_count = 0;
    intercept_messages<protocol::EpochProofs>(chain, 4, [this](const protocol::EpochProofs& message) {
      proof_count += message.proofs.size();
      return true;
    });
    const ClientOptions options{.verifier = verifier, .seeds = {{"127.0.0.1", ScriptedChain::get_port(0)}}};
    trader.client = start_client(options, {chain.loop, chain.loop, trader.random, trader}).value();
    EXPECT_TRUE(chain.loop.run_until([&] { return trader.client->get_status().state == ClientState::live; }));
    return verifier;
  }
};

TEST_F(CheckpointTest, AClientFetchesOnlyTheLaterEpochsAndTrades) {
  Bytes checkpoint = connect_trader()->encode_checkpoint();
  for (const size_t epoch_count : {0, 2, 100, 0, 1}) {
    end_epochs(epoch_count);
    checkpoint = connect_trader(checkpoint)->encode_checkpoint();
    EXPECT_EQ(proof_count, epoch_count);
    EXPECT_EQ(checkpoint, connect_trader()->encode_checkpoint());
    connect_trader(checkpoint);
    trader.submit(trader.add_account({make_test_key(0)}));
    ASSERT_TRUE(trader.wait_until_resolved());
  }
  EXPECT_EQ(trader.saved, trader.submitted);
}

TEST_F(CheckpointTest, AnAccountCannotResumeInASkippedEpoch) {
  end_epochs(10);
  const protocol::Height height = connect_trader(connect_trader()->encode_checkpoint())->get_skipped_height();
  EXPECT_THAT(trader.client->add_account({.key = make_test_key(0), .resume_after = height - 1}).error().message,
              HasSubstr("the checkpoint starts at"));
  EXPECT_TRUE(trader.client->add_account({.key = make_test_key(0), .resume_after = height}));
}

TEST_F(CheckpointTest, ADamagedOneIsRefusedOrGivesTheTrueValidatorSet) {
  end_epochs(10);
  const Bytes checkpoint = connect_trader()->encode_checkpoint();
  for (size_t offset = 0; offset < checkpoint.size(); offset += 7) {
    Bytes damaged = checkpoint;
    damaged[offset] ^= 0x10;
    ChainVerifier verifier(chain.chain_id);
    if (verifier.load_checkpoint(damaged)) {
      ASSERT_EQ(verifier.get_latest_committee()->get_info().hash, chain.committee->get_info().hash) << offset;
    } else {
      ASSERT_EQ(verifier.get_genesis(), nullptr) << offset;
    }
  }
  EXPECT_THAT(ChainVerifier(protocol::ChainId{1}).load_checkpoint(checkpoint).error().message, HasSubstr("chain id"));
}

}  // namespace
}  // namespace tuvalo::client
