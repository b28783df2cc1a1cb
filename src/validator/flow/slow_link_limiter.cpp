#include "flow/slow_link_limiter.hpp"

#include <algorithm>
#include <utility>

namespace tuvalo::flow {
namespace {

// Longer than the gap that a failed leader causes.
constexpr Duration stall_age = 300ms;
constexpr Duration sample_interval = 100ms;
constexpr int min_delivery_sample_count = 4;
// Longer than the gap that a microburst causes.
constexpr Duration backlog_age = 400ms;
constexpr int64_t min_backlog_order_count = 128;
// Refusals can end a stall before it has enough samples. On a slow link the next one follows within this time.
constexpr Duration max_stall_interval = 1s;
// Once limited, a lane drains at these ages. It resumes when it is empty and the last block's age is below half of the
// second. Both are on top of what the path's round trip explains.
constexpr Duration drain_order_age = 150ms;
constexpr Duration drain_block_age = 300ms;
// The path's round trip is the least that was measured, and may rise by this part of the time since.
constexpr int64_t path_rise_divisor = 20;
constexpr double min_orders_per_second = 20;
constexpr double growth_per_second = 0.5;
constexpr double burst_seconds = 0.05;
constexpr Duration max_unused_duration = 2s;
// Faulty leaders also make orders and blocks late, so a limit lasts only while round trips keep showing a queue.
constexpr Duration min_queue_delay = 50ms;
constexpr Duration max_queueless_duration = 20s;

}  // namespace

bool SlowLinkLimiter::is_backlogged(const LinkProgress& link) const {
  return !link.is_quiet && std::min(link.oldest_age, link.finalized_block_age) >= backlog_age + 2 * path_round_trip_ &&
         link.admitted_count - link.delivered_count >= min_backlog_order_count;
}

bool SlowLinkLimiter::detect_slow_link(Duration elapsed, const LinkProgress& link) {
  const bool is_stalled = link.oldest_age >= stall_age && link.finalized_block_age >= stall_age;
  if (!is_stalled && (!stall_ || stall_->duration >= stall_->expiry_time)) {
    stall_.reset();
    return false;
  }
  if (!stall_) stall_ = {.first_delivered_count = link.delivered_count, .delivered_count = link.delivered_count};
  stall_->duration += elapsed;
  if (is_backlogged(link)) stall_->expiry_time = stall_->duration + max_stall_interval;
  if (is_stalled && link.delivered_count > stall_->delivered_count && stall_->duration >= stall_->next_sample_time) {
    ++stall_->delivery_sample_count;
    stall_->next_sample_time = stall_->duration + sample_interval;
  }
  stall_->delivered_count = link.delivered_count;
  return stall_->delivery_sample_count >= min_delivery_sample_count;
}

std::optional<int64_t> SlowLinkLimiter::update_limit(Duration elapsed, const LinkProgress& link) {
  if (path_round_trip_ == 0us) path_round_trip_ = link.round_trip;
  path_round_trip_ = std::min(path_round_trip_ + elapsed / path_rise_divisor, link.round_trip);
  queueless_duration_ = link.round_trip >= path_round_trip_ + min_queue_delay ? 0us : queueless_duration_ + elapsed;
  if (queueless_duration_ >= max_queueless_duration) orders_per_second_.reset();
  if (!orders_per_second_) {
    queueless_duration_ = {};
    if (!detect_slow_link(elapsed, link)) {
      if (is_backlogged(link)) return static_cast<int64_t>(admission_limit_);
      admission_limit_ = static_cast<double>(link.admitted_count);
      return std::nullopt;
    }
    orders_per_second_ =
        static_cast<double>(link.delivered_count - stall_->first_delivered_count) / (stall_->duration / 1.0s);
    stall_.reset();
    admission_limit_ = static_cast<double>(link.admitted_count);
    is_draining_ = false;
    unused_duration_ = {};
  }
  double& rate = *orders_per_second_;
  const bool must_drain = (is_draining_ ? link.delivered_count < link.admitted_count
                                        : link.oldest_age >= drain_order_age + 2 * path_round_trip_) ||
                          link.finalized_block_age >= drain_block_age / (is_draining_ ? 2 : 1) + 4 * path_round_trip_;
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
