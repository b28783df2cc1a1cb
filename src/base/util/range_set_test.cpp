#include "util/range_set.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace tuvalo {
namespace {

TEST(RangeSet, MatchesAPlainSet) {
  std::mt19937_64 random(1);
  RangeSet ranges;
  std::set<uint64_t> model;
  for (int step = 0; step < 5000; ++step) {
    const uint64_t value = random() % 40;
    if (random() % 5 == 0) {
      const uint64_t last = value + random() % 6;
      ranges.erase(value, last);
      model.erase(model.lower_bound(value), model.upper_bound(last));
    } else {
      ranges.insert(value);
      model.insert(value);
    }
    for (uint64_t probe = 0; probe < 42; ++probe) {
      uint64_t absent = probe;
      while (model.contains(absent)) ++absent;
      ASSERT_EQ(ranges.contains(probe), model.contains(probe));
      ASSERT_EQ(ranges.find_next_absent(probe), absent);
    }
    if (!model.empty()) {
      ASSERT_EQ(std::pair(*ranges.get_first(), *ranges.get_last()), std::pair(*model.begin(), *model.rbegin()));
    }
  }
}

}  // namespace
}  // namespace tuvalo
