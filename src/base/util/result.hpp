// The result type for bad input and operating faults. Hot paths use a per-module enum as the error type.
#pragma once

#include <fmt/core.h>

#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace tuvalo {

// An error whose message names the cause, for an operator or a user.
struct Error {
  std::string message;
};

template <class T = void, class E = Error>
using Result = tl::expected<T, E>;

template <class... Args>
[[nodiscard]] tl::unexpected<Error> make_error(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Error{fmt::format(format, std::forward<Args>(args)...)});
}

}  // namespace tuvalo

// Evaluates to the value of a Result, or returns its error from the enclosing function.
#define TUVALO_TRY(...)                                                    \
  ({                                                                       \
    auto&& try_result = (__VA_ARGS__);                                     \
    if (!try_result) return tl::unexpected(std::move(try_result.error())); \
    ::tuvalo::take_value(try_result);                                      \
  })

namespace tuvalo {

template <class T, class E>
T take_value([[maybe_unused]] tl::expected<T, E>& result) {
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace tuvalo
