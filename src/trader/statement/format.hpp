// A statement as text. JSON and CSV hold each value as an integer (ticks, lots or micro-USD) and as an exact decimal.
#pragma once

#include <boost/json/object.hpp>

#include "statement/statement.hpp"
#include "util/text_table.hpp"

namespace tuvalo::statement {

TUVALO_NAMED_ENUM(Format, table, json, csv)

// Accepts any letter case.
[[nodiscard]] Result<Format> parse_format(std::string_view text);

// Takes YYYY-MM-DD, optionally followed by THH:MM:SS and an offset. Without an offset the time is UTC.
[[nodiscard]] Result<TimeRange> parse_time_range(const std::string& text);
std::span<const Entry> select_entries(std::span<const Entry> entries, TimeRange range);

// Formats entries as they arrive. A table's columns depend on all of its rows, so its text comes at the end.
class EntryFormatter {
 public:
  explicit EntryFormatter(Format format) : format_(format) {}

  std::string format_entry(const Entry& entry, const api::MarketDirectory& markets);
  std::string format_end() const;

  uint64_t get_entry_count() const { return entry_count_; }
  std::string format_totals() const;

 private:
  Format format_;
  uint64_t entry_count_ = 0;
  protocol::Money realized_pnl_;
  protocol::Money fees_;
  protocol::Money funding_;
  std::vector<TableRow> table_rows_;
};

std::string format_entries(std::span<const Entry> entries, const api::MarketDirectory& markets, Format format);

// One JSON object, without the fields that depend on the account's other trades.
boost::json::object describe_disclosed_entry(const Entry& entry, const api::MarketDirectory& markets);

}  // namespace tuvalo::statement
