// Aligns rows of text for a terminal. Control characters become '?', so a cell cannot move the cursor.
#pragma once

#include <string>
#include <vector>

namespace tuvalo {

using TableRow = std::vector<std::string>;

// `alignments` has one character per column, '<' for left or '>' for right. A row may have fewer cells.
std::string format_table(std::string_view alignments, const std::vector<TableRow>& rows);

}  // namespace tuvalo
