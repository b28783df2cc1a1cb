#include "exchange/id_run_list.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace tuvalo::exchange {
namespace {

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
      list.insert_run(cursor, {id, id});
      expected.insert(id);
    } else if (!is_growing && entry != expected.end()) {
      ASSERT_EQ(list[cursor].last, *entry);
      const IdRunList::Cursor next = list.erase_run(cursor);
      entry = expected.erase(entry);
      ASSERT_EQ(list.is_end(next) ? UINT64_MAX : list[next].last, entry == expected.end() ? UINT64_MAX : *entry);
    }
    ASSERT_EQ(list.get_count(), expected.size());
    if (step % 100 != 0) continue;
    std::vector<uint64_t> ids;
    list.visit_runs([&](const IdRun& run) { ids.push_back(run.last); });
    ASSERT_TRUE(std::ranges::equal(ids, expected));
  }
}

}  // namespace
}  // namespace tuvalo::exchange
