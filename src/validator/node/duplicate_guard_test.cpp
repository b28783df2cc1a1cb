#include "node/duplicate_guard.hpp"

#include <gtest/gtest.h>

#include "protocol/chain_testing.hpp"

namespace tuvalo::node {
namespace {

// Four validators with equal stakes.
class DuplicateGuardTest : public testing::Test {
 protected:
  bool must_stop(Duration time, protocol::ValidatorIndex peer, bool may_sign) {
    return !guard_.on_refusal(Instant() + time, peer, *chain_.committee, may_sign);
  }

  protocol::TestChain chain_{protocol::make_test_genesis()};
  DuplicateGuard guard_;
};

TEST_F(DuplicateGuardTest, OneFaultyPeerStopsNobody) {
  for (Duration time = 0s; time < 60s; time += 1s) EXPECT_FALSE(must_stop(time, 1, true));
}

TEST_F(DuplicateGuardTest, ASigningProcessStopsAtOnceUnlessARefusalHasExpired) {
  EXPECT_FALSE(must_stop(0s, 1, true));
  EXPECT_FALSE(must_stop(4s, 2, true));
  EXPECT_TRUE(must_stop(4s, 3, true));
}

TEST_F(DuplicateGuardTest, ANewProcessOutwaitsADeadPredecessor) {
  for (Duration time = 0s; time < 5s; time += 1s) {
    for (const protocol::ValidatorIndex peer : {1, 2}) EXPECT_FALSE(must_stop(time, peer, false));
  }
  EXPECT_FALSE(must_stop(5s, 1, false));
  EXPECT_TRUE(must_stop(5s, 2, false));
}

}  // namespace
}  // namespace tuvalo::node
