#include "ingress/wait_queue.hpp"

namespace tuvalo::ingress {
namespace {

// In overload. With a promise's delay, both stay below the 200 ms after which the SDK moves and sends again.
constexpr Duration order_timeout = 40ms;
constexpr Duration priority_timeout = 140ms;
// A microburst of 60,000 orders drains in 360 ms if 60,000 a second follow it and the cluster carries 225,000. It is
// also how long overload lasts after the last slow order.
constexpr Duration max_burst_duration = 500ms;

}  // namespace

bool WaitQueue::check_timeout(Instant now) {
  const WaitingOrder& oldest = orders_.front();
  const Duration delay = now - oldest.arrival_time;
  if (delay <= order_timeout) {
    slow_since_.reset();
    return false;
  }
  if (!slow_since_) slow_since_ = now;
  if (now - *slow_since_ < max_burst_duration && now >= overload_end_time_) return false;
  overload_end_time_ = now + max_burst_duration;
  return !oldest.is_priority || delay > priority_timeout;
}

void WaitQueue::pop_oldest() {
  orders_.pop_front();
  if (orders_.empty()) slow_since_.reset();
}

}  // namespace tuvalo::ingress
