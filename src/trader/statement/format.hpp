// A statement as text. JSON and CSV hold exact integers: ticks, lots and micro-USD. The table holds decimals.
#pragma once

#include <boost/json/object.hpp>

#include "statement/statement.hpp"

namespace tuvalo::statement {

TUVALO_NAMED_ENUM(Format, table, json, csv)

// Accepts any letter case.
[[nodiscard]] Result<Format> parse_format(std::string_view text);

std::string format_entries(std::span<const Entry> entries, const protocol::Genesis& genesis, Format format);

// One JSON object, without the fields that depend on the account's other trades.
boost::json::object describe_disclosed_entry(const Entry& entry, const protocol::Genesis& genesis);

}  // namespace tuvalo::statement
