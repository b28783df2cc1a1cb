// Watches the queue of a lane's orders before the end of one stage, and limits the lane while that stage is overloaded.
// A pure state machine.
//
// Delay alone proves nothing: a stall, a burst and a longer path all cause it. Overload is a delay that keeps rising
// while orders are completing and the queue is still growing. Until then there is no limit. From then on the lane gets
// the stage's own completion rate, corrected toward the target delay. See journal/decisions/flow-control.md.
#pragma once

#include <deque>
#include <optional>

#include "flow/grant.hpp"
#include "flow/rate_meter.hpp"

namespace tuvalo::flow {

struct StageOptions {
  // Only the least delay of a period counts, which removes the wait for a block and most scheduling noise.
  Duration period;
  Duration target_queue_delay;   // above the lowest delay seen
  Duration overload_delay_rise;  // of a delay that is already above the target
  // Near the capacity a higher gain makes the queue oscillate, and far below it a lower one takes seconds to get there.
  double gain_per_timely_period = 0.05;
};

class StageQueue {
 public:
  explicit StageQueue(const StageOptions& options)
      : options_(options), completions_(100ms + 2 * options.target_queue_delay) {}

  // Call it every few milliseconds. Both counts are cumulative. Returns nothing unless the stage is under pressure.
  std::optional<Pace> update(Instant now, Duration elapsed, int64_t admitted_count, int64_t completed_count,
                             double min_orders_per_second);
  // The next update() admits the least, if the stage is under pressure.
  void force_drain() { is_drain_forced_ = true; }
  // Starts or prolongs the limit.
  void apply_pressure(Instant now);
  bool is_under_pressure(Instant now) const { return now < pressure_end_time_; }
  // How long orders have lately waited in this stage, for a burst or for overload. Zero if that is within the noise.
  Duration estimate_queue_delay(Instant now) const;
  // The oldest order's age beyond the delay of an empty queue. It can be negative.
  Duration get_oldest_wait(Instant now) const { return get_oldest_age(now) - base_delay_; }
  // The least in the last `period_count` periods, if all their orders are queued and a period was late. Otherwise zero.
  double find_min_arrival_rate(Instant now, size_t period_count) const;
  Duration get_oldest_age(Instant now) const { return admissions_.empty() ? 0us : now - admissions_.front().time; }

 private:
  struct Admission {
    Instant time;
    int64_t admitted_count = 0;
  };
  // Consecutive periods whose least delay was above the target.
  struct LateRun {
    size_t period_count = 0;
    Duration min_delay = Duration::max();
    size_t risen_period_count = 0;
    Duration first_risen_delay{};
    int64_t first_risen_count = 0;
    int64_t max_queued_count = 0;  // in the risen periods
    size_t peak_period_index = 0;
    Duration max_delay{};
    Duration limited_duration{};
  };

  void record_progress(Instant now, Duration elapsed, int64_t admitted_count, int64_t completed_count);
  Duration get_noise_delay() const { return options_.overload_delay_rise / 2; }
  void finish_period(Instant now);
  bool detect_overload();
  double compute_gain() const;

  StageOptions options_;
  std::deque<Admission> admissions_;
  int64_t admitted_count_ = 0;
  RateMeter completions_;

  Instant period_start_time_;
  std::optional<Duration> period_min_delay_;
  Duration delay_{};  // the least of the last period
  Duration base_delay_ = 1h;
  LateRun late_run_;
  size_t timely_period_count_ = 0;  // since the last late one
  Instant drain_time_;              // of the longest queue of a late period, if it drains at half speed

  Instant pressure_end_time_ = Instant::min();
  Instant unlimited_time_;  // the last without pressure
  bool is_drain_forced_ = false;
  double admission_limit_ = 0;
};

}  // namespace tuvalo::flow
