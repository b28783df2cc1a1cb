// Always-on assertion for broken invariants. Bad input is reported through Result, never asserted.
#pragma once

namespace tuvalo {

[[noreturn]] void fail_assertion(const char* condition, const char* file, int line);

}  // namespace tuvalo

#define TUVALO_ASSERT(...)                                      \
  (__builtin_expect(static_cast<bool>(__VA_ARGS__), 1) ? void() \
                                                       : ::tuvalo::fail_assertion(#__VA_ARGS__, __FILE__, __LINE__))
