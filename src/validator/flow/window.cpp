#include "flow/window.hpp"

#include <algorithm>
#include <optional>

namespace tuvalo::flow {
namespace {

// A longer time between two updates is a stall of this process, and not a queue.
constexpr Duration max_update_interval = 20ms;
constexpr Duration proven_rate_lifetime = 4s;
constexpr Duration overdraft_lifetime = 250ms;
constexpr int64_t min_size = 128;
// Pressure ends once the limit has not held back a lasting excess for this long.
constexpr Duration pressure_duration = 300ms;
// A lane that leaves more than this share of its paced credit unused reaches its limit only in bursts.
constexpr double max_unused_credit_ratio = 0.1;
// A lane that is late within this time of reaching its limit comes under pressure at once.
constexpr Duration limit_memory = 1300ms;
// Under pressure, the least rate is the first plus the second times the proven rate. The most is the third times the
// completion rate.
constexpr double min_orders_per_second = 50;
constexpr double min_proven_rate_ratio = 0.3;
constexpr double max_gain = 1.25;
// Added to the time constants of the completion rate and of a queue's drain, which span several batches.
constexpr Duration min_response_time = 100ms;
// Under pressure, a queue drains within this time plus this multiple of its delay.
constexpr Duration min_drain_duration = 1s;
constexpr int drain_delay_factor = 5;

double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

Window::Window(const WindowOptions& options)
    : options_(options), completions_(min_response_time), received_orders_(options.received_time_constant) {}

// Completions come in bunches. If each bunch ended the lateness, a lane with a standing queue would get a new open
// window and a higher proven rate each time, and would take the capacity that the other lanes drain.
void Window::update_lateness(Instant now) {
  const Duration wait = get_oldest_wait(now);
  is_late_ =
      is_silent(now) || wait - get_silence(now) > options_.late_queue_delay || (is_late_ && wait > get_noise_delay());
}

bool Window::is_blocked(Instant now) const {
  return get_oldest_wait(now) > options_.late_queue_delay + options_.stall_tolerance;
}

void Window::record_delay(Instant now, Duration delay) {
  measured_path_delay_ = std::min(measured_path_delay_, delay);
  // A longer wait was a partition's, or its queue still shows in get_oldest_wait().
  if (const Duration wait = delay - get_path_delay(); wait > get_noise_delay())
    drain_time_ = std::max(drain_time_, now + 2 * std::min(wait, 2 * options_.stall_tolerance));
  period_min_delay_ = std::min(period_min_delay_, delay);
  max_queued_delay_ = std::max(max_queued_delay_, delay);
  if (!is_under_pressure(now) || delay <= get_target_delay() + options_.target_queue_delay / 2) {
    queue_start_time_ = now;
    max_queued_delay_ = {};
  }
  if (now < period_end_time_) return;
  period_end_time_ = now + options_.stall_tolerance;
  // A queue grows or drains, so a delay that stays level is the path's. So is one that pressure has failed to lower.
  const bool is_path_delay =
      is_under_pressure(now)
          ? now - queue_start_time_ > min_drain_duration + drain_delay_factor * max_queued_delay_
          : std::chrono::abs(period_min_delay_ - previous_min_delay_) < options_.target_queue_delay / 4;
  if (is_path_delay) measured_path_delay_ = period_min_delay_;
  previous_min_delay_ = std::exchange(period_min_delay_, Duration::max());
}

void Window::record_progress(Instant now, Duration elapsed, const WindowInput& input) {
  if (const Duration stall = elapsed - max_update_interval; stall > 0us) {
    for (Admission& admission : admissions_) admission.time += stall;
    timely_time_ += stall;
    progress_time_ += stall;
  }
  if (input.admitted_count > input_.admitted_count) admissions_.push_back({now, input.admitted_count});
  if (input.completed_count > input_.completed_count || input.has_other_progress) progress_time_ = now;
  input_ = input;
  received_orders_.update(elapsed, input.received_count);
  completions_.set_time_constant(get_response_time());
  // An empty queue shows nothing of the capacity, and after a drain the rate would take a second to rise again.
  if (input.must_drain && is_under_pressure(now) && get_oldest_wait(now) < get_noise_delay()) {
    completions_.set_count(input.completed_count);
  } else {
    completions_.update(elapsed, input.completed_count);
  }
  std::optional<Duration> delay;
  for (; !admissions_.empty() && admissions_.front().admitted_count <= input.completed_count; admissions_.pop_front())
    delay = now - admissions_.front().time;
  if (delay) record_delay(now, *delay);
}

// Late orders complete in bunches, which overstate the rate.
void Window::update_proven_rate(Instant now, Duration elapsed) {
  const bool has_pressure = is_under_pressure(now);
  if (!has_pressure && is_late_) return;
  proven_rate_ = std::max({proven_rate_ * std::exp(-1.0 * elapsed / proven_rate_lifetime), get_mean_lane_rate(),
                           has_pressure ? 0.0 : completions_.get_rate()});
}

Duration Window::estimate_queue_delay(Instant now) const {
  const Duration delay = std::max({get_oldest_wait(now), (drain_time_ - now) / 2, 0us});
  return delay > get_noise_delay() || now < std::max(drain_time_, pressure_end_time_) ? delay : 0us;
}

double Window::compute_open_size(Instant now) const {
  const auto max_size = static_cast<double>(input_.max_size);
  if (!is_late_) return max_size;
  const double path_size = proven_rate_ * convert_to_seconds(get_path_delay());
  const double stall_size = proven_rate_ * convert_to_seconds(options_.stall_tolerance);
  const double full_size =
      std::max(path_size + stall_size + min_size,
               static_cast<double>(timely_size_) + (is_silent(now) ? 0 : stall_size / 2 + min_size));
  // A queue that has lasted for twice the tolerance is a slight overload. It loses its room over as long again.
  const double late_ratio = 1.0 * (now - timely_time_) / (2 * options_.stall_tolerance);
  const double size =
      std::lerp(full_size, path_size + proven_rate_ * convert_to_seconds(options_.late_queue_delay) + min_size,
                std::clamp(late_ratio - 1, 0.0, 1.0));
  return std::min(size, max_size);
}

Duration Window::get_response_time() const { return min_response_time + 2 * get_target_delay(); }

double Window::compute_paced_rate(Instant now, Duration elapsed) const {
  const double rate = std::max(completions_.get_rate(), 1.0);
  const Duration queue_delay = get_target_delay() - get_path_delay();
  // The size shows the effect of the limit a whole delay sooner than a measured delay would.
  const double spare_seconds = convert_to_seconds(get_target_delay()) - static_cast<double>(get_size()) / rate;
  const double gain = spare_seconds > 0
                          ? std::lerp(1, max_gain, std::min(spare_seconds / convert_to_seconds(queue_delay), 1.0))
                          : 1 + spare_seconds / convert_to_seconds(get_response_time());
  const double min_rate = is_blocked(now) ? 0 : min_orders_per_second + min_proven_rate_ratio * proven_rate_;
  if (input_.must_drain) return min_rate;
  // On a long path the completion rate lags, and the gain alone would take many seconds to find the capacity.
  const bool is_probing = get_oldest_wait(now) < queue_delay / 2 && is_limit_reached();
  return std::max({gain * rate, min_rate, is_probing ? paced_rate_ * (1 + convert_to_seconds(elapsed)) : 0});
}

// The ingress may have admitted more than WindowInput::admitted_count, into its open batch.
bool Window::is_limit_reached() const {
  return limit_ <
         static_cast<double>(input_.admitted_count) + 1 + paced_rate_ * convert_to_seconds(max_batch_interval / 2);
}

void Window::advance_paced_limit(Instant now, Duration elapsed) {
  if (is_limit_reached()) limit_memory_end_time_ = now + limit_memory;
  const bool has_excess = unused_credit_ratio_ < max_unused_credit_ratio || get_oldest_wait(now) > get_noise_delay();
  if ((is_limit_reached() && has_excess) || is_blocked(now) || input_.has_other_pressure)
    pressure_end_time_ = now + pressure_duration;
  const auto admitted = static_cast<double>(input_.admitted_count);
  // An overdraft stands for queued orders. Repaying it after the queue has drained would only leave the path idle.
  if (!input_.must_drain && get_oldest_wait(now) <= 0us) limit_ = std::max(limit_, admitted);
  // The overdraft of accounts below their share decays. That moves capacity to their lane from the other lanes.
  limit_ -= std::max(admitted - limit_, 0.0) * std::expm1(-1.0 * elapsed / overdraft_lifetime);
  const double credit = paced_rate_ * convert_to_seconds(elapsed);
  const double max_limit =
      admitted + 2 + paced_rate_ * convert_to_seconds(options_.target_queue_delay + max_batch_interval);
  const double unused_ratio = credit > 0 ? std::clamp((limit_ + credit - max_limit) / credit, 0.0, 1.0) : 0;
  unused_credit_ratio_ -= std::expm1(-1.0 * elapsed / pressure_duration) * (unused_ratio - unused_credit_ratio_);
  limit_ = std::min(limit_ + credit, max_limit);
}

AdmissionLimits Window::update_limits(Instant now, Duration elapsed, const WindowInput& input) {
  record_progress(now, elapsed, input);
  update_lateness(now);
  update_proven_rate(now, elapsed);
  const bool has_pressure = is_under_pressure(now);
  if (!is_late_) timely_size_ = get_size();
  if (!is_late_ || has_pressure) timely_time_ = now;
  const double open_limit = static_cast<double>(input.completed_count) + compute_open_size(now);
  const double open_rate = proven_rate_ + get_mean_lane_rate() + min_orders_per_second;
  paced_rate_ = has_pressure ? compute_paced_rate(now, elapsed) : 0;
  if (has_pressure) advance_paced_limit(now, elapsed);
  limit_ = has_pressure ? std::min(limit_, open_limit) : open_limit;
  const bool is_full = limit_ <= static_cast<double>(input.admitted_count);
  if (!has_pressure && (is_full || (is_late_ && (input.has_other_pressure || now < limit_memory_end_time_)))) {
    pressure_end_time_ = now + pressure_duration;
    unused_credit_ratio_ = 0;
    timely_size_ = get_size();
  }
  const auto limit = static_cast<int64_t>(limit_);
  const auto cancel_room =
      static_cast<int64_t>((has_pressure ? paced_rate_ : open_rate) * convert_to_seconds(options_.target_queue_delay)) +
      1;
  const auto fair_room = static_cast<int64_t>(open_rate * convert_to_seconds(options_.stall_tolerance));
  return {limit, limit + cancel_room, limit + cancel_room + fair_room, limit + 2 * cancel_room + fair_room};
}

}  // namespace tuvalo::flow
