#include <gmock/gmock.h>

#include "consensus/adversary_testing.hpp"

namespace tuvalo::consensus {
namespace {

TEST(Adversary, RandomFaultsBreakNeitherSafetyNorLiveness) {
  for (uint64_t seed = 0; seed < 150; ++seed) EXPECT_EQ(run_random_faults(seed), "") << "seed " << seed;
}

TEST(Adversary, ByzantineSchedulerCannotForkWithLessThanAThird) {
  for (uint64_t seed = 0; seed < 150; ++seed) EXPECT_EQ(run_byzantine_scheduler(seed, 1), "") << "seed " << seed;
}

TEST(Adversary, ByzantineSchedulerForksWithMoreThanAThird) {
  std::string violation;
  for (uint64_t seed = 0; seed < 100 && violation.empty(); ++seed) violation = run_byzantine_scheduler(seed, 2);
  EXPECT_THAT(violation, testing::StartsWith("fork at height"));
}

}  // namespace
}  // namespace tuvalo::consensus
