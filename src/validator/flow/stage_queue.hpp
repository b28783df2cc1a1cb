// Watches the queue of a lane's orders before the end of one stage, and limits the lane while that stage is overloaded.
// A pure state machine.
//
// Delay alone proves nothing: a stall, a burst and a longer path all cause it. Overload is a delay that keeps rising
// while orders are completing and the queue is still growing. Until then there is no limit. From then on the lane gets
// the stage's own completion rate, corrected toward the target delay. See journal/flow-control.md.
#pragma once

#include <deque>
#include <optional>

#include "util/time.hpp"

namespace tuvalo::flow {

struct StageOptions {
  Duration target_queue_delay;   // above the lowest delay seen
  Duration overload_delay_rise;  // of a delay that is already above the target
};

struct StageCredit {
  int64_t admission_limit = 0;
  int64_t cancel_reserve = 0;  // in addition
};

class StageQueue {
 public:
  explicit StageQueue(const StageOptions& options) : options_(options) {}

  // Call it every few milliseconds. Both counts are cumulative. Returns nothing unless the stage is under pressure.
  std::optional<StageCredit> update(Instant now, int64_t admitted_count, int64_t completed_count);
  // Starts or prolongs the limit.
  void apply_pressure(Instant now);
  Duration get_oldest_age(Instant now) const { return admissions_.empty() ? 0us : now - admissions_.front().time; }

 private:
  struct Admission {
    Instant time;
    int64_t admitted_count = 0;
  };
  // Consecutive periods whose least delay was above the target.
  struct LateRun {
    size_t period_count = 0;
    Duration min_delay = Duration::max();  // without the first period, in which a path may have been changing
    size_t risen_period_count = 0;
    Duration first_risen_delay{};
    int64_t max_queued_count = 0;  // in the risen periods
    Duration max_delay{};
    Duration limited_duration{};
  };

  void record_progress(Instant now, Duration elapsed, int64_t admitted_count, int64_t completed_count);
  void finish_period(Instant now);
  bool detect_overload();
  double compute_admission_rate() const;

  StageOptions options_;
  std::deque<Admission> admissions_;
  int64_t admitted_count_ = 0;
  int64_t completed_count_ = 0;
  double completions_per_second_ = 0;
  std::optional<Instant> update_time_;

  Instant period_start_time_;
  std::optional<Duration> period_min_delay_;
  Duration delay_{};  // the least of the last period
  Duration base_delay_ = 1h;
  LateRun late_run_;

  Instant pressure_end_time_ = Instant::min();
  double admission_limit_ = 0;
};

}  // namespace tuvalo::flow
