#include "exchange/used_ids.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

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

TEST(UsedIds, AgreesWithASetAcrossTheEndsOfTheRange) {
  for (const uint64_t id_range : {3'000U, 12'000U, 1'000'000U}) {
    std::mt19937_64 random(id_range);
    UsedIds ids;
    std::set<uint64_t> expected;
    for (int step = 0; step < 5'000; ++step) {
      const uint64_t id = random() % id_range - id_range / 2;
      ASSERT_EQ(ids.contains(id), expected.contains(id));
      if (!expected.insert(id).second) continue;
      ids.insert(id);
      const Bytes bytes = encode(ids);
      ASSERT_EQ(encode(decode<UsedIds>(bytes).value()), bytes);
    }
  }
}

TEST(UsedIds, ACompactionOfFewRunsReportsTheWorkOfAFullOne) {
  constexpr IdRunLimits limits{32, 256};
  for (const uint64_t first_id : {uint64_t{1}, forgotten_ids_marker - 40, forgotten_ids_marker + 2}) {
    UsedIds ids;
    IdRuns runs;
    for (uint64_t count = 1; count <= 40; ++count) {
      const uint64_t id = first_id + 2 * count;
      ids.insert(id);
      runs.push_back({id, id, count});
      std::vector<IdSeries> series;
      const IdCompaction expected = compact_id_runs(runs, series, limits);
      const IdCompaction result = ids.compact_runs(limits);
      ASSERT_EQ(std::tie(result.work, result.next_run_count, result.has_forgotten),
                std::tie(expected.work, expected.next_run_count, expected.has_forgotten));
    }
  }
}

TEST(UsedIds, CountersOfAnyStepAreNeverForgottenInBoundedState) {
  std::mt19937_64 random(1);
  std::vector<uint64_t> history;
  UsedIds ids;
  size_t threshold = 0;
  while (history.size() < 200'000) {
    const uint64_t step = 1 + random() % (2 << random() % 12);
    const uint64_t max_skip = 1 << random() % 8;
    for (uint64_t id = random() >> (24 + random() % 30); random() % 500 != 0; id += step * (1 + random() % max_skip)) {
      if (ids.contains(id)) continue;
      ids.insert(history.emplace_back(id));
      if (ids.get_run_count() >= threshold)
        threshold = ids.compact_runs({base_id_runs, base_scattered_ids}).next_run_count;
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
  size_t threshold = 0;
  for (int step = 0; step < 3'000; ++step) {
    const uint64_t id = first_id + random() % id_count;
    if (ids.contains(id)) continue;
    ids.insert(id);
    if (ids.get_run_count() >= threshold)
      threshold = ids.compact_runs({base_id_runs, base_scattered_ids}).next_run_count;
    const UsedIds decoded = decode<UsedIds>(encode(ids)).value();
    for (uint64_t other = first_id; other < first_id + id_count; ++other)
      ASSERT_EQ(ids.get_status(other), decoded.get_status(other));
  }
}

}  // namespace
}  // namespace tuvalo::exchange
