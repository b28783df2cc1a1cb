// A statement as text. JSON and CSV hold each value as an integer (ticks, lots or micro-USD) and as an exact decimal.
#pragma once

#include <boost/json/object.hpp>

#include "statement/statement.hpp"

namespace tuvalo::statement {

TUVALO_NAMED_ENUM(Format, table, json, csv)

// Accepts any letter case.
[[nodiscard]] Result<Format> parse_format(std::string_view text);

// The milliseconds that a date or a time spans, both included.
struct TimeRange {
  int64_t first_ms = 0;
  int64_t last_ms = INT64_MAX;
};

// Takes YYYY-MM-DD, optionally followed by THH:MM:SS and an offset. Without an offset the time is UTC.
[[nodiscard]] Result<TimeRange> parse_time_range(const std::string& text);
std::span<const Entry> select_entries(std::span<const Entry> entries, TimeRange range);

std::string format_entries(std::span<const Entry> entries, const api::MarketDirectory& markets, Format format);

// One JSON object, without the fields that depend on the account's other trades.
boost::json::object describe_disclosed_entry(const Entry& entry, const api::MarketDirectory& markets);

}  // namespace tuvalo::statement
