// A rate limit with a burst allowance, in integers.
#pragma once

#include <algorithm>

#include "util/time.hpp"

namespace tuvalo::flow {

struct Quota {
  int64_t per_second = 1;
  int64_t burst = 1;
};

// Starts full. It stores only the time at which it is full again (the generic cell rate algorithm).
class TokenBucket {
 public:
  // Zero if a token is available.
  Duration get_wait(const Quota& quota, Instant now) const {
    const auto wait = full_at_ - now.time_since_epoch() - get_cost(quota, quota.burst - 1);
    return std::max(Duration::zero(), std::chrono::ceil<Duration>(wait));
  }
  bool is_empty(const Quota& quota, Instant now) const { return get_wait(quota, now) > Duration::zero(); }

  // May overdraw the bucket.
  void take(const Quota& quota, Instant now, int64_t token_count = 1) {
    full_at_ = std::max<std::chrono::nanoseconds>(full_at_, now.time_since_epoch()) + get_cost(quota, token_count);
  }

 private:
  static std::chrono::nanoseconds get_cost(const Quota& quota, int64_t token_count) {
    return std::chrono::nanoseconds(1'000'000'000 / quota.per_second) * token_count;
  }

  std::chrono::nanoseconds full_at_{};
};

}  // namespace tuvalo::flow
