// How far a client trusts a validator set whose epoch has ended.
#include <gtest/gtest-spi.h>

#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

// The set of epoch 1 has signed a result far above its last block, and the verifier has the proof of epoch 2.
struct EndedEpochTest : testing::Test, protocol::TestChain {
  std::shared_ptr<ChainVerifier> verifier = ChainVerifier::create(genesis).value();
  protocol::ResultCertificate forged;

  EndedEpochTest() : TestChain(protocol::make_test_genesis({1, 1, 1, 1})) {
    announce_epoch(protocol::Height(1));
    forged = certify_result({.epoch = get_epoch(), .height = protocol::Height(1000)});
    announce_epoch(protocol::Height(100));
  }

  void announce_epoch(protocol::Height height) {
    protocol::ResultHeader header{.epoch = get_epoch(), .height = height};
    end_epoch(header, protocol::latest_protocol_version);
    EXPECT_TRUE(verifier->add_epoch_proof({certify_result(header), committee->get_info()}));
  }
};

TEST_F(EndedEpochTest, ItsSetCannotCertifyAboveAResultOfTheNextEpoch) {
  ASSERT_TRUE(verifier->verify_certificate(certify_result({.epoch = get_epoch(), .height = protocol::Height(105)})));
  EXPECT_FALSE(verifier->verify_certificate(forged));
  EXPECT_TRUE(
      verifier->verify_certificate(certify_result({.epoch = protocol::Epoch(1), .height = protocol::Height(104)})));
}

TEST_F(EndedEpochTest, ItsSetCannotCertifyFarAboveTheProofOfTheNextEpoch) {
  EXPECT_FALSE(verifier->verify_certificate(forged));
}

TEST_F(EndedEpochTest, KnownIssueK28ItsSetIsTrustedWhileTheProofOfTheNextEpochIsWithheld) {
  forged = certify_result({.epoch = get_epoch(), .height = protocol::Height(2000)});
  protocol::ResultHeader announcement{.epoch = get_epoch(), .height = protocol::Height(200)};
  end_epoch(announcement, protocol::latest_protocol_version);
  const bool is_accepted = verifier->verify_certificate(forged).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_accepted) << "K28: the departed set is trusted", "K28: ");
}

}  // namespace
}  // namespace tuvalo::client
