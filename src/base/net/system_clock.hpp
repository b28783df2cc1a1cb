// The clocks of a real process.
#pragma once

#include <ctime>

#include "util/time.hpp"

namespace tuvalo::net {

class SystemClock final : public Clock {
 public:
  // Unlike steady_clock, it runs while the host is suspended, so the age of a block includes that time.
  Instant get_now() const override {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return Instant(std::chrono::seconds(time.tv_sec) +
                   std::chrono::floor<Duration>(std::chrono::nanoseconds(time.tv_nsec)));
  }
  uint64_t get_wall_time_ms() const override { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }
};

}  // namespace tuvalo::net
