#include "operator_tools/cluster_status.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace tuvalo::operator_tools {
namespace {

ClusterHealth get_health(uint64_t peer_first_height, uint64_t start_height, uint64_t missing_count) {
  const NodeStatus peer{.state = "live", .is_voting = true, .first_height = peer_first_height};
  const NodeStatus newcomer{.state = "live",
                            .is_voting = true,
                            .history_start_height = start_height,
                            .missing_history_blocks = missing_count};
  ClusterStatus cluster{.validators = {{.status = peer}, {.status = newcomer}}};
  cluster.discount_pruned_history();
  return cluster.get_health();
}

TEST(ClusterStatusTest, OnlyHeightsThatAnotherValidatorHasPrunedMayBeMissing) {
  EXPECT_EQ(get_health(2048, 2048, 2047), ClusterHealth::healthy);
  EXPECT_EQ(get_health(1024, 2048, 2047), ClusterHealth::degraded);
  EXPECT_EQ(get_health(2048, 2048, 2050), ClusterHealth::degraded) << "it also lacks updates";
}

TEST(ClusterStatusTest, KnownIssueA27AValidatorThatKeepsHeightsBelowThePrunedOnesIsDegraded) {
  const bool is_healthy = get_health(2048, 2048, 2047 - 74) == ClusterHealth::healthy;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_healthy) << "A27: pruned heights count as missing", "A27: ");
}

}  // namespace
}  // namespace tuvalo::operator_tools
