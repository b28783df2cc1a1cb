#include "ledger/result_certifier.hpp"

#include <gtest/gtest.h>

#include "protocol/committee_testing.hpp"

namespace tuvalo::ledger {
namespace {

using namespace catch_up;
using namespace protocol;

class ResultCertifierTest : public testing::Test {
 protected:
  static ResultCertificate make_result(uint64_t height, uint32_t variant = 0) {
    return {Hashed(ResultHeader{.epoch = Epoch(1), .height = Height(height), .order_count = variant})};
  }
  void execute(uint64_t height, Threshold threshold = Threshold::one_honest) {
    const ResultCertificate result = make_result(height);
    certifier.on_executed(result.header, set.committee, set.sign(result.get_statement(), 0), threshold, Instant());
  }
  void vote(ValidatorIndex signer, uint64_t height, uint32_t variant = 0) {
    const ResultStatement statement = make_result(height, variant).get_statement();
    certifier.on_vote(signer, {statement, set.sign(statement, signer).signature});
  }

  // More than a third is 5, and a quorum is 9.
  TestCommittee set{{1, 1, 1, 1, 4, 4}};
  SignatureChecker checker;
  ResultCertifier certifier{checker};
};

TEST_F(ResultCertifierTest, UsesTheFewestSignaturesOfVotesThatCameEarly) {
  for (ValidatorIndex signer = 1; signer < 6; ++signer) vote(signer, 1);
  EXPECT_TRUE(certifier.take_output().certified.empty());
  execute(1);
  const CertifierOutput output = certifier.take_output();
  ASSERT_EQ(output.certified.size(), 1);
  ASSERT_TRUE(output.quorum_certified);
  EXPECT_EQ(output.quorum_certified->signatures.size(), 3);
  EXPECT_TRUE(SignatureChecker().check(*set.committee, output.quorum_certified->get_statement(),
                                       output.quorum_certified->signatures, Threshold::quorum));
}

TEST_F(ResultCertifierTest, ExactlyAThirdOrAnInvalidSignatureIsNotEnough) {
  execute(1);
  for (ValidatorIndex signer = 1; signer < 4; ++signer) vote(signer, 1);
  certifier.on_vote(4, {make_result(1).get_statement(), {}});
  certifier.on_vote(9, {make_result(1).get_statement(), {}});
  EXPECT_EQ(certifier.get_certified_height(), Height(0));
  vote(5, 1);
  EXPECT_EQ(certifier.get_certified_height(), Height(1));
  EXPECT_FALSE(certifier.take_output().quorum_certified);
}

TEST_F(ResultCertifierTest, ResultsBecomeCertifiedInHeightOrder) {
  execute(1);
  execute(2);
  vote(4, 2);
  EXPECT_EQ(certifier.get_certified_height(), Height(0));
  vote(4, 1);
  const CertifierOutput output = certifier.take_output();
  ASSERT_EQ(output.certified.size(), 2);
  EXPECT_EQ(output.certified[0].header.height, Height(1));
}

TEST_F(ResultCertifierTest, MismatchNeedsMoreThanAThirdOnOneOtherRoot) {
  execute(1);
  vote(4, 1, 1);
  vote(5, 1, 2);
  EXPECT_FALSE(certifier.take_output().mismatch);
  vote(1, 1, 1);
  EXPECT_EQ(certifier.take_output().mismatch, make_result(1, 1).get_statement());
}

TEST_F(ResultCertifierTest, TwoValidVotesOfOneSignerAreReportedOnce) {
  execute(1);
  vote(1, 1);
  vote(1, 1);
  vote(2, 1);
  certifier.on_vote(2, {make_result(1, 1).get_statement(), {}});
  EXPECT_TRUE(certifier.take_output().equivocations.empty());
  vote(1, 1, 1);
  vote(1, 1, 2);
  const CertifierOutput output = certifier.take_output();
  ASSERT_EQ(output.equivocations.size(), 1);
  EXPECT_EQ(output.equivocations[0].validator, 1);
}

TEST_F(ResultCertifierTest, RetransmitsUntilTheRequiredThresholdIsReached) {
  execute(1, Threshold::quorum);
  execute(2);
  vote(4, 1);
  vote(4, 2);
  vote(5, 2);
  std::ignore = certifier.take_output();
  certifier.on_tick(Instant(1s));
  const CertifierOutput retransmitted = certifier.take_output();
  ASSERT_EQ(retransmitted.broadcasts.size(), 2);
  EXPECT_EQ(std::get<CertificateRequest>(retransmitted.broadcasts[1]).height, Height(1));

  vote(5, 1);
  certifier.on_tick(Instant(2s));
  const CertifierOutput output = certifier.take_output();
  EXPECT_EQ(output.upgraded.size(), 1);
  EXPECT_TRUE(output.broadcasts.empty());
}

}  // namespace
}  // namespace tuvalo::ledger
