#include "ledger/update_finder.hpp"

#include <gtest/gtest.h>

namespace tuvalo::ledger {
namespace {

using protocol::Height;

TEST(RecentResults, EvictsBlocksWithFewOrdersAndManyOutputs) {
  RecentResults results;
  for (uint64_t height = 1; height <= 10; ++height) {
    const protocol::ResultHeader header{.height = Height(height), .order_count = 1, .output_count = 131'072};
    results.add_entry({std::make_shared<execution::BlockResult>(execution::BlockResult{protocol::Hashed(header)})});
  }
  EXPECT_EQ(results.find_entry(Height(3)), nullptr);
  EXPECT_NE(results.find_entry(Height(4)), nullptr);
}

}  // namespace
}  // namespace tuvalo::ledger
