#include "util/text_table.hpp"

#include <gtest/gtest.h>

namespace tuvalo {
namespace {

TEST(TextTableTest, AlignsColumnsByCodePoints) {
  EXPECT_EQ(format_table("<><", {{"NAME", "N", "NOTE"}, {"Zürich", "120", "up"}, {"a"}}),
            "NAME      N  NOTE\n"
            "Zürich  120  up\n"
            "a\n");
}

TEST(TextTableTest, ReplacesControlCharacters) {
  EXPECT_EQ(format_table("<", {{"a\x1b[2J\n\u009b\u00a3"}}), "a?[2J??\u00a3\n");
}

}  // namespace
}  // namespace tuvalo
