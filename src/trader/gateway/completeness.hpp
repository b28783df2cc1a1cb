// Decides whether a page of a list has every row that its request asked for.
#pragma once

#include "gateway/order_store.hpp"
#include "gateway/paging.hpp"

namespace tuvalo::gateway {

// A request, and how far the rows of its reply reach.
struct PageExtent {
  Page page;
  // Present if the page is full: the id of its last row, or of its first if it holds the newest rows.
  std::optional<uint64_t> boundary_id;

  template <class Row>
  static PageExtent create(const Page& page, const std::vector<Row>& rows) {
    if (rows.empty() || rows.size() < page.row_count) return {page, std::nullopt};
    return {page, page.has_start ? rows.back().id : rows.front().id};
  }

  // Whether some of the `missing` rows could belong on the page, or on an earlier one of the request.
  bool may_lack_rows(const MissingRows& missing) const;
};

// Rows that a list lacks, and the answer to a request whose page could have some of them.
struct MissingRange {
  MissingRows rows;
  ApiError error;
};

MissingRange describe_evicted_rows(const MissingRows& rows);
// The rows of `kinds` that a request for `page` could lack: those of a history gap, and those that `store` has evicted.
std::vector<MissingRange> list_missing_ranges(const OrderStore& store, const std::vector<RowKind>& kinds,
                                              const Page& page);
[[nodiscard]] ApiResult<> check_completeness(const std::vector<MissingRange>& ranges, const PageExtent& extent);
// Whether the account may have had orders that `store` never learned of.
bool has_missing_orders(const OrderStore& store);

}  // namespace tuvalo::gateway
