#include "flow/stage_queue.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tuvalo::flow {
namespace {

// Only the least delay of a period counts, which removes the wait for a block and most scheduling noise.
constexpr Duration period = 48ms;
constexpr size_t min_risen_period_count = 3;
// Pressure ends this long after its last sign.
constexpr Duration pressure_duration = 300ms;

// The admission rate, as a multiple of the completion rate.
constexpr double min_gain = 0.5;
constexpr double max_gain = 1.5;
// Lets a lane that has completed nothing start again.
constexpr double min_orders_per_second = 50;
// Unused credit is kept for the target delay and this long, which covers the open batch.
constexpr Duration credit_retention = 40ms;
// With less credit than this, the limit counts as reached.
constexpr Duration exhaustion_margin = 5ms;

// A queue drains in this time plus this multiple of its delay. A delay that outlasts it is the path's own.
constexpr Duration min_drain_duration = 1s;
constexpr int drain_delay_factor = 5;

}  // namespace

void StageQueue::record_progress(Instant now, Duration elapsed, int64_t admitted_count, int64_t completed_count) {
  if (admitted_count > std::exchange(admitted_count_, admitted_count)) admissions_.push_back({now, admitted_count});
  const int64_t new_count = completed_count - std::exchange(completed_count_, completed_count);
  const double weight = -std::expm1(-elapsed / (100.0ms + 2 * options_.target_queue_delay));
  completions_per_second_ += weight * (static_cast<double>(new_count) / (elapsed / 1.0s) - completions_per_second_);

  for (; !admissions_.empty() && admissions_.front().admitted_count <= completed_count; admissions_.pop_front()) {
    if (!period_min_delay_) period_start_time_ = now;
    period_min_delay_ = std::min(period_min_delay_.value_or(Duration::max()), now - admissions_.front().time);
  }
}

bool StageQueue::detect_overload() {
  LateRun& run = late_run_;
  if (run.period_count == 1) return false;
  run.min_delay = std::min(run.min_delay, delay_);
  const Duration rise = delay_ - run.min_delay;
  if (rise < options_.overload_delay_rise / 2) {
    run.risen_period_count = 0;
    run.max_queued_count = 0;
    return false;
  }
  const int64_t queued_count = admitted_count_ - completed_count_;
  run.max_queued_count = std::max(run.max_queued_count, queued_count);
  if (++run.risen_period_count == 1) run.first_risen_delay = delay_;
  return run.risen_period_count >= min_risen_period_count && rise >= options_.overload_delay_rise &&
         delay_ - run.first_risen_delay >= options_.overload_delay_rise / 4 && queued_count == run.max_queued_count;
}

void StageQueue::apply_pressure(Instant now) { pressure_end_time_ = now + pressure_duration; }

void StageQueue::finish_period(Instant now) {
  delay_ = *std::exchange(period_min_delay_, std::nullopt);
  late_run_.max_delay = std::max(late_run_.max_delay, delay_);
  const bool is_path_delay = late_run_.limited_duration > min_drain_duration + drain_delay_factor * late_run_.max_delay;
  if (delay_ < base_delay_ || is_path_delay) base_delay_ = delay_;
  if (delay_ <= base_delay_ + options_.target_queue_delay) {
    late_run_ = {};
    return;
  }
  ++late_run_.period_count;
  if (now < pressure_end_time_ || detect_overload()) apply_pressure(now);
}

double StageQueue::compute_admission_rate() const {
  const double rate = std::max(completions_per_second_, min_orders_per_second);
  // A standing queue is judged by its length, which shows the effect of the limit a whole delay sooner.
  const auto delay = late_run_.period_count > 0 ? static_cast<double>(admitted_count_ - completed_count_) / rate * 1.0s
                                                : delay_ / 1.0s * 1.0s;
  // Aiming at the threshold itself would leave the queue late for good, and then be taken for a longer path.
  const Duration target_delay = base_delay_ + options_.target_queue_delay * 3 / 4;
  return rate * std::clamp<double>(1 + (target_delay - delay) / (100ms + 2 * target_delay), min_gain, max_gain);
}

std::optional<StageCredit> StageQueue::update(Instant now, int64_t admitted_count, int64_t completed_count) {
  const Duration elapsed = std::max(now - std::exchange(update_time_, now).value_or(now), 1us);
  if (period_min_delay_ && now - period_start_time_ >= period) finish_period(now);
  record_progress(now, elapsed, admitted_count, completed_count);
  const auto admitted = static_cast<double>(admitted_count);
  // A queue that completes nothing for a while has not gone.
  const bool is_blocked = get_oldest_age(now) > base_delay_ + pressure_duration;
  if (now - elapsed >= pressure_end_time_) {
    admission_limit_ = admitted;
    return std::nullopt;
  }

  late_run_.limited_duration += elapsed;
  const auto count_orders = [rate = compute_admission_rate()](Duration duration) {
    return rate * std::chrono::duration<double>(duration).count();
  };
  if (is_blocked || admission_limit_ - admitted < count_orders(exhaustion_margin)) apply_pressure(now);
  const double reserve = count_orders(options_.target_queue_delay);
  admission_limit_ = std::clamp(admission_limit_ + count_orders(elapsed), admitted - 2 * reserve,
                                admitted + reserve + count_orders(credit_retention));
  return StageCredit{static_cast<int64_t>(admission_limit_), static_cast<int64_t>(reserve)};
}

}  // namespace tuvalo::flow
