#include "exchange/id_run_list.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace tuvalo::exchange {
namespace {

// The list orders runs by `last` alone. A third of these have one id.
IdRun make_run(uint64_t last) { return {last - last % 3, last, 7 * last, last % 3 / 2}; }

TEST(IdRunList, EqualsASortedSetWhileItGrowsAndShrinks) {
  std::mt19937_64 random(1);
  IdRunList list;
  std::set<uint64_t> expected;
  for (int step = 0; step < 20'000; ++step) {
    const uint64_t id = random() % 2'000;
    const IdRunList::Cursor cursor = list.find_lower_bound(id);
    auto entry = expected.lower_bound(id);
    ASSERT_EQ(list.is_end(cursor), entry == expected.end());
    const bool is_growing = step / 2'500 % 2 == 0;
    if (is_growing && !expected.contains(id)) {
      list.insert_run(cursor, make_run(id));
      expected.insert(id);
    } else if (!is_growing && entry != expected.end()) {
      ASSERT_EQ(list.get_run(cursor).last, *entry);
      ASSERT_EQ(list.get_first_id(cursor), make_run(*entry).first);
      const IdRunList::Cursor next = list.erase_run(cursor);
      entry = expected.erase(entry);
      ASSERT_EQ(list.is_end(next) ? UINT64_MAX : list.get_run(next).last,
                entry == expected.end() ? UINT64_MAX : *entry);
    }
    ASSERT_EQ(list.get_count(), expected.size());
    if (step % 100 != 0) continue;
    std::vector<uint64_t> ids;
    list.visit_runs([&](const IdRun& run) {
      const IdRun expected_run = make_run(run.last);
      EXPECT_EQ(std::tie(run.first, run.last_insert, run.uncertain_count),
                std::tie(expected_run.first, expected_run.last_insert, expected_run.uncertain_count));
      ids.push_back(run.last);
    });
    ASSERT_TRUE(std::ranges::equal(ids, expected));
  }
}

}  // namespace
}  // namespace tuvalo::exchange
