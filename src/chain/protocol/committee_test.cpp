#include <gtest/gtest.h>

#include "protocol/block.hpp"
#include "protocol/committee_testing.hpp"

namespace tuvalo::protocol {
namespace {

TEST(Committee, QuorumOfTwentyOneEqualStakesIsFifteen) {
  const TestCommittee validators(std::vector<uint64_t>(21, 5));
  const VoteStatement vote{{Epoch(1), Round(1)}};
  SignatureChecker checker;
  EXPECT_TRUE(checker.check(*validators.committee, vote, validators.sign_by_first(vote, 15), Threshold::quorum));
  EXPECT_FALSE(checker.check(*validators.committee, vote, validators.sign_by_first(vote, 14), Threshold::quorum));
  EXPECT_TRUE(checker.check(*validators.committee, vote, validators.sign_by_first(vote, 8), Threshold::one_honest));
  EXPECT_FALSE(checker.check(*validators.committee, vote, validators.sign_by_first(vote, 7), Threshold::one_honest));
}

TEST(Committee, RejectsRepeatedSignersAndSignaturesOfAnotherTypeOrEpoch) {
  const TestCommittee validators({1, 1, 1, 1});
  const Committee& committee = *validators.committee;
  const VoteStatement vote{{Epoch(1), Round(1)}};
  const VoteStatement later_vote{{Epoch(2), Round(1)}};
  SignatureChecker checker;
  EXPECT_FALSE(checker.check(committee, vote, SignatureSet(3, validators.sign(vote, 0)), Threshold::quorum));
  EXPECT_FALSE(checker.check(committee, CommitStatement{vote}, validators.sign_by_first(vote, 3), Threshold::quorum));
  EXPECT_FALSE(checker.check(committee, later_vote, validators.sign_by_first(later_vote, 3), Threshold::quorum));
}

TEST(Committee, NamesTheOneInvalidSignatureAmongNewAndRememberedOnes) {
  const TestCommittee validators(std::vector<uint64_t>(21, 5));
  const VoteStatement vote{{Epoch(1), Round(1)}};
  for (size_t signer = 0; signer < 21; ++signer) {
    SignatureSet signatures = validators.sign_by_first(vote, 21);
    signatures[signer].signature.back() ^= 1;
    SignatureChecker checker;
    for (int attempt = 0; attempt < 2; ++attempt) {
      const Result<> checked = checker.check(*validators.committee, vote, signatures, Threshold::quorum);
      ASSERT_FALSE(checked);
      EXPECT_EQ(checked.error().message, fmt::format("the signature of validator {} is invalid", signer));
    }
  }
}

TEST(Committee, LeadersFollowStake) {
  const TestCommittee validators({0, 1, 2, 5, 8});
  std::vector<uint64_t> round_counts(5);
  for (uint64_t round = 0; round < 1600; ++round) ++round_counts[validators.committee->get_leader(Round(round))];
  EXPECT_EQ(round_counts, (std::vector<uint64_t>{0, 100, 200, 500, 800}));
}

TEST(Committee, RejectsATotalStakeOfZero) {
  EpochInfo info = TestCommittee({0, 1}).committee->get_info();
  info.validators.back().stake = Stake();
  EXPECT_FALSE(Committee::create({}, info));
}

}  // namespace
}  // namespace tuvalo::protocol
