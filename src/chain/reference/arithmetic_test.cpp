#include "reference/arithmetic.hpp"

#include <gtest/gtest.h>

namespace tuvalo::reference {
namespace {

using Wide = __int128;

void expect_same_results(Wide left, Wide right) {
  EXPECT_TRUE(Integer(left) + right == left + right);
  EXPECT_TRUE(Integer(left) - right == left - right);
  EXPECT_TRUE((Integer(left) <=> right) == (left <=> right));
  if (Wide product = 0; !__builtin_mul_overflow(left, right, &product)) {
    EXPECT_TRUE(Integer(left) * right == product);
  }
  if (right == 0) return;
  EXPECT_TRUE(Integer(left) * right / right == left);
  EXPECT_TRUE(Integer(left) / right == left / right);
  EXPECT_TRUE(Integer(left) % right == left % right);
  if (right < 0) return;
  EXPECT_TRUE(round_down(left, right) == left / right - static_cast<int>(left % right < 0));
  EXPECT_TRUE(round_up(left, right) == left / right + static_cast<int>(left % right > 0));
}

TEST(Integer, AgreesWith128BitArithmeticAroundTheLimitsOf64Bits) {
  std::vector<Wide> values;
  for (const int exponent : {0, 2, 31, 32, 62, 63, 64, 100}) {
    for (const int offset : {-1, 0, 1}) {
      for (const int sign : {-1, 1}) values.push_back(sign * (Wide{1} << exponent) + offset);
    }
  }
  for (const Wide left : values) {
    for (const Wide right : values) expect_same_results(left, right);
  }
}

TEST(Integer, SaturatesWhenNarrowed) {
  EXPECT_EQ(static_cast<int64_t>(raise_two(200)), INT64_MAX);
  EXPECT_EQ(static_cast<int64_t>(-raise_two(200)), INT64_MIN);
  EXPECT_EQ(static_cast<int64_t>(raise_two(200) / raise_two(190)), 1'024);
  EXPECT_TRUE(Integer(UINT64_MAX) + 1 == raise_two(64));
}

}  // namespace
}  // namespace tuvalo::reference
