#include "consensus/vote_collector.hpp"

#include <gtest/gtest.h>

#include "protocol/committee_testing.hpp"

namespace tuvalo::consensus {
namespace {

using protocol::VoteStatement;
using Signers = std::vector<ValidatorIndex>;

// 21 equal stakes, so a quorum is 15 votes.
class VoteCollectorTest : public testing::Test {
 protected:
  auto add_vote(ValidatorIndex signer, const VoteStatement& signed_statement, bool is_needed = true) {
    return collector_.add(signer, statement_, validators_.sign(signed_statement, signer).signature, is_needed);
  }

  protocol::TestCommittee validators_{std::vector<uint64_t>(21, 1)};
  SignatureChecker checker_;
  VoteCollector<VoteStatement> collector_{validators_.committee, checker_};
  VoteStatement statement_{{Epoch(1), Round(5), Hash{1}}};
  VoteStatement other_statement_{{Epoch(1), Round(5), Hash{2}}};
};

TEST_F(VoteCollectorTest, VerifiesVotesOnceTheyFillABatch) {
  EXPECT_EQ(add_vote(0, other_statement_).invalid_signers, Signers());
  for (ValidatorIndex signer = 1; signer < 7; ++signer)
    EXPECT_EQ(add_vote(signer, statement_).invalid_signers, Signers());
  EXPECT_EQ(add_vote(7, statement_).invalid_signers, Signers{0});
}

TEST_F(VoteCollectorTest, InvalidVoteDoesNotCompleteAQuorumAndCanBeReplaced) {
  for (ValidatorIndex signer = 0; signer < 13; ++signer) EXPECT_FALSE(add_vote(signer, statement_).quorum);
  EXPECT_FALSE(add_vote(13, other_statement_).quorum);
  const auto outcome = add_vote(14, statement_);
  EXPECT_EQ(outcome.invalid_signers, Signers{13});
  EXPECT_FALSE(outcome.quorum);
  EXPECT_EQ(add_vote(13, statement_).quorum, validators_.sign_by_first(statement_, 15));
}

TEST_F(VoteCollectorTest, AddsOnlyValidLateSignatures) {
  add_vote(15, statement_, false);
  add_vote(16, other_statement_, false);
  protocol::SignatureSet signatures = validators_.sign_by_first(statement_, 15);
  collector_.add_late_signatures(statement_, signatures);
  EXPECT_EQ(signatures, validators_.sign_by_first(statement_, 16));
}

TEST_F(VoteCollectorTest, ReportsEquivocationOnlyIfBothSignaturesAreValid) {
  const auto add_rival = [&](ValidatorIndex signer) {
    return collector_.add(signer, other_statement_, validators_.sign(other_statement_, signer).signature, true);
  };
  add_vote(0, statement_);
  EXPECT_TRUE(add_rival(0).equivocation);
  add_vote(1, other_statement_);
  EXPECT_FALSE(add_rival(1).equivocation);
}

}  // namespace
}  // namespace tuvalo::consensus
