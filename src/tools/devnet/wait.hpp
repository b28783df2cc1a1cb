// Polling, for tools and tests that watch other processes.
#pragma once

#include <functional>
#include <thread>

#include "util/time.hpp"

namespace tuvalo::devnet {

// Returns false if `condition` is still false after `timeout`.
inline bool wait_until(Duration timeout, const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

}  // namespace tuvalo::devnet
