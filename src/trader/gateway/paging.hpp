// Binance's paging. With a start, a page holds the first rows from there on, and without one the newest.
#pragma once

#include "gateway/markets.hpp"
#include "gateway/missing_rows.hpp"

namespace tuvalo::gateway {

inline constexpr uint64_t max_row_count = 1'500;
inline constexpr uint64_t max_skipped_row_count = 200'000;

struct Page {
  std::optional<protocol::MarketId> market;
  uint64_t first_id = 0;
  uint64_t start_time_ms = 0;
  uint64_t end_time_ms = 0;
  size_t row_count = 0;
  size_t skipped_row_count = 0;
  bool has_start = false;

  // `first_id_name` is the endpoint's cursor, if it has one.
  static ApiResult<Page> parse(const Markets& markets, const Parameters& parameters, uint64_t default_row_count,
                               std::string_view first_id_name = {}) {
    Page page;
    if (const Market* market = TUVALO_TRY(markets.find_symbol(parameters))) page.market = market->id;
    page.first_id = TUVALO_TRY(parameters.get_integer(first_id_name, UINT64_MAX, 0));
    page.start_time_ms = TUVALO_TRY(parameters.get_integer("startTime", UINT64_MAX, 0));
    page.end_time_ms = TUVALO_TRY(parameters.get_integer("endTime", UINT64_MAX, UINT64_MAX));
    page.row_count = TUVALO_TRY(parameters.get_integer("limit", max_row_count, default_row_count));
    const uint64_t page_number = TUVALO_TRY(parameters.get_integer("page", UINT32_MAX, 1));
    page.skipped_row_count = (std::max<uint64_t>(page_number, 1) - 1) * page.row_count;
    if (page.skipped_row_count > max_skipped_row_count) {
      return make_api_error(ErrorCode::invalid_parameter, "'page' can skip at most {} rows. Use a later 'startTime'.",
                            max_skipped_row_count);
    }
    page.has_start = parameters.find_any({first_id_name, "startTime"}).has_value();
    return page;
  }

  bool contains(std::optional<protocol::MarketId> row_market, uint64_t id, uint64_t time_ms) const {
    return (!market || market == row_market) && id >= first_id && time_ms >= start_time_ms && time_ms <= end_time_ms;
  }

  bool overlaps(const MissingRows& range) const {
    return start_time_ms <= range.end_time_ms && end_time_ms >= range.start_time_ms && first_id <= range.max_id;
  }

  size_t get_end_index() const { return skipped_row_count + row_count; }

  // Copies the page's rows from the ascending range `first` to `last`. `find_row` maps an element to a pointer to its
  // row, or to null if the row is outside the page.
  template <class Row, class Iterator, class FindRow>
  std::vector<Row> select(Iterator first, Iterator last, const FindRow& find_row) const {
    std::vector<Row> rows;
    for (size_t match_count = 0; first != last && rows.size() < row_count;) {
      const Row* row = find_row(has_start ? *first++ : *--last);
      if (row != nullptr && ++match_count > skipped_row_count) rows.push_back(*row);
    }
    if (!has_start) std::ranges::reverse(rows);
    return rows;
  }
};

}  // namespace tuvalo::gateway
