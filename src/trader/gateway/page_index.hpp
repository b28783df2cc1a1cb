// A tree of summaries over the pages of a RowArchive. Its complete nodes are on disk, so its memory grows only with the
// logarithm of the number of batches.
#pragma once

#include <functional>

#include "gateway/missing_rows.hpp"

namespace tuvalo::gateway {

inline constexpr uint64_t max_batch_page_count = 1 << 16;

// Of one page, or of one list's pages under a node.
struct PageSummary {
  uint64_t number = 0;  // The (first) batch's index times max_batch_page_count, plus the page's index in the batch.
  RowKind list = RowKind::order;
  uint32_t row_count = 0;
  MissingRows range;
  uint64_t min_order_id = UINT64_MAX;
  uint64_t max_order_id = 0;
  uint64_t market_mask = 0;  // A bit for each market id modulo 64.
  uint8_t kind_mask = 0;     // A bit for each RowKind.
  TUVALO_FIELDS(number, list, row_count, range, min_order_id, max_order_id, market_mask, kind_mask)

  uint64_t get_batch_index() const { return number / max_batch_page_count; }
};

// Level 0 is a page, level 1 a batch, and each further level has PageIndex::fanout nodes of the level below it.
struct IndexEntry {
  uint8_t level = 0;
  PageSummary summary;

  // All its pages have lower numbers.
  uint64_t get_end_number() const;
};

// Not thread-safe.
class PageIndex {
 public:
  static constexpr uint64_t fanout = 8;

  // Reads the children of the node of `level` that starts at `batch_index`.
  using NodeReader = std::function<Result<std::vector<PageSummary>>(uint8_t level, uint64_t batch_index)>;

  struct Node {
    uint8_t level = 0;
    uint64_t batch_index = 0;
    std::vector<PageSummary> children;
  };
  // What the caller must write together with the batch.
  struct Changes {
    std::vector<Node> added_nodes;
    std::vector<uint64_t> removed_page_numbers;
  };
  struct List {
    std::vector<IndexEntry> roots;  // Ascending. Together they have every page.
    uint64_t first_number = 0;      // Lower pages are removed.
    uint64_t row_count = 0;
    std::optional<MissingRows> removed_rows;
    uint64_t removal_batch_index = 0;  // Of the batch that last caused a removal.
  };

  // Past `max_row_count` rows of a list, the oldest pages are removed.
  PageIndex(NodeReader read_node, uint64_t max_row_count)
      : read_node_(std::move(read_node)), max_row_count_(max_row_count) {}

  // `batch_index` is the next one, or replaces the batches from there on, which must not be under a complete node.
  [[nodiscard]] Result<Changes> add_batch(uint64_t batch_index, const std::vector<PageSummary>& pages);
  const List& get_list(RowKind kind) const { return lists_.at(kind); }

 private:
  Node complete_node(uint8_t level, uint64_t batch_index);
  void add_roots(uint8_t level, uint64_t batch_index, const std::vector<PageSummary>& children);
  Result<> remove_oldest_pages(RowKind kind, uint64_t batch_index, std::vector<uint64_t>& removed_numbers);

  NodeReader read_node_;
  uint64_t max_row_count_;
  uint64_t batch_count_ = 0;
  std::map<RowKind, List> lists_{{RowKind::order, {}}, {RowKind::trade, {}}, {RowKind::income, {}}};
};

}  // namespace tuvalo::gateway
