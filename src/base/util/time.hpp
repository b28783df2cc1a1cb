// Time values. State machines receive them as arguments and never read a clock.
#pragma once

#include <chrono>
#include <cstdint>

namespace tuvalo {

using Duration = std::chrono::microseconds;
// A point on the monotonic clock of one process.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using namespace std::chrono_literals;

class Clock {
 public:
  virtual ~Clock() = default;
  virtual Instant get_now() const = 0;
  // Milliseconds since the Unix epoch. It may jump in either direction.
  virtual uint64_t get_wall_time_ms() const = 0;
};

}  // namespace tuvalo
