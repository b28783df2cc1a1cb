#include "exchange/used_ids.hpp"

#include <gtest/gtest.h>

#include <random>

#include "exchange/limits.hpp"

namespace tuvalo::exchange {
namespace {

TEST(UsedIds, MergesIdsThatArriveOutOfOrder) {
  std::vector<uint64_t> order(2'000);
  std::iota(order.begin(), order.end(), UINT64_MAX - 999);
  std::ranges::shuffle(order, std::mt19937_64(1));
  UsedIds ids;
  for (const uint64_t id : order) {
    ASSERT_FALSE(ids.contains(id));
    ids.insert(id);
  }
  for (const uint64_t id : order) ASSERT_TRUE(ids.contains(id));
  EXPECT_FALSE(ids.contains(1'000));
  EXPECT_LT(encode(ids).size(), 64);
}

// Decoding empties the buffer, so `unbuffered` merges every id by itself.
TEST(UsedIds, BatchedMergesEqualSingleMerges) {
  for (const uint64_t id_range : {3'000U, 12'000U, 1'000'000U}) {
    std::mt19937_64 random(id_range);
    UsedIds ids;
    UsedIds unbuffered;
    for (int step = 0; step < 5'000; ++step) {
      const uint64_t id = random() % id_range - id_range / 2;
      ASSERT_EQ(ids.contains(id), unbuffered.contains(id));
      if (ids.contains(id)) continue;
      ids.insert(id);
      unbuffered.insert(id);
      const Bytes expected = encode(unbuffered);
      ASSERT_EQ(encode(UsedIds(ids)), expected);
      unbuffered = decode<UsedIds>(expected).value();
    }
  }
}

TEST(UsedIds, CountersOfAnyStepAreNeverForgottenInBoundedState) {
  std::mt19937_64 random(1);
  std::vector<uint64_t> history;
  UsedIds ids;
  while (history.size() < 200'000) {
    const uint64_t step = 1 + random() % (2 << random() % 12);
    const uint64_t max_skip = 1 << random() % 8;
    for (uint64_t id = random() >> (24 + random() % 30); random() % 500 != 0; id += step * (1 + random() % max_skip)) {
      if (ids.contains(id)) continue;
      ids.insert(history.emplace_back(id));
      if (ids.is_compaction_due()) ids.compact_runs({base_id_runs, base_scattered_ids});
    }
    ids = decode<UsedIds>(encode(ids)).value();
    ASSERT_LE(ids.list_runs().size(), base_scattered_ids + 64);
  }
  for (const uint64_t id : history) ASSERT_TRUE(ids.contains(id));
}

TEST(UsedIds, DecodingChangesNoStatus) {
  constexpr uint64_t first_id = 10'000;
  constexpr uint64_t id_count = 3'000;
  std::mt19937_64 random(1);
  UsedIds ids;
  for (int step = 0; step < 3'000; ++step) {
    const uint64_t id = first_id + random() % id_count;
    if (ids.contains(id)) continue;
    ids.insert(id);
    if (ids.is_compaction_due()) ids.compact_runs({base_id_runs, base_scattered_ids});
    const UsedIds decoded = decode<UsedIds>(encode(ids)).value();
    for (uint64_t other = first_id; other < first_id + id_count; ++other)
      ASSERT_EQ(ids.get_status(other), decoded.get_status(other));
  }
}

}  // namespace
}  // namespace tuvalo::exchange
