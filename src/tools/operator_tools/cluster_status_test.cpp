#include "operator_tools/cluster_status.hpp"

#include <gtest/gtest.h>

namespace tuvalo::operator_tools {
namespace {

TEST(ClusterStatusTest, OnlyHeightsThatAnotherValidatorHasPrunedMayBeMissing) {
  const auto get_health = [](uint64_t peer_first_height, uint64_t start_height, uint64_t missing_count) {
    const NodeStatus peer{.state = "live", .is_voting = true, .first_height = peer_first_height};
    const NodeStatus newcomer{.state = "live",
                              .is_voting = true,
                              .history_start_height = start_height,
                              .missing_history_blocks = missing_count};
    ClusterStatus cluster{.validators = {{.status = peer}, {.status = newcomer}}};
    cluster.discount_pruned_history();
    return cluster.get_health();
  };
  EXPECT_EQ(get_health(2048, 2048, 2047), ClusterHealth::healthy);
  EXPECT_EQ(get_health(1024, 2048, 2047), ClusterHealth::degraded);
  EXPECT_EQ(get_health(2048, 2048, 2050), ClusterHealth::degraded) << "it also lacks updates";
}

}  // namespace
}  // namespace tuvalo::operator_tools
