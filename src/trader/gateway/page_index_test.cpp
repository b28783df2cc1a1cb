#include "gateway/page_index.hpp"

#include <gmock/gmock.h>

namespace tuvalo::gateway {
namespace {

TEST(PageIndexTest, KeepsFewSummariesOfALongHistoryInMemory) {
  constexpr uint64_t level_count = 6;  // They hold up to 8^6 batches.
  PageIndex index({}, UINT64_MAX);
  for (uint64_t batch_index = 0; batch_index < 200'000; ++batch_index) {
    const PageSummary page{batch_index * max_batch_page_count, RowKind::order, 60, MissingRows::locate_row(1, 1)};
    ASSERT_TRUE(index.add_batch(batch_index, {page}));
    const std::vector<IndexEntry>& roots = index.get_list(RowKind::order).roots;
    ASSERT_LE(roots.size(), level_count * PageIndex::fanout);
    uint64_t next_number = 0;
    for (const IndexEntry& root : roots)
      ASSERT_EQ(root.summary.number, std::exchange(next_number, root.get_end_number()));
    ASSERT_EQ(next_number, (batch_index + 1) * max_batch_page_count);
  }
}

}  // namespace
}  // namespace tuvalo::gateway
