// Integer arithmetic with explicit rounding. Every divisor is positive.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/trading.hpp"

namespace tuvalo::exchange {

using Wide = __int128;

inline constexpr int64_t bps_scale = 10'000;
inline constexpr int64_t ppm_scale = 1'000'000;
inline constexpr int64_t ppb_scale = 1'000'000'000;
// The fixed-point scale of ratios that are only ranked or compared.
inline constexpr int64_t ratio_scale = 1 << 20;

constexpr Wide multiply(int64_t left, int64_t right) { return Wide{left} * right; }

constexpr Wide divide_down(Wide dividend, Wide divisor) {
  // A 128-bit division is a library call, while a 64-bit division by a constant is a multiplication.
  if (((dividend | divisor) >> 64) == 0) return static_cast<uint64_t>(dividend) / static_cast<uint64_t>(divisor);
  if (((~dividend | divisor) >> 64) == 0)
    return ~Wide{static_cast<uint64_t>(~dividend) / static_cast<uint64_t>(divisor)};
  return (dividend < 0 ? dividend - divisor + 1 : dividend) / divisor;
}

constexpr Wide divide_up(Wide dividend, Wide divisor) { return divide_down(dividend + divisor - 1, divisor); }

constexpr int64_t clamp_to(Wide value, int64_t low, int64_t high) {
  const auto narrow = static_cast<int64_t>(value);
  if (narrow != value) [[unlikely]]
    return value < 0 ? low : high;
  return std::clamp(narrow, low, high);
}

constexpr protocol::Money saturate_money(Wide value) { return protocol::Money(clamp_to(value, -INT64_MAX, INT64_MAX)); }

// floor(`value` x `numerator` / `denominator`) through 256 bits, for 0 <= `numerator` <= `denominator`.
Wide scale_down(Wide value, Wide numerator, Wide denominator);

// Whether `a` x `b` >= `c` x `d`, through 256 bits.
bool is_product_at_least(Wide a, Wide b, Wide c, Wide d);

}  // namespace tuvalo::exchange
