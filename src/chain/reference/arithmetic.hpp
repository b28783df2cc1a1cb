// Integer arithmetic that cannot overflow, with explicit rounding. Every denominator is positive.
#pragma once

#include <boost/multiprecision/cpp_int.hpp>

namespace tuvalo::reference {

using Integer = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;

inline const Integer billion = 1'000'000'000;

inline Integer raise_two(unsigned exponent) { return Integer(1) << exponent; }

inline Integer round_down(const Integer& numerator, const Integer& denominator) {
  const Integer quotient = numerator / denominator;
  return quotient * denominator > numerator ? quotient - 1 : quotient;
}

inline Integer round_up(const Integer& numerator, const Integer& denominator) {
  return -round_down(-numerator, denominator);
}

}  // namespace tuvalo::reference
