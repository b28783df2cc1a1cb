// Integer arithmetic that cannot overflow, with explicit rounding.
#pragma once

#include <compare>
#include <concepts>
#include <cstdint>
#include <memory>

namespace tuvalo::reference {

// An unbounded integer. Values outside 64 bits are rare, and use boost::multiprecision::cpp_int, which is ten times
// slower. Division truncates toward zero.
class Integer {
 public:
  // NOLINTBEGIN(google-explicit-constructor): it stands in for the built-in integers.
  Integer() = default;
  template <std::integral Value>
    requires(sizeof(Value) < sizeof(int64_t) || (sizeof(Value) == sizeof(int64_t) && std::signed_integral<Value>))
  Integer(Value value) : small_(value) {}
  Integer(uint64_t value) : Integer(static_cast<__int128>(value)) {}
  Integer(__int128 value);
  // NOLINTEND(google-explicit-constructor)
  Integer(const Integer& other) : small_(other.small_), large_(other.large_ ? copy_large(other) : nullptr) {}
  Integer(Integer&& other) noexcept = default;
  Integer& operator=(const Integer& other) { return *this = Integer(other); }
  Integer& operator=(Integer&& other) noexcept = default;
  ~Integer() = default;

  // Saturates.
  explicit operator int64_t() const { return small_; }
  int sign() const { return static_cast<int>(small_ > 0) - static_cast<int>(small_ < 0); }

  friend Integer operator+(const Integer& left, const Integer& right) {
    int64_t sum = 0;
    if (are_small(left, right) && !__builtin_add_overflow(left.small_, right.small_, &sum)) return sum;
    return compute_large(left, '+', right);
  }
  friend Integer operator-(const Integer& left, const Integer& right) {
    int64_t difference = 0;
    if (are_small(left, right) && !__builtin_sub_overflow(left.small_, right.small_, &difference)) return difference;
    return compute_large(left, '-', right);
  }
  friend Integer operator*(const Integer& left, const Integer& right) {
    int64_t product = 0;
    if (are_small(left, right) && !__builtin_mul_overflow(left.small_, right.small_, &product)) return product;
    return compute_large(left, '*', right);
  }
  friend Integer operator/(const Integer& left, const Integer& right) {
    if (are_small(left, right) && right.small_ > 0) return left.small_ / right.small_;
    return compute_large(left, '/', right);
  }
  friend Integer operator%(const Integer& left, const Integer& right) { return left - left / right * right; }
  friend Integer operator-(const Integer& value) { return 0 - value; }
  friend Integer abs(const Integer& value) { return value.sign() < 0 ? -value : value; }
  Integer& operator+=(const Integer& other) { return *this = *this + other; }
  Integer& operator-=(const Integer& other) { return *this = *this - other; }
  Integer& operator*=(const Integer& other) { return *this = *this * other; }
  Integer& operator/=(const Integer& other) { return *this = *this / other; }
  Integer& operator%=(const Integer& other) { return *this = *this % other; }

  friend std::strong_ordering operator<=>(const Integer& left, const Integer& right) {
    return are_small(left, right) ? left.small_ <=> right.small_ : compute_large(left, '-', right).sign() <=> 0;
  }
  friend bool operator==(const Integer& left, const Integer& right) { return std::is_eq(left <=> right); }

 private:
  struct Large;
  struct LargeDeleter {
    void operator()(const Large* large) const;
  };

  static bool are_small(const Integer& left, const Integer& right) { return !left.large_ && !right.large_; }
  static const Large* copy_large(const Integer& value);
  [[gnu::cold]] static Integer compute_large(const Integer& left, char operation, const Integer& right);

  int64_t small_ = 0;                                 // The value, clamped to 64 bits.
  std::unique_ptr<const Large, LargeDeleter> large_;  // Null if `small_` is exact.
};

inline constexpr int64_t billion = 1'000'000'000;

inline Integer raise_two(unsigned exponent) {
  return exponent < 63 ? Integer(int64_t{1} << exponent) : raise_two(62) * raise_two(exponent - 62);
}

// These require a positive `denominator`.
inline Integer round_down(const Integer& numerator, const Integer& denominator) {
  return (numerator.sign() < 0 ? numerator - denominator + 1 : numerator) / denominator;
}
inline Integer round_up(const Integer& numerator, const Integer& denominator) {
  return (numerator.sign() > 0 ? numerator + denominator - 1 : numerator) / denominator;
}

}  // namespace tuvalo::reference
