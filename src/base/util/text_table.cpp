#include "util/text_table.hpp"

#include <algorithm>

namespace tuvalo {
namespace {

size_t count_code_points(std::string_view text) {
  return std::ranges::count_if(text, [](unsigned char byte) { return (byte & 0xc0) != 0x80; });
}

std::string replace_control_characters(std::string_view text) {
  std::string printable;
  for (const unsigned char byte : text) {
    const bool is_c1_control = printable.ends_with('\xc2') && byte < 0xa0;
    if (is_c1_control) printable.pop_back();
    printable += is_c1_control || byte < ' ' || byte == 0x7f ? '?' : static_cast<char>(byte);
  }
  return printable;
}

}  // namespace

std::string format_table(std::string_view alignments, const std::vector<TableRow>& rows) {
  std::vector<size_t> widths(alignments.size());
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths.at(column) = std::max(widths.at(column), count_code_points(row[column]));
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      const std::string padding(widths[column] - count_code_points(row[column]), ' ');
      const std::string cell = replace_control_characters(row[column]);
      line += (alignments[column] == '>' ? padding + cell : cell + padding) + "  ";
    }
    text += line.erase(line.find_last_not_of(' ') + 1) + '\n';
  }
  return text;
}

}  // namespace tuvalo
