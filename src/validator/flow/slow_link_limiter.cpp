#include "flow/slow_link_limiter.hpp"

#include <algorithm>
#include <utility>

namespace tuvalo::flow {
namespace {

// Longer than the gap that a failed leader causes.
constexpr Duration stall_age = 300ms;
constexpr Duration sample_interval = 100ms;
constexpr int min_delivery_sample_count = 4;
// Once limited, a lane drains at these ages, and resumes below half of them. Both are on top of what the path's delay
// explains.
constexpr Duration drain_order_age = 150ms;
constexpr Duration drain_block_age = 300ms;
constexpr double min_orders_per_second = 20;
constexpr double growth_per_second = 0.5;
constexpr double burst_seconds = 0.05;
constexpr Duration max_unused_duration = 2s;
// Unequal path delays can pass for a queue for good. A link that is still slow is detected again.
constexpr Duration max_limited_duration = 20s;

}  // namespace

bool SlowLinkLimiter::detect_slow_link(Duration elapsed, const LinkProgress& link) {
  if (link.oldest_age < stall_age || link.finalized_block_age < stall_age) {
    stall_.reset();
    return false;
  }
  if (!stall_) stall_ = {.first_delivered_count = link.delivered_count, .delivered_count = link.delivered_count};
  stall_->duration += elapsed;
  if (link.delivered_count > stall_->delivered_count && stall_->duration >= stall_->next_sample_time) {
    ++stall_->delivery_sample_count;
    stall_->next_sample_time = stall_->duration + sample_interval;
  }
  stall_->delivered_count = link.delivered_count;
  return stall_->delivery_sample_count >= min_delivery_sample_count;
}

Duration SlowLinkLimiter::measure_path_delay(const LinkProgress& link) {
  const LinkProgress previous = std::exchange(previous_link_, link);
  if (link.delivered_count > previous.delivered_count && previous.delivered_count >= first_limited_count_)
    path_delay_ = std::min(path_delay_.value_or(Duration::max()), previous.oldest_age);
  return path_delay_.value_or(0us);
}

std::optional<int64_t> SlowLinkLimiter::update_limit(Duration elapsed, const LinkProgress& link) {
  limited_duration_ += elapsed;
  if (limited_duration_ >= max_limited_duration) orders_per_second_.reset();
  if (!orders_per_second_) {
    limited_duration_ = {};
    if (!detect_slow_link(elapsed, link)) return std::nullopt;
    orders_per_second_ =
        static_cast<double>(link.delivered_count - stall_->first_delivered_count) / (stall_->duration / 1.0s);
    stall_.reset();
    admission_limit_ = static_cast<double>(link.admitted_count);
    first_limited_count_ = link.admitted_count;
    previous_link_ = link;
    path_delay_.reset();
  }
  double& rate = *orders_per_second_;
  const Duration path_delay = measure_path_delay(link);
  const int divisor = is_draining_ ? 2 : 1;
  const bool must_drain = link.oldest_age >= drain_order_age / divisor + 2 * path_delay ||
                          link.finalized_block_age >= drain_block_age / divisor + 4 * path_delay;
  if (must_drain && !is_draining_) rate = std::max(rate / 2, min_orders_per_second);
  is_draining_ = must_drain;
  const auto admitted = static_cast<double>(link.admitted_count);
  if (is_draining_) {
    unused_duration_ = {};
    admission_limit_ = std::min(admission_limit_, admitted);
    return static_cast<int64_t>(admission_limit_);
  }
  const double seconds = std::chrono::duration<double>(elapsed).count();
  const double max_limit = admitted + 2 + rate * burst_seconds;
  unused_duration_ = admission_limit_ < admitted + 1 ? 0us : unused_duration_ + elapsed;
  admission_limit_ = std::min(admission_limit_ + rate * seconds, max_limit);
  rate *= 1 + growth_per_second * seconds;
  if (unused_duration_ >= max_unused_duration) orders_per_second_.reset();
  return static_cast<int64_t>(admission_limit_);
}

}  // namespace tuvalo::flow
