#include <gtest/gtest-spi.h>

#include "api/block_age.hpp"

namespace tuvalo::api {
namespace {

// The node restarts an hour into a halt, with a wall clock that is an hour slow.
TEST(BlockAgeLimit, KnownIssueK12AnEstimateFollowsAWrongClock) {
  const Instant now{2h};
  const BlockAge age = compute_block_age({.started_at = now, .block_time_ms = 1000}, now, 1000);
  ASSERT_TRUE(age.is_estimated);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(age.duration, 1h) << "K12: the age is understated", "K12: ");
}

}  // namespace
}  // namespace tuvalo::api
