// The exponential average of the rate at which a count grows.
#pragma once

#include <cmath>
#include <utility>

#include "util/time.hpp"

namespace tuvalo::flow {

class RateMeter {
 public:
  explicit RateMeter(Duration time_constant) : time_constant_(time_constant) {}

  // `elapsed` is the positive time since the previous call.
  void update(Duration elapsed, int64_t count) {
    const double sample = static_cast<double>(count - std::exchange(count_, count)) / (elapsed / 1.0s);
    per_second_ -= std::expm1(-1.0 * elapsed / time_constant_) * (sample - per_second_);
  }
  void set_time_constant(Duration time_constant) { time_constant_ = time_constant; }
  // Leaves the rate as it is.
  void set_count(int64_t count) { count_ = count; }
  int64_t get_count() const { return count_; }
  double get_rate() const { return per_second_; }

 private:
  Duration time_constant_;
  int64_t count_ = 0;
  double per_second_ = 0;
};

}  // namespace tuvalo::flow
