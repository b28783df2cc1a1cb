#include "block_io/sort_by_prefix.hpp"

#include <gtest/gtest.h>

#include "crypto/random.hpp"

namespace tuvalo::execution {
namespace {

TEST(SortByPrefix, MatchesStableSortForUniformClusteredAndEqualPrefixes) {
  crypto::SeededRandom random(1);
  for (const uint64_t mask : {UINT64_MAX, uint64_t{0xff00'0000'0000'0003}, uint64_t{0}}) {
    for (const size_t count : {0, 1, 2, 3, 1'023, 1'024}) {
      std::vector<uint64_t> prefixes(count);
      for (uint64_t& prefix : prefixes) prefix = random.generate_u64() & mask;
      const auto get_prefix = [&](uint32_t index) { return prefixes[index]; };
      std::vector<uint32_t> expected(count);
      std::iota(expected.begin(), expected.end(), 0);
      std::ranges::stable_sort(expected, {}, get_prefix);
      EXPECT_EQ(sort_by_prefix(count, get_prefix, std::less()), expected);
    }
  }
}

}  // namespace
}  // namespace tuvalo::execution
