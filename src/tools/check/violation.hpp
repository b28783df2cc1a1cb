// The promises that a check can find broken. docs/benchmarking.md lists the checks behind each.
#pragma once

#include "util/result.hpp"

namespace tuvalo::check {

enum class Promise : uint8_t {
  finality = 1,     // P1: a saved trade stays, and no height has two blocks.
  determinism = 2,  // P2: every validator computes the same correct result.
  no_silence = 3,   // P3: every order gets a truthful answer.
  honest_halt = 4,  // P4: without a quorum blocks stop, and reads show their age.
};

template <class... Args>
[[nodiscard]] tl::unexpected<Error> make_violation(Promise promise, fmt::format_string<Args...> format,
                                                   Args&&... args) {
  return make_error("P{} violated: {}", static_cast<int>(promise), fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace tuvalo::check
