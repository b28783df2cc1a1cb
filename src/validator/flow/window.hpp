// Bounds the orders of a lane that have been admitted and have not yet passed one point of their path. A pure state
// machine.
//
// The window is *open* until the lane fills it. It then holds every order that came before the lane was late, and
// at least what the path has been shown to complete in `stall_tolerance`. So a burst or a stall within those durations
// causes no refusal, whatever the timing of the completions. A lane that fills it is under *pressure*: the window then
// advances at the completion rate, and shrinks to the path's delay plus `target_queue_delay`. The pressure lasts
// while the lane uses up that rate or its orders wait in a queue, so bursts on an idle path end it. See
// journal/decisions/one-window.md.
#pragma once

#include <deque>

#include "flow/grant.hpp"
#include "flow/rate_meter.hpp"

namespace tuvalo::flow {

struct WindowOptions {
  Duration target_queue_delay;
  // The lane is late if an order has waited this much longer than the path's delay while the path made progress.
  Duration late_queue_delay;
  Duration max_silence;  // It is also late if the path has made none for this much longer than its delay.
  Duration stall_tolerance;
  Duration received_time_constant;  // of the rate of WindowInput::received_count
};

struct WindowInput {
  int64_t admitted_count = 0;  // cumulative, as is `completed_count`
  int64_t completed_count = 0;
  int64_t max_size = INT32_MAX;
  // The mean lane's rate stands in for that of a lane that was idle.
  int64_t received_count = 0;  // in all lanes, cumulative
  size_t lane_count = 1;
  Duration min_path_delay{};
  bool has_other_progress = false;  // Orders of other lanes have passed the path since the last call.
  bool must_drain = false;          // if under pressure
  // Another window limits the lane. A late lane then comes under pressure without filling this one, and stays so.
  bool has_other_pressure = false;
};

class Window {
 public:
  explicit Window(const WindowOptions& options);

  // Call it every few milliseconds. `elapsed` is the positive time since the previous call.
  AdmissionLimits update_limits(Instant now, Duration elapsed, const WindowInput& input);
  bool is_under_pressure(Instant now) const { return now < pressure_end_time_; }
  // Whether the oldest order has been late for longer than `stall_tolerance`.
  bool is_blocked(Instant now) const;
  // In orders per second. It falls slowly, so a stall leaves it about the same.
  double get_proven_rate() const { return proven_rate_; }
  Duration get_oldest_age(Instant now) const { return admissions_.empty() ? 0us : now - admissions_.front().time; }
  // The oldest order's age beyond the path's delay. It can be negative.
  Duration get_oldest_wait(Instant now) const { return get_oldest_age(now) - get_path_delay(); }
  // How long orders have recently waited in a queue. It is zero while that is within the noise.
  Duration estimate_queue_delay(Instant now) const;

 private:
  struct Admission {
    Instant time;
    int64_t admitted_count = 0;
  };

  // The delay of an order that meets no queue.
  Duration get_path_delay() const { return std::max(measured_path_delay_, input_.min_path_delay); }
  Duration get_target_delay() const { return get_path_delay() * 5 / 4 + options_.target_queue_delay; }
  Duration get_response_time() const;
  Duration get_noise_delay() const { return options_.late_queue_delay / 2; }
  double get_mean_lane_rate() const { return received_orders_.get_rate() / static_cast<double>(input_.lane_count); }
  int64_t get_size() const { return input_.admitted_count - input_.completed_count; }
  Duration get_silence(Instant now) const { return std::min(now - progress_time_, get_oldest_age(now)); }
  bool is_silent(Instant now) const { return get_silence(now) > get_path_delay() + options_.max_silence; }
  void update_lateness(Instant now);
  bool is_limit_reached() const;
  void record_progress(Instant now, Duration elapsed, const WindowInput& input);
  void record_delay(Instant now, Duration delay);
  void update_proven_rate(Instant now, Duration elapsed);
  double compute_open_size(Instant now) const;
  double compute_paced_rate(Instant now, Duration elapsed) const;
  void advance_paced_limit(Instant now, Duration elapsed);

  WindowOptions options_;
  WindowInput input_;
  std::deque<Admission> admissions_;
  RateMeter completions_;
  RateMeter received_orders_;
  Instant progress_time_;
  double proven_rate_ = 0;

  Duration measured_path_delay_{};
  Instant period_end_time_;
  Duration period_min_delay_ = Duration::max();
  Duration previous_min_delay_{};
  Instant queue_start_time_;     // since which pressure has not brought the delay down to its target
  Duration max_queued_delay_{};  // since then
  Instant drain_time_;           // of the longest recent queue, if it drains at half speed

  bool is_late_ = false;
  Instant timely_time_;  // the last at which the lane was not late, or was under pressure
  int64_t timely_size_ = 0;
  Instant pressure_end_time_ = Instant::min();
  Instant limit_memory_end_time_ = Instant::min();
  double paced_rate_ = 0;
  double unused_credit_ratio_ = 0;  // an exponential average since the pressure began
  double limit_ = 0;                // of WindowInput::admitted_count, for Priority::excess_order
};

}  // namespace tuvalo::flow
