#include "gateway/page_index.hpp"

#include "util/assert.hpp"

namespace tuvalo::gateway {
namespace {

// Under a node of `level`, which is at least 1.
uint64_t get_batch_count(uint8_t level) {
  uint64_t batch_count = 1;
  for (; level > 1; --level) batch_count *= PageIndex::fanout;
  return batch_count;
}

}  // namespace

uint64_t IndexEntry::get_end_number() const {
  return summary.number + (level == 0 ? 1 : get_batch_count(level) * max_batch_page_count);
}

Result<PageIndex::Changes> PageIndex::add_batch(uint64_t batch_index, const std::vector<PageSummary>& pages) {
  TUVALO_ASSERT(batch_index == batch_count_ ||
                (batch_index < batch_count_ && batch_index / fanout == (batch_count_ - 1) / fanout));
  Changes changes;
  // A node is complete only once a later batch follows it, since its last batch can be replaced until then.
  if (batch_index == batch_count_ && batch_index > 0) {
    for (uint8_t level = 2; batch_index % get_batch_count(level) == 0; ++level)
      changes.added_nodes.push_back(complete_node(level, batch_index - get_batch_count(level)));
  }
  batch_count_ = batch_index + 1;
  for (auto& [kind, list] : lists_) {
    for (; !list.roots.empty() && list.roots.back().summary.get_batch_index() >= batch_index; list.roots.pop_back())
      list.row_count -= list.roots.back().summary.row_count;
    TUVALO_TRY(remove_oldest_pages(kind, batch_index, changes.removed_page_numbers));
  }
  for (const PageSummary& page : pages) lists_[page.list].row_count += page.row_count;
  add_roots(1, batch_index, pages);
  return changes;
}

PageIndex::Node PageIndex::complete_node(uint8_t level, uint64_t batch_index) {
  Node node{level, batch_index, {}};
  for (auto& [kind, list] : lists_) {
    for (; !list.roots.empty() && list.roots.back().level < level; list.roots.pop_back())
      node.children.push_back(list.roots.back().summary);
  }
  add_roots(level, batch_index, node.children);
  return node;
}

void PageIndex::add_roots(uint8_t level, uint64_t batch_index, const std::vector<PageSummary>& children) {
  const uint64_t number = batch_index * max_batch_page_count;
  for (const PageSummary& child : children) {
    std::vector<IndexEntry>& roots = lists_[child.list].roots;
    if (roots.empty() || roots.back().summary.number != number)
      roots.push_back({level, {.number = number, .list = child.list, .range = child.range}});
    PageSummary& root = roots.back().summary;
    root.row_count += child.row_count;
    root.range.merge(child.range);
    root.min_order_id = std::min(root.min_order_id, child.min_order_id);
    root.max_order_id = std::max(root.max_order_id, child.max_order_id);
    root.market_mask |= child.market_mask;
    root.kind_mask |= child.kind_mask;
  }
}

Result<> PageIndex::remove_oldest_pages(RowKind kind, uint64_t batch_index, std::vector<uint64_t>& removed_numbers) {
  List& list = lists_.at(kind);
  while (list.row_count > max_row_count_) {
    const uint64_t oldest_batch_index = list.first_number / max_batch_page_count;
    for (const PageSummary& page : TUVALO_TRY(read_node_(1, oldest_batch_index))) {
      if (page.list != kind || page.number < list.first_number) continue;
      list.first_number = page.number + 1;
      list.row_count -= page.row_count;
      list.removed_rows.emplace(list.removed_rows.value_or(page.range)).merge(page.range);
      list.removal_batch_index = batch_index;
      removed_numbers.push_back(page.number);
      if (list.row_count <= max_row_count_) return {};
    }
    list.first_number = (oldest_batch_index + 1) * max_batch_page_count;
  }
  return {};
}

}  // namespace tuvalo::gateway
