#include "flow/stage_queue.hpp"

#include <algorithm>
#include <utility>

namespace tuvalo::flow {
namespace {

// How long a Pace is new.
constexpr Duration notice_duration = 80ms;
// A longer time between two updates is a stall of this process.
constexpr Duration max_update_interval = 20ms;
// What accounts far below their fair share overdraw beyond this is forgiven.
constexpr int max_overdraft_reserve_count = 4;
// Of periods in which the delay has risen by half of StageOptions::overload_delay_rise.
constexpr size_t min_risen_period_count = 4;
// A rise is forgotten once the queue has not grown for this long.
constexpr size_t max_level_period_count = 30;
// Pressure ends this long after its last sign.
constexpr Duration pressure_duration = 300ms;

// The admission rate, as a multiple of the completion rate.
constexpr double min_gain = 0.3;
constexpr double max_gain = 1.4;
// Unused credit is kept for the target delay and this long, which covers the open batch.
constexpr Duration credit_retention = 8ms;
// With less credit than this, the limit counts as reached.
constexpr Duration exhaustion_margin = 5ms;

// A queue drains in this time plus this multiple of its delay. A delay that outlasts it is the path's own.
constexpr Duration min_drain_duration = 1s;
constexpr int drain_delay_factor = 5;

}  // namespace

void StageQueue::record_progress(Instant now, Duration elapsed, int64_t admitted_count, int64_t completed_count) {
  if (elapsed > max_update_interval) {
    // This process did not run, which is no queue.
    for (Admission& admission : admissions_) admission.time += elapsed - max_update_interval;
  }
  if (admitted_count > std::exchange(admitted_count_, admitted_count)) admissions_.push_back({now, admitted_count});
  // An empty queue shows nothing of the capacity, and after a drain the rate would take a second to rise again.
  if (is_drain_forced_ && is_under_pressure(now) && get_oldest_age(now) < base_delay_ + get_noise_delay()) {
    completions_.set_count(completed_count);
  } else {
    completions_.update(elapsed, completed_count);
  }
  for (; !admissions_.empty() && admissions_.front().admitted_count <= completed_count; admissions_.pop_front()) {
    if (!period_min_delay_) period_start_time_ = now;
    period_min_delay_ = std::min(period_min_delay_.value_or(Duration::max()), now - admissions_.front().time);
  }
}

bool StageQueue::detect_overload() {
  LateRun& run = late_run_;
  run.min_delay = std::min(run.min_delay, delay_);
  const Duration rise = delay_ - run.min_delay;
  if (rise < options_.overload_delay_rise / 2) {
    run.risen_period_count = 0;
    run.max_queued_count = 0;
    return false;
  }
  const int64_t queued_count = admitted_count_ - completions_.get_count();
  if (queued_count > run.max_queued_count) {
    run.max_queued_count = queued_count;
    run.peak_period_index = run.period_count;
  } else if (run.period_count >= run.peak_period_index + max_level_period_count) {
    run.min_delay = delay_;
  }
  if (++run.risen_period_count == 1) {
    run.first_risen_delay = delay_;
    run.first_risen_count = queued_count;
  }
  return run.risen_period_count >= min_risen_period_count && rise >= options_.overload_delay_rise &&
         delay_ - run.first_risen_delay >= options_.overload_delay_rise / 2 && queued_count == run.max_queued_count &&
         queued_count > run.first_risen_count * 5 / 4;
}

void StageQueue::apply_pressure(Instant now) { pressure_end_time_ = now + pressure_duration; }

void StageQueue::finish_period(Instant now) {
  delay_ = *std::exchange(period_min_delay_, std::nullopt);
  late_run_.max_delay = std::max(late_run_.max_delay, delay_);
  const bool is_path_delay = late_run_.limited_duration > min_drain_duration + drain_delay_factor * late_run_.max_delay;
  if (delay_ < base_delay_ || is_path_delay) base_delay_ = delay_;
  if (delay_ <= base_delay_ + options_.target_queue_delay) {
    late_run_ = {};
    ++timely_period_count_;
    return;
  }
  ++late_run_.period_count;
  timely_period_count_ = 0;
  if (delay_ - base_delay_ > get_noise_delay()) drain_time_ = std::max(drain_time_, now + 2 * (delay_ - base_delay_));
  if (now < pressure_end_time_ || detect_overload()) apply_pressure(now);
}

Duration StageQueue::estimate_queue_delay(Instant now) const {
  const Duration delay = std::max({get_oldest_wait(now), (drain_time_ - now) / 2, 0us});
  return delay > get_noise_delay() || now < std::max(drain_time_, pressure_end_time_) ? delay : 0us;
}

double StageQueue::find_min_arrival_rate(Instant now, size_t period_count) const {
  if (late_run_.period_count == 0 || get_oldest_age(now) < options_.period * static_cast<int64_t>(period_count))
    return 0;
  int64_t min_count = INT64_MAX;
  for (int64_t end_count = admitted_count_; period_count > 0; --period_count) {
    now -= options_.period;
    const int64_t begin_count =
        std::prev(std::ranges::upper_bound(admissions_, now, {}, &Admission::time))->admitted_count;
    min_count = std::min(min_count, std::exchange(end_count, begin_count) - begin_count);
  }
  return static_cast<double>(min_count) / (options_.period / 1.0s);
}

double StageQueue::compute_gain() const {
  const double rate = std::max(completions_.get_rate(), 1.0);
  // A standing queue is judged by its length, which shows the effect of the limit a whole delay sooner.
  const auto delay = late_run_.period_count > 0
                         ? static_cast<double>(admitted_count_ - completions_.get_count()) / rate * 1.0s
                         : delay_ / 1.0s * 1.0s;
  // Aiming at the threshold itself would leave the queue late for good, and then be taken for a longer path.
  const Duration target_delay = base_delay_ + options_.target_queue_delay * 3 / 4;
  const Duration response_time =
      delay < target_delay && late_run_.period_count == 0 ? 2 * target_delay : 100ms + 2 * target_delay;
  return std::clamp<double>(
      1 + (target_delay - delay) / response_time, min_gain,
      std::min(1 + options_.gain_per_timely_period * static_cast<double>(timely_period_count_ + 2), max_gain));
}

std::optional<Pace> StageQueue::update(Instant now, Duration elapsed, int64_t admitted_count, int64_t completed_count,
                                       double min_orders_per_second) {
  if (period_min_delay_ && now - period_start_time_ >= options_.period) finish_period(now);
  record_progress(now, elapsed, admitted_count, completed_count);
  const auto admitted = static_cast<double>(admitted_count);
  // A queue that completes nothing for a while has not gone.
  const bool is_blocked = get_oldest_age(now) > base_delay_ + pressure_duration;
  const bool is_drain_forced = std::exchange(is_drain_forced_, false);
  if (now - elapsed >= pressure_end_time_) {
    unlimited_time_ = now;
    admission_limit_ = admitted;
    return std::nullopt;
  }

  late_run_.limited_duration += elapsed;
  const double gain = is_drain_forced ? min_gain : compute_gain();
  const double rate = std::max(gain * completions_.get_rate(), min_orders_per_second);
  const auto count_orders = [rate](Duration duration) {
    return rate * std::chrono::duration<double>(duration).count();
  };
  // An overdraft stands for queued orders. Repaying it after the queue has drained would only prolong the pressure.
  if (!is_drain_forced && get_oldest_age(now) <= base_delay_) admission_limit_ = std::max(admission_limit_, admitted);
  if (is_blocked || admission_limit_ - admitted < count_orders(exhaustion_margin)) apply_pressure(now);
  const double reserve = count_orders(options_.target_queue_delay);
  admission_limit_ =
      std::clamp(admission_limit_ + count_orders(elapsed), admitted - max_overdraft_reserve_count * reserve,
                 admitted + count_orders(options_.target_queue_delay + credit_retention));
  return Pace{static_cast<int64_t>(admission_limit_), static_cast<int64_t>(reserve) + 1,
              now < unlimited_time_ + notice_duration};
}

}  // namespace tuvalo::flow
