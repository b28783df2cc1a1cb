// A timeout that stays a quarter above the longest delay of the last 25 to 50 s, within fixed bounds. That is 500 to
// 1,000 rounds, so whatever the distribution of delays, fewer than about 1 in 1,000 exceed it.
#pragma once

#include <algorithm>
#include <utility>

#include "util/time.hpp"

namespace tuvalo::health {

class AdaptiveTimeout {
 public:
  AdaptiveTimeout(Duration min_timeout, Duration max_timeout) : min_timeout_(min_timeout), max_timeout_(max_timeout) {}

  // A delay that not even the upper bound covers is a fault, and says nothing about normal delays.
  void add_sample(Instant now, Duration delay, Duration allowance) {
    if (now >= window_end_) {
      previous_peak_ = std::exchange(peak_, {});
      window_end_ = now + window;
    }
    if (delay <= max_timeout_ + allowance) peak_ = std::max(peak_, delay);
  }

  // `allowance` raises both bounds. The samples already include it.
  Duration get_timeout(Duration allowance) const {
    return std::clamp(std::max(peak_, previous_peak_) * 5 / 4, min_timeout_ + allowance, max_timeout_ + allowance);
  }

 private:
  static constexpr Duration window = 25s;

  Duration min_timeout_;
  Duration max_timeout_;
  Duration peak_{};
  Duration previous_peak_{};
  Instant window_end_;
};

}  // namespace tuvalo::health
