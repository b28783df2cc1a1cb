// An integer that does not convert to or from other types implicitly.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstddef>
#include <tuple>

namespace tuvalo {

template <class Tag, class T>
struct StrongInt {
  T value{};

  constexpr StrongInt() = default;
  constexpr explicit StrongInt(T initial_value) : value(initial_value) {}

  auto get_fields() { return std::tie(value); }
  auto get_fields() const { return std::tie(value); }

  friend constexpr auto operator<=>(StrongInt, StrongInt) = default;
  friend constexpr StrongInt operator+(StrongInt left, StrongInt right) { return StrongInt(left.value + right.value); }
  friend constexpr StrongInt operator-(StrongInt left, StrongInt right) { return StrongInt(left.value - right.value); }
  friend constexpr StrongInt operator+(StrongInt left, T offset) { return StrongInt(left.value + offset); }
  friend constexpr StrongInt operator-(StrongInt left, T offset) { return StrongInt(left.value - offset); }
  constexpr StrongInt operator-() const { return StrongInt(-value); }
  constexpr StrongInt& operator+=(StrongInt other) { return *this = *this + other; }
  constexpr StrongInt& operator-=(StrongInt other) { return *this = *this - other; }
  constexpr StrongInt& operator++() { return *this = *this + 1; }
  friend size_t hash_value(StrongInt number) { return static_cast<size_t>(number.value); }
};

}  // namespace tuvalo

template <class Tag, class T>
struct fmt::formatter<tuvalo::StrongInt<Tag, T>> : fmt::formatter<T> {
  auto format(tuvalo::StrongInt<Tag, T> number, auto& context) const {
    return fmt::formatter<T>::format(number.value, context);
  }
};
